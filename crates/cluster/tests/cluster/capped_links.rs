//! Forty simulated nodes that replicate busy shards over links of limited, uneven capacity.
//!
//! Each shard has the peak's 1.4 MB a second, and capacities are multiples of the whole log's rate.
//! A node that takes the log in and sends it on once needs 2. The `feeding` example uses this too.

use std::collections::BTreeMap;
use std::num::NonZeroU8;
use std::ops::Range;
use std::time::{Duration, Instant};

use bytes::Bytes;
use hawser_cluster::sim::{FairLink, Hardware};
use hawser_cluster::*;

use crate::relay_load::{delay, node};

pub(crate) const REGIONS: [Range<u16>; 3] = [0..14, 14..27, 27..40];
const PULSE: Duration = Duration::from_millis(40);
const ENTRY_BYTES: usize = 55_000;

/// What happened to one node during a run.
#[derive(Clone, Default)]
struct Record {
    /// From proposing to applying, for each entry.
    waits: Vec<Duration>,
    sent_bytes: u64,
    wide_area_bytes: u64,
    frames: u64,
}

pub(crate) struct Outcome {
    records: Vec<Record>,
    log_bytes: usize,
    pub(crate) elections: usize,
}

impl Outcome {
    /// The median, p99 and longest wait of these nodes.
    pub(crate) fn waits(&self, nodes: impl Fn(u16) -> bool) -> [Duration; 3] {
        let records = self.records.iter().zip(0..).filter(|(_, id)| nodes(*id));
        let mut waits = Vec::from_iter(records.flat_map(|(it, _)| it.waits.iter().copied()));
        waits.sort_unstable();
        let last = waits.len().saturating_sub(1);
        [50, 99, 100].map(|it| waits.get(last * it / 100).copied().unwrap_or(Duration::MAX))
    }

    /// Bytes sent between regions, for each byte of the log.
    pub(crate) fn crossings(&self) -> f64 {
        self.records.iter().map(|it| it.wide_area_bytes).sum::<u64>() as f64 / self.log_bytes as f64
    }

    /// Bytes sent, for each byte that a follower needs.
    pub(crate) fn copies(&self) -> f64 {
        let sent = self.records.iter().map(|it| it.sent_bytes).sum::<u64>();
        sent as f64 / (39 * self.log_bytes) as f64
    }

    pub(crate) fn frames(&self) -> u64 {
        self.records.iter().map(|it| it.frames).sum()
    }
}

pub(crate) struct CappedLinks {
    pub(crate) hardware: Hardware,
    pub(crate) clusters: BTreeMap<u16, Cluster>,
    /// How many entries there are between snapshots, and a snapshot's size.
    pub(crate) snapshots: (u64, usize),
    /// These nodes run for only a third of each pulse.
    pub(crate) starved: Vec<u16>,
    config: Config,
    rng: fastrand::Rng,
    capacities: [f64; 40],
    proposed: BTreeMap<(ShardId, u64), Instant>,
    zeros: Bytes,
    outcome: Outcome,
}

impl CappedLinks {
    /// A cluster that has been under load for a second.
    pub(crate) fn new(seed: u64, shards: usize, capacity: f64) -> Self {
        let region = |id: u16| REGIONS.iter().position(|it| it.contains(&id)).unwrap();
        let mut hardware = Hardware::new(seed, move |a, b| delay(region(a.0), region(b.0)));
        let gap = Duration::from_micros(500);
        hardware.weather.jitter = gap;
        let mut links = Self {
            hardware,
            clusters: BTreeMap::new(),
            snapshots: (1500, 20 << 20),
            starved: Vec::new(),
            config: Config {
                id: NodeId(0),
                nodes: (0..40).map(|id| node(id, region(id))).collect(),
                homes: (0..shards).map(|shard| (shard % 3).to_string()).collect(),
                nodes_per_leader: NonZeroU8::new(3).unwrap(),
                may_found: true,
                timing: Timing { tick: gap, sync_gap: gap, ..Timing::default() },
            },
            rng: fastrand::Rng::with_seed(seed),
            capacities: [capacity; 40],
            proposed: BTreeMap::new(),
            zeros: vec![0; 20 << 20].into(),
            outcome: Outcome { records: vec![Record::default(); 40], log_bytes: 0, elections: 0 },
        };
        (0..40).for_each(|id| links.start(id));
        links.run_to(links.hardware.now() + Duration::from_millis(1500));
        links.run(Duration::from_secs(1));
        assert!(links.clusters.values().all(Cluster::serving));
        links.take_outcome();
        links
    }

    pub(crate) fn start(&mut self, id: u16) {
        let cluster = self.hardware.boot(Config { id: NodeId(id), ..self.config.clone() });
        self.clusters.insert(id, cluster.unwrap());
        self.set_capacity(id, self.capacities[usize::from(id)]);
        self.hardware.freeze(NodeId(id), Duration::from_millis(self.rng.u64(..100)));
    }

    pub(crate) fn cut_power(&mut self, id: u16) {
        self.clusters.remove(&id);
        self.hardware.cut_power(NodeId(id));
    }

    pub(crate) fn set_capacity(&mut self, id: u16, capacity: f64) {
        self.capacities[usize::from(id)] = capacity;
        let log_rate = (self.config.homes.len() * ENTRY_BYTES) as f64 / PULSE.as_secs_f64();
        let link = self.hardware.fair_link(NodeId(id)).get_or_insert(FairLink::new(0));
        link.bytes_per_s = (capacity * log_rate) as u32;
    }

    pub(crate) fn run(&mut self, time: Duration) {
        self.run_until(time, |_| false);
    }

    /// Returns how long it took, or about `limit`.
    pub(crate) fn run_until(&mut self, limit: Duration, done: impl Fn(&Self) -> bool) -> Duration {
        let start = self.hardware.now();
        while self.hardware.now() < start + limit && !done(self) {
            let (next, phase) = (self.hardware.now() + PULSE, PULSE.mul_f64(self.rng.f64() / 3.0));
            (0..40).for_each(|id| self.propose(id));
            self.run_to(self.hardware.now() + phase);
            self.starved.iter().for_each(|id| self.hardware.freeze(NodeId(*id), PULSE * 2 / 3));
            self.run_to(next);
        }
        self.hardware.now() - start
    }

    /// What has happened since the last call.
    pub(crate) fn take_outcome(&mut self) -> Outcome {
        let records = vec![Record::default(); 40];
        std::mem::replace(&mut self.outcome, Outcome { records, log_bytes: 0, elections: 0 })
    }

    /// How many shards a node leads.
    pub(crate) fn led_by(&self, id: u16) -> usize {
        let cluster = &self.clusters[&id];
        cluster.shards().filter(|shard| cluster.leader(*shard) == Some(NodeId(id))).count()
    }

    fn propose(&mut self, id: u16) {
        let is_running = !self.hardware.is_frozen(NodeId(id));
        let Some(cluster) = self.clusters.get_mut(&id).filter(|_| is_running) else { return };
        cluster.handle_timeout(self.hardware.now());
        for shard in cluster.shards() {
            let len = self.rng.usize(ENTRY_BYTES * 3 / 4..ENTRY_BYTES * 5 / 4);
            if let Ok(index) = cluster.propose(shard, self.zeros.slice(..len)) {
                self.proposed.insert((shard, index), self.hardware.now());
                self.outcome.log_bytes += len;
            }
        }
        self.react(id);
    }

    fn run_to(&mut self, end: Instant) {
        while let Some((NodeId(id), input)) = self.hardware.next(end) {
            input.give_to(self.clusters.get_mut(&id).unwrap(), self.hardware.now());
            self.react(id);
        }
    }

    fn react(&mut self, id: u16) {
        let (cluster, now) = (self.clusters.get_mut(&id).unwrap(), self.hardware.now());
        let record = &mut self.outcome.records[usize::from(id)];
        while let Some(event) = cluster.poll_event() {
            self.outcome.elections += usize::from(matches!(event, Event::Leading(_)));
            let Event::Applied { shard, index, .. } = event else { continue };
            record.waits.extend(self.proposed.get(&(shard, index)).map(|at| now - *at));
            let (interval, bytes) = self.snapshots;
            let phase = interval * u64::from(shard.0) / self.config.homes.len() as u64;
            if index % interval == phase {
                cluster.save_snapshot(shard, index, self.zeros.slice(..bytes));
            }
        }
        let before = cluster.peer_traffic();
        self.hardware.collect(cluster);
        let after = cluster.peer_traffic();
        record.sent_bytes += after.all.bytes - before.all.bytes;
        record.wide_area_bytes += after.wide_area.bytes - before.wide_area.bytes;
        record.frames += after.all.frames - before.all.frames;
    }
}
