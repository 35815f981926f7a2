//! How far back a shard's history is kept.
//!
//! The period runs from a record's acknowledgement, but its time is set before that. The two differ
//! only if the shard stops with records in flight, so what was logged just before a long stop is
//! kept for the whole period from the restart.

use std::ops::Range;

use hawser_protocol::wire;
use serde::{Deserialize, Serialize};

const DAY_MS: u64 = 24 * 60 * 60 * 1000;
/// A pause this long is a stop. A shard that is running logs at least a sweep in half this time.
pub(crate) const STOP_MS: u64 = 2 * 60 * 60 * 1000;

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Retention {
    pub(crate) setting: wire::Retention,
    /// When each stop began and ended, the earliest first.
    stops: Vec<(u64, u64)>,
}

impl Retention {
    /// Takes a later setting. Of two with the same serial, the first stands.
    pub(super) fn change(&mut self, setting: wire::Retention) {
        if setting.serial > self.setting.serial {
            self.setting = setting;
        }
    }

    /// Until when key packages that are stocked now may be handed out. History must still have
    /// them, and devices count on its being at most thirty days.
    pub(super) fn stocked_until_ms(&self, time_ms: u64) -> u64 {
        time_ms.saturating_add(u64::from(self.setting.target_days().min(30)) * DAY_MS)
    }

    /// Those that have ended within the period.
    pub(crate) fn stops(&self) -> impl Iterator<Item = Range<u64>> {
        self.stops.iter().map(|(began_ms, ended_ms)| *began_ms..*ended_ms)
    }

    /// Entries up to the first of these times may not have been committed until the second.
    pub(super) fn note_delay(&mut self, from_ms: u64, until_ms: u64) {
        if until_ms.saturating_sub(from_ms) <= STOP_MS {
            return;
        }
        match self.stops.last_mut() {
            // What was in flight through the last stop may have been so through this one too.
            Some((_, ended_ms)) if from_ms.saturating_sub(*ended_ms) <= STOP_MS => {
                *ended_ms = until_ms.max(*ended_ms)
            }
            _ => self.stops.push((from_ms, until_ms)),
        }
    }

    /// The time of the oldest records that must still be kept.
    pub(super) fn advance(&mut self, time_ms: u64) -> u64 {
        let retained_ms = self.setting.cutoff_ms(time_ms);
        self.stops.retain(|(_, ended_ms)| *ended_ms >= retained_ms);
        let in_flight_ms = self.stops.first().map(|(began_ms, _)| began_ms.saturating_sub(STOP_MS));
        retained_ms.min(in_flight_ms.unwrap_or(u64::MAX))
    }
}
