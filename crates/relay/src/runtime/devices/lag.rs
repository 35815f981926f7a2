//! How long new records wait in a gateway, for its processor or for its allowance.
//!
//! One run of records is timed at once: from when it was applied, until as many sessions have been
//! written to as were then in the live lane.

use std::time::{Duration, Instant};

#[derive(Default)]
pub(super) struct Lag {
    /// When the run was applied, and how many writes are still ahead of its last.
    timed: Option<(Instant, usize)>,
}

impl Lag {
    pub(super) fn queued(&mut self, applied: Instant, waiting: usize) {
        self.timed.get_or_insert((applied, waiting));
    }

    /// Takes a round's writes, and says how long the timed run has waited so far.
    pub(super) fn wrote(&mut self, now: Instant, writes: usize, waiting: usize) -> Duration {
        let Some((applied, ahead)) = self.timed else { return Duration::ZERO };
        let ahead = ahead.saturating_sub(writes).min(waiting);
        self.timed = (ahead > 0).then_some((applied, ahead));
        now.saturating_duration_since(applied)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lane_that_never_empties_has_the_lag_of_one_pass_through_it() {
        let (start, mut lag) = (Instant::now(), Lag::default());
        let lags_ms = [0, 1, 2, 3, 4].map(|round| {
            let now = start + Duration::from_millis(10 * round);
            lag.queued(now, 300);
            lag.wrote(now, 100, 200).as_millis()
        });
        assert_eq!(lags_ms, [0, 10, 20, 0, 10]);
    }
}
