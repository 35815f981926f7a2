//! How much of a shard's commit time no smaller window would cure.
//!
//! A starved machine, or a link that is full of other traffic, makes every commit late. A window that
//! took that for its own queue would shut. So the least lateness of the last two periods is allowed
//! for. Lest that include a standing queue, a period may begin with a *probe*, for which the window is
//! narrowed, as in BBR's ProbeRTT. Periods go by the cluster's time, so that leaders which share a
//! bottleneck drain it together.

use std::time::Duration;

const PERIOD_MS: u64 = 2000;
/// A probe for any more would take up too much of its period.
const MOST: Duration = Duration::from_secs(1);
const GROWTH: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct Lag {
    time_ms: u64,
    /// Of this period, and of the last that had any commits.
    least: [Option<Duration>; 2],
    /// What it was when it last called for a probe, or any less that it has been since.
    probed: Duration,
    has_grown: bool,
}

impl Lag {
    pub(super) fn set_time(&mut self, time_ms: u64) {
        if time_ms / PERIOD_MS != self.time_ms / PERIOD_MS {
            self.least = [None, self.least[0].or(self.least[1])];
            self.has_grown = self.get() > self.probed + GROWTH;
            self.probed = if self.has_grown { self.get() } else { self.probed.min(self.get()) };
        }
        self.time_ms = time_ms;
    }

    /// A commit took this much longer than distances and disks explain.
    pub(super) fn note(&mut self, lateness: Duration) {
        self.least[0] = Some(self.least[0].map_or(lateness, |it| it.min(lateness)));
    }

    pub(super) fn get(&self) -> Duration {
        self.least.into_iter().flatten().min().unwrap_or_default().min(MOST)
    }

    /// Whether it had grown when this period began, as under a slight overload that makes no commit late.
    pub(super) fn has_grown(&self) -> bool {
        self.has_grown
    }

    /// Whether a probe of this length would be under way.
    pub(super) fn is_probing(&self, length: Duration) -> bool {
        Duration::from_millis(self.time_ms % PERIOD_MS) < length
    }
}
