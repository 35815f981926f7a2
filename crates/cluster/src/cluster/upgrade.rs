//! The cluster's version, which lets nodes be upgraded one at a time, as in etcd and CockroachDB.
//!
//! A program supports its newest version and the one before. It reads both, and writes only the
//! cluster's. That number is in the list of nodes, so shard 0's log commits it, and it reaches
//! snapshots, emptied nodes and cold starts as the list does. A node that is too old for it halts.

use super::Cluster;
use crate::ids::NodeId;
use crate::membership::majority;
use crate::node_list::{Node, NodeList};
use crate::storage::DiskError;
use crate::version::{FIRST_VERSION, Greeting};

/// Why two nodes cannot link.
#[derive(Debug, thiserror::Error)]
#[error(
    "the cluster is at version {version}, its release has version {theirs} and this node's {ours}: \
     a release supports its own version and the one before"
)]
pub(crate) struct Incompatible {
    version: u32,
    theirs: u32,
    ours: u32,
}

impl Cluster {
    /// Says which is the highest version that this program supports. Call it before any input.
    pub fn set_newest_version(&mut self, newest: u32) {
        self.context.newest_version = newest;
        self.halt_if_older_than(self.context.node_list.cluster_version);
    }

    /// The highest version that this program supports.
    pub fn newest_version(&self) -> u32 {
        self.context.newest_version
    }

    /// The version whose formats are to be written. A peer may write a later one a moment sooner.
    pub fn version(&self) -> u32 {
        self.context.node_list.cluster_version.max(FIRST_VERSION)
    }

    /// Proposes a higher version, if every node that is needed is live and supports it. Only shard
    /// 0's leader acts, so repeat this until [`version`](Self::version) shows it.
    ///
    /// The request is not kept, or it could take effect days after the operator had given it up.
    pub fn raise_version(&mut self, cluster_version: u32) {
        let context = &self.context;
        // Besides the members, these are the removed nodes that still have a vote.
        let listed = self.links.iter().map(|it| it.id).filter(|it| self.standing(*it).is_some());
        let mut needed = listed.chain([self.id()]);
        if needed.all(|node| context.newest_version(node) >= Some(cluster_version)) {
            let next = |list: &NodeList| {
                (cluster_version > list.cluster_version.max(FIRST_VERSION))
                    .then(|| list.upgraded(cluster_version))
            };
            self.shards[0].replace_node_list(next, &mut self.context);
        }
    }

    pub(crate) fn greeting(&self) -> Greeting {
        let known = if self.context.node_list.version > 0 { self.version() } else { 0 };
        Greeting { newest: self.newest_version(), known }
    }

    /// Takes an authenticated peer's greeting. On an error, close the connection.
    pub(crate) fn handle_greeting(
        &mut self,
        from: NodeId,
        peer: Greeting,
    ) -> Result<(), Incompatible> {
        let own = self.greeting();
        self.context.greetings.insert(from, peer);
        // One member's word costs only its own link, as it may be faulty or captured.
        let known = |node: &Node| self.context.greetings.get(&node.id).map_or(0, |it| it.known);
        let mut versions = Vec::from_iter(self.members().map(known));
        versions.sort_unstable();
        let of_majority = versions.iter().rev().nth(majority(versions.len()) - 1);
        self.halt_if_older_than(of_majority.copied().unwrap_or(0));
        let version = match own.known.max(peer.known) {
            0 => own.newest.min(peer.newest),
            known => known,
        };
        let supports = |newest: u32| matches!(newest.checked_sub(version), Some(0 | 1));
        let refusal = Incompatible { version, theirs: peer.newest, ours: own.newest };
        if supports(own.newest) && supports(peer.newest) { Ok(()) } else { Err(refusal) }
    }

    pub(super) fn halt_if_older_than(&mut self, version: u32) {
        if self.context.failure.is_none()
            && let Err(error) = check_reads(self.newest_version(), version)
        {
            self.halt(error);
        }
    }
}

/// Fails if a cluster at `version` may write what a program cannot read.
pub(crate) fn check_reads(newest: u32, version: u32) -> Result<(), DiskError> {
    if version <= newest { Ok(()) } else { Err(DiskError::Outdated { version, newest }) }
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use super::*;
    use crate::{Config, Recovered, Timing};

    #[test]
    fn a_later_version_refuses_the_link_of_whoever_names_it_but_only_a_majority_halts_the_node() {
        let node = |id: u16| Node {
            id: NodeId(id),
            uid: id.into(),
            name: id.to_string(),
            region: String::new(),
            address: String::new(),
            client_address: String::new(),
            admin_address: String::new(),
        };
        let config = Config {
            id: NodeId(0),
            nodes: (0..5).map(node).collect(),
            homes: vec![String::new()],
            nodes_per_leader: std::num::NonZeroU8::MIN,
            may_found: false,
            timing: Timing::default(),
        };
        let (shards, votes, promises) = Default::default();
        let mut cluster =
            Cluster::new(config, Recovered { shards, votes, promises }, 0, Instant::now()).unwrap();
        let later = Greeting { newest: FIRST_VERSION + 1, known: FIRST_VERSION + 1 };
        for peer in [1, 1, 2, 3] {
            assert_eq!(cluster.failure(), None);
            assert!(cluster.handle_greeting(NodeId(peer), later).is_err());
        }
        assert!(matches!(cluster.failure(), Some(DiskError::Outdated { .. })));
    }
}
