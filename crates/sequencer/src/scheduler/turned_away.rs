//! The messages that a halted group has refused, which tell a harmful halt from an idle one.

use std::time::{Duration, Instant};

/// A sender repeats a refused message at least every 15 s, so after this long it has gone offline.
const RECENT: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(crate) struct TurnedAway {
    count: u64,
    latest: Option<Instant>,
}

impl TurnedAway {
    pub(crate) fn note(&mut self, now: Instant) {
        (self.count, self.latest) = (self.count + 1, Some(now));
    }

    pub(crate) fn count(&self) -> u64 {
        self.count
    }

    /// Whether somebody is still trying to send.
    pub(crate) fn is_recent(&self, now: Instant) -> bool {
        self.latest.is_some_and(|latest| now < latest + RECENT)
    }
}
