//! How far a node follows the time that the cluster's clocks agree on.
//!
//! One bad time server can put most clocks ahead. A log's time never goes back, and everything expires
//! by it, so a node follows no leap that it cannot account for. Its time runs on from the last that it
//! trusted, by its monotonic clock, until the clocks come back or an operator confirms the leap.
//! Small leaps are followed, but count together against the monotonic clock, as a token bucket. Each
//! restart fills that, so until a person has confirmed the time they age no history.
//!
//! The logs are evidence, so a restart forgets no doubt, and all nodes follow once one leader has.

use std::ops::Range;
use std::time::Duration;

/// The size of the bucket. A running shard logs an entry every hour, so the logs of a restarted node
/// are well within this.
pub(crate) const LEAPS_MAX_MS: u64 = 2 * 60 * 60 * 1000;
/// The bucket regains one part in so many of the time that passes, which is twice NTP's fastest slew.
const DRIFT_PARTS: u64 = 1000;
/// A shorter leap that is not followed needs nobody's word, as the bucket soon regains that much.
const REPORTED_MS: u64 = 60_000;

#[derive(Default)]
pub(crate) struct TrustedTime {
    pub(crate) follows_leaps: bool,
    /// The latest time that is accounted for, less `passed`.
    origin_ms: u64,
    /// For how long the node has run, and for how long its machine has been suspended meanwhile.
    passed_ms: u64,
    suspended_ms: u64,
    /// The origin by the clocks when they were first agreed. Reaching it, as by replaying a log, is no leap.
    first_origin_ms: Option<u64>,
    /// The value of `passed` at which the bucket is full again.
    full_at_ms: u64,
    /// Whether the logs had a time. A node that has applied no entry has nothing to judge by.
    has_logs: bool,
    leap_ms: u64,
    is_confirmed: bool,
    /// A small leap that it has just followed, on nobody's word.
    unmeasured: Option<Range<u64>>,
}

impl TrustedTime {
    /// The time to go by. `awake` is for how long the node has run, without pauses and leaps.
    pub(crate) fn follow(&mut self, agreed_ms: u64, logged_ms: u64, awake: Duration) -> u64 {
        self.passed_ms = awake.as_millis() as u64 + self.suspended_ms;
        self.has_logs = logged_ms > 0;
        if agreed_ms > 0 {
            // If the clocks were ahead at first, that excuses nothing once they have gone back.
            let shown_ms = agreed_ms.saturating_sub(self.passed_ms);
            let first_ms = self.first_origin_ms.unwrap_or(shown_ms);
            self.first_origin_ms = Some(first_ms.min(shown_ms.max(self.origin_ms)));
        }
        // What another leader has followed counts too, or the nodes could take turns.
        self.leap_to(logged_ms);
        let leap_ms = agreed_ms.saturating_sub(self.latest_ms());
        let is_doubted = leap_ms > self.allowance_ms() && self.has_logs && !self.follows_leaps;
        let is_reported = is_doubted && leap_ms >= REPORTED_MS;
        match (self.leap_ms > 0, is_reported) {
            (false, true) => tracing::warn!(leap_ms, "not following a leap of most nodes' clocks"),
            (true, false) => tracing::info!("following the nodes' clocks again"),
            _ => {}
        }
        self.leap_ms = if is_reported { leap_ms } else { 0 };
        if is_doubted {
            return self.latest_ms();
        }
        if self.has_logs {
            if leap_ms >= REPORTED_MS && !self.is_confirmed && !self.follows_leaps {
                self.unmeasured = Some(self.latest_ms()..agreed_ms);
            }
            self.leap_to(agreed_ms);
        }
        // Among a bare majority the slowest clock wins, but the logs may already show a later time.
        agreed_ms.max(logged_ms)
    }

    /// Goes on to this time, and takes what that gains from the bucket. A step that no bucket holds
    /// has had somebody's word.
    fn leap_to(&mut self, time_ms: u64) {
        let from_ms = self.origin_ms.max(self.first_origin_ms.unwrap_or(u64::MAX));
        self.trust(time_ms);
        let gain_ms = self.origin_ms.saturating_sub(from_ms);
        if (1..=LEAPS_MAX_MS).contains(&gain_ms) {
            let full_at_ms = self.full_at_ms.max(self.passed_ms) + gain_ms * DRIFT_PARTS;
            self.full_at_ms = full_at_ms.min(self.passed_ms + LEAPS_MAX_MS * DRIFT_PARTS);
        }
    }

    /// The longest leap that would be followed now.
    fn allowance_ms(&self) -> u64 {
        LEAPS_MAX_MS.saturating_sub(self.full_at_ms.saturating_sub(self.passed_ms) / DRIFT_PARTS)
    }

    /// Takes it that this time has come.
    pub(crate) fn trust(&mut self, time_ms: u64) {
        self.origin_ms = self.origin_ms.max(time_ms.saturating_sub(self.passed_ms));
    }

    /// The same on a person's word, which answers for the leaps so far too.
    pub(crate) fn confirm(&mut self, time_ms: u64) {
        self.trust(time_ms);
        (self.full_at_ms, self.is_confirmed) = (0, true);
    }

    /// The span by which history is not to age, if the last call of [`Self::follow`] leapt over one.
    pub(crate) fn take_unmeasured(&mut self) -> Option<Range<u64>> {
        self.unmeasured.take()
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
        let margin_ms = if self.leap_ms > 0 { 0 } else { self.allowance_ms() };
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

    /// Bug XK1. Either this node leads, or each leap reaches it first in another leader's log.
    #[test]
    fn small_leaps_count_together_until_a_person_confirms_the_time() {
        const STEP_MS: u64 = 89 * 60_000;
        for is_first_logged in [false, true] {
            let (mut time, mut logged_ms) = (running(), START_MS);
            logged_ms += if is_first_logged { STEP_MS } else { 0 };
            for step in 1..=500 {
                logged_ms =
                    time.follow(START_MS + u64::from(step) * STEP_MS, logged_ms, step * SECOND);
            }
            assert_eq!(logged_ms, START_MS + STEP_MS + 499_000);
            assert_eq!(time.leap_ms(), 499 * (STEP_MS - 1000));
            time.confirm(START_MS + 500 * STEP_MS);
            let next_ms = START_MS + 501 * STEP_MS;
            assert_eq!(time.follow(next_ms, logged_ms, 501 * SECOND), next_ms);
        }
    }

    /// Bug XK1. The clocks leap while the node is down, and again once it is up.
    #[test]
    fn the_leaps_that_each_restart_allows_are_all_reported_as_unmeasured() {
        const STEP_MS: u64 = 50 * 60_000;
        let (mut logged_ms, mut unmeasured_ms) = (START_MS, 0);
        for _ in 0..500 {
            let mut time = TrustedTime::default();
            for _ in ["down", "up"] {
                logged_ms = time.follow(logged_ms + STEP_MS, logged_ms, Duration::ZERO);
                unmeasured_ms += time.take_unmeasured().map_or(0, |it| it.end - it.start);
            }
        }
        assert_eq!([logged_ms - START_MS, unmeasured_ms], [1000 * STEP_MS; 2]);
    }

    #[test]
    fn clocks_that_were_ahead_at_the_start_excuse_no_later_leaps() {
        let mut time = TrustedTime::default();
        time.follow(START_MS + 40 * DAY_MS, START_MS, Duration::ZERO);
        for hour in 0..24 {
            let time_ms = time.follow(START_MS + hour * DAY_MS / 24, START_MS, SECOND);
            assert!(time_ms <= START_MS + 1000 + LEAPS_MAX_MS);
        }
    }

    #[test]
    fn neither_a_replayed_log_nor_years_of_drift_use_up_the_allowance() {
        let mut time = TrustedTime::default();
        for hours_ago in (0..48).rev() {
            time.follow(START_MS, START_MS - hours_ago * DAY_MS / 24, Duration::ZERO);
        }
        for day in 0..=1000 {
            let step_ms = if day == 1000 { DAY_MS / 13 } else { 0 };
            let agreed_ms = START_MS + day * (DAY_MS + DAY_MS / 2000) + step_ms;
            let awake = Duration::from_millis(day * DAY_MS);
            assert_eq!(time.follow(agreed_ms, START_MS, awake), agreed_ms);
        }
    }

    #[test]
    fn time_spent_without_a_majority_is_no_leap() {
        let (mut time, day) = (running(), Duration::from_millis(DAY_MS));
        assert_eq!(time.follow(START_MS, START_MS, day), START_MS);
        assert_eq!(time.follow(START_MS + DAY_MS, START_MS, day), START_MS + DAY_MS);
    }
}
