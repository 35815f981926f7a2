//! Reading back the entries that left the cache before the application had room for them.

use std::collections::VecDeque;
use std::ops::Range;

use raft::eraftpb::Entry;

use crate::ids::ShardId;
use crate::storage::{Job, Read};

const READ_BYTES: usize = 512 << 10;

#[derive(Default)]
pub(super) struct ReadAhead {
    entries: VecDeque<Entry>,
    is_reading: bool,
}

impl ReadAhead {
    pub(super) fn is_reading(&self) -> bool {
        self.is_reading
    }

    /// The job that reads the start of `range`, unless that is in hand.
    pub(super) fn read(&mut self, shard: ShardId, range: Range<u64>) -> Option<Job> {
        let is_due = self.entries.is_empty() && !std::mem::replace(&mut self.is_reading, true);
        is_due.then_some(Job::Read(Read { shard, range, max_bytes: READ_BYTES, asker: None }))
    }

    pub(super) fn push(&mut self, entries: Vec<Entry>) {
        (self.entries, self.is_reading) = (entries.into(), false);
    }

    /// Takes an entry, and drops any that a snapshot has made needless.
    pub(super) fn take(&mut self, index: u64) -> Option<Entry> {
        while self.entries.pop_front_if(|entry| entry.index < index).is_some() {}
        self.entries.pop_front_if(|entry| entry.index == index)
    }
}
