//! Reading and raising the [cluster version](crate::version).

use super::Cluster;
use crate::ids::NodeId;
use crate::node_list::NodeList;

impl Cluster {
    /// The cluster version, which decides the formats that may be written. It may lag the log's.
    /// It is zero until this node has a committed list of nodes.
    pub fn version(&self) -> u16 {
        self.context.node_list.cluster_version
    }

    /// Takes the newest version that a node supports: this one at its start, or a peer in a handshake.
    pub fn handle_newest_version(&mut self, node: NodeId, newest: u16) {
        self.context.announced.set(node, newest);
    }

    /// Proposes a higher cluster version, if every member is live and supports it. Only shard 0's
    /// leader acts, so repeat this on every node until [`version`](Self::version) shows it.
    ///
    /// The request is not kept, or it could take effect long after the operator had given it up.
    pub fn raise_version(&mut self, version: u16) {
        if self.members().all(|node| self.context.newest_version(node.id) >= Some(version)) {
            let next = |node_list: &NodeList| node_list.upgraded(version);
            self.shards[0].replace_node_list(next, &mut self.context);
        }
    }
}
