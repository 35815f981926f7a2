//! Whether this node's own way out to the network is full.
//!
//! Node heartbeats to all peers leave together, and each peer says when its own came. Time beyond
//! the least that a node heartbeat has lately taken was spent in queues. Only this node's queue is
//! on the way to every peer, so the quickest of them measure that, whatever the others are
//! suffering.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// With this much delay, a short queue is close to dropping packets.
pub const CROWDED: Duration = Duration::from_millis(4);

/// With this much, its bytes are what the node is short of. A queue that has stood for three seconds
/// no longer shows, so that is believed for as long.
pub(crate) const FULL: Duration = Duration::from_millis(20);
const FULL_HOLD: Duration = Duration::from_secs(3);

/// The pace of the bulk lanes together, while the way out is crowded and for a while after.
const BULK_BYTES_PER_S: u32 = 32 << 20;
const BULK_HOLD: Duration = Duration::from_secs(1);

/// The way to one peer.
#[derive(Default)]
pub(crate) struct Path {
    /// How far the peer's clock at arrival was ahead of ours at departure, for the latest node
    /// heartbeats.
    leads_ms: VecDeque<i128>,
}

impl Path {
    /// A delay that outlasts this many node heartbeats, whatever was done about it, is a longer
    /// route.
    const REMEMBERED: usize = 30;

    /// The two times are in milliseconds, each by its own node's clock.
    pub(crate) fn time(&mut self, left_ms: u64, arrived_ms: u64) {
        self.leads_ms.truncate(Self::REMEMBERED - 1);
        self.leads_ms.push_front(i128::from(arrived_ms) - i128::from(left_ms));
    }

    pub(crate) fn queued(&self) -> Duration {
        let extra_ms = self.leads_ms.front().zip(self.leads_ms.iter().min()).map(|(a, b)| a - b);
        Duration::from_millis(extra_ms.unwrap_or(0).try_into().unwrap_or(u64::MAX))
    }
}

/// The way to all of them.
#[derive(Default)]
pub(crate) struct Egress {
    delay: Duration,
    crowded_at: Option<Instant>,
    full_at: Option<Instant>,
    next_bulk: Option<Instant>,
}

impl Egress {
    /// Takes the delay on the way to each peer that is being heard. One alone cannot say whose the queue is.
    pub(crate) fn observe(&mut self, mut delays: Vec<Duration>, now: Instant) {
        delays.sort_unstable();
        self.delay = if delays.len() > 1 { delays[(delays.len() - 1) / 8] } else { Duration::ZERO };
        if self.delay >= CROWDED {
            self.crowded_at = Some(now);
        }
        if self.delay >= FULL {
            self.full_at = Some(now);
        }
    }

    pub(crate) fn delay(&self) -> Duration {
        self.delay
    }

    /// No bulk lane may send before this.
    pub(crate) fn next_bulk(&self) -> Option<Instant> {
        self.next_bulk
    }

    pub(crate) fn is_paced(&self, now: Instant) -> bool {
        self.crowded_at.is_some_and(|at| now < at + BULK_HOLD)
    }

    pub(crate) fn is_full(&self, now: Instant) -> bool {
        self.full_at.is_some_and(|at| now < at + FULL_HOLD)
    }

    pub(crate) fn sent_bulk(&mut self, bytes: usize, now: Instant) {
        let paced = self.is_paced(now);
        let time = Duration::from_secs(bytes as u64) / BULK_BYTES_PER_S;
        self.next_bulk = paced.then(|| self.next_bulk.map_or(now, |next| next.max(now)) + time);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn delay_is_what_a_node_heartbeat_takes_beyond_the_least_whatever_the_clocks_say() {
        let mut path = Path::default();
        for (beat, takes_ms) in [41, 40, 70].into_iter().enumerate() {
            path.time(9_000_000 + beat as u64 * 100, 5 + beat as u64 * 100 + takes_ms);
        }
        assert_eq!(path.queued().as_millis(), 30);
        (3..33).for_each(|beat| path.time(9_000_000 + beat * 100, 75 + beat * 100));
        assert_eq!(path.queued(), Duration::ZERO, "the route has changed");
    }

    #[test]
    fn bulk_is_paced_only_when_the_way_to_nearly_every_peer_is_slow() {
        let (mut egress, now) = (Egress::default(), Instant::now());
        let delays = |slow| (0..8).map(|peer| CROWDED * u32::from(peer < slow)).collect();
        for (slow, after, paced) in [(7, 0, false), (8, 0, true), (0, 900, true), (0, 1000, false)]
        {
            let now = now + Duration::from_millis(after);
            egress.observe(delays(slow), now);
            egress.sent_bulk(1 << 20, now);
            assert_eq!(egress.next_bulk() > Some(now), paced);
        }
    }
}
