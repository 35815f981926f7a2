//! Choosing from whom a follower fetches what its leader will not send.
//!
//! It fetches from its neighbours. If none has the next entry, one node of the region *imports* it
//! from another region, and the rest fetch it from that one and from each other. Each shard prefers a
//! different importer. So what a whole region has missed crosses the wide area about once.
//! It imports likewise while few of the region are current, as the rest would overload those few.
//! A snapshot is fetched in the same way, but only if no node has the entries, or a neighbour took one.

use std::collections::BTreeMap;
use std::time::Instant;

use super::replication::LAG_BEATS;
use crate::context::Context;
use crate::ids::{NodeId, ShardId};
use crate::peer::Peer;
use crate::wire::fetch::Holding;

/// A follower says that it is fetching for this many heartbeats after it last had a gap.
const LINGER_BEATS: u8 = 3;
/// In this many heartbeats, its neighbours have had time to receive an entry and to say so.
const PATIENCE_BEATS: usize = 2;
/// The most nodes of a region that may be fetching for each one that is not, if they fetch from those.
const FETCHERS_EACH: usize = 2;
/// A node that is this many heartbeats behind on one shard fetches them all, until none is far behind.
pub(super) const LONG_LAG_BEATS: usize = 3 * LAG_BEATS;

#[derive(Default)]
pub(super) struct CatchUp {
    /// What each peer has lately said, and when.
    holdings: BTreeMap<NodeId, (Instant, Holding)>,
    /// How far the leader had announced at the last heartbeats, the latest first.
    announced: [u64; PATIENCE_BEATS + 1],
    /// The same for the last entry that was known to exist, if only from a commit index.
    ends: [u64; LONG_LAG_BEATS],
    beats_left: u8,
    /// When it began to fetch, or last had an answer.
    progressed: Option<Instant>,
    /// The peer that was last asked, and when.
    asked: Option<(Instant, NodeId)>,
    /// The last entry that was asked for, until the answer comes.
    awaited: Option<u64>,
    /// Whether the last answer held all that was asked for, and no later one is overdue.
    is_within_one_fetch: bool,
}

/// What a follower lacks.
#[derive(Clone, Copy)]
pub(super) struct Need {
    pub(super) shard: ShardId,
    pub(super) next: u64,
    /// The last entry that it has heard of.
    pub(super) announced: u64,
    /// The peer from which it has part of a snapshot. Each node's snapshots are its own.
    pub(super) begun_from: Option<NodeId>,
}

impl CatchUp {
    /// A follower is no less behind for an election.
    pub(super) fn for_next_leader(&self) -> Self {
        Self { ends: self.ends, ..Self::default() }
    }

    pub(super) fn is_fetching(&self) -> bool {
        self.beats_left > 0
    }

    /// The last entry that it knew of this many heartbeats ago.
    pub(super) fn past_end(&self, beats: usize) -> u64 {
        self.ends[beats - 1]
    }

    pub(super) fn can_import(&self, context: &Context) -> bool {
        let since = context.now.checked_sub(context.config.timing.touch_timeout());
        self.is_fetching() && self.progressed > since && !context.disk_is_slow
    }

    pub(super) fn note_progress(&mut self, now: Instant) {
        self.progressed = Some(now);
    }

    pub(super) fn asked(&self) -> Option<(Instant, NodeId)> {
        self.asked
    }

    pub(super) fn note_request(&mut self, last: u64) {
        self.awaited = Some(last);
    }

    /// Takes the last entry of an answer, if it has any.
    pub(super) fn note_answer(&mut self, last: Option<u64>) {
        self.is_within_one_fetch = self.awaited.take().is_some_and(|it| Some(it) <= last);
    }

    /// Such a follower only waits for its turn at a peer, however old its gap is. If its leader
    /// sent it nothing meanwhile, each turn would leave it with a new gap.
    pub(super) fn is_within_one_fetch(&self) -> bool {
        self.is_within_one_fetch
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

    pub(super) fn beat(&mut self, announced: u64, commit: u64, context: &Context) {
        self.ends.rotate_right(1);
        self.ends[0] = commit.max(announced);
        self.announced.rotate_right(1);
        self.announced[0] = announced;
        self.beats_left = self.beats_left.saturating_sub(1);
        let due =
            self.awaited.and(self.asked).map(|it| it.0 + context.config.timing.election_timeout);
        self.is_within_one_fetch &= self.is_fetching() && due.is_none_or(|at| context.now < at);
        let lifetime = context.config.timing.touch_timeout();
        self.holdings.retain(|_, (at, _)| context.now < *at + lifetime);
    }

    /// Where the log ends on each peer that is fetching.
    pub(super) fn fetchers_ends(&self) -> impl Iterator<Item = u64> {
        self.holdings.values().filter(|(_, it)| it.is_fetching).map(|(_, it)| it.last)
    }

    /// The peer to ask now, if any.
    pub(super) fn choose(&mut self, need: Need, context: &Context) -> Option<NodeId> {
        // Sending a snapshot is enough to make a source look slow, and another would begin it again.
        let since = context.now.checked_sub(context.config.timing.touch_timeout());
        let is_there = |node: &NodeId| context.is_live(*node) || context.was_heard_lately(*node);
        let is_hung = |node: &NodeId| reads_slowly(*node, context) && self.progressed < since;
        let sources = match need.begun_from.filter(|it| is_there(it) && !is_hung(it)) {
            Some(node) => vec![node],
            None => {
                let (sources, is_import) = self.sources(need, context);
                if is_import && self.has_better_importer(need, context) {
                    return None;
                }
                sources
            }
        };
        let offer = |node: NodeId| {
            let room = context.fetch_windows.room(node)?;
            let time = context.config.timing.heartbeat + context.peers.get(&node)?.distance()?;
            // Equal peers are taken in a different order by each node.
            let order = node.0.wrapping_sub(context.config.id.0);
            Some((u128::from(room) / time.as_millis().max(1), order, node))
        };
        let (.., node) = sources.into_iter().filter_map(offer).max()?;
        self.asked = Some((context.now, node));
        Some(node)
    }

    /// The peers of the best kind that have what is needed, and whether to ask one is to import.
    fn sources(&self, Need { next, .. }: Need, context: &Context) -> (Vec<NodeId>, bool) {
        let is_crowded = self.is_region_behind(context);
        let ahead = self.holdings.iter().filter(|(_, (_, it))| it.last >= next);
        let costs = ahead.filter(|(node, _)| context.is_live(**node)).map(|(&node, (_, it))| {
            let is_trimmed = it.base >= next;
            // A neighbour that is fetching and has a later snapshot will never import these entries.
            let is_near = context.is_neighbour(node) && (it.is_fetching || !is_crowded);
            let is_last_resort = is_trimmed && !(is_near && it.is_fetching);
            let is_slow = is_slow(node, context);
            ((reads_slowly(node, context), is_last_resort, is_slow, !is_near, is_trimmed), node)
        });
        let least = match next <= self.announced[PATIENCE_BEATS] {
            true => costs.clone().map(|(cost, _)| cost).min().unwrap_or_default(),
            false => Default::default(),
        };
        let (.., is_import, _) = least;
        (costs.filter(|(cost, _)| *cost == least).map(|(_, node)| node).collect(), is_import)
    }

    fn is_region_behind(&self, context: &Context) -> bool {
        let near = self.holdings.iter().filter(|(node, _)| context.is_neighbour(**node));
        let fetching = near.clone().filter(|(_, (_, it))| it.is_fetching).count();
        1 + fetching > FETCHERS_EACH * (near.count() - fetching)
    }

    /// A neighbour is waited for unless it is further behind this node than this is behind the leader.
    fn has_better_importer(&self, need: Need, context: &Context) -> bool {
        let least = (need.next - 1).saturating_sub(need.announced - need.next);
        let region = context.own_region();
        let first = usize::from(need.shard.0) % region.len().max(1);
        let order = region[first..].iter().chain(&region[..first]);
        order.take_while(|node| **node != context.config.id).any(|node| {
            let holding = self.holdings.get(node).filter(|_| !is_slow(*node, context));
            holding.is_some_and(|(_, it)| it.can_import && (least..need.next).contains(&it.last))
        })
    }
}

fn reads_slowly(node: NodeId, context: &Context) -> bool {
    context.peers.get(&node).and_then(Peer::node_heartbeat).is_some_and(|it| it.slow_reads)
}

/// A node that is catching up calls itself slow for that alone, though its link may be idle.
fn is_slow(node: NodeId, context: &Context) -> bool {
    let word = context.peers.get(&node).and_then(Peer::node_heartbeat);
    let word = word.filter(|_| context.was_heard_lately(node));
    word.is_none_or(|it| {
        it.slow && !it.catching_up || it.link_delay > context.slowness.link_delay_limit()
    })
}
