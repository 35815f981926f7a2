//! Reading fragments back before a process that has just started vouches for them.
//!
//! Reading all of a large disk would keep every restart waiting for an hour. So this reads an even
//! sample, which on a small disk is everything, and reads everything only if the disk shows damage.

use std::{collections::BTreeSet, ops::Range};

use crate::{
    context::Context,
    job::Work,
    model::fragment::Fragment,
    model::ids::{SegmentId, ShardId},
    replica::local_inventory::LocalInventory,
};

/// A sample has about this many fragments and bytes at most.
const SAMPLE: u64 = 256;
const SAMPLE_BYTES: u64 = 128 << 20;

/// Fragments being read at once.
const MAX_READING: usize = 8;

/// Segments looked at in one go, if this node has nothing of them.
const MAX_SKIPPED: usize = 4096;

pub(crate) struct StartupScrub {
    /// For each shard.
    segments: Vec<Range<u64>>,
    /// The next segment: its shard's index, and how far it is into that shard's range.
    place: (usize, u64),
    stride: u64,
    reading: BTreeSet<Fragment>,
}

impl StartupScrub {
    pub(crate) fn new(segments: Vec<Range<u64>>, context: &Context) -> Self {
        let fragment_bytes = |shard| {
            let catalog = context.catalog(shard);
            let needed = catalog.layouts().map(|layout| layout.needed).max();
            catalog.stored_bytes() / u64::from(needed.unwrap_or(1))
        };
        let bytes: u64 = context.shard_ids().map(fragment_bytes).sum();
        let count: u64 = segments.iter().map(|it| it.end - it.start).sum();
        let stride = count.div_ceil(SAMPLE).max(bytes.div_ceil(SAMPLE_BYTES)).max(1);
        let place = (0, context.stamp().process % stride);
        Self { segments, place, stride, reading: BTreeSet::new() }
    }

    /// Returns whether it was this that had asked for the fragment to be read.
    pub(crate) fn checked(&mut self, fragment: &Fragment) -> bool {
        self.reading.remove(fragment)
    }

    /// Begins more reads. Returns whether all are over.
    pub(crate) fn advance(
        &mut self,
        local_inventory: &LocalInventory,
        context: &mut Context,
    ) -> bool {
        let is_damaged = context.stats.fragments_damaged > 0 || context.config.is_disk_suspect;
        if self.stride > 1 && is_damaged {
            tracing::warn!("the disk is damaged, so all of it is read before this node is ready");
            (self.stride, self.place) = (1, (0, 0));
        }
        for _ in 0..MAX_SKIPPED {
            let (index, offset) = self.place;
            let Some(range) = self.segments.get(index) else { return self.reading.is_empty() };
            if self.reading.len() == MAX_READING {
                break;
            }
            let segment = SegmentId { shard: ShardId::at(index), number: range.start + offset };
            if let Some(beyond) = segment.number.checked_sub(range.end) {
                self.place = (index + 1, beyond);
                continue;
            }
            self.place.1 += self.stride;
            if let Some(fragment) = context.own_fragment(segment)
                && !local_inventory.lacks(segment)
                && self.reading.insert(fragment)
            {
                context.outbox.run(Work::Scrub(fragment));
            }
        }
        false
    }
}
