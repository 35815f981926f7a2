//! Which devices should move to another relay of the region.
//!
//! Devices choose relays at random, and then stay. So a relay that has restarted stays empty, and a
//! slow one keeps its full share. Four times a second, each tells the others how many devices it
//! has and how late it is with them, and refers a few to those that are clearly better off.
//!
//! - **No herd.** A relay is sent only so many at each review, shared among all that would send any.
//! - **No swinging.** Between being quick enough to take devices and slow enough to lose them is a
//!   wide gap, as there is between fuller and emptier. One that lost some for slowness takes none for a while.
//! - **No help, no move.** If all are about as slow, nobody is referred.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use hawser_cluster::NodeId;

/// A relay with the first lag loses devices to one with the second.
const SLOW_MS: u32 = 40;
const QUICK_MS: u32 = 20;
/// It also loses them to one that is this many times as quick. Lags on full links vary by a factor
/// of two or three from one second to the next.
const QUICKER: u32 = 5;
/// The lag is the median of the worst in each of this many reviews, so one pause does not count.
const REVIEWS: usize = 5;
/// How long a relay that has been slower than another takes no devices.
const WARY: Duration = Duration::from_secs(30);
/// A relay is much fuller than another if it has a quarter more devices, and this many besides.
const FEW: u32 = 64;
/// At each review, the most that a relay loses or is sent, as a share of its devices or of the
/// region's mean.
const FOR_SLOWNESS: f64 = 0.02;
const FOR_FULLNESS: f64 = 0.005;
/// A report is out of date after this long.
const FRESH: Duration = Duration::from_secs(1);

/// What a node's gateways are carrying.
#[derive(Debug, Clone, Copy)]
pub struct Load {
    /// Their connections.
    pub devices: usize,
    /// The most that they may have.
    pub limit: usize,
    /// The longest that a new record has waited to leave the node, since the last such figure.
    pub lag: Duration,
}

/// What a node tells its region.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Report {
    pub(super) devices: u32,
    pub(super) lag_ms: u32,
    /// Whether devices may be referred to it.
    pub(super) welcomes: bool,
}

impl Report {
    fn is_slower_than(self, other: Self) -> bool {
        self.lag_ms >= SLOW_MS && other.lag_ms <= QUICK_MS.max(self.lag_ms / QUICKER)
    }

    /// The pace at which it should send devices to `other`, if at all.
    fn pace_to(self, other: Self) -> Option<f64> {
        match other.welcomes && self.devices > 0 {
            true if self.is_slower_than(other) => Some(FOR_SLOWNESS),
            true if other.lag_ms > QUICK_MS => None,
            true if self.devices.saturating_sub(other.devices) > other.devices / 4 + FEW => {
                Some(FOR_FULLNESS)
            }
            _ => None,
        }
    }
}

#[derive(Default)]
pub(super) struct Balance {
    /// The latest, with the worst lag since the last review.
    load: Option<Load>,
    lags: VecDeque<Duration>,
    slow_at: Option<Instant>,
    others: BTreeMap<NodeId, (Instant, Report)>,
    /// The fraction of a device that is still to be referred.
    owed: f64,
}

impl Balance {
    pub(super) fn observe(&mut self, load: Load) {
        let lag = self.load.map_or(load.lag, |last| last.lag.max(load.lag));
        self.load = Some(Load { lag, ..load });
    }

    pub(super) fn hear(&mut self, now: Instant, from: NodeId, report: Report) {
        self.others.insert(from, (now, report));
    }

    /// This node's own report, unless too little has been observed.
    pub(super) fn review(&mut self, now: Instant, serving: bool) -> Option<Report> {
        let Load { devices, limit, lag } = self.load.take()?;
        self.lags.truncate(REVIEWS - 1);
        self.lags.push_front(lag);
        if self.lags.len() < REVIEWS {
            return None;
        }
        let mut lags = Vec::from(self.lags.clone());
        let lag_ms = lags.select_nth_unstable(REVIEWS / 2).1.as_millis() as u32;
        let wary = self.slow_at.is_some_and(|at| now < at + WARY);
        let welcomes = serving && !wary && devices < limit - limit / 25;
        Some(Report { devices: devices as u32, lag_ms, welcomes })
    }

    /// How many devices to refer to each node, at the review that gave `own`.
    pub(super) fn referrals(&mut self, now: Instant, own: Report) -> Vec<(NodeId, usize)> {
        self.others.retain(|_, (at, _)| now < *at + FRESH);
        let all: Vec<_> = self.others.values().map(|(_, it)| *it).chain([own]).collect();
        let mean = all.iter().map(|it| f64::from(it.devices)).sum::<f64>() / all.len() as f64;
        let scale = mean.min(own.devices.into());
        let takers = all.iter().filter(|it| own.pace_to(**it).is_some()).count();
        if all.iter().any(|it| it.welcomes && own.is_slower_than(*it)) {
            self.slow_at = Some(now);
        }
        let referral = |(node, (_, other)): (&NodeId, &(Instant, Report))| {
            let givers = all.iter().filter(|it| it.pace_to(*other).is_some()).count();
            self.owed += own.pace_to(*other)? * scale / takers.max(givers) as f64;
            let count = self.owed as usize;
            self.owed = self.owed.fract();
            (count > 0).then_some((*node, count))
        };
        self.others.iter().filter_map(referral).collect()
    }
}

#[cfg(test)]
mod tests;
