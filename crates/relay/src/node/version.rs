//! Telling a node's sequencer and other threads which version is in force.

use super::Node;
use crate::history::{Order, Task};
use crate::link::Update;

impl Node {
    pub(super) fn announce_version(&mut self) {
        self.sequencer.set_versions(self.cluster.versions());
        self.drain_sequencer();
        let version = self.cluster.versions().in_force;
        if std::mem::replace(&mut self.announced_version, version) != version {
            self.updates.push_back(Update::Version(version));
            self.reads.orders.push_back(Order(Task::Version(version)));
        }
    }
}
