//! Whether this node's own way out to the network is full.
//!
//! Beacons to all peers leave together, and each peer says when its own came. Time beyond the least
//! that a beacon has ever taken was spent in queues. Only this node's queue is on the way to every
//! peer, so the quickest of them measure that, whatever the others are suffering.

use std::time::{Duration, Instant};

/// With this much delay, a short queue is close to dropping packets.
pub const CROWDED: Duration = Duration::from_millis(5);

/// The pace of the bulk lanes together, while the way out is crowded and for a while after.
const BULK_BYTES_PER_S: u32 = 32 << 20;
const BULK_HOLD: Duration = Duration::from_secs(1);

/// The way to one peer.
#[derive(Default)]
pub(crate) struct Path {
    /// The least that the peer's clock at arrival has been ahead of ours at departure, in µs.
    least_us: Option<i128>,
    queued: Duration,
}

impl Path {
    /// How far the least rises with each beacon, which allows for drifting clocks and new routes.
    const DRIFT_US: i128 = 50;

    /// The two times are in milliseconds, each by its own node's clock.
    pub(crate) fn time(&mut self, left_ms: u64, arrived_ms: u64) {
        let lead_us = (i128::from(arrived_ms) - i128::from(left_ms)) * 1000;
        let least_us = self.least_us.map_or(lead_us, |least| lead_us.min(least + Self::DRIFT_US));
        self.least_us = Some(least_us);
        self.queued = Duration::from_micros((lead_us - least_us).try_into().unwrap_or(u64::MAX));
    }

    pub(crate) fn queued(&self) -> Duration {
        self.queued
    }
}

/// The way to all of them.
#[derive(Default)]
pub(crate) struct Egress {
    delay: Duration,
    crowded_at: Option<Instant>,
    next_bulk: Option<Instant>,
}

impl Egress {
    /// Takes the delay on the way to each live peer. One alone cannot say whose the queue is.
    pub(crate) fn observe(&mut self, mut delays: Vec<Duration>, now: Instant) {
        delays.sort_unstable();
        self.delay = if delays.len() > 1 { delays[delays.len() / 4] } else { Duration::ZERO };
        if self.delay >= CROWDED {
            self.crowded_at = Some(now);
        }
    }

    pub(crate) fn delay(&self) -> Duration {
        self.delay
    }

    /// No bulk lane may send before this.
    pub(crate) fn next_bulk(&self) -> Option<Instant> {
        self.next_bulk
    }

    pub(crate) fn sent_bulk(&mut self, bytes: usize, now: Instant) {
        let paced = self.crowded_at.is_some_and(|at| now < at + BULK_HOLD);
        let time = Duration::from_secs(bytes as u64) / BULK_BYTES_PER_S;
        self.next_bulk = paced.then(|| self.next_bulk.map_or(now, |next| next.max(now)) + time);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delay_is_what_a_beacon_takes_beyond_the_least_whatever_the_clocks_say() {
        let mut path = Path::default();
        for (beat, takes_ms) in [41, 40, 70].into_iter().enumerate() {
            path.time(9_000_000 + beat as u64 * 100, 5 + beat as u64 * 100 + takes_ms);
        }
        assert_eq!(path.queued().as_millis(), 29);
    }

    #[test]
    fn bulk_is_paced_only_when_the_way_to_nearly_every_peer_is_slow() {
        let (mut egress, now) = (Egress::default(), Instant::now());
        let delays = |slow| (0..8).map(|peer| CROWDED * u32::from(peer < slow)).collect();
        for (slow, after, paced) in [(5, 0, false), (6, 0, true), (0, 900, true), (0, 1000, false)]
        {
            let now = now + Duration::from_millis(after);
            egress.observe(delays(slow), now);
            egress.sent_bulk(1 << 20, now);
            assert_eq!(egress.next_bulk() > Some(now), paced);
        }
    }
}
