//! Which relay a device should be on.
//!
//! Four times a second, each relay tells the others the delay that its devices get, and its room.
//! The *usual* delay is one that a third of the relays achieve. A relay refers devices to others:
//!
//! - if it is *slow*, with twice the usual delay, to those with half of its own after the distance;
//! - if it is nearly full, or much fuller than a neighbour, to those with about the usual delay;
//! - if they are from another region, to those at home that are no worse after the distance.
//!
//! A relay that is *late*, with four times the usual delay and half a second, also turns newcomers
//! away, and is given no shards for a while.
//!
//! So nobody moves when all relays are equally late. The giver's pace grows with the difference,
//! and its own region comes first. Each taker [sets a pace](gauge) too, which its givers share.
//! journal/decisions/relays-compare-delays.md has the reasons for the figures.

mod gauge;

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use hawser_cluster::NodeId;

use self::gauge::Gauge;
pub use self::gauge::Load;
use crate::link::{Advice, Destination};

/// Delays below this are all alike.
const NEGLIGIBLE_MS: u32 = 30;
/// One delay is clearly worse than another if it is this many times as long.
const WORSE: u32 = 2;
/// A relay is late with this many times the usual delay, if that is at least so long.
const LATE: (u32, u32) = (4, 500);
/// It counts as recovered once it has not been late for this long.
const RECOVERY: Duration = Duration::from_secs(10);
/// At each review, a slow relay gives up this share of its devices for each multiple of the usual
/// delay by which it is late.
const GAIN: f64 = 0.015;
/// A surplus of devices is given up over about this many reviews, so that news of it keeps up.
const SURPLUS_REVIEWS: f64 = 8.0;
/// A relay is much fuller than another if it has a fifth more devices, and this many besides.
const FEW: u32 = 16;
/// A relay keeps one part in this many of its connections free, for when another fails.
const RESERVE: u32 = 40;
/// A report is out of date after the first time. A node that is cut off has nothing newer, so it
/// goes by those within the second.
const FRESH: [Duration; 2] = [Duration::from_millis(1250), Duration::from_secs(5)];
/// A usual delay above this means that links are full.
const FULL_LINKS_MS: u32 = 100;
/// Moving a device takes about as many packets as this many writes to it.
const MOVE_WRITES: u32 = 20;
/// The others have processor for this many handshakes at once, and then for one in each such time.
const HANDSHAKES: (u32, Duration) = (3000, Duration::from_micros(500));

/// What a node tells the others.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Report {
    pub(super) devices: u32,
    /// How long after it is committed a record leaves for a device.
    pub(super) delay_ms: u32,
    /// How many more devices it may have. Zero unless it is serving.
    pub(super) room: u32,
    /// How many may be referred to it each minute.
    pub(super) intake: u32,
}

impl Report {
    fn delay(self) -> u32 {
        self.delay_ms.clamp(NEGLIGIBLE_MS, 1 << 20)
    }

    fn is_slow(self, usual_ms: u32) -> bool {
        self.delay() > WORSE * usual_ms
    }

    fn is_late(self, usual_ms: u32) -> bool {
        self.delay() > (LATE.0 * usual_ms).max(LATE.1)
    }

    fn reserve(self) -> u32 {
        self.devices.saturating_add(self.room) / RESERVE
    }

    /// How many devices it has in its reserve.
    fn surplus(self) -> u32 {
        self.reserve().saturating_sub(self.room)
    }

    /// How many devices it should give up at one review if `taker` is to have any, and otherwise zero.
    /// The distance is `None` within a region.
    fn excess_over(self, taker: Self, distance_ms: Option<u32>, usual_ms: u32) -> f64 {
        if self.is_slow(usual_ms) {
            let is_better = WORSE * taker.delay() + distance_ms.unwrap_or(0) < self.delay();
            let share = GAIN * (f64::from(self.delay()) / f64::from(usual_ms) - 1.0);
            return if is_better { share.min(1.0) * f64::from(self.devices) } else { 0.0 };
        }
        let gap = self.devices.saturating_sub(taker.devices);
        let surplus = match distance_ms {
            _ if taker.delay() > usual_ms + usual_ms / 4 => 0,
            None if gap > taker.devices / 5 + FEW => gap / 2,
            _ => self.surplus(),
        };
        f64::from(surplus) / SURPLUS_REVIEWS
    }
}

/// Where another relay is.
#[derive(Debug, Clone)]
pub(super) struct Site {
    pub(super) node: NodeId,
    pub(super) name: String,
    pub(super) region: u32,
    /// The round trip to it, unless it is of this node's region.
    pub(super) distance_ms: Option<u32>,
}

/// What one node knows of every relay's load.
#[derive(Default)]
pub(super) struct Balance {
    gauge: Gauge,
    own: Report,
    late_at: Option<Instant>,
    others: BTreeMap<NodeId, (Instant, Report)>,
}

impl Balance {
    pub(super) fn observe(&mut self, load: Load) {
        self.gauge.observe(load);
    }

    pub(super) fn hear(&mut self, now: Instant, from: NodeId, report: Report) {
        self.others.insert(from, (now, report));
    }

    /// This node's own report, unless too little has been observed.
    pub(super) fn review(&mut self, now: Instant, is_serving: bool) -> Option<Report> {
        self.others.retain(|_, (at, _)| now < *at + FRESH[1]);
        let all = Vec::from_iter(self.fresh(now).chain([self.own]));
        let mean = all.iter().map(|it| f64::from(it.devices)).sum::<f64>() / all.len() as f64;
        let report = self.gauge.review(now, mean, self.usual_ms(now))?;
        let report = if is_serving { report } else { Report { room: 0, intake: 0, ..report } };
        self.own = self.gauge.as_judged(report);
        if self.own.is_late(self.usual_ms(now)) {
            self.late_at = Some(now);
        }
        Some(report)
    }

    /// Whether this node is late, or has yet to recover from that.
    pub(super) fn is_recovering(&self, now: Instant) -> bool {
        self.late_at.is_some_and(|at| now < at + RECOVERY)
    }

    /// How long the others would take to absorb all this node's devices without being delayed.
    /// A full link writes to each device about once in its delay.
    pub(super) fn evacuation_time(&self, now: Instant) -> Duration {
        let hold = Duration::from_millis(self.usual_ms(now).saturating_sub(FULL_LINKS_MS).into());
        (hold * MOVE_WRITES).max(HANDSHAKES.1 * self.own.devices.saturating_sub(HANDSHAKES.0))
    }

    /// What the gateways should do until the next review, given the relays that are live.
    pub(super) fn advise(&self, now: Instant, sites: &[Site]) -> Advice {
        let (own, usual_ms) = (self.own, self.usual_ms(now));
        let relays = self.reports(sites, now, FRESH[0]);
        let mut destinations = self.refuges(&relays, usual_ms);

        let mut given = 0.0;
        for is_near in [true, false] {
            let mut takers = Vec::new();
            for (&(site, taker), to) in relays.iter().zip(&mut destinations) {
                let excess = own.excess_over(taker, site.distance_ms, usual_ms) - given;
                if site.distance_ms.is_none() == is_near && excess > 0.0 && taker.intake > 0 {
                    let pace = gauge::hurried(taker, to.gain_ms);
                    takers.push((to, excess, pace * share((site, taker), &relays, usual_ms)));
                }
            }
            let offered: f64 = takers.iter().map(|(_, _, share)| share).sum();
            for (to, excess, share) in takers {
                to.referrals = share * (excess / offered).min(1.0);
                given += to.referrals;
            }
        }
        for (&(site, taker), to) in relays.iter().zip(&mut destinations) {
            let is_no_worse = site.distance_ms.is_some_and(|it| taker.delay() <= own.delay() + it);
            if is_no_worse && !taker.is_slow(usual_ms) {
                let hosts = relays.iter().filter(|(it, _)| it.region != site.region).count() + 1;
                to.returns = gauge::per_review(taker.intake) / hosts as f64;
            }
        }
        let mut with_room =
            relays.iter().filter(|(_, it)| it.room > it.reserve() && !it.is_slow(usual_ms));
        Advice {
            delay_ms: own.delay_ms,
            is_slow: own.is_slow(usual_ms),
            is_late: own.is_late(usual_ms),
            has_room_elsewhere: with_room.next().is_some(),
            has_room: own.room > 0,
            destinations,
        }
    }

    /// Where the devices of a node that is cut off should go, given the relays that it has lost.
    pub(super) fn advise_cut_off(&self, now: Instant, sites: &[Site]) -> Advice {
        let relays = self.reports(sites, now, FRESH[1]);
        let usual_ms = usual_ms(relays.iter().map(|(_, it)| *it));
        Advice { destinations: self.refuges(&relays, usual_ms), ..Advice::default() }
    }

    /// Shares out all of this node's devices by room: among its region, and the rest abroad.
    fn refuges(&self, relays: &[(&Site, Report)], usual_ms: u32) -> Vec<Destination> {
        let room = |it: Report| if it.is_slow(usual_ms) { 0.0 } else { f64::from(it.room) };
        let [near, far] = [true, false].map(|is_near| {
            let alike = relays.iter().filter(|(site, _)| site.distance_ms.is_none() == is_near);
            alike.map(|(_, it)| room(*it)).sum::<f64>()
        });
        let overflow = (f64::from(self.own.devices.max(1)) - near).clamp(0.0, far);
        let destination = |&(site, report): &(&Site, Report)| Destination {
            relay: site.name.clone(),
            region: site.region,
            gain_ms: self
                .own
                .delay()
                .saturating_sub(report.delay() + site.distance_ms.unwrap_or(0)),
            weight: room(report) * site.distance_ms.map_or(1.0, |_| overflow / far.max(1.0)),
            referrals: 0.0,
            returns: 0.0,
        };
        relays.iter().map(destination).collect()
    }

    fn reports<'a>(
        &self,
        sites: &'a [Site],
        now: Instant,
        age: Duration,
    ) -> Vec<(&'a Site, Report)> {
        let report = |site: &Site| self.others.get(&site.node).filter(|(at, _)| now < *at + age);
        sites.iter().filter_map(|site| Some((site, report(site)?.1))).collect()
    }

    fn fresh(&self, now: Instant) -> impl Iterator<Item = Report> {
        self.others.values().filter(move |(at, _)| now < *at + FRESH[0]).map(|(_, it)| *it)
    }

    fn usual_ms(&self, now: Instant) -> u32 {
        usual_ms(self.fresh(now).chain([self.own]))
    }
}

/// More than half of the relays may be slow, as when two regions of three are.
fn usual_ms(reports: impl Iterator<Item = Report>) -> u32 {
    let reports = reports.filter(|it| it.devices > 0 || it.room > 0);
    let mut delays = Vec::from_iter(reports.map(Report::delay));
    delays.sort_unstable();
    delays.get(delays.len().saturating_sub(1) / 3).copied().unwrap_or(NEGLIGIBLE_MS)
}

/// This node's share of a taker's intake. The others that have a reason to
/// send it any devices get as much, except that its own region comes first.
fn share((to, taker): (&Site, Report), relays: &[(&Site, Report)], usual_ms: u32) -> f64 {
    let weight = |is_near| if is_near { 1.0 } else { 0.25 };
    let rival = |&(site, giver): &(&Site, Report)| {
        let is_near = site.region == to.region;
        let distance_ms = site.distance_ms.or(to.distance_ms).filter(|_| !is_near);
        (giver.excess_over(taker, distance_ms, usual_ms) > 0.0).then(|| weight(is_near))
    };
    let own = weight(to.distance_ms.is_none());
    own / (own + relays.iter().filter_map(rival).sum::<f64>())
}

#[cfg(test)]
mod tests;
