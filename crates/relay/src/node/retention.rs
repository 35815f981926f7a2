//! Taking a change of retention to shard 0's leader, and from the logs to the devices.

use hawser_protocol::wire::Retention;

use super::Node;
use super::datagram::Datagram;
use crate::link::Update;

impl Node {
    /// The latest retention that this node knows of.
    pub fn retention(&self) -> &Retention {
        self.sequencer.retention()
    }

    /// The retention that one shard goes by. All follow a change within a second or two.
    pub fn shard_retention(&self, shard: u16) -> &Retention {
        self.sequencer.shard_retention(shard)
    }

    /// Submits a change whose signature has been checked. It may be lost, so repeat it until
    /// [`retention`](Self::retention) shows it.
    pub fn change_retention(&mut self, retention: Retention) {
        match self.shards[0].leader.filter(|leader| *leader != self.cluster.id()) {
            Some(leader) => _ = self.send(leader, Datagram::Retain(retention)),
            None => self.log_retention(retention),
        }
    }

    pub(super) fn log_retention(&mut self, retention: Retention) {
        self.sequencer.change_retention(self.now, retention);
        self.drain_sequencer();
    }

    /// Tells the gateways of a change, if there has been one.
    pub(super) fn announce_retention(&mut self) {
        let retention = self.sequencer.retention();
        if retention.serial > self.retention_serial {
            self.retention_serial = retention.serial;
            self.updates.push_back(Update::Retention(Box::new(retention.clone())));
        }
    }
}
