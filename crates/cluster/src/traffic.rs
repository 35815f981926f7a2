//! Counts of what a node has sent to its peers.

use std::collections::BTreeMap;

use crate::ids::NodeId;
use crate::node_list::Node;

/// Frames on the log and bulk lanes since the node started. Each is one write, and so at least one packet.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Sent {
    /// How many there were.
    pub frames: u64,
    /// Their size, before TLS.
    pub bytes: u64,
}

/// What a node has sent to its peers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PeerTraffic {
    /// To all of them.
    pub all: Sent,
    /// To those in other regions.
    pub wide_area: Sent,
}

#[derive(Default)]
pub(crate) struct TrafficMeter {
    is_in_other_region: BTreeMap<NodeId, bool>,
    pub(crate) totals: PeerTraffic,
}

impl TrafficMeter {
    /// `nodes` are the node `own` and its peers.
    pub(crate) fn set_nodes<'a>(&mut self, own: NodeId, nodes: impl Iterator<Item = &'a Node>) {
        let regions = BTreeMap::from_iter(nodes.map(|node| (node.id, &node.region)));
        let differs = |(id, region): (&NodeId, _)| (*id, regions.get(&own) != Some(region));
        self.is_in_other_region = regions.iter().map(differs).collect();
    }

    pub(crate) fn count_frame(&mut self, to: NodeId, bytes: usize) {
        let count = |sent: &mut Sent| {
            sent.frames += 1;
            sent.bytes += bytes as u64;
        };
        count(&mut self.totals.all);
        if self.is_in_other_region.get(&to) == Some(&true) {
            count(&mut self.totals.wide_area);
        }
    }
}
