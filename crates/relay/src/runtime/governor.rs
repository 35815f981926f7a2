//! How fast devices may be written to, so that the node's way out to the network never overflows.
//!
//! A packet that is dropped there costs a timeout, and the log's are dropped with the rest. A write
//! that waits here costs less than nothing: records for that device gather meanwhile, and all go in
//! one packet. So a full link slows deliveries evenly, and carries more of them.
//!
//! The unit is one small write. There is no limit until the link is found to be crowded.

use std::time::{Duration, Instant};

use hawser_cluster::CROWDED;

const REVIEW: Duration = Duration::from_millis(100);
/// The delay may not be the writes' doing, so each connection keeps this many a second,
const LEAST_FOR_EACH: f64 = 1.5;
/// and the node this many.
const LEAST: f64 = 10_000.0;
const CUT: f64 = 0.88;
/// The limit creeps up at first, and then ever faster while no crowding is found.
const CREEP: f64 = 0.002;
const FASTEST: f64 = 0.1;

#[derive(Default)]
pub(super) struct Governor {
    limit: Option<f64>,
    /// When the last review was, and how much had been spent by then.
    last: Option<(Instant, u64)>,
    /// How many reviews in a row have found no crowding, or have found some.
    clear: u32,
    crowded: u32,
}

impl Governor {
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
        let least = LEAST.max(LEAST_FOR_EACH * connections as f64);
        (self.clear, self.crowded) = if delay < CROWDED {
            (self.clear.saturating_add(1), 0)
        } else {
            (0, self.crowded.wrapping_add(1))
        };
        let growth = 1.0 + FASTEST.min(CREEP * f64::from(self.clear));
        self.limit = match (self.limit, self.crowded) {
            (Some(limit), 0) => Some(limit * growth).filter(|limit| *limit < 4.0 * rate.max(least)),
            // One bad reading may be chance, and a cut takes a review or two to show.
            (limit, crowded) if crowded % 2 == 0 && crowded > 0 => {
                Some(least.max(CUT * limit.map_or(rate, |limit| limit.min(rate))))
            }
            (limit, _) => limit,
        };
        self.limit
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The limits over a minute, on a link that carries `capacity` and answers a review late.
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
        (0..600).map(step).collect()
    }

    #[test]
    fn the_limit_settles_near_what_the_link_carries_and_goes_when_the_load_does() {
        let limits = limits(50_000.0, |review| if review < 400 { 150_000.0 } else { 8000.0 });
        let near = |limit: &Option<f64>| limit.is_some_and(|it| (33_000.0..60_000.0).contains(&it));
        assert!(limits[40..400].iter().all(near), "{limits:?}");
        assert_eq!(limits[599], None);
    }

    #[test]
    fn a_link_with_room_is_never_limited() {
        assert!(limits(50_000.0, |_| 45_000.0).iter().all(Option::is_none));
    }
}
