//! Histograms of the time that messages spend in each stage of their way through the cluster.

use std::time::{Duration, Instant};

/// The upper bound of each bucket but the last, in microseconds.
pub const BOUNDS_US: [u64; 15] = [
    500, 1000, 2000, 5000, 10_000, 20_000, 50_000, 100_000, 200_000, 500_000, 1_000_000, 2_000_000,
    5_000_000, 10_000_000, 20_000_000,
];

/// One stage. Each is sampled where that is cheap, so their counts differ.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Stage {
    /// From a gateway's passing a request on until its node takes it. The oldest of each round is sampled.
    Request,
    /// From a message's first node to the shard's leader, if that is another. It relies on their clocks.
    Forward,
    /// Waiting for the leader's next batch. The oldest entry of each batch is sampled.
    Batch,
    /// From a batch's append until the leader applies it.
    Quorum,
    /// The node's round that applies some records, until gateways have them.
    Apply,
    /// From the start of that round until a gateway has written to the last device that was waiting.
    Gateway,
    /// Waiting for room in a device's socket. Only writes that had to wait are sampled.
    Socket,
}

impl Stage {
    /// Every stage, in a message's order.
    pub const ALL: [Self; 7] = [
        Self::Request,
        Self::Forward,
        Self::Batch,
        Self::Quorum,
        Self::Apply,
        Self::Gateway,
        Self::Socket,
    ];

    /// Its name in metrics.
    pub fn name(self) -> &'static str {
        ["request", "forward", "batch", "quorum", "apply", "gateway", "socket"][self as usize]
    }
}

/// The samples of one stage.
#[derive(Debug, Clone, Copy, Default)]
pub struct Histogram {
    /// How many fell in each bucket of [`BOUNDS_US`], and beyond them all.
    pub counts: [u64; BOUNDS_US.len() + 1],
    /// Their total.
    pub sum: Duration,
}

/// A histogram for each stage.
#[derive(Debug, Clone, Copy, Default)]
pub struct Latencies([Histogram; Stage::ALL.len()]);

impl Latencies {
    /// Adds a sample.
    pub fn record(&mut self, stage: Stage, time: Duration) {
        let histogram = &mut self.0[stage as usize];
        histogram.counts[BOUNDS_US.partition_point(|us| u128::from(*us) < time.as_micros())] += 1;
        histogram.sum = histogram.sum.saturating_add(time);
    }

    /// The samples of one stage.
    pub fn of(&self, stage: Stage) -> &Histogram {
        &self.0[stage as usize]
    }
}

/// The longest of the times noted in the last one or two [`SPAN`](Self::SPAN)s.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct RecentWorst([Option<(Instant, Duration)>; 2]);

impl RecentWorst {
    const SPAN: Duration = Duration::from_secs(5);

    pub(crate) fn note(&mut self, now: Instant, time: Duration) {
        match &mut self.0[0] {
            Some((since, worst)) if now < *since + Self::SPAN => *worst = time.max(*worst),
            latest => self.0 = [Some((now, time)), *latest],
        }
    }

    pub(crate) fn get(&self, now: Instant) -> Duration {
        let recent = self.0.iter().flatten().filter(|(since, _)| now < *since + 2 * Self::SPAN);
        recent.map(|(_, worst)| *worst).max().unwrap_or_default()
    }
}
