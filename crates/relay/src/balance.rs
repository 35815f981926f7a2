//! Which relay or edge a device should be on.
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
//! unless it is starved of processor time, when all must go. Its own region comes first.
//! Each taker [sets a pace](gauge) too, which its givers share.
//! journal/decisions/relays-compare-delays.md has the reasons for the figures.
//!
//! Edges take part likewise, through their relays, but only within a region. A relay refers all its
//! devices to edges that are not slow. Edges have a usual delay of their own, and give devices to
//! relays only if other edges cannot take them, and they are full, draining or *very* slow.
//!
//! A late relay makes its edges late, so an edge's delay must not count against it then. The later the
//! region's relays are, the slower an edge must be to give them any, and the faster they give it theirs.

mod advice;
mod gauge;
mod roster;

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

pub use self::advice::{Advice, Destination};
use self::gauge::Gauge;
pub use self::gauge::Load;
pub(crate) use self::roster::{EdgeReport, Listing, Roster};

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
pub(super) const FRESH: [Duration; 2] = [Duration::from_millis(1250), Duration::from_secs(5)];
/// The edges' usual delay is at most this much above the relays', so that relays relieve them if all
/// are slow. It is large, because devices delay a relay's consensus, and so everybody.
const EDGES_ALLOWANCE_MS: u32 = 250;
/// An edge is crowded with this many times the mean of the edges' devices, and a few besides.
const CROWDED: f64 = 1.1;
/// The same for those with a long backlog, and so many besides. Each costs as much as hundreds of others.
const FEW_READERS: u32 = 4;
/// A usual delay above this means that links are full.
const FULL_LINKS_MS: u32 = 100;
/// Moving a device takes about as many packets as this many writes to it.
const MOVE_WRITES: u32 = 20;
/// The others have processor for this many handshakes at once, and then for one in each such time.
const HANDSHAKES: (u32, Duration) = (3000, Duration::from_micros(500));

/// What a node or an edge tells the others.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Report {
    pub(super) devices: u32,
    /// How long after it is committed a record leaves for a device.
    pub(super) delay_ms: u32,
    /// How many more devices it may have. Zero unless it is serving.
    pub(super) room: u32,
    /// How many may be referred to it each minute.
    pub(super) intake: u32,
    pub(super) is_edge: bool,
    /// How many of an edge's devices have a long backlog. Only relays are told. It goes at the end of
    /// whatever carries the report, where version 6 neither puts nor looks for anything.
    #[serde(skip)]
    pub(super) readers: u32,
}

/// The delays that a third of the relays achieve, and a third of the region's edges.
#[derive(Debug, Clone, Copy)]
pub(super) struct Usual {
    relays_ms: u32,
    edges_ms: u32,
}

impl Usual {
    /// More than half of the relays may be slow, as when two regions of three are.
    fn among(reports: impl Iterator<Item = Report>) -> Self {
        let reports = Vec::from_iter(reports.filter(|it| it.devices > 0 || it.room > 0));
        let [relays_ms, edges_ms] = [false, true].map(|is_edge| {
            let alike = reports.iter().filter(|it| it.is_edge == is_edge);
            let mut delays = Vec::from_iter(alike.map(|it| it.delay()));
            delays.sort_unstable();
            delays.get(delays.len().saturating_sub(1) / 3).copied().unwrap_or(NEGLIGIBLE_MS)
        });
        Self { relays_ms, edges_ms: edges_ms.min(relays_ms + EDGES_ALLOWANCE_MS) }
    }

    /// That of a report's own kind.
    fn ms(self, report: Report) -> u32 {
        if report.is_edge { self.edges_ms } else { self.relays_ms }
    }
}

impl Report {
    fn delay(self) -> u32 {
        self.delay_ms.clamp(NEGLIGIBLE_MS, 1 << 20)
    }

    /// A relay's delay as an edge weighs it. A relay that holds writes has a full link, where more
    /// devices would delay the log, and so every device of every edge.
    fn delay_for_edges(self) -> u32 {
        self.delay() * (NEGLIGIBLE_MS + EDGES_ALLOWANCE_MS) / NEGLIGIBLE_MS
    }

    /// The same for only that part of its delay which is not negligible.
    fn lateness_for_edges(self) -> u32 {
        self.delay_for_edges() - Self::default().delay_for_edges()
    }

    fn is_very_slow(self) -> bool {
        self.delay() > WORSE * Self::default().delay_for_edges()
    }

    fn is_slow(self, usual: Usual) -> bool {
        self.delay() > WORSE * usual.ms(self)
    }

    pub(super) fn is_late(self, usual: Usual) -> bool {
        self.delay() > (LATE.0 * usual.ms(self)).max(LATE.1)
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
    fn excess_over(self, taker: Self, distance_ms: Option<u32>, usual: Usual) -> f64 {
        if taker.is_edge && distance_ms.is_some() {
            return 0.0;
        }
        if taker.is_edge && !self.is_edge {
            let is_worse =
                taker.is_slow(usual) && taker.delay() > WORSE * self.lateness_for_edges();
            return if self.devices == 0 || is_worse { 0.0 } else { f64::INFINITY };
        }
        if self.is_slow(usual) {
            let (taker_ms, usual_ms) = match self.is_edge && !taker.is_edge {
                true => (taker.delay_for_edges(), taker.delay_for_edges()),
                false => (taker.delay(), usual.ms(self)),
            };
            let is_better = WORSE * taker_ms + distance_ms.unwrap_or(0) < self.delay();
            let share = GAIN * (f64::from(self.delay()) / f64::from(usual_ms) - 1.0);
            return if is_better { share.min(1.0) * f64::from(self.devices) } else { 0.0 };
        }
        let gap = self.devices.saturating_sub(taker.devices);
        let surplus = match distance_ms {
            _ if taker.delay() > usual.ms(taker) + usual.ms(taker) / 4 => 0,
            None if self.is_edge == taker.is_edge && gap > taker.devices / 5 + FEW => gap / 2,
            _ => self.surplus(),
        };
        f64::from(surplus) / SURPLUS_REVIEWS
    }
}

/// Where another relay or an edge is.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Site {
    pub(super) name: String,
    pub(super) region: u32,
    /// The round trip to it, unless it is of this node's region.
    pub(super) distance_ms: Option<u32>,
    /// An edge's, as devices reach it.
    pub(super) address: Option<String>,
}

/// Devices go to each of these before the next.
#[derive(Clone, Copy, PartialEq)]
enum Tier {
    Edges,
    Near,
    Far,
}

impl Tier {
    const ALL: [Self; 3] = [Self::Edges, Self::Near, Self::Far];

    fn of(site: &Site) -> Self {
        match (&site.address, site.distance_ms) {
            (Some(_), _) => Self::Edges,
            (None, None) => Self::Near,
            (None, Some(_)) => Self::Far,
        }
    }
}

/// What one node or edge knows of the others' load.
#[derive(Debug, Default)]
pub(super) struct Balance {
    gauge: Gauge,
    own: Report,
    /// The part of its delay that a starved processor causes, and that fewer devices would not shorten.
    pub(super) starvation: Duration,
    late_at: Option<Instant>,
    others: BTreeMap<String, (Instant, Report)>,
}

impl Balance {
    pub(super) fn for_edge() -> Self {
        Self { own: Report { is_edge: true, ..Report::default() }, ..Self::default() }
    }

    pub(super) fn observe(&mut self, load: Load) {
        self.gauge.observe(load);
    }

    pub(super) fn hear(&mut self, now: Instant, from: &str, report: Report) {
        self.others.insert(from.into(), (now, report));
    }

    /// This node's own report, unless too little has been observed.
    pub(super) fn review(&mut self, now: Instant, is_serving: bool) -> Option<Report> {
        self.others.retain(|_, (at, _)| now < *at + FRESH[1]);
        let all = Vec::from_iter(self.fresh(now).chain([self.own]));
        let mean = all.iter().map(|it| f64::from(it.devices)).sum::<f64>() / all.len() as f64;
        let report = self.gauge.review(now, self.own.is_edge, mean, self.usual(now))?;
        let report = if is_serving { report } else { Report { room: 0, intake: 0, ..report } };
        self.own = self.gauge.as_judged(report);
        if self.own.is_late(self.usual(now)) {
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
        let usual_ms = self.usual(now).ms(self.own);
        let hold = Duration::from_millis(usual_ms.saturating_sub(FULL_LINKS_MS).into());
        (hold * MOVE_WRITES).max(handshake_time(self.own.devices))
    }

    /// What the gateways should do until the next review, given the relays that are live.
    pub(super) fn advise(&self, now: Instant, sites: &[Site]) -> Advice {
        let (own, usual) = (self.own, self.usual(now));
        let relays = self.heard(sites, now);
        let mut destinations = self.refuges(&relays, usual);

        let is_starved = self.starvation.as_millis() > (LATE.0 * usual.ms(own)).into();
        let (mut given, mut unloads) = (0.0, false);
        for tier in Tier::ALL {
            let mut takers = Vec::new();
            for (&(site, taker), to) in relays.iter().zip(&mut destinations) {
                let excess = match own.excess_over(taker, site.distance_ms, usual) {
                    some if some > 0.0 && is_starved => some.max(own.devices.into()) - given,
                    excess => excess - given,
                };
                let pace = gauge::hurried(taker, to.gain_ms).max(gauge::relief(own, taker));
                if Tier::of(site) == tier && excess > 0.0 && pace > 0.0 {
                    takers.push((to, excess, pace * share((site, taker), &relays, usual)));
                }
            }
            let offered: f64 = takers.iter().map(|(_, _, share)| share).sum();
            for (to, excess, share) in takers {
                to.referrals = share * (excess / offered).min(1.0);
                given += to.referrals;
            }
            if own.is_edge && own.is_slow(usual) && !may_burden_relays(own, &relays, usual) {
                break;
            }
            // Whatever a relay has left is the edges' too.
            if tier == Tier::Edges && !own.is_edge && !own.is_slow(usual) && given > 0.0 {
                unloads = true;
                break;
            }
        }
        for (&(site, taker), to) in relays.iter().zip(&mut destinations) {
            let is_no_worse = site.distance_ms.is_some_and(|it| taker.delay() <= own.delay() + it);
            if is_no_worse && !taker.is_slow(usual) {
                let hosts = relays.iter().filter(|(it, _)| it.region != site.region).count() + 1;
                to.returns = gauge::per_review(taker.intake) / hosts as f64;
            }
        }
        let mut with_room =
            relays.iter().filter(|(_, it)| it.room > it.reserve() && !it.is_slow(usual));
        Advice {
            delay_ms: own.delay_ms,
            is_slow: own.is_slow(usual),
            is_late: own.is_late(usual),
            has_room_elsewhere: with_room.next().is_some(),
            has_room: own.room > 0,
            unloads,
            destinations,
        }
    }

    /// Where the devices of a node that is cut off should go, given the relays that it has lost.
    pub(super) fn advise_cut_off(&self, now: Instant, sites: &[Site]) -> Advice {
        let relays = self.reports(sites, now, FRESH[1]);
        let usual = Usual::among(relays.iter().map(|(_, it)| *it));
        Advice { destinations: self.refuges(&relays, usual), ..Advice::default() }
    }

    /// Where the devices of an edge that is draining should go. They are all asked within a sweep.
    pub(super) fn advise_draining(&self, now: Instant, sites: &[Site]) -> Advice {
        let mut destinations = self.refuges(&self.heard(sites, now), self.usual(now));
        let total: f64 = destinations.iter().map(|to| to.weight).sum();
        for to in &mut destinations {
            to.referrals = f64::from(self.own.devices) * to.weight / total.max(1.0);
            to.gain_ms = u32::MAX;
        }
        Advice { is_slow: true, destinations, ..Advice::default() }
    }

    /// Shares out all of this node's devices by room. Each tier has those that the ones before cannot hold.
    fn refuges(&self, relays: &[(&Site, Report)], usual: Usual) -> Vec<Destination> {
        let room = |it: Report| if it.is_slow(usual) { 0.0 } else { f64::from(it.room) };
        let mut left = f64::from(self.own.devices.max(1));
        let shares = Tier::ALL.map(|tier| {
            let alike = relays.iter().filter(|(site, _)| Tier::of(site) == tier);
            let room: f64 = alike.map(|(_, it)| room(*it)).sum();
            let taken = left.min(room);
            left -= taken;
            taken / room.max(1.0)
        });
        let takes = |it: Report| it.intake > 0 || gauge::relief(self.own, it) > 0.0;
        let edges = relays.iter().filter(|(_, it)| it.is_edge && takes(*it));
        let bound = |few: u32, figure: fn(Report) -> u32| {
            let total: f64 = edges.clone().map(|(_, it)| f64::from(figure(*it))).sum();
            CROWDED * total / edges.clone().count().max(1) as f64 + f64::from(few)
        };
        let crowd = bound(FEW, |it| it.devices);
        let many_readers = bound(FEW_READERS, |it| it.readers.min(it.devices));
        let destination = |&(site, report): &(&Site, Report)| Destination {
            relay: site.name.clone(),
            region: site.region,
            edge: site.address.clone(),
            is_crowded: f64::from(report.devices) > crowd,
            has_many_readers: f64::from(report.readers) > many_readers,
            gain_ms: self
                .own
                .delay()
                .saturating_sub(report.delay() + site.distance_ms.unwrap_or(0)),
            weight: room(report) * shares[Tier::of(site) as usize],
            referrals: 0.0,
            returns: 0.0,
            backlog_share: 0.0,
        };
        relays.iter().map(destination).collect()
    }

    /// The sites that have reported within the usual time, with their reports.
    pub(super) fn heard<'a>(&self, sites: &'a [Site], now: Instant) -> Vec<(&'a Site, Report)> {
        self.reports(sites, now, FRESH[0])
    }

    fn reports<'a>(
        &self,
        sites: &'a [Site],
        now: Instant,
        age: Duration,
    ) -> Vec<(&'a Site, Report)> {
        let report = |site: &Site| self.others.get(&site.name).filter(|(at, _)| now < *at + age);
        sites.iter().filter_map(|site| Some((site, report(site)?.1))).collect()
    }

    fn fresh(&self, now: Instant) -> impl Iterator<Item = Report> {
        self.others.values().filter(move |(at, _)| now < *at + FRESH[0]).map(|(_, it)| *it)
    }

    pub(super) fn usual(&self, now: Instant) -> Usual {
        Usual::among(self.fresh(now).chain([self.own]))
    }
}

/// How long the others need for so many devices' handshakes, beyond those that they can do at once.
pub(crate) fn handshake_time(devices: u32) -> Duration {
    HANDSHAKES.1 * devices.saturating_sub(HANDSHAKES.0)
}

/// Whether a slow edge may give devices to relays. No other edge must be fit to take them, however
/// slowly, and its delay must be beyond what the latest of its region's relays could have caused.
fn may_burden_relays(own: Report, others: &[(&Site, Report)], usual: Usual) -> bool {
    others.iter().filter(|(site, _)| site.distance_ms.is_none()).all(|(_, it)| match it.is_edge {
        true => it.is_slow(usual) || it.room <= it.reserve(),
        false => own.delay() > WORSE * it.delay_for_edges(),
    })
}

/// This node's share of a taker's intake. The others that have a reason to
/// send it any devices get as much, except that its own region comes first.
fn share((to, taker): (&Site, Report), relays: &[(&Site, Report)], usual: Usual) -> f64 {
    let weight = |is_near| if is_near { 1.0 } else { 0.25 };
    let rival = |&(site, giver): &(&Site, Report)| {
        let is_near = site.region == to.region;
        let distance_ms = site.distance_ms.or(to.distance_ms).filter(|_| !is_near);
        (giver.excess_over(taker, distance_ms, usual) > 0.0).then(|| weight(is_near))
    };
    let own = weight(to.distance_ms.is_none());
    own / (own + relays.iter().filter_map(rival).sum::<f64>())
}

#[cfg(test)]
mod tests;
