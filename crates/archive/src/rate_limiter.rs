//! A limit on the rate of background work.

use std::time::Duration;

/// However small a piece of work is, it costs this many bytes, for its seeks and round trips.
const LEAST_COST: u64 = 64 << 10;

/// Time unused can be made up for this long.
const BURST: Duration = Duration::from_millis(200);

pub(crate) struct RateLimiter {
    bytes_per_s: u64,
    /// When the work done so far is paid for.
    paid_at: Duration,
}

impl RateLimiter {
    pub(crate) fn new(bytes_per_s: u64) -> Self {
        Self { bytes_per_s, paid_at: Duration::ZERO }
    }

    pub(crate) fn allows(&self, now: Duration) -> bool {
        self.bytes_per_s > 0 && self.paid_at <= now
    }

    /// Call only when [`Self::allows`].
    pub(crate) fn spend(&mut self, bytes: u64, now: Duration) {
        let cost = Duration::from_micros(bytes.max(LEAST_COST) * 1_000_000 / self.bytes_per_s);
        self.paid_at = self.paid_at.max(now.saturating_sub(BURST)) + cost;
    }
}
