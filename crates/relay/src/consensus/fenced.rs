//! Batches that wait for a lease, in memory, so that no disk gets a message after a removal.
//!
//! A leader that has been deposed gates messages on a tip that lacks its successor's removals. So a
//! message is appended only if the leader's lease covers the time at which it came here, and a removal
//! only once all earlier leases have ended. A leader that is in touch always has its lease.
//!
//! Both are asked of the cluster itself, just before the append, and never of the node's view of it.

use std::collections::VecDeque;

use bytes::Bytes;
use hawser_cluster::{Cluster, Round, ShardId};
use hawser_sequencer::Fence;

/// What the entries of one batch must wait for.
#[derive(Debug, Clone, Copy, Default)]
pub struct Fences {
    message: bool,
    removal: bool,
}

impl Fences {
    /// Adds that of one more entry.
    pub fn note(&mut self, fence: Fence) {
        self.message |= fence == Fence::Lease;
        self.removal |= fence == Fence::Predecessors;
    }
}

/// One leadership's batches, each with the time at which it came.
#[derive(Default)]
pub(super) struct Fenced(VecDeque<(Bytes, Fences, Option<Round>)>);

impl Fenced {
    /// The clock must have been read after the batch came.
    pub(super) fn push(&mut self, batch: Bytes, fences: Fences, cluster: &mut Cluster, shard: ShardId) {
        self.0.push_back((batch, fences, fences.message.then(|| cluster.confirm_leadership(shard))));
    }

    /// The oldest batch, if it may be appended.
    pub(super) fn pop(&mut self, cluster: &Cluster, shard: ShardId) -> Option<Bytes> {
        let (batch, ..) = self.0.pop_front_if(|(_, fences, round)| {
            round.is_none_or(|it| cluster.is_confirmed(shard, it))
                && (!fences.removal || cluster.has_outlasted_predecessors(shard))
        })?;
        Some(batch)
    }
}
