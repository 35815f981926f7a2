//! When each node may last have lost its connections without saying so.
//!
//! A device that is asleep but connected reads what it is woken for, so that push stands for later
//! messages only until the connection ends. A node that fails sends no Sleep to say that.

use std::time::Instant;

use foldhash::HashMap;

use crate::entry::Wakefulness;
use crate::origin::Now;
use crate::state::Subscriber;

pub(super) struct Outages {
    /// When this process began. Any node may have failed just before.
    began: Instant,
    latest: HashMap<u32, Instant>,
}

impl Outages {
    pub(super) fn new(began: Instant) -> Self {
        Self { began, latest: HashMap::default() }
    }

    pub(super) fn note(&mut self, node: u32, now: Instant) {
        self.latest.insert(node, now);
    }

    /// Whether the connection that the log has for a device may have ended at or after `time_ms`.
    pub(super) fn may_have_left(&self, subscriber: &Subscriber, time_ms: u64, now: Now) -> bool {
        let Wakefulness::Connected { node, .. } = subscriber.wakefulness else { return false };
        let age = now.instant - *self.latest.get(&node).unwrap_or(&self.began);
        age.as_millis() <= u128::from(now.wall_ms.saturating_sub(time_ms))
    }
}
