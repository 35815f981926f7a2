//! When a session was last of use to its device. Pings do not count.

use std::time::Instant;

#[derive(Debug, Clone, Copy)]
pub(super) struct Usage {
    pub(super) greeted: Instant,
    last: Instant,
    /// Whether it has been used since `last` was brought up to date.
    is_marked: bool,
}

impl Usage {
    pub(super) fn new(now: Instant) -> Self {
        Self { greeted: now, last: now, is_marked: false }
    }

    /// It has carried a request or a record.
    pub(super) fn mark(&mut self) {
        self.is_marked = true;
    }

    /// Dates any use since the last sweep.
    pub(super) fn sweep(&mut self, now: Instant) {
        (self.last, self.is_marked) = (self.last(now), false);
    }

    pub(super) fn last(&self, now: Instant) -> Instant {
        if self.is_marked { now } else { self.last }
    }
}
