//! The boundary between the cluster and the node, which run on different threads. It does no I/O.
//!
//! ```text
//! Consensus (owns the Cluster) ── Report: events, then a view ──▶ Handle (owned by the Node)
//!                              ◀── Commands, then progress ──────
//! ```
//!
//! The node's view is always somewhat old, so nothing that must be true *now* is decided by it:
//!
//! - A proposal names the [`Leadership`] for which it was gated, and is void in any other. That is the
//!   only refusal, so what a leadership appends is always a prefix of what the node proposed.
//! - A majority confirms the leadership here, before each batch of messages is logged.
//! - A change of the votes names the list of nodes that was judged safe.
//! - This half reads the clocks itself, so a slow node does not change the agreed time.
//!
//! Each half watches the other. A node that is far behind loses its shards and its devices, and one
//! that hears nothing from this half takes itself to be cut off.

mod exchange;
mod handle;
mod window;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use hawser_cluster::{Cluster, Event, Lane, NodeId, Round, ShardId, Stall};
use hawser_protocol::{Versions, stand_in};
pub use hawser_sequencer::Fence;
use hawser_sequencer::Now;

use self::exchange::{Command, Health, LinkView, Peers, ShardView, View};
pub use self::exchange::{Commands, Figures, Leadership, Merge, Report};
pub use self::handle::Handle;
pub(crate) use self::handle::LIGHT_DEVICES;
use self::window::Window;
pub use crate::clock::ClockWentBack;
use crate::clock::LocalClock;
use crate::latency::RecentWorst;
use crate::trusted_time::LEAPS_MAX_MS;

/// The clocks are read at least this often, however slow the heartbeat is.
const TICK: Duration = Duration::from_millis(250);
/// How long this half may be silent if every other relay stalls with it, so that devices have nowhere
/// better to go.
const INDISPENSABLE_TIMEOUT: Duration = Duration::from_secs(2);
/// How old the view's round trips and delays may be. They are measured by heartbeats.
const PEERS_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Default)]
struct Shard {
    /// How many `Leading` events it has had.
    leaderships: u64,
    /// Whether the last of those leaderships still takes proposals.
    is_open: bool,
    /// How many snapshots the node has handed over.
    snapshots: u64,
}

/// A cluster, and its end of the boundary.
///
/// # Calling contract
///
/// After giving the [cluster](Self::cluster_mut) any input, when the node has urgent commands, and
/// by the [`deadline`](Self::deadline) at the latest:
///
/// 1. call [`run`](Self::run);
/// 2. tell the gateways of any [alarm](Self::take_alarm);
/// 3. give the report to the [`Handle`];
/// 4. drain the cluster's frames and jobs, but leave its events alone.
pub struct Consensus {
    cluster: Cluster,
    clock: LocalClock,
    shards: Vec<Shard>,
    /// How many `NodesChanged` events there have been.
    node_lists: u64,
    /// The size of all the datagrams that the node has handed over, by lane.
    handed_bytes: BTreeMap<NodeId, [u64; 2]>,
    window: Window,
    /// For the next report.
    events: Vec<Event>,
    /// As of the last report.
    serial: u64,
    health: Health,
    peers: Option<(Instant, Arc<Peers>)>,
    alarm: Alarm,
    lag: RecentWorst,
    figures: Figures,
}

#[derive(Clone, Copy, PartialEq)]
enum Alarm {
    Off,
    Due,
    Given,
}

impl Consensus {
    /// Both ends of the boundary, for a cluster that has had no input.
    pub fn new(now: Now, cluster: Cluster) -> (Self, Handle) {
        let shards = Vec::from_iter(cluster.shards().map(|_| Shard::default()));
        let mut consensus = Self {
            cluster,
            clock: LocalClock::new(now.instant),
            window: Window::new(shards.len()),
            shards,
            node_lists: 0,
            handed_bytes: BTreeMap::new(),
            events: Vec::new(),
            serial: 0,
            health: Health::default(),
            peers: None,
            alarm: Alarm::Off,
            lag: RecentWorst::default(),
            figures: Figures::default(),
        };
        consensus.cluster.set_time_limit(None);
        consensus.pass_on_progress();
        let handle = Handle::new(consensus.cluster.id(), consensus.report(now));
        (consensus, handle)
    }

    /// The cluster itself.
    pub fn cluster(&self) -> &Cluster {
        &self.cluster
    }

    /// The same, for its driver and for an operator.
    pub fn cluster_mut(&mut self) -> &mut Cluster {
        &mut self.cluster
    }

    /// Carries out the node's commands, and reports what has happened since the last call.
    pub fn run(&mut self, now: Now, commands: Option<Commands>) -> Result<Report, ClockWentBack> {
        let now = Now { instant: self.clock.read(now), ..now };
        self.clock.check()?;
        let commands = commands.map(|Commands { commands, progress, urgent_since }| {
            self.lag.note(now.instant, now.instant - urgent_since.unwrap_or(now.instant));
            self.window.hear(progress, self.clock.awake());
            commands
        });
        let vote = self.clock.vote(self.window.progress.logged_ms);
        self.cluster.set_time_limit(self.window.progress.time_limit);
        // The logs may have followed a leap of this much that the clocks then took back.
        self.cluster.set_clock_behind(vote > Duration::from_millis(now.wall_ms + LEAPS_MAX_MS));
        self.cluster.handle_wall_clock(now.instant, vote);

        // Commands are judged by counts of events, and credit by their sizes.
        self.take_events();
        self.pass_on_progress();
        commands.into_iter().flatten().for_each(|command| self.obey(command));
        Ok(self.report(now))
    }

    /// When [`run`](Self::run) must next be called, the cluster's own timers apart.
    pub fn deadline(&self) -> Instant {
        self.clock.instant() + TICK
    }

    /// Whether the node has just been found stuck while others serve. It cannot tell its gateways
    /// so, and the caller must, before the node gets the report.
    pub fn take_alarm(&mut self) -> bool {
        let is_due = self.alarm == Alarm::Due;
        if is_due {
            self.alarm = Alarm::Given;
        }
        is_due
    }

    /// Begins a [round](Cluster::confirm_leadership) for a leadership, unless that has ended.
    pub fn confirm(&mut self, leadership: Leadership) -> Option<(ShardId, Round)> {
        let shard = leadership.shard;
        self.is_open(leadership).then(|| (shard, self.cluster.confirm_leadership(shard)))
    }

    fn is_open(&self, Leadership { shard, number }: Leadership) -> bool {
        let state = &self.shards[usize::from(shard.0)];
        state.leaderships == number && state.is_open
    }

    fn pass_on_progress(&mut self) {
        self.cluster.set_application_lag(self.window.lag(self.clock.awake()));
        self.cluster.set_application_pause(self.window.pause(self.clock.awake()));
        self.cluster.set_storage_slow(self.window.progress.is_storage_slow);
        self.cluster.set_throttled(self.window.progress.is_throttled);
        self.cluster.set_late(self.window.progress.is_late);
        self.cluster.set_request_wait(self.window.progress.request_wait);
        self.cluster.set_light(self.window.progress.is_light);
        for shard in self.cluster.shards() {
            self.cluster.set_delivery_credit(shard, self.window.credit(shard));
        }
    }

    fn versions(&self) -> Versions {
        Versions::up_to(self.cluster.newest_version()).following(self.cluster.version())
    }

    fn obey(&mut self, mut command: Command) {
        if let Command::Propose(_, bytes, _)
        | Command::Send(.., bytes)
        | Command::Announce(bytes)
        | Command::SaveSnapshot(.., bytes) = &mut command
        {
            *bytes = stand_in::encode(self.versions(), std::mem::take(bytes));
        }
        match command {
            Command::Propose(leadership, ..) if !self.is_open(leadership) => {}
            Command::Propose(Leadership { shard, .. }, entry, fence) => {
                self.propose(shard, entry, fence)
            }
            Command::Read(shard, id, urgency) => self.cluster.begin_read(shard, id, urgency),
            Command::Send(to, lane, bytes) => {
                self.handed_bytes.entry(to).or_default()[lane as usize] += bytes.len() as u64;
                let outcome = self.cluster.send(to, lane, bytes);
                self.figures.unsent_datagrams += u64::from(outcome.is_err());
            }
            Command::Announce(bytes) => self.cluster.announce(bytes),
            Command::SaveSnapshot(shard, index, snapshot) => {
                self.shards[usize::from(shard.0)].snapshots += 1;
                self.cluster.save_snapshot(shard, index, snapshot);
            }
            Command::CompleteChanges(seen) | Command::AbortChanges(seen)
                if seen != self.node_lists => {}
            Command::CompleteChanges(_) => self.cluster.complete_changes(),
            Command::AbortChanges(_) => self.cluster.abort_changes(),
        }
    }

    /// The handle has checked the entry's size, so a refusal means that `NotLeading` is on its way.
    fn propose(&mut self, shard: ShardId, entry: Bytes, fence: Fence) {
        let outcome = match fence {
            Fence::None => self.cluster.propose(shard, entry),
            Fence::Confirmation => self.cluster.propose_fenced(shard, entry),
        };
        if let Err(error) = outcome {
            tracing::info!(shard = shard.0, %error, "a proposal was not taken");
            self.shards[usize::from(shard.0)].is_open = false;
        }
    }

    fn take_events(&mut self) {
        while let Some(mut event) = self.cluster.poll_event() {
            if let Event::Applied { data: bytes, .. }
            | Event::Restore { snapshot: bytes, .. }
            | Event::Received { bytes, .. }
            | Event::Bulletin { bytes, .. } = &mut event
            {
                *bytes = stand_in::decode(self.versions(), std::mem::take(bytes));
            }
            match event {
                Event::Leading(shard) => {
                    let state = &mut self.shards[usize::from(shard.0)];
                    state.leaderships += 1;
                    state.is_open = true;
                }
                Event::NotLeading(shard) => self.shards[usize::from(shard.0)].is_open = false,
                Event::NodesChanged => self.node_lists += 1,
                _ => {}
            }
            if !matches!(
                event,
                Event::Applied { .. }
                    | Event::Received { .. }
                    | Event::Bulletin { .. }
                    | Event::Readable { .. }
            ) {
                self.peers = None;
            }
            match self.window.admit(&event, self.clock.awake()) {
                true => self.events.push(event),
                false => self.figures.dropped_datagrams += 1,
            }
        }
    }

    fn report(&mut self, now: Now) -> Report {
        self.take_events();
        let health = Health::of(&self.cluster, now.instant);
        let probes = self.window.needs_probe(self.clock.awake());
        let has_news = self.events.iter().any(|it| probes || !matches!(it, Event::Bulletin { .. }));
        let is_urgent = std::mem::replace(&mut self.health, health) != health || has_news;
        self.serial += 1;
        if is_urgent {
            self.window.note_urgent(self.serial, self.clock.awake());
        }
        self.review_alarm();
        let (events, urgent_since) =
            (std::mem::take(&mut self.events), is_urgent.then_some(now.instant));
        Report { events, view: self.view(now), urgent_since }
    }

    fn review_alarm(&mut self) {
        let has_hung = self.health.is_available && self.cluster.has_application_hung();
        if !has_hung && !self.cluster.is_application_stuck() {
            self.alarm = Alarm::Off;
        } else if self.alarm == Alarm::Off
            && (has_hung || matches!(self.health.stall, Some(Stall::Behind | Stall::CutOff)))
        {
            tracing::warn!("the node's thread is stuck, so its devices are sent elsewhere");
            self.alarm = Alarm::Due;
            self.figures.alarms += 1;
        }
    }

    fn view(&mut self, now: Now) -> View {
        let (cluster, versions) = (&self.cluster, self.versions());
        self.peers.take_if(|(at, _)| *at + PEERS_INTERVAL <= now.instant);
        let (_, peers) = self.peers.get_or_insert_with(|| (now.instant, Peers::of(cluster).into()));
        let shards = cluster.shards().zip(&self.shards).map(|(shard, state)| ShardView {
            saved_snapshots: (!cluster.is_saving_snapshot(shard)).then_some(state.snapshots),
            lacks_credit: self.window.credit(shard) == 0,
            is_stale: cluster.is_stale(shard),
        });
        let links = cluster.send_queues().map(|(node, queues)| {
            let handed = self.handed_bytes.get(&node).copied().unwrap_or_default();
            let link = |lane: usize| LinkView { queue: queues[lane], handed_bytes: handed[lane] };
            (node, Lane::ALL.map(|lane| link(lane as usize)))
        });
        View {
            serial: self.serial,
            at: now,
            health: self.health,
            hang_timeout: match cluster.is_dispensable() {
                true => cluster.hang_timeout().max(3 * TICK),
                false => cluster.hang_timeout().max(INDISPENSABLE_TIMEOUT),
            },
            wall_time: cluster.wall_time(),
            versions,
            shards: shards.collect(),
            links: links.collect(),
            peers: peers.clone(),
            figures: Figures { lag: self.lag.get(now.instant), ..self.figures },
        }
    }
}
