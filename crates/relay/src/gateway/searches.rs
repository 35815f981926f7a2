//! The groups whose leaders keep asking for a member that is online.
//!
//! A device that connects for a moment is seldom there when they ask, so its Head tells it.

use std::time::{Duration, Instant};

use foldhash::HashMap;
use hawser_protocol::GroupId;

/// A search that goes on asks again within this time.
const MEMORY: Duration = Duration::from_secs(70);

/// When each is taken to have ended.
#[derive(Debug, Default)]
pub(super) struct Searches(HashMap<GroupId, Instant>);

impl Searches {
    pub(super) fn note(&mut self, group: GroupId, now: Instant) {
        // Old ones are dropped instead of growing the table, which takes amortised constant time.
        if self.0.len() == self.0.capacity() {
            self.0.retain(|_, until| now < *until);
            self.0.reserve(self.0.len());
        }
        self.0.insert(group, now + MEMORY);
    }

    pub(super) fn end(&mut self, group: GroupId) {
        self.0.remove(&group);
    }

    pub(super) fn is_under_way(&self, group: GroupId, now: Instant) -> bool {
        self.0.get(&group).is_some_and(|until| now < *until)
    }
}
