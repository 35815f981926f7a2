//! What a node that has fallen out of touch can tell about the others.
//!
//! It matters because moving a node's devices is costly. With a bare majority, one late node stalls
//! all the rest, and their devices have nowhere better to go.

use std::time::Duration;

use super::Cluster;

/// A node that has not heard from a majority for this long is no longer merely stalled.
pub(super) const FORSAKEN: Duration = Duration::from_secs(15);

/// How a node that would be serving, if it could, stands among the others. It is only a guess.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stall {
    /// The others are probably going on without it.
    CutOff,
    /// It is in touch with others that serve, but is not keeping up with them.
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
        Some(if left_out || first.has_quorum_on(parted) {
            Stall::CutOff
        } else if others_serve && context.now >= alone_since + timing.election_timeout / 2 {
            // If the same thing stalled them, they have had time to say so, and this node to recover.
            Stall::Behind
        } else {
            Stall::General
        })
    }

    pub(super) fn others_serve(&self) -> bool {
        let live = self.context.peers.values().filter(|peer| peer.live);
        2 * live.clone().filter(|it| it.is_current()).count() > live.count()
    }
}
