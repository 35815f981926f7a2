//! Batches that wait in memory for a majority's word, so that no disk gets a message after a removal.
//!
//! A leader that has been deposed gates messages on a tip that lacks its successor's removals. So a
//! batch with a message is appended only once a majority has confirmed that no successor had been
//! elected when it came here. See journal/decisions/a-majority-confirms-each-batch.md.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use bytes::Bytes;
use hawser_cluster::{Cluster, Round, ShardId};

/// Batches that came further apart than this are paced as if they had not.
const LONGEST_GAP: Duration = Duration::from_millis(50);

/// One leadership's batches.
#[derive(Default)]
pub(super) struct Fenced {
    /// Each with the round that it waits for, and the time at which it came.
    batches: VecDeque<(Bytes, Option<Round>, Instant)>,
    /// When the last to leave had come, and when it left.
    last: Option<(Instant, Instant)>,
}

impl Fenced {
    pub(super) fn push(&mut self, batch: Bytes, round: Option<Round>, now: Instant) {
        self.batches.push_back((batch, round, now));
    }

    /// When the oldest batch may be appended, if it is confirmed. On a full link the answers come in
    /// bursts, and if the batches left so too, the link would idle in between.
    pub(super) fn due(&self, cluster: &Cluster, shard: ShardId) -> Option<Instant> {
        let &(_, round, came) = self.batches.front()?;
        let last = self.last.filter(|_| cluster.is_egress_paced(came));
        let paced = last.map(|(before, left)| left + LONGEST_GAP.min(came - before) * 19 / 20);
        round.is_none_or(|it| cluster.is_confirmed(shard, it)).then(|| paced.unwrap_or(came))
    }

    pub(super) fn pop(&mut self, cluster: &Cluster, shard: ShardId, now: Instant) -> Option<Bytes> {
        self.due(cluster, shard).filter(|due| *due <= now)?;
        let (batch, _, came) = self.batches.pop_front()?;
        self.last = Some((came, now));
        Some(batch)
    }
}
