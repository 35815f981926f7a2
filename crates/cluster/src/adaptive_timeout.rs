//! A longer timeout on a cluster that is starved, of processors or of bandwidth.
//!
//! Elections and shed devices only add to an overload. So while this node keeps waking late, or
//! most of its peers keep answering late, its timeouts stretch. One long pause, or a few slow
//! peers, change them little.

use std::time::Duration;

/// The most by which one heartbeat's evidence raises the estimate, and the most that it can be.
const MAX_STEP: Duration = Duration::from_millis(200);
const MAX_DELAY: Duration = Duration::from_secs(1);

pub(crate) struct AdaptiveTimeout {
    configured: Duration,
    /// How late things have been running.
    delay: Duration,
}

impl AdaptiveTimeout {
    pub(crate) fn new(election_timeout: Duration) -> Self {
        Self { configured: election_timeout, delay: Duration::ZERO }
    }

    /// Takes one heartbeat's evidence, and gives the election timeout to go by. `echo` is the
    /// median time that peers took to echo our clock.
    pub(crate) fn observe(&mut self, woke_late: Duration, echo: Duration) -> Duration {
        // The configured timeout already allows for this much.
        let own = woke_late.saturating_sub(self.configured / 4);
        let observed = own.max(echo.saturating_sub(self.configured));
        self.delay = observed.min(self.delay + MAX_STEP).max(self.delay * 49 / 50).min(MAX_DELAY);
        self.configured + 2 * self.delay
    }
}
