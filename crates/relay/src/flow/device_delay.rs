//! How long the round trips to a gateway's devices wait in queues, by when TCP has its writes acknowledged.
//!
//! A machine that queues each sender apart can delay all that devices send by seconds, and no heartbeat.
//! One phone's link says nothing of the node's, so the figure is a median over many connections, drawn evenly.
//! Those over QUIC are not timed, and count as having no delay: the few over TCP may all be on one ship.
//! A write counts only once it is acknowledged, as a phone that has lost its signal shows no queue.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// About so many connections are drawn at each review. A gateway with under twice as many measures nothing,
/// as they may all be on one ship.
const DRAWN: usize = 64;
/// The median is of the writes that were acknowledged in this span, if there are at least so many.
const SAMPLES: (Duration, usize) = (Duration::from_secs(1), 16);
/// A device may put off an acknowledgement for this long.
const DELAYED_ACK: Duration = Duration::from_millis(200);
/// A write is forgotten after this long.
const GIVEN_UP: Duration = Duration::from_secs(10);
/// A phone that has been quiet for longer may have to wake its radio first.
const AWAKE: Duration = Duration::from_secs(5);
/// With more in flight, a write may be waiting for the phone's own link.
const MOST_IN_FLIGHT: u64 = 16 << 10;

/// What the kernel knows of one connection's way down.
#[derive(Debug, Clone, Copy, Default)]
pub struct TcpProgress {
    /// All that has ever been written to it.
    pub written_bytes: u64,
    /// How much of that the device has acknowledged.
    pub acknowledged_bytes: u64,
    /// The least round trip that it has had.
    pub least_round_trip: Duration,
    /// How long ago the device last acknowledged anything.
    pub silence: Duration,
}

#[derive(Debug)]
struct Write<Id> {
    connection: Id,
    written_bytes: u64,
    /// When it would have been acknowledged at the latest, with no queue.
    due: Instant,
    /// By how much it had missed that at the last review.
    late: Duration,
}

/// Times some of a gateway's writes. `Id` names a connection.
#[derive(Debug)]
pub struct DeviceDelay<Id> {
    /// Until the next review, the slots that leave this remainder of this divisor are drawn.
    drawn: Option<(usize, usize)>,
    reviews: usize,
    unacknowledged: Vec<Write<Id>>,
    /// When each write was found acknowledged, and how late it had been.
    samples: VecDeque<(Instant, Duration)>,
}

impl<Id> Default for DeviceDelay<Id> {
    fn default() -> Self {
        Self { drawn: None, reviews: 0, unacknowledged: Vec::new(), samples: VecDeque::new() }
    }
}

impl<Id: Copy + PartialEq> DeviceDelay<Id> {
    /// Whether to report a write to the connection in this slot.
    pub fn is_drawn(&self, slot: usize) -> bool {
        self.drawn.is_some_and(|(remainder, divisor)| slot % divisor == remainder)
    }

    /// Takes a connection's progress, just after a write.
    pub fn wrote(&mut self, now: Instant, connection: Id, progress: TcpProgress) {
        let TcpProgress { written_bytes, acknowledged_bytes, least_round_trip, silence } = progress;
        if silence <= AWAKE
            && written_bytes <= acknowledged_bytes + MOST_IN_FLIGHT
            && self.unacknowledged.iter().all(|it| it.connection != connection)
        {
            let (due, late) = (now + least_round_trip + DELAYED_ACK, Duration::ZERO);
            self.unacknowledged.push(Write { connection, written_bytes, due, late });
        }
    }

    /// Returns the delay. Call it several times a second, with the number of connections over TCP, and in all.
    pub fn review(
        &mut self,
        now: Instant,
        [connections, all]: [usize; 2],
        progress: impl Fn(Id) -> Option<TcpProgress>,
    ) -> Duration {
        self.reviews = self.reviews.wrapping_add(1);
        self.drawn =
            Some(connections / DRAWN).filter(|it| *it > 1).map(|it| (self.reviews % it, it));
        self.unacknowledged.retain_mut(|write| {
            let Some(progress) = progress(write.connection) else { return false };
            if progress.acknowledged_bytes >= write.written_bytes {
                self.samples.push_back((now, write.late));
                return false;
            }
            write.late = now.saturating_duration_since(write.due);
            write.late < GIVEN_UP
        });
        self.samples.retain(|(at, _)| now < *at + SAMPLES.0);
        let mut lates = Vec::from_iter(self.samples.iter().map(|(_, late)| *late));
        let half_of_all = (lates.len() * all.max(1)).div_ceil(2 * connections.max(1));
        match lates.len().checked_sub(half_of_all) {
            Some(median) if lates.len() >= SAMPLES.1 => *lates.select_nth_unstable(median).1,
            _ => Duration::ZERO,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const REVIEW_MS: u64 = 125;

    /// The delay in milliseconds after 15 s, in which each connection is written a byte at each review.
    /// Each has a usual `state`, and acknowledges so much later than its least round trip.
    fn delay_ms(connections: usize, state: TcpProgress, queue_ms: impl Fn(usize) -> u64) -> u128 {
        delay_among_ms([connections; 2], state, queue_ms)
    }

    /// The same if only the first number of connections are over TCP.
    fn delay_among_ms(
        [connections, all]: [usize; 2],
        state: TcpProgress,
        queue_ms: impl Fn(usize) -> u64,
    ) -> u128 {
        let (mut delay, start, mut found) =
            (DeviceDelay::default(), Instant::now(), Duration::ZERO);
        for review in 0..120u64 {
            let now = start + Duration::from_millis(REVIEW_MS * review);
            let progress = |slot| {
                let trip_ms = state.least_round_trip.as_millis() as u64 + queue_ms(slot);
                let acknowledged_bytes = review.saturating_sub(trip_ms.div_ceil(REVIEW_MS));
                TcpProgress {
                    written_bytes: state.written_bytes + review,
                    acknowledged_bytes,
                    ..state
                }
            };
            found = delay.review(now, [connections, all], |slot| Some(progress(slot)));
            let drawn = Vec::from_iter((0..connections).filter(|slot| delay.is_drawn(*slot)));
            drawn.into_iter().for_each(|slot| delay.wrote(now, slot, progress(slot)));
        }
        found.as_millis()
    }

    /// Bug N590.
    #[test]
    fn a_queue_that_most_devices_share_is_measured() {
        let queue_ms = |slot| if slot % 7 < 5 { 3000 } else { 0 };
        assert!((2500..3000).contains(&delay_ms(3000, TcpProgress::default(), queue_ms)));
    }

    #[test]
    fn phones_own_troubles_are_no_delay() {
        let usual = TcpProgress::default();
        let far = TcpProgress { least_round_trip: Duration::from_millis(900), ..usual };
        let cases = [
            ("a few on one ship", delay_ms(100, usual, |_| 3000)),
            ("a poor minority", delay_ms(3000, usual, |slot| if slot % 7 < 3 { 3000 } else { 0 })),
            ("an outage", delay_ms(3000, usual, |slot| if slot % 7 < 6 { 1 << 30 } else { 0 })),
            ("satellites", delay_ms(3000, far, |_| 150)),
            ("asleep", delay_ms(3000, TcpProgress { silence: 2 * AWAKE, ..usual }, |_| 1500)),
        ];
        assert_eq!(cases, cases.map(|(case, _)| (case, 0)));
    }

    /// Bug TL3.
    #[test]
    fn a_queue_counts_only_if_half_of_the_devices_on_both_transports_meet_it() {
        let delays_ms = [[320, 2720], [1400, 3000], [1600, 3000]]
            .map(|connections| delay_among_ms(connections, TcpProgress::default(), |_| 3000));
        assert_eq!(delays_ms.map(|it| it > 0), [false, false, true]);
    }

    #[test]
    fn a_write_behind_a_backlog_is_not_timed() {
        let (mut delay, written_bytes) = (DeviceDelay::default(), MOST_IN_FLIGHT + 1);
        delay.wrote(Instant::now(), 0, TcpProgress { written_bytes, ..TcpProgress::default() });
        assert!(delay.unacknowledged.is_empty());
    }
}
