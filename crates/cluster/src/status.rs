//! A node's view of the cluster, for operators.

use std::ops::Range;
use std::time::Duration;

use crate::ids::{NodeId, ShardId};
use crate::node_list::{Node, NodeState};

/// How the cluster looks from one node.
#[derive(Clone, Debug)]
pub struct Status {
    /// Whether this node is caught up and in touch.
    pub serving: bool,
    /// See [`Cluster::version`](crate::Cluster::version).
    pub cluster_version: u32,
    /// The version of the list of nodes. Zero until the cluster has agreed on one.
    pub list_version: u64,
    /// From when that list was last known to be in force until it expires, since the Unix epoch.
    pub list_term: Option<Range<Duration>>,
    /// The last version of that list that called changes off, or zero.
    pub called_off_in: u64,
    /// How much longer the changes must wait, until images of earlier lists have expired.
    pub completion_delay: Duration,
    /// Every node that is or was a member.
    pub nodes: Vec<NodeStatus>,
    /// Every shard, in order.
    pub shards: Vec<ShardStatus>,
    /// How many more nodes may be lost before some shard stops. Negative if one already has.
    pub spare_nodes: i32,
    /// Whether any shard has a [hold](crate::Cluster::cold_start_hold).
    pub has_hold: bool,
    /// See [`Cluster::restart_nonce`](crate::Cluster::restart_nonce).
    pub restart_nonce: u64,
    /// Why a shard that no election can revive is still waiting.
    pub cold_start: Option<ColdStart>,
}

/// How one node looks from here.
#[derive(Clone, Debug)]
pub struct NodeStatus {
    /// Who it is.
    pub node: Node,
    /// What the operator has made of it.
    pub standing: NodeState,
    /// Whether it is in touch with this node, both ways.
    pub live: bool,
    /// Whether it is live and says that it is serving. One that is not active does not tell its peers.
    pub serving: bool,
    /// Whether it is live and says that it has caught up, though it may be drained.
    pub current: bool,
    /// Whether it is live and says that a write to its disk was overdue in the last ten seconds.
    pub slow_disk: bool,
    /// The highest version that its program supports, if it is live.
    pub newest_version: Option<u32>,
    /// In how many shards it has a vote. A removed node may be switched off once this is zero.
    pub votes: usize,
    /// Whether the cluster called off its joining or leaving, and the operator has yet to answer that.
    pub change_aborted: bool,
}

/// How this node's replica of one shard stands.
#[derive(Clone, Debug)]
pub struct ShardStatus {
    /// The shard concerned.
    pub shard: ShardId,
    /// Its leader, if one is known.
    pub leader: Option<NodeId>,
    /// The latest Raft term seen.
    pub term: u64,
    /// Whether this replica votes. After a restart it does not, until it has caught up.
    pub voter: bool,
    /// The first entry still in the log.
    pub first_index: u64,
    /// The last entry in the log, which may not be committed.
    pub last_index: u64,
    /// The last entry applied.
    pub applied: u64,
    /// How many entries are known to be committed but have not been applied here.
    pub lag: u64,
}

/// What a cold start is waiting for.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ColdStart {
    /// These nodes have not been heard from, and may hold the only good copy of some entry.
    Missing(Vec<NodeId>),
    /// These nodes lost their disks, and with the dead they make a majority.
    Emptied(Vec<NodeId>),
    /// These nodes' disks come from a cluster that was founded separately.
    Foreign(Vec<NodeId>),
    /// Since a restore, these nodes' logs and this node's have had different entries.
    Diverged(Vec<NodeId>),
    /// No node has a log, and this one may not found a cluster.
    Unfounded,
    /// Every node is here, but their list has expired or has no cap. Some have restarted, perhaps on
    /// old disks, and lack [an operator's word](crate::Cluster::resume).
    Expired,
    /// Nothing: every node is here, and the one with the best log is taking over.
    Resuming,
}

impl ColdStart {
    /// Says so to an operator, who knows each node by its `name`.
    pub fn explain(&self, name: impl Fn(NodeId) -> String) -> String {
        let list = |nodes: &[NodeId]| Vec::from_iter(nodes.iter().map(|id| name(*id))).join(", ");
        match self {
            Self::Missing(nodes) => {
                format!("waiting for {}, which may hold the best log", list(nodes))
            }
            Self::Emptied(nodes) => format!(
                "nodes {} lost their disks, so acknowledged entries may be gone: \
                 put the disks back, or declare the nodes dead to go on without",
                list(nodes)
            ),
            Self::Foreign(nodes) => {
                format!("the logs on {} are another cluster's: empty the wrong disks", list(nodes))
            }
            Self::Diverged(nodes) => format!(
                "since a restore, the logs on {} and this node's have had different entries: \
                 empty the disks whose history is not to be kept",
                list(nodes)
            ),
            Self::Unfounded => "no node has a log, and this one has no `may-found` file with which to found a new cluster".into(),
            Self::Expired => "relays have restarted, and their disks may be old backups, or most clocks far behind: if the disks are the latest, run `hawser admin resume`".into(),
            Self::Resuming => {
                "every node is here, and the shard is resuming from the best log".into()
            }
        }
    }
}
