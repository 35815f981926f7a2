//! How far a node follows the time that the cluster's clocks agree on.
//!
//! One bad time server can put most clocks ahead. A log's time never goes back, and everything expires
//! by it, so a node follows no leap that it cannot account for. Its time runs on from the last that it
//! trusted, by its monotonic clock, until the clocks come back or an operator confirms the leap.
//!
//! The logs are evidence, so a restart forgets nothing, and all nodes follow once one leader has.

use std::time::Duration;

/// A running shard logs an entry every hour, so the logs of a restarted node are well within this.
const LEAP_MAX_MS: u64 = 2 * 60 * 60 * 1000;

#[derive(Default)]
pub(crate) struct TrustedTime {
    pub(crate) follows_leaps: bool,
    /// The latest time that is accounted for, less `passed`.
    origin_ms: u64,
    /// For how long the node has run, and for how long its machine has been suspended meanwhile.
    passed_ms: u64,
    suspended_ms: u64,
    /// Whether the logs had a time. A node that has applied no entry has nothing to judge by.
    has_logs: bool,
    leap_ms: u64,
}

impl TrustedTime {
    /// The time to go by. `awake` is for how long the node has run, without pauses and leaps.
    pub(crate) fn follow(&mut self, agreed_ms: u64, logged_ms: u64, awake: Duration) -> u64 {
        self.passed_ms = awake.as_millis() as u64 + self.suspended_ms;
        self.has_logs = logged_ms > 0;
        self.trust(logged_ms);
        let leap_ms = agreed_ms.saturating_sub(self.latest_ms());
        let is_doubted = leap_ms > LEAP_MAX_MS && self.has_logs && !self.follows_leaps;
        match (self.leap_ms > 0, is_doubted) {
            (false, true) => tracing::warn!(leap_ms, "not following a leap of most nodes' clocks"),
            (true, false) => tracing::info!("following the nodes' clocks again"),
            _ => {}
        }
        self.leap_ms = if is_doubted { leap_ms } else { 0 };
        if is_doubted {
            return self.latest_ms();
        }
        if self.has_logs {
            self.trust(agreed_ms);
        }
        // Among a bare majority the slowest clock wins, but the logs may already show a later time.
        agreed_ms.max(logged_ms)
    }

    /// Takes it that this time has come.
    pub(crate) fn trust(&mut self, time_ms: u64) {
        self.origin_ms = self.origin_ms.max(time_ms.saturating_sub(self.passed_ms));
    }

    /// The machine has been suspended for so long since the node started. No time server changes that.
    pub(crate) fn set_suspended(&mut self, suspended: Duration) {
        self.suspended_ms = self.suspended_ms.max(suspended.as_millis() as u64);
    }

    /// How far the agreed time is ahead, if it is not followed. Otherwise zero.
    pub(crate) fn leap_ms(&self) -> u64 {
        self.leap_ms
    }

    /// The latest time that the node would go by now, if it can tell.
    pub(crate) fn limit(&self) -> Option<Duration> {
        let margin_ms = if self.leap_ms > 0 { 0 } else { LEAP_MAX_MS };
        match self.follows_leaps {
            true => Some(Duration::MAX),
            false => self.has_logs.then(|| Duration::from_millis(self.latest_ms() + margin_ms)),
        }
    }

    fn latest_ms(&self) -> u64 {
        self.origin_ms + self.passed_ms
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DAY_MS: u64 = 86_400_000;
    const START_MS: u64 = 20_000 * DAY_MS;
    const SECOND: Duration = Duration::from_secs(1);

    fn running() -> TrustedTime {
        let mut time = TrustedTime::default();
        assert_eq!(time.follow(START_MS, START_MS - 5, Duration::ZERO), START_MS);
        time
    }

    #[test]
    fn time_runs_on_through_a_leap_and_follows_the_clocks_once_they_are_back() {
        let mut time = running();
        assert_eq!(time.follow(START_MS + DAY_MS, START_MS, SECOND), START_MS + 1000);
        assert_eq!(time.leap_ms(), DAY_MS - 1000);
        assert_eq!(time.follow(START_MS + 1900, START_MS, 2 * SECOND), START_MS + 1900);
        assert_eq!(time.leap_ms(), 0);
    }

    #[test]
    fn what_the_clocks_showed_before_the_logs_were_read_is_not_trusted() {
        let mut time = TrustedTime::default();
        time.follow(START_MS + DAY_MS, 0, Duration::ZERO);
        assert_eq!(time.limit(), None);
        assert_eq!(time.follow(START_MS + DAY_MS, START_MS, SECOND), START_MS);
    }

    #[test]
    fn a_leap_is_followed_once_anything_accounts_for_it() {
        let later_ms = START_MS + DAY_MS;
        let reasons: [fn(&mut TrustedTime); 3] = [
            |it| it.trust(START_MS + DAY_MS),
            |it| it.set_suspended(Duration::from_millis(DAY_MS)),
            |it| _ = it.follow(0, START_MS + DAY_MS, Duration::ZERO),
        ];
        for reason in reasons {
            let mut time = running();
            reason(&mut time);
            // The nodes take a moment to agree on it.
            time.follow(START_MS, START_MS, Duration::ZERO);
            assert_eq!(time.follow(later_ms, START_MS, SECOND), later_ms);
        }
    }

    #[test]
    fn time_spent_without_a_majority_is_no_leap() {
        let (mut time, day) = (running(), Duration::from_millis(DAY_MS));
        assert_eq!(time.follow(START_MS, START_MS, day), START_MS);
        assert_eq!(time.follow(START_MS + DAY_MS, START_MS, day), START_MS + DAY_MS);
    }
}
