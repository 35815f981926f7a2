//! Which groups a gateway's sessions follow, for the node's thread to tell whether to wake it.

use std::hash::BuildHasher;
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

use foldhash::fast::RandomState;
use hawser_protocol::GroupId;
use hawser_sequencer::MessageRun;

/// A gateway that follows nearly this many groups has something in every batch anyway.
const COUNTERS: usize = 1 << 15;

/// A counting filter: it may include a group that is not followed, but leaves out none that is.
/// Its clones share their counters.
#[derive(Debug, Clone)]
pub(crate) struct FollowedGroups {
    counters: Arc<[AtomicU32]>,
    hasher: RandomState,
}

impl FollowedGroups {
    pub(crate) fn new() -> Self {
        let counters = (0..COUNTERS).map(|_| AtomicU32::new(0)).collect();
        Self { counters, hasher: RandomState::default() }
    }

    pub(super) fn insert(&self, group: GroupId) {
        self.counter(group).fetch_add(1, Relaxed);
    }

    pub(super) fn remove(&self, group: GroupId) {
        self.counter(group).fetch_sub(1, Relaxed);
    }

    pub(crate) fn may_include_any(&self, runs: &[MessageRun]) -> bool {
        runs.iter().flat_map(|it| &it.messages).any(|it| self.may_include(it.group))
    }

    pub(crate) fn may_include(&self, group: GroupId) -> bool {
        self.counter(group).load(Relaxed) > 0
    }

    fn counter(&self, group: GroupId) -> &AtomicU32 {
        &self.counters[self.hasher.hash_one(group) as usize % COUNTERS]
    }
}
