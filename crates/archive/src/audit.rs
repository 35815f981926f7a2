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
    fragment::{BUCKET, Flaw, Fragment},
    ids::{SegmentId, ShardId},
    job::Work,
    output::{Fault, Output},
};

pub(crate) struct Audit {
    shards: Vec<ShardAudit>,
    damaged: BTreeSet<Fragment>,
}

#[derive(Default)]
struct ShardAudit {
    /// Buckets to list.
    stale: BTreeSet<u64>,
    listing: bool,
    /// The buckets below this one have been removed.
    swept: u64,
    /// The segments lacking in each bucket that lacks any.
    lacking: BTreeMap<u64, Vec<u64>>,
    /// The catalogue's count of manifests when no bucket was last stale.
    audited: Option<u64>,
}

impl Audit {
    pub(crate) fn new(shards: u16) -> Self {
        let shards = (0..shards).map(|_| ShardAudit::default()).collect();
        Self { shards, damaged: BTreeSet::new() }
    }

    /// How many of the shard's manifests the audit covers, if it has found nothing lacking.
    pub(crate) fn whole(&self, shard: ShardId) -> Option<u64> {
        self.shards[shard.index()].audited.filter(|_| self.lacking(shard).next().is_none())
    }

    pub(crate) fn lacking(&self, shard: ShardId) -> impl Iterator<Item = u64> {
        self.shards[shard.index()].lacking.values().flatten().copied()
    }

    pub(crate) fn lacking_count(&self) -> u64 {
        self.shards.iter().flat_map(|shard| shard.lacking.values()).map(|it| it.len() as u64).sum()
    }

    /// Notes that a segment's manifest or files have changed.
    pub(crate) fn touch(&mut self, segment: SegmentId) {
        self.shards[segment.shard.index()].stale.insert(segment.number / BUCKET);
    }

    /// Begins again with a shard that has been restored.
    pub(crate) fn restart(&mut self, shard: ShardId, context: &Context) {
        let retained = context.catalog(shard).retained();
        let audit = &mut self.shards[shard.index()];
        let stale = (retained.start / BUCKET..=retained.end / BUCKET).collect();
        *audit = ShardAudit { stale, listing: audit.listing, ..ShardAudit::default() };
    }

    pub(crate) fn floor_rose(&mut self, shard: ShardId, context: &Context) {
        let floor = context.catalog(shard).floor();
        self.touch(SegmentId { shard, number: floor });
        self.shards[shard.index()].lacking.retain(|&bucket, _| bucket >= floor / BUCKET);
        self.damaged.retain(|fragment| !context.is_expired(fragment.segment));
    }

    pub(crate) fn written(&mut self, fragment: &Fragment, context: &Context) {
        self.damaged.remove(fragment);
        self.touch(fragment.segment);
        let audit = &mut self.shards[fragment.segment.shard.index()];
        let bucket = fragment.segment.number / BUCKET;
        audit.swept = audit.swept.min(bucket);
        if context.own_fragment(fragment.segment) == Some(*fragment)
            && let Some(lacking) = audit.lacking.get_mut(&bucket)
        {
            lacking.retain(|&number| number != fragment.segment.number);
        }
    }

    pub(crate) fn unreadable(&mut self, fragment: Fragment, flaw: Flaw, context: &mut Context) {
        if context.own_fragment(fragment.segment) != Some(fragment) {
            return;
        }
        if flaw == Flaw::Damaged && self.damaged.insert(fragment) {
            tracing::warn!(path = fragment.path(), "a fragment is damaged, and will be rebuilt");
            context.stats.fragments_damaged += 1;
        }
        self.touch(fragment.segment);
    }

    pub(crate) fn tick(&mut self, context: &mut Context) {
        for shard in context.shard_ids() {
            let audit = &mut self.shards[shard.index()];
            let bucket = context.catalog(shard).floor() / BUCKET;
            if audit.swept < bucket {
                audit.swept = bucket;
                context.outbox.run(Work::Sweep { shard, bucket });
            }
            audit.list_from(0, shard, context);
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
        let audit = &mut self.shards[shard.index()];
        audit.listing = false;
        let found = match result {
            Ok(found) => found,
            Err(error) => {
                audit.stale.insert(bucket);
                audit.audited = None;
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
        audit.lacking.remove(&bucket);
        if !lacking.is_empty() {
            audit.lacking.insert(bucket, lacking.iter().map(|it| it.segment.number).collect());
        }
        let obsolete: Vec<_> =
            found.into_iter().map(|(it, _)| it).filter(|it| context.is_obsolete(it)).collect();
        if !obsolete.is_empty() {
            self.damaged.retain(|fragment| !context.is_obsolete(fragment));
            context.outbox.run(Work::Remove(obsolete));
        }
        audit.list_from(bucket + 1, shard, context);
        lacking
    }
}

impl ShardAudit {
    /// Lists the next stale bucket. A pass only goes upward, so a busy bucket waits for a tick.
    fn list_from(&mut self, first: u64, shard: ShardId, context: &mut Context) {
        if self.listing {
            return;
        }
        if let Some(&bucket) = self.stale.range(first..).next() {
            self.stale.remove(&bucket);
            self.listing = true;
            context.outbox.run(Work::List { shard, bucket });
        } else if self.stale.is_empty() {
            self.audited = Some(context.catalog(shard).manifests());
        }
    }
}
