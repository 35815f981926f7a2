//! The edges that a node knows of: its own, and the others of its region.
//!
//! Nothing is stored but revocations. An edge is listed for as long as its reports keep coming, so
//! starting or losing one changes no log, and no device is told.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Instant;

use hawser_cluster::NodeId;
use hawser_protocol::EDGE_SUFFIX;
use hawser_protocol::wire::Relay;

use super::Node;
use super::datagram::Datagram;
use crate::balance::{EdgeReport, FRESH, Listing, Report, Roster, Site};
use crate::link::Update;

#[derive(Default)]
pub(super) struct Edges {
    heard: BTreeMap<String, Heard>,
    /// The node's own that the operator wants drained, until they say that they are draining.
    to_drain: BTreeSet<String>,
    /// The node's own, present or past, whose last word was that they were draining.
    draining: BTreeSet<String>,
    /// Those that the feeder was last told are revoked.
    revoked: Arc<BTreeSet<String>>,
}

struct Heard {
    at: Instant,
    /// The node that feeds it.
    feeder: NodeId,
    report: EdgeReport,
    /// Whether the region's other nodes have been sent that report.
    is_passed_on: bool,
}

impl Node {
    /// Asks an edge to drain, if this node feeds it. That may be lost, so repeat it until the edge
    /// says that it is draining.
    pub fn drain_edge(&mut self, name: String) {
        self.edges.to_drain.insert(name);
    }

    /// The edges that this node has fed, and last heard to be draining. They may have gone since.
    pub fn draining_edges(&self) -> &BTreeSet<String> {
        &self.edges.draining
    }

    pub(super) fn hear_edge(&mut self, feeder: NodeId, name: String, mut report: EdgeReport) {
        let EdgeReport { region, address, .. } = report.clone();
        let edge = Relay { name, region, address, retired: false };
        if !edge.is_sound(self.settings.regions.len())
            || !edge.name.ends_with(EDGE_SUFFIX)
            || self.edges.revoked.contains(&edge.name)
        {
            return;
        }
        report.load.is_edge = true;
        if self.own_site().is_some_and(|own| own.region == region) {
            self.balance.hear(self.now.instant, &edge.name, report.load);
        }
        let is_passed_on = feeder != self.cluster.id();
        if !report.is_draining {
            self.edges.draining.remove(&edge.name);
        } else if !is_passed_on {
            self.edges.draining.insert(edge.name.clone());
        }
        let heard = Heard { at: self.now.instant, feeder, report, is_passed_on };
        self.edges.heard.insert(edge.name, heard);
    }

    /// Those of this node's region. One that it feeds from another is sent no devices.
    pub(super) fn edge_sites(&self) -> impl Iterator<Item = Site> {
        let home = self.own_site().map(|it| it.region);
        let near = self.edges.heard.iter().filter(move |(_, it)| Some(it.report.region) == home);
        near.map(|(name, Heard { report, .. })| Site {
            name: name.clone(),
            region: report.region,
            distance_ms: None,
            address: Some(report.address.clone()),
        })
    }

    pub(super) fn forget_silent_edges(&mut self) {
        let (now, me) = (self.now.instant, self.cluster.id());
        let Edges { heard, to_drain, .. } = &mut self.edges;
        heard.retain(|_, it| now < it.at + FRESH[0]);
        to_drain
            .retain(|it| heard.get(it).is_some_and(|it| it.feeder == me && !it.report.is_draining));
    }

    /// For a node that takes no part in the balance, and so has no listings to send them with.
    pub(super) fn send_orders_to_edges(&mut self) {
        if !self.edges.to_drain.is_empty() {
            self.send_roster(Vec::new());
        }
    }

    fn send_roster(&mut self, listings: Vec<Listing>) {
        let to_drain = self.edges.to_drain.iter().cloned().collect();
        self.updates.push_back(Update::Roster(Roster { listings, to_drain }.into()));
    }

    /// Tells the region's other nodes of this one's edges, and those edges of everybody.
    pub(super) fn report_edges(&mut self, own: Report, sites: &[Site]) {
        let (now, me, heard) = (self.now.instant, self.cluster.id(), &mut self.edges.heard);
        if heard.values().all(|it| it.feeder != me) {
            return;
        }
        let news = Vec::from_iter(heard.iter_mut().filter_map(|(name, it)| {
            (!std::mem::replace(&mut it.is_passed_on, true))
                .then(|| (name.clone(), it.report.clone()))
        }));
        for node in self.neighbours.clone() {
            if node != me && self.cluster.is_live(node) && !news.is_empty() {
                _ = self.send(node, Datagram::Edges(news.clone()));
            }
        }

        let feeder = |site: &Site| {
            let id = self.edges.heard.get(&site.name)?.feeder;
            self.cluster.members().find(|it| it.id == id).map(|it| it.name.clone())
        };
        let listing = |(site, load): (&Site, Report)| Listing {
            site: site.clone(),
            load,
            feeder: feeder(site),
        };
        let own_site = self.own_site();
        let all =
            self.balance.heard(sites, now).into_iter().chain(own_site.as_ref().zip(Some(own)));
        self.send_roster(all.map(listing).collect());
    }

    /// It runs before the node begins to serve, so a restart lets no revoked edge back in.
    pub(super) fn announce_revoked_edges(&mut self) {
        let revoked = &self.sequencer.decrees().revoked_edges;
        if revoked.len() != self.edges.revoked.len() {
            self.edges.heard.retain(|name, _| !revoked.contains(name));
            self.edges.revoked = Arc::new(revoked.clone());
            self.updates.push_back(Update::RevokedEdges(self.edges.revoked.clone()));
        }
    }
}
