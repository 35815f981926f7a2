//! What a relay says of itself: how late it is, and how quickly it will take devices.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use super::{FEW, NEGLIGIBLE_MS, Report, Usual};

const REVIEWS_A_MINUTE: f64 = 240.0;
/// The delay is the median of the worst in each of this many reviews, so one pause does not count.
const REVIEWS: usize = 5;
/// Others' reports are up to this many reviews old. A delay that all share reaches each relay before
/// news of it does, so a relay judges itself by the least that it has reported in that time.
const NEWS_REVIEWS: usize = 3;
/// The share of the mean number of devices that a relay takes in the span of its own delay. A full
/// link writes to each device once in that time, so handshakes then have about 4% of it.
const INTAKE: f64 = 0.005;
/// An edge takes devices as if the mean were at least this, which is 100 a second while it is quick.
const LEAST_EDGE_MEAN: f64 = 600.0;
/// The intake is multiplied by how many times this many milliseconds a move gains, up to the second figure.
const URGENCY: (f64, f64) = (300.0, 4.0);
/// However quick it is, it takes no more a second than this. Its link may be just short of full.
const MOST_INTAKE: f64 = 1000.0;
/// The same for an edge, which may have one core for its handshakes and all else.
const MOST_EDGE_INTAKE: f64 = 400.0;
/// How long a relay that has been slow takes no devices. Only taking some shows whether it has
/// recovered, so each relapse doubles this and halves the pace at which it then begins.
const BACKOFF: RangeInclusive<Duration> = Duration::from_secs(4)..=Duration::from_secs(32);
/// An edge keeps this share of its pace meanwhile, unless it was very slow. Busy edges are slow by turns,
/// so all would be waiting, and every newcomer would stay on its relay.
const LEAST_EDGE_CONFIDENCE: f64 = 0.1;
/// Relapses are forgotten after this long without one.
const FORGIVEN: Duration = Duration::from_secs(90);

/// What a node's gateways are carrying.
#[derive(Debug, Clone, Copy)]
pub struct Load {
    /// Their connections.
    pub devices: usize,
    /// The most that they may have.
    pub limit: usize,
    /// The longest that a committed record has taken to leave the node, since the last such figure.
    pub delay: Duration,
}

#[derive(Debug, Default)]
pub(super) struct Gauge {
    /// The latest, with the worst delay since the last review.
    load: Option<Load>,
    delays: VecDeque<Duration>,
    reported_ms: [u32; NEWS_REVIEWS],
    /// When it was last slow, and for how long after that it takes no devices.
    backoff: Option<(Instant, Duration)>,
    /// Whether it has been very slow since that wait began.
    was_very_slow: bool,
}

impl Gauge {
    pub(super) fn observe(&mut self, load: Load) {
        let delay = self.load.map_or(load.delay, |last| last.delay.max(load.delay));
        self.load = Some(Load { delay, ..load });
    }

    /// Takes the relays' mean number of devices, and their usual delay.
    pub(super) fn review(
        &mut self,
        now: Instant,
        is_edge: bool,
        mean: f64,
        usual: Usual,
    ) -> Option<Report> {
        let Load { devices, limit, delay } = self.load.take()?;
        self.delays.truncate(REVIEWS - 1);
        self.delays.push_front(delay);
        if self.delays.len() < REVIEWS {
            return None;
        }
        let mut delays = Vec::from(self.delays.clone());
        let delay_ms = delays.select_nth_unstable(REVIEWS / 2).1.as_millis() as u32;
        let room = u32::try_from(limit.saturating_sub(devices)).unwrap_or(u32::MAX);
        let report =
            Report { devices: devices as u32, delay_ms, room, is_edge, ..Report::default() };

        self.reported_ms.rotate_right(1);
        self.reported_ms[0] = delay_ms;
        let judged = self.as_judged(report);
        let is_slow = devices > 0 && judged.is_slow(usual);
        let confidence = self.confidence(now, is_slow);
        self.was_very_slow = confidence == 0.0 && (self.was_very_slow || judged.is_very_slow());
        let least = if is_edge && !self.was_very_slow { LEAST_EDGE_CONFIDENCE } else { 0.0 };
        let confidence = confidence.max(least);
        let mean = mean.max(if is_edge { LEAST_EDGE_MEAN } else { FEW.into() });
        let per_s = confidence * INTAKE * mean * 1000.0 / f64::from(report.delay());
        Some(Report { intake: (60.0 * per_s.min(most_per_s(report))) as u32, ..report })
    }

    /// The latest report, with the delay that may be compared with others'.
    pub(super) fn as_judged(&self, report: Report) -> Report {
        Report { delay_ms: self.reported_ms.into_iter().fold(u32::MAX, u32::min), ..report }
    }

    /// The share of its full pace at which it takes devices.
    fn confidence(&mut self, now: Instant, is_slow: bool) -> f64 {
        self.backoff.take_if(|(at, _)| now >= *at + FORGIVEN);
        if is_slow {
            let wait = match self.backoff {
                None => *BACKOFF.start(),
                Some((at, wait)) if now < at + wait => wait,
                Some((_, wait)) => *BACKOFF.end().min(&(2 * wait)),
            };
            self.backoff = Some((now, wait));
        }
        match self.backoff {
            None => 1.0,
            Some((at, wait)) if now < at + wait => 0.0,
            Some((at, wait)) => {
                (*BACKOFF.start() + (now - at - wait) / 2).div_duration_f64(wait).min(1.0)
            }
        }
    }
}

/// A [`Report::intake`], for one review.
pub(super) fn per_review(intake: u32) -> f64 {
    f64::from(intake) / REVIEWS_A_MINUTE
}

/// A taker's intake for one review, of devices that would each gain so much. It is never more than
/// if the taker had no delay.
pub(super) fn hurried(taker: Report, gain_ms: u32) -> f64 {
    let most = URGENCY.1.min(f64::from(taker.delay()) / f64::from(NEGLIGIBLE_MS));
    let urgency = (f64::from(gain_ms) / URGENCY.0).clamp(1.0, most);
    (per_review(taker.intake) * urgency).min(most_per_s(taker) * 60.0 / REVIEWS_A_MINUTE)
}

/// How many devices an edge is given at one review, whatever its own intake, by relays with this one's
/// delay. That is none while they are quick, and all that it can take once their lateness outweighs its own.
pub(super) fn relief(giver: Report, taker: Report) -> f64 {
    if giver.is_edge || !taker.is_edge {
        return 0.0;
    }
    let urgency = f64::from(giver.lateness_for_edges()) / f64::from(taker.delay());
    urgency.min(1.0) * most_per_s(taker) * 60.0 / REVIEWS_A_MINUTE
}

/// A relay stops well short of being nearly full, and devices take a while to show in its count.
fn most_per_s(report: Report) -> f64 {
    let most = if report.is_edge { MOST_EDGE_INTAKE } else { MOST_INTAKE };
    most.min(f64::from(report.room.saturating_sub(2 * report.reserve())) / 3.0)
}
