//! Slowing a shard's writes for followers that the loss of a region would make it wait for.
//!
//! A majority can commit faster than a region with a thin link takes entries in. That region's backlog
//! then grows, and if another region is lost, nothing is committed until all of it has crossed the link.
//! So once such a backlog is old and still growing, a token bucket holds writes to the rate at which it is taken.
//!
//! A minority must not stop the writes. They are slowed by half at most, and not at all for followers
//! that take nothing, or need a snapshot. See journal/decisions/writes-slow-down-for-a-thin-region.md.

use std::collections::VecDeque;
use std::time::Duration;

use super::Replica;
use crate::context::Context;
use crate::membership::majority;

/// A backlog counts once it is this old, and has grown over as long. Rates are measured over it too.
const SPAN: Duration = Duration::from_secs(15);
/// The bucket's depth, in credit and in debt. A pause for debt is therefore no longer than this.
const BURST: Duration = Duration::from_secs(1);
/// Offsets in the log are known to within this.
const MARK_BYTES: u64 = 32 << 10;

/// Turns an index into the bytes that this replica had applied by then.
#[derive(Default)]
pub(super) struct Offsets {
    end: u64,
    marks: VecDeque<(u64, u64)>,
}

impl Offsets {
    /// Takes an entry, and forgets those up to the log's `base`.
    pub(super) fn push(&mut self, index: u64, bytes: usize, base: u64) {
        self.end += bytes as u64;
        if self.marks.back().is_none_or(|(_, offset)| self.end >= offset + MARK_BYTES) {
            self.marks.push_back((index, self.end));
        }
        while self.marks.get(1).is_some_and(|(index, _)| *index <= base) {
            self.marks.pop_front();
        }
    }

    fn of(&self, index: u64) -> Option<u64> {
        let after = self.marks.partition_point(|(at, _)| *at <= index);
        Some(self.marks[after.checked_sub(1)?].1)
    }
}

#[derive(Default)]
pub(super) struct Throttle {
    /// One for each heartbeat of the last span, the oldest first.
    samples: VecDeque<Sample>,
    bucket: Option<Bucket>,
}

#[derive(Clone, Copy)]
struct Sample {
    at: Duration,
    /// The offsets that the leader and the needed followers had reached.
    written: u64,
    taken: u64,
}

struct Bucket {
    /// Half the rate of writes before they were slowed.
    least_bytes_per_s: f64,
    credit_bytes: f64,
}

impl Throttle {
    pub(super) fn is_closed(&self) -> bool {
        self.bucket.as_ref().is_some_and(|it| it.credit_bytes < 0.0)
    }

    pub(super) fn note_proposed(&mut self, bytes: usize) {
        self.bucket.iter_mut().for_each(|it| it.credit_bytes -= bytes as f64);
    }

    fn review(&mut self, now: Sample) {
        let step = self.samples.back().map_or(Duration::ZERO, |last| now.at - last.at);
        self.samples.push_back(now);
        while self.samples.get(1).is_some_and(|it| it.at + SPAN <= now.at) {
            self.samples.pop_front();
        }
        let old = self.samples[0];
        if now.at < old.at + SPAN || now.taken + MARK_BYTES >= old.written || now.taken <= old.taken
        {
            self.bucket = None;
            return;
        }
        let rate = |bytes: u64| bytes as f64 / (now.at - old.at).as_secs_f64();
        let (written, taken) = (rate(now.written - old.written), rate(now.taken - old.taken));
        if written > taken && self.bucket.is_none() {
            self.bucket = Some(Bucket { least_bytes_per_s: written / 2.0, credit_bytes: 0.0 });
        }
        if let Some(Bucket { least_bytes_per_s, credit_bytes }) = &mut self.bucket {
            let [earned, depth] =
                [step, BURST].map(|time| taken.max(*least_bytes_per_s) * time.as_secs_f64());
            *credit_bytes = (*credit_bytes + earned).clamp(-depth, depth);
        }
    }
}

impl Replica {
    pub(crate) fn is_throttled(&self) -> bool {
        self.leadership.as_ref().is_some_and(|it| it.throttle.is_closed())
    }

    pub(super) fn review_throttle(&mut self, context: &Context) {
        let index = self.index_after_a_regions_loss(context).filter(|it| *it >= self.log().base());
        let Some(throttle) = self.leadership.as_mut().map(|it| &mut it.throttle) else { return };
        let was_slowed = throttle.bucket.is_some();
        match index.and_then(|index| self.offsets.of(index)) {
            Some(taken) => {
                throttle.review(Sample { at: context.awake, written: self.offsets.end, taken });
            }
            None => *throttle = Throttle::default(),
        }
        if throttle.bucket.is_some() != was_slowed {
            let (shard, slowed) = (self.shard.0, !was_slowed);
            tracing::info!(shard, slowed, "the pace of writes has changed, for nodes that lag");
        }
    }

    /// How much of the log a majority would hold, without the region whose loss leaves it least.
    /// A loss that would leave no majority present does not count.
    fn index_after_a_regions_loss(&self, context: &Context) -> Option<u64> {
        let followers = &self.leadership.as_ref()?.followers;
        let matched = |node| match followers.get(&node).filter(|it| it.is_present(context)) {
            Some(follower) => Some(self.node.progress(follower.id)?.matched),
            None => (node == context.config.id).then(|| self.node.last_index()),
        };
        let voters = self.membership.voters.iter().map(|id| id.node());
        let indexes = context.regions.iter().filter_map(|lost| {
            let left = voters.clone().filter(|node| !lost.nodes.contains(node));
            let mut ends = Vec::from_iter(left.filter_map(matched));
            ends.sort_unstable();
            ends.into_iter().nth_back(majority(self.membership.voters.len()) - 1)
        });
        indexes.min()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The percentage of 1 MB/s that is written in the second minute, behind a backlog of 30 s.
    fn percent_written(link_percent: u64) -> u64 {
        let mut throttle = Throttle::default();
        let mut sample = Sample { at: Duration::ZERO, written: 30_000_000, taken: 0 };
        let [first, second] = [(); 2].map(|()| {
            for _ in 0..600 {
                if !throttle.is_closed() {
                    throttle.note_proposed(100_000);
                    sample.written += 100_000;
                }
                sample.at += Duration::from_millis(100);
                sample.taken = sample.written.min(sample.taken + 1000 * link_percent);
                throttle.review(sample);
            }
            sample.written
        });
        (second - first + 300_000) / 600_000
    }

    #[test]
    fn writes_slow_to_a_thin_links_rate_by_half_at_most_and_not_for_a_dead_or_wide_one() {
        assert_eq!([0, 1, 40, 70, 110, 500].map(percent_written), [100, 50, 50, 70, 100, 100]);
    }
}
