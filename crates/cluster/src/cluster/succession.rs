//! Passing this node's votes from one process to the next, by way of a peer's [escrow](crate::escrow).

use std::time::Instant;

use super::Cluster;
use crate::context::Context;
use crate::escrow::Deposit;
use crate::ids::NodeId;
use crate::lane::Lane;
use crate::replica::Replica;
use crate::restart_marker::{Tenure, Votes};
use crate::wire::Item;

pub(super) struct Succession {
    pub(super) tenure: Tenure,
    /// The stamp with which the log ended when this process began.
    opened_at: u64,
    /// The ids that the restart marker vouches for, until their trustee has heard this process.
    awaited: Option<(NodeId, Deposit)>,
    pub(super) parting: Option<Parting>,
}

/// The end of a process, whose replicas take no more input.
#[derive(Clone, Copy)]
pub(super) struct Parting {
    trustee: NodeId,
    pub(super) stamp: u64,
    pub(super) last_write: LastWrite,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum LastWrite {
    Due,
    Begun,
    Synced(Instant),
}

impl Succession {
    /// Takes the ids out of `votes` if they may not be used yet.
    pub(super) fn new(stamp: u64, votes: &mut Votes, context: &Context) -> Self {
        let fresh = Tenure { id: context.stamp() as u32 | 1, writes: 0 };
        let tenure = if votes.tenure.id == 0 { fresh } else { votes.tenure };
        let awaited = votes
            .trustee
            .map(|node| (node, Deposit { stamp, ids: std::mem::take(&mut votes.ids) }));
        Self { tenure, opened_at: stamp, awaited, parting: None }
    }
}

impl Cluster {
    /// The last step of shutting down, to be repeated until it returns true. If the others would have
    /// no majority without this node, it stops voting and leaves its votes with one of them, so that
    /// its next process has them even after a reboot.
    pub fn part(&mut self) -> bool {
        let context = &mut self.context;
        if let Some(Parting { trustee, last_write, .. }) = self.succession.parting {
            return context.peers.get(&trustee).filter(|it| it.live).is_none_or(
                |peer| matches!(last_write, LastWrite::Synced(at) if peer.has_echoed_after(at)),
            );
        }
        let votes = |node| context.peers.get(&node).is_some_and(|it| it.votes());
        let is_needed = !self.shards[0].has_quorum_on(votes) && !context.disk_is_full;
        let mut staying = context.peers.iter().filter(|(_, it)| it.votes() && !it.is_leaving());
        let Some((&trustee, _)) = staying.next().filter(|_| is_needed) else { return true };
        let stamp = context.rng.u64(1..);
        self.succession.parting = Some(Parting { trustee, stamp, last_write: LastWrite::Due });
        false
    }

    /// What the restart marker of a write that begins now is to hold.
    pub(super) fn begin_write(&mut self) -> Votes {
        let trustee = self.succession.parting.as_mut().map(|parting| {
            parting.last_write = LastWrite::Begun;
            parting.trustee
        });
        let ids = self.shards.iter().map(Replica::id).collect();
        Votes { ids, tenure: self.succession.tenure, trustee }
    }

    pub(super) fn end_write(&mut self) {
        self.succession.tenure.writes += 1;
        if let Some(parting) = &mut self.succession.parting
            && parting.last_write == LastWrite::Begun
            && let Some(peer) = self.context.peers.get_mut(&parting.trustee)
        {
            tracing::info!(with = parting.trustee.0, "leaving this node's votes with a peer");
            parting.last_write = LastWrite::Synced(self.context.now);
            let ids = self.shards.iter().map(Replica::id).collect();
            let echo = peer.node_heartbeat().map_or(0, |it| it.stamp);
            let item = Item::Deposit(Deposit { stamp: parting.stamp, ids }, echo);
            peer.outbox(Lane::Log).push_express(&item);
        }
    }

    /// Takes an earlier process's ids, if this one began with the log that that one left.
    pub(super) fn inherit(&mut self, Deposit { stamp, ids }: Deposit) {
        if stamp != 0 && stamp == self.succession.opened_at {
            tracing::info!("the log is as the last process left it, so this node keeps its votes");
            self.succession.opened_at = 0;
            for (shard, id) in self.shards.iter_mut().zip(ids) {
                shard.inherit(id, &mut self.context);
            }
        }
    }

    pub(super) fn review_succession(&mut self) {
        let has_heard = |(trustee, _): &mut (NodeId, _)| self.context.is_live(*trustee);
        if let Some((_, deposit)) = self.succession.awaited.take_if(has_heard) {
            self.inherit(deposit);
        }
    }
}
