//! How fast devices may be written to, so that the node's way out to the network never overflows.
//!
//! A packet that is dropped there costs a timeout, and the log's are dropped with the rest. A write
//! that waits here saves packets: records for that device gather meanwhile, and all go in
//! one packet. So a full link slows deliveries evenly, and carries more of them.
//!
//! The unit is one small write. There is no limit until the link is found to be crowded.
//!
//! A [starved](super::starvation) processor delays beacons too, but only now and then. So on such a
//! machine, only a queue that stands counts.

use std::time::{Duration, Instant};

use hawser_cluster::CROWDED;

const REVIEW: Duration = Duration::from_millis(100);
/// The delay may not be the writes' doing, so each connection keeps this many a second,
const LEAST_FOR_EACH: f64 = 1.5;
/// and the node this many.
const LEAST: f64 = 10_000.0;
/// A thread that usually waits this long for a processor sometimes waits for milliseconds.
const STARVED: Duration = Duration::from_micros(150);
/// A queue stands once this many reviews in a row have found it.
const STANDING: u32 = 3;
const CUT: f64 = 0.92;
/// A limit that binds creeps up at first, and then ever faster while no crowding is found.
const CREEP: f64 = 0.001;
const FASTEST: f64 = 0.1;
/// One that does not bind still smooths bursts, and is kept for this many reviews.
const REMEMBERED: u32 = 300;

#[derive(Default)]
pub(super) struct Governor {
    limit: Option<f64>,
    /// When the last review was, and how much had been spent by then.
    last: Option<(Instant, u64)>,
    /// The recent rate of spending. It falls slowly, as dropped packets make it dip.
    rate: f64,
    /// Reviews since one found crowding, if any has lately.
    clear: Option<u32>,
    /// How many in a row have found a queue.
    queued: u32,
    starved: bool,
    cut: Option<Instant>,
}

impl Governor {
    /// Takes the time for which a thread here has lately waited for a processor.
    pub(super) fn set_usual_wait(&mut self, wait: Duration) {
        self.starved = wait >= STARVED;
    }

    /// Takes the delay on the way out, and all that gateways have ever spent. Gives their limit.
    pub(super) fn review(
        &mut self,
        now: Instant,
        delay: Duration,
        spent: u64,
        connections: usize,
    ) -> Option<f64> {
        let (then, before) = *self.last.get_or_insert((now, spent));
        if now < then + REVIEW {
            return self.limit;
        }
        self.last = Some((now, spent));
        let rate = (spent - before) as f64 / (now - then).as_secs_f64();
        self.rate += (rate - self.rate) * if rate > self.rate { 0.5 } else { 0.1 };
        let clear = self.clear.map(|reviews| reviews + 1).filter(|reviews| *reviews < REMEMBERED);
        self.queued = if delay >= CROWDED { self.queued.saturating_add(1) } else { 0 };
        if self.queued >= if self.starved { STANDING } else { 1 } {
            // One bad reading may be chance, and a cut takes a review or two to show.
            let sure = self.limit.is_some() || clear.is_some_and(|reviews| reviews <= 5);
            if sure && self.cut.is_none_or(|at| now >= at + 2 * REVIEW) {
                self.cut = Some(now);
                let least = LEAST.max(LEAST_FOR_EACH * connections as f64);
                let from = self.limit.map_or(self.rate, |limit| limit.min(self.rate / CUT));
                self.limit = Some(least.max(from * CUT));
            }
            self.clear = Some(0);
        } else {
            let binds = self.limit.is_some_and(|limit| rate > limit * CUT);
            self.clear = clear;
            let growth = FASTEST.min(CREEP * f64::from(clear.filter(|_| binds).unwrap_or(1)));
            self.limit = clear.and(self.limit).map(|limit| limit * (1.0 + growth));
        }
        self.limit
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The limits over 90 s, on a link that carries `capacity` and answers a review late.
    fn limits(capacity: f64, demand: impl Fn(u32) -> f64) -> Vec<Option<f64>> {
        let (mut governor, start) = (Governor::default(), Instant::now());
        let (mut spent, mut queued, mut limit) = (0.0, 0.0, None::<f64>);
        let step = |review| {
            let delay = Duration::from_secs_f64(queued / capacity);
            let sent = limit.map_or(demand(review), |it| it.min(demand(review))) / 10.0;
            (spent, queued) = (spent + sent, (queued + sent - capacity / 10.0).clamp(0.0, 1500.0));
            limit = governor.review(start + REVIEW * review, delay, spent as u64, 5000);
            limit
        };
        (0..900).map(step).collect()
    }

    #[test]
    fn the_limit_settles_near_what_the_link_carries_and_goes_when_the_load_does() {
        let limits = limits(50_000.0, |review| if review < 400 { 150_000.0 } else { 8000.0 });
        let near = |limit: &Option<f64>| limit.is_some_and(|it| (33_000.0..60_000.0).contains(&it));
        assert!(limits[40..400].iter().all(near), "{limits:?}");
        assert_eq!(limits[899], None);
    }

    #[test]
    fn a_starved_machine_is_limited_only_by_a_queue_that_stands() {
        let is_limited = |usual_wait, delays_ms: [u64; 5]| {
            let (mut governor, start) = (Governor::default(), Instant::now());
            governor.set_usual_wait(usual_wait);
            (0..100).zip(delays_ms.into_iter().cycle()).any(|(review, delay_ms)| {
                let (now, delay) = (start + REVIEW * review, Duration::from_millis(delay_ms));
                governor.review(now, delay, 2000 * u64::from(review), 5000).is_some()
            })
        };
        assert!(is_limited(Duration::ZERO, [0, 9, 1, 40, 6]));
        assert!(!is_limited(STARVED, [0, 9, 1, 40, 6]));
        assert!(is_limited(STARVED, [9; 5]));
    }

    #[test]
    fn a_link_with_room_is_never_limited() {
        assert!(limits(50_000.0, |_| 45_000.0).iter().all(Option::is_none));
    }
}
