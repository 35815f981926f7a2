//! Telling the other nodes how this one is doing, and the gateways where the
//! [balance](super::balance) says that devices should go.

use hawser_cluster::Stall;

use super::Node;
use super::balance::{Load, Site};
use super::datagram::Datagram;
use crate::link::{Advice, Update};

impl Node {
    /// Gives the gateways' load. A node that is never told of it neither refers devices nor is
    /// referred to.
    pub fn handle_load(&mut self, load: Load) {
        self.balance.observe(load);
    }

    pub(super) fn review_balance(&mut self) {
        let Some(own) = self.balance.review(self.now.instant, self.is_serving()) else { return };
        self.stats.delivery_lag_ms = own.delay_ms.into();
        self.cluster.set_late(self.balance.is_recovering(self.now.instant));
        let sites = self.sites(true);
        for site in &sites {
            _ = self.send(site.node, Datagram::Report(own));
        }
        if self.service.is_balanced() {
            self.advise(self.balance.advise(self.now.instant, &sites));
        }
    }

    /// If this node has lost most relays, even one way, those that it has kept are probably no better off.
    pub(super) fn advise_if_in_minority(&mut self) {
        let lost = self.sites(false);
        if self.cluster.stall() == Some(Stall::CutOff) || lost.len() > self.sites(true).len() + 1 {
            self.advise(self.balance.advise_cut_off(self.now.instant, &lost));
        }
    }

    fn advise(&mut self, mut advice: Advice) {
        for to in &mut advice.destinations {
            to.referrals /= self.settings.gateways as f64;
            to.returns /= self.settings.gateways as f64;
        }
        self.updates.push_back(Update::Advice(advice.into()));
    }

    /// The other relays that are live, or those that are not.
    fn sites(&self, are_live: bool) -> Vec<Site> {
        let (cluster, regions) = (&self.cluster, &self.settings.regions);
        let home = cluster.members().find(|node| node.id == cluster.id()).map(|me| &me.region);
        let others = cluster.members().filter(|node| node.id != cluster.id());
        let site = |node: &hawser_cluster::Node| Site {
            node: node.id,
            name: node.name.clone(),
            region: regions.iter().position(|it| *it == node.region).unwrap_or(0) as u32,
            distance_ms: (Some(&node.region) != home)
                .then(|| cluster.distance_to(node.id).unwrap_or_default().as_millis() as u32),
        };
        others.filter(|node| cluster.is_live(node.id) == are_live).map(site).collect()
    }
}
