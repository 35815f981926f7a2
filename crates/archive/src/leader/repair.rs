//! Sharing out the work of rebuilding the fragments that a node lacks.
//!
//! To rebuild one fragment takes the whole segment, so a node that rebuilt its own disk would have
//! to read all history. Instead it divides its segments among *helpers*, which the leader names in
//! each round of its [survey](crate::leader::inventory_poll). All nodes divide them alike and start
//! from the oldest, so that one helper's read of a segment serves every node that lacks it.
//!
//! A region that has no helper has missed the same segments on all its nodes. They ask each segment's
//! keeper there instead, which wants the whole of it anyway. So it crosses the wide area once.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use crate::{
    context::Context,
    model::format,
    model::ids::{NodeId, SegmentId, ShardId},
    model::message::Message,
    model::stamp::Stamp,
    replica::holder::Holder,
    replica::local_inventory::LocalInventory,
};

/// The most segments of a shard that a node asks for in one round.
const MAX_ASKED: usize = 256;

/// Requests are renewed every second. One that is not has probably gone to another helper.
const REQUEST_LIFE: Duration = Duration::from_millis(1500);

/// Segments are divided afresh this often, so that a helper that is slow or stuck holds up none.
const RESHUFFLE: Duration = Duration::from_secs(30);

/// A helper that is slow to fetch a segment keeps saying so. For this long after, no other is asked for
/// that one while there are more to ask for, or on thin links each helper would fetch every segment.
const CLAIM_LIFE: Duration = Duration::from_secs(10);

/// A region's keepers are given up for the helpers if the oldest segment has been lacking for this long.
const KEEPERS_TIME: Duration = Duration::from_secs(10);

/// Draws from the node list for each segment, before it goes to the first helper.
const DRAWS: u8 = 32;

pub(crate) struct Repairs {
    shards: Vec<ShardRepairs>,
}

#[derive(Default)]
struct ShardRepairs {
    /// Where this node's next request goes on from, if it lacks more than fits in one.
    ask_from: u64,
    /// The first segment of its last request, and since when that has been the first.
    oldest: Option<(u64, Duration)>,
    /// The segments that a helper is fetching for this node, and when it last said so.
    claims: BTreeMap<u64, Duration>,
    /// What each node has asked of this one, and when.
    requests: BTreeMap<NodeId, (BTreeSet<u64>, Duration)>,
    /// Where the search among those goes on from.
    serve_from: u64,
}

impl Repairs {
    pub(crate) fn new(shards: u16) -> Self {
        Self { shards: (0..shards).map(|_| ShardRepairs::default()).collect() }
    }

    /// Asks the helpers that a leader named in a call for what this node lacks of a shard.
    pub(crate) fn ask(
        &mut self,
        shard: ShardId,
        (helpers, called): (&[NodeId], Stamp),
        local_inventory: &LocalInventory,
        holder: &Holder,
        context: &mut Context,
    ) {
        let shuffle = called.at.as_secs() / RESHUFFLE.as_secs();
        let mut lists = BTreeMap::<_, Vec<_>>::new();
        let state = &mut self.shards[shard.index()];
        let lacking = state.next_lacking(shard, local_inventory, holder, context);
        let is_near = |node: &NodeId| context.node_list.distance(context.me, *node) == Some(1);
        let asks_keepers = state.time_oldest(lacking.first().copied(), context.now) < KEEPERS_TIME
            && context.node_list.nodes().iter().any(|node| is_near(&node.id))
            && !helpers.iter().any(is_near);
        for number in lacking {
            let keepers = || context.node_list.keepers(context.me, SegmentId { shard, number });
            let keeper = asks_keepers.then(keepers).into_iter().flatten().find(|it| it.live);
            // Drawing from the whole list moves few segments when one helper comes or goes.
            let nodes = context.node_list.nodes();
            let draw = |attempt: u8| {
                let hash = format::stable_hash(&(shard, number, shuffle, attempt));
                Some(nodes[hash.checked_rem(nodes.len() as u64)? as usize].id)
            };
            let drawn = (0..DRAWS).filter_map(draw).find(|node| helpers.contains(node));
            if let Some(helper) = keeper.map(|it| it.id).or(drawn).or(helpers.first().copied()) {
                lists.entry(helper).or_default().push(number);
            }
        }
        for (helper, segments) in lists {
            context.outbox.send(helper, &Message::Rebuild { shard, segments });
        }
    }

    pub(crate) fn requested(
        &mut self,
        shard: ShardId,
        from: NodeId,
        segments: Vec<u64>,
        now: Duration,
    ) {
        self.shards[shard.index()].requests.insert(from, (segments.into_iter().collect(), now));
    }

    /// Notes that a helper is fetching this segment for this node.
    pub(crate) fn begun(&mut self, segment: SegmentId, now: Duration) {
        let claims = &mut self.shards[segment.shard.index()].claims;
        if claims.len() < MAX_ASKED {
            claims.insert(segment.number, now);
        }
    }

    /// Notes that a node has synced its fragment of this segment since it asked.
    pub(crate) fn repaired(&mut self, node: NodeId, segment: SegmentId) {
        if let Some((asked, _)) = self.shards[segment.shard.index()].requests.get_mut(&node) {
            asked.remove(&segment.number);
        }
    }

    /// The next segment that this node was asked for, and who asked. After the last comes `None`,
    /// and then the first again.
    pub(crate) fn next(
        &mut self,
        shard: ShardId,
        now: Duration,
    ) -> Option<(SegmentId, BTreeSet<NodeId>)> {
        let ShardRepairs { requests, serve_from, .. } = &mut self.shards[shard.index()];
        requests.retain(|_, (_, at)| now <= *at + REQUEST_LIFE);
        let firsts = requests.values().filter_map(|(asked, _)| asked.range(*serve_from..).next());
        let first = firsts.min().copied();
        *serve_from = first.and_then(|number| number.checked_add(1)).unwrap_or(0);
        let number = first.filter(|_| *serve_from > 0)?;
        let askers = requests.iter().filter(|(_, (asked, _))| asked.contains(&number));
        Some((SegmentId { shard, number }, askers.map(|(node, _)| *node).collect()))
    }
}

impl ShardRepairs {
    fn time_oldest(&mut self, number: Option<u64>, now: Duration) -> Duration {
        let same = self.oldest.filter(|(oldest, _)| Some(*oldest) == number);
        self.oldest = same.or(number.map(|it| (it, now)));
        same.map_or(Duration::ZERO, |(_, since)| now - since)
    }

    /// The oldest segments that this node lacks and is not already seeing to.
    fn next_lacking(
        &mut self,
        shard: ShardId,
        local_inventory: &LocalInventory,
        holder: &Holder,
        context: &Context,
    ) -> Vec<u64> {
        let unbuilt = context.shards[shard.index()].first_unbuilt();
        let unattended = |&number: &u64| {
            let fragment = context.own_fragment(SegmentId { shard, number });
            number < unbuilt && fragment.is_some_and(|it| !holder.is_busy_with(&it))
        };
        self.claims.retain(|_, at| context.now < *at + CLAIM_LIFE);
        let unclaimed = |number: &u64| !self.claims.contains_key(number);
        let repairable = || local_inventory.repairable(shard, 0, context).filter(unattended);
        let mut lacking = Vec::from_iter(repairable().filter(unclaimed).take(MAX_ASKED));
        if lacking.is_empty() {
            lacking.extend(repairable());
        }
        // A few more take turns: the oldest may be stuck, and the lost may turn up.
        let (first, oldest) = (self.ask_from, lacking.len());
        let others = local_inventory.lacking(shard).skip_while(|&n| n < first).filter(unattended);
        let others = others.filter(|it| unclaimed(it) && lacking.binary_search(it).is_err());
        lacking.extend(Vec::from_iter(others.take(MAX_ASKED / 8)));
        self.ask_from = lacking[oldest..].last().map_or(0, |last| last + 1);
        lacking
    }
}
