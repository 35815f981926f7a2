//! A relay's kind of load on simulated nodes, and what it costs in bytes, packets and waiting.
//!
//! Messages arrive at random nodes, which send them to their shards' leaders. Those propose what they
//! have on a shared pulse. The `replication` example uses this too.

use std::collections::BTreeMap;
use std::num::NonZeroU8;
use std::time::{Duration, Instant};

use bytes::{Buf, BufMut, Bytes};
use hawser_cluster::sim::{Hardware, Interface};
use hawser_cluster::*;

/// One way between regions, in microseconds.
const DELAYS: [[u64; 3]; 3] = [[250, 35_000, 40_000], [35_000, 250, 75_000], [40_000, 75_000, 250]];

/// How often shared hosts are drawn for.
const SHARING_STEP: Duration = Duration::from_micros(200);

#[derive(Clone, Copy)]
pub(crate) struct Load {
    pub(crate) regions: [u16; 3],
    pub(crate) nodes_per_leader: u8,
    pub(crate) pulse: Duration,
    pub(crate) messages_per_s: u32,
    pub(crate) message_bytes: usize,
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Fault {
    None,
    /// These nodes are frozen for the first half of the run.
    Paused(&'static [u16]),
    /// These nodes lose a third of their time, in stalls of up to 80 ms.
    Slow(&'static [u16]),
    /// Every node stalls often, so that a frame waits some 15 ms at p90 and 50 ms at p99.
    Jittery,
    /// Every node is a VM on a shared host, and devices take this share of its interface's time.
    Shared(f64),
}

/// The share of the time that a [shared](Fault::Shared) host withholds from each of a node's threads,
/// and the mean stall in milliseconds. See journal/decisions/the-quorums-wait-at-the-peak.md.
fn host(node: NodeId) -> (f64, f64) {
    match node.0 % 20 {
        2 | 9 | 16 => (0.25, 6.0),
        0 | 5 | 7 | 12 | 18 => (0.12, 3.0),
        _ => (0.06, 1.5),
    }
}

#[derive(Debug)]
pub(crate) struct Figures {
    /// Bytes sent between regions, for each byte of the log.
    pub(crate) crossings: f64,
    /// Bytes that the mean node sent, for each byte of the log.
    pub(crate) copies: f64,
    /// The most bytes that a node sent, over the mean.
    pub(crate) busiest_over_mean: f64,
    /// Packets a second in and out of a node: the mean, and the most.
    pub(crate) packets_per_s: [f64; 2],
    /// The share of its time for which a node's interface was busy: the mean, and the most.
    pub(crate) interface_busy: [f64; 2],
    /// From proposing to applying, less the distance, where neither node has the fault: the median,
    /// p99 and the most.
    pub(crate) excess: [Duration; 3],
    /// The same from the leader's logging, which leaves out any wait for confirmation.
    pub(crate) logged_excess: [Duration; 3],
    /// The same from a message's arrival at its first node, on every node.
    pub(crate) whole_excess: [Duration; 3],
    /// The mean time from proposing an entry until its leader applies it.
    pub(crate) quorum: Duration,
}

/// The messages that await the pulse.
#[derive(Clone, Default)]
struct Batch {
    bytes: usize,
    /// When each would have reached the leader, if only distance delayed it.
    due: Vec<Instant>,
}

pub(crate) struct Relays {
    load: Load,
    hardware: Hardware,
    rng: fastrand::Rng,
    /// For shared hosts alone, so that every design meets the same stalls.
    hosts: fastrand::Rng,
    shared_until: Instant,
    regions: Vec<usize>,
    clusters: Vec<Cluster>,
    /// For each node and shard.
    batches: Vec<Vec<Batch>>,
    /// Each entry's batch, and when it was proposed.
    proposed: BTreeMap<(ShardId, u64), (Instant, Batch)>,
    started: Instant,
    /// For each node, the entries that it has proposed and not yet logged.
    reserved: Vec<Vec<(ShardId, u64)>>,
    logged: BTreeMap<(ShardId, u64), Instant>,
    log_bytes: usize,
    faulty: &'static [u16],
    excess: Vec<Duration>,
    logged_excess: Vec<Duration>,
    whole_excess: Vec<Duration>,
    quorum: Vec<Duration>,
}

impl Relays {
    /// A cluster that is serving. Its interfaces are those of the VMs in docs/performance.md, with
    /// half of their time left for the peers.
    pub(crate) fn new(seed: u64, load: Load) -> Self {
        let regions = Vec::from_iter((0..3).flat_map(|at| vec![at; load.regions[at].into()]));
        let of = regions.clone();
        let delay = move |a: NodeId, b: NodeId| delay(of[usize::from(a.0)], of[usize::from(b.0)]);
        let (mut hardware, mut rng) = (Hardware::new(seed, delay), fastrand::Rng::with_seed(seed));
        hardware.weather.jitter = Duration::from_micros(500);
        let nodes = Vec::from_iter(regions.iter().zip(0..).map(|(region, id)| node(id, *region)));
        let shards = 3 * usize::from(load.regions.into_iter().max().unwrap());
        let gap = Duration::from_micros(500);
        let trim_delay = Duration::from_millis(200);
        let boot = |node: &Node| {
            let cluster = hardware.boot(Config {
                id: node.id,
                nodes: nodes.clone(),
                homes: (0..shards).map(|shard| (shard % 3).to_string()).collect(),
                nodes_per_leader: NonZeroU8::new(load.nodes_per_leader).unwrap(),
                may_found: true,
                timing: Timing { tick: gap, sync_gap: gap, trim_delay, ..Timing::default() },
            });
            let [per_packet, per_megabyte] = [15, 2400].map(Duration::from_micros);
            *hardware.interface(node.id) = Some(Interface::new(per_packet, per_megabyte, 60_000));
            hardware.freeze(node.id, Duration::from_millis(rng.u64(..100)));
            cluster.unwrap()
        };
        let clusters = nodes.iter().map(boot).collect();
        let (batches, started) =
            (vec![vec![Batch::default(); shards]; nodes.len()], hardware.now());
        let reserved = vec![Vec::new(); nodes.len()];
        let (proposed, logged, log_bytes, faulty, excess, logged_excess, whole_excess, quorum) =
            Default::default();
        let mut relays = Self {
            load,
            hardware,
            rng,
            hosts: fastrand::Rng::with_seed(!seed),
            shared_until: started,
            regions,
            clusters,
            batches,
            proposed,
            started,
            reserved,
            logged,
            log_bytes,
            faulty,
            excess,
            logged_excess,
            whole_excess,
            quorum,
        };
        while !relays.clusters.iter().all(Cluster::serving) {
            assert!(relays.hardware.now() < started + Duration::from_secs(3));
            relays.run_to(relays.hardware.now() + Duration::from_millis(100));
        }
        relays
    }

    pub(crate) fn run(&mut self, time: Duration, fault: Fault) -> Figures {
        let (start, before) = (self.hardware.now(), self.counters());
        (self.log_bytes, self.excess, self.logged_excess, self.whole_excess, self.quorum) =
            Default::default();
        self.shared_until = start;
        if let Fault::Paused(nodes) | Fault::Slow(nodes) = fault {
            self.faulty = nodes;
        }
        if let Fault::Paused(nodes) = fault {
            nodes.iter().for_each(|id| self.hardware.freeze(NodeId(*id), time / 2));
        }
        let (mut message, mut pulse) = (start, start);
        while pulse < start + time {
            pulse += self.load.pulse;
            while message < pulse {
                self.run_to(message);
                self.post();
                let gap = -(1.0 - self.rng.f64()).ln() / f64::from(self.load.messages_per_s);
                message += Duration::from_secs_f64(gap);
                self.stall(fault, gap);
            }
            self.run_to(pulse);
            (0..self.clusters.len()).for_each(|node| self.propose(node));
        }

        let after = self.counters();
        let [bytes, wide_area, packets, busy] = [0, 1, 2, 3].map(|at| {
            let rates =
                after.iter().zip(&before).map(|(a, b)| (a[at] - b[at]) / time.as_secs_f64());
            [rates.clone().sum::<f64>() / after.len() as f64, rates.fold(0.0, f64::max)]
        });
        let percentiles = |times: &mut Vec<Duration>| {
            times.sort_unstable();
            [50, 99, 100].map(|it| times[(times.len() - 1) * it / 100])
        };
        Figures {
            crossings: wide_area[0] * after.len() as f64 * time.as_secs_f64()
                / self.log_bytes as f64,
            copies: bytes[0] * time.as_secs_f64() / self.log_bytes as f64,
            busiest_over_mean: bytes[1] / bytes[0],
            packets_per_s: packets,
            interface_busy: busy,
            excess: percentiles(&mut self.excess),
            logged_excess: percentiles(&mut self.logged_excess),
            whole_excess: percentiles(&mut self.whole_excess),
            quorum: self.quorum.iter().sum::<Duration>() / self.quorum.len() as u32,
        }
    }

    fn counters(&mut self) -> Vec<[f64; 4]> {
        let read = |cluster: &Cluster| {
            let (sent, it) =
                (cluster.peer_traffic(), self.hardware.interface(cluster.id()).unwrap());
            [
                sent.all.bytes as f64,
                sent.wide_area.bytes as f64,
                it.packets as f64,
                it.busy.as_secs_f64(),
            ]
        };
        self.clusters.iter().map(read).collect()
    }

    /// Begins the stalls that fall due in this much time.
    fn stall(&mut self, fault: Fault, passed_s: f64) {
        let nodes = (0..self.clusters.len() as u16).map(NodeId);
        if let Fault::Shared(devices) = fault {
            while self.shared_until < self.hardware.now() {
                self.shared_until += SHARING_STEP;
                nodes.clone().for_each(|node| self.share(node, devices));
            }
        }
        for node in nodes {
            let (mean_run_s, longest_us) = match fault {
                Fault::Slow(nodes) if nodes.contains(&node.0) => (0.08, 80_000),
                Fault::Jittery => (0.005, if self.rng.u8(..40) == 0 { 70_000 } else { 16_000 }),
                _ => continue,
            };
            if !self.hardware.is_frozen(node) && self.rng.f64() < passed_s / mean_run_s {
                self.hardware.freeze(node, Duration::from_micros(self.rng.u64(..longest_us)));
            }
        }
    }

    /// The host stalls a node and its interface's thread, each by itself. Devices' packets come in bursts.
    fn share(&mut self, node: NodeId, devices: f64) {
        let (withheld, stall_ms) = host(node);
        // A slow relay gives up devices, until its link is no fuller than the others'.
        let devices = (devices - withheld).max(0.0);
        let draw = |(share, mean_ms): (f64, f64)| {
            let rng = &mut fastrand::Rng::with_seed(self.hosts.u64(..));
            (rng.f64() < 1000.0 * SHARING_STEP.as_secs_f64() * share / mean_ms).then(|| {
                // One in forty is ten times as long as the others.
                let scale = if rng.u8(..40) == 0 { 8.0 } else { 0.8 };
                Duration::from_secs_f64(-(1.0 - rng.f64()).ln() * scale * mean_ms / 1000.0)
            })
        };
        let [stall, busy @ ..] =
            [(withheld, stall_ms), (withheld, stall_ms), (devices, 0.7)].map(draw);
        let now = self.hardware.now();
        for time in busy.into_iter().flatten() {
            self.hardware.interface(node).as_mut().unwrap().occupy(time, now);
        }
        stall.into_iter().for_each(|time| self.hardware.freeze(node, time));
    }

    /// Nine messages in ten are for a shard of their own region.
    fn post(&mut self) {
        let from = self.rng.usize(..self.clusters.len());
        let home = if self.rng.u8(..10) > 0 { self.regions[from] } else { self.rng.usize(..3) };
        let shard = (3 * self.rng.usize(..self.batches[0].len() / 3) + home) as u16;
        let (cluster, mean) = (&mut self.clusters[from], self.load.message_bytes);
        if let Some(leader) = cluster.leader(ShardId(shard))
            && !self.hardware.is_frozen(cluster.id())
        {
            let mut message = shard.to_be_bytes().to_vec();
            let way = delay(self.regions[from], self.regions[usize::from(leader.0)]);
            message.put_u32((self.hardware.now() + way - self.started).as_micros() as u32);
            message.resize(self.rng.usize(mean / 2..mean * 3 / 2), 0);
            cluster.handle_timeout(self.hardware.now());
            let _ = cluster.send(leader, Lane::Log, message.into());
            self.react(from);
        }
    }

    /// An entry says who proposed it, and how long it is.
    fn propose(&mut self, node: usize) {
        if self.hardware.is_frozen(NodeId(node as u16)) {
            return;
        }
        self.clusters[node].handle_timeout(self.hardware.now());
        for (batch, shard) in self.batches[node].iter_mut().zip(0..).filter(|it| it.0.bytes > 0) {
            let batch = std::mem::take(batch);
            let mut entry = Vec::with_capacity(batch.bytes);
            entry.put_u16(node as u16);
            entry.put_u32(batch.bytes as u32);
            entry.resize(batch.bytes, 0);
            self.log_bytes += batch.bytes;
            if let Ok(index) = self.clusters[node].propose(ShardId(shard), entry.into()) {
                self.reserved[node].push((ShardId(shard), index));
                self.proposed.insert((ShardId(shard), index), (self.hardware.now(), batch));
            }
        }
        self.react(node);
    }

    fn run_to(&mut self, end: Instant) {
        while let Some((node, input)) = self.hardware.next(end) {
            input.give_to(&mut self.clusters[usize::from(node.0)], self.hardware.now());
            self.react(node.0.into());
        }
    }

    fn react(&mut self, node: usize) {
        while let Some(event) = self.clusters[node].poll_event() {
            match event {
                Event::Received { bytes, .. } => {
                    let mut header = &bytes[..];
                    let batch = &mut self.batches[node][usize::from(header.get_u16())];
                    batch.bytes += bytes.len();
                    batch.due.push(self.started + Duration::from_micros(header.get_u32().into()));
                }
                Event::Applied { shard, index, data } => {
                    self.time(node, (shard, index), data);
                    // This keeps the simulated disks small.
                    if index % 32 == 0 {
                        self.clusters[node].save_snapshot(shard, index, Bytes::new());
                    }
                }
                _ => {}
            }
        }
        self.hardware.collect(&mut self.clusters[node]);
        let is_logged = |it: &mut (ShardId, u64)| it.1 <= self.clusters[node].last_index(it.0);
        let logged = self.reserved[node].extract_if(.., is_logged);
        self.logged.extend(logged.map(|it| (it, self.hardware.now())));
    }

    fn time(&mut self, node: usize, place: (ShardId, u64), entry: Bytes) {
        let mut header = &entry[..];
        let leader = header.get_u16();
        assert_eq!(header.get_u32() as usize, entry.len());
        if !self.faulty.contains(&leader) && !self.faulty.contains(&(node as u16)) {
            let home = self.regions[usize::from(leader)];
            let mut delays = Vec::from_iter(self.regions.iter().map(|other| delay(home, *other)));
            let floor = delays[node] + 2 * *delays.select_nth_unstable(self.regions.len() / 2).1;
            let (now, (proposed, batch)) = (self.hardware.now(), &self.proposed[&place]);
            self.excess.push((now - *proposed).saturating_sub(floor));
            self.logged_excess.push((now - self.logged[&place]).saturating_sub(floor));
            // Each node samples another of the messages.
            let due = batch.due[(node * 7919 + place.1 as usize) % batch.due.len()];
            self.whole_excess.push((now - due).saturating_sub(floor));
            self.quorum.extend(Some(now - *proposed).filter(|_| usize::from(leader) == node));
        }
    }
}

pub(crate) fn delay(from: usize, to: usize) -> Duration {
    Duration::from_micros(DELAYS[from][to])
}

pub(crate) fn node(id: u16, region: usize) -> Node {
    let (name, region) = (format!("relay-{id}"), region.to_string());
    let [address, client_address, admin_address] = Default::default();
    Node { id: NodeId(id), uid: id.into(), name, region, address, client_address, admin_address }
}
