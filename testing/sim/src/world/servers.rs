//! A relay's machine: its disks, its clock, and the threads that run on it.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use hawser_archive::SimDisk;
use hawser_cluster::sim::{Backup, Input};
use hawser_cluster::{Cluster, Config, NodeId};
use hawser_protocol::GroupId;
use hawser_relay::Charge;
use hawser_relay::consensus::{Commands, Consensus, Merge, Report};
use hawser_relay::flow::Lag;
use hawser_relay::gateway::{Gateway, Limits};
use hawser_relay::history;
use hawser_relay::link::{Command, Publication, SessionId, Update};
use hawser_relay::node::{Class, Node, NodeError, Settings};
use hawser_relay::round::{Backpressure, GatewayLoad, Machine, NodeMail, Round};

use super::feeders::FeederThread;
use super::history::HistoryThread;
use super::volumes::Volume;
use super::{Alarm, ServerStep, World};
use crate::dice::{Dice, ms};
use crate::shape::{Plant, Shape};
use crate::violation::{Verdict, ensure};

/// The gateway that [`World::read_history`] poses as.
const AUDITOR: u8 = u8::MAX;

/// About what a Post takes of a real node's thread.
const REQUEST_TIME: Duration = Duration::from_micros(5);

pub(crate) struct Server {
    /// The version of its program.
    pub(crate) program: u32,
    pub(crate) files: SimDisk,
    pub(super) volume: Option<Volume>,
    /// How far its wall clock is ahead.
    pub(crate) clock_ms: i64,
    pub(crate) job_time: Duration,
    /// What each request takes of the node's thread.
    pub(crate) request_time: Duration,
    /// The same for each record that it applies.
    pub(crate) record_time: Duration,
    /// What each round takes besides.
    pub(crate) round_time: Duration,
    /// What a job of the reading or the storing pool waits besides.
    pub(crate) archive_time: Duration,
    /// What each write to a device takes of a gateway's share of the link.
    pub(crate) write_time: Duration,
    /// Counts starts and ends, so that what was meant for one process does not reach the next.
    pub(super) run: u64,
    pub(super) thaws: Instant,
    /// Whether dials are refused, rather than ignored, while there is no process.
    pub(super) powered: bool,
    pub(super) stores: u64,
    pub(super) process: Option<Process>,
    /// Kept only for [`Plant::VoteUnderOldId`].
    former: Option<Consensus>,
}

pub(super) struct Process {
    consensus: Consensus,
    consensus_alarm: Alarm,
    /// What each of the two threads has left for the other.
    commands: Option<Commands>,
    report: Option<Report>,
    pub(super) node: Node,
    pub(super) history: HistoryThread,
    pub(super) porters: Vec<Porter>,
    pub(super) feeder: Option<FeederThread>,
    pub(super) backpressure: Backpressure,
    round: Round,
    mail: Vec<NodeMail>,
    /// When the last round's requests will have had their time.
    busy_until: Instant,
    /// By [`Thread`].
    hung_until: [Instant; 2],
    alarm: Alarm,
}

impl Process {
    fn free_at(&self, thread: Thread) -> Instant {
        let until = self.hung_until[thread as usize];
        if thread == Thread::Node { until.max(self.busy_until) } else { until }
    }
}

/// A clock that each request of a round moves on.
struct RequestClock {
    last: Option<Instant>,
    began: Instant,
    request_time: Duration,
}

impl Machine for RequestClock {
    fn instant(&mut self) -> Instant {
        *self.last.insert(self.last.map_or(self.began, |last| last + self.request_time))
    }

    fn end_of_round(&mut self) -> Instant {
        self.last.unwrap_or(self.began)
    }
}

/// One gateway's thread.
pub(super) struct Porter {
    pub(super) gateway: Gateway,
    pub(super) sockets: BTreeMap<SessionId, Socket>,
    pub(super) mail: Vec<Update>,
    /// When the first of that came, and the longest such wait since the node's last round.
    pub(super) mailed_at: Option<Instant>,
    pub(super) worst_lag: Duration,
    pub(super) writes: u64,
    /// When the last of those will have had its time on the link.
    pub(super) busy_until: Option<Instant>,
    pub(super) lag: Lag,
    pub(super) alarm: Alarm,
}

pub(super) struct Socket {
    pub(super) link: u64,
    /// The fragments of a frame that is not whole yet.
    pub(super) partial: Vec<u8>,
}

#[derive(Debug, Clone, Copy, PartialEq)]
pub(crate) enum Thread {
    Consensus,
    Node,
}

/// How a process ends: whether its connections close, or only fall silent.
#[derive(Debug, Clone, Copy, PartialEq)]
pub(crate) enum End {
    Killed,
    PowerCut,
}

/// A copy of both of a server's disks. The default is empty.
#[derive(Clone, Default)]
pub(crate) struct Image {
    pub(crate) log: Backup,
    pub(crate) files: SimDisk,
}

/// How the cluster knows a server.
pub(crate) fn peer(shape: &Shape, server: usize) -> hawser_cluster::Node {
    let (name, region) = (format!("node{server}"), format!("region{}", shape.region(server)));
    let (address, client_address) = (format!("{name}:7001"), format!("{name}:443"));
    let (id, uid, admin_address) = (NodeId(server as u16), server as u64, String::new());
    hawser_cluster::Node { id, uid, name, region, address, client_address, admin_address }
}

impl Server {
    pub(super) fn new(shape: &Shape, dice: &mut Dice) -> Self {
        Self {
            program: hawser_protocol::VERSION,
            files: SimDisk::default(),
            volume: shape.volume_bytes.map(Volume::new),
            clock_ms: dice.between(0, 2 * shape.skew_ms as usize) as i64 - shape.skew_ms as i64,
            job_time: shape.job_time,
            request_time: REQUEST_TIME,
            record_time: Duration::ZERO,
            round_time: Duration::ZERO,
            archive_time: Duration::ZERO,
            write_time: Duration::ZERO,
            run: 0,
            thaws: Instant::now(),
            powered: true,
            stores: 0,
            process: None,
            former: None,
        }
    }

    pub(crate) fn cluster(&self) -> Option<&Cluster> {
        self.process.as_ref().map(|process| process.consensus.cluster())
    }

    pub(crate) fn node(&self) -> Option<&Node> {
        self.process.as_ref().map(|process| &process.node)
    }
}

impl World {
    pub(crate) fn log_disk(&mut self, server: usize) -> &mut hawser_cluster::sim::Disk {
        self.hardware.disk(NodeId(server as u16))
    }

    pub(crate) fn image(&mut self, server: usize) -> Image {
        Image { log: self.log_disk(server).backup(), files: self.servers[server].files.clone() }
    }

    /// Cuts the power, and swaps the disks for a copy.
    pub(crate) fn restore(&mut self, server: usize, image: Image) {
        let halves = [(true, false), (false, true), (true, true)];
        let half = crate::harsh::on("halves").then(|| self.dice.of(halves));
        self.stop(server, if half.is_some() { End::Killed } else { End::PowerCut });
        let (log, files) = half.unwrap_or((true, true));
        if log {
            self.log_disk(server).restore(image.log);
        }
        if files {
            self.servers[server].files = image.files;
        }
        self.servers[server].files.set_full(false);
        self.servers[server].files.set_starved(false);
        self.servers[server].files.set_failing(false);
    }

    /// Starts the relay, unless it is running or its disk is broken.
    pub(crate) fn start(&mut self, server: usize) {
        if self.servers[server].process.is_some() {
            return;
        }
        let shape = &self.shape;
        let mut nodes = self.configured.clone();
        nodes.extend((!nodes.contains(&server)).then_some(server));
        let home = |shard| format!("region{}", shape.layout.home(shard));
        let config = Config {
            id: NodeId(server as u16),
            nodes_per_leader: shape.nodes_per_leader(),
            may_found: nodes.iter().copied().eq(0..shape.nodes),
            nodes: nodes.into_iter().map(|server| peer(shape, server)).collect(),
            homes: (0..shape.layout.shards()).map(home).collect(),
            timing: shape.timing,
        };
        let settings = Settings {
            files: Default::default(),
            pulse_ms: shape.pulse_ms..=40,
            layout: shape.layout,
            regions: (0..shape.layout.regions).map(|region| format!("region{region}")).collect(),
            keys: self.directory_keys(server),
            backlog_bytes: shape.backlog_bytes,
            stamp_key: hawser_relay::StampKey([server as u8; 32]),
            daily_bytes: hawser_relay::DAILY_BYTES,
            group_bytes_per_s: hawser_relay::GROUP_BYTES_PER_S * u64::from(shape.rate_multiple),
            gateways: shape.gateways,
            snapshot_bytes: shape.snapshot_bytes,
            uncommitted_bytes: shape.uncommitted_bytes,
            flight_time: ms(Limits::default().flight_ms.into()),
            // A relay with no room for a cache has little for messages either, so that it drops some.
            flight_messages: match shape.page_cache_mib {
                0 if shape.subscriptions.is_none() => 1,
                _ => Limits::default().flight_messages,
            },
            archive: shape.archive.clone(),
        };
        self.log_disk(server).skips_sync = self.shape.plant == Some(Plant::AckBeforeSync);
        let Ok(mut cluster) = self.hardware.boot(config) else { return };
        cluster.set_newest_version(self.servers[server].program);
        self.narrate(format_args!("node {server} starts"));
        if let Some(former) = self.servers[server].former.take() {
            cluster.plant_old_ids(former.cluster());
        }
        let (consensus, handle) = Consensus::new(self.clock(server), cluster);
        let mut node = Node::new(self.clock(server), settings, handle, self.dice.number());
        node.take_unpublished();
        let history = HistoryThread::new(&node, self.servers[server].run);
        let porters = self.new_porters(server, self.shape.gateways);
        let process = (server, self.servers[server].run);
        let feeder = (self.shape.edges > 0).then(|| FeederThread::new(self.clock(server), process));
        let (busy_until, (backpressure, mail, alarm)) = (self.now(), Default::default());
        let (consensus_alarm, commands, report) = Default::default();
        let machine = &mut self.servers[server];
        machine.process = Some(Process {
            consensus,
            consensus_alarm,
            commands,
            report,
            node,
            history,
            porters,
            feeder,
            backpressure,
            round: Round::default(),
            mail,
            busy_until,
            hung_until: [busy_until; 2],
            alarm,
        });
        (machine.run, machine.powered) = (machine.run + 1, true);
        self.wake_node(server);
    }

    pub(crate) fn stop(&mut self, server: usize, end: End) {
        self.was_upgraded = self.is_upgraded();
        let now = self.now();
        let machine = &mut self.servers[server];
        let process = machine.process.take();
        (machine.run, machine.thaws, machine.powered) = (machine.run + 1, now, end == End::Killed);
        let failed = process.as_ref().is_some_and(|it| it.consensus.cluster().failure().is_some());
        let keeps_restart_marker = crate::harsh::on("witness") && !failed;
        match end {
            End::Killed if keeps_restart_marker => self.hardware.kill(NodeId(server as u16)),
            End::Killed => self.hardware.stop(NodeId(server as u16)),
            End::PowerCut => self.hardware.cut_power(NodeId(server as u16)),
        }
        let Some(process) = process else { return };
        self.narrate(format_args!("node {server} ends: {end:?}"));
        if end == End::PowerCut {
            let files = self.servers[server].files.cut_power();
            self.coverage.add("fault: a power cut brings back a removed file", files as u64);
        }
        self.count(&process);
        self.orphan_links(server, end);
        process
            .feeder
            .into_iter()
            .filter(|_| end == End::Killed)
            .for_each(|it| self.close_wires(it));
        if self.shape.plant == Some(Plant::VoteUnderOldId) {
            self.servers[server].former = Some(process.consensus);
        }
    }

    /// Stops all of a server's threads for a while.
    pub(crate) fn freeze(&mut self, server: usize, time: Duration) {
        self.hardware.freeze(NodeId(server as u16), time);
        self.servers[server].thaws = self.servers[server].thaws.max(self.now() + time);
    }

    /// Stops one of them for a while.
    pub(crate) fn hang(&mut self, server: usize, thread: Thread, time: Duration) {
        if thread == Thread::Consensus {
            self.hardware.freeze(NodeId(server as u16), time);
        }
        let until = self.now() + time;
        if let Some(process) = &mut self.servers[server].process {
            process.hung_until[thread as usize] = process.hung_until[thread as usize].max(until);
        }
    }

    pub(crate) fn is_any_frozen(&self) -> bool {
        (0..self.servers.len()).any(|server| self.is_frozen(server))
    }

    /// Whether any of a server's threads has been stopped.
    pub(crate) fn is_frozen(&self, server: usize) -> bool {
        let Server { thaws, process, .. } = &self.servers[server];
        self.now() < process.iter().flat_map(|it| it.hung_until).fold(*thaws, Ord::max)
    }

    /// Whether a disk has failed, and that has yet to stop its node.
    pub(crate) fn is_any_about_to_fail(&self) -> bool {
        let mut clusters = self.servers.iter().filter_map(Server::cluster);
        self.hardware.has_unreported_failure() || clusters.any(|it| it.failure().is_some())
    }

    /// Does something to a node, as its admin port would, unless it is down or frozen.
    pub(crate) fn with_node(&mut self, server: usize, act: impl FnOnce(&mut Node)) {
        let awake = !self.is_frozen(server);
        if let Some(process) = self.servers[server].process.as_mut().filter(|_| awake) {
            act(&mut process.node);
            self.wake_node(server);
        }
    }

    /// The same on the consensus thread, which takes visitors just after a turn.
    pub(crate) fn with_consensus(&mut self, server: usize, act: impl FnOnce(&mut Consensus)) {
        if self.servers[server].process.is_some() && !self.is_frozen(server) {
            self.run_consensus(server);
            if let Some(process) = &mut self.servers[server].process {
                act(&mut process.consensus);
                self.wake_consensus(server);
            }
        }
    }

    /// Asks a node for a page, which comes to [`World::pages`].
    pub(crate) fn read_history(&mut self, server: usize, group: GroupId, from: u64) {
        self.command(
            server,
            (
                Command::Read {
                    gateway: AUDITOR,
                    group,
                    from,
                    bytes: hawser_relay::link::PAGE_BYTES,
                    ahead_bytes: 0,
                    is_open: false,
                },
                None,
            ),
        );
    }

    pub(super) fn give(&mut self, server: usize, input: Input) {
        if let Some((from, bytes)) = input.direct() {
            return self.mail_history(server, history::Input::Datagram(from, bytes));
        }
        let (_span, now) = (self.span(server), self.clock(server).instant);
        input.give_to(self.process(server).consensus.cluster_mut(), now);
        self.wake_consensus(server);
    }

    pub(super) fn step_server(&mut self, server: usize, step: ServerStep) -> Verdict {
        if self.servers[server].process.is_none() {
            self.refuse_dial(self.servers[server].powered, &step);
            return Ok(());
        }
        let (_span, now) = (self.span(server), self.now());
        match step {
            ServerStep::ConsensusWakes if self.process(server).consensus_alarm.rings(now) => {
                self.run_consensus(server)
            }
            ServerStep::NodeWakes if self.process(server).alarm.rings(now) => self.turn(server)?,
            ServerStep::ConsensusWakes | ServerStep::NodeWakes => {}
            ServerStep::JobRuns(job) => {
                self.servers[server].stores += u64::from(job.class() == Class::Storing);
                self.share_volume(server);
                let done = Box::new(job.run(&self.servers[server].files));
                let at = self.soon(self.servers[server].job_time);
                self.on_server(at, server, ServerStep::JobReturns(done));
            }
            ServerStep::JobReturns(done) => self.mail_node(server, NodeMail::Done(done)),
            ServerStep::PushReturns(push) => self.answer_push(server, *push),
            ServerStep::Preempted(starvation) => self.preempt(server, starvation),
            ServerStep::History(step) => self.step_history(server, step),
            ServerStep::Edge(step) => self.step_feeder(server, step),
            step => self.step_gateways(server, step),
        }
        Ok(())
    }

    pub(super) fn process(&mut self, server: usize) -> &mut Process {
        self.servers[server].process.as_mut().expect("only a running server takes steps")
    }

    pub(super) fn command(&mut self, server: usize, command: (Command, Option<Charge>)) {
        let now = self.clock(server).instant;
        self.process(server).backpressure.count(std::slice::from_ref(&command));
        self.mail_node(server, NodeMail::Command(command.0, command.1, now));
    }

    pub(super) fn mail_node(&mut self, server: usize, mail: NodeMail) {
        self.process(server).mail.push(mail);
        self.wake_node(server);
    }

    fn wake_node(&mut self, server: usize) {
        let at = self.soon(self.shape.lag);
        self.wake_node_at(server, at);
    }

    fn wake_node_at(&mut self, server: usize, at: Instant) {
        let at = at.max(self.process(server).free_at(Thread::Node));
        if self.process(server).alarm.set(at) {
            self.on_server(at, server, ServerStep::NodeWakes);
        }
    }

    fn wake_consensus(&mut self, server: usize) {
        let at = self.soon(self.shape.lag);
        self.wake_consensus_at(server, at);
    }

    fn wake_consensus_at(&mut self, server: usize, at: Instant) {
        let at = at.max(self.process(server).free_at(Thread::Consensus));
        if self.process(server).consensus_alarm.set(at) {
            self.on_server(at, server, ServerStep::ConsensusWakes);
        }
    }

    /// One turn of the consensus thread.
    fn run_consensus(&mut self, server: usize) {
        if self.now() < self.process(server).free_at(Thread::Consensus) {
            return self.wake_consensus(server);
        }
        let now = self.clock(server);
        let Process { consensus, commands, report, .. } =
            self.servers[server].process.as_mut().expect("it is running");
        consensus.cluster_mut().handle_timeout(now.instant);
        if consensus.cluster().failure().is_some() {
            self.coverage.hit("recovery: a node with a broken disk takes itself out");
            return self.stop(server, End::Killed);
        }
        let Ok(news) = consensus.run(now, commands.take()) else {
            return self.exit_for_clock(server);
        };
        let (is_urgent, is_stuck) = (news.leave_in(report), consensus.take_alarm());
        self.hardware.collect(consensus.cluster_mut());
        let deadline = consensus.deadline();
        self.wake_consensus_at(server, self.time_of(server, deadline));
        if is_stuck {
            self.coverage.hit("recovery: a node whose thread is stuck gives up its devices");
            self.pass_update(server, Update::Stuck);
        }
        if is_urgent {
            self.wake_node(server);
        }
    }

    fn exit_for_clock(&mut self, server: usize) {
        self.coverage.hit("recovery: a node whose monotonic clock went back exits");
        self.stop(server, End::Killed);
    }

    /// One round of the node's thread.
    fn turn(&mut self, server: usize) -> Verdict {
        let is_lost = self.ledger.is_lost;
        if self.now() < self.process(server).free_at(Thread::Node) {
            self.wake_node(server);
            return Ok(());
        }
        let (now, latest_ms, true_ms) = (self.clock(server), self.latest_ms(), self.true_ms());
        let (true_now, &Server { request_time, record_time, round_time, .. }) =
            (self.now(), &self.servers[server]);
        let limit = self.shape.connections;
        let Process { report, node, porters, backpressure, round, mail, busy_until, .. } =
            self.process(server);
        if let Some(report) = report.take() {
            node.cluster_mut().handle_report(report);
        }
        let mut load = GatewayLoad::default();
        for porter in porters {
            load.connections += porter.sockets.len();
            load.spent += porter.writes;
            load.worst_lag = load.worst_lag.max(std::mem::take(&mut porter.worst_lag));
        }
        load.room = Some(limit.saturating_sub(load.connections));
        let mut clock = RequestClock { last: None, began: now.instant, request_time };
        let records = node.stats().records;
        match round.run(node, now, mail.drain(..), load, backpressure, &mut clock) {
            Ok(()) => {
                let applying = round_time + record_time * (node.stats().records - records) as u32;
                *busy_until = true_now + applying + (clock.end_of_round() - clock.began);
            }
            Err(NodeError::ClockWentBack(_)) => {
                self.exit_for_clock(server);
                return Ok(());
            }
            Err(error) => return self.exit_with(server, error),
        }
        super::cold_starts::confirm_any_leap(node, true_ms);
        let ahead_ms = node.time_ms().saturating_sub(latest_ms);
        ensure!(ahead_ms == 0, Retained, "node {server}'s time is {ahead_ms} ms in the future");
        let lost = node.stats().lost_cursors;
        ensure!(
            lost == 0 || is_lost,
            OneLog,
            "node {server} says that a record which was read is lost"
        );
        let skipped = node.stats().skipped_entries;
        ensure!(skipped == 0, OneLog, "node {server} applied an entry that breaks the rules");

        self.measure_volume(server);
        for publication in self.process(server).node.take_unpublished() {
            self.ledger.note(&publication, self.latest_ms())?;
        }
        while let Some(update) = self.process(server).node.poll_update() {
            if let Update::Publish(publication) = &update {
                self.ledger.note(publication, self.latest_ms())?;
            } else if let Update::Messages(runs) = &update {
                for run in runs.iter() {
                    for message in &run.messages {
                        self.ledger
                            .note(&Publication::of_message(run, message), self.latest_ms())?;
                    }
                }
            }
            self.pass_update(server, update);
        }
        while let Some(order) = self.process(server).node.poll_order() {
            self.mail_history(server, history::Input::Order(order));
        }
        self.send_pushes(server);
        while let Some(job) = self.process(server).node.poll_job() {
            let mut at = self.soon(self.servers[server].job_time);
            if matches!(job.class(), Class::Reading | Class::Storing) {
                at += self.servers[server].archive_time;
            }
            self.on_server(at, server, ServerStep::JobRuns(Box::new(job)));
        }
        let Process { node, round, commands, .. } = self.process(server);
        let is_urgent = node.cluster_mut().take_commands(now.instant).leave_in(commands);
        let deadline = if round.has_backlog() { now.instant } else { node.deadline() };
        self.wake_node_at(server, self.time_of(server, deadline.max(now.instant + ms(1) / 10)));
        if is_urgent {
            self.wake_consensus(server);
        }
        Ok(())
    }

    pub(super) fn pass_update(&mut self, server: usize, update: Update) {
        match update {
            Update::Page(AUDITOR, page) => self.pages.push(page),
            update => {
                self.mail_feeder(server, &update);
                self.mail_porters(server, update);
            }
        }
    }

    fn span(&self, server: usize) -> tracing::span::EnteredSpan {
        tracing::info_span!("node", id = server, at = ?self.elapsed()).entered()
    }
}
