//! A leader's lease on the belief that a device is awake, and so needs no push.

use std::time::{Duration, Instant};

use hawser_protocol::push::{REFRESH_MS, REPORT_MS};
use hawser_protocol::wire::PushCursor;

use crate::origin::Origin;

/// How long a message and the report of it are given to travel.
const GRACE: Duration = Duration::from_secs(2);

pub(super) struct Presence {
    /// Where the last report came from, and when. `None` if that went to an earlier leader.
    heard: Option<(Origin, Instant)>,
    /// That report's. They are logged only when the device goes to sleep.
    pub(super) cursors: Vec<PushCursor>,
    /// When it counts as asleep, unless it reports again.
    pub(super) until: Instant,
}

impl Presence {
    pub(super) fn new(origin: Option<Origin>, cursors: Vec<PushCursor>, now: Instant) -> Self {
        let until = now + Duration::from_millis(REFRESH_MS) + GRACE;
        Self { heard: origin.map(|origin| (origin, now)), cursors, until }
    }

    /// There is a message for the device, so it must report sooner.
    pub(super) fn expect_report(&mut self, now: Instant) {
        if let Some((_, heard_at)) = self.heard {
            let due = now.max(heard_at + Duration::from_millis(REPORT_MS));
            self.until = self.until.min(due + GRACE);
        }
    }

    /// Whether its last report went to an earlier leader.
    pub(super) fn is_inherited(&self) -> bool {
        self.heard.is_none()
    }

    /// An alert has come in this term, so its report cannot have gone to an earlier leader.
    pub(super) fn note_new_alert(&mut self, now: Instant) {
        if self.is_inherited() {
            self.until = self.until.min(now + Duration::from_millis(REPORT_MS) + GRACE);
        }
    }

    /// Whether the end of this connection ends it. The device may have moved to another.
    pub(super) fn rests_on(&self, closed: Origin) -> bool {
        self.heard.is_none_or(|(it, _)| (it.node, it.session) == (closed.node, closed.session))
    }
}
