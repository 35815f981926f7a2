//! Comparing this node's disk with the catalogue.
//!
//! Nothing is assumed about the disk: it may be empty, old or ahead. Every bucket is listed after a
//! restore, and again whenever something that concerns it happens. What is obsolete is removed, and
//! what is lacking is remembered, for the leader to hear of. A damaged fragment counts as lacking,
//! but stays until it is replaced, because its other blocks are still good.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
};

use crate::{
    context::Context,
    job::Work,
    model::fragment::{BUCKET, Flaw, Fragment},
    model::ids::{SegmentId, ShardId},
    output::{Fault, Output},
};

pub(crate) struct LocalInventory {
    shards: Vec<ShardInventory>,
    damaged: BTreeSet<Fragment>,
    /// Lacking, and beyond repair in this generation when their leader last tried.
    lost: BTreeMap<SegmentId, u32>,
}

#[derive(Default)]
struct ShardInventory {
    /// Buckets to list.
    stale: BTreeSet<u64>,
    /// The bucket being listed.
    listing: Option<u64>,
    /// The buckets that were stale when the last pass began, or in which a read has failed, and that
    /// have not been listed since.
    pass: BTreeSet<u64>,
    /// The buckets below this one have been removed.
    swept: u64,
    /// The segments lacking in each bucket that lacks any.
    lacking: BTreeMap<u64, Vec<u64>>,
    /// The catalogue's count of manifests when no bucket was last stale.
    audited: Option<u64>,
}

impl LocalInventory {
    pub(crate) fn new(shards: u16) -> Self {
        let shards = (0..shards).map(|_| ShardInventory::default()).collect();
        Self { shards, damaged: BTreeSet::new(), lost: BTreeMap::new() }
    }

    /// How many of the shard's manifests the audit covers, if it has found nothing lacking.
    pub(crate) fn whole(&self, shard: ShardId) -> Option<u64> {
        self.shards[shard.index()].audited.filter(|_| self.lacking(shard).next().is_none())
    }

    /// Whether the audit has found nothing lacking, other than what is beyond repair.
    pub(crate) fn lacks_only_lost(&self, shard: ShardId, context: &Context) -> bool {
        self.audited(shard).is_some() && self.repairable(shard, 0, context).next().is_none()
    }

    /// How many of the shard's manifests the audit covers.
    pub(crate) fn audited(&self, shard: ShardId) -> Option<u64> {
        self.shards[shard.index()].audited
    }

    /// Whether it covers every manifest of every shard.
    pub(crate) fn is_complete(&self, context: &Context) -> bool {
        context.shard_ids().all(|it| self.audited(it) == Some(context.catalog(it).manifests()))
    }

    pub(crate) fn lacking(&self, shard: ShardId) -> impl Iterator<Item = u64> {
        self.shards[shard.index()].lacking.values().flatten().copied()
    }

    pub(crate) fn lacks(&self, SegmentId { shard, number }: SegmentId) -> bool {
        let lacking = self.shards[shard.index()].lacking.get(&(number / BUCKET));
        lacking.is_some_and(|it| it.contains(&number))
    }

    /// The lacking segments from `first` on, less those that are beyond repair.
    pub(crate) fn repairable(
        &self,
        shard: ShardId,
        first: u64,
        context: &Context,
    ) -> impl Iterator<Item = u64> {
        let buckets = self.shards[shard.index()].lacking.range(first / BUCKET..);
        buckets.flat_map(|(_, numbers)| numbers).copied().filter(move |&number| {
            let fragment = || context.own_fragment(SegmentId { shard, number });
            number >= first
                && fragment().is_some_and(|it| self.lost.get(&it.segment) != Some(&it.generation))
        })
    }

    /// Takes a leader's word that a fragment cannot be rebuilt, if this node does lack it.
    pub(crate) fn give_up(&mut self, fragment: Fragment, context: &Context) {
        if self.lacks(fragment.segment)
            && context.own_fragment(fragment.segment) == Some(fragment)
            && self.lost.insert(fragment.segment, fragment.generation).is_none()
        {
            tracing::error!(path = fragment.path(), "a fragment is lost, and cannot be rebuilt");
        }
    }

    pub(crate) fn lost_count(&self) -> u64 {
        self.lost.len() as u64
    }

    /// Begins to list all that is stale now. Unlike listing until nothing is, this ends under any load.
    pub(crate) fn begin_pass(&mut self, shard: ShardId, context: &mut Context) {
        let local_inventory = &mut self.shards[shard.index()];
        local_inventory.pass =
            local_inventory.stale.iter().copied().chain(local_inventory.listing).collect();
        local_inventory.list_from(0, shard, context);
    }

    /// Whether all that was lacking when the last pass began is known to be.
    pub(crate) fn has_passed(&self, shard: ShardId) -> bool {
        self.shards[shard.index()].pass.is_empty()
    }

    pub(crate) fn lacking_count(&self) -> u64 {
        self.shards.iter().flat_map(|shard| shard.lacking.values()).map(|it| it.len() as u64).sum()
    }

    /// Notes that a segment's manifest or files have changed.
    pub(crate) fn touch(&mut self, segment: SegmentId) {
        self.shards[segment.shard.index()].stale.insert(segment.number / BUCKET);
    }

    /// Notes that this node may have been given a fragment of any of the shard's segments.
    pub(crate) fn touch_all(&mut self, shard: ShardId, context: &Context) {
        let retained = context.catalog(shard).retained();
        self.shards[shard.index()].stale.extend(retained.start / BUCKET..=retained.end / BUCKET);
    }

    /// Begins again with a shard that has been restored.
    pub(crate) fn restart(&mut self, shard: ShardId, context: &Context) {
        let retained = context.catalog(shard).retained();
        let local_inventory = &mut self.shards[shard.index()];
        let stale: BTreeSet<_> = (retained.start / BUCKET..=retained.end / BUCKET).collect();
        *local_inventory = ShardInventory {
            pass: stale.clone(),
            stale,
            listing: local_inventory.listing,
            ..ShardInventory::default()
        };
    }

    pub(crate) fn floor_rose(&mut self, shard: ShardId, context: &Context) {
        let floor = context.catalog(shard).floor();
        self.touch(SegmentId { shard, number: floor });
        self.shards[shard.index()].lacking.retain(|&bucket, _| bucket >= floor / BUCKET);
        self.damaged.retain(|fragment| !context.is_expired(fragment.segment));
        self.lost.retain(|segment, _| !context.is_expired(*segment));
    }

    pub(crate) fn written(&mut self, fragment: &Fragment, context: &Context) {
        self.damaged.remove(fragment);
        self.lost.remove(&fragment.segment);
        self.touch(fragment.segment);
        let local_inventory = &mut self.shards[fragment.segment.shard.index()];
        let bucket = fragment.segment.number / BUCKET;
        local_inventory.swept = local_inventory.swept.min(bucket);
        if context.own_fragment(fragment.segment) == Some(*fragment)
            && let Some(lacking) = local_inventory.lacking.get_mut(&bucket)
        {
            lacking.retain(|&number| number != fragment.segment.number);
        }
    }

    pub(crate) fn unreadable(&mut self, fragment: Fragment, flaw: Flaw, context: &mut Context) {
        if context.own_fragment(fragment.segment) != Some(fragment) {
            return;
        }
        if matches!(flaw, Flaw::Damaged | Flaw::Failing) {
            note_damage(&mut self.damaged, fragment, context);
        }
        // What is known to be lacking is asked for without end, and must not keep a pass from ending.
        if !self.lacks(fragment.segment) {
            self.touch(fragment.segment);
            self.shards[fragment.segment.shard.index()]
                .pass
                .insert(fragment.segment.number / BUCKET);
        }
    }

    pub(crate) fn tick(&mut self, context: &mut Context) {
        for shard in context.shard_ids() {
            let local_inventory = &mut self.shards[shard.index()];
            let bucket = context.catalog(shard).floor() / BUCKET;
            if local_inventory.swept < bucket {
                local_inventory.swept = bucket;
                context.outbox.run(Work::Sweep { shard, bucket });
            }
            local_inventory.list_from(0, shard, context);
        }
    }

    /// Takes a bucket's listing. Returns the fragments that it lacks.
    pub(crate) fn listed(
        &mut self,
        shard: ShardId,
        bucket: u64,
        result: io::Result<Vec<(Fragment, bool)>>,
        context: &mut Context,
    ) -> Vec<Fragment> {
        let local_inventory = &mut self.shards[shard.index()];
        local_inventory.listing = None;
        let found = match result {
            Ok(found) => found,
            Err(error) => {
                local_inventory.stale.insert(bucket);
                local_inventory.audited = None;
                context.outbox.push(Output::Fault(Fault::Disk(error)));
                return Vec::new();
            }
        };
        let is_sound =
            |it: &Fragment| found.binary_search(&(*it, true)).is_ok() && !self.damaged.contains(it);
        let lacking: Vec<_> = (bucket * BUCKET..(bucket + 1) * BUCKET)
            .filter_map(|number| context.own_fragment(SegmentId { shard, number }))
            .filter(|fragment| !is_sound(fragment))
            .collect();
        // A file gets its name only once it is whole, so one of the wrong length is damaged.
        let is_cut = |it: &&Fragment| found.binary_search(&(**it, false)).is_ok();
        for fragment in lacking.iter().filter(is_cut) {
            note_damage(&mut self.damaged, *fragment, context);
        }
        local_inventory.pass.remove(&bucket);
        local_inventory.lacking.remove(&bucket);
        if !lacking.is_empty() {
            local_inventory
                .lacking
                .insert(bucket, lacking.iter().map(|it| it.segment.number).collect());
        }
        let obsolete: Vec<_> =
            found.into_iter().map(|(it, _)| it).filter(|it| context.is_obsolete(it)).collect();
        if !obsolete.is_empty() {
            self.damaged.retain(|fragment| !context.is_obsolete(fragment));
            context.outbox.run(Work::Remove(obsolete));
        }
        local_inventory.list_from(bucket + 1, shard, context);
        lacking
    }
}

fn note_damage(damaged: &mut BTreeSet<Fragment>, fragment: Fragment, context: &mut Context) {
    if damaged.insert(fragment) {
        tracing::warn!(path = fragment.path(), "a fragment is damaged, and will be rebuilt");
        context.stats.fragments_damaged += 1;
    }
}

impl ShardInventory {
    /// Lists the next stale bucket. A pass only goes upward, so a busy bucket waits for a tick.
    fn list_from(&mut self, first: u64, shard: ShardId, context: &mut Context) {
        if self.listing.is_some() {
            return;
        }
        if let Some(&bucket) = self.stale.range(first..).next() {
            self.stale.remove(&bucket);
            self.listing = Some(bucket);
            context.outbox.run(Work::List { shard, bucket });
        } else if self.stale.is_empty() {
            self.audited = Some(context.catalog(shard).manifests());
        }
    }
}
