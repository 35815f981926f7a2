//! Each person's share of the queue on a link to another node.
//!
//! Forwarded requests wait there in front of the logs and of everybody else's. Without a share, one
//! person who sends faster than the link can carry would fill it, and have all the others refused.

use std::collections::{BTreeMap, VecDeque};
use std::time::Instant;

use bytes::Bytes;
use hawser_cluster::{Lane, NodeId, SendError};
use hawser_protocol::AccountId;

use crate::answer_quota::AnswerQuota;
use crate::consensus::Handle;
use crate::queue_quota::{Charge, Payer, QueueQuota};

/// While a queue is shorter than this, nobody is charged for it.
const FREE_BYTES: usize = 1 << 20;
/// A device whose person has had their share may still send this much, which a revocation fits in.
const SMALL_BYTES: usize = 16 << 10;

#[derive(Default)]
pub(super) struct Links {
    queues: BTreeMap<(NodeId, usize), Link>,
    pub(super) answers: AnswerQuota<(NodeId, Option<AccountId>), 1>,
}

#[derive(Default)]
struct Link {
    queue_quota: QueueQuota,
    /// Each with the count of offered bytes at which its request ends.
    charges: VecDeque<(u64, Charge)>,
}

impl Link {
    fn forget_sent(&mut self, cluster: &Handle, to: NodeId, lane: Lane) {
        let queued = cluster.queued_bytes(to, lane) as u64;
        let sent = cluster.offered_bytes(to, lane) - queued;
        while self.charges.pop_front_if(|(end, _)| *end <= sent || queued == 0).is_some() {}
    }
}

impl Links {
    /// Sends a device's request. To a person who has had their share, the link is full.
    pub(super) fn forward(
        &mut self,
        cluster: &mut Handle,
        to: NodeId,
        (lane, bytes): (Lane, Bytes),
        payer: Payer,
    ) -> Result<(), SendError> {
        let len = bytes.len();
        if cluster.queued_bytes(to, lane) + len < FREE_BYTES {
            return cluster.send(to, lane, bytes);
        }
        let link = self.queues.entry((to, lane as usize)).or_default();
        link.forget_sent(cluster, to, lane);
        if !link.queue_quota.admits_with(payer, len <= SMALL_BYTES) {
            return Err(SendError::Full);
        }
        cluster.send(to, lane, bytes)?;
        link.charges
            .push_back((cluster.offered_bytes(to, lane), link.queue_quota.charge(payer, len)));
        Ok(())
    }

    pub(super) fn forget_idle(&mut self, cluster: &Handle, now: Instant) {
        self.answers.forget_rested(now);
        self.queues.retain(|&(to, lane), link| {
            link.forget_sent(cluster, to, Lane::ALL[lane]);
            link.queue_quota.forget_idle();
            !link.charges.is_empty()
        });
    }
}
