//! Telling the operator that acknowledged records have been lost, and `acknowledge-rollback`.

use std::thread::sleep;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Result, bail, ensure};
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

/// The cluster's version, if that is from before an upgrade that was finished from this directory.
fn undone_upgrade(console: &Console, survey: &Survey) -> Option<u32> {
    let (_, view) = survey.best().ok().filter(|(_, view)| view.takes_devices())?;
    let version =
        survey.statuses().map(|it| it.cluster_version).fold(view.cluster_version, Ord::max);
    (version < console.directory.finished_version()).then_some(version)
}

/// Relays of the earlier release cannot check devices' proofs of such a rollback, so they report none.
pub(super) fn check_version(console: &Console, survey: &Survey) -> Result<()> {
    let Some(version) = undone_upgrade(console, survey) else { return Ok(()) };
    bail!(
        "the logs have been ROLLED BACK: the cluster is at version {version}, though its upgrade to \
         {} was finished. Whatever was acknowledged since those disks were copied is lost. See \
         \"After a rollback\" in the operations guide",
        console.directory.finished_version()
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
    let undone = undone_upgrade(console, &survey);
    undone.iter().try_for_each(|version| console.directory.set_finished_version(*version))?;
    let Some(rollback) = reported(&survey) else {
        let text =
            undone.map_or("No rollback is reported.", |_| "Acknowledged the loss of the upgrade.");
        return console.say(json!({ "acknowledged": null }), text);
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
