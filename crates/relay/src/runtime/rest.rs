//! The least time between rounds of the node's, the consensus and the gateways' threads.
//!
//! A round has a fixed cost, which a rest spreads over more work, but a message waits for several
//! rests. So a relay rests only if its pulse is long, or its node has much mail.
//! See journal/decisions/only-busy-relays-rest.md.

use std::time::{Duration, Instant};

/// On a pulse this short, waits matter more than wake-ups.
const BRISK: Duration = Duration::from_millis(5);
/// The rest of a busy node, which is one that gets this much mail in that time.
const BUSY_REST: Duration = Duration::from_millis(1);
const BUSY_MAIL: f64 = 8.0;
/// How long mail is counted for.
const WINDOW: Duration = Duration::from_millis(250);

pub(super) struct Rest {
    most: Duration,
    since: Instant,
    mail: usize,
    is_busy: bool,
}

impl Rest {
    pub(super) fn new(now: Instant, most: Duration) -> Self {
        Self { most, since: now, mail: 0, is_busy: false }
    }

    pub(super) fn count_mail(&mut self, now: Instant, mail: usize) {
        self.mail += mail;
        if now >= self.since + WINDOW {
            let rests = (now - self.since).div_duration_f64(BUSY_REST);
            self.is_busy = self.mail as f64 >= BUSY_MAIL * rests;
            (self.since, self.mail) = (now, 0);
        }
    }

    pub(super) fn duration(&self, pulse: Duration) -> Duration {
        let least = if self.is_busy { BUSY_REST } else { Duration::ZERO };
        (pulse.saturating_sub(BRISK) / 5).max(least).min(self.most)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn on_a_short_pulse_a_node_rests_only_while_it_is_busy_and_as_long_as_it_may() {
        for (most_us, busy_us) in [(5000, 1000), (300, 300), (0, 0)] {
            let mut now = Instant::now();
            let mut rest = Rest::new(now, Duration::from_micros(most_us));
            let rests_us = [1, 25, 1].map(|mail_per_ms| {
                for _ in 0..1000 {
                    now += Duration::from_millis(1);
                    rest.count_mail(now, mail_per_ms);
                }
                rest.duration(BRISK).as_micros()
            });
            assert_eq!(rests_us, [0, busy_us, 0]);
            assert_eq!(rest.duration(2 * BRISK).as_micros(), busy_us);
        }
    }
}
