//! The queueing delay on the way to devices and back, from pings to a sample of them.
//!
//! Every write over TCP draws an acknowledgement. If those fill a way in that queues fairly, they
//! wait for seconds while peers' heartbeats pass at once, so only devices can show that queue.

use std::time::{Duration, Instant};

/// One connection in this many is probed.
pub const SAMPLE: usize = 64;
/// The least time between a connection's pings.
const INTERVAL: Duration = Duration::from_millis(250);
/// How long an answer counts for.
const FRESH: Duration = Duration::from_secs(1);
/// Fewer connections than this say more about their own links than about the node's.
const QUORUM: usize = 8;

/// One connection's round trips.
#[derive(Debug, Default)]
pub struct Probe {
    /// When the ping that is unanswered went.
    sent: Option<Instant>,
    /// When the last answer came, and how long it took.
    last: Option<(Instant, Duration)>,
    least: Option<Duration>,
}

impl Probe {
    /// Whether a ping should go with a write that is being made anyway.
    pub fn should_ping(&mut self, now: Instant) -> bool {
        let is_due = self.sent.is_none() && self.last.is_none_or(|(at, _)| at + INTERVAL <= now);
        if is_due {
            self.sent = Some(now);
        }
        is_due
    }

    /// Takes a pong.
    pub fn answered(&mut self, now: Instant) {
        let Some(sent) = self.sent.take() else { return };
        let trip = now.saturating_duration_since(sent);
        self.last = Some((now, trip));
        self.least = Some(self.least.map_or(trip, |least| least.min(trip)));
    }

    /// How much longer a round trip now takes than it has at best.
    pub fn delay(&self, now: Instant) -> Option<Duration> {
        let last = self.last.filter(|(at, _)| now < *at + FRESH).map(|(_, trip)| trip);
        let waiting = self.sent.map(|at| now.saturating_duration_since(at));
        Some(last.max(waiting)?.saturating_sub(self.least?))
    }
}

/// The delay that most of these connections have, and so the node's own.
pub fn shared_delay(delays: &mut [Duration]) -> Duration {
    match delays.len() {
        ..QUORUM => Duration::ZERO,
        count => *delays.select_nth_unstable(count / 2).1,
    }
}

/// The delay that devices' own links add, as radios do when they wake.
#[derive(Debug, Default)]
pub(super) struct UsualDelay(Duration);

impl UsualDelay {
    /// Returns the part of a delay that is not usual. All of it is usual while the node writes too
    /// little to be its cause. Otherwise the usual delay only falls, a tenth of the way each time.
    pub(super) fn excess(&mut self, delay: Duration, is_brisk: bool) -> Duration {
        self.0 = if is_brisk { self.0 - self.0.saturating_sub(delay) / 10 } else { delay };
        delay.saturating_sub(self.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    #[test]
    fn distance_is_no_delay_and_an_overdue_answer_counts_before_it_comes() {
        let (mut probe, start) = (Probe::default(), Instant::now());
        probe.answered(start);
        assert!(probe.should_ping(start) && probe.delay(start + 100 * MS).is_none());
        probe.answered(start + 200 * MS);
        assert_eq!(probe.delay(start + 300 * MS), Some(Duration::ZERO));
        assert!(!probe.should_ping(start + 300 * MS));
        assert_eq!(probe.delay(start + 2000 * MS), None);

        assert!(probe.should_ping(start + 2000 * MS) && !probe.should_ping(start + 2500 * MS));
        assert_eq!(probe.delay(start + 2700 * MS), Some(500 * MS));
    }

    #[test]
    fn a_few_slow_devices_are_not_the_nodes_delay() {
        assert_eq!(shared_delay(&mut [900 * MS; 7]), Duration::ZERO);
        assert_eq!(
            shared_delay(&mut [900, 2, 900, 1, 900, 3, 900, 5, 4].map(|it| it * MS)),
            5 * MS
        );
    }
}
