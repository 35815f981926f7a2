//! Archives on a virtual clock, joined by an ideal replicated log and an unreliable network.
//!
//! The log is as harsh as the contract allows: the moment that any node finds a snapshot safe, the
//! entries before it are gone for every node. Proposals and datagrams are delayed, lost and
//! repeated, jobs finish in any order, and each node learns late who is up and who leads.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use bytes::Bytes;
use hawser_archive::{
    Archive, BlobName, Config, Disk, Done, Fault, Job, NewRecord, Node, NodeId, Output, Page, Read,
    ReadHint, Reader, ReaderOutput, Record, Role, ShardId, Snapshot, Stats, Stream, Ticket,
    Unavailable,
};

#[derive(Clone)]
pub(crate) enum Entry {
    Records(Vec<(Stream, Record)>),
    Control(Bytes),
    Expire { before_time_ms: u64 },
    ExpireBlobs { before_time_ms: u64 },
}

#[derive(Clone, Default)]
pub(crate) struct Log {
    /// How many entries have been trimmed, and the snapshot that stands for them.
    pub trimmed: u64,
    pub snapshot: Vec<u8>,
    entries: VecDeque<Entry>,
}

impl Log {
    pub(crate) fn end(&self) -> u64 {
        self.trimmed + self.entries.len() as u64
    }
}

/// With the `applied` that its records are as of, and that of when it was given.
type Answer = ([Vec<u64>; 2], Result<Page, Unavailable>);

pub(crate) struct Process {
    pub archive: Archive,
    pub reader: Reader,
    /// What had been applied when each of the reader's pending reads was prepared.
    prepared: BTreeMap<Ticket, Vec<u64>>,
    /// For each shard, how many entries it has applied.
    pub applied: Vec<u64>,
    pub answers: BTreeMap<Ticket, Answer>,
    pub blobs_read: BTreeMap<BlobName, Result<Bytes, Unavailable>>,
    pub paused_until: Duration,
    captured: Vec<VecDeque<(u64, Snapshot)>>,
    serial: u64,
}

impl Process {
    pub(crate) fn stats(&self) -> Stats {
        let mut stats = self.archive.stats();
        stats.add_reader(&self.reader.stats());
        stats
    }

    /// Reads as a relay does for a device.
    pub(crate) fn read_by_reader(
        &mut self,
        (shard, stream): (ShardId, Stream),
        from: u64,
        max_bytes: usize,
        hint: ReadHint,
    ) -> Read {
        let prepared = self.archive.prepare_read(shard, stream, from..=u64::MAX, max_bytes);
        let read = self.reader.read(prepared, hint);
        if let Read::Pending(ticket) = read {
            self.prepared.insert(ticket, self.applied.clone());
        }
        read
    }
}

enum Event {
    Tick,
    Apply(ShardId),
    Gossip,
    Datagram(NodeId, Bytes),
    Run(Job),
    Done(Done),
    ReaderDatagram(NodeId, Bytes),
    ReaderRun(Job),
    Commit(ShardId, Bytes),
}

pub(crate) struct Cluster<D> {
    pub config: Config,
    pub rng: fastrand::Rng,
    pub now: Duration,
    pub roles: BTreeMap<NodeId, Role>,
    pub disks: BTreeMap<NodeId, D>,
    pub running: BTreeMap<NodeId, Process>,
    pub logs: Vec<Log>,
    pub leaders: Vec<Option<NodeId>>,
    /// The chance that a datagram or proposal is lost, and again that it is repeated.
    pub loss: f64,
    /// Nodes that hear no datagram, though they look alive.
    pub deaf: Vec<NodeId>,
    /// Nodes with a slow link inward: its bytes a second, and when it is next idle.
    pub links: BTreeMap<NodeId, (u64, Duration)>,
    /// The same for links outward.
    pub uplinks: BTreeMap<NodeId, (u64, Duration)>,
    /// The jobs of the nodes whose disks are held up.
    held_jobs: BTreeMap<NodeId, Vec<Job>>,
    /// How much longer some nodes' disks take over each of their readers' jobs.
    pub read_delays_ms: BTreeMap<NodeId, u64>,
    /// How long a reader's reports wait for its node's thread.
    pub report_delay_ms: u64,
    /// Whether nodes take snapshots.
    pub trims: bool,
    pub faults: Vec<Fault>,
    pub sent_bytes: u64,
    /// By time and serial. Each is for one process, and dies with it.
    events: BTreeMap<(Duration, u64), (NodeId, u64, Event)>,
    serial: u64,
}

pub(crate) fn region(node: NodeId) -> u16 {
    (node.0 % 3) as u16
}

impl<D: Disk> Cluster<D> {
    /// With no node running yet.
    pub(crate) fn new(config: Config, disks: BTreeMap<NodeId, D>, shards: u16, seed: u64) -> Self {
        Self {
            config,
            rng: fastrand::Rng::with_seed(seed),
            now: Duration::from_secs(1000),
            roles: disks.keys().map(|&id| (id, Role::Member)).collect(),
            disks,
            running: BTreeMap::new(),
            logs: vec![Log::default(); shards.into()],
            leaders: vec![None; shards.into()],
            loss: 0.0,
            deaf: Vec::new(),
            links: BTreeMap::new(),
            uplinks: BTreeMap::new(),
            held_jobs: BTreeMap::new(),
            read_delays_ms: BTreeMap::new(),
            report_delay_ms: 0,
            trims: true,
            faults: Vec::new(),
            sent_bytes: 0,
            events: BTreeMap::new(),
            serial: 0,
        }
    }

    pub(crate) fn shards(&self) -> impl Iterator<Item = ShardId> + use<D> {
        (0..self.logs.len() as u16).map(ShardId)
    }

    pub(crate) fn archive(&mut self, node: NodeId) -> &mut Archive {
        &mut self.process(node).archive
    }

    pub(crate) fn process(&mut self, node: NodeId) -> &mut Process {
        self.running.get_mut(&node).expect("the node is running")
    }

    /// Starts a process with nothing but the node's disk and the logs.
    pub(crate) fn start(&mut self, node: NodeId) {
        let shards = self.logs.len();
        let mut archive = Archive::new(self.config.clone(), node, shards as u16, self.rng.u64(..));
        archive.tick(self.now);
        self.serial += 1;
        let process = Process {
            archive,
            reader: Reader::new(self.config.clone(), node, shards as u16, self.serial << 20),
            prepared: BTreeMap::new(),
            applied: vec![0; shards],
            answers: BTreeMap::new(),
            blobs_read: BTreeMap::new(),
            paused_until: Duration::ZERO,
            captured: vec![VecDeque::new(); shards],
            serial: self.serial,
        };
        self.running.insert(node, process);
        self.handle(node, Event::Gossip);
        self.schedule(node, 0..100, Event::Tick);
        self.shards().for_each(|shard| self.schedule(node, 0..300, Event::Apply(shard)));
        self.gossip();
    }

    pub(crate) fn stop(&mut self, node: NodeId) {
        self.running.remove(&node);
        self.gossip();
    }

    /// Gives a running leader to each shard that has none.
    pub(crate) fn elect(&mut self) {
        for leader in &mut self.leaders {
            if leader.is_none_or(|leader| !self.running.contains_key(&leader)) {
                *leader = self.rng.choice(self.running.keys()).copied();
            }
        }
        self.gossip();
    }

    /// Lets every node learn, each in its own time, the node list and the leaders.
    pub(crate) fn gossip(&mut self) {
        self.nodes().into_iter().for_each(|node| self.schedule(node, 0..700, Event::Gossip));
    }

    pub(crate) fn nodes(&self) -> Vec<NodeId> {
        self.running.keys().copied().collect()
    }

    /// Commits an entry at once, and returns its index.
    pub(crate) fn commit(&mut self, shard: ShardId, entry: Entry) -> u64 {
        self.nodes().into_iter().for_each(|node| self.schedule(node, 0..80, Event::Apply(shard)));
        let log = &mut self.logs[usize::from(shard.0)];
        log.entries.push_back(entry);
        log.end() - 1
    }

    pub(crate) fn hold_jobs(&mut self, node: NodeId) {
        self.held_jobs.insert(node, Vec::new());
    }

    /// Runs the jobs that were held, at once.
    pub(crate) fn release_jobs(&mut self, node: NodeId) {
        for job in self.held_jobs.remove(&node).unwrap_or_default() {
            self.handle(node, Event::Run(job));
        }
    }

    pub(crate) fn run_for(&mut self, duration: Duration) {
        let end = self.now + duration;
        self.nodes().into_iter().for_each(|node| self.drain(node));
        while let Some(next) = self.events.first_entry().filter(|next| next.key().0 <= end) {
            let ((at, order), (node, serial, event)) = next.remove_entry();
            self.now = at;
            match self.running.get(&node).filter(|process| process.serial == serial) {
                Some(process) if process.paused_until > at => {
                    self.events.insert((process.paused_until, order), (node, serial, event));
                }
                Some(_) => self.handle(node, event),
                None => {}
            }
        }
        self.now = end;
    }

    fn schedule(&mut self, node: NodeId, delay_ms: std::ops::Range<u64>, event: Event) {
        if let Some(process) = self.running.get(&node) {
            self.serial += 1;
            let at = self.now + Duration::from_millis(self.rng.u64(delay_ms));
            self.events.insert((at, self.serial), (node, process.serial, event));
        }
    }

    fn handle(&mut self, node: NodeId, event: Event) {
        match event {
            Event::Tick => {
                let now = self.now;
                self.archive(node).tick(now);
                self.process(node).reader.tick(now);
                let wait = (self.archive(node).deadline() - now).as_millis() as u64;
                self.schedule(node, wait..wait + 3, Event::Tick);
            }
            Event::Apply(shard) => self.apply(node, shard),
            Event::Gossip => {
                let describe = |(&id, &role): (&NodeId, &Role)| Node {
                    id,
                    region: region(id),
                    live: self.running.contains_key(&id),
                    role,
                };
                let nodes = self.roles.iter().map(describe).collect();
                self.archive(node).set_nodes(nodes);
                for (shard, leader) in self.shards().zip(self.leaders.clone()) {
                    self.archive(node).set_leader(shard, leader);
                }
            }
            Event::Datagram(from, datagram) => {
                self.archive(node).handle_datagram(from, datagram).unwrap();
            }
            Event::Run(job) => {
                let done = job.run(&self.disks[&node]);
                self.schedule(node, 0..3, Event::Done(done));
            }
            Event::Done(done) => self.archive(node).handle_done(done),
            Event::ReaderDatagram(from, datagram) => {
                self.process(node).reader.handle_datagram(from, datagram).unwrap();
            }
            Event::ReaderRun(job) => {
                let done = job.run(&self.disks[&node]);
                self.process(node).reader.handle_done(done);
            }
            Event::Commit(shard, entry) => drop(self.commit(shard, Entry::Control(entry))),
        }
        self.drain(node);
    }

    fn apply(&mut self, node: NodeId, shard: ShardId) {
        let index = usize::from(shard.0);
        let (log, process) = (&self.logs[index], self.running.get_mut(&node).unwrap());
        let Process { archive, applied, captured, .. } = process;
        if applied[index] < log.trimmed {
            archive.restore(shard, Snapshot::decode(&log.snapshot).unwrap());
            applied[index] = log.trimmed;
            captured[index].clear();
        }
        for entry in log.entries.range((applied[index] - log.trimmed) as usize..) {
            match entry {
                // Half of the nodes append in bulk, and all must build the same segments.
                Entry::Records(records) if node.0 % 2 == 1 => {
                    let mut buffer = Vec::new();
                    let records = Vec::from_iter(records.iter().map(|(stream, record)| {
                        let range = buffer.len()..buffer.len() + record.data.len();
                        buffer.extend_from_slice(&record.data);
                        NewRecord {
                            stream: *stream,
                            number: record.number,
                            time_ms: record.time_ms,
                            range,
                        }
                    }));
                    archive.append_all(shard, &buffer.into(), &records);
                }
                Entry::Records(records) => {
                    for (stream, Record { number, time_ms, data }) in records {
                        archive.append(shard, *stream, *number, *time_ms, data.clone());
                    }
                }
                Entry::Control(entry) => archive.apply(shard, entry).unwrap(),
                Entry::Expire { before_time_ms } => archive.expire(shard, *before_time_ms),
                Entry::ExpireBlobs { before_time_ms } => {
                    archive.expire_blobs(shard, *before_time_ms)
                }
            }
            applied[index] += 1;
            let snapshot = archive.capture(shard).filter(|_| self.trims);
            captured[index].extend(snapshot.map(|it| (applied[index], it)));
        }
        self.trim(node, shard);
    }

    fn trim(&mut self, node: NodeId, shard: ShardId) {
        let index = usize::from(shard.0);
        let (log, process) = (&mut self.logs[index], self.running.get_mut(&node).unwrap());
        let is_safe = |(_, it): &mut (u64, Snapshot)| process.archive.is_safe(shard, it);
        while let Some((applied, snapshot)) = process.captured[index].pop_front_if(is_safe) {
            if applied == log.trimmed {
                assert!(snapshot.encode() == log.snapshot, "nodes disagree on a snapshot");
            } else if applied > log.trimmed {
                log.entries.drain(..(applied - log.trimmed) as usize);
                (log.trimmed, log.snapshot) = (applied, snapshot.encode());
            }
        }
    }

    /// How many times something that was sent arrives.
    fn arrivals(&mut self) -> usize {
        1 + usize::from(self.rng.f64() < self.loss) - usize::from(self.rng.f64() < self.loss)
    }

    fn drain(&mut self, node: NodeId) {
        while let Some(output) = self.archive(node).poll() {
            match output {
                Output::Propose { shard, entry } => {
                    for _ in 0..self.arrivals() {
                        let slowest = if self.rng.f64() < self.loss { 5000 } else { 90 };
                        self.schedule(node, 70..slowest, Event::Commit(shard, entry.clone()));
                    }
                }
                Output::Send { to, datagram } => self.send(node, to, &datagram, Event::Datagram),
                Output::Job(job) if self.held_jobs.contains_key(&node) => {
                    self.held_jobs.entry(node).or_default().push(job);
                }
                Output::Job(job) => {
                    let slowest = if job.is_urgent() { 2 } else { 40 };
                    self.schedule(node, 0..slowest, Event::Run(job));
                }
                Output::Read { ticket, result } => {
                    let process = self.process(node);
                    let answer = ([process.applied.clone(), process.applied.clone()], result);
                    assert!(process.answers.insert(ticket, answer).is_none(), "answered twice");
                }
                Output::BlobRead { name, result } => {
                    drop(self.process(node).blobs_read.insert(name, result))
                }
                Output::BlobStored(..) => {}
                Output::Stored(shard) => self.trim(node, shard),
                Output::Fault(fault) => self.faults.push(fault),
            }
        }
        self.drain_reader(node);
    }

    fn drain_reader(&mut self, node: NodeId) {
        let Process { archive, reader, .. } = self.process(node);
        archive.poll_publication().into_iter().for_each(|it| reader.handle_publication(it));
        while let Some(output) = self.process(node).reader.poll() {
            match output {
                ReaderOutput::Send(to, datagram) | ReaderOutput::Ask(to, datagram) => {
                    self.send(node, to, &datagram, Event::ReaderDatagram)
                }
                ReaderOutput::Job(job) => {
                    let delay_ms = self.read_delays_ms.get(&node).filter(|_| !job.is_decoding());
                    let delay_ms = delay_ms.copied().unwrap_or(0);
                    self.schedule(node, delay_ms..delay_ms + 4, Event::ReaderRun(job));
                }
                ReaderOutput::Read(ticket, result) => {
                    let process = self.process(node);
                    let prepared = process.prepared.remove(&ticket).expect("answered twice");
                    process.answers.insert(ticket, ([prepared, process.applied.clone()], result));
                }
                ReaderOutput::Report(done) => {
                    let delay_ms = self.report_delay_ms..self.report_delay_ms + 3;
                    self.schedule(node, delay_ms, Event::Done(done));
                }
            }
        }
    }

    fn send(
        &mut self,
        node: NodeId,
        to: NodeId,
        datagram: &Bytes,
        event: fn(NodeId, Bytes) -> Event,
    ) {
        assert!(to != node && datagram.len() <= Archive::MAX_DATAGRAM);
        let far = region(to) != region(node);
        self.sent_bytes += datagram.len() as u64;
        for _ in 0..if self.deaf.contains(&to) { 0 } else { self.arrivals() } {
            let delay_ms = if far { 35..76 } else { 0..2 };
            let link = self.links.get_mut(&to).or(self.uplinks.get_mut(&node));
            let queued_ms = link.map_or(0, |(rate, idle)| {
                let takes = Duration::from_micros(datagram.len() as u64 * 1_000_000 / *rate);
                *idle = self.now.max(*idle) + takes;
                (*idle - self.now).as_millis() as u64
            });
            let delay_ms = delay_ms.start + queued_ms..delay_ms.end + queued_ms;
            self.schedule(to, delay_ms, event(node, datagram.clone()));
        }
    }
}
