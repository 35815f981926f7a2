//! Telling the other nodes how this one is doing, and the gateways where the
//! [balance](crate::balance) says that devices should go.

use hawser_cluster::{NodeId, Stall};

use super::Node;
use super::datagram::Datagram;
use crate::balance::{Load, Report, Site};
use crate::link::{Advice, Update};

impl Node {
    /// Gives the gateways' load. A node that is never told of it neither refers devices nor is
    /// referred to.
    pub fn handle_load(&mut self, load: Load) {
        self.balance.observe(load);
    }

    pub(super) fn hear_relay(&mut self, from: NodeId, report: Report) {
        if let Some(node) = self.cluster.members().find(|it| it.id == from) {
            self.balance.hear(self.now.instant, &node.name, report);
        }
    }

    pub(super) fn hear_crowded(&mut self, from: NodeId, wait_ms: u32) {
        if let Some(node) = self.cluster.members().find(|it| it.id == from) {
            self.backlogs.hear(self.now.instant, &node.name, wait_ms);
        }
    }

    /// Tells the neighbours if backlogs wait here, and adds to the advice where they should go.
    fn share_backlogs(&mut self, mut advice: Advice) -> Advice {
        if let Some((wait_ms, own)) = self.backlogs.review(self.now.instant).zip(self.own_site()) {
            let near = self.others(true).map(|it| it.id).filter(|it| self.neighbours.contains(it));
            for node in Vec::from_iter(near) {
                _ = self.send(node, Datagram::Crowded(wait_ms));
            }
            self.backlogs.share_out(wait_ms, own.region, &mut advice.destinations);
        }
        advice
    }

    pub(super) fn review_balance(&mut self) {
        self.forget_silent_edges();
        let Some(own) = self.balance.review(self.now.instant, self.is_serving()) else {
            return self.send_orders_to_edges();
        };
        self.balance.starvation = self.cluster.starvation();
        self.stats.delivery_lag_ms = own.delay_ms.into();
        self.cluster.set_late(self.balance.is_recovering(self.now.instant));
        self.announce(&Datagram::Report(own));
        let mut sites = self.sites(true);
        sites.extend(self.edge_sites());
        self.report_edges(own, &sites);
        if self.service.is_balanced() {
            let advice = self.share_backlogs(self.balance.advise(self.now.instant, &sites));
            self.advise(advice);
        }
    }

    /// If this node has lost most relays, even one way, those that it has kept are probably no better off.
    pub(super) fn advise_if_in_minority(&mut self) {
        let lost = self.sites(false);
        if self.cluster.stall() == Some(Stall::CutOff) || lost.len() > self.sites(true).len() + 1 {
            self.advise(self.balance.advise_cut_off(self.now.instant, &lost));
        }
    }

    fn advise(&mut self, advice: Advice) {
        self.updates.push_back(Update::Advice(advice.divided(self.settings.gateways).into()));
    }

    /// The other relays that are live, or those that are not.
    fn others(&self, are_live: bool) -> impl Iterator<Item = &hawser_cluster::Node> {
        let cluster = &self.cluster;
        cluster
            .members()
            .filter(move |it| it.id != cluster.id() && cluster.is_live(it.id) == are_live)
    }

    fn sites(&self, are_live: bool) -> Vec<Site> {
        self.others(are_live).map(|node| self.site(node)).collect()
    }

    pub(super) fn own_site(&self) -> Option<Site> {
        self.cluster.members().find(|node| node.id == self.cluster.id()).map(|me| self.site(me))
    }

    fn site(&self, node: &hawser_cluster::Node) -> Site {
        let (cluster, regions) = (&self.cluster, &self.settings.regions);
        Site {
            name: node.name.clone(),
            region: regions.iter().position(|it| *it == node.region).unwrap_or(0) as u32,
            distance_ms: (!self.neighbours.contains(&node.id))
                .then(|| cluster.distance_to(node.id).unwrap_or_default().as_millis() as u32),
            address: None,
        }
    }
}
