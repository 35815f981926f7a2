//! Telling the operator that acknowledged records have been lost, and `acknowledge-rollback`.

use std::thread::sleep;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Result, ensure};
use hawser_relay::admin::{Order, Rollback, Status};
use serde_json::json;

use super::console::{Console, Survey};

const ACKNOWLEDGE_TIMEOUT: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// The period that spans every rollback that any node reports.
pub(super) fn reported(survey: &Survey) -> Option<Rollback> {
    let views = survey.0.iter().filter_map(|(_, status)| status.as_ref().ok());
    let all = views.flat_map(|view: &Status| &view.shards).filter_map(|shard| shard.rollback);
    all.reduce(|a, b| Rollback {
        from_ms: a.from_ms.min(b.from_ms),
        until_ms: a.until_ms.max(b.until_ms),
    })
}

pub(super) fn describe(rollback: Rollback) -> String {
    format!(
        "the logs have been ROLLED BACK: devices have proved that records acknowledged {} are lost. \
         Revocations and removals of that period are undone. See \"After a rollback\" in the \
         operations guide",
        period(rollback)
    )
}

fn period(rollback: Rollback) -> String {
    let [from, until] = [rollback.from_ms, rollback.until_ms].map(|ms| {
        humantime::format_rfc3339_seconds(SystemTime::UNIX_EPOCH + Duration::from_millis(ms))
    });
    format!("between {from} and {until}")
}

pub(super) fn acknowledge(console: &Console) -> Result<()> {
    let mut survey = console.survey(&[]);
    survey.best()?;
    let Some(rollback) = reported(&survey) else {
        return console.say(json!({ "acknowledged": null }), "No rollback is reported.");
    };
    let (order, began) = (Order::AcknowledgeRollbacks(rollback.until_ms), Instant::now());
    while reported(&survey).is_some_and(|it| it.from_ms < rollback.until_ms) {
        ensure!(
            began.elapsed() < ACKNOWLEDGE_TIMEOUT,
            "that is not saved yet; repeat this command"
        );
        // Each node acts for the shards that it leads, and the next survey shows what is left.
        for (node, _) in survey.0.iter().filter(|(_, status)| status.is_ok()) {
            _ = console.order::<()>(node, &order);
        }
        console.check_deadline()?;
        sleep(POLL_INTERVAL);
        survey = console.survey(&[]);
        survey.best()?;
    }
    let text = format!("Acknowledged the loss of records {}.", period(rollback));
    console.say(json!({ "acknowledged": rollback }), text)
}
