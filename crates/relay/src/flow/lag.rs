//! How long new records wait in a gateway, for its processor or for its budget.
//!
//! One run of records is timed at once: from when it was applied, until as many sessions have been
//! written to as were then in the live lane.

use std::time::{Duration, Instant};

/// A lag below this is within the timeout that devices have anyway.
const NEGLIGIBLE: Duration = Duration::from_millis(100);
/// A lag is advertised until none has come near it for this long.
const HOLD: Duration = Duration::from_secs(2);

/// What devices are told while writes are limited, however short the lag. A link that is so full
/// drops a packet now and then, and each loss would otherwise cost it a dial.
pub const LIMITED_BOUND_MS: u32 = 1024;

/// The wait of live records in one gateway.
#[derive(Debug, Default)]
pub struct Lag {
    /// The advertised bound in milliseconds, and when it was last needed.
    bound: Option<(u32, Instant)>,
    /// When the run was applied, and how many writes are still ahead of its last.
    timed: Option<(Instant, usize)>,
    /// How long the run before it took, unless the lane has emptied since.
    last_pass: Duration,
}

impl Lag {
    /// Notes that records were applied at this time, and that so many sessions now wait to be written to.
    pub fn queued(&mut self, applied: Instant, waiting: usize) {
        self.timed.get_or_insert((applied, waiting));
    }

    /// Takes a round's writes, and says how long the timed run has waited so far.
    pub fn wrote(&mut self, now: Instant, writes: usize, waiting: usize) -> Duration {
        self.bound.take_if(|(_, needed_at)| *needed_at + HOLD <= now);
        if waiting == 0 {
            self.last_pass = Duration::ZERO;
        }
        let Some((applied, ahead)) = self.timed else { return Duration::ZERO };
        let ahead = ahead.saturating_sub(writes).min(waiting);
        self.timed = (ahead > 0).then_some((applied, ahead));
        let lag = now.saturating_duration_since(applied);
        if ahead == 0 && waiting > 0 {
            self.last_pass = lag;
        }
        let bound_ms = (2 * lag.as_millis().min(1 << 20) as u32).next_power_of_two();
        if lag >= NEGLIGIBLE && bound_ms >= self.bound_ms() {
            self.bound = Some((bound_ms, now));
        }
        lag
    }

    /// How long records wait in a lane that never empties. The timed run shows that only as it ends.
    pub fn standing(&self) -> Duration {
        self.last_pass
    }

    /// Whether the timed run has still to be written to some device.
    pub fn is_timing(&self) -> bool {
        self.timed.is_some()
    }

    /// How much longer than usual devices should wait for anything. It changes rarely.
    pub fn bound_ms(&self) -> u32 {
        self.bound.map_or(0, |(bound_ms, _)| bound_ms)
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

    #[test]
    fn the_bound_rises_at_once_and_falls_when_it_has_not_been_needed_for_a_while() {
        let (start, mut lag) = (Instant::now(), Lag::default());
        let bounds_ms = [(1000, 50), (2000, 300), (3000, 110), (4100, 110), (7000, 5)].map(
            |(at_ms, lag_ms)| {
                lag.queued(start + Duration::from_millis(at_ms - lag_ms), 1);
                lag.wrote(start + Duration::from_millis(at_ms), 1, 0);
                lag.bound_ms()
            },
        );
        assert_eq!(bounds_ms, [0, 1024, 1024, 256, 0]);
    }
}
