//! Mergeable histograms of waits.
//!
//! Buckets are log-linear in microseconds. A percentile is the upper edge of the bucket that holds
//! the nearest rank, so it errs high, by at most one part in 2^`bits` of the wait or of 16 ms,
//! whichever is more. The maximum is exact.

use hawser_workload::Time;
use serde::{Deserialize, Serialize};

/// How a wait that never ended is written.
pub(crate) const FOREVER_MS: f64 = 1e99;

/// Below 2^this µs, about 16 ms, buckets get no narrower. Excess crosses zero, and buckets of a
/// microsecond there would be most of a part's summary.
const LINEAR_BITS: u32 = 14;

/// A length of time in microseconds, which may be negative or endless.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Wait(pub(crate) i64);

impl Wait {
    const FOREVER: Self = Self(i64::MAX);

    /// Endless if `to` is [`Time::NEVER`].
    pub(crate) fn between(from: Time, to: Time) -> Self {
        if to == Time::NEVER { Self::FOREVER } else { Self(to.0.saturating_sub(from.0) / 1000) }
    }

    pub(crate) fn ms(self) -> f64 {
        if self == Self::FOREVER { FOREVER_MS } else { self.0 as f64 / 1e3 }
    }
}

impl From<std::time::Duration> for Wait {
    fn from(duration: std::time::Duration) -> Self {
        Self(duration.as_micros() as i64)
    }
}

/// Some waits, in milliseconds. One that never ended is `1e99`; with no waits, all are 0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Spread {
    /// How many.
    pub n: u64,
    /// The median.
    pub p50: f64,
    /// The 99th percentile.
    pub p99: f64,
    /// The longest.
    pub max: f64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Histogram {
    bits: u32,
    /// The bucket that `counts` starts at.
    first: i64,
    counts: Vec<u64>,
    endless: u64,
    longest: i64,
}

impl Default for Histogram {
    /// True to a thousandth.
    fn default() -> Self {
        Self::new(10)
    }
}

impl Histogram {
    pub(crate) fn new(bits: u32) -> Self {
        Self { bits, first: 0, counts: Vec::new(), endless: 0, longest: i64::MIN }
    }

    pub(crate) fn record(&mut self, wait: Wait) {
        if wait == Wait::FOREVER {
            self.endless += 1;
        } else {
            self.longest = self.longest.max(wait.0);
            self.add(wait.0, 1);
        }
    }

    /// Adds `other`'s waits. The result is as coarse as the coarser of the two.
    pub(crate) fn merge(&mut self, other: &Self) {
        self.coarsen(other.bits);
        other.buckets().for_each(|(edge, count)| self.add(edge, count));
        self.endless += other.endless;
        self.longest = self.longest.max(other.longest);
    }

    /// Gives up precision to save space.
    pub(crate) fn coarsen(&mut self, bits: u32) {
        if bits < self.bits {
            let fine = std::mem::replace(self, Self::new(bits));
            self.merge(&fine);
        }
    }

    pub(crate) fn spread(&self) -> Spread {
        let n = self.counts.iter().sum::<u64>() + self.endless;
        if n == 0 {
            return Spread::default();
        }
        let percentile = |percent: u64| {
            let (rank, mut seen) = ((n * percent).div_ceil(100), 0);
            let bucket = self.buckets().find(|&(_, count)| {
                seen += count;
                seen >= rank
            });
            bucket.map_or(Wait::FOREVER, |(edge, _)| Wait(edge.min(self.longest))).ms()
        };
        Spread { n, p50: percentile(50), p99: percentile(99), max: percentile(100) }
    }

    fn add(&mut self, micros: i64, count: u64) {
        let bucket = self.bucket(micros);
        if self.counts.is_empty() {
            self.first = bucket;
        } else if bucket < self.first {
            self.counts.splice(..0, std::iter::repeat_n(0, (self.first - bucket) as usize));
            self.first = bucket;
        }
        let index = (bucket - self.first) as usize;
        if index >= self.counts.len() {
            self.counts.resize(index + 1, 0);
        }
        self.counts[index] += count;
    }

    /// Each bucket that is not empty: its upper edge and its count.
    fn buckets(&self) -> impl Iterator<Item = (i64, u64)> {
        let counted = (self.first..).zip(&self.counts).filter(|&(_, &count)| count > 0);
        counted.map(|(bucket, &count)| (self.upper_edge(bucket), count))
    }

    /// Each doubling of the wait has 2^`bits` buckets. Negative waits mirror the rest.
    fn bucket(&self, micros: i64) -> i64 {
        let size = micros.saturating_abs();
        let shift = (size | 1).ilog2().max(LINEAR_BITS) - self.bits;
        let doublings = i64::from(shift + self.bits - LINEAR_BITS);
        let bucket = (doublings << self.bits) + (size >> shift);
        if micros < 0 { -1 - bucket } else { bucket }
    }

    fn upper_edge(&self, bucket: i64) -> i64 {
        let lower_edge = |bucket: i64| {
            let doublings = ((bucket >> self.bits) - 1).max(0);
            (bucket - (doublings << self.bits)) << (doublings + i64::from(LINEAR_BITS - self.bits))
        };
        if bucket < 0 { -lower_edge(-1 - bucket).max(1) } else { lower_edge(bucket + 1) - 1 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn percentiles_are_nearest_rank_and_err_slightly_high() {
        let waits: Vec<i64> = (-300..700).map(|i| i * i * i).collect();
        let (mut even, mut odd) = (Histogram::default(), Histogram::default());
        for pair in waits.chunks(2).rev() {
            even.record(Wait(pair[0]));
            odd.record(Wait(pair[1]));
        }
        for bits in [10, 7, 3] {
            let mut all = even.clone();
            odd.coarsen(bits);
            all.merge(&odd);
            let spread = all.spread();
            assert_eq!((spread.n, spread.max), (1000, Wait(waits[999]).ms()));
            for (reported, exact) in [(spread.p50, waits[499]), (spread.p99, waits[989])] {
                let error = reported / Wait(exact).ms() - 1.0;
                assert!((0.0..=0.5f64.powi(bits as i32)).contains(&error), "{bits}: {error}");
            }
        }
    }

    #[test]
    fn every_wait_lies_in_its_bucket() {
        for histogram in [3, 7, 10].map(Histogram::new) {
            for micros in (-70_000..70_000).chain([1 << 40, -(1 << 40)]) {
                let bucket = histogram.bucket(micros);
                assert!(histogram.upper_edge(bucket - 1) < micros, "{micros}");
                assert!(micros <= histogram.upper_edge(bucket), "{micros}");
            }
        }
    }

    #[test]
    fn an_endless_wait_counts_against_its_rank() {
        let mut histogram = Histogram::default();
        (0..99).for_each(|_| histogram.record(Wait(5000)));
        histogram.record(Wait::FOREVER);
        assert_eq!(histogram.spread(), Spread { n: 100, p50: 5.0, p99: 5.0, max: 1e99 });
        histogram.record(Wait::FOREVER);
        assert_eq!(histogram.spread().p99, 1e99);
    }
}
