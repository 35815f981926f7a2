//! `hawser admin confirm-time`.

use std::time::Duration;

use anyhow::{Result, ensure};
use hawser_relay::admin::{Order, Status};
use jiff::Timestamp;
use serde_json::json;

use super::console::{Console, Survey};

/// More than sound clocks differ by.
const SKEW_MAX_MS: u64 = 5 * 60_000;

pub(super) fn confirm(console: &Console) -> Result<()> {
    let has_ordered = end_any_leap(console)?;
    let text = match has_ordered {
        true => format!("The cluster's time is now {}.", describe(own_ms())),
        false => "The nodes' clocks have made no leap that needs your word.".into(),
    };
    console.say(json!({ "confirmed": has_ordered }), text)
}

/// Vouches for this machine's time until the ready nodes go by it. Says whether they needed that.
fn end_any_leap(console: &Console) -> Result<bool> {
    let mut has_ordered = false;
    loop {
        let survey = console.survey(&[]);
        survey.best()?;
        let ready = || survey.statuses().filter(|it| it.takes_devices());
        ensure!(ready().next().is_some(), "no node is ready; see `hawser admin status`");
        let Some(view) = ready().find(|it| it.unconfirmed_leap_ms > 0) else {
            return Ok(has_ordered);
        };
        let clocks_ms = view.time_ms + view.unconfirmed_leap_ms;
        ensure!(
            clocks_ms.abs_diff(own_ms()) <= SKEW_MAX_MS,
            "most nodes' clocks show {}, but this machine's shows {}. Put right those that are wrong",
            describe(clocks_ms),
            describe(own_ms())
        );
        tell_nodes(console, &survey, Order::ConfirmTime);
        has_ordered = true;
        console.pause()?;
    }
}

/// Lets the nodes date messages by this machine's clock, if theirs agree. Nothing expires by that.
pub(super) fn offer(console: &Console, survey: &Survey) {
    tell_nodes(console, survey, Order::OfferTime);
}

/// Gives this machine's time. Every node follows once a leader that has taken it logs an entry.
fn tell_nodes(console: &Console, survey: &Survey, order: fn(u64) -> Order) {
    for (node, _) in survey.0.iter().filter(|(_, status)| status.is_ok()) {
        _ = console.order::<()>(node, &order(own_ms()));
    }
}

pub(super) fn warning(view: &Status) -> Option<String> {
    (view.takes_devices() && view.unconfirmed_leap_ms > 0).then(|| {
        format!(
            "most nodes' clocks have leapt {} ahead, to {}. The cluster has not followed, so nothing \
             has expired by that. If they are wrong, check NTP on every node. If they are right, \
             messages are being dated too early: run `hawser admin confirm-time`.",
            humantime::format_duration(Duration::from_millis(view.unconfirmed_leap_ms)),
            describe(view.time_ms + view.unconfirmed_leap_ms)
        )
    })
}

/// Says why invitations cannot be cancelled yet, if the cluster's time will not soon reach this machine's.
pub(super) fn lag(view: &Status) -> Option<String> {
    if view.unconfirmed_leap_ms > 0 {
        return Some(format!(
            "the cluster's time is behind, so the latest invitations would escape. If it is {} now, \
             run `hawser admin confirm-time`",
            describe(view.time_ms + view.unconfirmed_leap_ms)
        ));
    }
    (view.time_ms + 10_000 < own_ms()).then(|| {
        "the relays' clocks are behind this machine's, so the latest invitations would escape. Put \
         right those that are wrong"
            .into()
    })
}

/// This machine's time.
pub(super) fn own_ms() -> u64 {
    Timestamp::now().as_millisecond() as u64
}

pub(super) fn describe(time_ms: u64) -> String {
    let time = Timestamp::from_millisecond(time_ms as i64).unwrap_or(Timestamp::MAX);
    time.strftime("%Y-%m-%d %H:%M UTC").to_string()
}
