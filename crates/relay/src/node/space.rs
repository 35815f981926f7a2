//! Every node tells every other how much of its disk is free.

use std::time::Duration;

use hawser_archive::DiskSpace;

use super::datagram::Datagram;
use super::{Node, archive_id};

/// How often a node repeats its report.
const REPORT_INTERVAL: Duration = Duration::from_secs(1);

impl Node {
    /// Gives a new measurement of this node's disk. Call it a few times a second.
    pub fn handle_disk_space(&mut self, space: DiskSpace) {
        let me = self.cluster.id();
        self.archive.set_disk_space(archive_id(me), space);
        if self.now.instant < self.next_space_report {
            return;
        }
        self.next_space_report = self.now.instant + REPORT_INTERVAL;
        let members: Vec<_> = self.cluster.members().map(|node| node.id).collect();
        for node in members {
            if node != me && self.cluster.is_live(node) {
                _ = self.send(node, Datagram::Space(space));
            }
        }
    }

    /// What a node last said of its disk, unless this process has never heard from it.
    pub fn disk_space(&self, node: hawser_cluster::NodeId) -> Option<DiskSpace> {
        self.archive.disk_space(archive_id(node))
    }
}
