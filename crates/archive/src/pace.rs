//! How much of this node's link history may have: what the log leaves over.
//!
//! There is no limit until the log's own packets queue. From then on the limit shrinks in proportion to
//! any delay above a target, and grows while there is less, as in LEDBAT (RFC 6817). It applies to what
//! the node serves, and separately to what it asks for. What it sends to devices has [another](DevicePace).
//!
//! A link that queues while history is idle has little room. There history starts from near the floor,
//! as a burst would stall the log before any heartbeat had told of it.

use std::time::Duration;

/// The queueing delay to aim at. Live traffic keeps less, so it does not starve history.
const TARGET: Duration = Duration::from_millis(80);
/// While the log is late by the first of these, the target is as little as the second. A short queue
/// overflows before it reaches the usual one.
const LATE: (Duration, Duration) = (Duration::from_millis(400), Duration::from_millis(15));
/// With under this share of the target, the link is idle.
const IDLE: f64 = 0.25;

/// History always has this many bytes a second, and this share of the log's. A device cannot send until
/// it has read its group, and the queue may be none of history's making.
const FLOOR: (f64, f64) = (32_000.0, 0.125);
/// The same for what goes to devices. One that has fallen behind must read faster than its groups are written.
const DEVICES_FLOOR: (f64, f64) = (128_000.0, 1.0);
/// Those are reviewed this often.
const REVIEW: Duration = Duration::from_millis(100);
/// A queue is standing once this many reviews in a row have found it.
const STANDING: u32 = 3;
/// The growth in a review that finds no delay.
const GAIN: f64 = 0.05;
/// The cut for a delay that has grown by a whole target since the last review. Without it the limit
/// would swing, as in PIE (RFC 8033).
const DAMPING: f64 = 0.1;
/// The largest change in a review, but for the growth once so many in a row have found the link idle.
const STEP: f64 = 0.15;
const HASTE: (u32, f64) = (10, 0.2);
/// A limit is lifted once it is this many times what is being used.
const SLACK: f64 = 4.0;
/// Time unused can be made up for this long, which is a little more than a tick.
const BURST: Duration = Duration::from_millis(120);
/// How far ahead of the limit pressing requests may go.
const CREDIT: Duration = Duration::from_secs(1);

/// How the log is faring on this node.
#[derive(Clone, Copy, Debug, Default)]
pub struct LogDelay {
    /// How long its packets wait in the queues of this node's own link.
    pub link: Duration,
    /// How much later entries are committed and applied than distance explains, whoever causes that.
    pub lateness: Duration,
    /// The round trip to the farthest node, without queues.
    pub farthest: Duration,
}

/// What a [`Pace`] goes by.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Pressure {
    link: Duration,
    is_late: bool,
    /// All the records that the log has brought.
    pub log_bytes: u64,
    pub farthest: Duration,
}

impl Pressure {
    /// Returns whether that may change a limit or a window.
    pub(crate) fn set_delay(&mut self, LogDelay { link, lateness, farthest }: LogDelay) -> bool {
        self.is_late = lateness >= LATE.0;
        let has_moved = farthest.abs_diff(self.farthest) > TARGET / 4;
        if has_moved {
            self.farthest = farthest;
        }
        std::mem::replace(&mut self.link, link).max(link) > LATE.1.mul_f64(IDLE) || has_moved
    }
}

#[derive(Clone, Copy)]
pub(crate) enum Direction {
    Serving,
    Asking,
}

#[derive(Debug, Default)]
pub(crate) struct Pace {
    pub pressure: Pressure,
    /// In bytes a second.
    limit: Option<f64>,
    /// By [`Direction`]: when the bytes so far are paid for, and those since the last review.
    paid_at: [Duration; 2],
    spent: [usize; 2],
    /// When the last review was, and the log's bytes by then.
    reviewed: (Duration, u64),
    /// The recent rates of the busier direction, and of the log.
    rate: f64,
    log_rate: f64,
    /// The link's delay in seconds while history makes next to no use of it. A busy processor causes
    /// some. It counts as no delay, and the target is at least twice it.
    noise_s: f64,
    /// The delay at the last review, as a multiple of the target.
    delay: f64,
    /// How many reviews in a row have found a queue, and an idle link.
    queued: u32,
    idle: u32,
}

impl Pace {
    pub(crate) fn allows(&self, direction: Direction, now: Duration) -> bool {
        self.limit.is_none() || self.paid_at[direction as usize] <= now
    }

    /// Whether it allows a pressing request, which others then wait for.
    pub(crate) fn lends(&self, direction: Direction, now: Duration) -> bool {
        self.allows(direction, now + CREDIT)
    }

    /// The part of the floor that goes by the log's bytes. Any link that carries the log has that much.
    pub(crate) fn share_of_log(&self) -> f64 {
        FLOOR.1 * self.log_rate
    }

    pub(crate) fn spend(&mut self, direction: Direction, bytes: usize, now: Duration) {
        self.spent[direction as usize] += bytes;
        let paid_at = &mut self.paid_at[direction as usize];
        *paid_at = (*paid_at).max(now.saturating_sub(BURST)) + time_of(bytes, self.limit);
    }

    /// How long so many bytes take.
    pub(crate) fn time_of(&self, bytes: usize) -> Duration {
        time_of(bytes, self.limit)
    }

    pub(crate) fn is_limited(&self) -> bool {
        self.limit.is_some()
    }

    /// Call it at each tick.
    pub(crate) fn review(&mut self, now: Duration) {
        self.review_above(FLOOR, now);
    }

    fn review_above(&mut self, floor: (f64, f64), now: Duration) {
        let Pressure { link, is_late, log_bytes, .. } = self.pressure;
        let (then, log_bytes_then) = std::mem::replace(&mut self.reviewed, (now, log_bytes));
        let seconds = now.saturating_sub(then).as_secs_f64().max(0.001);
        let [served, asked] = std::mem::take(&mut self.spent);
        let follow = |mean: &mut f64, bytes: f64, span_s: f64| {
            *mean += (bytes / seconds - *mean) * (seconds / span_s).min(1.0);
        };
        follow(&mut self.rate, served.max(asked) as f64, 0.5);
        follow(&mut self.log_rate, (log_bytes - log_bytes_then) as f64, 5.0);

        let floor = floor.0.max(floor.1 * self.log_rate);
        let is_idle = self.rate < 2.0 * FLOOR.0.max(self.share_of_log());
        if is_idle {
            follow(&mut self.noise_s, link.min(TARGET / 2).as_secs_f64() * seconds, 2.0);
        }
        let target_s = if is_late { LATE.1 } else { TARGET }.as_secs_f64().max(2.0 * self.noise_s);
        let delay = (link.as_secs_f64() - self.noise_s).max(0.0) / (target_s - self.noise_s);

        let rise = delay - std::mem::replace(&mut self.delay, delay);
        self.queued = if delay > 1.0 { self.queued.saturating_add(1) } else { 0 };
        self.idle = if delay <= IDLE { self.idle.saturating_add(1) } else { 0 };
        let demand = self.rate.max(floor);
        let is_wary = is_idle && self.noise_s > LATE.1.as_secs_f64();
        let from = match self.limit {
            // To cut a limit that does not bind would change nothing.
            limit if self.queued >= STANDING => limit.map_or(demand, |it| it.min(1.25 * demand)),
            Some(limit) => limit,
            None if is_wary => SLACK * demand,
            None => return,
        };
        let change = (GAIN * (1.0 - delay) - DAMPING * rise).clamp(-STEP, STEP);
        let change = if self.idle >= HASTE.0 { HASTE.1 } else { change };
        let limit = floor.max(from * (1.0 + change));
        self.limit = (limit < SLACK * demand || is_wary).then_some(limit.min(SLACK * demand));
    }
}

/// The pace of the history that a node sends to devices and edges, whether that came from its memory,
/// its disk or another node. Times are on a monotonic clock with any origin.
#[derive(Debug, Default)]
pub struct DevicePace(Pace);

impl DevicePace {
    /// Takes how the log is faring, and all the bytes that it has brought. It may be called at any rate.
    pub fn review(&mut self, delay: LogDelay, log_bytes: u64, now: Duration) {
        if now >= self.0.reviewed.0 + REVIEW {
            self.0.pressure.set_delay(delay);
            self.0.pressure.log_bytes = log_bytes;
            self.0.review_above(DEVICES_FLOOR, now);
        }
    }

    /// Pays for the bytes that have been sent since the last call, and returns how many more may be now.
    pub fn credit(&mut self, sent_bytes: usize, now: Duration) -> usize {
        self.0.spend(Direction::Serving, sent_bytes, now);
        let unused = now.saturating_sub(self.0.paid_at[Direction::Serving as usize]);
        self.0.limit.map_or(usize::MAX, |limit| (limit * unused.as_secs_f64()) as usize)
    }
}

fn time_of(bytes: usize, limit: Option<f64>) -> Duration {
    limit.map_or(Duration::ZERO, |limit| Duration::from_secs_f64(bytes as f64 / limit))
}

#[cfg(test)]
mod tests {
    use super::*;

    const TICK: Duration = Duration::from_millis(100);

    /// Plays a link whose log takes half, while history wants all that it can get. The delay is heard of
    /// two ticks late. Returns history's share of what is left, and the longest queue, once they have settled.
    fn play(bytes_per_s: f64) -> (f64, Duration) {
        let (mut pace, mut queued, mut delays) = (Pace::default(), 0.0, [Duration::ZERO; 2]);
        let (mut served, mut longest) = (0.0, Duration::ZERO);
        for tick in 1..=600 {
            let (now, mut bytes) = (TICK * tick, 0.0);
            while pace.allows(Direction::Serving, now) && bytes < bytes_per_s / 10.0 {
                pace.spend(Direction::Serving, (bytes_per_s / 1000.0) as usize, now);
                bytes += bytes_per_s / 1000.0;
            }
            queued = (queued + bytes - bytes_per_s / 20.0).max(0.0);
            delays = [delays[1], Duration::from_secs_f64(queued / bytes_per_s)];
            pace.pressure.log_bytes += (bytes_per_s / 20.0) as u64;
            pace.pressure.set_delay(LogDelay { link: delays[0], ..LogDelay::default() });
            pace.review(now);
            if tick > 100 {
                (served, longest) = (served + bytes, longest.max(delays[1]));
            }
        }
        (served / (50.0 * bytes_per_s / 2.0), longest)
    }

    /// Bug XP3.
    #[test]
    fn history_gets_what_the_log_leaves_of_any_link() {
        for bytes_per_s in [500e3, 2e6, 75e6, 1e9] {
            let (share, queue) = play(bytes_per_s);
            assert!(share > 0.85 && queue < 3 * TARGET, "{bytes_per_s}: {share}, {queue:?}");
        }
    }

    /// Bug XP33. The log takes a tenth of the link, and devices would take all that they were given.
    #[test]
    fn devices_get_what_the_log_leaves_of_any_link() {
        for bytes_per_s in [1e6, 10e6, 1e9] {
            let (mut pace, mut queued, mut sent) = (DevicePace::default(), 0.0, 0);
            let (mut served, mut longest) = (0.0, Duration::ZERO);
            for step in 1..=6000 {
                let (now, link) = (TICK / 10 * step, Duration::from_secs_f64(queued / bytes_per_s));
                let log_bytes = (now.as_secs_f64() * bytes_per_s / 10.0) as u64;
                pace.review(LogDelay { link, ..LogDelay::default() }, log_bytes, now);
                sent = pace.credit(sent, now).min(bytes_per_s as usize / 50);
                queued = (queued + sent as f64 - 0.9 * bytes_per_s / 100.0).max(0.0);
                if step > 1000 {
                    (served, longest) = (served + sent as f64, longest.max(link));
                }
            }
            let share = served / (50.0 * 0.9 * bytes_per_s);
            assert!(share > 0.85 && longest < 3 * TARGET, "{bytes_per_s}: {share}, {longest:?}");
        }
    }

    #[test]
    fn a_late_log_makes_a_short_queue_count_unless_that_is_there_without_history() {
        // What is served in a tick after half a minute, of a megabyte that is wanted, and whether that is a limit.
        let served = |idle_delay_ms, busy_delay_ms| {
            let (mut pace, mut bytes) = (Pace::default(), 0);
            for tick in 1..=300 {
                let now = TICK * tick;
                let ms = if bytes > 100_000 { busy_delay_ms } else { idle_delay_ms };
                let link = Duration::from_millis(ms);
                pace.pressure.set_delay(LogDelay { link, lateness: LATE.0, ..LogDelay::default() });
                pace.review(now);
                bytes = 0;
                while pace.allows(Direction::Serving, now) && bytes < 1_000_000 {
                    pace.spend(Direction::Serving, 1000, now);
                    bytes += 1000;
                }
            }
            (bytes, pace.is_limited())
        };
        assert!(matches!(served(2, 40), (..200_000, true)), "{:?}", served(2, 40));
        assert_eq!(served(40, 40), (1_000_000, false));
    }

    /// Bug XP3.
    #[test]
    fn history_starts_slowly_only_on_a_link_that_queues_without_it() {
        let limit = |delay_ms| {
            let (mut pace, link) = (Pace::default(), Duration::from_millis(delay_ms));
            pace.pressure.set_delay(LogDelay { link, ..LogDelay::default() });
            (1..=50).for_each(|tick| pace.review(TICK * tick));
            pace.limit
        };
        assert_eq!([10, 30].map(limit), [None, Some(SLACK * FLOOR.0)]);
    }

    #[test]
    fn a_queue_that_history_cannot_cure_leaves_it_an_eighth_of_the_logs_bytes_until_it_has_gone() {
        let mut pace = Pace::default();
        let mut run = |ticks: std::ops::Range<u32>, link| {
            for tick in ticks {
                pace.pressure.log_bytes += 4_800_000;
                pace.pressure.set_delay(LogDelay { link, ..LogDelay::default() });
                pace.review(TICK * tick);
            }
            pace.limit.map(|it| (it / 1e6).round())
        };
        assert_eq!(run(1..300, 10 * TARGET), Some(6.0));
        assert_eq!(run(300..320, Duration::ZERO), None);
    }
}
