//! Choosing from whom a follower fetches what its leader will not send.
//!
//! It fetches from its neighbours. If none has the next entry, one node of the region *imports* it
//! from another region, and the rest fetch it from that one and from each other. Each shard prefers a
//! different importer. So what a whole region has missed crosses the wide area about once.
//! A snapshot is fetched in the same way, but only if no node has the entries.

use std::collections::BTreeMap;
use std::time::Instant;

use crate::context::Context;
use crate::fetch::Holding;
use crate::ids::{NodeId, ShardId};

/// A follower says that it is fetching for this many heartbeats after it last had a gap.
const LINGER_BEATS: u8 = 3;

#[derive(Default)]
pub(super) struct CatchUp {
    /// What each peer has lately said, and when.
    holdings: BTreeMap<NodeId, (Instant, Holding)>,
    /// How far the leader had announced at the last heartbeats, the latest first. Peers have had time
    /// to receive what the earliest covers, and to say so.
    announced: [u64; 3],
    beats_left: u8,
    is_importing: bool,
    /// The peer that was last asked, and when.
    asked: Option<(Instant, NodeId)>,
}

/// What a follower lacks.
#[derive(Clone, Copy)]
pub(super) struct Need {
    pub(super) shard: ShardId,
    /// Where its own log begins.
    pub(super) base: u64,
    pub(super) next: u64,
    /// The peer from which it has part of a snapshot. Each node's snapshots are its own.
    pub(super) begun_from: Option<NodeId>,
}

impl CatchUp {
    pub(super) fn is_fetching(&self) -> bool {
        self.beats_left > 0
    }

    pub(super) fn is_importing(&self) -> bool {
        self.is_fetching() && self.is_importing
    }

    pub(super) fn asked(&self) -> Option<(Instant, NodeId)> {
        self.asked
    }

    /// Says whether that is news.
    pub(super) fn note_gap(&mut self) -> bool {
        std::mem::replace(&mut self.beats_left, LINGER_BEATS) == 0
    }

    /// Says whether the peer was known to be fetching.
    pub(super) fn hear(&mut self, from: NodeId, holding: Holding, now: Instant) -> bool {
        self.holdings.insert(from, (now, holding)).is_some_and(|(_, it)| it.is_fetching)
    }

    pub(super) fn forget(&mut self, node: NodeId) {
        self.holdings.remove(&node);
    }

    pub(super) fn beat(&mut self, announced: u64, context: &Context) {
        self.announced.rotate_right(1);
        self.announced[0] = announced;
        self.beats_left = self.beats_left.saturating_sub(1);
        let lifetime = context.config.timing.touch_timeout();
        self.holdings.retain(|_, (at, _)| context.now < *at + lifetime);
    }

    /// Where the log ends on each peer that is fetching.
    pub(super) fn fetchers_ends(&self) -> impl Iterator<Item = u64> {
        self.holdings.values().filter(|(_, it)| it.is_fetching).map(|(_, it)| it.last)
    }

    /// The peer to ask now, if any.
    pub(super) fn choose(&mut self, need: Need, context: &Context) -> Option<NodeId> {
        let sources = self.sources(need, context);
        let is_far = sources.first().is_some_and(|node| !context.is_neighbour(*node));
        self.is_importing = is_far && !self.has_better_importer(need, context);
        if is_far && !self.is_importing {
            return None;
        }
        let is_pinned = need.begun_from.is_some_and(|node| sources.contains(&node));
        let offer = |node: NodeId| {
            let room = context.fetch_windows.room(node)?;
            let time = context.config.timing.heartbeat + context.peers.get(&node)?.distance()?;
            // Equal peers are taken in a different order by each node.
            let order = node.0.wrapping_sub(context.config.id.0);
            Some((u128::from(room) / time.as_millis().max(1), order, node))
        };
        let sources = sources.into_iter().filter(|it| !is_pinned || need.begun_from == Some(*it));
        let (.., node) = sources.filter_map(offer).max()?;
        self.asked = Some((context.now, node));
        Some(node)
    }

    /// The peers of the best kind that have what is needed.
    fn sources(&self, Need { next, .. }: Need, context: &Context) -> Vec<NodeId> {
        let ahead = self.holdings.iter().filter(|(_, (_, it))| it.last >= next);
        let costs = ahead.filter(|(node, _)| context.is_live(**node)).map(|(&node, (_, it))| {
            let is_trimmed = it.base >= next;
            ((is_trimmed, is_slow(node, context), !context.is_neighbour(node)), node)
        });
        let least = match next <= self.announced[2] {
            true => costs.clone().map(|(cost, _)| cost).min().unwrap_or_default(),
            false => Default::default(),
        };
        costs.filter(|(cost, _)| *cost == least).map(|(_, node)| node).collect()
    }

    fn has_better_importer(&self, need: Need, context: &Context) -> bool {
        let region = context.own_region();
        let first = usize::from(need.shard.0) % region.len().max(1);
        let order = region[first..].iter().chain(&region[..first]);
        order.take_while(|node| **node != context.config.id).any(|node| {
            let holding = self.holdings.get(node).filter(|_| !is_slow(*node, context));
            holding.is_some_and(|(_, it)| it.is_importing && it.last >= need.base)
        })
    }
}

fn is_slow(node: NodeId, context: &Context) -> bool {
    let delay = context.peers.get(&node).and_then(|it| Some(it.node_heartbeat()?.link_delay));
    !context.was_heard_lately(node) || delay > Some(context.slowness.link_delay_limit())
}
