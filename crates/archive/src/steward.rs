//! A leader's duties: when to seal, and which segment to place, repair or recode next.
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
    control::Control,
    fetch::{Errand, Failure, Fetches},
    format,
    fragment::{Content, Fragment},
    ids::{Extent, NodeId, SegmentId, ShardId},
    layout::{Layout, Manifest},
    message::{Message, Piece},
    pace::Pace,
    placement::{Placement, Progress, Prospect, Purpose, RETRY},
    survey::Survey,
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

pub(crate) struct Steward {
    duties: Vec<Duty>,
    placements: BTreeMap<SegmentId, Placement>,
    /// Manifests that were proposed by placements since given up, and when they were.
    orphans: Vec<(Prospect, Duration)>,
    /// With the time at which each became one.
    suspects: BTreeMap<NodeId, Duration>,
    /// The live nodes that are not suspects, and since when they have been these.
    usable: BTreeSet<NodeId>,
    usable_since: Duration,
    pace: Pace,
    /// The shard whose turn it is for a rebuild.
    turn: usize,
}

/// The steward's notes on one shard.
#[derive(Default)]
struct Duty {
    /// The segment that the tail will be, and when it was first seen to hold a record.
    filling: Option<(u64, Duration)>,
    /// The segment whose seal the host asked for.
    urged: Option<u64>,
    proposed: Option<(u64, Duration)>,
    /// Where the searches for a lacked segment and for a bad layout go on from.
    repair_from: u64,
    recode_from: u64,
    /// Whether the last rebuild was a repair.
    repaired: bool,
}

impl Steward {
    pub(crate) fn new(config: &Config, shards: u16) -> Self {
        Self {
            duties: (0..shards).map(|_| Duty::default()).collect(),
            placements: BTreeMap::new(),
            orphans: Vec::new(),
            suspects: BTreeMap::new(),
            usable: BTreeSet::new(),
            usable_since: Duration::ZERO,
            pace: Pace::new(config.repair_bytes_per_s),
            turn: 0,
        }
    }

    pub(crate) fn tick(&mut self, survey: &Survey, fetches: &mut Fetches, context: &mut Context) {
        self.review_nodes(context);
        self.orphans.retain(|(it, given_up)| {
            let applied = context.catalog(it.segment.shard).generation(it.segment.number);
            applied.is_some_and(|applied| applied < it.generation)
                && context.leads(it.segment.shard)
                && context.now < *given_up + PROPOSAL_LIFE
        });
        for segment in self.placements.keys().copied().collect::<Vec<_>>() {
            self.advance(segment, context);
        }
        for shard in context.shard_ids() {
            self.consider_seal(shard, context);
            self.place_sealed(shard, context);
        }
        self.start_rebuilds(survey, fetches, context);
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
            context.outbox.propose(shard, &Control::Seal { segment });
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
            let Some(layout) = self.plan(context) else { return };
            let manifest = Manifest { generation: 1, content, layout: Arc::new(layout) };
            let mut placement = Placement::new(segment, Purpose::Seal, manifest);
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
        if let Some(layout) = self.plan(context) {
            let content = Content { length: bytes.len() as u32, checksum: format::checksum(bytes) };
            let manifest = Manifest { generation: 1, content, layout: Arc::new(layout) };
            let mut placement = Placement::new(segment, Purpose::Deposit, manifest);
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
            placement.held(node, fragment, asked);
            self.advance(fragment.segment, context);
        }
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
                }
                let orphan = placement.prospect().filter(|_| placement.has_proposed());
                self.orphans.extend(orphan.map(|it| (it, context.now)));
                self.suspects.extend(silent.into_iter().map(|node| (node, context.now)));
            }
        }
        context.outbox.discard(self.placements.remove(&segment));
    }

    fn review_nodes(&mut self, context: &Context) {
        let roster = &context.roster;
        self.suspects.retain(|node, since| {
            context.now < *since + SUSPICION && !context.has_lapsed(*node, *since)
        });
        // With most nodes under suspicion, the fault is more likely this node's own.
        if roster.survivors(|id| roster.is_live(id) && !self.suspects.contains_key(&id)) == 0 {
            self.suspects.clear();
        }
        let live = roster.nodes().iter().filter(|node| node.live).map(|node| node.id);
        let usable = live.filter(|id| !self.suspects.contains_key(id));
        if !usable.clone().eq(self.usable.iter().copied()) {
            (self.usable, self.usable_since) = (usable.collect(), context.now);
        }
    }

    fn plan(&self, context: &Context) -> Option<Layout> {
        context.roster.plan(|node| self.usable.contains(&node))
    }

    /// Gives each shard that this node leads a turn, until none has work or a limit is reached.
    fn start_rebuilds(&mut self, survey: &Survey, fetches: &mut Fetches, context: &mut Context) {
        let is_rebuild = |placement: &&Placement| {
            !matches!(placement.purpose(), Purpose::Seal | Purpose::Deposit)
        };
        let under_way = self.placements.values().filter(is_rebuild).map(Placement::segment_bytes);
        let (mut rebuilds, mut bytes) = (under_way.clone().count(), under_way.sum::<usize>());
        let mut idle = 0;
        while idle < self.duties.len() && self.pace.allows(context.now) {
            let small = bytes < context.config.fetch_bytes / 2;
            if rebuilds >= *if small { REBUILDS.end() } else { REBUILDS.start() } {
                return;
            }
            self.turn = (self.turn + 1) % self.duties.len();
            let shard = ShardId::at(self.turn);
            let Some((segment, purpose, manifest)) = self.next_rebuild(shard, survey, context)
            else {
                idle += 1;
                continue;
            };
            (rebuilds, idle) = (rebuilds + 1, 0);
            match purpose {
                Purpose::Recode => context.stats.recodes += 1,
                _ => context.stats.repairs += 1,
            }
            let content = manifest.content;
            bytes += content.length as usize;
            self.pace.spend(content.length.into(), context.now);
            let mut placement = Placement::new(segment, purpose, manifest);
            match context.segment(segment).map(|(_, bytes)| bytes.clone()) {
                Some(bytes) => placement.fetched(bytes, context),
                None => fetches.want(content.whole(segment), Errand::Long),
            }
            self.placements.insert(segment, placement);
        }
    }

    /// Layouts that no longer fit take turns with lacking fragments, for which a node's vote may be
    /// waiting. Wasted space comes last.
    fn next_rebuild(
        &mut self,
        shard: ShardId,
        survey: &Survey,
        context: &Context,
    ) -> Option<(SegmentId, Purpose, Manifest)> {
        if !context.leads(shard) {
            return None;
        }
        // A repair needs no plan.
        let Some(best) = self.plan(context) else {
            return self.next_repair(shard, survey, context);
        };
        let calm = context.now >= self.usable_since + CALM;
        // Five sixths of the best: 14 of 40, at 2.9 bytes a byte, is left alone, and 13 is not.
        let wasteful =
            |layout: &Layout| calm && 6 * u32::from(layout.needed) < 5 * u32::from(best.needed);
        let unfit = |layout: &Layout| !context.roster.fits(layout);
        let repaired = std::mem::take(&mut self.duties[shard.index()].repaired);
        let mut segment = repaired.then(|| self.find_layout(shard, unfit, context)).flatten();
        if segment.is_none()
            && let Some(repair) = self.next_repair(shard, survey, context)
        {
            self.duties[shard.index()].repaired = true;
            return Some(repair);
        }
        segment = segment.or_else(|| self.find_layout(shard, unfit, context));
        segment = segment.or_else(|| self.find_layout(shard, wasteful, context));
        let old = context.manifest(segment?)?;
        let (generation, content) = (old.generation + 1, old.content);
        Some((segment?, Purpose::Recode, Manifest { generation, content, layout: Arc::new(best) }))
    }

    fn next_repair(
        &mut self,
        shard: ShardId,
        survey: &Survey,
        context: &Context,
    ) -> Option<(SegmentId, Purpose, Manifest)> {
        let from = &mut self.duties[shard.index()].repair_from;
        while let Some(number) = survey.next_lacked(shard, *from) {
            *from = number + 1;
            let segment = SegmentId { shard, number };
            let nodes = &survey.lackers(segment) & &self.usable;
            if let Some(manifest) = context.manifest(segment)
                && !nodes.is_empty()
                && !self.placements.contains_key(&segment)
            {
                return Some((segment, Purpose::Repair(nodes), manifest.clone()));
            }
        }
        *from = 0;
        None
    }

    /// The next segment, going round, whose layout is `bad` and that is not being placed.
    fn find_layout(
        &mut self,
        shard: ShardId,
        bad: impl Fn(&Layout) -> bool,
        context: &Context,
    ) -> Option<SegmentId> {
        let catalog = context.catalog(shard);
        let layouts: Vec<_> = catalog.layouts().filter(|layout| bad(layout)).collect();
        if layouts.is_empty() {
            return None;
        }
        let (from, retained) = (&mut self.duties[shard.index()].recode_from, catalog.retained());
        (0..MAX_SCANNED.min(retained.end - retained.start)).find_map(|_| {
            let number = if retained.contains(from) { *from } else { retained.start };
            *from = number + 1;
            let (segment, layout) =
                (SegmentId { shard, number }, &catalog.manifest(number)?.layout);
            let found = layouts.iter().any(|bad| Arc::ptr_eq(bad, layout));
            (found && !self.placements.contains_key(&segment)).then_some(segment)
        })
    }
}

/// Lets the nodes that lack a segment stop waiting for it.
fn announce_loss(segment: SegmentId, context: &mut Context) {
    let Some(manifest) = context.manifest(segment).cloned() else { return };
    for (position, node) in (0..).zip(manifest.layout.holders(segment)) {
        if context.roster.is_live(node) {
            context.outbox.send(node, &Message::Lost(manifest.template(segment).at(position)));
        }
    }
}
