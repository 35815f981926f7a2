//! Simulated nodes in three regions, under load, with the checker watching.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use bytes::Buf;
use hawser_cluster::sim::{Backup, Hardware};
use hawser_cluster::*;

use crate::history::{History, Replica};

pub(crate) const fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

pub(crate) const fn secs(count: u64) -> Duration {
    Duration::from_secs(count)
}

pub(crate) fn node(id: u16) -> Node {
    let (name, region) = (format!("relay-{id}"), (id % 3).to_string());
    let [address, client_address, admin_address] = Default::default();
    Node { id: NodeId(id), uid: id.into(), name, region, address, client_address, admin_address }
}

/// Round trips are 70, 80 and 150 ms between regions, and half a millisecond within one.
pub(crate) fn delay(from: NodeId, to: NodeId) -> Duration {
    let micros = [[250, 35_000, 40_000], [35_000, 250, 75_000], [40_000, 75_000, 250]];
    Duration::from_micros(micros[usize::from(from.0 % 3)][usize::from(to.0 % 3)])
}

pub(crate) struct Process {
    pub(crate) cluster: Cluster,
    pub(crate) replicas: Vec<Replica>,
    /// The last datagram from each run of each peer.
    received: BTreeMap<u64, u64>,
    run: u64,
    /// What it was last told that a majority takes to sync.
    pub(crate) sync_time: Duration,
    /// For each read that has ended, the index that had then been applied.
    pub(crate) reads: BTreeMap<u64, u64>,
}

pub(crate) struct World {
    pub(crate) hardware: Hardware,
    pub(crate) rng: fastrand::Rng,
    /// What each node is started with, apart from its id.
    pub(crate) config: Config,
    pub(crate) processes: BTreeMap<NodeId, Process>,
    pub(crate) histories: Vec<History>,
    /// How often each leader proposes, on average; never, if `None`.
    pub(crate) load: Option<Duration>,
    /// The chance that a node saves a snapshot on applying an entry.
    pub(crate) snapshots: f64,
    /// The chance that an entry or a snapshot needs several frames.
    pub(crate) large: f64,
    /// What every other entry and snapshot is padded with.
    pub(crate) padding: usize,
    /// Whether nodes are left joining or leaving.
    pub(crate) holds_changes: bool,
    pub(crate) clock_offsets: BTreeMap<NodeId, Duration>,
    pub(crate) clock_lags: BTreeMap<NodeId, Duration>,
    /// A planted bug: restart nodes under their old replica ids.
    pub(crate) reuses_ids: bool,
    ended: BTreeMap<NodeId, Process>,
    /// The nodes that have set their disks aside and started again, as a relay does.
    pub(crate) diverged: Vec<NodeId>,
    /// The nodes that have halted on finding that they had forgotten what they promised.
    pub(crate) forgetful: Vec<NodeId>,
    /// How many `Leading` events there have been.
    pub(crate) elections: u64,
    /// The longest that each shard has gone without a new entry, and when its last came.
    stalls: Vec<(Duration, Instant)>,
    started: Instant,
    next_load: Instant,
    counter: u64,
}

impl World {
    /// Shard `s` is at home in region `s % 3`, as is node `s`. No node is running yet.
    pub(crate) fn new(seed: u64, nodes: u16, shards: u16) -> Self {
        let hardware = Hardware::new(seed, delay);
        let now = hardware.now();
        let config = Config {
            id: NodeId(0),
            nodes: (0..nodes).map(node).collect(),
            homes: (0..shards).map(|shard| (shard % 3).to_string()).collect(),
            nodes_per_leader: std::num::NonZeroU8::MIN,
            may_found: true,
            timing: Timing::default(),
        };
        Self {
            hardware,
            rng: fastrand::Rng::with_seed(!seed),
            config,
            processes: BTreeMap::new(),
            histories: (0..shards).map(|_| History::default()).collect(),
            load: Some(ms(20)),
            snapshots: 0.005,
            large: 0.0,
            padding: 0,
            holds_changes: false,
            clock_offsets: BTreeMap::new(),
            clock_lags: BTreeMap::new(),
            reuses_ids: false,
            ended: BTreeMap::new(),
            diverged: Vec::new(),
            forgetful: Vec::new(),
            elections: 0,
            stalls: vec![(Duration::ZERO, now); shards.into()],
            started: now,
            next_load: now,
            counter: 0,
        }
    }

    /// A cluster that has been founded, and has taken writes for a while.
    pub(crate) fn serving(seed: u64, nodes: u16, shards: u16) -> Self {
        Self::new(seed, nodes, shards).founded()
    }

    /// Two of those, with one clock. A process of the one is a snapshot of the other's memory.
    pub(crate) fn twins(seed: u64, nodes: u16, shards: u16) -> [Self; 2] {
        let [mut first, second] = [(); 2].map(|()| Self::new(seed, nodes, shards));
        first.hardware.next(second.started);
        (first.started, first.next_load) = (second.started, second.next_load);
        first.stalls.clone_from(&second.stalls);
        [first, second].map(Self::founded)
    }

    fn founded(mut self) -> Self {
        (0..self.config.nodes.len() as u16).for_each(|id| self.start(NodeId(id)));
        self.run_until("all serve", secs(3), Self::all_serve);
        let phase = ms(self.rng.u64(0..100));
        self.run(secs(1) + phase);
        self.longest_stall();
        self
    }

    /// Does nothing if the node is running, or its disk is broken.
    pub(crate) fn start(&mut self, id: NodeId) {
        if self.processes.contains_key(&id) || self.hardware.disk(id).broken {
            return;
        }
        let mut config = Config { id, ..self.config.clone() };
        if !config.nodes.contains(&node(id.0)) {
            config.nodes.push(node(id.0));
        }
        let mut cluster = self.hardware.boot(config).unwrap();
        if let Some(former) = self.ended.remove(&id).filter(|_| self.reuses_ids) {
            cluster.plant_old_ids(&former.cluster);
        }
        let replicas = self.histories.iter().map(|_| Replica::default()).collect();
        let (received, run) = (BTreeMap::new(), self.rng.u64(..));
        self.processes.insert(
            id,
            Process {
                cluster,
                replicas,
                received,
                run,
                sync_time: Duration::ZERO,
                reads: BTreeMap::new(),
            },
        );
        // Machines that start together do not beat together.
        self.hardware.freeze(id, ms(self.rng.u64(0..100)));
    }

    pub(crate) fn kill(&mut self, id: NodeId) {
        self.ended.extend(self.processes.remove_entry(&id));
        self.hardware.kill(id);
    }

    /// Ends the process, and empties its `run_dir`.
    pub(crate) fn stop(&mut self, id: NodeId) {
        self.ended.extend(self.processes.remove_entry(&id));
        self.hardware.stop(id);
    }

    pub(crate) fn cut_power(&mut self, id: NodeId) {
        self.ended.extend(self.processes.remove_entry(&id));
        self.hardware.cut_power(id);
    }

    /// Cuts the links between `side` and all other nodes: outward, inward or both.
    pub(crate) fn partition(&mut self, side: &[NodeId], outward: bool, inward: bool) {
        for other in (0..64).map(NodeId).filter(|other| !side.contains(other)) {
            for &id in side {
                let cuts = [outward.then_some((id, other)), inward.then_some((other, id))];
                cuts.into_iter().flatten().for_each(|(from, to)| self.hardware.cut(from, to));
            }
        }
    }

    pub(crate) fn cluster(&mut self, id: NodeId) -> &mut Cluster {
        &mut self.processes.get_mut(&id).unwrap().cluster
    }

    pub(crate) fn all_serve(&self) -> bool {
        self.processes.values().all(|process| process.cluster.serving())
    }

    /// The node that is taking a shard's proposals, if just one is.
    pub(crate) fn leader(&self, shard: usize) -> Option<NodeId> {
        let mut leaders = self.processes.iter().filter(|(_, it)| it.replicas[shard].is_leading());
        leaders.next().filter(|_| leaders.next().is_none()).map(|(id, _)| *id)
    }

    /// The longest that any shard has gone without a new entry, since the last call.
    pub(crate) fn longest_stall(&mut self) -> Duration {
        let now = self.hardware.now();
        let stall = |it: &mut (Duration, Instant)| std::mem::take(&mut it.0).max(now - it.1);
        self.stalls.iter_mut().map(stall).max().unwrap()
    }

    pub(crate) fn elapsed(&self) -> Duration {
        self.hardware.now() - self.started
    }

    pub(crate) fn run(&mut self, time: Duration) {
        let end = self.hardware.now() + time;
        while self.step(end) {}
    }

    /// Returns how long it took.
    pub(crate) fn run_until(
        &mut self,
        what: &str,
        limit: Duration,
        mut done: impl FnMut(&Self) -> bool,
    ) -> Duration {
        let start = self.elapsed();
        while !done(self) {
            let waited = self.elapsed() - start;
            assert!(
                waited < limit,
                "stuck: not true after {limit:?} that {what}\n{}",
                self.describe()
            );
            self.run(ms(10));
        }
        self.elapsed() - start
    }

    /// Checks that every shard takes a new entry, and that `members` then hold the whole history.
    pub(crate) fn drain(&mut self, members: &[NodeId], limit: Duration) {
        let before: Vec<_> = self.histories.iter().map(History::len).collect();
        self.load = Some(ms(20));
        self.run_until("every shard takes writes", limit, |world| {
            world.histories.iter().zip(&before).all(|(history, before)| history.len() > *before)
        });
        let load = self.load.take();
        self.run_until("every member serves the whole history", limit, |world| {
            members.iter().map(|id| &world.processes[id]).all(|process| {
                let mut shards = process.replicas.iter().zip(&world.histories);
                process.cluster.serving()
                    && shards.all(|(it, all)| (it.index, it.hash) == all.tip())
            })
        });
        self.load = load;
    }

    /// Does the next thing that happens, unless `end` comes first.
    pub(crate) fn step(&mut self, end: Instant) -> bool {
        if let Some((id, input)) = self.hardware.next(end.min(self.next_load)) {
            let (now, offset) = (self.hardware.clock(id), self.clock_offsets.get(&id).copied());
            let wall_clock = secs(1_800_000_000) + self.elapsed() + offset.unwrap_or_default();
            let wall_clock = wall_clock - self.clock_lags.get(&id).copied().unwrap_or_default();
            self.cluster(id).handle_wall_clock(now, wall_clock);
            input.give_to(self.cluster(id), now);
            self.react(id);
        } else if self.next_load <= end {
            let gap = self.load.map_or(ms(100), |mean| mean.mul_f64(2.0 * self.rng.f64()));
            self.next_load += gap;
            if self.load.is_some() {
                self.processes
                    .keys()
                    .copied()
                    .collect::<Vec<_>>()
                    .into_iter()
                    .for_each(|id| self.work(id));
            }
        } else {
            return false;
        }
        true
    }

    /// Proposes to each shard that a node leads, and sends a datagram.
    fn work(&mut self, id: NodeId) {
        if self.hardware.is_frozen(id) {
            return;
        }
        let to = NodeId(self.rng.u16(..self.config.nodes.len() as u16));
        self.counter += 1;
        let (unique, padding) = (self.counter, self.padding());
        let Process { cluster, replicas, run, .. } = self.processes.get_mut(&id).unwrap();
        for (replica, shard) in replicas.iter_mut().zip((0..).map(ShardId)) {
            // Like a relay, this leaves the rest of a backlog with its senders.
            if self.padding == 0 || cluster.uncommitted_bytes(shard) < 1 << 20 {
                replica.propose(cluster, shard, unique, padding);
            }
        }
        let _ = cluster.send(to, Lane::Log, [*run, unique].map(u64::to_be_bytes).concat().into());
        self.react(id);
    }

    fn padding(&mut self) -> usize {
        if self.rng.f64() < self.large { self.rng.usize(..600_000) } else { self.padding }
    }

    pub(crate) fn react(&mut self, id: NodeId) {
        if !self.holds_changes {
            self.cluster(id).complete_changes();
        }
        while let Some(event) = self.cluster(id).poll_event() {
            self.handle(id, event);
        }
        let cluster = &mut self.processes.get_mut(&id).unwrap().cluster;
        self.hardware.collect(cluster);
        let Some(failure) = cluster.failure().cloned() else { return };
        self.stop(id);
        self.forgetful.extend((failure == DiskError::Resumed).then_some(id));
        if failure == DiskError::Diverged {
            self.diverged.push(id);
            self.hardware.disk(id).restore(Backup::default());
            self.start(id);
        }
    }

    fn handle(&mut self, id: NodeId, event: Event) {
        let is_applied = matches!(event, Event::Applied { .. });
        let snapshot = (is_applied && self.rng.f64() < self.snapshots).then(|| self.padding());
        let process = self.processes.get_mut(&id).unwrap();
        match event {
            Event::Received { mut bytes, .. } => {
                let (run, number) = (bytes.get_u64(), bytes.get_u64());
                let last = process.received.insert(run, number);
                assert!(last < Some(number), "a datagram came twice, or out of order");
            }
            Event::Readable { shard, id } => {
                process.reads.insert(id, process.replicas[usize::from(shard.0)].index);
            }
            Event::SyncTimeChanged(time) => process.sync_time = time,
            Event::SnapshotDamaged(shard) => {
                let replica = &process.replicas[usize::from(shard.0)];
                process.cluster.save_snapshot(shard, replica.index, replica.snapshot(0));
            }
            Event::Applied { shard, .. }
            | Event::Restore { shard, .. }
            | Event::Leading(shard)
            | Event::NotLeading(shard) => {
                let at = usize::from(shard.0);
                let Some(replica) = process.replicas.get_mut(at) else { return };
                let history = &mut self.histories[at];
                let before = history.len();
                self.elections += u64::from(matches!(event, Event::Leading(_)));
                replica.handle(event, history);
                if history.len() > before {
                    let (now, (longest, last)) = (self.hardware.now(), self.stalls[at]);
                    self.stalls[at] = (longest.max(now - last), now);
                }
                if let Some(padding) = snapshot {
                    process.cluster.save_snapshot(shard, replica.index, replica.snapshot(padding));
                }
            }
            _ => {}
        }
    }

    fn describe(&self) -> String {
        let line = |(id, process): (&NodeId, &Process)| {
            let Status { serving, cold_start, shards, nodes, .. } = process.cluster.status();
            let nodes: Vec<_> =
                nodes.iter().map(|it| (it.node.id.0, it.standing, it.votes)).collect();
            format!("node {id}: serving {serving}, {cold_start:?}, {nodes:?}, {shards:?}\n")
        };
        self.processes.iter().take(9).map(line).collect()
    }
}
