//! Batches that wait for a lease, in memory, so that no disk gets a message after a removal.
//!
//! A leader that has been deposed gates messages on a tip that lacks its successor's removals. So a
//! message is appended only if the leader's lease covers the time at which it came, and a removal
//! only once all earlier leases have ended. A leader that is in touch always has its lease.

use std::collections::VecDeque;
use std::time::Instant;

use bytes::Bytes;
use hawser_cluster::{Cluster, ShardId};
use hawser_sequencer::Fence;

#[derive(Default)]
pub(super) struct Fenced {
    /// What the batch that is being gathered holds so far.
    next: Contents,
    /// Each with the time at which it ended.
    waiting: VecDeque<(Bytes, Contents, Instant)>,
    bytes: usize,
}

#[derive(Default)]
struct Contents {
    message: bool,
    removal: bool,
}

impl Fenced {
    pub(super) fn bytes(&self) -> usize {
        self.bytes
    }

    pub(super) fn note(&mut self, fence: Fence) {
        self.next.message |= fence == Fence::Lease;
        self.next.removal |= fence == Fence::Predecessors;
    }

    /// The clock must have been read after the batch's last request came.
    pub(super) fn push(&mut self, batch: Bytes, now: Instant) {
        self.bytes += batch.len();
        self.waiting.push_back((batch, std::mem::take(&mut self.next), now));
    }

    /// The oldest batch, if it may be appended.
    pub(super) fn pop(&mut self, cluster: &Cluster, shard: ShardId) -> Option<Bytes> {
        let (batch, ..) = self.waiting.pop_front_if(|(_, contents, at)| {
            (!contents.message || cluster.was_leased_at(shard, *at))
                && (!contents.removal || cluster.has_outlasted_predecessors(shard))
        })?;
        self.bytes -= batch.len();
        Some(batch)
    }
}
