//! One node without its I/O: the cluster, the sequencer and the archive, wired together.

mod admission;
mod batch_timer;
mod cold_starts;
mod conditions;
mod counting;
mod cursors;
pub(crate) mod datagram;
mod deferred;
mod edges;
mod error;
mod files;
mod job;
mod links;
mod log;
mod lookups;
mod members;
mod offers;
mod operator;
mod range_limit;
mod reads;
mod referrals;
mod restores;
mod retention;
mod role;
mod routing;
mod service;
mod settings;
mod shard_snapshot;
mod snapshots;
mod space;
mod stats;
mod time;
mod version;

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use bytes::Bytes;
use hawser_archive::Archive;
use hawser_cluster::{Event, NodeId, ShardId};
use hawser_protocol::Versions;
use hawser_protocol::wire::Relay;
pub use hawser_sequencer::DirectoryKeys;
use hawser_sequencer::{Now, PRESENCE_QUERY_SAMPLE, Sequencer, UnpackedBatch};

use self::admission::{BaseDelay, UsualRate};
use self::batch_timer::BatchTimer;
pub use self::conditions::Faults;
use self::datagram::Datagram;
pub use self::deferred::Deferred;
pub use self::error::NodeError;
pub use self::files::FileLimits;
use self::files::Files;
use self::job::{ArchiveJobs, Outcome, Work};
pub use self::job::{Class, Done, Job};
use self::links::Links;
use self::lookups::Lookups;
use self::offers::OfferQueue;
use self::reads::Reads;
use self::role::{Batches, Role};
pub use self::service::PARTING;
use self::service::Service;
pub use self::settings::Settings;
pub use self::stats::{PushStats, Stats};
use crate::backlogs::Backlogs;
use crate::balance::Balance;
pub use crate::balance::Load;
use crate::clock::LocalClock;
use crate::consensus::Handle;
use crate::latency::{RecentWorst, Stage};
use crate::link::{Command, Publication, Update};
use crate::trusted_time::TrustedTime;
pub use hawser_sequencer::{Push, PushOutcome};

const TICK: Duration = Duration::from_millis(250);

#[derive(Default)]
struct Shard {
    leader: Option<NodeId>,
    role: Role,
    traffic: routing::Traffic,
    snapshots: snapshots::Schedule,
    restore: Option<restores::Restore>,
    /// Snapshots that a later one has replaced before they were installed.
    overtaken: Vec<shard_snapshot::ShardSnapshot>,
    stored_at: shard_snapshot::StoredAt,
}

/// One node. It does no I/O and reads no clock.
///
/// # Calling contract
///
/// On every wake-up, and by the [`deadline`](Self::deadline) at the latest:
///
/// 1. give the [cluster](Self::cluster_mut) any [report](Handle::handle_report);
/// 2. call [`handle_time`](Self::handle_time);
/// 3. pass on gateways' [commands](Self::handle_command) and jobs' [results](Self::handle_done);
/// 4. [take](Self::take_deferred) the requests that must wait their turn, hand back those whose
///    turn it is, and call [`advance`](Self::advance);
/// 5. drain [`poll_update`](Self::poll_update), [`poll_job`](Self::poll_job),
///    [`poll_push`](Self::poll_push) and the cluster's [commands](Handle::take_commands).
///
/// A [`Round`](crate::round::Round) does steps 2 to 4.
pub struct Node {
    settings: Settings,
    cluster: Handle,
    sequencer: Sequencer,
    archive: Archive,
    shards: Vec<Shard>,
    /// The nodes of this one's region.
    neighbours: Vec<NodeId>,
    /// The relays that the gateways were last told of.
    relays: Vec<Relay>,
    /// The serial of the retention that the gateways were last told of.
    retention_serial: u64,
    /// The version that the gateways and the history's thread go by.
    announced_version: u32,
    reads: Reads,
    files: Files,
    links: Links,
    lookups: Lookups,
    undecided: cursors::UndecidedCursors,
    offers: OfferQueue,
    service: Service,
    /// The shards that the gateways were last told are stale.
    stale_shards: Vec<u16>,
    /// How many times the consensus thread is known to have stalled the gateways.
    alarms: u64,
    change_timeout: members::ChangeTimeout,
    last_signed: Option<counting::Signed>,
    space: space::Space,
    conditions: conditions::Conditions,
    started: Instant,
    /// Its `wall_ms` is the cluster's time, never this machine's.
    now: Now,
    clock: LocalClock,
    trusted_time: TrustedTime,
    offered_clocks: time::OfferedClocks,
    batch_timer: BatchTimer,
    base_delay: BaseDelay,
    usual_rate: UsualRate,
    gateway_lag: Duration,
    balance: Balance,
    backlogs: Backlogs,
    edges: edges::Edges,
    next_tick: Instant,
    updates: VecDeque<Update>,
    unpacked: UnpackedBatch,
    /// `None` until somebody asks for them.
    unpublished: Option<Vec<Publication>>,
    deferred: Vec<Deferred>,
    jobs: VecDeque<Job>,
    archive_jobs: ArchiveJobs,
    /// Of the node's thread, and of the gateways'.
    lags: [RecentWorst; 2],
    stats: Stats,
}

impl Node {
    /// A node around a cluster whose events have not been polled.
    pub fn new(now: Now, mut settings: Settings, cluster: Handle, seed: u64) -> Self {
        settings.archive.shards_per_region = settings.layout.shards_per_region;
        let (me, shards) = (archive_id(cluster.id()), settings.layout.shards());
        let mut node = Self {
            sequencer: Sequencer::new(
                Now { wall_ms: 0, ..now },
                settings.layout,
                settings.keys.clone(),
            ),
            archive: Archive::new(settings.archive.clone(), me, shards, seed),
            shards: (0..shards).map(|_| Shard::default()).collect(),
            neighbours: Vec::new(),
            relays: Vec::new(),
            retention_serial: 0,
            announced_version: Versions::up_to(cluster.versions().newest).in_force,
            reads: Reads::default(),
            undecided: Default::default(),
            files: Files::default(),
            links: Links::default(),
            lookups: Lookups::new(seed),
            offers: OfferQueue::new(now.instant),
            service: Service::Closed,
            stale_shards: Vec::new(),
            alarms: 0,
            change_timeout: members::ChangeTimeout::default(),
            last_signed: None,
            space: space::Space::default(),
            conditions: conditions::Conditions::default(),
            started: now.instant,
            now: Now { wall_ms: 0, ..now },
            clock: LocalClock::new(now.instant),
            trusted_time: TrustedTime::default(),
            offered_clocks: time::OfferedClocks::default(),
            batch_timer: BatchTimer::new(now, settings.pulse_ms.clone()),
            base_delay: BaseDelay::default(),
            usual_rate: UsualRate::default(),
            gateway_lag: Duration::ZERO,
            balance: Balance::default(),
            backlogs: Backlogs::default(),
            edges: edges::Edges::default(),
            next_tick: now.instant,
            updates: VecDeque::new(),
            unpacked: <_>::default(),
            unpublished: None,
            deferred: Vec::new(),
            jobs: VecDeque::new(),
            archive_jobs: ArchiveJobs::default(),
            lags: Default::default(),
            stats: Stats::default(),
            settings,
            cluster,
        };
        node.sequencer.set_stamp_key(node.settings.stamp_key);
        node.sequencer.set_quota(node.settings.daily_bytes);
        node.sequencer.set_group_rate(node.settings.group_bytes_per_s);
        node.announce_version();
        node.list_nodes();
        node.limit_delivery();
        node.review_service();
        node
    }

    /// The node's view of the cluster.
    pub fn cluster(&self) -> &Handle {
        &self.cluster
    }

    /// The same, to exchange reports and commands.
    pub fn cluster_mut(&mut self) -> &mut Handle {
        &mut self.cluster
    }

    /// The node's share of history.
    pub fn archive(&self) -> &Archive {
        &self.archive
    }

    /// Whether the gateways are taking devices, and not only to send them on to an active node.
    pub fn is_serving(&self) -> bool {
        self.service == Service::Open && self.cluster.serving()
    }

    /// Whether it also holds its share of history, so that any other minority may be lost.
    pub fn is_ready(&self) -> bool {
        self.is_serving() && self.archive.share() == hawser_archive::Share::Held
    }

    /// For a checker: the records applied since the last call that no gateway was given, because
    /// the node was not serving. None are kept before the first call.
    pub fn take_unpublished(&mut self) -> Vec<Publication> {
        self.unpublished.replace(Vec::new()).unwrap_or_default()
    }

    /// How often this node would now append.
    pub fn batch_interval(&self) -> Duration {
        self.batch_timer.period()
    }

    /// The node's figures.
    pub fn stats(&self) -> Stats {
        let pulse_ms = self.batch_interval().as_millis() as u64;
        let [lag, gateway_lag] = self.lags.map(|it| it.get(self.now.instant));
        let consensus = self.cluster.figures();
        let unsent_datagrams = self.stats.unsent_datagrams + consensus.unsent_datagrams;
        Stats { pulse_ms, lag, gateway_lag, consensus, unsent_datagrams, ..self.stats }
    }

    /// Gives the time that gateways have lately taken to write a record out, for the pulse to follow.
    pub fn handle_gateway_lag(&mut self, lag: Duration) {
        self.gateway_lag = lag;
    }

    /// Takes the time at which a round ended, and the gateways' worst lag since the one before.
    pub fn record_lags(&mut self, ended: Instant, gateways: Duration) {
        self.lags[0].note(ended, ended - self.cluster.reported_at().unwrap_or(ended));
        self.lags[1].note(ended, gateways);
    }

    /// Adds a sample to the node's histograms.
    pub fn record_latency(&mut self, stage: Stage, time: Duration) {
        self.stats.latencies.record(stage, time);
    }

    /// Takes a gateway's next command.
    pub fn handle_command(&mut self, command: Command) {
        match command {
            Command::Request(caller, request) => self.submit(caller, request),
            Command::Locate { caller, cursors } => self.locate(caller, &cursors),
            Command::Offers(caller, asked) => self.offer_seats(caller, &asked),
            Command::EdgeReport(name, report) => self.hear_edge(self.cluster.id(), name, *report),
            Command::Read { gateway, group, from, bytes, ahead_bytes, is_open } => {
                let hint = hawser_archive::ReadHint { ahead_bytes, is_urgent: is_open };
                self.read_page(gateway, group, from, bytes, hint);
            }
            Command::Peek { gateway, group, from, bytes } => self.peek(gateway, group, from, bytes),
            Command::Withdraw { gateway, group, from } => self.withdraw(gateway, group, from),
            Command::Present { asker, group, callers } => {
                _ = self.send(NodeId(asker as u16), Datagram::Present(group, callers));
            }
            Command::Crowded(wait_ms) => self.backlogs.observe(wait_ms),
            Command::Closed(_) | Command::Tagged(..) | Command::Readers { .. } => {}
        }
    }

    /// Takes the result of a job.
    pub fn handle_done(&mut self, done: Done) {
        match done.0 {
            Outcome::Sequencer(done) => {
                self.stats.sequencing_jobs -= 1;
                self.sequencer.handle_done(self.now, done);
                self.drain_sequencer();
            }
            Outcome::Archive(number, done) => {
                self.archive_jobs.end(number);
                self.archive.handle_done(done);
            }
            Outcome::Digest(id, part, digest) => self.part_hashed(id, &part, digest),
            Outcome::Snapshot { shard, index, bytes } => self.save_snapshot(shard, index, bytes),
            Outcome::Decoded { shard, index, capture } => {
                self.snapshot_decoded(shard, index, capture);
            }
            Outcome::Signed(signed) => self.send_attestations(signed),
            Outcome::History(finding) => self.handle_finding(finding),
            Outcome::Nothing => {}
        }
    }

    /// Acts on the cluster's events, and returns the requests that they brought, for the caller to
    /// [hand back](Self::handle_deferred) in each device's order.
    pub fn take_deferred(&mut self) -> Result<Vec<Deferred>, NodeError> {
        self.clock.check()?;
        self.drain_events()?;
        self.prefetch_deferred();
        Ok(std::mem::take(&mut self.deferred))
    }

    /// Acts on the cluster's events, and on whatever has fallen due.
    pub fn advance(&mut self) -> Result<(), NodeError> {
        self.clock.check()?;
        self.advance_restores()?;
        self.drain_events()?;
        if self.sequencer.deadline() <= self.now.instant {
            self.sequencer.handle_timeout(self.now);
            self.drain_sequencer();
        }
        if self.next_tick <= self.now.instant {
            self.tick();
        }
        (0..self.settings.layout.shards()).for_each(|shard| self.admit_queued(shard));
        self.continue_offers();
        self.advance_lookups();
        if self.next_append().is_some_and(|due| due <= self.now.instant) {
            self.batch_timer.spend();
            (0..self.settings.layout.shards()).for_each(|shard| self.append(shard));
        }
        self.drain_events()?;
        self.limit_delivery();
        self.cluster.set_logged_ms(self.sequencer.logged_ms());
        self.encode_next_snapshot();
        self.announce_retention();
        self.announce_revoked_edges();
        self.review_service();
        Ok(())
    }

    /// When the node must next be woken, the cluster's own timers apart.
    pub fn deadline(&self) -> Instant {
        if self.cluster.has_events() || self.has_restore_work() || !self.deferred.is_empty() {
            return self.now.instant;
        }
        let timers = [self.sequencer.deadline(), self.started + self.archive.deadline()];
        let wanted = self.next_append().into_iter().chain(self.lookups.deadline());
        timers
            .into_iter()
            .chain(wanted)
            .chain(self.offers.deadline())
            .chain(self.next_admission())
            .fold(self.next_tick, Ord::min)
    }

    /// The next update for [its gateway](Update::gateway), or for all of them.
    pub fn poll_update(&mut self) -> Option<Update> {
        self.updates.pop_front()
    }

    /// The next push to send. Each must be answered with [`Self::handle_push_outcome`].
    pub fn poll_push(&mut self) -> Option<Push> {
        let push = self.sequencer.poll_push().inspect(|_| self.stats.pushes.in_flight += 1);
        push.or_else(|| self.sequencer.poll_push_check())
    }

    /// Takes the end of a try at a push.
    pub fn handle_push_outcome(&mut self, push: &Push, outcome: PushOutcome) {
        if !push.is_check() {
            self.stats.pushes.count(outcome);
        }
        self.sequencer.handle_push_outcome(self.now, push, outcome);
        self.drain_sequencer();
    }

    /// The next job to run.
    pub fn poll_job(&mut self) -> Option<Job> {
        self.jobs.pop_front()
    }

    /// Has a worker free something large.
    fn discard(&mut self, garbage: impl Send + 'static) {
        self.jobs.push_back(Job(Work::Discard(Box::new(garbage))));
    }

    fn drain_events(&mut self) -> Result<(), NodeError> {
        loop {
            self.drain_archive()?;
            let Some(event) = self.cluster.poll_event() else { break };
            self.handle_event(event)?;
            self.drain_sequencer();
        }
        self.release_lookups();
        Ok(())
    }

    fn handle_event(&mut self, event: Event) -> Result<(), NodeError> {
        match event {
            Event::Applied { shard: ShardId(shard), index, data } => {
                match &mut self.shards[usize::from(shard)].restore {
                    Some(restore) => restore.defer(index, data),
                    None => self.apply(shard, index, data)?,
                }
            }
            Event::Restore { shard, index, snapshot } => {
                self.begin_restore(shard.0, index, snapshot);
            }
            Event::Readable { shard, id } => self.lookups.note_readable(shard.0, id),
            Event::Leading(ShardId(shard)) if self.may_lead() => self.lead(shard),
            Event::Leading(ShardId(shard)) => self.shards[usize::from(shard)].role = Role::Resuming,
            Event::NotLeading(ShardId(shard)) => {
                tracing::info!(shard, "no longer leading");
                self.shards[usize::from(shard)].role = Role::Following;
                self.sequencer.resign(shard);
                self.name_coordinator(shard);
            }
            Event::LeaderChanged { shard: ShardId(shard), node } => {
                self.shards[usize::from(shard)].leader = node;
                self.name_coordinator(shard);
                if node.is_some_and(|node| node != self.cluster.id()) {
                    self.reroute(shard);
                }
            }
            Event::Received { from, bytes } | Event::Bulletin { from, bytes } => {
                self.receive(from, bytes);
            }
            Event::PeerChanged { node, live } => {
                tracing::info!(peer = node.0, live, "a peer's liveness changed");
                self.sequencer.note_outage(self.now, node.0.into());
                self.list_nodes();
                for shard in 0..self.settings.layout.shards() {
                    if live && self.shards[usize::from(shard)].leader == Some(node) {
                        self.reroute(shard);
                    }
                }
            }
            Event::SnapshotDamaged(ShardId(shard)) => self.replace_snapshot(shard),
            Event::SyncTimeChanged(time) => self.base_delay.set_sync_time(time),
            Event::NodesChanged => {
                self.announce_version();
                self.list_nodes();
            }
        }
        Ok(())
    }

    /// A leader reads the directory, which is in every shard.
    fn may_lead(&self) -> bool {
        self.knows_time() && !self.is_restoring()
    }

    fn lead(&mut self, shard: u16) {
        tracing::info!(shard, "leading");
        let state = &mut self.shards[usize::from(shard)];
        state.role = Role::Leading(Batches::default());
        state.traffic.window.restart();
        self.sequencer.set_mark(shard, self.cluster.cold_start_mark(ShardId(shard)));
        self.sequencer.lead(self.now, shard);
        self.note_cold_start(shard);
        self.drain_sequencer();
        // A restarted node serves only once the archive has logged its arrival. With the leader's
        // first entry ahead of that, the node can by then judge any cursor from before its restart.
        self.append(shard);
        self.name_coordinator(shard);
        self.reroute(shard);
    }

    /// Tells the archive who leads, but that this node does only once the whole log is applied.
    fn name_coordinator(&mut self, shard: u16) {
        let (state, me) = (&self.shards[usize::from(shard)], self.cluster.id());
        let leader = state.leader.filter(|node| *node != me || state.role.is_leading());
        self.archive.set_leader(hawser_archive::ShardId(shard), leader.map(archive_id));
    }

    fn receive(&mut self, from: NodeId, bytes: Bytes) {
        match Datagram::decode(bytes) {
            Ok(Datagram::Request(caller, sent_ms, request)) => {
                self.time_forwarding(sent_ms, &request);
                let origin = self.origin(from, caller);
                self.defer(Deferred { origin, request, stage: deferred::Stage::New });
            }
            Ok(Datagram::Notice(caller, notice)) => self.tell(caller, notice),
            Ok(Datagram::PresenceQuery { group, is_repeat }) => {
                let count = PRESENCE_QUERY_SAMPLE.div_ceil(self.settings.gateways);
                self.updates.push_back(Update::PresenceQuery {
                    asker: from.0.into(),
                    group,
                    count,
                    is_repeat,
                });
            }
            Ok(Datagram::SeatsDue(group, are_due)) => {
                self.updates.push_back(Update::SeatsDue(group, are_due));
            }
            Ok(Datagram::Present(group, callers)) => {
                let origins: Vec<_> =
                    callers.into_iter().map(|caller| self.origin(from, caller)).collect();
                self.sequencer.handle_present(self.now, group, &origins);
            }
            Ok(Datagram::Report(report)) => self.hear_relay(from, report),
            Ok(Datagram::Crowded(wait_ms)) => self.hear_crowded(from, wait_ms),
            Ok(Datagram::Edges(reports)) => {
                reports.into_iter().for_each(|(name, report)| self.hear_edge(from, name, report));
            }
            Ok(Datagram::Retain(retention)) => self.log_retention(retention),
            Ok(Datagram::Count(count)) => self.log_peers_count(count),
            Ok(Datagram::ChangeBlocks) => self.abort_change(),
            Ok(Datagram::WitnessedTime(time_ms)) => _ = self.catch_up_with(time_ms),
            Ok(Datagram::Space(space, condition)) => {
                self.archive.set_disk_space(archive_id(from), space);
                self.conditions.heard.insert(from, condition);
            }
            Ok(Datagram::Archive(bytes)) => {
                if let Err(error) = self.archive.handle_datagram(archive_id(from), bytes) {
                    tracing::warn!(peer = from.0, %error);
                }
            }
            Err(error) => tracing::warn!(peer = from.0, %error),
        }
    }

    fn tick(&mut self) {
        self.next_tick = self.now.instant + TICK;
        self.batch_timer.adapt(self.cluster.commit_delay(), self.gateway_lag);
        self.archive.set_log_delay(self.cluster.log_delay());
        for shard in 0..self.settings.layout.shards() {
            let state = &self.shards[usize::from(shard)];
            let applied = self.cluster.uncommitted_bytes(ShardId(shard)) == 0;
            if matches!(state.role, Role::Resuming) && applied && self.may_lead() {
                self.lead(shard);
            }
            self.hasten_snapshot(shard);
        }
        self.cluster.set_storage_slow(self.archive_jobs.any_is_overdue(self.now.instant));
        self.cluster.set_population(self.sequencer.enrolled_devices());
        self.review_traffic();
        self.review_undecided_cursors();
        self.forget_idle_transfers();
        self.reads.range_limit.forget_idle(self.now.instant);
        self.links.forget_idle(&self.cluster, self.now.instant);
        self.sign_node_count();
        self.log_awaited_restore();
        self.complete_changes();
        self.abort_blocking_changes();
        self.review_balance();
    }
}

fn archive_id(node: NodeId) -> hawser_archive::NodeId {
    hawser_archive::NodeId(node.0.into())
}
