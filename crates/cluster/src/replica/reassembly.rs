//! The entries of its leader's log that a follower has been sent, and cannot append yet.
//!
//! They come in any order: in appends, as payloads from forwarders, and in answer to fetches. A leader
//! never changes its log, so each index has one value for as long as it leads.

use std::collections::BTreeMap;

use raft::eraftpb::Entry;

use super::adapter::RaftNode;
use crate::log::weight;
use crate::wire::Position;

/// Beyond this much, the last entries are dropped, and will be fetched.
const MAX_BYTES: usize = 32 << 20;

#[derive(Default)]
pub(super) struct Reassembly {
    entries: BTreeMap<u64, Entry>,
    bytes: usize,
    /// The last index at which the two logs have been found to have the same term.
    verified: u64,
    /// The leader has sent all that it means to send of its log up to here.
    pub(super) announced: u64,
    /// The leader's commit index.
    pub(super) commit: u64,
}

impl Reassembly {
    /// How far the follower's log is known to be the leader's.
    pub(super) fn matched(&self, raft: &RaftNode) -> u64 {
        match raft.end() {
            end if end.term == raft.term() => end.index,
            _ => self.verified.max(self.commit.min(raft.committed())),
        }
    }

    /// How far the follower needs nothing.
    pub(super) fn received(&self, raft: &RaftNode) -> u64 {
        self.matched(raft).max(raft.committed())
    }

    /// Takes a position that is in the leader's log.
    pub(super) fn verify(&mut self, position: Position, raft: &RaftNode) {
        if position.index > self.verified && raft.has(position) {
            self.verified = position.index;
        }
    }

    pub(super) fn note_commit(&mut self, index: u64) {
        self.commit = self.commit.max(index);
    }

    pub(super) fn insert(&mut self, entry: Entry) {
        self.bytes += weight(&entry);
        self.bytes -= self.entries.insert(entry.index, entry).as_ref().map_or(0, weight);
    }

    pub(super) fn get(&self, index: u64) -> Option<&Entry> {
        self.entries.get(&index)
    }

    pub(super) fn first_index(&self) -> Option<u64> {
        self.entries.first_key_value().map(|(index, _)| *index)
    }

    /// The entries that follow the [matched](Self::matched) index without a gap.
    pub(super) fn take_next(&mut self, raft: &RaftNode) -> Vec<Entry> {
        while let Some(Entry { term, index, .. }) = self.pop_up_to(self.received(raft)) {
            self.verify(Position { term, index }, raft);
        }
        let next = self.matched(raft) + 1..;
        let entries = next.map_while(|index| self.pop_up_to(index)).collect();
        while self.bytes > MAX_BYTES
            && let Some((_, entry)) = self.entries.pop_last()
        {
            self.bytes -= weight(&entry);
        }
        entries
    }

    fn pop_up_to(&mut self, index: u64) -> Option<Entry> {
        let entry = self.entries.first_entry().filter(|it| *it.key() <= index)?.remove();
        self.bytes -= weight(&entry);
        Some(entry)
    }
}
