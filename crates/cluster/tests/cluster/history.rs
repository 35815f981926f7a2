//! The checker: one history for each shard, and an application that is held to it.
//!
//! The application's state is a hash of all that it has applied. Like the relay's gate, a leader
//! runs ahead of its log: each proposal carries the hash that it expects to follow. So an entry
//! dropped, added or reordered beneath a leader shows when the next one is applied.

use std::collections::{BTreeMap, VecDeque};
use std::hash::{DefaultHasher, Hash, Hasher};

use bytes::{Buf, BufMut, Bytes};
use hawser_cluster::{Cluster, Event, ShardId};

/// The state after each entry that any node has applied. All of them count as acknowledged.
#[derive(Clone, Default)]
pub(crate) struct History(BTreeMap<u64, u64>);

impl History {
    pub(crate) fn tip(&self) -> (u64, u64) {
        self.0.last_key_value().map_or((0, 0), |(index, hash)| (*index, *hash))
    }

    pub(crate) fn len(&self) -> usize {
        self.0.len()
    }
}

/// One node's copy of one shard's state.
#[derive(Default)]
pub(crate) struct Replica {
    pub(crate) index: u64,
    pub(crate) hash: u64,
    /// While leading: the index and the resulting hash of each proposal not yet applied.
    pending: Option<VecDeque<(u64, u64)>>,
}

impl Replica {
    pub(crate) fn is_leading(&self) -> bool {
        self.pending.is_some()
    }

    /// Returns the entry's index, if it was appended.
    pub(crate) fn propose(
        &mut self,
        cluster: &mut Cluster,
        shard: ShardId,
        unique: u64,
        padding: usize,
    ) -> Option<u64> {
        let pending = self.pending.as_mut()?;
        let tip = pending.back().map_or(self.hash, |(_, hash)| *hash);
        let mut data = [tip.to_be_bytes(), unique.to_be_bytes()].concat();
        data.put_bytes(0, padding);
        let hash = digest(&data);
        let index = cluster.propose(shard, data.into()).ok()?;
        pending.push_back((index, hash));
        Some(index)
    }

    pub(crate) fn snapshot(&self, padding: usize) -> Bytes {
        let mut data = self.hash.to_be_bytes().to_vec();
        data.put_bytes(0, padding);
        data.into()
    }

    pub(crate) fn handle(&mut self, event: Event, history: &mut History) {
        match event {
            Event::Applied { index, data, .. } => self.apply(index, &data, history),
            Event::Restore { index, mut snapshot, .. } => {
                assert!(!self.is_leading(), "broken promise: a leader's state was replaced");
                assert!(index > self.index, "broken promise: a snapshot went back");
                (self.index, self.hash) = (index, snapshot.get_u64());
                assert_eq!(
                    history.0.get(&index),
                    Some(&self.hash),
                    "broken promise: a false snapshot"
                );
            }
            Event::Leading(_) => {
                assert!(self.pending.replace(VecDeque::new()).is_none(), "`Leading` came twice");
            }
            Event::NotLeading(_) => {
                assert!(self.pending.take().is_some(), "`NotLeading` came twice")
            }
            _ => {}
        }
    }

    fn apply(&mut self, index: u64, data: &Bytes, history: &mut History) {
        let hash = digest(data);
        let next = history.0.range(self.index + 1..).next();
        assert!(index > self.index, "broken promise: entry {index} was applied out of order");
        assert!(
            next.is_none_or(|next| next == (&index, &hash)),
            "broken promise: entry {index} forks from, or loses, acknowledged entry {next:?}"
        );
        let expected = data.clone().get_u64();
        assert_eq!(
            expected, self.hash,
            "broken promise: {index} follows what its leader never saw"
        );
        if let Some(pending) = &mut self.pending {
            assert_eq!(
                pending.pop_front(),
                Some((index, hash)),
                "broken promise: not the leader's own"
            );
        }
        history.0.insert(index, hash);
        (self.index, self.hash) = (index, hash);
    }
}

fn digest(data: &[u8]) -> u64 {
    let mut hasher = DefaultHasher::new();
    (&data[..16], data.len()).hash(&mut hasher);
    hasher.finish()
}
