//! Whole copies of the latest hours' segments, one in each region, so that catching up stays there.
//!
//! Rendezvous hashing ranks a region's nodes for each segment, and the first that is up is its
//! *keeper*. That node has the segment in memory when it is stored, and writes it out as one file,
//! without a sync. Copies outlast a restart, and what is missing is [refilled](super::refill).
//!
//! The other nodes of the shard's own region keep [home copies](super::home) too, as room allows.
//!
//! This is a cache, and no part of any promise. A copy's name has its segment's checksum, which
//! also seeds that of each block, so a stale or damaged copy reads as a missing one.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::{
        self,
        ErrorKind::{StorageFull, TimedOut},
    },
    time::Duration,
};

use bytes::Bytes;

use crate::{
    context::Context,
    disk::space::DiskSpace,
    job::{Source, Work},
    model::fragment::{Content, Flaw, Fragment},
    model::ids::{NodeId, SegmentId, ShardId},
    read::home::HomeCopies,
};

/// The disk is listed again this long after listing it or removing from it has failed.
const RELIST_AFTER: Duration = Duration::from_secs(10);

/// The live nodes of one node's region that may have a copy of a segment, the likeliest first. The
/// second has one if the first was down, or not yet listed, when the segment was stored.
fn keepers_near(node: NodeId, segment: SegmentId, context: &Context) -> Vec<NodeId> {
    if !is_worth_keeping(segment, context) {
        return Vec::new();
    }
    let ranked = context.node_list.keepers(node, segment).into_iter();
    ranked.filter(|node| node.live).map(|node| node.id).take(2).collect()
}

/// The nodes of this region to ask for a segment: this one if it may have a home copy, and the keepers.
pub(crate) fn near_keepers(segment: SegmentId, context: &Context) -> Vec<NodeId> {
    let mut keepers = keepers_near(context.me, segment, context);
    if is_of_home(segment, context) && is_worth_keeping(segment, context) {
        keepers.retain(|node| *node != context.me);
        keepers.insert(0, context.me);
    }
    keepers
}

fn is_of_home(segment: SegmentId, context: &Context) -> bool {
    let home = segment.shard.owner().0.checked_div(context.config.shards_per_region);
    context.config.keeps_home_copies
        && context.node_list.get(context.me).is_some_and(|me| Some(me.region) == home)
}

/// Whether this node is a segment's keeper, or stands in for one that is presumed lost.
pub(super) fn is_keeper(segment: SegmentId, context: &Context) -> bool {
    let mut ranked = context.node_list.keepers(context.me, segment).into_iter().map(|it| it.id);
    ranked.find(|id| !context.is_presumed_lost(*id)) == Some(context.me)
}

/// The keeper of each other region, the nearest first. One that only stands in for a node that is
/// down comes last, as it may have yet to be refilled.
pub(crate) fn far_keepers(segment: SegmentId, context: &Context) -> Vec<NodeId> {
    let list = &context.node_list;
    let regions = list.one_of_each_region().filter(|node| !list.is_near(context.me, *node));
    let keeper = |node| {
        let (rank, keeper) =
            list.keepers(node, segment).into_iter().enumerate().find(|(_, it)| it.live)?;
        Some((rank > 0, context.transfers.round_trip(keeper.id), keeper.id))
    };
    let ranked = BTreeSet::from_iter(regions.filter_map(keeper));
    ranked.into_iter().map(|(.., keeper)| keeper).collect()
}

/// How far back the keepers' copies go, if their disks are too small for all the hours.
///
/// They all drop their oldest first. So if no region has one segment, it is not worth crossing the wide
/// area to ask for an older one whose plain rows are at hand, and cost the same.
#[derive(Default)]
pub(crate) struct Horizon {
    /// The time of the latest segment that no keeper had, and until when that is believed.
    time_ms: u64,
    until: Duration,
}

impl Horizon {
    const LIFETIME: Duration = Duration::from_secs(10);

    /// Every keeper has said that it lacks this segment. One that stands in may just not be refilled.
    pub(crate) fn note_unkept(&mut self, segment: SegmentId, context: &Context) {
        if context.node_list.keepers(context.me, segment).first().is_some_and(|it| it.live)
            && !self.excludes(segment, context)
            && let Some(time_ms) = context.catalog(segment.shard).time_ms(segment.number)
        {
            *self = Self { time_ms, until: context.now + Self::LIFETIME };
        }
    }

    pub(crate) fn excludes(&self, segment: SegmentId, context: &Context) -> bool {
        context.now < self.until
            && context.catalog(segment.shard).time_ms(segment.number) <= Some(self.time_ms)
    }
}

/// A segment whose fragments are whole needs no copy, and neither a blob nor an old one gets any.
pub(crate) fn is_worth_keeping(segment: SegmentId, context: &Context) -> bool {
    let Some(entry) = context.catalog(segment.shard).entry(segment.number) else { return false };
    context.config.keeper_bytes > 0
        && !segment.shard.is_annex()
        && entry.time_ms >= context.kept_since_ms
        && entry.manifest.is_some_and(|it| it.layout.needed > 1)
}

/// The copies that are on this node's disk.
pub(crate) struct RegionCache {
    copies: BTreeMap<SegmentId, Content>,
    writing: BTreeSet<SegmentId>,
    /// Those of the copies that this node need not have.
    home: HomeCopies,
    bytes: u64,
    /// Those of copies that are forgotten, and whose room is not free yet.
    removing_bytes: u64,
    /// What the disk had room for, when it was last measured.
    room_bytes: u64,
    /// When to list the disk, if that is needed.
    list_at: Option<Duration>,
    is_listed: bool,
    /// Whether every copy is known to be of a segment in the catalogue.
    is_reconciled: bool,
}

impl RegionCache {
    pub(crate) fn new() -> Self {
        Self {
            copies: BTreeMap::new(),
            writing: BTreeSet::new(),
            home: HomeCopies::default(),
            bytes: 0,
            removing_bytes: 0,
            room_bytes: u64::MAX,
            list_at: Some(Duration::ZERO),
            is_listed: false,
            is_reconciled: false,
        }
    }

    pub(crate) fn bytes(&self) -> u64 {
        self.bytes + self.removing_bytes
    }

    pub(crate) fn budget_bytes(&self, context: &Context) -> u64 {
        self.room_bytes.min(context.config.keeper_bytes)
    }

    /// Whether a segment that it does not [have](Self::has) is known to be missing.
    pub(crate) fn is_reconciled(&self) -> bool {
        self.is_reconciled
    }

    pub(crate) fn has(&self, segment: SegmentId) -> bool {
        self.copies.contains_key(&segment)
            || self.writing.contains(&segment)
            || self.home.is_writing(segment)
    }

    /// Whether it has a copy that is not a home copy.
    pub(crate) fn keeps(&self, segment: SegmentId) -> bool {
        self.has(segment) && !self.home.written.contains(&segment)
    }

    pub(crate) fn set_disk_space(&mut self, space: &DiskSpace, context: &mut Context) {
        self.room_bytes = space.cache_room_bytes();
        self.evict(context);
    }

    /// Keeps a newly stored segment, if that falls to this node.
    pub(crate) fn offer(&mut self, segment: SegmentId, bytes: &Bytes, context: &mut Context) {
        if keepers_near(context.me, segment, context).first() == Some(&context.me) {
            self.write(segment, bytes, context);
        } else if is_of_home(segment, context)
            && is_worth_keeping(segment, context)
            && let Some(content) = context.manifest(segment).map(|it| it.content)
            && self.copies.get(&segment) != Some(&content)
        {
            // It may take the place of older home copies, and of nothing else.
            let copy = Fragment::kept(segment, content);
            let fits = self.bytes + copy.file_length() as u64 <= self.budget_bytes(context);
            if fits || !self.home.written.is_empty() {
                self.home.offer(copy, bytes, context);
            }
        }
    }

    pub(crate) fn write(&mut self, segment: SegmentId, bytes: &Bytes, context: &mut Context) {
        let Some(content) = context.manifest(segment).map(|it| it.content) else { return };
        let fragment = Fragment::kept(segment, content);
        if fragment.file_length() as u64 <= self.budget_bytes(context)
            && self.copies.get(&segment) != Some(&content)
            && self.writing.insert(segment)
        {
            context.outbox.run(Work::Write { fragment, source: Source::Segment(bytes.clone()) });
        }
    }

    pub(crate) fn written(
        &mut self,
        copy: Fragment,
        result: io::Result<()>,
        context: &mut Context,
    ) {
        self.writing.remove(&copy.segment);
        self.home.end_write(copy.segment, result.is_ok(), context);
        match result {
            Ok(()) => {
                let useless = Vec::from_iter(self.insert(copy, context));
                self.remove(useless, context);
                self.evict(context);
            }
            Err(error) if matches!(error.kind(), StorageFull | TimedOut) => {}
            Err(error) => tracing::warn!(%error, "could not keep a segment for the region"),
        }
    }

    pub(crate) fn listed(&mut self, found: io::Result<Vec<Fragment>>, context: &mut Context) {
        let Ok(found) = found else { return self.list_later(context) };
        let (mut useless, known_bytes) = (Vec::new(), self.bytes);
        for copy in found {
            let is_ours = copy.segment.shard.index() < context.shards.len();
            useless.extend(if is_ours { self.insert(copy, context) } else { Some(copy) });
        }
        // The last measurement took these for something else's.
        self.room_bytes = self.room_bytes.saturating_add(self.bytes.saturating_sub(known_bytes));
        (self.is_listed, self.is_reconciled) = (true, false);
        self.remove(useless, context);
        self.evict(context);
    }

    pub(crate) fn removed(
        &mut self,
        copies: &[Fragment],
        result: io::Result<()>,
        context: &Context,
    ) {
        self.removing_bytes -= length_of(copies);
        if let Err(error) = result {
            tracing::warn!(%error, "could not remove a kept segment");
            self.list_later(context);
        }
    }

    fn list_later(&mut self, context: &Context) {
        self.list_at.get_or_insert(context.now + RELIST_AFTER);
    }

    /// Looks again for a copy that a read did not find. That read may have come before the write.
    pub(crate) fn recheck(&self, copy: Fragment, context: &mut Context) {
        if self.copies.get(&copy.segment) == Some(&copy.content) {
            context.outbox.run(Work::Scrub(copy));
        }
    }

    /// Removes a copy that could not be read. Returns whether it was thought to be here.
    pub(crate) fn discard(&mut self, copy: Fragment, flaw: Flaw, context: &mut Context) -> bool {
        let is_here = self.copies.get(&copy.segment) == Some(&copy.content);
        if is_here {
            tracing::warn!(
                path = copy.path(),
                ?flaw,
                "a kept segment is unreadable, and is removed"
            );
            let useless = Vec::from_iter(self.forget(copy.segment));
            self.remove(useless, context);
        }
        is_here
    }

    /// `is_current` says that the catalogue has caught up with the logs since this process began.
    pub(crate) fn tick(&mut self, is_current: bool, context: &mut Context) {
        if self.list_at.take_if(|at| *at <= context.now).is_some() {
            context.outbox.run(Work::ListKept);
        }
        // After a rollback, the disk may have copies of segments that the log no longer knows.
        if is_current && self.is_listed && !std::mem::replace(&mut self.is_reconciled, true) {
            let stray = (self.copies.iter()).filter(|(id, content)| {
                context.manifest(**id).is_none_or(|it| it.content != **content)
            });
            let stray = Vec::from_iter(stray.map(|(id, _)| *id));
            let useless = stray.into_iter().filter_map(|id| self.forget(id)).collect();
            self.remove(useless, context);
        }
        self.evict(context);
    }

    /// Removes the copies that have expired or are too old, and then the oldest that are over the budget,
    /// beginning with the home copies.
    pub(crate) fn evict(&mut self, context: &mut Context) {
        // A segment that the catalogue has yet to reach counts as the newest.
        let time_ms =
            |id: &SegmentId| context.catalog(id.shard).time_ms(id.number).unwrap_or(u64::MAX);
        let is_over =
            |id: &SegmentId| context.is_expired(*id) || time_ms(id) < context.kept_since_ms;
        let mut dropped = Vec::new();
        for shard in context.shard_ids() {
            while let Some(segment) = self.first_of(shard).filter(is_over) {
                dropped.extend(self.forget(segment));
            }
        }
        while self.bytes > self.budget_bytes(context) {
            let homes = context.shard_ids().filter_map(|shard| {
                self.home.written.range(SegmentId { shard, number: 0 }..).next().copied()
            });
            if let Some(oldest) = homes.min_by_key(time_ms) {
                self.home.written.remove(&oldest);
                dropped
                    .extend((!is_keeper(oldest, context)).then(|| self.forget(oldest)).flatten());
                continue;
            }
            let oldest = context.shard_ids().filter_map(|it| self.first_of(it)).min_by_key(time_ms);
            dropped.extend(self.forget(oldest.expect("the bytes are those of some copy")));
        }
        self.remove(dropped, context);
    }

    fn first_of(&self, shard: ShardId) -> Option<SegmentId> {
        let (first, _) = self.copies.range(SegmentId { shard, number: 0 }..).next()?;
        Some(*first).filter(|it| it.shard == shard)
    }

    /// Returns any different copy of the same segment, which this one replaces.
    fn insert(&mut self, copy: Fragment, context: &Context) -> Option<Fragment> {
        let replaced = self.forget(copy.segment).filter(|it| *it != copy);
        if is_of_home(copy.segment, context) && !is_keeper(copy.segment, context) {
            self.home.written.insert(copy.segment);
        }
        self.bytes += copy.file_length() as u64;
        self.copies.insert(copy.segment, copy.content);
        replaced
    }

    fn forget(&mut self, segment: SegmentId) -> Option<Fragment> {
        let copy = Fragment::kept(segment, self.copies.remove(&segment)?);
        self.bytes -= copy.file_length() as u64;
        self.home.written.remove(&segment);
        Some(copy)
    }

    fn remove(&mut self, copies: Vec<Fragment>, context: &mut Context) {
        if !copies.is_empty() {
            self.removing_bytes += length_of(&copies);
            context.outbox.run(Work::RemoveKept(copies));
        }
    }
}

fn length_of(copies: &[Fragment]) -> u64 {
    copies.iter().map(|copy| copy.file_length() as u64).sum()
}
