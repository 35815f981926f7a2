//! All that passes between the two halves. Either half may be late by any time, so a batch that has
//! not been collected takes in the next.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use hawser_cluster::{
    Cluster, Event, Lane, Node, NodeId, NodeState, SendQueue, ShardId, Stall, Urgency,
};
use hawser_protocol::Versions;
use hawser_sequencer::Now;

use hawser_sequencer::Fence;

/// A batch that can take in a later one.
pub trait Merge: Sized {
    /// Adds the next batch to this one.
    fn merge(&mut self, later: Self);

    /// Whether its receiver should be woken. Any other batch can wait until it wakes anyway.
    fn is_urgent(&self) -> bool;

    /// Leaves this batch to be collected, and says whether it is urgent.
    fn leave_in(self, slot: &mut Option<Self>) -> bool {
        let is_urgent = self.is_urgent();
        match slot {
            Some(earlier) => earlier.merge(self),
            None => *slot = Some(self),
        }
        is_urgent
    }
}

/// One span from a shard's `Leading` to its `NotLeading`. A Raft term will not do to tell them
/// apart, as a leader opens again in the same term after a hand-over that failed.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Leadership {
    pub(super) shard: ShardId,
    /// How many `Leading` events the shard has had in this process.
    pub(super) number: u64,
}

/// The cluster's next events, and how it stood just after the last of them.
pub struct Report {
    pub(super) events: Vec<Event>,
    pub(super) view: View,
    pub(super) urgent_since: Option<Instant>,
}

impl Merge for Report {
    fn merge(&mut self, later: Self) {
        self.events.extend(later.events);
        (self.view, self.urgent_since) = (later.view, self.urgent_since.or(later.urgent_since));
    }

    fn is_urgent(&self) -> bool {
        self.urgent_since.is_some()
    }
}

pub(super) struct View {
    /// Counts reports.
    pub(super) serial: u64,
    /// This machine's clocks at that moment.
    pub(super) at: Now,
    pub(super) health: Health,
    /// For how long the node may go without another.
    pub(super) hang_timeout: Duration,
    pub(super) wall_time: Duration,
    pub(super) versions: Versions,
    pub(super) shards: Vec<ShardView>,
    /// In order of node, and by lane.
    pub(super) links: Vec<(NodeId, [LinkView; 2])>,
    pub(super) peers: Arc<Peers>,
    pub(super) figures: Figures,
}

/// What the node must act on as soon as it changes.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) struct Health {
    pub(super) serving: bool,
    pub(super) is_available: bool,
    pub(super) is_current: bool,
    pub(super) is_nearly_current: bool,
    pub(super) stall: Option<Stall>,
    pub(super) is_disk_full: bool,
    pub(super) knows_time: bool,
    pub(super) clocks_agree: bool,
    pub(super) clock_lag: Duration,
    pub(super) time_may_leap: bool,
}

impl Health {
    pub(super) fn of(cluster: &Cluster, now: Instant) -> Self {
        Self {
            serving: cluster.serving(),
            is_available: cluster.is_available(),
            is_current: cluster.is_current(),
            is_nearly_current: cluster.is_current() || cluster.is_nearly_current(),
            stall: cluster.stall(),
            is_disk_full: cluster.is_disk_full(),
            knows_time: cluster.knows_time(),
            clocks_agree: cluster.clocks_agree(),
            clock_lag: cluster.clock_lag(),
            time_may_leap: cluster.time_may_leap(now),
        }
    }
}

#[derive(Clone, Copy)]
pub(super) struct ShardView {
    /// How many snapshots the node has handed over, unless one is waiting for the disk.
    pub(super) saved_snapshots: Option<u64>,
    /// Whether its entries are being left in the log until the node has room.
    pub(super) lacks_credit: bool,
    pub(super) is_stale: bool,
}

#[derive(Clone, Copy)]
pub(super) struct LinkView {
    pub(super) queue: SendQueue,
    /// The size of all the datagrams that the node has handed over for this link.
    pub(super) handed_bytes: u64,
}

/// What changes only with an event or a heartbeat, and is dear to copy.
pub(super) struct Peers {
    pub(super) members: BTreeMap<NodeId, Member>,
    /// By shard, as are the next two.
    pub(super) leaders: Vec<Option<NodeId>>,
    pub(super) cold_starts: Vec<(Duration, Duration)>,
    pub(super) marks: Vec<u64>,
    pub(super) restart_nonce: u64,
    pub(super) list_term: Option<std::ops::Range<Duration>>,
    pub(super) round_trip: Duration,
    pub(super) commit_delay: Duration,
    pub(super) egress_delay: Duration,
    pub(super) regional_delay: Duration,
    pub(super) log_lag: Duration,
    pub(super) starvation: Duration,
    pub(super) link_delay: Duration,
    pub(super) farthest: Duration,
}

pub(super) struct Member {
    pub(super) node: Node,
    pub(super) standing: Option<NodeState>,
    pub(super) is_live: bool,
    pub(super) round_trip: Option<Duration>,
    pub(super) distance: Option<Duration>,
}

impl Peers {
    pub(super) fn of(cluster: &Cluster) -> Self {
        let member = |node: &Node| Member {
            node: node.clone(),
            standing: cluster.standing(node.id),
            is_live: cluster.is_live(node.id),
            round_trip: cluster.round_trip_to(node.id),
            distance: cluster.distance_to(node.id),
        };
        Self {
            members: cluster.members().map(|node| (node.id, member(node))).collect(),
            leaders: cluster.shards().map(|shard| cluster.leader(shard)).collect(),
            cold_starts: cluster
                .shards()
                .map(|it| (cluster.last_cold_start(it), cluster.cold_start_hold(it)))
                .collect(),
            marks: cluster.shards().map(|shard| cluster.cold_start_mark(shard)).collect(),
            restart_nonce: cluster.restart_nonce(),
            list_term: cluster.list_term(),
            round_trip: cluster.round_trip(),
            commit_delay: cluster.commit_delay(),
            egress_delay: cluster.egress_delay(),
            regional_delay: cluster.regional_delay(),
            log_lag: cluster.log_lag(),
            starvation: cluster.starvation(),
            link_delay: cluster.link_delay(),
            farthest: cluster.farthest(),
        }
    }
}

/// What the consensus half counts.
#[derive(Debug, Clone, Copy, Default)]
pub struct Figures {
    /// Counter: datagrams that the node handed over, and that a link then did not take.
    pub unsent_datagrams: u64,
    /// Counter: peers' datagrams that were dropped because the node was too far behind.
    pub dropped_datagrams: u64,
    /// Counter: times that the gateways were told that the node is stuck.
    pub alarms: u64,
    /// Gauge: the longest that the node's commands have lately waited.
    pub lag: Duration,
}

/// What the node wants of the cluster, in order, and how far it has got.
pub struct Commands {
    pub(super) commands: Vec<Command>,
    pub(super) progress: Progress,
    pub(super) urgent_since: Option<Instant>,
}

impl Merge for Commands {
    fn merge(&mut self, later: Self) {
        self.commands.extend(later.commands);
        self.progress = later.progress;
        self.urgent_since = self.urgent_since.or(later.urgent_since);
    }

    fn is_urgent(&self) -> bool {
        self.urgent_since.is_some()
    }
}

/// One that rests on something that the node believed names that, and is void if it no longer holds.
pub(super) enum Command {
    Propose(Leadership, Bytes, Fence),
    Read(ShardId, u64, Urgency),
    Send(NodeId, Lane, Bytes),
    Announce(Bytes),
    SaveSnapshot(ShardId, u64, Bytes),
    /// Both with the number of `NodesChanged` events that the node had acted on.
    CompleteChanges(u64),
    AbortChanges(u64),
}

#[derive(Clone)]
pub(super) struct Progress {
    /// The last report whose events have all been acted on.
    pub(super) serial: u64,
    /// The weight of all the entries and snapshots, and of all the datagrams, that have been.
    pub(super) log_bytes: u64,
    pub(super) datagram_bytes: u64,
    /// For each shard, the total size of entries up to which it may deliver.
    pub(super) delivery_limits: Vec<u64>,
    /// The latest time in any log.
    pub(super) logged_ms: u64,
    /// The latest time that the node would go by, if it can tell.
    pub(super) time_limit: Option<Duration>,
    pub(super) is_storage_slow: bool,
    pub(super) is_throttled: bool,
    pub(super) is_late: bool,
    pub(super) request_wait: Duration,
    pub(super) is_light: bool,
}

impl Progress {
    /// Until the node has spoken it is given no entry, and does not count as complete.
    pub(super) fn new(shards: usize) -> Self {
        Self {
            serial: 0,
            log_bytes: 0,
            datagram_bytes: 0,
            delivery_limits: vec![0; shards],
            logged_ms: 0,
            time_limit: None,
            is_storage_slow: false,
            is_throttled: false,
            is_late: false,
            request_wait: Duration::ZERO,
            // Any other word would have every shard move whenever a node restarts.
            is_light: true,
        }
    }
}

/// What an event with these contents counts for in a queue, so that one of small events is short too.
pub(super) fn weight(contents: &Bytes) -> u64 {
    (size_of::<Event>() + contents.len()) as u64
}
