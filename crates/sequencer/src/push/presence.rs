//! A leader's lease on the belief that a device is awake, and so needs no push.

use std::time::{Duration, Instant};

use hawser_protocol::push::{REFRESH_MS, REPORT_MS};
use hawser_protocol::wire::PushCursor;

use crate::origin::Origin;

/// How long a message and the report of it are given to travel.
const GRACE: Duration = Duration::from_secs(2);

pub(super) struct Presence {
    /// Where the last report came from. `None` if that went to an earlier leader.
    origin: Option<Origin>,
    /// When it came, or else when this leader took over, of which the device is told by a Retry.
    since: Instant,
    /// That report's. They are logged only when the device goes to sleep.
    pub(super) cursors: Vec<PushCursor>,
    /// When it counts as asleep, unless it reports again.
    pub(super) until: Instant,
}

impl Presence {
    pub(super) fn new(origin: Option<Origin>, cursors: Vec<PushCursor>, now: Instant) -> Self {
        let until = now + Duration::from_millis(REFRESH_MS) + GRACE;
        Self { origin, since: now, cursors, until }
    }

    /// There is a message for the device, so it must report sooner.
    pub(super) fn expect_report(&mut self, now: Instant) {
        let due = now.max(self.since + Duration::from_millis(REPORT_MS));
        self.until = self.until.min(due + GRACE);
    }

    /// Whether the end of this connection ends it. The device may have moved to another.
    pub(super) fn rests_on(&self, closed: Origin) -> bool {
        self.origin.is_none_or(|it| (it.node, it.session) == (closed.node, closed.session))
    }
}
