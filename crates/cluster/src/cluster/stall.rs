//! What a node that has fallen out of touch can tell about the others.
//!
//! It matters because moving a node's devices is costly. With a bare majority, one late node stalls
//! all the rest, and their devices have nowhere better to go.

use std::time::Duration;

use super::Cluster;
use crate::ids::NodeId;

/// A node that has not heard from a majority for this long is no longer merely stalled.
pub(super) const FORSAKEN: Duration = Duration::from_secs(15);

/// How a node that would be serving, if it could, stands among the others. It is only a guess.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stall {
    /// It hears nothing from a majority, which is probably going on without it.
    CutOff,
    /// It hears others that seem to serve, but cannot keep up with them or is not heard.
    Behind,
    /// No other node seems to be better off.
    General,
}

impl Cluster {
    /// Why a node that has been [serving](Self::serving) is not, if that may soon pass.
    pub fn stall(&self) -> Option<Stall> {
        let (context, first) = (&self.context, &self.shards[0]);
        let (me, timing) = (context.config.id, &context.config.timing);
        let since = self.stalled_since.filter(|_| !context.leaving && context.failure.is_none())?;
        let peer = |node| context.peers.get(&node);

        let lately = context.now.checked_sub(FORSAKEN);
        let heard = |node| node == me || peer(node).is_some_and(|it| it.was_heard_after(lately));
        if !context.node_list.votes(me) || !first.has_quorum_on(heard) {
            return None;
        }

        // Nodes that were lost well before the stall are no more use to the others than to this one.
        let onset = since.checked_sub(2 * timing.touch_timeout());
        let parted = |node| peer(node).is_some_and(|it| !it.live && it.was_live_after(onset));
        let (others_serve, alone_since) = (self.others_serve(), since.max(self.others_stalled_at));
        let left_out = others_serve && self.shards.iter().any(|shard| shard.is_left_out(context));
        // On a link that is only full, heartbeats still come.
        let just_now = context.now.checked_sub(timing.election_timeout / 2);
        let silent = |node| peer(node).is_some_and(|it| !it.was_heard_after(just_now));
        Some(if first.has_quorum_on(|node| parted(node) && silent(node)) {
            Stall::CutOff
        } else if left_out || first.has_quorum_on(parted) {
            Stall::Behind
        } else if others_serve && context.now >= alone_since + timing.election_timeout / 2 {
            // If the same thing stalled them, they have had time to say so, and this node to recover.
            Stall::Behind
        } else {
            Stall::General
        })
    }

    /// Whether nothing keeps this node from serving, unless it is that some shards go on without it or
    /// reach it late. None is as much as 15 s out of date.
    pub fn is_nearly_current(&self) -> bool {
        let (context, lately) = (&self.context, self.context.now.checked_sub(FORSAKEN));
        !self.is_application_stuck()
            && self.shards[0].has_quorum_on(|node| context.is_live(node))
            && self
                .shards
                .iter()
                .all(|shard| shard.is_current(lately) && shard.is_going_on(context))
    }

    /// How long one of a node's threads may do nothing before it counts as hung. That is long enough
    /// for peers that stopped for the same cause to have said so.
    pub fn hang_timeout(&self) -> Duration {
        self.context.config.timing.election_timeout * 3 / 2
    }

    /// Whether the live peers are a majority without this node.
    pub fn is_dispensable(&self) -> bool {
        self.shards[0].has_quorum_on(|node| node != self.id() && self.context.is_live(node))
    }

    /// Whether the application has hung, while most peers are fit to take its devices.
    pub fn has_application_hung(&self) -> bool {
        let live = self.context.peers.values().filter(|peer| peer.live);
        self.context.application_pause > self.hang_timeout()
            && 2 * live.clone().filter(|it| it.is_fit()).count() > live.count()
    }

    /// How long after they are committed the application gets entries, as a mean over the shards.
    /// Without a majority, this node cannot tell whether any are.
    pub fn log_lag(&self) -> Duration {
        let is_in_touch = self.shards[0].has_quorum_on(|node| self.context.is_live(node));
        let lags = self.shards.iter().filter(|_| is_in_touch).map(|shard| shard.lag(&self.context));
        let own = self.context.application_lag + self.context.slowness.starvation();
        lags.sum::<Duration>() / self.shards.len() as u32 + own
    }

    /// The part of that which a record loses to a host that keeps this process from running.
    pub fn starvation(&self) -> Duration {
        self.context.slowness.starvation()
    }

    /// The least of the recent round trips to a peer.
    pub fn distance_to(&self, node: NodeId) -> Option<Duration> {
        self.context.peers.get(&node)?.distance()
    }

    pub(super) fn others_serve(&self) -> bool {
        let live = self.context.peers.values().filter(|peer| peer.live);
        2 * live.clone().filter(|it| it.is_current()).count() > live.count()
    }
}
