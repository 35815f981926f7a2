//! An edge's part in the [balance](crate::balance): where its devices should go, and which relay
//! it should use.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use crate::balance::{Balance, EdgeReport, Listing, Load, Report, Roster, Site};
use crate::link::{Advice, Update};

const REVIEW: Duration = Duration::from_millis(250);
/// A draining edge asks each device twice in this time, and then closes what connections are left.
const DRAIN: Duration = Duration::from_secs(4);
/// An edge changes relay once it has been misplaced for so many reviews, as all its devices must then
/// greet again. That doubles with each such move, up to so often, since the relay may be out of its reach.
const PATIENCE: (u32, u32) = (8, 9);
/// Its moves are forgotten after so many reviews in the right place.
const SETTLED_REVIEWS: u32 = 240;

/// What an edge is.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Identity {
    /// The name in its certificate, which devices sign.
    pub name: String,
    /// Its region, as devices number them.
    pub region: u32,
    /// Where devices reach it.
    pub address: String,
    /// How many gateways it has.
    pub gateways: usize,
}

/// What the edge should do now.
#[derive(Debug, Default)]
pub(super) struct Review {
    /// For its gateways.
    pub(super) updates: Vec<Update>,
    /// For its relay.
    pub(super) report: Option<EdgeReport>,
    pub(super) better_relay: Option<String>,
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum Drain {
    Until(Instant),
    /// The last devices are being told why their connections close.
    Closing,
    Over,
}

#[derive(Debug)]
pub(super) struct Steering {
    balance: Balance,
    /// The others, by the latest roster.
    sites: Vec<Site>,
    /// The relay that this edge should have instead of its own, by that roster.
    better_relay: Option<String>,
    /// For how many reviews there has been one, and for how many none.
    misplaced_reviews: u32,
    settled_reviews: u32,
    moves: u32,
    devices: usize,
    /// Each gateway's sessions that have a long backlog.
    readers: BTreeMap<u8, u32>,
    drain: Option<Drain>,
    next_review: Instant,
}

impl Steering {
    pub(super) fn new(now: Instant) -> Self {
        Self {
            balance: Balance::for_edge(),
            sites: Vec::new(),
            better_relay: None,
            misplaced_reviews: 0,
            settled_reviews: 0,
            moves: 0,
            devices: 0,
            readers: BTreeMap::new(),
            drain: None,
            next_review: now + REVIEW,
        }
    }

    pub(super) fn observe(&mut self, load: Load) {
        self.devices = load.devices;
        self.balance.observe(load);
    }

    pub(super) fn count_readers(&mut self, gateway: u8, count: u32) {
        self.readers.insert(gateway, count);
    }

    pub(super) fn hear(&mut self, now: Instant, own: &Identity, roster: Arc<Roster>) {
        if roster.to_drain.contains(&own.name) {
            self.drain(now);
        }
        self.sites.clear();
        for Listing { site, load, .. } in &roster.listings {
            // A relay of another region lists that region's edges, and its own distances.
            let is_near = site.region == own.region;
            if site.name != own.name && (is_near || !load.is_edge) {
                self.balance.hear(now, &site.name, *load);
                let distance_ms = (!is_near).then(|| site.distance_ms.unwrap_or(0));
                self.sites.push(Site { distance_ms, ..site.clone() });
            }
        }
        let usual = self.balance.usual(now);
        self.better_relay =
            better_relay(&roster.listings, own, |it| it.room > 0 && !it.is_late(usual));
    }

    pub(super) fn drain(&mut self, now: Instant) {
        if self.drain.is_none() {
            tracing::info!("sending devices elsewhere");
            self.drain = Some(Drain::Until(now + DRAIN));
        }
    }

    pub(super) fn is_draining(&self) -> bool {
        self.drain.is_some()
    }

    pub(super) fn is_drained(&self) -> bool {
        self.drain == Some(Drain::Over)
    }

    pub(super) fn deadline(&self) -> Instant {
        self.next_review
    }

    /// Takes the edge's relay, if that is serving.
    pub(super) fn review(&mut self, now: Instant, own: &Identity, relay: Option<&str>) -> Review {
        self.next_review = now + REVIEW;
        let is_draining = self.is_draining();
        let load = self.balance.review(now, relay.is_some() && !is_draining);
        let load = load.map(|load| Report { readers: self.readers.values().sum(), ..load });
        let (region, address) = (own.region, own.address.clone());
        let report = load.map(|load| EdgeReport { region, address, load, is_draining });
        let advice = match relay {
            // The other edges may be cut off too, so devices are left to look among the relays.
            None => Advice::default(),
            Some(_) if is_draining => self.balance.advise_draining(now, &self.sites),
            Some(_) => self.balance.advise(now, &self.sites),
        };
        let mut updates = vec![Update::Advice(advice.divided(own.gateways).into())];
        match self.drain {
            None => {}
            // A stalled gateway must stay so. It takes no devices anyway.
            Some(Drain::Until(end)) if now < end && self.devices > 0 => {
                updates.extend(relay.map(|_| Update::Parting));
            }
            Some(Drain::Until(_)) => {
                updates.push(Update::Serving(false));
                self.drain = Some(Drain::Closing);
            }
            Some(Drain::Closing | Drain::Over) => self.drain = Some(Drain::Over),
        }
        Review { updates, report, better_relay: self.due_move(relay.filter(|_| !is_draining)) }
    }

    fn due_move(&mut self, relay: Option<&str>) -> Option<String> {
        let better = self.better_relay.as_deref().zip(relay).filter(|(it, own)| it != own);
        if better.is_none() {
            self.misplaced_reviews = 0;
            self.settled_reviews = SETTLED_REVIEWS.min(self.settled_reviews + 1);
            self.moves = if self.settled_reviews < SETTLED_REVIEWS { self.moves } else { 0 };
            return None;
        }
        (self.misplaced_reviews, self.settled_reviews) = (self.misplaced_reviews + 1, 0);
        if self.misplaced_reviews < PATIENCE.0 << self.moves {
            return None;
        }
        (self.misplaced_reviews, self.moves) = (0, PATIENCE.1.min(self.moves + 1));
        self.better_relay.take()
    }
}

/// Where this edge ends up, if it moves when the region's edges are evened out over the relays that
/// are fit. Every edge works out the same plan, and it has as few moves as can be.
fn better_relay(
    listings: &[Listing],
    own: &Identity,
    is_fit: impl Fn(Report) -> bool,
) -> Option<String> {
    let near = || listings.iter().filter(|it| it.site.region == own.region);
    let relays = near().filter(|it| !it.load.is_edge && is_fit(it.load));
    let mut fed = BTreeMap::from_iter(relays.map(|it| (it.site.name.as_str(), Vec::new())));
    // An edge whose relay is abroad is not in that relay's roster.
    let mut edges = BTreeMap::from([(own.name.as_str(), None)]);
    edges.extend(
        near().filter(|it| it.load.is_edge).map(|it| (&*it.site.name, it.feeder.as_deref())),
    );
    let mut homeless = Vec::new();
    for (edge, feeder) in edges {
        feeder.and_then(|it| fed.get_mut(it)).unwrap_or(&mut homeless).push(edge);
    }
    loop {
        let (&emptiest, least) =
            fed.iter().map(|(it, edges)| (it, edges.len())).min_by_key(|it| it.1)?;
        let fullest = fed.values_mut().max_by_key(|it| it.len()).filter(|it| it.len() > least + 1);
        let edge = homeless.pop().or_else(|| fullest?.pop())?;
        if edge == own.name {
            return Some(emptiest.into());
        }
        fed.get_mut(emptiest)?.push(edge);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each edge's relay once all have followed one roster of 13 relays, of which the last is full.
    fn follow_plan(feeders: &[String]) -> Vec<String> {
        let listing = |name: String, room, feeder: Option<&String>| Listing {
            site: Site { name, region: 0, distance_ms: None, address: None },
            load: Report { room, is_edge: feeder.is_some(), ..Report::default() },
            feeder: feeder.cloned(),
        };
        let relays = (0..13).map(|it| listing(format!("n{it}"), 12 - it, None));
        let edges = feeders.iter().zip(0..).map(|(to, it)| listing(format!("e{it}"), 1, Some(to)));
        let listings = Vec::from_iter(relays.chain(edges));
        let next = |(number, feeder): (usize, &String)| {
            let (name, address) = (format!("e{number}"), String::new());
            let own = Identity { name, region: 0, address, gateways: 1 };
            better_relay(&listings, &own, |it| it.room > 0).unwrap_or(feeder.clone())
        };
        feeders.iter().enumerate().map(next).collect()
    }

    #[test]
    fn one_roster_spreads_edges_evenly_over_the_fit_relays_and_the_next_moves_none() {
        let start = ["n0", "n0", "n3", "n12", "abroad"].into_iter().cycle().take(40);
        let start = Vec::from_iter(start.map(String::from));
        let spread = follow_plan(&start);
        let count = |relay| spread.iter().filter(|it| **it == format!("n{relay}")).count();
        assert!((0..12).all(|relay| (3..=4).contains(&count(relay))), "{spread:?}");
        assert_eq!(start.iter().zip(&spread).filter(|(before, after)| before == after).count(), 8);
        assert_eq!(follow_plan(&spread), spread);
    }

    #[test]
    fn an_edge_that_cannot_reach_its_better_relay_tries_it_ever_more_rarely() {
        let mut steering = Steering::new(Instant::now());
        let moves = Vec::from_iter((1..200).filter(|_| {
            steering.better_relay = Some("far".into());
            steering.due_move(Some("near")).is_some()
        }));
        assert_eq!(moves, [8, 24, 56, 120]);
    }
}
