//! Bringing the readers of a long backlog to one edge, whose cache then fetches it once for all.
//!
//! A *reader* is a session that lacks many records of some group. It goes to the edge that rendezvous
//! hashing gives the group of which it lacks most, among those that do not have too many readers
//! already. That is consistent hashing with bounded loads (Mirrokni, Thorup and Zadimoghaddam, 2018).
//! See journal/decisions/history-crosses-once.md.

use std::hash::{BuildHasher, Hash};

use hawser_protocol::GroupId;

use crate::link::Destination;

/// A shorter backlog has been sent by the time that its device could move.
const LONG_RECORDS: u64 = 1024;

/// The longest of a session's backlogs.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct LongBacklog {
    weight: u32,
    affinity: u32,
}

impl LongBacklog {
    /// Each group's records count for up to a quarter more, by its id. So members who lack about as
    /// much of two groups still choose the same one.
    pub(super) fn new(group: GroupId, records: u64) -> Option<Self> {
        let bonus = records.saturating_mul(hash(0, group) % 256) / 1024;
        let weight = records.saturating_add(bonus).try_into().unwrap_or(u32::MAX);
        (records >= LONG_RECORDS).then_some(Self { weight, affinity: group.affinity() })
    }
}

/// The edges at which groups may gather, until the next advice.
#[derive(Debug, Default)]
pub(super) struct OpenEdges(Vec<OpenEdge>);

#[derive(Debug)]
struct OpenEdge {
    /// Among the advice's destinations.
    index: usize,
    name_hash: u64,
    /// Its quota, rounded up. If that were left to chance, a quiet gateway would scatter its readers.
    reader_quota: usize,
}

impl OpenEdges {
    pub(super) fn among(destinations: &[Destination]) -> Self {
        let is_open = |to: &Destination| to.edge.is_some() && to.referrals > 0.0 && !to.is_crowded;
        let open = destinations.iter().enumerate().filter(|(_, to)| is_open(to));
        Self(Vec::from_iter(open.map(|(index, to)| OpenEdge {
            index,
            name_hash: hash(0, &to.relay),
            reader_quota: if to.has_many_readers { 0 } else { to.referrals.ceil() as usize },
        })))
    }

    /// Rendezvous hashing (Thaler and Ravishankar) gives a group the same edge at every gateway.
    pub(super) fn of_group(&self, affinity: u32) -> Option<usize> {
        self.0.iter().max_by_key(|it| hash(it.name_hash, affinity)).map(|it| it.index)
    }

    /// The same among those that will take a reader, who should not wait for any other.
    pub(super) fn take_reader(&mut self, backlog: LongBacklog) -> Option<usize> {
        let takers = self.0.iter_mut().filter(|it| it.reader_quota > 0);
        let best = takers.max_by_key(|it| hash(it.name_hash, backlog.affinity))?;
        best.reader_quota -= 1;
        Some(best.index)
    }
}

/// The same on every machine of one release.
fn hash(seed: u64, value: impl Hash) -> u64 {
    foldhash::quality::FixedState::with_seed(seed).hash_one(value)
}
