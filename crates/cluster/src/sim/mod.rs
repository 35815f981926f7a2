//! Simulated machines, disks and links for [`Cluster`]s, all driven by one seed.
//!
//! [`Hardware`] stands in for every node's [`Driver`](crate::Driver). The caller owns the clusters:
//!
//! ```
//! # use hawser_cluster::{sim::*, *};
//! # use std::time::Duration;
//! # let node = Node { id: NodeId(0), uid: 0, name: "a".into(), region: "r".into(), address: "".into(), client_address: "".into(), admin_address: "".into() };
//! # let (nodes, homes, timing) = (vec![node], vec!["r".into()], Timing::default());
//! # let nodes_per_leader = std::num::NonZeroU8::MIN;
//! # let config = Config { id: NodeId(0), nodes, homes, nodes_per_leader, may_found: true, timing };
//! let mut hardware = Hardware::new(7, |_from, _to| Duration::from_millis(35));
//! let mut cluster = hardware.boot(config).unwrap();
//! let end = hardware.now() + Duration::from_secs(2);
//! while let Some((_node, input)) = hardware.next(end) {
//!     input.give_to(&mut cluster, hardware.now());
//!     while let Some(_event) = cluster.poll_event() {}
//!     hardware.collect(&mut cluster);
//! }
//! assert!(cluster.serving());
//! ```
//!
//! # The fault model
//!
//! - Frames may be lost, delayed, duplicated and reordered, which is worse than TCP can do. A link
//!   may be cut in one direction, close, stay busy, or share a bottleneck with others.
//! - A disk job happens at one moment and is answered at a later one. A crash can fall before,
//!   between or after. A write is atomic, as the real log's checksums make it.
//! - A disk may be slow, full, fail, be emptied, or be put back from a backup of any age.
//! - A process may end while its machine keeps its memory, and its disk may be put back meanwhile.
//! - A node may be frozen, and then gets all that piled up meanwhile.
//! - A machine's monotonic clock may leap either way, and then runs on from there.

mod disk;
mod fair_link;
mod interface;
mod pipe;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::{Duration, Instant};

use bytes::Bytes;

pub use self::disk::{Backup, Disk, Memory, Tally};
pub use self::fair_link::FairLink;
use self::fair_link::Packet;
pub use self::interface::Interface;
use self::pipe::{BUFFERED, Pipe};
use crate::cluster::{Cluster, Frame, StartError};
use crate::config::Config;
use crate::ids::NodeId;
use crate::lane::{Lane, LinkState};
use crate::node_list::NodeList;
use crate::readmission::ReadmissionKey;
use crate::storage::{Done, Job};
use crate::version::Greeting;

/// How often a node finds out which of its links are up.
const DIAL_INTERVAL: Duration = Duration::from_millis(100);

/// How often a job that found no room on the disk is repeated.
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// How badly all links behave. Chances are from 0 to 1.
#[derive(Clone, Copy, Debug, Default)]
pub struct Weather {
    /// The chance that a frame is lost.
    pub loss: f64,
    /// The chance that a frame comes a second time, up to two seconds late.
    pub duplication: f64,
    /// The chance that a frame is up to two seconds late, and others pass it.
    pub reordering: f64,
    /// The most that a frame is delayed, keeping its order.
    pub jitter: Duration,
    /// The chance that a link closes or is busy, in each tenth of a second.
    pub hiccups: f64,
}

/// Something for a node's cluster to handle.
pub struct Input(Kind);

enum Kind {
    Timeout,
    Frame(NodeId, Lane, Bytes),
    /// A frame that has yet to pass its receiver's interface.
    Arriving(NodeId, Lane, Bytes),
    /// A fair link has carried a packet.
    Carried,
    Link(NodeId, LinkState),
    /// A connection that was held up by a pipe can take another frame.
    Drained(NodeId, Lane),
    Introduction(NodeId, NodeList),
    Job(Job),
    /// The snapshots that found no room are tried again.
    RetrySaves,
    Done(Done),
}

impl Input {
    /// A datagram of the direct lane, with its sender. That is not for the cluster.
    pub fn direct(&self) -> Option<(NodeId, Bytes)> {
        let Kind::Frame(from, Lane::Direct, bytes) = &self.0 else { return None };
        Some((*from, bytes.clone()))
    }

    /// Hands the input over, and runs the cluster's timers as a driver's turn would.
    pub fn give_to(self, cluster: &mut Cluster, now: Instant) {
        match self.0 {
            Kind::Timeout
            | Kind::Arriving(..)
            | Kind::Carried
            | Kind::Job(_)
            | Kind::RetrySaves => {}
            Kind::Frame(from, lane, bytes) => {
                cluster.handle_frame(now, from, lane, bytes).expect("no frame is ever corrupted");
            }
            Kind::Link(node, state) => {
                Lane::ALL.into_iter().for_each(|lane| cluster.handle_link(now, node, lane, state));
            }
            Kind::Drained(node, lane) => cluster.handle_link(now, node, lane, LinkState::Ready),
            Kind::Introduction(from, node_list) => cluster.handle_introduction(from, node_list),
            Kind::Done(done) => cluster.handle_done(now, done),
        }
        cluster.handle_timeout(now);
    }
}

#[derive(Default)]
struct Machine {
    disk: Disk,
    interface: Option<Interface>,
    fair_link: Option<FairLink>,
    /// Counts boots and crashes, so that what was meant for one run does not reach the next.
    run: u64,
    /// Whether its peers' connections to it are open, as they stay after a power cut.
    connected: bool,
    running: bool,
    frozen_until: Option<Instant>,
    timer: Option<Instant>,
    next_dial: Option<Instant>,
    /// What it would now say of versions, if it is running.
    greeting: Option<Greeting>,
    /// The nodes that it keeps links with.
    links: Vec<NodeId>,
    /// The connections that are waiting for a pipe.
    held: BTreeSet<(NodeId, Lane)>,
    /// When the disk will be free for another snapshot job.
    files_free: Option<Instant>,
    /// The snapshots that are waiting for room, in order.
    unsaved: VecDeque<Job>,
    /// How far its monotonic clock is ahead of the simulated time.
    clock_error_ms: i64,
}

fn shifted(instant: Instant, by_ms: i64) -> Instant {
    let by = Duration::from_millis(by_ms.unsigned_abs());
    if by_ms < 0 { instant - by } else { instant + by }
}

/// Every node's disk and links, and the clock.
pub struct Hardware {
    /// How badly all links behave, from now on.
    pub weather: Weather,
    now: Instant,
    rng: fastrand::Rng,
    delay: Box<dyn Fn(NodeId, NodeId) -> Duration>,
    machines: BTreeMap<NodeId, Machine>,
    agenda: BTreeMap<(Instant, u64), (NodeId, u64, Kind)>,
    scheduled: u64,
    cuts: BTreeSet<(NodeId, NodeId)>,
    pipes: Vec<Pipe>,
    last_arrival: BTreeMap<(NodeId, NodeId, Lane), Instant>,
    sent: (u64, u64),
    digest: crc32fast::Hasher,
}

impl Hardware {
    /// `delay` gives the one-way time from one node to another.
    pub fn new(seed: u64, delay: impl Fn(NodeId, NodeId) -> Duration + 'static) -> Self {
        Self {
            weather: Weather::default(),
            // Only differences matter. The offset leaves room to look back.
            now: Instant::now() + Duration::from_secs(3600),
            rng: fastrand::Rng::with_seed(seed),
            delay: Box::new(delay),
            machines: BTreeMap::new(),
            agenda: BTreeMap::new(),
            scheduled: 0,
            cuts: BTreeSet::new(),
            pipes: Vec::new(),
            last_arrival: BTreeMap::new(),
            sent: (0, 0),
            digest: crc32fast::Hasher::new(),
        }
    }

    /// Gives the links other lengths from now on. They keep their order.
    pub fn set_delay(&mut self, delay: impl Fn(NodeId, NodeId) -> Duration + 'static) {
        self.delay = Box::new(delay);
    }

    /// The simulated time.
    pub fn now(&self) -> Instant {
        self.now
    }

    /// What a node's monotonic clock shows. It is the simulated time unless it has leapt.
    pub fn clock(&self, node: NodeId) -> Instant {
        shifted(self.now, self.clock_error_ms(node))
    }

    /// The simulated time at which a node's monotonic clock will show `deadline`, or the present.
    pub fn time_of(&self, node: NodeId, deadline: Instant) -> Instant {
        shifted(deadline, -self.clock_error_ms(node)).max(self.now)
    }

    /// Makes a node's monotonic clock leap. Timers that are already set still run for their length.
    pub fn leap_clock(&mut self, node: NodeId, by_ms: i64) {
        self.machine(node).clock_error_ms += by_ms;
    }

    fn clock_error_ms(&self, node: NodeId) -> i64 {
        self.machines.get(&node).map_or(0, |machine| machine.clock_error_ms)
    }

    /// How many frames, and how many bytes, all nodes have sent.
    pub fn sent(&self) -> (u64, u64) {
        self.sent
    }

    /// A checksum of all those frames, in order, to show that a seed replays exactly.
    pub fn digest(&self) -> u32 {
        self.digest.clone().finalize()
    }

    /// A node's disk, which starts empty.
    pub fn disk(&mut self, node: NodeId) -> &mut Disk {
        &mut self.machine(node).disk
    }

    /// A node's network interface. It boots with none, and frames then pass at no cost.
    pub fn interface(&mut self, node: NodeId) -> &mut Option<Interface> {
        &mut self.machine(node).interface
    }

    /// Starts a node from its disk, with a sound monotonic clock. Until some disk has been written,
    /// a node does not wait for a newer list of nodes, so that a run begins with the founding.
    pub fn boot(&mut self, config: Config) -> Result<Cluster, StartError> {
        let (node, now, seed) = (config.id, self.now, self.rng.u64(..));
        let is_unfounded = self.machines.values().all(|machine| machine.disk.tally.writes == 0);
        let machine = self.machine(node);
        assert!(!machine.running, "node {node} is already running");
        let mut cluster = Cluster::new(config, machine.disk.recover()?, seed, now)?;
        cluster.set_readmission_key(ReadmissionKey::new(&node.0.to_be_bytes()));
        if is_unfounded {
            cluster.skip_listening();
        }
        let (disk, run) = (std::mem::take(&mut machine.disk), machine.run + 1);
        *machine = Machine { disk, run, connected: true, running: true, ..Machine::default() };
        machine.timer = Some(now);
        self.schedule(now, node, Kind::Timeout);
        self.reset_connections(node);
        Ok(cluster)
    }

    /// Ends a node's process, whose cluster the caller should drop. Its peers see their connections
    /// close.
    pub fn kill(&mut self, node: NodeId) {
        let machine = self.machine(node);
        (machine.running, machine.connected, machine.run) = (false, false, machine.run + 1);
        machine.greeting = None;
    }

    /// Like [`kill`](Self::kill), but the restart marker goes too, as it does when the service is
    /// stopped or the disk has failed. The next process starts under new ids.
    pub fn stop(&mut self, node: NodeId) {
        self.kill(node);
        self.disk(node).memory = Memory::default();
    }

    /// Like [`stop`](Self::stop), but the node's connections only fall silent.
    pub fn cut_power(&mut self, node: NodeId) {
        self.kill(node);
        self.machine(node).connected = true;
        self.disk(node).cut_power();
    }

    /// Gives a node no input for a while. Its disk carries on.
    pub fn freeze(&mut self, node: NodeId, time: Duration) {
        let until = Some(self.now + time);
        let machine = self.machine(node);
        machine.frozen_until = machine.frozen_until.max(until);
    }

    /// Whether a node is frozen, in which case the caller should leave its cluster alone.
    pub fn is_frozen(&self, node: NodeId) -> bool {
        self.machines.get(&node).is_some_and(|machine| machine.frozen_until > Some(self.now))
    }

    /// Whether a disk has failed a job, and its node has yet to be told.
    pub fn has_unreported_failure(&self) -> bool {
        self.agenda.values().any(|(.., kind)| matches!(kind, Kind::Done(Done::Failed(_))))
    }

    /// Silently loses what one node sends to another.
    pub fn cut(&mut self, from: NodeId, to: NodeId) {
        self.cuts.insert((from, to));
    }

    /// Has what goes by these routes, each from one node to another, share a bottleneck from now on.
    pub fn narrow(&mut self, routes: impl IntoIterator<Item = (NodeId, NodeId)>, bytes_per_s: u32) {
        let (routes, free_at) = (routes.into_iter().collect(), self.now);
        self.pipes.push(Pipe { routes, bytes_per_s, free_at });
    }

    /// Ends every cut.
    pub fn heal(&mut self) {
        self.cuts.clear();
    }

    /// Moves the clock to the next input, or to `until` if there is none before.
    pub fn next(&mut self, until: Instant) -> Option<(NodeId, Input)> {
        while let Some(entry) = self.agenda.first_entry().filter(|entry| entry.key().0 <= until) {
            let ((now, order), (node, run, kind)) = entry.remove_entry();
            self.now = now;
            let machine = self.machine(node);
            if machine.run != run || !machine.running {
                continue;
            }
            match (kind, machine.frozen_until.filter(|thaw| *thaw > now)) {
                (Kind::Job(job), _) => self.attempt(node, job),
                (Kind::Carried, _) => self.finish_carrying(node),
                (Kind::Arriving(peer, lane, bytes), _) if machine.fair_link.is_some() => {
                    self.carry(node, Some(Packet { peer, lane, is_outgoing: false, bytes }));
                }
                (Kind::Arriving(from, lane, bytes), _) => {
                    let at =
                        machine.interface.as_mut().map_or(now, |it| it.carry(bytes.len(), now));
                    self.schedule(at, node, Kind::Frame(from, lane, bytes));
                }
                (Kind::RetrySaves, _) => {
                    let unsaved = std::mem::take(&mut machine.unsaved);
                    unsaved.into_iter().for_each(|job| self.attempt(node, job));
                }
                (Kind::Timeout, _) if machine.timer != Some(now) => {}
                (Kind::Timeout, Some(thaw)) => {
                    machine.timer = Some(thaw);
                    self.schedule(thaw, node, Kind::Timeout);
                }
                (kind, Some(thaw)) => drop(self.agenda.insert((thaw, order), (node, run, kind))),
                (kind, None) => {
                    if matches!(kind, Kind::Done(Done::Written)) {
                        machine.disk.answer();
                    }
                    if let Kind::Drained(peer, lane) = kind {
                        machine.held.remove(&(peer, lane));
                    }
                    machine.timer.take_if(|_| matches!(kind, Kind::Timeout));
                    if let Kind::Frame(from, lane, bytes) = &kind {
                        self.note_read(*from, node, *lane, bytes.len() as isize);
                    }
                    return Some((node, Input(kind)));
                }
            }
        }
        self.now = self.now.max(until);
        None
    }

    /// Takes a cluster's frames and jobs, and sets its timer. Call it after any use of the cluster.
    pub fn collect(&mut self, cluster: &mut Cluster) {
        let (node, now, clock) = (cluster.id(), self.now, self.clock(cluster.id()));
        self.note_links(cluster);
        self.machine(node).greeting = Some(cluster.greeting());
        if self.machine(node).next_dial <= Some(now) {
            self.machine(node).next_dial = Some(now + DIAL_INTERVAL);
            self.dial(cluster);
        }
        while let Some(job) = cluster.poll_job(clock) {
            let latency = self.disk(node).latency;
            let mut at = now + self.up_to(latency);
            let read_time = self.disk(node).read_time;
            if matches!(job, Job::Write(_)) {
                at += self.disk(node).sync_time;
            } else if matches!(job, Job::Read(_)) && !read_time.is_zero() {
                at += read_time;
            } else {
                let free = self.machine(node).files_free.get_or_insert(now);
                at = at.max(*free);
                *free = at;
            }
            self.schedule(at, node, Kind::Job(job));
        }
        if let Some(promises) = cluster.poll_promises() {
            self.disk(node).memory.1 = promises;
        }
        while let Some(frame) = cluster.poll_frame(clock) {
            if self.fair_link(node).is_some() {
                self.send_fairly(cluster, frame);
                continue;
            }
            let (to, lane) = (frame.to, frame.lane);
            let pipe = self.pipes.iter_mut().find(|pipe| pipe.routes.contains(&(node, to)));
            let leaves = pipe.map_or(now, |pipe| pipe.carry(frame.bytes.len(), now));
            let interface = self.machine(node).interface.as_mut();
            let leaves = interface.map_or(now, |it| it.carry(frame.bytes.len(), now)).max(leaves);
            if leaves > now + BUFFERED {
                cluster.handle_link(clock, to, lane, LinkState::Busy);
                self.machine(node).held.insert((to, lane));
                self.schedule(leaves - BUFFERED, node, Kind::Drained(to, lane));
            }
            self.transmit(node, frame, leaves);
        }
        let at = self.time_of(node, cluster.poll_timeout());
        if self.machine(node).timer.is_none_or(|timer| at < timer) {
            self.machine(node).timer = Some(at);
            self.schedule(at, node, Kind::Timeout);
        }
    }

    /// Sends a datagram on the direct lane, which shares the others' pipes and faults.
    pub fn send_direct(&mut self, from: NodeId, to: NodeId, bytes: Bytes) {
        if self.machine(from).links.contains(&to) && self.machine(to).links.contains(&from) {
            let pipe = self.pipes.iter_mut().find(|pipe| pipe.routes.contains(&(from, to)));
            let leaves = pipe.map_or(self.now, |pipe| pipe.carry(bytes.len(), self.now));
            let (now, interface) = (self.now, self.machine(from).interface.as_mut());
            let leaves = interface.map_or(now, |it| it.carry(bytes.len(), now)).max(leaves);
            self.transmit(from, Frame { to, lane: Lane::Direct, bytes }, leaves);
        }
    }

    /// Does a job, or has it wait for room.
    fn attempt(&mut self, node: NodeId, job: Job) {
        let (now, machine) = (self.now, self.machine(node));
        let (has_room, first) = (machine.disk.has_room_for(&job), machine.unsaved.is_empty());
        match job {
            Job::Write(_) if !has_room => {
                self.schedule(now, node, Kind::Done(Done::Full));
                self.schedule(now + RETRY_INTERVAL, node, Kind::Job(job));
            }
            Job::SaveSnapshot { .. } if !(has_room && first) => {
                machine.unsaved.push_back(job);
                if first {
                    self.schedule(now, node, Kind::Done(Done::SnapshotWaits));
                    self.schedule(now + RETRY_INTERVAL, node, Kind::RetrySaves);
                }
            }
            job => self.perform(node, job),
        }
    }

    fn perform(&mut self, node: NodeId, job: Job) {
        let is_write = matches!(job, Job::Write(_));
        let (now, latency) = (self.now, self.disk(node).latency);
        if let Some(done) = self.disk(node).perform(job, now) {
            let at = if is_write { now + self.up_to(latency) } else { now };
            self.schedule(at, node, Kind::Done(done));
        }
    }

    /// Frames on their way by a link that a node gives up are lost with the connection. It forgets
    /// how both ends number them, so they could pass for new ones if it took the link up again.
    fn note_links(&mut self, cluster: &Cluster) {
        let (node, links) = (cluster.id(), cluster.links().iter().map(|peer| peer.id));
        if !links.clone().eq(self.machine(node).links.iter().copied()) {
            let links = Vec::from_iter(links);
            let gone = self.machine(node).links.iter().filter(|peer| !links.contains(peer));
            let routes = Vec::from_iter(gone.flat_map(|peer| [(node, *peer), (*peer, node)]));
            self.agenda.retain(|_, (to, _, kind)| {
                !matches!(kind, Kind::Frame(from, ..) | Kind::Arriving(from, ..) if routes.contains(&(*from, *to)))
            });
            self.machine(node).links = links;
        }
    }

    fn dial(&mut self, cluster: &mut Cluster) {
        let (node, now, clock) = (cluster.id(), self.now, self.clock(cluster.id()));
        for peer in cluster.nodes_to_introduce_to().map(|peer| peer.id) {
            // A connection needs both directions. A peer that knows this node gets its list by the link.
            let is_cut = [(node, peer), (peer, node)].iter().any(|it| self.cuts.contains(it));
            if !is_cut && self.machine(peer).running && !self.machine(peer).links.contains(&node) {
                let at = now + 5 * (self.delay)(node, peer);
                self.schedule(at, peer, Kind::Introduction(node, cluster.node_list().clone()));
            }
        }
        for peer in self.machine(node).links.clone() {
            let greeting = self.machine(peer).greeting;
            let greeting = greeting.filter(|_| !self.cuts.contains(&(peer, node)));
            let agrees = greeting.is_none_or(|it| cluster.handle_greeting(peer, it).is_ok());
            let state =
                match (self.machine(peer).connected && agrees, self.chance(self.weather.hiccups)) {
                    (true, false) => LinkState::Ready,
                    (true, true) if self.rng.bool() => LinkState::Busy,
                    _ => LinkState::Down,
                };
            if state == LinkState::Down {
                self.schedule(now + (self.delay)(peer, node), node, Kind::Link(peer, state));
            } else {
                let held = &self.machine(node).held;
                let free = Lane::ALL.into_iter().filter(|lane| !held.contains(&(peer, *lane)));
                free.for_each(|lane| cluster.handle_link(clock, peer, lane, state));
            }
        }
    }

    fn transmit(&mut self, from: NodeId, Frame { to, lane, bytes }: Frame, leaves: Instant) {
        self.sent = (self.sent.0 + 1, self.sent.1 + bytes.len() as u64);
        self.digest.update(&bytes);
        let Weather { loss, duplication, reordering, jitter, .. } = self.weather;
        if self.cuts.contains(&(from, to)) || self.chance(loss) {
            return;
        }
        let earliest = leaves + (self.delay)(from, to) + self.up_to(jitter);
        let last = self.last_arrival.entry((from, to, lane)).or_insert(earliest);
        *last = earliest.max(*last);
        let mut at = *last;
        let has_queue = self.interface(to).is_some() || self.fair_link(to).is_some();
        let kind = if has_queue { Kind::Arriving } else { Kind::Frame };
        if self.chance(duplication) {
            let late = at + self.up_to(Duration::from_secs(2));
            self.schedule(late, to, kind(from, lane, bytes.clone()));
        }
        if self.chance(reordering) {
            at += self.up_to(Duration::from_secs(2));
        }
        self.schedule(at, to, kind(from, lane, bytes));
    }

    fn schedule(&mut self, at: Instant, node: NodeId, kind: Kind) {
        self.scheduled += 1;
        let run = self.machine(node).run;
        self.agenda.insert((at, self.scheduled), (node, run, kind));
    }

    fn machine(&mut self, node: NodeId) -> &mut Machine {
        self.machines.entry(node).or_default()
    }

    fn chance(&mut self, chance: f64) -> bool {
        chance > 0.0 && self.rng.f64() < chance
    }

    fn up_to(&mut self, most: Duration) -> Duration {
        Duration::from_micros(self.rng.u64(0..=most.as_micros() as u64))
    }
}
