//! One shard's log, as Raft reads it.
//!
//! Terms and memberships are all in memory, and so are the latest entries. Older entries are committed
//! and durable, and whoever needs one has the disk [read](crate::Job::Read) it. Raft never does.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use raft::eraftpb::{Entry, EntryType, Snapshot};
use raft::{GetEntriesContext, RaftState, StorageError};

use crate::ids::ShardId;
use crate::membership::Membership;
use crate::storage::{DiskError, LogReader, Read, SnapshotMeta};

/// Enough for a busy shard's follower to give its neighbours the payloads that they have missed.
pub(crate) const FOLLOWER_CACHE_BYTES: usize = 2 << 20;

pub(crate) struct Log {
    /// The last index that has been trimmed away.
    base: u64,
    last: u64,
    /// Where each term begins. The first covers `base`.
    terms: Vec<(u64, u64)>,
    /// Where each membership begins. The first covers `base`, and is empty in a new log.
    memberships: Vec<(u64, Arc<Membership>)>,
    /// The entries up to `last`, from no later than the first that is not yet durable and committed.
    cache: VecDeque<Entry>,
    cache_bytes: usize,
    /// Whether the application has ever had an entry here.
    used: bool,
    /// What Raft is to start from.
    pub(crate) initial: RaftState,
    /// Raft may take entries to send only while this is set. That lets a frame gather all of a
    /// tick's entries into one message, and lets a slow link hold them back.
    pub(crate) sending: bool,
}

impl Log {
    const SCAN_BYTES: usize = 4 << 20;

    pub(crate) fn empty() -> Self {
        Self {
            base: 0,
            last: 0,
            terms: vec![(0, 0)],
            memberships: vec![(0, Arc::default())],
            cache: VecDeque::new(),
            cache_bytes: 0,
            used: false,
            initial: RaftState::default(),
            sending: false,
        }
    }

    /// Moves the log out, leaving an empty one.
    pub(crate) fn take(&mut self) -> Self {
        std::mem::replace(self, Self::empty())
    }

    /// Reads some more of what is on disk, up to `last`, which also checks it. Says if there was any.
    pub(crate) fn scan(
        &mut self,
        shard: ShardId,
        last: u64,
        reader: &dyn LogReader,
    ) -> Result<bool, DiskError> {
        if self.last >= last {
            return Ok(false);
        }
        let (range, max_bytes) = (self.last + 1..last + 1, Self::SCAN_BYTES);
        let entries = Read { shard, range, max_bytes, asker: None }.entries(reader)?;
        entries.into_iter().try_for_each(|entry| self.push(entry))?;
        Ok(true)
    }

    /// Replaces the whole log with a snapshot.
    pub(crate) fn install(&mut self, meta: &SnapshotMeta) {
        (self.base, self.last) = (meta.index, meta.index);
        self.terms = vec![(meta.index, meta.term)];
        self.memberships = vec![(meta.index, meta.membership.clone())];
        (self.cache, self.cache_bytes) = (VecDeque::new(), 0);
        self.used = true;
    }

    /// Replaces the log from the first of `entries` on.
    pub(crate) fn append(&mut self, entries: &[Entry]) {
        let Some(first) = entries.first().map(|entry| entry.index) else { return };
        if first <= self.last {
            self.terms.retain(|(index, _)| *index < first);
            self.memberships.retain(|(index, _)| *index < first);
            while let Some(entry) = self.cache.pop_back_if(|entry| entry.index >= first) {
                self.cache_bytes -= weight(&entry);
            }
        }
        for entry in entries {
            self.push(entry.clone()).expect("memberships are checked as they come off the wire");
        }
    }

    fn push(&mut self, entry: Entry) -> Result<(), DiskError> {
        self.last = entry.index;
        self.used |= is_proposal(&entry);
        if self.terms.last().is_none_or(|(_, term)| *term != entry.term) {
            self.terms.push((entry.index, entry.term));
        }
        if let Some(membership) = Membership::from_entry(&entry)? {
            self.memberships.push((entry.index, Arc::new(membership)));
        }
        self.cache_bytes += weight(&entry);
        self.cache.push_back(entry);
        Ok(())
    }

    /// Shrinks the cache towards `keep_bytes`, by dropping entries up to `durable`.
    pub(crate) fn evict(&mut self, durable: u64, keep_bytes: usize) {
        while self.cache_bytes > keep_bytes
            && let Some(entry) = self.cache.pop_front_if(|entry| entry.index <= durable)
        {
            self.cache_bytes -= weight(&entry);
        }
    }

    /// Forgets the entries up to and including `index`.
    pub(crate) fn trim(&mut self, index: u64) {
        self.base = self.base.max(index);
        self.evict(index, 0);
        self.terms.drain(..run_at(&self.terms, self.base));
        self.memberships.drain(..run_at(&self.memberships, self.base));
    }

    pub(crate) fn base(&self) -> u64 {
        self.base
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.last == 0
    }

    pub(crate) fn is_used(&self) -> bool {
        self.used
    }

    pub(crate) fn cache_bytes(&self) -> usize {
        self.cache_bytes
    }

    /// The start of `range`, if that has left the cache.
    pub(crate) fn evicted(&self, range: Range<u64>) -> Option<Range<u64>> {
        let first_cached = self.last + 1 - self.cache.len() as u64;
        Some(range.start..range.end.min(first_cached)).filter(|it| !it.is_empty())
    }

    /// The start of `range`, if that is in the cache. The last entry may take it over `max_bytes`.
    pub(crate) fn cached_range(&self, range: Range<u64>, max_bytes: usize) -> Vec<Entry> {
        limit(range.map_while(|index| self.cached(index).cloned()), max_bytes)
    }

    /// Whether all of `range` is in the cache, and has no more than this much data.
    pub(crate) fn is_within(&self, mut range: Range<u64>, bytes: usize) -> bool {
        range
            .try_fold(bytes, |left, index| left.checked_sub(self.cached(index)?.data.len()))
            .is_some()
    }

    /// An entry without its data.
    fn header(&self, index: u64) -> Entry {
        let entry_type = match self.memberships[run_at(&self.memberships, index)] {
            (start, _) if start == index => EntryType::EntryConfChangeV2,
            _ => EntryType::EntryNormal,
        };
        Entry { entry_type, term: self.term_at(index), index, ..Entry::default() }
    }

    pub(crate) fn cached(&self, index: u64) -> Option<&Entry> {
        self.cache.get(index.checked_sub(self.cache.front()?.index)? as usize)
    }

    pub(crate) fn term_at(&self, index: u64) -> u64 {
        self.terms[run_at(&self.terms, index)].1
    }

    pub(crate) fn membership_at(&self, index: u64) -> &Arc<Membership> {
        &self.memberships[run_at(&self.memberships, index)].1
    }

    /// The last index that the memberships alone show to be committed. A leader proposes one only once
    /// it has applied the one before, except in a cold start.
    pub(crate) fn implied_commit(&self) -> u64 {
        self.memberships.windows(2).rfind(|pair| !pair[1].1.cold).map_or(0, |pair| pair[0].0)
    }

    /// The membership in force at `index`, and all later ones.
    pub(crate) fn memberships_from(
        &self,
        index: u64,
    ) -> impl DoubleEndedIterator<Item = &Arc<Membership>> + Clone {
        let runs = &self.memberships[run_at(&self.memberships, index)..];
        runs.iter().map(|(_, membership)| membership)
    }
}

/// Whether an entry is the application's, and neither a membership nor a new leader's empty one.
pub(crate) fn is_proposal(entry: &Entry) -> bool {
    entry.entry_type == EntryType::EntryNormal && !entry.data.is_empty()
}

fn limit(entries: impl Iterator<Item = Entry>, max_bytes: usize) -> Vec<Entry> {
    let mut bytes = 0;
    let fits = |entry: &Entry| {
        let before = bytes;
        bytes += wire_bytes(entry);
        before < max_bytes
    };
    entries.take_while(fits).collect()
}

pub(crate) fn wire_bytes(entry: &Entry) -> usize {
    entry.data.len() + 8
}

/// Its size in memory.
pub(crate) fn weight(entry: &Entry) -> usize {
    size_of::<Entry>() + entry.data.len()
}

fn run_at<T>(runs: &[(u64, T)], index: u64) -> usize {
    runs.partition_point(|(start, _)| *start <= index).saturating_sub(1)
}

impl raft::Storage for Log {
    fn initial_state(&self) -> raft::Result<RaftState> {
        Ok(self.initial.clone())
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_size: impl Into<Option<u64>>,
        context: GetEntriesContext,
    ) -> raft::Result<Vec<Entry>> {
        let (evicted, max_bytes) = (self.evicted(low..high), max_size.into().unwrap_or(u64::MAX));
        // Only a send can be put off, and only a send needs the data of old entries.
        if context.can_async() && (!self.sending || evicted.is_some()) {
            return Err(StorageError::LogTemporarilyUnavailable.into());
        }
        let entry = |index| self.cached(index).cloned().unwrap_or_else(|| self.header(index));
        Ok(limit((low..high).map(entry), max_bytes as usize))
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        if index < self.base {
            Err(StorageError::Compacted.into())
        } else if index > self.last {
            Err(StorageError::Unavailable.into())
        } else {
            Ok(self.term_at(index))
        }
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.base + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.last)
    }

    /// Followers fetch snapshots by themselves.
    fn snapshot(&self, _request_index: u64, _to: u64) -> raft::Result<Snapshot> {
        Err(StorageError::SnapshotTemporarilyUnavailable.into())
    }
}
