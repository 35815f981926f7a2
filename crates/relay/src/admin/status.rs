//! How the cluster looks from one node. This is also what `/status` serves.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hawser_archive::{DiskSpace, Health, Inventory, Readability, SpaceLevel};
use hawser_protocol::wire::Retention;
use hawser_sequencer::{HaltCounts, Phase, Rollback};
use serde::{Deserialize, Serialize};

use crate::federation::{Member, Uid};

/// One node's view, at one instant.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Status {
    /// The node whose view it is.
    pub name: String,
    /// That node's uid.
    pub uid: Uid,
    /// Its federation.
    pub federation: String,
    /// The release that it runs.
    pub version: String,
    /// The version whose formats the cluster writes. Zero if the release has no rolling upgrades.
    #[serde(default)]
    pub cluster_version: u32,
    /// The addresses on which it listens.
    #[serde(default)]
    pub listening: Vec<std::net::SocketAddr>,
    /// The time on which the nodes' clocks agree, since 1970.
    pub time_ms: u64,
    /// Whether no majority of clocks are within a minute of that, so that it may be behind.
    #[serde(default)]
    pub clocks_disagree: bool,
    /// How far most clocks have leapt ahead of that, if the node awaits an operator's word to follow.
    #[serde(default)]
    pub unconfirmed_leap_ms: u64,
    /// The time by its own clock, since 1970.
    #[serde(default)]
    pub clock_ms: u64,
    /// Whether it takes devices, which it does once its logs are current, and while its certificate
    /// is valid. A drained or leaving node that has somewhere to send them does not.
    #[serde(default)]
    pub serving: bool,
    /// Whether it also holds its share of history.
    pub ready: bool,
    /// Why not, if it does not.
    pub waiting_for: Option<String>,
    /// The nodes that hold up a cold start, until they are mended or declared dead.
    pub awaited: Vec<String>,
    /// The nodes that this one has been told are dead, though the list does not show it yet.
    #[serde(default)]
    pub declared_dead: Vec<String>,
    /// How many more nodes may be lost before some shard stops. Negative if one already has. This
    /// counts only votes: see [`Self::spare_for_writes`].
    pub spare_nodes: i32,
    /// Whether restarting this node would stop the cluster, until others are mended or are
    /// declared dead.
    #[serde(default)]
    pub restart_would_stop_cluster: bool,
    /// What the cluster refuses for want of room on its disks.
    #[serde(default)]
    pub space: SpaceLevel,
    /// What is stored, and what a change of the nodes has to work with.
    #[serde(default)]
    pub archive: ArchiveStatus,
    /// How long records are kept.
    #[serde(default)]
    pub retention: Retention,
    /// How many nodes vote, or will after the change that is under way if that is fewer.
    #[serde(default)]
    pub counted_nodes: u32,
    /// The most nodes whose word devices are known to want for a device list.
    #[serde(default)]
    pub attestations_wanted: u32,
    /// The same by the logged counts alone, without any device's own claim.
    #[serde(default)]
    pub signed_quorum: u32,
    /// The earliest generation of operators' certificates that this node obeys.
    #[serde(default)]
    pub operator_generation: u64,
    /// Devices' connections to this node.
    pub connections: u64,
    /// The edges that it feeds.
    #[serde(default)]
    pub edges: Vec<super::EdgeStatus>,
    /// Those that it has fed, and last heard to be draining. They may have gone since.
    #[serde(default)]
    pub draining_edges: BTreeSet<String>,
    /// The federation's revoked edges.
    #[serde(default)]
    pub revoked_edges: BTreeSet<String>,
    /// The halted groups among those that this node leads.
    #[serde(default)]
    pub halts: HaltCounts,
    /// Some of the devices that the relays refuse for a lost revocation, and that have yet to be revoked again.
    #[serde(default)]
    pub barred_devices: Vec<String>,
    /// When its certificate expires, in seconds since 1970.
    pub certificate_expires_s: u64,
    /// Its certificate for browsers, if it has one.
    #[serde(default)]
    pub web_certificate: Option<WebCertificate>,
    /// The public half of its `push.key`, in hexadecimal, if it has one.
    #[serde(default)]
    pub push_key: Option<String>,
    /// Its `cluster.nodes_per_leader`, which should be the same on every node.
    pub nodes_per_leader: u8,
    /// The version of its list of nodes, which rises with every change.
    #[serde(default)]
    pub list_version: u64,
    /// The last version of that list that called changes off, or zero.
    #[serde(default)]
    pub called_off_in: u64,
    /// Whether a cold start waits only for `hawser admin resume`, as that list may be old.
    #[serde(default)]
    pub list_expired: bool,
    /// Whether the cluster awaits a restore, or is in the middle of one. Believe it only if `serving`.
    #[serde(default)]
    pub phase: Phase,
    /// Whether it has all of a backup.
    #[serde(default)]
    pub restored: bool,
    /// Whether invitations from before the last cold start wait for that command.
    #[serde(default)]
    pub invitations_held: bool,
    /// Meanwhile, what a new invitation [must bear](hawser_protocol::Terms::restart_nonce).
    #[serde(default)]
    pub restart_nonce: u64,
    /// From when that list was last known to be in force until it expires, since 1970.
    #[serde(default)]
    pub list_term_ms: Option<std::ops::Range<u64>>,
    /// For how many more seconds a change must wait, until images of earlier lists have expired.
    /// If they never do, it is the largest number.
    #[serde(default)]
    pub completion_delay_s: u64,
    /// Every node that is or was a member.
    pub nodes: Vec<NodeStatus>,
    /// Every shard, in order.
    pub shards: Vec<ShardStatus>,
}

/// The certificate that a node shows to browsers.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct WebCertificate {
    /// When it expires, in seconds since 1970.
    pub expires_s: u64,
    /// Whether a browser that trusts its issuer would accept it now, at the node's address.
    pub usable: bool,
    /// Why not, or else that it will soon expire.
    pub warning: Option<String>,
}

/// The archive as a whole, as one node sees it.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct ArchiveStatus {
    /// All history and files.
    pub inventory: Inventory,
    /// Whether the disks are too small for all of it to outlast the loss of a further minority.
    pub short_of_space: bool,
    /// How much has yet to be recoded or repaired to outlast a minority, since nodes left the list.
    /// Earlier releases do not say.
    pub exposed_bytes: Option<u64>,
    /// How many shards have history of which the nodes that are up hold too few fragments.
    pub unreadable_shards: u64,
    /// How many fragments this node should hold, and has found that it does not.
    pub lacking_fragments: u64,
    /// Whether it has looked for all that it knows it should hold.
    #[serde(default)]
    pub audited: bool,
    /// How many of those that it lacks cannot be rebuilt.
    pub lost_fragments: u64,
    /// This node's own disk, which it knows even before it is added.
    pub disk: Option<DiskSpace>,
    /// Whether it holds its share of all that was stored before it started.
    #[serde(default = "yes")]
    pub holds_share: bool,
    /// Its `archive.repair_mib_per_s`.
    pub repair_bytes_per_s: u64,
}

/// How one node looks from the one that was asked.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct NodeStatus {
    /// Its number.
    pub id: u16,
    /// Its name.
    pub name: String,
    /// Its region.
    pub region: String,
    /// All that the cluster's list says of it, as `federation.toml` should.
    pub entry: Member,
    /// What the operator has made of it.
    pub standing: NodeState,
    /// Whether the two are in touch, both ways.
    pub live: bool,
    /// Whether it says that it is ready. One that is not active shows so in its own view alone.
    pub serving: bool,
    /// Whether it says that it has caught up since it started, in history as well as the logs.
    pub current: bool,
    /// Whether it says that a write to its disk was overdue in the last ten seconds.
    #[serde(default)]
    pub slow_disk: bool,
    /// The highest version that its release supports, if it is live.
    #[serde(default)]
    pub newest_version: Option<u32>,
    /// In how many shards it has a vote.
    pub votes: usize,
    /// Whether the cluster called off its joining or leaving, and the operator has yet to answer that.
    #[serde(default)]
    pub change_aborted: bool,
    /// What it last said of its disk, if the node that was asked has heard.
    pub disk: Option<DiskSpace>,
    /// What else it last said was wrong with it.
    #[serde(default)]
    pub condition: Condition,
    /// How long ago the node that was asked learned of its present standing and addresses, unless
    /// it knew them when it started.
    #[serde(default)]
    pub changed_ms_ago: Option<u64>,
}

/// Under an earlier release, a node was not current until it did.
fn yes() -> bool {
    true
}

/// What only a node itself knows to be wrong with it, besides its disk. It tells all the others.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Condition {
    /// Whether its certificate has expired. The links that it has stay open, but it can make no more.
    pub certificate_expired: bool,
    /// Whether its thread for reading history has stopped.
    pub history_stuck: bool,
    /// The ids of the members that it is not in touch with.
    pub unheard: Vec<u16>,
}

/// A [`hawser_cluster::NodeState`], as it is sent.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
#[expect(missing_docs, reason = "the cluster's type explains each")]
pub enum NodeState {
    Active,
    Draining,
    Leaving,
    Joining,
    Removed,
    Dead,
}

/// How one shard looks from the node that was asked.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ShardStatus {
    /// Which.
    pub shard: u16,
    /// The region from which it should be led.
    pub home: String,
    /// Its leader, if one is known.
    pub leader: Option<String>,
    /// The latest Raft term seen.
    pub term: u64,
    /// Whether this node votes in it.
    pub voter: bool,
    /// The first entry still in the log.
    pub first_index: u64,
    /// The last entry in the log, which may not be committed.
    #[serde(default)]
    pub last_index: u64,
    /// For each number of fragments, the last entry applied that stored history which needs so many.
    /// Zero stands for the last that gave new nodes their shares of all.
    #[serde(default)]
    pub stored_at: BTreeMap<u16, u64>,
    /// How its history is spread, by the nodes' numbers.
    #[serde(default)]
    pub spreads: hawser_archive::Spreads,
    /// The nodes that its leader last counted on for history, and that the node asked does not hear.
    #[serde(default)]
    pub unheard_holders: Vec<u32>,
    /// How many fragments each segment needs of which the node lacks its own, unless those are many.
    #[serde(default)]
    pub lacking_needs: Option<Vec<u16>>,
    /// The last entry applied.
    pub applied: u64,
    /// Entries known to be committed, and not applied here.
    pub lag: u64,
    /// Whether so much of it waits to be stored as fragments that its leader refuses requests.
    #[serde(default)]
    pub archiving_stalled: bool,
    /// The serial of the [`Status::retention`] that it goes by.
    #[serde(default)]
    pub retention_serial: u64,
    /// How safe its history is, if its leader has said lately.
    pub history: Option<Health>,
    /// How old that verdict is. It allows for every disk that was lost before then.
    pub history_age_ms: Option<u64>,
    /// The latest loss of acknowledged entries, until the operator acknowledges it.
    pub rollback: Option<Rollback>,
}

impl Status {
    /// How a node looks, if the cluster has ever had it.
    pub fn node(&self, name: &str) -> Option<&NodeStatus> {
        self.nodes.iter().find(|node| node.name == name)
    }

    /// Why some or all groups cannot send, if that is how it looks from here.
    pub fn writes_stopped(&self) -> Option<String> {
        let leaderless = self.shards.iter().filter(|shard| shard.leader.is_none()).count();
        let stalled = self.shards.iter().filter(|shard| shard.archiving_stalled).count();
        if self.space >= SpaceLevel::NoMessages {
            Some("the disks are full".into())
        } else if let Some(slow) = self.slow_voters()
            && (self.spare_nodes < 0 || leaderless > 0)
        {
            Some(format!("a majority is up, but votes wait for a slow disk on {slow}"))
        } else if self.spare_nodes < 0 {
            Some("too few nodes can vote".into())
        } else if leaderless > 0 {
            Some(format!("{leaderless} of {} shards have no leader", self.shards.len()))
        } else if !self.nodes.iter().any(|node| node.serving) {
            Some("no node takes devices".into())
        } else if let Some(why) = self.closed_by_restore() {
            Some(why)
        } else if self.spare_in_next_list().is_some_and(|spare| spare < 0) {
            Some(
                "most nodes of the next list are down or full, so files wait. Mend those nodes, or \
                 run `hawser admin call-off`, as the cluster will once the backlog is half full"
                    .into(),
            )
        } else if stalled > 0 {
            Some(format!("archiving has stalled in {stalled} of {} shards", self.shards.len()))
        } else if self.lacks_writable_archives() {
            Some(
                "too few nodes can write to their archives, so files wait, and messages do once \
                 the backlog is full"
                    .into(),
            )
        } else if self.signed_quorum as usize
            > self.nodes.iter().filter(|it| it.standing.is_member()).count()
        {
            Some(format!(
                "a sender wants the word of {} nodes once a day, and fewer are left. Run `hawser admin \
                 resume` in a folder that has the authority's key",
                self.signed_quorum
            ))
        } else {
            None
        }
    }

    /// The voters with slow disks, if there are any, a majority is up and no cold start is held up.
    fn slow_voters(&self) -> Option<String> {
        let voters = self.nodes.iter().filter(|it| it.votes > 0);
        let slow = Vec::from_iter(voters.clone().filter(|it| it.slow_disk).map(|it| &*it.name));
        let is_majority_up = 2 * voters.clone().filter(|it| it.live).count() > voters.count();
        (!slow.is_empty() && is_majority_up && self.awaited.is_empty()).then(|| slow.join(", "))
    }

    /// During a change, nothing is archived unless more than a minority of the next list take
    /// fragments. This is how many more of them do.
    pub(super) fn spare_in_next_list(&self) -> Option<i32> {
        let next = self.list_without(NodeState::Leaving);
        let usable = next.clone().filter(|it| it.stores_fragments()).count() as i32;
        self.nodes
            .iter()
            .any(|it| it.standing.is_changing())
            .then(|| usable - next.count().div_ceil(2) as i32)
    }

    /// Whether unwritable archives leave only a minority of the nodes to store fragments.
    fn lacks_writable_archives(&self) -> bool {
        let voters = self.list_without(NodeState::Joining);
        let usable = voters.clone().filter(|it| it.stores_fragments()).count();
        voters.clone().any(NodeStatus::has_unwritable_archive) && 2 * usable < voters.count()
    }

    pub(super) fn list_without(
        &self,
        left_out: NodeState,
    ) -> impl Iterator<Item = &NodeStatus> + Clone {
        self.nodes.iter().filter(move |it| it.standing.is_member() && it.standing != left_out)
    }

    /// Whether it is up to date and takes orders, though it may still be rebuilding its history.
    /// An earlier release says only whether it is ready.
    pub fn takes_devices(&self) -> bool {
        self.serving || self.ready
    }

    /// Why it turns every device away although it is `serving`, if a restore is awaited or unfinished.
    pub fn closed_by_restore(&self) -> Option<String> {
        self.phase.check_open().err().filter(|_| self.takes_devices()).map(|it| it.detail)
    }

    /// Whether this node knows that some history cannot be read. One that is not ready may have old
    /// logs still to apply, and so be wrong about which nodes hold it.
    pub fn is_history_unreadable(&self) -> bool {
        self.archive.lost_fragments > 0
            || self.ready && self.archive.unreadable_shards > 0
            || self.history().is_some_and(|it| it.readability == Readability::Unreadable)
    }

    /// The age of the oldest verdict on a shard's history, if every shard has one.
    pub fn history_age(&self) -> Option<Duration> {
        let oldest_ms =
            self.shards.iter().try_fold(0, |most, it| Some(it.history_age_ms?.max(most)));
        oldest_ms.map(Duration::from_millis)
    }

    /// The health of the worst shard's history, if that of every shard is known.
    pub fn history(&self) -> Option<Health> {
        let (spare_nodes, readability) = (u32::MAX, Readability::Readable);
        let best = Health { spare_nodes, settled: true, allows_change: true, readability };
        self.shards.iter().try_fold(best, |worst, shard| Some(worst.and(shard.history?)))
    }
}

impl NodeStatus {
    /// Whether it is up, and says that it cannot write to its archive although there is room.
    pub fn has_unwritable_archive(&self) -> bool {
        self.live && self.disk.is_some_and(|disk| disk.unwritable)
    }

    fn stores_fragments(&self) -> bool {
        self.live && self.disk.is_none_or(|disk| disk.stores_fragments())
    }
}

impl NodeState {
    /// Whether a node of this standing is joining or leaving.
    pub fn is_changing(self) -> bool {
        matches!(self, Self::Joining | Self::Leaving)
    }

    /// Whether a node of this standing follows the logs.
    pub fn is_member(self) -> bool {
        !matches!(self, Self::Removed | Self::Dead)
    }
}

impl From<hawser_cluster::NodeState> for NodeState {
    fn from(standing: hawser_cluster::NodeState) -> Self {
        use hawser_cluster::NodeState as Theirs;
        match standing {
            Theirs::Active => Self::Active,
            Theirs::Draining => Self::Draining,
            Theirs::Leaving => Self::Leaving,
            Theirs::Joining => Self::Joining,
            Theirs::Removed => Self::Removed,
            Theirs::Dead => Self::Dead,
        }
    }
}
