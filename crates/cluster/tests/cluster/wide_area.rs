//! Fenced entries on simulated nodes in any regions: how long they take, and which disks get them.
//!
//! Every write is checked as it happens. The `round_trips` example uses this too.
//!
//! - *A leak* is an entry that was proposed after a later term's leader was elected. That is bug A24.
//! - *A fork* is a second entry at one term and index, or a second that is applied at one index.
//! - An entry must be on a majority of disks before it is applied.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU8;
use std::time::{Duration, Instant};

use bytes::{Buf, Bytes};
use hawser_cluster::sim::Hardware;
use hawser_cluster::*;

/// Shard `s` is at home in region `s`. Nodes are numbered region by region.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Layout {
    pub(crate) regions: &'static [u16],
    /// In milliseconds: from region 1 to 0, from 2 to 0 and 1, and so on.
    pub(crate) round_trips: &'static [u64],
}

pub(crate) const NINE: Layout = Layout { regions: &[3, 3, 3], round_trips: &[70, 80, 150] };
pub(crate) const FORTY: Layout = Layout { regions: &[14, 13, 13], ..NINE };

impl Layout {
    fn region_of(self, node: NodeId) -> usize {
        let ends =
            self.regions.iter().scan(0, |end, count| Some(*end + count).inspect(|it| *end = *it));
        ends.take_while(|end| *end <= node.0).count()
    }

    pub(crate) fn nodes(self) -> impl Iterator<Item = NodeId> + Clone {
        (0..self.regions.iter().sum()).map(NodeId)
    }

    pub(crate) fn node(self, id: NodeId) -> Node {
        let (name, region) = (format!("relay-{id}"), self.region_of(id).to_string());
        let [address, client_address, admin_address] = Default::default();
        Node { id, uid: id.0.into(), name, region, address, client_address, admin_address }
    }

    pub(crate) fn delay(self, from: NodeId, to: NodeId) -> Duration {
        let (a, b) = (self.region_of(from), self.region_of(to));
        Duration::from_micros(match (a.min(b), a.max(b)) {
            _ if a == b => 250,
            (low, high) => 500 * self.round_trips[high * (high - 1) / 2 + low],
        })
    }

    /// A round trip from the leader to a majority, and the way on to a node.
    fn floor(self, leader: NodeId, node: NodeId) -> Duration {
        let mut delays = Vec::from_iter(self.nodes().map(|it| self.delay(leader, it)));
        let middle = delays.len() / 2;
        2 * *delays.select_nth_unstable(middle).1 + self.delay(leader, node)
    }
}

/// What a run has cost.
#[derive(Debug)]
pub(crate) struct Figures {
    /// From proposing to applying, less what distance allows: the median, p99 and the most.
    pub(crate) excess: [Duration; 3],
    /// The frames, bytes and syncs of all nodes, for each pulse.
    pub(crate) costs: [f64; 3],
}

struct Proposal {
    at: Instant,
    by: NodeId,
    is_fenced: bool,
    disks: BTreeSet<NodeId>,
}

pub(crate) struct WideArea {
    pub(crate) layout: Layout,
    pub(crate) hardware: Hardware,
    pub(crate) config: Config,
    pub(crate) clusters: BTreeMap<NodeId, Cluster>,
    /// The time between each leader's proposals. None are made if `entry_bytes` is zero.
    pub(crate) pulse: Duration,
    pub(crate) entry_bytes: usize,
    pub(crate) is_fenced: bool,
    /// Whether nodes are left joining or leaving.
    pub(crate) holds_changes: bool,
    /// A node whose own waits are not measured.
    pub(crate) ignored: Option<NodeId>,
    /// The nodes that have found that they were put back with their memory.
    pub(crate) halted: Vec<NodeId>,
    /// How many proposals were made by a leader that had a successor.
    pub(crate) stale_proposals: usize,
    /// An entry begins with its place here.
    proposals: Vec<Proposal>,
    /// For each shard and term, its leader and how many proposals had been made at its election.
    elections: BTreeMap<(ShardId, u64), (NodeId, usize)>,
    written: BTreeMap<(ShardId, u64, u64), Bytes>,
    applied: BTreeMap<(ShardId, u64), usize>,
    excess: Vec<Duration>,
    started: Instant,
}

impl WideArea {
    /// No node is running yet. The timing is a relay's.
    pub(crate) fn new(seed: u64, layout: Layout, shards: usize) -> Self {
        let hardware = Hardware::new(seed, move |from, to| layout.delay(from, to));
        let gap = Duration::from_micros(500);
        let config = Config {
            id: NodeId(0),
            nodes: layout.nodes().map(|id| layout.node(id)).collect(),
            homes: (0..shards).map(|shard| (shard % layout.regions.len()).to_string()).collect(),
            nodes_per_leader: NonZeroU8::new(3).unwrap(),
            may_found: true,
            timing: Timing { tick: gap, sync_gap: gap, ..Timing::default() },
        };
        Self {
            layout,
            started: hardware.now(),
            hardware,
            config,
            clusters: BTreeMap::new(),
            pulse: Duration::from_millis(10),
            entry_bytes: 0,
            is_fenced: true,
            holds_changes: false,
            ignored: None,
            halted: Vec::new(),
            stale_proposals: 0,
            proposals: Vec::new(),
            elections: BTreeMap::new(),
            written: BTreeMap::new(),
            applied: BTreeMap::new(),
            excess: Vec::new(),
        }
    }

    /// A cluster that is serving, with each leader at home and proposing small entries.
    pub(crate) fn serving(seed: u64, layout: Layout, shards: usize) -> Self {
        Self::new(seed, layout, shards).founded()
    }

    /// Two of those with one shard and one clock, and no load. A node of the one is a snapshot of the
    /// other's memory.
    pub(crate) fn twins(seed: u64, layout: Layout) -> [Self; 2] {
        let [mut first, second] = [(); 2].map(|()| Self::new(seed, layout, 1));
        first.hardware.next(second.started);
        first.started = second.started;
        [first, second].map(Self::founded).map(|mut it| {
            it.entry_bytes = 0;
            it.run(Duration::from_millis(400));
            it
        })
    }

    pub(crate) fn founded(mut self) -> Self {
        for (node, late_ms) in self.config.nodes.clone().iter().zip((0..).step_by(37)) {
            self.start(node.id);
            self.hardware.freeze(node.id, Duration::from_millis(late_ms % 100));
        }
        while !self.clusters.values().all(Cluster::serving) {
            assert!(self.hardware.now() < self.started + Duration::from_secs(10), "never served");
            self.run(Duration::from_millis(100));
        }
        self.run(Duration::from_secs(1));
        self.entry_bytes = 100;
        self.run(Duration::from_millis(500));
        self
    }

    pub(crate) fn start(&mut self, id: NodeId) {
        self.hardware.disk(id).written.get_or_insert_default();
        let cluster = self.hardware.boot(Config { id, ..self.config.clone() }).unwrap();
        self.clusters.insert(id, cluster);
    }

    pub(crate) fn kill(&mut self, id: NodeId) {
        self.clusters.remove(&id);
        self.hardware.kill(id);
    }

    /// The last node to have been elected in shard 0.
    pub(crate) fn leader(&self) -> NodeId {
        self.elections.range(..(ShardId(1), 0)).next_back().unwrap().1.0
    }

    /// How many entries have been applied, in all shards.
    pub(crate) fn commits(&self) -> usize {
        self.applied.len()
    }

    pub(crate) fn measure(&mut self, time: Duration) -> Figures {
        let before = self.counters();
        self.excess.clear();
        self.run(time);
        let (after, pulses) = (self.counters(), time.div_duration_f64(self.pulse));
        self.excess.sort_unstable();
        Figures {
            excess: [50, 99, 100].map(|it| self.excess[(self.excess.len() - 1) * it / 100]),
            costs: [0, 1, 2].map(|at| (after[at] - before[at]) as f64 / pulses),
        }
    }

    /// Since the last measurement began.
    pub(crate) fn longest_excess(&self) -> Duration {
        self.excess.iter().copied().max().unwrap_or_default()
    }

    fn counters(&mut self) -> [u64; 3] {
        let syncs = self.layout.nodes().map(|it| self.hardware.disk(it).tally.writes).sum();
        [self.hardware.sent().0, self.hardware.sent().1, syncs]
    }

    pub(crate) fn run(&mut self, time: Duration) {
        let end = self.hardware.now() + time;
        while self.hardware.now() < end {
            let pulses = (self.hardware.now() - self.started).as_micros() / self.pulse.as_micros();
            let pulse = self.started + self.pulse * (pulses as u32 + 1);
            while let Some((id, input)) = self.hardware.next(pulse.min(end)) {
                input.give_to(self.clusters.get_mut(&id).unwrap(), self.hardware.clock(id));
                self.react(id);
            }
            self.layout.nodes().for_each(|id| self.check_writes(id));
            if pulse <= end && self.entry_bytes > 0 {
                self.layout.nodes().for_each(|id| self.propose(id));
            }
        }
    }

    /// Proposes to each shard that a node leads.
    pub(crate) fn propose(&mut self, id: NodeId) {
        let is_frozen = self.hardware.is_frozen(id);
        let Some(cluster) = self.clusters.get_mut(&id).filter(|_| !is_frozen) else { return };
        cluster.handle_timeout(self.hardware.clock(id));
        for shard in cluster.shards() {
            if cluster.leader(shard) != Some(id) || cluster.uncommitted_bytes(shard) > 1 << 20 {
                continue;
            }
            let mut data = self.proposals.len().to_be_bytes().to_vec();
            data.resize(self.entry_bytes.max(8), 0);
            let propose = if self.is_fenced { Cluster::propose_fenced } else { Cluster::propose };
            if propose(cluster, shard, data.into()).is_ok() {
                let (at, is_fenced) = (self.hardware.now(), self.is_fenced);
                self.proposals.push(Proposal { at, by: id, is_fenced, disks: BTreeSet::new() });
                let latest = self.elections.range(..=(shard, u64::MAX)).next_back();
                self.stale_proposals += usize::from(latest.is_some_and(|(_, it)| it.0 != id));
            }
        }
        self.react(id);
    }

    fn react(&mut self, id: NodeId) {
        if !self.holds_changes {
            self.clusters.get_mut(&id).unwrap().complete_changes();
        }
        while let Some(event) = self.clusters.get_mut(&id).unwrap().poll_event() {
            match event {
                Event::LeaderChanged { shard, node } if node == Some(id) => {
                    let term = self.clusters[&id].status().shards[usize::from(shard.0)].term;
                    self.elections.entry((shard, term)).or_insert((id, self.proposals.len()));
                }
                Event::Applied { shard, index, mut data } => {
                    self.check_applied(id, (shard, index), data.get_u64() as usize);
                }
                _ => {}
            }
        }
        let cluster = self.clusters.get_mut(&id).unwrap();
        self.hardware.collect(cluster);
        if let Some(failure) = cluster.failure() {
            assert_eq!(*failure, DiskError::Resumed);
            self.halted.push(id);
            self.kill(id);
        }
    }

    fn check_applied(&mut self, id: NodeId, place: (ShardId, u64), number: usize) {
        if !self.applied.contains_key(&place) {
            self.layout.nodes().for_each(|id| self.check_writes(id));
        }
        assert_eq!(*self.applied.entry(place).or_insert(number), number, "a fork at {place:?}");
        let Proposal { at, by, disks, .. } = &self.proposals[number];
        assert!(2 * disks.len() > self.config.nodes.len(), "{place:?} is only on {disks:?}");
        let excess = (self.hardware.now() - *at).saturating_sub(self.layout.floor(*by, id));
        self.excess.extend(Some(excess).filter(|_| self.ignored != Some(id)));
    }

    fn check_writes(&mut self, id: NodeId) {
        for (shard, entry) in self.hardware.disk(id).written.iter_mut().flat_map(|it| it.drain(..))
        {
            let place = (shard, entry.term, entry.index);
            let first = self.written.entry(place).or_insert_with(|| entry.data.clone());
            assert!(*first == entry.data, "a fork at {place:?}, on node {id}");
            if entry.entry_type as u8 == 0 && !entry.data.is_empty() {
                let number = entry.data.clone().get_u64() as usize;
                self.proposals[number].disks.insert(id);
                let mut later = self.elections.range((shard, entry.term + 1)..=(shard, u64::MAX));
                let is_late = later.any(|(_, (_, proposals))| *proposals <= number);
                let is_leak = is_late && self.proposals[number].is_fenced;
                assert!(!is_leak, "a leak at {place:?}, on node {id}");
            }
        }
    }
}
