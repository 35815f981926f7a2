//! What a device knows of how long the relays keep records.
//!
//! The authority signs each period, but nothing tells a device which of two is the later: a restore
//! of every relay can lose a change, and have its serial used again. So the device does not order
//! them. It holds a relay to the period that this relay presents, and erases keys by the longest
//! that it remembers. A period is forgotten once that long has passed since a relay last presented it.

use hawser_protocol::wire::Retention;
use serde::{Deserialize, Serialize};

use crate::store::Key;
use crate::store::output::DurableOutput;

const DAY_MS: u64 = 24 * 60 * 60 * 1000;

#[derive(Default)]
pub(crate) struct KnownRetention {
    /// What the latest relay presented.
    pub(crate) presented: Retention,
    pub(crate) history: History,
}

/// Its times are by the device's own clock, so that no relay can prolong or shorten them.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct History {
    /// The end of the last day on which the device was connected, if that is known.
    presented_ms: Option<u64>,
    /// The periods that were presented before, each with the time at which it is forgotten.
    earlier: Vec<(Retention, u64)>,
}

impl KnownRetention {
    /// A relay presents this period, which must have been verified.
    pub(crate) fn present(
        &mut self,
        retention: Retention,
        now_ms: u64,
        output: &mut DurableOutput,
    ) {
        if retention == self.presented {
            return;
        }
        let old = std::mem::replace(&mut self.presented, retention);
        // A new device was never presented the default. Release 0.1.0 did not save the time.
        let last_ms = self.history.presented_ms.or((old.serial > 0).then_some(now_ms));
        self.history.earlier.retain(|(earlier, _)| *earlier != self.presented);
        if let Some(last_ms) = last_ms.map(|it| it.min(now_ms)) {
            let until_ms = last_ms.saturating_add(u64::from(old.days_at(last_ms)) * DAY_MS);
            self.history.earlier.push((old, until_ms));
        }
        output.touch(Key::Retention);
        output.touch(Key::RetentionHistory);
    }

    /// The device is connected, so its relay still presents the same period. This is noted only along
    /// with other changes, so that it never costs a sync of its own.
    pub(crate) fn confirm(&mut self, now_ms: u64, output: &mut DurableOutput) {
        let day_end_ms = (now_ms / DAY_MS + 1).saturating_mul(DAY_MS);
        if output.has_changes() && self.history.presented_ms.replace(day_end_ms) != Some(day_end_ms)
        {
            self.history.earlier.retain(|(_, until_ms)| now_ms < *until_ms);
            output.touch(Key::RetentionHistory);
        }
    }

    /// Whether the presented period lets a record of this time expire, and a remembered one does not.
    pub(crate) fn is_cut_short(&self, time_ms: u64, now_ms: u64) -> bool {
        (self.longest(now_ms).horizon_ms(now_ms)..self.presented.horizon_ms(now_ms))
            .contains(&time_ms)
    }

    /// Of the periods that are remembered, the one that keeps the oldest records now.
    pub(crate) fn longest(&self, now_ms: u64) -> &Retention {
        let earlier = self.history.earlier.iter().filter(|(_, until_ms)| now_ms < *until_ms);
        earlier.fold(&self.presented, |longest, (other, _)| {
            std::cmp::min_by_key(longest, other, |it| it.horizon_ms(now_ms))
        })
    }
}
