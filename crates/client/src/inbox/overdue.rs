//! When a paused request must be fetched all the same, lest the relays expire its records.
//!
//! The device is a member, so every message there is owed to it, and the quota may only delay one.
//! A record is *overdue* at half the retention period. A device that connects at least that often
//! loses none, and its user has that long to decline a flood before it costs anything.

use crate::context::Context;
use crate::group::Group;
use crate::store::Key;

/// Fetching goes on for this fraction of the retention period more than it must, so that a busy
/// request is followed once a day, and not once for each record.
const STEP_DIVISOR: u64 = 30;

/// How old the requests that have not been opened may be. An offer has no date, and the relay may
/// be holding back any number of others, so one time stands for them all.
#[derive(Debug, Default)]
pub(crate) struct Unopened {
    /// The log's time at which there was last none. It is unset while that is so.
    pub(crate) since_ms: Option<u64>,
    /// For how long the device had been away when this connection began.
    pub(crate) away_ms: u64,
}

impl Unopened {
    /// How long a paused request may still wait. `None` if it has nothing more to fetch.
    pub(super) fn left_ms(&mut self, group: &Group, cx: &mut Context) -> Option<u64> {
        let age_ms = if group.is_blank() && group.has_seats() {
            self.age_ms(cx)
        } else {
            group.request_age_ms(cx)?
        };
        let step_ms = if group.consent.is_overdue() { kept_ms(cx) / STEP_DIVISOR } else { 0 };
        Some((kept_ms(cx) / 2 - step_ms).saturating_sub(age_ms))
    }

    fn age_ms(&mut self, cx: &mut Context) -> u64 {
        let since_ms = *self.since_ms.get_or_insert_with(|| {
            cx.output.touch(Key::Unopened);
            cx.log_ms().saturating_sub(self.away_ms)
        });
        cx.log_ms().saturating_sub(since_ms)
    }

    /// Whether it is worth asking the relay if any is left.
    pub(crate) fn is_stale(&self, cx: &Context) -> bool {
        self.since_ms.is_some_and(|it| cx.log_ms().saturating_sub(it) > kept_ms(cx) / STEP_DIVISOR)
    }

    /// The relay has shown that none is.
    pub(crate) fn clear(&mut self, cx: &mut Context) {
        if self.since_ms.take().is_some() {
            cx.output.touch(Key::Unopened);
        }
    }
}

/// The retention period, or the one that it is changing to if that is shorter.
fn kept_ms(cx: &Context) -> u64 {
    const DAY_MS: u64 = 24 * 60 * 60 * 1000;
    let retention = &cx.retention.presented;
    retention.kept_ms(cx.log_ms()).min(u64::from(retention.target_days()) * DAY_MS)
}
