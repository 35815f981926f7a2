//! How long frames wait for a processor after reaching their phone.
//!
//! A real phone would start on a frame at once, so this much of every delivery's wait is the load
//! generator's doing.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

const BUCKET: Duration = Duration::from_micros(250);
/// The last takes all that is longer.
const BUCKETS: usize = 40_000;

pub(crate) struct Lag(Vec<AtomicU64>);

impl Lag {
    pub(crate) fn new() -> Self {
        Self((0..BUCKETS).map(|_| 0.into()).collect())
    }

    pub(crate) fn record(&self, lag: Duration) {
        self.0[(lag.div_duration_f64(BUCKET) as usize).min(BUCKETS - 1)].fetch_add(1, Relaxed);
    }

    /// Rounded up to the end of its bucket.
    pub(crate) fn p99(&self) -> Duration {
        let counts = self.0.iter().map(|count| count.load(Relaxed));
        let (rank, mut seen) = ((counts.clone().sum::<u64>() * 99).div_ceil(100), 0);
        let last = counts.into_iter().position(|count| {
            seen += count;
            seen >= rank
        });
        BUCKET * last.map_or(0, |last| last as u32 + 1)
    }
}
