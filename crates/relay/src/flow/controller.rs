//! Delay-based congestion control, in the manner of LEDBAT (RFC 6817).
//!
//! The signal is the queueing delay of the node's heartbeats, or of its writes to devices.
//! There is no limit until a queue stands. From then on the limit grows while the delay is below a target, and shrinks in proportion
//! to any excess. So the *mean* delay settles at the target, and one late heartbeat costs little.
//!
//! A starved processor or a longer route delays heartbeats too. So once records wait long, only the
//! delay that several heartbeats in a row share counts, and the limit falls below a floor
//! only while the queue also loses packets. Packets that the machine itself drops cut the limit at once,
//! and set a [`Ceiling`] on it. journal/decisions/the-write-limit.md has the measurements.

use std::time::{Duration, Instant};

use super::ceiling::{Ceiling, Retransmissions};

/// The mean delays to aim at. They leave room for the log's own bursts.
const EGRESS_TARGET: Duration = Duration::from_millis(6);
const REGIONAL_TARGET: Duration = Duration::from_millis(50);
const DEVICE_TARGET: Duration = Duration::from_millis(150);
/// How often the limit is reconsidered, which is as often as heartbeats are sent.
const REVIEW: Duration = Duration::from_millis(100);
/// Delay alone leaves each connection this many writes a second, and the node that many.
const FLOOR: (f64, f64) = (0.5, 10_000.0);
/// What a connection over QUIC is left besides. Its writes are then held for under a second, and fill
/// a packet. A longer hold would save few packets, and cost an acknowledgement for each write.
const QUIC_FLOOR: f64 = 1.0;
/// The floor once packets are lost. Each connection is then still written to every few seconds.
const OVERFLOW_FLOOR: (f64, f64) = (0.25, 300.0);
/// After so many reviews without such a loss, that floor rises by this share at each, back to the other.
/// Otherwise the delay that history causes would keep devices waiting for as long as it lasted.
const RECOVERY: (u32, f64) = (15, 0.03);
/// A queue is standing once this many reviews in a row have found it.
const STANDING: u32 = 3;
/// Records that wait longer than this lose more by a cut than a queue that comes and goes costs them.
const LONG_WAIT: Duration = Duration::from_millis(200);
/// A standing queue is overflowing if this share of segments is retransmitted, and at least so many.
const LOSS: (f64, u64) = (0.05, 10);
/// The growth in a review that finds no delay.
const GAIN: f64 = 0.02;
/// After this many reviews without a standing queue, each adds so much more growth than the last.
const HASTE: (u32, f64) = (30, 0.002);
/// After this many reviews in a row with at most that share of the target, it grows at the fastest,
/// up to the third figure's share of where it was before the last queue stood.
const EMPTY: (u32, f64, f64) = (5, 0.2, 0.8);
/// The link has room while the delay that heartbeats in a row share is, on average, at most this share of
/// the target. The second figure is each review's weight in that average.
const ROOM: (f64, f64) = (0.2, 0.1);
/// The steepest cut and the fastest growth in a review.
const STEP: (f64, f64) = (-0.15, 0.1);
/// The share of writes that the machine dropped is shed besides for one review, up to this.
const MOST_SHED: f64 = 0.5;
/// A limit is lifted once it is this many times what is being written.
const SLACK: f64 = 4.0;

/// What a node knows of its link at one moment.
#[derive(Debug, Clone, Copy, Default)]
pub struct Signals {
    /// The queueing delay that the node's heartbeats to all its peers share.
    pub egress_delay: Duration,
    /// That of round trips inside its region, which carry most of the log.
    pub regional_delay: Duration,
    /// That of [round trips to devices](super::DeviceDelay).
    pub device_delay: Duration,
    /// The node is out of touch with its peers, so that delay is unknown.
    pub is_stalled: bool,
    /// All that the gateways' budgets have ever spent.
    pub spent: u64,
    /// How many connections the gateways have.
    pub connections: usize,
    /// How many of those are over QUIC.
    pub quic_connections: usize,
    /// The longest that a record has waited in them since the last signals.
    pub lag: Duration,
}

impl Signals {
    /// The least limit for delay alone, and once packets are lost.
    fn floors(&self) -> (f64, f64) {
        let (all, quic) = (self.connections as f64, self.quic_connections as f64);
        (
            FLOOR.1.max(FLOOR.0 * all + QUIC_FLOOR * quic),
            OVERFLOW_FLOOR.1.max(OVERFLOW_FLOOR.0 * all),
        )
    }
}

/// The machine's totals of packets.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct PacketCounters {
    /// TCP segments received.
    pub received: u64,
    /// Those sent for the first time.
    pub sent: u64,
    /// Those sent again.
    pub retransmitted: u64,
    /// Packets of any kind that its interfaces dropped on the way out.
    pub dropped: u64,
}

/// Decides how many small writes a second the node's gateways may make together.
#[derive(Debug, Default)]
pub struct Controller {
    limit: Option<f64>,
    /// That, less what is shed until the next review.
    in_force: Option<f64>,
    /// When the last review was, and how much had been spent by then.
    last: Option<(Instant, u64)>,
    /// The recent rate of spending. It falls slowly, as dropped packets make it dip.
    rate: f64,
    /// Reviews since a queue last stood.
    clear: u32,
    /// How many in a row have found next to no delay.
    empty: u32,
    /// The limit when the last queue began to stand, or zero if that lost packets.
    before_queue: f64,
    /// How many in a row have found a queue.
    queued: u32,
    /// The latest delays, as multiples of their target.
    delays: [f64; STANDING as usize],
    smoothed_delay: f64,
    /// Those at the last review, if it read them.
    counters: Option<PacketCounters>,
    /// For the machine's drops, and for retransmissions.
    ceilings: [Ceiling; 2],
    retransmissions: Retransmissions,
    /// The longest wait since the last review.
    lag: Duration,
    /// If loss has taken the limit below the floor, and it is still there: the reviews since the last.
    overflowed: Option<u32>,
}

impl Controller {
    /// Whether writes are near the floor or above it, with or without a limit, or near a lower limit.
    pub fn is_busy(&self) -> bool {
        self.rate >= 0.75 * self.limit.map_or(FLOOR.1, |it| it.min(FLOOR.1))
    }

    /// Takes the latest signals, and returns the limit if there is one. It may be called at any rate.
    /// `read_counters` is used only while there is a queue, or writes are above the floor.
    pub fn review(
        &mut self,
        now: Instant,
        signals: Signals,
        read_counters: impl FnOnce() -> PacketCounters,
    ) -> Option<f64> {
        let (then, before) = *self.last.get_or_insert((now, signals.spent));
        self.lag = self.lag.max(signals.lag);
        if now < then + REVIEW {
            return self.in_force;
        }
        self.last = Some((now, signals.spent));
        let rate = (signals.spent - before) as f64 / (now - then).as_secs_f64();
        self.rate += (rate - self.rate) * if rate > self.rate { 0.5 } else { 0.1 };
        let peers_delay = f64::max(
            signals.egress_delay.div_duration_f64(EGRESS_TARGET),
            signals.regional_delay.div_duration_f64(REGIONAL_TARGET),
        );
        // A queue to devices does not delay the log, so it is no reason to hold their records for long.
        let device_delay = if self.lag > LONG_WAIT { Duration::ZERO } else { signals.device_delay };
        let delay = peers_delay.max(device_delay.div_duration_f64(DEVICE_TARGET));
        let has_queue = delay > 1.0;
        let (floor, overflow_floor) = signals.floors();
        let counters = (has_queue || self.rate > floor).then(read_counters);
        let readings = std::mem::replace(&mut self.counters, counters).zip(counters);
        let dropped = readings.map_or(0, |(old, new)| new.dropped.saturating_sub(old.dropped));
        let resent = readings.filter(|_| self.rate > floor).map_or(0, |(old, new)| {
            let again = new.retransmitted.saturating_sub(old.retransmitted);
            self.retransmissions.excess(new.sent.saturating_sub(old.sent), again)
        });
        // A link that is too full for heartbeats must not look like an idle one.
        if signals.is_stalled && !has_queue && dropped == 0 {
            return self.in_force;
        }
        self.queued = if has_queue { self.queued.saturating_add(1) } else { 0 };
        let is_standing = self.queued >= STANDING;
        self.clear = if is_standing { 0 } else { self.clear.saturating_add(1) };
        self.empty = if delay <= EMPTY.1 { self.empty.saturating_add(1) } else { 0 };
        // Late acknowledgements have segments sent again that were never lost.
        let loss = readings.filter(|_| is_standing && peers_delay > 1.0).map_or(0.0, overflow);

        let demand = self.rate.max(floor);
        let lag = std::mem::take(&mut self.lag);
        self.delays.rotate_right(1);
        self.delays[0] = delay;
        // This is LEDBAT's minimum filter.
        let shared = self.delays.into_iter().fold(delay, f64::min);
        let delay = if lag > LONG_WAIT { shared } else { delay };
        self.smoothed_delay += (shared.min(1.0) - self.smoothed_delay) * ROOM.1;
        let [of_drops, of_retransmissions] = &mut self.ceilings;
        let ceiling = f64::min(
            of_drops.review(demand, dropped, lag, false),
            of_retransmissions.review(demand, resent, lag, self.smoothed_delay <= ROOM.0),
        );
        // Retransmissions go on for a while after the drops that the ceiling has already answered.
        let is_recovering = self.ceilings.iter().any(Ceiling::is_recent) && ceiling > 2.0 * floor;
        let loss = if is_recovering { 0.0 } else { loss };
        let shed = dropped as f64 / (demand * (now - then).as_secs_f64());
        let from = match is_standing {
            true if lag > LONG_WAIT => self.limit.unwrap_or(demand),
            // To cut a limit that does not bind would change nothing.
            true => self.limit.map_or(demand, |limit| limit.min(1.25 * demand)),
            false if dropped + resent > 0 => self.limit.unwrap_or(ceiling).min(ceiling),
            false => self.limit?,
        };
        if loss > 0.0 {
            self.before_queue = 0.0;
        } else if self.queued == STANDING {
            self.before_queue = self.limit.unwrap_or(f64::INFINITY);
        }
        let is_empty = self.empty >= EMPTY.0 && from < EMPTY.2 * self.before_queue;
        let haste = match is_recovering && !has_queue || is_empty {
            true => STEP.1,
            false => HASTE.1 * f64::from(self.clear.saturating_sub(HASTE.0)),
        };
        let change = (GAIN * (1.0 - delay) + haste - loss).clamp(STEP.0, STEP.1);
        let overflowed = if loss > 0.0 { Some(0) } else { self.overflowed.map(|it| it + 1) };
        let risen =
            |reviews: u32| (1.0 + RECOVERY.1).powf(reviews.saturating_sub(RECOVERY.0).into());
        let least = overflowed.map_or(floor, |it| floor.min(overflow_floor * risen(it)));
        let limit = least.max(ceiling.min(from * (1.0 + change)));
        self.overflowed = overflowed.filter(|_| limit < floor);
        self.limit = (limit < SLACK * demand).then_some(limit);
        self.in_force = self.limit.map(|limit| least.max(limit * (1.0 - shed.min(MOST_SHED))));
        self.in_force
    }
}

/// The share of segments that were sent again between two readings, if phones' own links do not explain it.
fn overflow((earlier, later): (PacketCounters, PacketCounters)) -> f64 {
    let lost = later.retransmitted.saturating_sub(earlier.retransmitted);
    let share = lost as f64 / later.sent.saturating_sub(earlier.sent).max(1) as f64;
    if lost >= LOSS.1 && share >= LOSS.0 { share } else { 0.0 }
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
            let tcp =
                PacketCounters { sent: spent as u64, retransmitted: lost as u64, ..<_>::default() };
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

    /// The limits of a minute in which 60,000 writes a second are wanted, with a delay for each
    /// review and a share of segments that are sent again.
    fn limits(delay_ms: impl Fn(u32) -> u64, loss: impl Fn(u32) -> f64) -> Vec<f64> {
        let (mut controller, start) = (Controller::default(), Instant::now());
        let (mut limit, mut tcp) = (f64::INFINITY, PacketCounters::default());
        Vec::from_iter((0..600).map(|review| {
            let sent = limit.min(60_000.0) / 10.0;
            tcp.sent += sent as u64;
            tcp.retransmitted += (sent * loss(review)) as u64;
            let egress_delay = Duration::from_millis(delay_ms(review));
            let signals =
                Signals { egress_delay, spent: tcp.sent, connections: 5000, ..Signals::default() };
            let now = start + REVIEW * review;
            limit = controller.review(now, signals, || tcp).unwrap_or(f64::INFINITY);
            limit
        }))
    }

    fn least(limits: &[f64]) -> f64 {
        limits.iter().copied().fold(f64::INFINITY, f64::min)
    }

    #[test]
    fn a_starved_machine_is_limited_only_by_a_queue_that_stands() {
        let jitter = |review| [0, 9, 1, 40, 6][review as usize % 5];
        assert_eq!(least(&limits(jitter, |_| 0.0)), f64::INFINITY);
    }

    /// Bug SL3. The host pauses the machine so often that two heartbeats in five are late.
    #[test]
    fn heartbeats_that_are_often_late_by_chance_do_not_take_the_limit_to_the_floor() {
        let mut rng = <rand::rngs::ChaCha12Rng as rand::SeedableRng>::seed_from_u64(1);
        let (mut controller, start) = (Controller::default(), Instant::now());
        let (mut limit, mut spent) = (75_000.0, 0);
        let mut limits = Vec::from_iter((0..1200).map(|review| {
            spent += limit as u64 / 10;
            let late_ms = rand::RngExt::random_range(&mut rng, -40..40i64).max(1);
            let signals = Signals {
                egress_delay: Duration::from_millis(late_ms as u64),
                lag: Duration::from_secs_f64(15_000.0 / limit),
                spent,
                connections: 15_000,
                ..Signals::default()
            };
            let found = controller.review(start + REVIEW * review, signals, <_>::default);
            limit = found.unwrap_or(f64::INFINITY).min(75_000.0);
            limit
        }));
        limits.sort_by(f64::total_cmp);
        println!("{:.0} and {:.0}", limits[120], limits[600]);
        assert!(limits[120] > 40_000.0, "a tenth of the time, under {:.0}", limits[120]);
    }

    #[test]
    fn delay_does_not_take_the_limit_below_the_floor_even_if_phones_lose_packets() {
        assert_eq!(least(&limits(|_| 80, |_| 0.0)), FLOOR.1);
        assert_eq!(least(&limits(|_| 80, |_| 0.03)), FLOOR.1);
    }

    /// A host's pauses made a VM drop about this many, however little it wrote.
    #[test]
    fn steady_drops_leave_each_connection_over_quic_more_than_a_write_a_second() {
        let least = [0, 15_000].map(|quic_connections| {
            let (mut controller, start) = (Controller::default(), Instant::now());
            let (mut limit, mut counters, mut spent) = (75_000.0, PacketCounters::default(), 0);
            for review in 0..600 {
                spent += limit as u64 / 10;
                counters.dropped += if review % 20 == 0 { 1000 } else { 0 };
                let (egress_delay, connections) = (2 * EGRESS_TARGET, 15_000);
                let signals = Signals {
                    egress_delay,
                    spent,
                    connections,
                    quic_connections,
                    ..<_>::default()
                };
                let now = start + REVIEW * review;
                limit = controller.review(now, signals, || counters).unwrap_or(limit);
            }
            limit
        });
        assert_eq!(least, [10_000.0, 22_500.0]);
    }

    #[test]
    fn the_limit_recovers_in_three_seconds_once_a_longer_route_is_known_for_what_it_is() {
        let limits = limits(|review| if review < 30 { 35 } else { 1 }, |_| 0.0);
        assert!(least(&limits) < 20_000.0 && least(&limits[60..]) >= 60_000.0);
    }

    /// The jitter is that of a VM whose link had room. It once held the limit near 5,000 for 20 s.
    #[test]
    fn the_limit_recovers_from_an_overflow_through_ordinary_jitter() {
        let jitter = [0, 1, 0, 7, 5, 0, 0, 8, 0, 0, 1, 6, 4, 0, 1, 2, 0, 9, 0, 3];
        let delay_ms = |review| if review < 10 { 40 } else { jitter[review as usize % 20] };
        let limits = limits(delay_ms, |review| if review < 10 { 0.2 } else { 0.0 });
        assert!(least(&limits) < 30_000.0 && least(&limits[100..]) >= 60_000.0);
    }

    /// Bug XP41. The delay is that of a VM whose host took half of its time.
    #[test]
    fn once_no_more_packets_are_lost_delay_alone_does_not_keep_the_limit_below_the_floor() {
        let limits = limits(|_| 9, |review| if review < 40 { 0.2 } else { 0.0 });
        assert!(least(&limits) < 2000.0 && least(&limits[130..]) == FLOOR.1, "{}", limits[130]);
    }

    #[test]
    fn the_limit_does_not_grow_while_no_peer_is_heard() {
        let (mut controller, start) = (Controller::default(), Instant::now());
        let limits = Vec::from_iter((0..900).map(|review| {
            let (is_stalled, spent) = (review >= 10, 2000 * u64::from(review));
            let egress_delay = if is_stalled { Duration::ZERO } else { 2 * EGRESS_TARGET };
            let signals = Signals { egress_delay, is_stalled, spent, ..Signals::default() };
            controller.review(start + REVIEW * review, signals, PacketCounters::default)
        }));
        assert!(limits[9].is_some() && limits[9] == limits[899]);
    }

    #[test]
    fn writes_yield_to_the_log_on_a_link_that_delays_only_its_heavy_flows() {
        let (mut controller, start) = (Controller::default(), Instant::now());
        let regional_delay = Duration::from_millis(300);
        let limits = Vec::from_iter((0..12).map(|review| {
            let spent = 4000 * u64::from(review);
            let signals = Signals { regional_delay, spent, connections: 19_000, ..<_>::default() };
            controller.review(start + REVIEW * review, signals, PacketCounters::default)
        }));
        assert!(limits[11].is_some_and(|it| it < 20_000.0), "{limits:?}");
    }

    /// The link is a VM's, whose heartbeats showed no queue until it had overflowed for a second.
    #[test]
    fn the_limit_stays_below_a_rate_that_overflows_without_warning() {
        for cliff in [18_000.0, 48_000.0] {
            let (mut controller, start) = (Controller::default(), Instant::now());
            let (mut limit, mut counters, mut overflowing) = (None, PacketCounters::default(), 0);
            let totals = Vec::from_iter((0..3100).map(|review| {
                let sent = limit.unwrap_or(f64::INFINITY).min(75_000.0) / 10.0;
                overflowing = if sent > cliff / 10.0 { overflowing + 1 } else { 0 };
                counters.sent += sent as u64;
                counters.dropped += if overflowing > 0 { sent as u64 / 3 } else { 0 };
                let egress_delay = Duration::from_millis(if overflowing > 10 { 40 } else { 1 });
                let signals = Signals { egress_delay, spent: counters.sent, ..<_>::default() };
                limit = controller.review(start + REVIEW * review, signals, || counters);
                (counters.sent as f64, counters.dropped as f64)
            }));
            let (sent, dropped) = (totals[3099].0 - totals[99].0, totals[3099].1 - totals[99].1);
            assert!(sent > 0.8 * cliff * 300.0 && dropped < 0.002 * sent, "{sent}, {dropped}");
        }
    }

    /// The machine pauses for 200 ms. What it dropped is sent again for most of a second.
    #[test]
    fn a_pause_costs_a_quarter_of_the_limit_and_no_more_once_it_is_over() {
        let (mut controller, start) = (Controller::default(), Instant::now());
        let (mut limit, mut counters) = (f64::INFINITY, PacketCounters::default());
        let limits = Vec::from_iter((0..100).map(|review| {
            counters.sent += limit.min(50_000.0) as u64 / 10;
            counters.dropped += if (20..22).contains(&review) { 1800 } else { 0 };
            counters.retransmitted += if (21..29).contains(&review) { 300 } else { 0 };
            let egress_delay =
                Duration::from_millis(if (19..24).contains(&review) { 50 } else { 3 });
            let signals = Signals { egress_delay, spent: counters.sent, ..<_>::default() };
            let now = start + REVIEW * review;
            limit = controller.review(now, signals, || counters).unwrap_or(f64::INFINITY);
            limit
        }));
        assert!(least(&limits) > 15_000.0 && least(&limits[30..]) > 33_000.0, "{limits:.0?}");
    }

    #[test]
    fn a_limit_that_one_overflow_set_goes_within_three_minutes() {
        let (mut controller, start) = (Controller::default(), Instant::now());
        let limits = Vec::from_iter((0..1800).map(|review| {
            let signals = Signals { spent: 3000 * u64::from(review), ..<_>::default() };
            let dropped = if review < 20 { 0 } else { 500 };
            let counters = PacketCounters { dropped, ..<_>::default() };
            controller.review(start + REVIEW * review, signals, || counters)
        }));
        assert!(limits[20].is_some() && limits[1799].is_none());
    }

    #[test]
    fn a_ceiling_that_a_burst_set_low_doubles_in_ten_seconds_if_records_wait_for_it() {
        let (mut controller, start) = (Controller::default(), Instant::now());
        let limits = Vec::from_iter((0..121).map(|review| {
            let (spent, lag) = (2500 * u64::from(review), Duration::from_millis(1200));
            let dropped = if review < 20 { 0 } else { 5000 };
            let counters = PacketCounters { dropped, ..<_>::default() };
            let signals = Signals { spent, lag, ..<_>::default() };
            controller.review(start + REVIEW * review, signals, || counters)
        }));
        assert!(limits[21] < Some(20_000.0) && limits[120] > Some(40_000.0), "{limits:.0?}");
    }

    #[test]
    fn a_rise_in_retransmissions_sets_a_ceiling_and_phones_usual_loss_does_not() {
        assert_eq!(least(&limits(|_| 1, |_| 0.03)), f64::INFINITY);
        let limits = limits(|_| 1, |review| if (50..80).contains(&review) { 0.05 } else { 0.0 });
        assert!((44_000.0..55_000.0).contains(&limits[80]), "{}", limits[80]);
    }

    /// On VMs such bursts took edges that had a core to spare down to the floor.
    #[test]
    fn a_carrier_that_falters_costs_a_quarter_of_the_limit_and_only_for_as_long() {
        // The last is of a machine that its host often pauses.
        for (reviews, jitter) in [(10, [1; 5]), (40, [1; 5]), (10, [0, 4, 1, 5, 3])] {
            let loss = |review| if review % 100 >= 100 - reviews { 0.2 } else { 0.0 };
            let limits = limits(|review| jitter[review as usize % 5], loss);
            assert!(least(&limits) > 44_000.0, "{limits:.0?}");
            assert!(limits[50..].iter().step_by(100).all(|it| *it >= 60_000.0), "{limits:.0?}");
        }
    }

    /// It queues fairly, so heartbeats are only a little late, and it drops nothing.
    #[test]
    fn a_full_way_in_is_relieved_and_then_kept_short() {
        let links = [20_000.0, 35_000.0, 50_000.0].map(|it| [(it, 12, 0.25), (it, 3, 0.4)]);
        for (capacity, late_ms, most_s) in links.concat() {
            let (mut controller, start) = (Controller::default(), Instant::now());
            let (mut limit, mut tcp, mut queued) = (None::<f64>, PacketCounters::default(), 0.0);
            let mut waits_s = Vec::from_iter((0..3000).map(|review| {
                let demand = f64::min(12_000.0 + 200.0 * f64::from(review), 60_000.0);
                let rate = limit.map_or(demand, |it| it.min(demand));
                queued = f64::max(queued + (rate - capacity) / 10.0, 0.0).min(2.0 * capacity);
                let wait_s = queued / capacity;
                tcp.sent += rate as u64 / 10;
                tcp.retransmitted += if wait_s > 0.2 { rate as u64 / 200 } else { 0 };
                let is_loaded = rate > 0.9 * capacity || queued > 0.0;
                let regional_delay = Duration::from_millis(if is_loaded { late_ms } else { 2 });
                let lag = Duration::from_millis(200);
                let signals = Signals { regional_delay, lag, spent: tcp.sent, ..<_>::default() };
                limit = controller.review(start + REVIEW * review, signals, || tcp);
                wait_s
            }));
            waits_s.sort_by(f64::total_cmp);
            let [usual_s, worst_s] = [waits_s[2700], waits_s[2970]];
            assert!(usual_s < most_s && worst_s < 0.6, "{capacity}: {usual_s}, {worst_s}");
        }
    }

    /// Bug N590. Heartbeats show nothing, and the devices' delay is known only once it has passed.
    #[test]
    fn a_way_in_that_only_devices_find_full_is_relieved_without_going_under_the_floor() {
        for capacity in [14_000.0, 25_000.0, 40_000.0] {
            let (mut controller, start) = (Controller::default(), Instant::now());
            let (mut limit, mut tcp, mut queued) = (f64::INFINITY, PacketCounters::default(), 0.0);
            let (mut waits_s, mut least) = (Vec::<f64>::new(), f64::INFINITY);
            for review in 0..1200 {
                let rate = limit.min(60_000.0);
                queued = f64::max(queued + (rate - capacity) / 10.0, 0.0).min(5.0 * capacity);
                waits_s.push(queued / capacity);
                tcp.sent += rate as u64 / 10;
                tcp.retransmitted += if queued > 0.2 * capacity { rate as u64 / 60 } else { 0 };
                let known_s = waits_s[waits_s.len().saturating_sub(8)];
                let device_delay = Duration::from_secs_f64(f64::max(known_s - 0.2, 0.0));
                let (spent, connections) = (tcp.sent, 15_000);
                let signals = Signals { device_delay, spent, connections, ..<_>::default() };
                let found = controller.review(start + REVIEW * review, signals, || tcp);
                limit = found.unwrap_or(f64::INFINITY);
                least = least.min(limit);
            }
            let worst_s = waits_s[300..].iter().copied().fold(0.0, f64::max);
            let carried = tcp.sent as f64 / 120.0 / capacity;
            assert!(worst_s < 2.0 && carried > 0.7, "{capacity}: {worst_s}, {carried}");
            assert!(least >= FLOOR.1, "{capacity}: {least}");
        }
    }

    /// Bug TL1. Every survivor's link was full, and one heartbeat in three was late.
    #[test]
    fn a_queue_to_devices_does_not_have_their_records_held_for_seconds() {
        let (mut controller, start) = (Controller::default(), Instant::now());
        let (mut limit, mut tcp, connections) = (60_000.0, PacketCounters::default(), 8000);
        let holds_s = Vec::from_iter((0..300).map(|review| {
            tcp.sent += limit as u64 / 10;
            tcp.retransmitted += limit as u64 / 50;
            let signals = Signals {
                device_delay: Duration::from_millis(1700),
                egress_delay: Duration::from_millis(if review % 3 == 0 { 8 } else { 1 }),
                lag: Duration::from_secs_f64(connections as f64 / limit),
                spent: tcp.sent,
                connections,
                ..Signals::default()
            };
            let found = controller.review(start + REVIEW * review, signals, || tcp);
            limit = found.unwrap_or(f64::INFINITY).min(60_000.0);
            signals.lag.as_secs_f64()
        }));
        assert!(holds_s.iter().all(|it| *it < 0.5), "{holds_s:.2?}");
    }

    #[test]
    fn a_link_with_room_is_never_limited() {
        assert!(play(50_000.0, |_| 45_000.0).iter().all(|(limit, _)| limit.is_none()));
    }
}
