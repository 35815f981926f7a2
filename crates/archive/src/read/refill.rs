//! Fetching the segments that a keeper should have and does not.
//!
//! A *pass* goes through the latest hours' segments, newest first, a few at each tick. It fetches
//! one at a time, at half the rate of repairs. A node stands in for another only once that is
//! presumed lost, so a restart causes no traffic between regions.
//!
//! After a loss, a first pass takes only the *orphans*, whose keepers in all regions are lost. Reads of
//! those must often be decoded, while the rest only cross the wide area.

use std::{collections::BinaryHeap, time::Duration};

use bytes::Bytes;

use crate::{
    config::Config,
    context::Context,
    model::ids::{Extent, NodeId, SegmentId},
    rate_limiter::RateLimiter,
    read::fetch::{Fetches, Operation},
    read::keeper::{RegionCache, is_keeper, is_worth_keeping},
};

const SEGMENTS_PER_TICK: usize = 256;

/// The rest between passes, unless something shows that one is needed.
const REST: Duration = Duration::from_secs(60);

pub(crate) struct Refill {
    limiter: RateLimiter,
    /// For each shard, the next segment of the pass, after its time.
    ahead: BinaryHeap<(u64, SegmentId)>,
    /// The size of the segments so far in the pass that are, or should be, here.
    passed_bytes: u64,
    next_pass: Duration,
    /// The nodes that were listed and not presumed lost when the pass began.
    candidates: Vec<NodeId>,
    takes_only_orphans: bool,
    fetching: Option<Extent>,
}

impl Refill {
    pub(crate) fn new(config: &Config) -> Self {
        Self {
            limiter: RateLimiter::new(config.repair_bytes_per_s / 2),
            ahead: BinaryHeap::new(),
            passed_bytes: 0,
            next_pass: Duration::ZERO,
            candidates: Vec::new(),
            takes_only_orphans: false,
            fetching: None,
        }
    }

    /// Begins again from the newest segment.
    pub(crate) fn restart(&mut self) {
        self.ahead.clear();
        self.next_pass = Duration::ZERO;
    }

    pub(crate) fn tick(&mut self, cache: &RegionCache, fetches: &mut Fetches, context: &Context) {
        let nodes = context.node_list.nodes().iter().map(|node| node.id);
        let candidates = Vec::from_iter(nodes.filter(|id| !context.is_presumed_lost(*id)));
        if candidates != self.candidates {
            self.takes_only_orphans = candidates.len() < context.node_list.nodes().len();
            self.candidates = candidates;
            self.restart();
        } else if self.ahead.is_empty() && std::mem::take(&mut self.takes_only_orphans) {
            self.restart();
        }
        if self.ahead.is_empty() && self.next_pass <= context.now {
            (self.passed_bytes, self.next_pass) = (0, context.now + REST);
            for shard in context.shard_ids().filter(|shard| !shard.is_annex()) {
                let number = context.catalog(shard).retained().end;
                self.queue_predecessor(SegmentId { shard, number }, context);
            }
        }
        self.advance(cache, fetches, context);
    }

    /// Takes the end of any fetch. One that failed is tried again in the next pass.
    pub(crate) fn fetched(
        &mut self,
        extent: &Extent,
        bytes: Option<&Bytes>,
        cache: &mut RegionCache,
        context: &mut Context,
    ) {
        let was_wanted = self.fetching.take_if(|it| it == extent).is_some();
        // A rebuild reads a whole segment too.
        let Extent { segment, offset, .. } = *extent;
        let is_missing = || {
            let time_ms = context.catalog(segment.shard).time_ms(segment.number);
            offset == 0
                && !segment.shard.is_annex()
                && time_ms >= Some(context.kept_since_ms)
                && !cache.has(segment)
                && is_own(segment, context)
        };
        if (was_wanted || is_missing())
            && let Some(bytes) = bytes
        {
            context.stats.refilled_bytes += bytes.len() as u64;
            cache.write(extent.segment, bytes, context);
        }
    }

    fn advance(&mut self, cache: &RegionCache, fetches: &mut Fetches, context: &Context) {
        // Free space fluctuates, and what is refilled must not be the next to be evicted.
        let budget_bytes = cache.budget_bytes(context) / 8 * 7;
        for _ in 0..SEGMENTS_PER_TICK {
            if self.fetching.is_some() || !self.limiter.allows(context.now) {
                return;
            }
            let Some((_, segment)) = self.ahead.pop() else { return };
            self.queue_predecessor(segment, context);
            let belongs_here = |_: &_| cache.keeps(segment) || is_own(segment, context);
            let Some(manifest) = context.manifest(segment).filter(belongs_here) else { continue };
            let extent = manifest.content.whole(segment);
            self.passed_bytes += u64::from(extent.length);
            if self.passed_bytes > budget_bytes {
                return self.ahead.clear();
            }
            // One that this node has yet to build will be offered to the cache.
            let is_built = segment.number < context.shards[segment.shard.index()].first_unbuilt();
            let is_due = || !self.takes_only_orphans || self.is_orphan(segment, context);
            if is_built && !cache.has(segment) && is_due() {
                self.limiter.spend(extent.length.into(), context.now);
                self.fetching = Some(extent);
                fetches.want(extent, Operation::Background);
            }
        }
    }

    fn is_orphan(&self, segment: SegmentId, context: &Context) -> bool {
        let first = |node| context.node_list.keepers(node, segment)[0].id;
        context.node_list.one_of_each_region().all(|node| !self.candidates.contains(&first(node)))
    }

    fn queue_predecessor(&mut self, SegmentId { shard, number }: SegmentId, context: &Context) {
        if let Some(number) = number.checked_sub(1)
            && let Some(time_ms) = context.catalog(shard).time_ms(number)
            && time_ms >= context.kept_since_ms
        {
            self.ahead.push((time_ms, SegmentId { shard, number }));
        }
    }
}

fn is_own(segment: SegmentId, context: &Context) -> bool {
    is_worth_keeping(segment, context) && is_keeper(segment, context)
}
