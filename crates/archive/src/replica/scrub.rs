//! Reading every fragment back, slowly, so that damage is found while it can still be repaired.
//!
//! A pass goes round the shards once. The first starts at a place drawn from the seed, so a node
//! that restarts often does not check the same fragments for ever.

use std::time::Duration;

use crate::{
    config::Config,
    context::Context,
    job::Work,
    model::fragment::Fragment,
    model::ids::{SegmentId, ShardId},
    rate_limiter::RateLimiter,
};

/// The first pass waits this long, for the shards to be restored and the node to catch up.
const FIRST_REST: Duration = Duration::from_secs(10);

/// Segments looked at in one go, if this node has no part in them.
const MAX_SKIPPED: usize = 256;

pub(crate) struct Scrub {
    rate_limiter: RateLimiter,
    seed: u64,
    /// None before the first tick.
    rest_until: Option<Duration>,
    /// Shards finished in this pass, and the next segment of the one after them.
    place: (u64, u64),
    reading: bool,
}

impl Scrub {
    pub(crate) fn new(config: &Config, seed: u64) -> Self {
        let rate_limiter = RateLimiter::new(config.scrub_bytes_per_s);
        Self { rate_limiter, seed, rest_until: None, place: (0, 0), reading: false }
    }

    pub(crate) fn checked(&mut self, fragment: &Fragment, context: &mut Context) {
        context.stats.scrubbed_bytes += fragment.width() as u64;
        self.reading = false;
        self.tick(context);
    }

    pub(crate) fn tick(&mut self, context: &mut Context) {
        let now = context.now;
        let resting = now < *self.rest_until.get_or_insert(now + FIRST_REST);
        if resting || self.reading || !self.rate_limiter.allows(now) {
            return;
        }
        if let Some(fragment) = self.next(context) {
            self.reading = true;
            self.rate_limiter.spend(fragment.width() as u64, now);
            context.outbox.run(Work::Scrub(fragment));
        }
    }

    fn next(&mut self, context: &Context) -> Option<Fragment> {
        let shards = context.shards.len() as u64;
        for _ in 0..MAX_SKIPPED {
            let (finished, next) = self.place;
            if finished == shards {
                self.place = (0, 0);
                self.rest_until = Some(context.now + context.config.scrub_rest);
                return None;
            }
            let shard = ShardId::at(((self.seed % shards + finished) % shards) as usize);
            let retained = context.catalog(shard).retained();
            let number = next.max(retained.start);
            self.place =
                if number < retained.end { (finished, number + 1) } else { (finished + 1, 0) };
            if let Some(fragment) = context.own_fragment(SegmentId { shard, number }) {
                return Some(fragment);
            }
        }
        None
    }
}
