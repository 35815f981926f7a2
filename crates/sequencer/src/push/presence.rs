//! A leader's lease on the belief that a device is awake, and so needs no push.

use std::time::{Duration, Instant};

use hawser_protocol::push::{REFRESH_MS, REPORT_MS, RETRY_MS};
use hawser_protocol::wire::PushCursor;

use crate::origin::Origin;

/// How long a message and the report of it are given to travel.
const GRACE: Duration = Duration::from_secs(2);

pub(super) struct Presence {
    /// Where the last report came from. `None` if that went to an earlier leader.
    origin: Option<Origin>,
    /// Until when the device may put off its next. A Retry tells it of a change of leader.
    quiet_until: Instant,
    /// That report's. They are logged only when the device goes to sleep.
    pub(super) cursors: Vec<PushCursor>,
    /// When it counts as asleep, unless it reports again.
    pub(super) until: Instant,
}

impl Presence {
    pub(super) fn new(origin: Option<Origin>, cursors: Vec<PushCursor>, now: Instant) -> Self {
        let until = now + Duration::from_millis(REFRESH_MS) + GRACE;
        let quiet = Duration::from_millis(if origin.is_some() { REPORT_MS } else { RETRY_MS });
        Self { origin, quiet_until: now + quiet, cursors, until }
    }

    /// There is a message for the device, so it must report sooner.
    pub(super) fn expect_report(&mut self, now: Instant) {
        self.until = self.until.min(now.max(self.quiet_until) + GRACE);
    }

    /// Whether the end of this connection ends it. The device may have moved to another.
    pub(super) fn rests_on(&self, closed: Origin) -> bool {
        self.origin.is_none_or(|it| (it.node, it.session) == (closed.node, closed.session))
    }
}
