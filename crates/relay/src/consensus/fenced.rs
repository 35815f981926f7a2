//! Batches that wait in memory for a majority's word, so that no disk gets a message after a removal.
//!
//! A leader that has been deposed gates messages on a tip that lacks its successor's removals. So a
//! batch with a message is appended only once a majority has confirmed that no successor had been
//! elected when it came here. See journal/decisions/a-majority-confirms-each-batch.md.

use std::collections::VecDeque;

use bytes::Bytes;
use hawser_cluster::{Cluster, Round, ShardId};
use hawser_sequencer::Fence;

/// One leadership's batches, each with the round that it waits for.
#[derive(Default)]
pub(super) struct Fenced(VecDeque<(Bytes, Option<Round>)>);

impl Fenced {
    pub(super) fn push(
        &mut self,
        batch: Bytes,
        fence: Fence,
        cluster: &mut Cluster,
        shard: ShardId,
    ) {
        let round = (fence == Fence::Confirmation).then(|| cluster.confirm_leadership(shard));
        self.0.push_back((batch, round));
    }

    /// The oldest batch, if it may be appended.
    pub(super) fn pop(&mut self, cluster: &Cluster, shard: ShardId) -> Option<Bytes> {
        let is_confirmed = |round| cluster.is_confirmed(shard, round);
        Some(self.0.pop_front_if(|(_, round)| round.is_none_or(is_confirmed))?.0)
    }
}
