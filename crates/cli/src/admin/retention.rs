//! `hawser admin retention`.

use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use hawser_protocol::Shortening;
use hawser_protocol::wire::Retention;
use hawser_relay::admin::{Order, Status};
use hawser_relay::federation::load_authority;
use serde_json::json;

use super::console::Console;
use crate::exit::usage;

const TIMEOUT: Duration = Duration::from_secs(30);
const PAUSE: Duration = Duration::from_millis(200);

pub(super) fn show(console: &Console) -> Result<()> {
    say(console, &view(console)?)
}

pub(super) fn change(console: &Console, days: u32, shortening: Shortening) -> Result<()> {
    let (least, most) = Retention::DAYS.into_inner();
    let out_of_range = usage(format!("retention must be from {least} to {most} days"));
    ensure!(Retention::DAYS.contains(&days), out_of_range);
    let authority = load_authority(&console.directory.path, &console.directory.federation)?;
    let Status { retention: current, time_ms, .. } = view(console)?;
    // The new change repeats part of the last, so that must not be a relay's invention.
    if current != Retention::default() {
        let verified = authority.trust().verify_retention(&current);
        verified.context("the relay's present setting is not the authority's")?;
    }
    // Even a period that is set already takes the next serial. That cancels any change which is
    // still on its way, and a relay that is cut off cannot confirm it.
    let wanted = authority.retain(&current, days, shortening, time_ms);

    let (order, began) = (Order::Retain(wanted.clone()), Instant::now());
    loop {
        let survey = console.survey(&[]);
        let (node, view) = survey.best()?;
        if view.retention.serial < wanted.serial {
            console.order::<()>(node, &order)?;
        } else if view.shards.iter().all(|shard| shard.retention_serial >= wanted.serial) {
            ensure!(view.retention == wanted, "somebody else has just changed it; look again");
            return say(console, view);
        }
        console.check_deadline()?;
        ensure!(began.elapsed() < TIMEOUT, "not every shard has saved it yet; repeat this command");
        sleep(PAUSE);
    }
}

/// How long records are kept, as the end of a sentence.
pub(super) fn describe(view: &Status) -> String {
    let Status { retention, time_ms, .. } = view;
    let (in_force, target) = (retention.days_at(*time_ms), retention.target_days());
    match jiff::Timestamp::from_millisecond(retention.from_ms as i64) {
        Ok(from) if in_force != target => format!(
            "{in_force} days, and for {target} days from {} UTC",
            from.strftime("%Y-%m-%d %H:%M")
        ),
        _ => format!("{in_force} days"),
    }
}

fn view(console: &Console) -> Result<Status> {
    Ok(console.order(&console.ready_node()?, &Order::Status)?)
}

fn say(console: &Console, view: &Status) -> Result<()> {
    let Status { retention, time_ms, .. } = view;
    let (days, target) = (retention.days_at(*time_ms), retention.target_days());
    let mut text = format!("Messages are kept for {}.", describe(view));
    if days != target {
        text += &format!(
            "\nUntil then no room is freed, so that what was acknowledged gets its {days} days. \
             To drop older messages now, add --accept-loss."
        );
    }
    let from_ms = (days != target).then_some(retention.from_ms);
    console.say(json!({ "days": days, "target_days": target, "from_ms": from_ms }), text)
}
