//! How slow this node's disk is, and the disks that a majority needs.

use std::time::Duration;

/// How long a disk is called slow after an overdue write, so that it does not seem well between two.
const MEMORY: Duration = Duration::from_secs(10);
/// A sync of up to this long counts as taking no time at all.
const PROMPT: Duration = Duration::from_millis(100);

/// All times are on the context's waking clock.
#[derive(Default)]
pub(crate) struct SyncTimes {
    last_write: Duration,
    own: Duration,
    quorum: Duration,
    slow_until: Duration,
}

impl SyncTimes {
    pub(crate) fn note_write(&mut self, took: Duration) {
        self.last_write = took;
    }

    /// Takes the age of the write in flight.
    pub(crate) fn review(&mut self, writing_for: Duration) {
        self.own =
            Some(self.last_write.max(writing_for)).filter(|it| *it > PROMPT).unwrap_or_default();
    }

    /// How long this node's log now takes to sync, or zero if that is prompt.
    pub(crate) fn own(&self) -> Duration {
        self.own
    }

    /// Takes the same for the fastest majority, and says whether that is news.
    pub(crate) fn set_quorum(&mut self, time: Duration) -> bool {
        std::mem::replace(&mut self.quorum, time) != time
    }

    pub(crate) fn quorum(&self) -> Duration {
        self.quorum
    }

    /// A write of the log's, or of the application's, is overdue.
    pub(crate) fn note_overdue(&mut self, now: Duration) {
        self.slow_until = now + MEMORY;
    }

    pub(crate) fn was_slow_lately(&self, now: Duration) -> bool {
        now < self.slow_until
    }
}
