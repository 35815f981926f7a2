//! Delay-based congestion control, with multiplicative decrease.
//!
//! The signal is the queueing delay of the node's heartbeats. There is no limit until that shows
//! congestion. A starved processor or a longer route delays heartbeats too, so delay alone cuts the
//! limit only gently, and not far. Delay together with retransmissions means that a queue is
//! overflowing: the limit is then cut steeply, as far as it takes, and recovers by slow start.

use std::time::{Duration, Instant};

use hawser_cluster::CROWDED;

/// How often the limit is reconsidered, which is as often as heartbeats are sent.
const REVIEW: Duration = Duration::from_millis(100);
/// Delay alone leaves each connection this many writes a second, and the node that many.
const FLOOR: (f64, f64) = (1.5, 10_000.0);
/// The same for an overflow. Each connection is then still written to every few seconds.
const OVERFLOW_FLOOR: (f64, f64) = (0.25, 300.0);
/// A thread that usually waits this long for a processor sometimes waits for milliseconds.
const STARVED: Duration = Duration::from_micros(150);
/// A queue is standing once this many reviews in a row have found it.
const STANDING: u32 = 3;
/// A standing queue is overflowing if this share of segments is retransmitted, and at least so many.
const LOSS: (f64, u64) = (0.02, 10);
const CUT: f64 = 0.92;
const OVERFLOW_CUT: f64 = 0.75;
/// At each review without congestion, a limit that binds grows by this much more than at the last.
const CREEP: f64 = 0.001;
/// The fastest growth in a review, which is also that of slow start.
const FASTEST: f64 = 0.1;
/// A limit that does not bind still smooths bursts, and is kept for this many reviews.
const REMEMBERED: u32 = 300;

/// What a node knows of its link at one moment.
#[derive(Debug, Clone, Copy, Default)]
pub struct Signals {
    /// The queueing delay of the node's heartbeats.
    pub egress_delay: Duration,
    /// The node is out of touch with its peers, so that delay is unknown.
    pub is_stalled: bool,
    /// The mean time for which the node's thread has lately waited for a processor.
    pub run_queue_wait: Duration,
    /// All that the gateways' budgets have ever spent.
    pub spent: u64,
    /// How many connections the gateways have.
    pub connections: usize,
}

/// The machine's totals of TCP segments.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct TcpCounters {
    /// Those received.
    pub received: u64,
    /// Those sent for the first time.
    pub sent: u64,
    /// Those sent again.
    pub retransmitted: u64,
}

/// Decides how many small writes a second the node's gateways may make together.
#[derive(Debug, Default)]
pub struct Controller {
    pub(super) limit: Option<f64>,
    /// When the last review was, and how much had been spent by then.
    last: Option<(Instant, u64)>,
    /// The recent rate of spending. It falls slowly, as dropped packets make it dip.
    rate: f64,
    /// Reviews since one found congestion, if any has lately.
    clear: Option<u32>,
    /// How many in a row have found a queue, and the counters at the last of them.
    queued: u32,
    tcp: Option<TcpCounters>,
    cut_at: Option<Instant>,
    /// The limit is known to be too high above this, and regains it by slow start.
    threshold: f64,
    /// Whether the present limit has been through an overflow.
    has_overflowed: bool,
}

impl Controller {
    /// Takes the latest signals, and returns the limit if there is one. It may be called at any rate.
    /// `read_tcp` is used only while there is a queue.
    pub fn review(
        &mut self,
        now: Instant,
        signals: Signals,
        read_tcp: impl FnOnce() -> TcpCounters,
    ) -> Option<f64> {
        let (then, before) = *self.last.get_or_insert((now, signals.spent));
        if now < then + REVIEW {
            return self.limit;
        }
        self.last = Some((now, signals.spent));
        let rate = (signals.spent - before) as f64 / (now - then).as_secs_f64();
        self.rate += (rate - self.rate) * if rate > self.rate { 0.5 } else { 0.1 };
        // A link that is too full for heartbeats must not look like an idle one.
        if signals.is_stalled && signals.egress_delay < CROWDED {
            return self.limit;
        }
        self.clear = self.clear.map(|reviews| reviews + 1).filter(|reviews| *reviews < REMEMBERED);

        let has_queue = signals.egress_delay >= CROWDED;
        self.queued = if has_queue { self.queued.saturating_add(1) } else { 0 };
        let earlier = std::mem::replace(&mut self.tcp, has_queue.then(read_tcp));
        let is_lossy = earlier.zip(self.tcp).is_some_and(|(earlier, tcp)| is_lossy(earlier, tcp));
        if self.queued >= if signals.run_queue_wait >= STARVED { STANDING } else { 1 } {
            self.decrease(now, is_lossy && self.queued >= STANDING, signals.connections);
        } else {
            self.increase(rate);
        }
        self.limit
    }

    fn decrease(&mut self, now: Instant, is_overflowing: bool, connections: usize) {
        // One bad reading may be chance, and a cut takes a review or two to show.
        let is_sure = self.limit.is_some() || self.clear.is_some_and(|reviews| reviews <= 5);
        self.clear = Some(0);
        if !is_sure || self.cut_at.is_some_and(|at| now < at + 2 * REVIEW) {
            return;
        }
        self.cut_at = Some(now);
        self.has_overflowed |= is_overflowing;
        let (each, all) = if self.has_overflowed { OVERFLOW_FLOOR } else { FLOOR };
        let from = self.limit.map_or(self.rate, |limit| limit.min(self.rate / CUT));
        let cut = if is_overflowing { OVERFLOW_CUT } else { CUT };
        self.limit = Some((from * cut).max(all).max(each * connections as f64));
        // Retransmissions keep the queue full for a while, so a run of steep cuts goes too far.
        self.threshold = match is_overflowing {
            true if self.threshold > 0.0 => self.threshold,
            true => from * cut,
            false if self.queued < STANDING => 0.0,
            false => self.threshold,
        };
    }

    fn increase(&mut self, rate: f64) {
        let Some((clear, limit)) = self.clear.zip(self.limit) else {
            return (self.limit, self.has_overflowed, self.threshold) = (None, false, 0.0);
        };
        let growth = match rate > limit * CUT {
            true if limit < self.threshold => FASTEST / 2.0,
            true => FASTEST.min(CREEP * f64::from(clear)),
            false => CREEP,
        };
        if limit >= self.threshold {
            self.threshold = 0.0;
        }
        self.limit = Some(limit * (1.0 + growth));
    }
}

fn is_lossy(earlier: TcpCounters, later: TcpCounters) -> bool {
    let lost = later.retransmitted.saturating_sub(earlier.retransmitted);
    lost >= LOSS.1 && lost as f64 >= LOSS.0 * later.sent.saturating_sub(earlier.sent) as f64
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Plays 90 s on a link with a queue of 20 ms, whose signals come a review late.
    /// Returns the limit and the share of packets that were lost, at each review.
    fn play(capacity: f64, demand: impl Fn(u32) -> f64) -> Vec<(Option<f64>, f64)> {
        let (mut controller, start) = (Controller::default(), Instant::now());
        let (mut spent, mut lost, mut queued, mut limit) = (0.0, 0.0, 0.0, None::<f64>);
        let step = |review| {
            let egress_delay = Duration::from_secs_f64(queued / capacity);
            let tcp = TcpCounters { received: 0, sent: spent as u64, retransmitted: lost as u64 };
            let sent = limit.map_or(demand(review), |it| it.min(demand(review))) / 10.0;
            let excess = queued + sent - capacity / 10.0;
            queued = excess.clamp(0.0, capacity / 50.0);
            let dropped = (excess - queued).max(0.0);
            (spent, lost) = (spent + sent, lost + dropped);
            let signals = Signals {
                egress_delay,
                spent: spent as u64,
                connections: 3000,
                ..Signals::default()
            };
            limit = controller.review(start + REVIEW * review, signals, || tcp);
            (limit, dropped / sent)
        };
        (0..900).map(step).collect()
    }

    #[test]
    fn the_limit_settles_near_the_capacity_of_any_link_and_goes_when_the_load_does() {
        for capacity in [2000.0, 8000.0, 50_000.0, 1_000_000.0] {
            let played = play(capacity, |review| capacity * if review < 400 { 5.0 } else { 0.2 });
            let settled = &played[40..400];
            let goodput =
                settled.iter().map(|(it, _)| it.unwrap().min(capacity)).sum::<f64>() / 360.0;
            let loss = settled.iter().map(|(_, lost)| lost).sum::<f64>() / 360.0;
            assert!(goodput > 0.85 * capacity && loss < 0.01, "{capacity}: {goodput}, {loss}");
            assert_eq!(played[899].0, None);
        }
    }

    /// The least limit that results from this pattern of delays, with no loss.
    fn least_limit(run_queue_wait: Duration, delays_ms: [u64; 5]) -> Option<f64> {
        let (mut controller, start) = (Controller::default(), Instant::now());
        let limits =
            (0..100).zip(delays_ms.into_iter().cycle()).filter_map(|(review, delay_ms)| {
                let (egress_delay, spent) =
                    (Duration::from_millis(delay_ms), 2000 * u64::from(review));
                let signals = Signals {
                    egress_delay,
                    run_queue_wait,
                    spent,
                    connections: 5000,
                    is_stalled: false,
                };
                controller.review(start + REVIEW * review, signals, TcpCounters::default)
            });
        limits.reduce(f64::min)
    }

    #[test]
    fn a_starved_machine_is_limited_only_by_a_queue_that_stands() {
        assert!(least_limit(Duration::ZERO, [0, 9, 1, 40, 6]).is_some());
        assert_eq!(least_limit(STARVED, [0, 9, 1, 40, 6]), None);
        assert!(least_limit(STARVED, [9; 5]).is_some());
    }

    #[test]
    fn delay_without_loss_does_not_take_the_limit_below_the_floor() {
        assert_eq!(least_limit(Duration::ZERO, [80; 5]), Some(FLOOR.1));
    }

    #[test]
    fn the_limit_does_not_grow_while_no_peer_is_heard() {
        let (mut controller, start) = (Controller::default(), Instant::now());
        let limits = Vec::from_iter((0..900).map(|review| {
            let (is_stalled, spent) = (review >= 10, 2000 * u64::from(review));
            let egress_delay = if is_stalled { Duration::ZERO } else { CROWDED };
            let signals = Signals { egress_delay, is_stalled, spent, ..Signals::default() };
            controller.review(start + REVIEW * review, signals, TcpCounters::default)
        }));
        assert!(limits[9].is_some() && limits[9] == limits[899]);
    }

    #[test]
    fn a_link_with_room_is_never_limited() {
        assert!(play(50_000.0, |_| 45_000.0).iter().all(|(limit, _)| limit.is_none()));
    }
}
