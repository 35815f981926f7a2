//! The round trips of beacons to one peer.

use std::collections::VecDeque;
use std::time::Duration;

/// The least of this many round trips is taken to be distance alone.
const RECENT: usize = 16;
/// The round trip between far regions. Only this much of a longer route counts towards lateness.
const USUAL_DISTANCE: Duration = Duration::from_millis(150);

#[derive(Default)]
pub(crate) struct RoundTrips {
    /// The latest first.
    recent: VecDeque<Duration>,
    /// The least of all, which a standing queue cannot raise.
    least: Option<Duration>,
}

impl RoundTrips {
    pub(crate) fn note(&mut self, round_trip: Duration) {
        self.recent.truncate(RECENT - 1);
        self.recent.push_front(round_trip);
        self.least = Some(self.least.map_or(round_trip, |it| it.min(round_trip)));
    }

    pub(crate) fn distance(&self) -> Option<Duration> {
        self.recent.iter().min().copied()
    }

    /// The latest, with its queues, as if the peer were no further than [`USUAL_DISTANCE`].
    pub(crate) fn latest(&self) -> Option<Duration> {
        Some(*self.recent.front()? - self.least?.saturating_sub(USUAL_DISTANCE))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What a link shows after a queue has stood on it for a thousand beacons.
    fn latest_ms(distance_ms: u64, queue_ms: u64) -> u128 {
        let mut trips = RoundTrips::default();
        trips.note(Duration::from_millis(distance_ms));
        (0..1000).for_each(|_| trips.note(Duration::from_millis(distance_ms + queue_ms)));
        trips.latest().unwrap().as_millis()
    }

    #[test]
    fn a_queue_makes_beacons_late_and_a_long_route_does_not() {
        assert_eq!([latest_ms(80, 0), latest_ms(80, 330)], [80, 410]);
        assert_eq!([latest_ms(410, 0), latest_ms(410, 330)], [150, 480]);
    }
}
