//! What the cluster tells the application.

use std::time::Duration;

use bytes::Bytes;

use crate::ids::{NodeId, ShardId};

/// Something that the application must act on, in the order given.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    /// An entry is committed: on a majority of disks, though perhaps not yet on this node's.
    /// Indexes rise, with gaps where the cluster's own entries lie.
    ///
    /// After a restart the entries since the last snapshot are given again.
    Applied {
        /// The log that holds the entry.
        shard: ShardId,
        /// Its place there.
        index: u64,
        /// What was proposed. It shares a buffer with its neighbours: copy what you keep for long.
        data: Bytes,
    },
    /// Replace the shard's state with a snapshot, from this node's disk or from a peer's.
    Restore {
        /// The shard whose state to replace.
        shard: ShardId,
        /// The last entry that the snapshot covers.
        index: u64,
        /// What some node gave to `save_snapshot`.
        snapshot: Bytes,
    },
    /// The events before this one have all that was committed when a read began.
    Readable {
        /// The shard that may be read.
        shard: ShardId,
        /// What was given to `begin_read`.
        id: u64,
    },
    /// The shard's snapshot cannot be read. Save another soon, even if nothing has been applied since.
    SnapshotDamaged(ShardId),
    /// This node leads the shard, and every application entry in its log has been applied.
    ///
    /// From here until `NotLeading`, the log grows only by this node's own proposals, in order,
    /// and none is dropped.
    Leading(ShardId),
    /// Proposals are no longer taken. Of those not yet applied, some prefix may still be.
    NotLeading(ShardId),
    /// Where to send a shard's work. The node named may not have seen its own `Leading` yet.
    LeaderChanged {
        /// The shard concerned.
        shard: ShardId,
        /// Its leader, if one is known.
        node: Option<NodeId>,
    },
    /// A datagram has come.
    Received {
        /// The node that sent it.
        from: NodeId,
        /// What it sent.
        bytes: Bytes,
    },
    /// A [bulletin](crate::Cluster::announce) has come. It can wait until the application wakes anyway.
    Bulletin {
        /// The node that sent it.
        from: NodeId,
        /// What it sent.
        bytes: Bytes,
    },
    /// A peer has come into touch, both ways, or fallen out of it. A closed log lane always shows.
    PeerChanged {
        /// The peer concerned.
        node: NodeId,
        /// Whether it is now in touch.
        live: bool,
    },
    /// The list of nodes has changed.
    NodesChanged,
    /// Every majority now has a disk that takes this long to sync. Zero if one has no slow disk.
    SyncTimeChanged(Duration),
}
