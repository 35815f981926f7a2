//! What a node is told before it starts.

use std::collections::BTreeSet;
use std::num::NonZeroU8;
use std::time::Duration;

use crate::ids::NodeId;
use crate::node_list::Node;

/// One node's view of the cluster at start-up.
#[derive(Clone, Debug)]
pub struct Config {
    /// This node, which must be among `nodes`.
    pub id: NodeId,
    /// The nodes that found the cluster, or by which to find it. Once founded, the cluster keeps
    /// its own list, and an address given here is dialled only if the one on that list fails.
    pub nodes: Vec<Node>,
    /// The home region of each shard. The same on every node, and fixed for the cluster's life.
    pub homes: Vec<String>,
    /// One in this many of a region's nodes leads its shards. Fewer leaders send fewer frames, and
    /// each sends more bytes. Nodes that disagree on this log a warning, and all go
    /// by the least value.
    pub nodes_per_leader: NonZeroU8,
    /// Whether to found a cluster on finding that every one of `nodes` has an empty disk.
    /// Turn it off once the cluster is founded, or `nodes` may be a minority that founds another.
    // This lets a new cluster begin. A relay leaves it off unless it holds the permit that `init`
    // writes or its settings say otherwise, for the reason above. Turn it on only for a founding.
    // See journal/bugs/r3-restored-founders-formed-a-second-cluster.md.
    pub may_found: bool,
    /// Timers.
    pub timing: Timing,
}

/// Timers. Only the list's lifetime, and the waits before a cold start, bear on safety.
/// The defaults suit round trips of up to 200 ms.
#[derive(Clone, Copy, Debug)]
pub struct Timing {
    /// The least time between frames to one peer. An idle link sends at once.
    pub tick: Duration,
    /// The least time between the starts of two synced writes.
    pub sync_gap: Duration,
    /// How often peers and followers are told that this node is alive.
    pub heartbeat: Duration,
    /// How long a leader may be silent before its followers give it up. Other timeouts are
    /// multiples of this, and it grows by up to two seconds while the cluster is starved.
    pub election_timeout: Duration,
    /// How long a node must have been healthy before leadership returns to it. It is four times
    /// this after a second failure, and eight times after more.
    pub settle: Duration,
    /// How long entries are kept after a snapshot has covered them, for slow followers.
    pub trim_delay: Duration,
    /// For how long after its date a list may start cold unaided. A change that images of the list
    /// could not outlast waits that long. Zero is for ever. The same on every node.
    // It is zero here as it needs true wall clocks, and a relay sets it unless it is on loopback.
    // See journal/decisions/a-power-cut-ends-by-itself.md.
    pub list_lifetime: Duration,
    /// To how many nodes the cluster may grow without such a wait. A list that is too small a part
    /// of that never starts cold unaided. The same on every node.
    pub planned_nodes: u16,
    /// Whether to take no restart for a restore, so that no cold start waits or holds anything up,
    /// and no change waits. It is ignored if lists have a lifetime.
    // This spares a test the operator. A relay has it on only if its operator sets the lifetime to
    // zero, as restored disks could then fork the log. That suits a cluster whose data does not
    // matter. See journal/decisions/a-power-cut-ends-by-itself.md.
    pub trusts_disks: bool,
}

impl Default for Timing {
    fn default() -> Self {
        Self {
            tick: Duration::from_millis(4),
            sync_gap: Duration::from_millis(2),
            heartbeat: Duration::from_millis(100),
            election_timeout: Duration::from_millis(600),
            settle: Duration::from_secs(2),
            trim_delay: Duration::from_secs(15),
            list_lifetime: Duration::ZERO,
            planned_nodes: 0,
            trusts_disks: true,
        }
    }
}

impl Timing {
    /// Whether any restart is taken for a possible restore.
    pub fn suspects_disks(&self) -> bool {
        !self.trusts_disks || !self.list_lifetime.is_zero()
    }

    /// How long a peer may go without echoing our clock before it counts as out of touch.
    pub(crate) fn touch_timeout(&self) -> Duration {
        2 * self.election_timeout
    }
}

/// Why a [`Config`] cannot be used.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum ConfigError {
    /// This node's id is not in the list of nodes.
    #[error("node {0} is not in its own list of nodes")]
    NotListed(NodeId),
    /// Two nodes share an id, a uid or a name.
    #[error("node {0} has the id or the name of another")]
    Duplicate(NodeId),
    /// There are no shards, or too many.
    #[error("there must be from 1 to 4096 shards, not {0}")]
    ShardCount(usize),
    /// The heartbeat is zero, or too slow for the election timeout.
    #[error("the heartbeat must be above zero, and at most a third of the election timeout")]
    Heartbeat,
}

impl Config {
    /// A checksum of the shards' homes, by which nodes and disks are found to disagree on them.
    pub(crate) fn homes_checksum(&self) -> u32 {
        crc32fast::hash(self.homes.join("\0").as_bytes())
    }

    /// This node's uid. The configuration must be valid.
    pub(crate) fn uid(&self) -> u64 {
        self.nodes.iter().find(|node| node.id == self.id).expect("a node lists itself").uid
    }

    /// Checks that the configuration makes sense on its own.
    pub fn validate(&self) -> Result<(), ConfigError> {
        let (mut ids, mut uids, mut names) = (BTreeSet::new(), BTreeSet::new(), BTreeSet::new());
        for node in &self.nodes {
            if !ids.insert(node.id) || !uids.insert(node.uid) || !names.insert(&node.name) {
                return Err(ConfigError::Duplicate(node.id));
            }
        }
        if !ids.contains(&self.id) {
            return Err(ConfigError::NotListed(self.id));
        }
        if !(1..=4096).contains(&self.homes.len()) {
            return Err(ConfigError::ShardCount(self.homes.len()));
        }
        let Timing { heartbeat, election_timeout, .. } = self.timing;
        if heartbeat.is_zero() || 3 * heartbeat > election_timeout {
            return Err(ConfigError::Heartbeat);
        }
        Ok(())
    }
}
