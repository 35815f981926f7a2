//! Telling the region how this node is doing, and having gateways move the devices that the
//! [balance](super::balance) says should go.

use super::Node;
use super::balance::Load;
use super::datagram::Datagram;
use crate::link::Update;

/// Gateways take turns to refer this many.
const BATCH: usize = 4;

impl Node {
    /// Gives the gateways' load. A node that is never told of it neither refers devices nor is
    /// referred to.
    pub fn handle_load(&mut self, load: Load) {
        self.balance.observe(load);
    }

    pub(super) fn review_balance(&mut self) {
        let Some(own) = self.balance.review(self.now.instant, self.is_serving()) else { return };
        self.stats.delivery_lag_ms = own.lag_ms.into();
        let me = self.cluster.id();
        for node in self.neighbours.clone() {
            if node != me && self.cluster.is_live(node) {
                _ = self.send(node, Datagram::Report(own));
            }
        }
        if !self.is_serving() {
            return;
        }
        for (node, total) in self.balance.referrals(self.now.instant, own) {
            let Some(to) = self.cluster.members().find(|it| it.id == node) else { continue };
            for done in (0..total).step_by(BATCH) {
                self.referrer = (self.referrer + 1) % self.settings.gateways as u8;
                let (relay, count) = (to.name.clone(), BATCH.min(total - done));
                self.updates.push_back(Update::Refer { gateway: self.referrer, relay, count });
            }
        }
    }
}
