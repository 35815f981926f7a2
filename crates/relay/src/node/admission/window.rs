//! How many bytes of messages a shard may have uncommitted.
//!
//! This is a delay-based congestion window, after FAST TCP. Whenever messages are let in, it notes
//! how much of the log is uncommitted, and later how long all that took to commit. Their ratio is a
//! rate that the cluster has shown it can carry, and the window is that rate times the *target*:
//! the base delay, any [`Lag`], and an allowance for queueing.
//!
//! Delay that all shards share must not fall on one of them. So a window is never less than the
//! [usual shard's](UsualRate) rate calls for, unless its leader's own link is full.
//!
//! Each commit sets the window afresh, so it recovers from a pause within two round trips. While it
//! stays full, messages are also paced. Otherwise a whole window would enter as one batch, and the
//! bottleneck would be idle while that was acknowledged.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use hawser_sequencer::Now;

use super::lag::Lag;

/// Any log is taken to carry this much.
const LEAST_BYTES_PER_S: f64 = 96.0 * 1024.0;
/// Added to each estimate, so that shards which share a bottleneck come to equal shares of it.
const INCREASE_BYTES_PER_S: f64 = 12.0 * 1024.0;
/// Paced messages enter this much faster than the log is thought to carry them.
const PACING_GAIN: f64 = 2.0;
/// For this long after a late commit, the rate is at most this multiple of the throughput. A log can
/// take a burst far faster than it can go on, as other nodes' queues absorb it.
const CAUTION: Duration = Duration::from_secs(5);
const CAUTIOUS_GAIN: f64 = 1.5;
/// The shortest probe.
const PROBE: Duration = Duration::from_millis(400);
/// A window that has been full for this long may be keeping a queue standing.
const LASTING: Duration = Duration::from_secs(1);

/// The usual rate is forgotten with this half-life, so that a backlog can clear after the traffic has ended.
const USUAL_HALF_LIFE: Duration = Duration::from_secs(8);
/// That rate is allowed for commits of up to this long, which bounds the queue if the log itself causes it.
const LONGEST_FAIR: Duration = Duration::from_millis(1500);
/// Fewer shards than this have no usual rate.
const MANY_SHARDS: usize = 4;

/// The bytes a second that the median shard has lately carried.
#[derive(Default)]
pub(in crate::node) struct UsualRate(Option<(f64, Instant)>);

impl UsualRate {
    /// Takes every shard's window.
    pub(in crate::node) fn review<'a>(
        &mut self,
        now: Instant,
        windows: impl Iterator<Item = &'a Window>,
    ) -> f64 {
        let mut rates = Vec::from_iter(windows.map(|it| it.throughput));
        rates.sort_by(f64::total_cmp);
        let median = if rates.len() < MANY_SHARDS { 0.0 } else { rates[(rates.len() - 1) / 2] };
        let (rate, at) = self.0.unwrap_or((0.0, now));
        let remembered = rate * 0.5_f64.powf((now - at).div_duration_f64(USUAL_HALF_LIFE));
        self.0.insert((median.max(remembered), now)).0
    }
}

#[derive(Default)]
pub(in crate::node) struct Window {
    /// The bytes a second that it is allowed, whatever its commits take.
    pub(in crate::node) fair_rate: f64,
    /// What they have lately taken. It rises at once, and falls slowly.
    commit_time: Duration,
    /// The bytes a second that the log is thought to carry.
    rate: f64,
    /// The window that follows from it, with its floor and any probe.
    limit: usize,
    /// While messages are paced: the bytes that may still enter, as of a time.
    pacer: Option<(f64, Instant)>,
    lag: Lag,
    /// When a commit was last within the target, and last beyond it.
    prompt_at: Option<Instant>,
    late_at: Option<Instant>,
    /// Since when each round has left no room.
    full_since: Option<Instant>,
    /// The bytes of the messages that have been let in and are not yet applied.
    in_flight: usize,
    /// Those of them that are in no sample yet.
    unsampled: usize,
    /// All the bytes of the log that have been applied.
    applied: u64,
    samples: VecDeque<Sample>,
    /// When one last finished.
    finished_at: Option<Instant>,
    /// The bytes a second that the log has lately carried, whoever led it.
    throughput: f64,
    /// When the latest measurement of that began, and the count of applied bytes then.
    watched: Option<(Instant, u64)>,
}

/// The messages of one round.
struct Sample {
    at: Instant,
    /// When work began on the oldest messages that were then uncommitted. They may have been all but
    /// done, so a rate that was counted from `at` could be far too high.
    busy_since: Instant,
    bytes: usize,
    /// How much of the log was then uncommitted, and the count of applied bytes at which that ends.
    uncommitted: usize,
    end: u64,
}

impl Window {
    /// Whether one more message may enter, of any size.
    pub(in crate::node) fn has_room(&self) -> bool {
        self.in_flight <= self.limit && self.pacer.is_none_or(|(credit, _)| credit > 0.0)
    }

    /// A message has added this much to the log.
    pub(in crate::node) fn note_admitted(&mut self, bytes: usize) {
        self.in_flight += bytes;
        self.unsampled += bytes;
        self.pacer = self.pacer.map(|(credit, at)| (credit - bytes as f64, at));
    }

    /// An entry of any kind has been applied.
    pub(in crate::node) fn note_applied(&mut self, bytes: usize) {
        self.applied += bytes as u64;
    }

    /// Starts timing the messages that have been let in since the last call.
    pub(in crate::node) fn start_sample(&mut self, now: Instant, uncommitted: usize) {
        self.full_since = (!self.has_room()).then(|| self.full_since.unwrap_or(now));
        let bytes = std::mem::take(&mut self.unsampled);
        if bytes > 0 {
            let end = self.applied + uncommitted as u64;
            let oldest = self.samples.front().map_or(now, |it| it.at);
            let busy_since = self.finished_at.map_or(oldest, |it| it.max(oldest));
            self.samples.push_back(Sample { at: now, busy_since, bytes, uncommitted, end });
        }
    }

    /// Makes room for the messages that have been applied, and learns from how long they took.
    pub(in crate::node) fn finish_samples(&mut self, now: Now, base: Duration, queueing: Duration) {
        self.lag.set_time(now.wall_ms);
        let now = now.instant;
        while let Some(sample) = self.samples.pop_front_if(|it| it.end <= self.applied) {
            self.in_flight -= sample.bytes;
            let took = now.saturating_duration_since(sample.at).max(Duration::from_millis(1));
            self.lag.note(took.saturating_sub(base));
            self.commit_time = took.max((15 * self.commit_time + took) / 16);
            let target = self.target(base, queueing);
            let busy = took.max(now.saturating_duration_since(sample.busy_since));
            self.finished_at = Some(now);
            let rate = sample.uncommitted as f64 / busy.as_secs_f64() + INCREASE_BYTES_PER_S;
            match took <= target {
                true => self.prompt_at = Some(now),
                false => self.late_at = Some(now),
            }
            // A prompt commit shows only that at least so much fits, and a few late ones may be jitter.
            let is_standing = self.prompt_at.is_none_or(|at| at + target < now);
            self.rate = if is_standing { rate } else { self.rate.max(rate) };
        }
        let lag = self.lag.get();
        let is_full = self.full_since.is_some_and(|since| since + LASTING <= now);
        let was_late = self.late_at.is_some_and(|at| now < at + CAUTION);
        let is_probing = (is_full && was_late || !lag.is_zero() && self.lag.has_grown())
            && self.lag.is_probing(lag * 3 / 4 + PROBE.max(queueing * 6 / 5));
        let span = if is_probing { base + lag / 2 } else { self.target(base, queueing) };
        if was_late {
            self.rate = self.rate.min(CAUTIOUS_GAIN * self.recent_throughput(now));
        }
        let rate = self.rate.max(self.fair_rate).max(LEAST_BYTES_PER_S);
        let fair_limit = self.fair_rate * self.commit_time.min(LONGEST_FAIR).as_secs_f64();
        let limit = fair_limit.max(rate * span.as_secs_f64());
        let (credit, at) = self.pacer.unwrap_or((0.0, now));
        let earned = PACING_GAIN * rate * now.saturating_duration_since(at).as_secs_f64();
        self.pacer = is_full.then_some((credit.min(0.0) + earned, now));
        self.limit = limit as usize;
    }

    /// Measures the throughput, if the log `is_live`, and not being replayed or without a leader.
    pub(in crate::node) fn watch(&mut self, now: Instant, is_live: bool) {
        let began = self.watched.take_if(|(at, _)| !is_live || *at + LASTING <= now);
        if let Some((at, applied)) = began.filter(|_| is_live) {
            // The last second may have been spent in a pause, or in noticing a failure.
            let rate = (self.applied - applied) as f64 / (now - at).as_secs_f64();
            self.throughput = rate.max(self.throughput * 0.75);
        }
        self.watched = self.watched.or(is_live.then_some((now, self.applied)));
    }

    /// A leadership begins, with nothing uncommitted. It needs no slow start up to the throughput.
    pub(in crate::node) fn restart(&mut self) {
        *self = Self { rate: self.throughput, throughput: self.throughput, ..Self::default() };
    }

    /// It counts the measurement that is under way, as the last may be from before a surge began.
    fn recent_throughput(&self, now: Instant) -> f64 {
        let so_far = self.watched.map_or(0.0, |(at, applied)| {
            let time = now.saturating_duration_since(at).max(LASTING / 2);
            (self.applied - applied) as f64 / time.as_secs_f64()
        });
        so_far.max(self.throughput)
    }

    /// Lag varies, so a quarter more is allowed than its least.
    fn target(&self, base: Duration, queueing: Duration) -> Duration {
        base + self.lag.get() * 5 / 4 + queueing
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const QUEUEING: Duration = Duration::from_millis(150);
    const ROUND_TRIP_MS: u64 = 80;

    /// A log that is offered so many bytes in each millisecond, and can carry so many. Returns, for
    /// each millisecond, the bytes that the window held back and those that were uncommitted.
    fn play(offered: usize, capacity: impl Fn(u64) -> usize) -> Vec<(usize, usize)> {
        let (start, mut window, mut carried) = (Instant::now(), Window::default(), VecDeque::new());
        let (mut held, mut unsent, mut uncommitted) = (0, 0, 0);
        Vec::from_iter((0..10_000).map(|time_ms| {
            let now = start + Duration::from_millis(time_ms);
            carried.push_back(capacity(time_ms).min(unsent));
            unsent -= capacity(time_ms).min(unsent);
            let applied = carried.pop_front_if(|_| time_ms >= ROUND_TRIP_MS).unwrap_or(0);
            window.note_applied(applied);
            window.watch(now, true);
            window.finish_samples(
                Now { instant: now, wall_ms: time_ms },
                Duration::from_millis(ROUND_TRIP_MS),
                QUEUEING,
            );
            (held, uncommitted) = (held + offered, uncommitted - applied);
            while held >= 100 && window.has_room() {
                window.note_admitted(100);
                (held, unsent, uncommitted) = (held - 100, unsent + 100, uncommitted + 100);
            }
            window.start_sample(now, uncommitted);
            (held, uncommitted)
        }))
    }

    #[test]
    fn at_any_overload_the_log_is_kept_busy_and_its_queue_short_from_the_start() {
        for offered in [1500, 4000, 100_000] {
            let run = play(offered, |_| 1000);
            assert!(run.iter().all(|(_, uncommitted)| *uncommitted < 300_000));
            assert!(10_000 * offered - run[9999].0 > 9_500_000);
        }
    }

    /// Bug K27.
    #[test]
    #[should_panic(expected = "the log idled")]
    fn at_any_overload_the_log_idles_for_under_two_percent() {
        for offered in [1500, 4000, 100_000] {
            let held = play(offered, |_| 1000)[9999].0;
            assert!(10_000 * offered - held > 9_800_000, "the log idled");
        }
    }

    #[test]
    fn a_load_that_fits_is_held_back_only_at_its_start_and_around_a_pause() {
        let run = play(1500, |time_ms| if (5000..5800).contains(&time_ms) { 0 } else { 20_000 });
        assert!(run[500..5000].iter().chain(&run[6300..]).all(|(held, _)| *held == 0));
    }

    /// A log with room for any load, whose commits go on a pulse and then take a time that other
    /// traffic decides. Returns the most milliseconds' worth of load that was held after the start.
    fn held_ms(delays: [u64; 3], seed: u64) -> usize {
        held_at(0.0, delays, seed)
    }

    fn held_at(
        fair_rate: f64,
        [least_ms, spread_ms, queueing_ms]: [u64; 3],
        mut seed: u64,
    ) -> usize {
        const PULSE_MS: u64 = 40;
        let (start, mut window, mut batches) = (Instant::now(), Window::default(), VecDeque::new());
        let (mut held, mut unsent, mut uncommitted, mut takes_ms) = (0, 0, 0, least_ms);
        let base = Duration::from_millis(70 + PULSE_MS);
        window.fair_rate = fair_rate;
        let run = Vec::from_iter((0..60_000).map(|wall_ms| {
            let instant = start + Duration::from_millis(wall_ms);
            if wall_ms % 400 == 0 {
                seed = seed.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
                takes_ms = least_ms + (seed >> 33) % spread_ms;
            }
            if wall_ms % PULSE_MS == 0 {
                batches.push_back((wall_ms + takes_ms, std::mem::take(&mut unsent)));
            }
            while let Some((_, applied)) = batches.pop_front_if(|(due_ms, _)| *due_ms <= wall_ms) {
                window.note_applied(applied);
                uncommitted -= applied;
            }
            window.watch(instant, true);
            window.finish_samples(
                Now { instant, wall_ms },
                base,
                Duration::from_millis(queueing_ms),
            );
            held += 4000;
            while held > 0 && window.has_room() {
                window.note_admitted(400);
                (held, unsent, uncommitted) = (held - 400, unsent + 400, uncommitted + 400);
            }
            window.start_sample(instant, uncommitted);
            held / 4000
        }));
        run[8000..].iter().copied().max().unwrap_or_default()
    }

    /// Bug XP40. These are the commit times of 21 relays that had lost 19, in which each shard had a fortieth part.
    #[test]
    fn a_shard_keeps_up_with_the_usual_one_however_wildly_commit_times_vary() {
        let held = |fair_rate| [1, 2, 3, 4].map(|seed| held_at(fair_rate, [400, 1100, 250], seed));
        println!("{:?} ms were held, and {:?} with no fair rate", held(4e6), held(0.0));
        assert!(held(4e6).iter().all(|it| *it < 3000), "{:?}", held(4e6));
    }

    #[test]
    fn a_load_that_fits_is_not_held_back_for_delay_that_other_traffic_causes() {
        for delays in [[150, 150, 200], [170, 180, 200], [150, 300, 500], [300, 300, 500]] {
            assert_eq!([1, 2, 3, 4].map(|seed| held_ms(delays, seed)), [0; 4], "{delays:?}");
        }
    }
}
