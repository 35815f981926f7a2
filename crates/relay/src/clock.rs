//! This machine's two clocks, checked before the node and the cluster's vote on the time use them.
//!
//! When only a bare majority is alive, the slowest of its wall clocks decides the vote. So a node
//! whose wall clock is behind its own logs, and therefore wrong, votes for an estimate instead: the
//! logs' time plus what has elapsed since. That is still only one vote, and the monotonic clock of a
//! node with a sound wall clock has no part in it.

use std::time::{Duration, Instant};

use hawser_sequencer::Now;

/// Every timer is late by as much as the monotonic clock goes back. Beyond this the node stops.
const SETBACK_MAX: Duration = Duration::from_secs(1);
/// A node wakes more often than this, so a longer step may be a leap, and counts for nothing.
const STEP_MAX: Duration = Duration::from_millis(500);
/// A wall clock that is further than this behind the logs is wrong.
const SKEW_MAX: Duration = Duration::from_secs(1);

/// No timer of this process would fire until the clock had caught up again.
#[derive(Debug, Clone, Copy, thiserror::Error)]
#[error("this machine's monotonic clock went back by {0:.1?}: start the relay again")]
pub struct ClockWentBack(Duration);

pub(crate) struct LocalClock {
    /// The latest reading of the monotonic clock.
    instant: Instant,
    went_back: Option<ClockWentBack>,
    /// The sum of its steps, but for pauses and leaps.
    awake: Duration,
    /// The latest reading of the wall clock.
    wall_ms: u64,
    /// The latest time in the logs, and that time advanced by the steps since.
    logged: Duration,
    estimate: Duration,
}

impl LocalClock {
    pub(crate) fn new(instant: Instant) -> Self {
        let (awake, logged, estimate) = Default::default();
        Self { instant, went_back: None, awake, wall_ms: 0, logged, estimate }
    }

    /// Takes the machine's clocks, and returns an instant that never decreases.
    pub(crate) fn read(&mut self, now: Now) -> Instant {
        let setback = self.instant.saturating_duration_since(now.instant);
        if setback > SETBACK_MAX {
            self.went_back = Some(ClockWentBack(setback));
        }
        let step = now.instant.saturating_duration_since(self.instant);
        self.instant += step;
        if step <= STEP_MAX {
            self.awake += step;
            self.estimate += step;
        }
        self.wall_ms = now.wall_ms;
        self.instant
    }

    pub(crate) fn instant(&self) -> Instant {
        self.instant
    }

    pub(crate) fn wall_ms(&self) -> u64 {
        self.wall_ms
    }

    /// For how long the thread that reads this clock has been running.
    pub(crate) fn awake(&self) -> Duration {
        self.awake
    }

    /// This node's vote on the time as of the last reading, given the logs' latest time.
    pub(crate) fn vote(&mut self, logged_ms: u64) -> Duration {
        let [wall, logged] = [self.wall_ms, logged_ms].map(Duration::from_millis);
        let is_wrong = wall + SKEW_MAX < logged;
        if std::mem::replace(&mut self.logged, logged) != logged {
            // An entry is dated before it commits, so an estimate that restarted from each would stall.
            self.estimate = if is_wrong { self.estimate.max(logged) } else { logged };
        }
        if is_wrong { self.estimate } else { wall }
    }

    /// The low bits of this machine's wall clock, in milliseconds. It is only for measuring latency
    /// between nodes, for which the agreed time is too coarse.
    pub(crate) fn latency_stamp(&self) -> u16 {
        self.wall_ms as u16
    }

    /// Fails if the monotonic clock has gone back by more than a node can tolerate.
    pub(crate) fn check(&self) -> Result<(), ClockWentBack> {
        self.went_back.map_or(Ok(()), Err)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_wall_clock_behind_the_logs_is_replaced_and_no_leap_counts() {
        let (start, ms) = (Instant::now(), Duration::from_millis);
        let mut clock = LocalClock::new(start);
        let mut vote = |elapsed_ms, wall_ms, logged_ms| {
            clock.read(Now { instant: start + ms(elapsed_ms), wall_ms });
            clock.vote(logged_ms).as_millis()
        };
        assert_eq!(vote(0, 50_000, 50_000), 50_000);
        assert_eq!(vote(400, 50_100, 50_000), 50_100);
        assert_eq!(vote(500, 7, 50_000), 50_500);
        assert_eq!(vote(600, 107, 50_450), 50_600);
        assert_eq!(vote(9_000_000, 207, 50_450), 50_600);
        assert_eq!(vote(9_000_100, 307, 50_450), 50_700);
    }
}
