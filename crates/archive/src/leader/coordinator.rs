//! When to seal, and which segment to place, repair or recode next. Repairs fall to any node, and
//! the rest to a shard's leader.
//!
//! All of this is soft state. Two nodes that both believe they lead waste work and no more, because
//! the log accepts one manifest for each generation.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;

use crate::{
    config::Config,
    context::Context,
    leader::placement::{Placement, Progress, Prospect, Purpose, RETRY},
    leader::repair::Repairs,
    model::control::Control,
    model::format,
    model::fragment::{Content, Fragment},
    model::ids::{Extent, NodeId, SegmentId, ShardId},
    model::layout::Layout,
    model::message::{Message, Piece},
    model::node_list::{Node, Role},
    planning::budget::Budget,
    planning::redundancy::{Plan, Recoding, Redundancy},
    rate_limiter::RateLimiter,
    read::fetch::{Failure, Fetches, Operation},
};

/// Repairs and recodings at once. Each holds a segment and its fragments in memory, so there are
/// more than the fewest only while they take under half of what may be fetched.
const REBUILDS: RangeInclusive<usize> = 4..=32;

/// Sealed segments of one shard being placed at once.
const MAX_SEALS: usize = 16;

/// Segments looked at in one search for a layout to replace.
const MAX_SCANNED: u64 = 4096;

/// A node that let a placement stall is planned around for this long, or until it syncs again
/// or comes back from being down.
const SUSPICION: Duration = Duration::from_secs(60);

/// A leader that cannot commit a proposal in this long has long since stepped down.
const PROPOSAL_LIFE: Duration = Duration::from_secs(90);

/// Recoding just to save space waits until the same nodes have been usable for this long.
const CALM: Duration = Duration::from_secs(30);

/// A segment is on the disks twice while it is recoded. All leaders together use no more than this
/// part of the free room for that, though each may always recode one.
const RECODING_ROOM_DIVISOR: u64 = 16;

/// It stays there twice for about this long afterwards, until every node has removed the old fragment
/// and reported its disk again. Recodings that have just ended use no more than this part of the room.
const CLEANUP: Duration = Duration::from_secs(2);
const CLEANUP_ROOM_DIVISOR: u64 = 4;

pub(crate) struct SegmentCoordinator {
    duties: Vec<Duty>,
    placements: BTreeMap<SegmentId, Placement>,
    /// Manifests that were proposed by placements since given up, and when they were.
    orphans: Vec<(Prospect, Duration)>,
    /// The size of a fragment of each recoding that has just ended, and when it did.
    recoded: Vec<(u64, Duration)>,
    /// With the time at which each became one.
    suspects: BTreeMap<NodeId, Duration>,
    /// The live nodes that are neither suspects nor full, and since when they have been these.
    usable: BTreeSet<NodeId>,
    usable_since: Duration,
    /// The fingerprint of the node list, and since when it has been this one with no node restarting.
    list: (u64, Duration),
    rate_limiter: RateLimiter,
    /// The shard whose turn it is for a rebuild.
    turn: usize,
}

/// The coordinator's notes on one shard.
#[derive(Default)]
struct Duty {
    /// The segment that the tail will be, and when it was first seen to hold a record.
    filling: Option<(u64, Duration)>,
    /// The segment whose seal the host asked for.
    urged: Option<u64>,
    proposed: Option<(u64, Duration)>,
    /// Where the search for a bad layout goes on from. It starts over with a new leader and after a
    /// stall, since an abandoned recoding leaves fragments until that same segment has been recoded.
    recode_from: u64,
    /// Whether the last rebuild was a repair.
    repaired: bool,
}

/// The layouts to replace, and with what.
struct Recodings {
    plan: Plan,
    /// For the segments that need fewer fragments than `plan` does.
    thinning: Plan,
    urgent: Vec<Arc<Layout>>,
    wasteful: Vec<Arc<Layout>>,
    /// This leader's share of the room on each node's disk.
    room_bytes: u64,
}

impl SegmentCoordinator {
    pub(crate) fn new(config: &Config, shards: u16) -> Self {
        Self {
            duties: (0..shards).map(|_| Duty::default()).collect(),
            placements: BTreeMap::new(),
            orphans: Vec::new(),
            recoded: Vec::new(),
            suspects: BTreeMap::new(),
            usable: BTreeSet::new(),
            usable_since: Duration::ZERO,
            list: (0, Duration::ZERO),
            rate_limiter: RateLimiter::new(config.repair_bytes_per_s),
            turn: 0,
        }
    }

    pub(crate) fn tick(
        &mut self,
        repairs: &mut Repairs,
        fetches: &mut Fetches,
        context: &mut Context,
    ) {
        self.review_nodes(context);
        self.orphans.retain(|(it, given_up)| {
            let applied = context.catalog(it.segment.shard).generation(it.segment.number);
            applied.is_some_and(|applied| applied < it.generation)
                && context.leads(it.segment.shard)
                && context.now < *given_up + PROPOSAL_LIFE
        });
        self.recoded.retain(|(_, ended)| context.now < *ended + CLEANUP);
        for segment in self.placements.keys().copied().collect::<Vec<_>>() {
            self.advance(segment, context);
        }
        for shard in context.shard_ids() {
            self.consider_seal(shard, context);
            self.place_sealed(shard, context);
            if !context.leads(shard) {
                self.duties[shard.index()].recode_from = 0;
            }
        }
        self.start_rebuilds(repairs, fetches, context);
    }

    pub(crate) fn seal_soon(&mut self, shard: ShardId, context: &mut Context) {
        let state = &context.shards[shard.index()];
        if !state.tail().is_empty() {
            self.duties[shard.index()].urged = Some(state.catalog().retained().end);
            self.consider_seal(shard, context);
        }
    }

    pub(crate) fn consider_seal(&mut self, shard: ShardId, context: &mut Context) {
        let (duty, state) = (&mut self.duties[shard.index()], &context.shards[shard.index()]);
        if state.tail().is_empty() {
            return;
        }
        let (segment, now) = (state.catalog().retained().end, context.now);
        let of_this = |(number, at): (u64, Duration)| (number == segment).then_some(at);
        let since = duty.filling.and_then(of_this).unwrap_or(now);
        duty.filling = Some((segment, since));
        let due = state.tail().bytes() >= context.config.seal_bytes
            || now >= since + context.config.seal_age
            || duty.urged == Some(segment);
        let awaited = duty.proposed.and_then(of_this).is_some_and(|at| now < at + RETRY);
        if due && !awaited && context.leads(shard) {
            duty.proposed = Some((segment, now));
            context.outbox.propose(shard, &Control::seal(shard, segment));
        }
    }

    /// Starts to place the segments that are built and have no manifest.
    pub(crate) fn place_sealed(&mut self, shard: ShardId, context: &mut Context) {
        if !context.leads(shard) {
            return;
        }
        let unplaced: Vec<_> = (context.shards[shard.index()].unstored().iter().take(MAX_SEALS))
            .map(|(&number, segment)| (SegmentId { shard, number }, segment.content))
            .filter(|(id, _)| context.catalog(shard).is_unstored(id.number))
            .filter(|(id, _)| !self.placements.contains_key(id))
            .collect();
        for (segment, content) in unplaced {
            self.review_nodes(context);
            let Some(plan) = self.plan_new(content.length as usize, context) else { return };
            let mut placement = Placement::planned(segment, Purpose::Seal, 1, content, plan);
            placement.begin_asking(Vec::new(), context);
            self.placements.insert(segment, placement);
        }
    }

    /// Starts to place a blob, unless that is under way.
    pub(crate) fn deposit(&mut self, segment: SegmentId, bytes: &Bytes, context: &mut Context) {
        if self.placements.contains_key(&segment) {
            return;
        }
        self.review_nodes(context);
        if let Some(plan) = self.plan_new(bytes.len(), context) {
            let content = Content { length: bytes.len() as u32, checksum: format::checksum(bytes) };
            let mut placement = Placement::planned(segment, Purpose::Deposit, 1, content, plan);
            placement.fetched(bytes.clone(), context);
            self.placements.insert(segment, placement);
        }
    }

    pub(crate) fn fetched(
        &mut self,
        extent: &Extent,
        bytes: &Result<Bytes, Failure>,
        context: &mut Context,
    ) {
        // Only a whole segment starts at zero, where the version byte is.
        let placement = self.placements.get_mut(&extent.segment);
        let Some(placement) = placement.filter(|it| extent.offset == 0 && it.is_fetching()) else {
            return;
        };
        match bytes {
            Ok(bytes) => placement.fetched(bytes.clone(), context),
            Err(failure) => {
                tracing::warn!(segment = ?extent.segment, "too few fragments to rebuild from");
                self.placements.remove(&extent.segment);
                if *failure == Failure::Lost {
                    announce_loss(extent.segment, context);
                }
            }
        }
    }

    pub(crate) fn encoded(
        &mut self,
        template: &Fragment,
        supply: Vec<Bytes>,
        context: &mut Context,
    ) {
        if let Some(placement) = self.placements.get_mut(&template.segment) {
            placement.encoded(template, supply, context);
        }
    }

    /// The bytes of a piece, if this node is handing out its fragment.
    pub(crate) fn supply(&mut self, to: NodeId, piece: &Piece, now: Duration) -> Option<&[u8]> {
        let placement = self.placements.get_mut(&piece.fragment.segment)?;
        if placement.supply(piece).is_some() && placement.note_pull(piece) {
            let of_file = *placement.purpose() == Purpose::Deposit;
            // The node's other rebuilds queue on the same link.
            self.placements.values_mut().for_each(|it| it.note_progress(to, of_file, now));
        }
        self.placements.get(&piece.fragment.segment)?.supply(piece)
    }

    /// Goes on waiting for a node that is pulling this fragment, or has others to pull first.
    pub(crate) fn pulling(&mut self, node: NodeId, fragment: &Fragment, now: Duration) {
        if let Some(placement) = self.placements.get_mut(&fragment.segment)
            && placement.template() == fragment.at(0)
        {
            placement.note_progress(node, false, now);
            if let Some(since) = placement.deposit_since() {
                self.placements.values_mut().for_each(|it| it.note_deposit(node, since, now));
            }
        }
    }

    /// No manifest that this node has yet to apply rests on an answer from before this time.
    pub(crate) fn horizon(&self, shard: ShardId, context: &Context) -> Duration {
        let open = self.placements.values().filter_map(Placement::prospect);
        let prospects = open.chain(self.orphans.iter().map(|(it, _)| *it));
        prospects
            .filter(|it| it.segment.shard == shard)
            .map(|it| it.since)
            .fold(context.now, Ord::min)
    }

    pub(crate) fn held(
        &mut self,
        node: NodeId,
        fragment: &Fragment,
        asked: Duration,
        context: &mut Context,
    ) {
        self.suspects.remove(&node);
        if let Some(placement) = self.placements.get_mut(&fragment.segment) {
            if placement.held(node, fragment, asked)
                && let Some(since) = placement.deposit_since()
            {
                self.placements
                    .values_mut()
                    .for_each(|it| it.note_deposit(node, since, context.now));
            }
            self.advance(fragment.segment, context);
        }
    }

    pub(crate) fn is_short_of_space(&self, context: &Context) -> bool {
        self.redundancy(context).is_some_and(|it| it.is_short_of_space())
    }

    fn advance(&mut self, segment: SegmentId, context: &mut Context) {
        let Some(placement) = self.placements.get_mut(&segment) else { return };
        match placement.advance(&self.usable, context) {
            Progress::Going => return,
            Progress::Over => {}
            // It is begun again at a later tick, with a layout that suits the nodes that are left.
            Progress::Stalled { silent } => {
                if !matches!(placement.purpose(), Purpose::Repair(_)) {
                    context.stats.replans += 1;
                    self.duties[segment.shard.index()].recode_from = 0;
                }
                let orphan = placement.prospect().filter(|_| placement.has_proposed());
                self.orphans.extend(orphan.map(|it| (it, context.now)));
                self.suspects.extend(silent.into_iter().map(|node| (node, context.now)));
            }
        }
        if *placement.purpose() == Purpose::Recode {
            self.recoded.push((placement.template().width() as u64, context.now));
        }
        context.outbox.discard(self.placements.remove(&segment));
    }

    fn review_nodes(&mut self, context: &Context) {
        let node_list = &context.node_list;
        self.suspects.retain(|node, since| {
            context.now < *since + SUSPICION && !context.has_lapsed(*node, *since)
        });
        // With most nodes under suspicion, the fault is more likely this node's own.
        if node_list.survivors(|id| node_list.is_live(id) && !self.suspects.contains_key(&id)) == 0
        {
            self.suspects.clear();
        }
        if self.list.0 != node_list.fingerprint() || is_any_restarting(context) {
            self.list = (node_list.fingerprint(), context.now);
        }
        let live = node_list.nodes().iter().filter(|node| node.live).map(|node| node.id);
        let has_room =
            |id: &NodeId| context.disk_space.get(id).is_none_or(|it| it.takes_fragments());
        let usable = live.filter(|id| !self.suspects.contains_key(id)).filter(has_room);
        if !usable.clone().eq(self.usable.iter().copied()) {
            (self.usable, self.usable_since) = (usable.collect(), context.now);
        }
    }

    pub(crate) fn redundancy<'a>(&'a self, context: &'a Context) -> Option<Redundancy<'a>> {
        let staying = context.node_list.next().ids().filter(|node| self.usable.contains(node));
        let disks = staying.filter_map(|node| context.disk_space.get(&node).copied());
        let budget = Budget::new(context.inventory(), disks);
        Redundancy::new(&context.node_list, &self.usable, budget)
    }

    fn plan_new(&self, length: usize, context: &Context) -> Option<Plan> {
        let others = self.placements.values().filter(|it| it.purpose().is_first());
        let others: u64 = others.map(|it| u64::from(it.template().content.length)).sum();
        self.redundancy(context)?.plan_new(others + length as u64)
    }

    /// Gives each shard a turn, until none has work or a limit is reached.
    fn start_rebuilds(
        &mut self,
        repairs: &mut Repairs,
        fetches: &mut Fetches,
        context: &mut Context,
    ) {
        let under_way = self.placements.values().filter(|it| !it.purpose().is_first());
        let under_way = under_way.map(|it| it.template().content.length as usize);
        let (mut rebuilds, mut bytes) = (under_way.clone().count(), under_way.sum::<usize>());
        let recodings = self.recodings(context);
        let mut idle = 0;
        while idle < self.duties.len() && self.rate_limiter.allows(context.now) {
            let small = bytes < context.config.fetch_bytes / 2;
            // More would only queue, while their segments pass to other helpers.
            let fetching = self.placements.values().filter(|it| it.is_fetching());
            let is_link_full = context.transfers.is_filled_by(fetching.map(Placement::template));
            if is_link_full || rebuilds >= *if small { REBUILDS.end() } else { REBUILDS.start() } {
                return;
            }
            self.turn = (self.turn + 1) % self.duties.len();
            let shard = ShardId::at(self.turn);
            let Some(mut placement) =
                self.next_rebuild(shard, recodings.as_ref(), repairs, context)
            else {
                idle += 1;
                continue;
            };
            (rebuilds, idle) = (rebuilds + 1, 0);
            match placement.purpose() {
                Purpose::Recode => context.stats.recodes += 1,
                _ => context.stats.repairs += 1,
            }
            let Fragment { segment, content, .. } = placement.template();
            bytes += content.length as usize;
            self.rate_limiter.spend(content.length.into(), context.now);
            match context.segment(segment).map(|(_, bytes)| bytes.clone()) {
                Some(bytes) => placement.fetched(bytes, context),
                None => fetches.want(content.whole(segment), Operation::Background),
            }
            self.placements.insert(segment, placement);
        }
    }

    /// What should be recoded now, in the shards that this node leads.
    fn recodings(&self, context: &Context) -> Option<Recodings> {
        let redundancy = self.redundancy(context)?;
        let calm = context.now >= self.usable_since + CALM;
        // A node that is only restarting would have all history coded for its absence.
        // So would one that is lost and leaving, though it will probably have left in a moment.
        let is_going = |node: &Node| !node.live && node.role == Role::Leaving;
        let waits = is_any_restarting(context)
            || context.node_list.nodes().iter().any(is_going) && context.now < self.list.1 + CALM;
        let plan = redundancy.plan_recoding();
        let fits = |layout: &Layout| {
            !redundancy.budget.is_exceeded() || layout.needed <= plan.layout.needed
        };
        let (mut over_budget, mut urgent, mut wasteful) = (Vec::new(), Vec::new(), Vec::new());
        let led = context.shard_ids().filter(|shard| context.leads(*shard));
        for layout in led.flat_map(|shard| context.catalog(shard).layouts()) {
            match redundancy.judge(layout) {
                Some(Recoding::OverBudget) => over_budget.push(layout.clone()),
                Some(Recoding::Unsafe) if !waits && fits(layout) => urgent.push(layout.clone()),
                Some(Recoding::Wasteful) if calm => wasteful.push(layout.clone()),
                _ => {}
            }
        }
        // Those that give back the most space go first, and may well be enough.
        let least = over_budget.iter().map(|layout| layout.needed).min();
        urgent.extend(over_budget.into_iter().filter(|layout| Some(layout.needed) == least));
        let leaders = BTreeSet::from_iter(&context.leaders).len() as u64;
        let room_bytes = redundancy.budget.room_bytes() / leaders;
        Some(Recodings { plan, thinning: redundancy.plan_thinning(), urgent, wasteful, room_bytes })
    }

    /// Urgent recoding takes turns with lacking fragments, for which a node's readiness is waiting.
    /// Wasted space comes last.
    fn next_rebuild(
        &mut self,
        shard: ShardId,
        recodings: Option<&Recodings>,
        repairs: &mut Repairs,
        context: &Context,
    ) -> Option<Placement> {
        let Some(Recodings { plan, thinning, urgent, wasteful, .. }) =
            recodings.filter(|it| context.leads(shard) && self.may_recode(it.room_bytes))
        else {
            return self.next_repair(shard, repairs, context);
        };
        let repaired = std::mem::take(&mut self.duties[shard.index()].repaired);
        let mut segment = repaired.then(|| self.find_segment(shard, urgent, context)).flatten();
        if segment.is_none()
            && let Some(repair) = self.next_repair(shard, repairs, context)
        {
            self.duties[shard.index()].repaired = true;
            return Some(repair);
        }
        segment = segment.or_else(|| self.find_segment(shard, urgent, context));
        segment = segment.or_else(|| self.find_segment(shard, wasteful, context));
        let old = context.manifest(segment?)?;
        let plan = if old.layout.needed >= plan.layout.needed { plan } else { thinning };
        Some(Placement::planned(
            segment?,
            Purpose::Recode,
            old.generation + 1,
            old.content,
            plan.clone(),
        ))
    }

    /// Whether the segments that are on the disks twice leave room for another.
    fn may_recode(&self, room_bytes: u64) -> bool {
        let under_way = self.placements.values().filter(|it| *it.purpose() == Purpose::Recode);
        let under_way_bytes: u64 = under_way.map(|it| it.template().width() as u64).sum();
        let ended_bytes: u64 = self.recoded.iter().map(|(bytes, _)| bytes).sum();
        under_way_bytes <= room_bytes / RECODING_ROOM_DIVISOR
            && ended_bytes <= room_bytes / CLEANUP_ROOM_DIVISOR
    }

    fn next_repair(
        &self,
        shard: ShardId,
        repairs: &mut Repairs,
        context: &Context,
    ) -> Option<Placement> {
        while let Some((segment, askers)) = repairs.next(shard, context.now) {
            let nodes = &askers & &self.usable;
            if let Some(manifest) = context.manifest(segment)
                && nodes.iter().any(|node| manifest.layout.includes(*node))
                && !self.placements.contains_key(&segment)
            {
                return Some(Placement::repair(segment, nodes, manifest));
            }
        }
        None
    }

    /// The next segment, going round, that has one of these layouts and is not being placed.
    fn find_segment(
        &mut self,
        shard: ShardId,
        layouts: &[Arc<Layout>],
        context: &Context,
    ) -> Option<SegmentId> {
        let catalog = context.catalog(shard);
        let is_among = |layout: &Arc<Layout>| layouts.iter().any(|it| Arc::ptr_eq(it, layout));
        if !catalog.layouts().any(is_among) {
            return None;
        }
        let (from, retained) = (&mut self.duties[shard.index()].recode_from, catalog.retained());
        (0..MAX_SCANNED.min(retained.end - retained.start)).find_map(|_| {
            let number = if retained.contains(from) { *from } else { retained.start };
            *from = number + 1;
            let segment = SegmentId { shard, number };
            let found = is_among(&catalog.manifest(number)?.layout);
            (found && !self.placements.contains_key(&segment)).then_some(segment)
        })
    }
}

fn is_any_restarting(context: &Context) -> bool {
    context.node_list.nodes().iter().any(|node| !node.live && !context.is_presumed_lost(node.id))
}

/// Lets the nodes that lack a segment stop waiting for it.
fn announce_loss(segment: SegmentId, context: &mut Context) {
    let Some(manifest) = context.manifest(segment) else { return };
    for (position, node) in manifest.layout.holders(segment) {
        if context.node_list.is_live(node) {
            context.outbox.send(node, &Message::Lost(manifest.template(segment).at(position)));
        }
    }
}
