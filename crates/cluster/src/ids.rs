//! The names of nodes, shards and replicas.

use std::fmt;

/// A node's number. It stays the same across restarts, and when the machine is replaced.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct NodeId(pub u16);

/// One of the cluster's logs, numbered from zero.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ShardId(pub u16);

/// What Raft knows a node by, in one shard: the node's number and 48 random bits.
///
/// A replica never reads its own id from disk, so an id cannot outlive the memory of what it has
/// voted for and acknowledged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ReplicaId(pub(crate) u64);

impl ReplicaId {
    pub(crate) const NONCE_BYTES: usize = 6;
    const NONCE_BITS: usize = 8 * Self::NONCE_BYTES;

    pub(crate) fn fresh(node: NodeId, rng: &mut fastrand::Rng) -> Self {
        // Raft reserves the id zero, and the nonce one marks a placeholder.
        Self::from_parts(node, rng.u64(2..1 << Self::NONCE_BITS))
    }

    /// An id that no replica ever has. It stands for a voting node that has yet to get its vote, so
    /// that the node counts towards the size of a majority, as one that is down does.
    pub(crate) fn placeholder(node: NodeId) -> Self {
        Self::from_parts(node, 1)
    }

    pub(crate) fn from_parts(node: NodeId, nonce: u64) -> Self {
        Self(u64::from(node.0) << Self::NONCE_BITS | nonce)
    }

    pub(crate) fn node(self) -> NodeId {
        NodeId((self.0 >> Self::NONCE_BITS) as u16)
    }

    pub(crate) fn nonce(self) -> u64 {
        self.0 & ((1 << Self::NONCE_BITS) - 1)
    }
}

impl fmt::Display for NodeId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl fmt::Display for ShardId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}
