//! The delay-based congestion window that all of a node's transfers share, in bytes on the wire.
//!
//! Each answer moves it by up to its own size: up if it queued for less than a target, and down if
//! for more. So the window settles at the rate of the bottleneck times the round trip and the target,
//! and one slow holder among many does not shut it. The rule is that of Swift (Kumar et al., 2020).

use std::time::Duration;

/// The queueing to aim at, in links and disks together. It is well above a busy machine's noise.
const TARGET: Duration = Duration::from_millis(200);
/// What a node that has been idle begins with at least. A thin link carries it within a heartbeat or two.
const INITIAL_BYTES: usize = 128 << 10;
const LEAST_BYTES: usize = 32 << 10;
/// The additive increase in a round trip, by which readers come to share a bottleneck evenly.
const STEP_BYTES: f64 = 8192.0;

pub(super) struct Window {
    bytes: usize,
    most_bytes: usize,
    /// Whether the last answer came late.
    is_late: bool,
}

impl Window {
    pub(super) fn new(most_bytes: usize) -> Self {
        let most_bytes = most_bytes.max(1);
        Self { bytes: INITIAL_BYTES.min(most_bytes), most_bytes, is_late: false }
    }

    pub(super) fn bytes(&self) -> usize {
        self.bytes
    }

    /// What reads may have in flight however late answers are: enough for this rate, at twice the target.
    pub(super) fn least_bytes(&self, bytes_per_s: f64) -> usize {
        let bytes = 2.0 * TARGET.as_secs_f64() * bytes_per_s;
        LEAST_BYTES.max(bytes as usize).min(self.most_bytes)
    }

    /// Forgets a crowd that has gone.
    pub(super) fn reopen(&mut self) {
        self.bytes = self.bytes.max(INITIAL_BYTES.min(self.most_bytes));
    }

    /// Takes an answer that spent `queued` beyond its holder's least round trip. It grows only if
    /// it `was_limiting` when the request left.
    pub(super) fn answered(
        &mut self,
        bytes: usize,
        [base, queued]: [Duration; 2],
        was_limiting: bool,
    ) {
        let error = TARGET.as_secs_f64() - queued.as_secs_f64();
        let share = match queued < TARGET / 4 && !self.is_late {
            true => 1.0,
            false => error / (base + queued + TARGET).as_secs_f64(),
        };
        self.is_late = queued > TARGET;
        let share = share + STEP_BYTES / self.bytes.max(bytes) as f64;
        if share < 0.0 || was_limiting {
            let bytes = self.bytes as f64 + bytes as f64 * share.min(1.0);
            self.bytes = (bytes as usize).max(LEAST_BYTES).min(self.most_bytes);
        }
    }
}
