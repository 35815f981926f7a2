//! The node's end of the boundary.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use bytes::Bytes;
use hawser_cluster::{
    Event, Lane, MAX_ENTRY_BYTES, Node, NodeId, NodeState, ProposeError, SendError, SendQueue,
    ShardId, Stall, Urgency,
};
use hawser_protocol::Versions;
use hawser_sequencer::Now;

use super::exchange::{
    Command, Commands, Figures, Health, Leadership, Progress, Report, View, weight,
};
use hawser_protocol::limits::FRAME_BYTES;
use hawser_sequencer::Fence;

// The cluster knows nothing of groups. An entry holds the largest record or tree, and what comes with it.
const _: () = assert!(FRAME_BYTES + FRAME_BYTES / 8 <= MAX_ENTRY_BYTES);

/// A view that is older than this, by either of the machine's clocks, may predate a leap of time.
const TIME_TIMEOUT: Duration = Duration::from_secs(1);

/// One leader in each region can serve this many devices at their peak, several times over. It goes by
/// the population and not by the traffic, so that no surge has to wait for shards to move.
pub(crate) const LIGHT_DEVICES: usize = 100_000;

/// As of the events that have been polled.
#[derive(Clone, Default)]
struct Shard {
    leaderships: u64,
    /// `None` unless the last of those is still going on.
    uncommitted_bytes: Option<usize>,
    applied_bytes: u64,
    snapshots: u64,
}

/// A cluster, as the node that runs on another thread sees it.
///
/// Each method stands for the [`Cluster`](hawser_cluster::Cluster)'s of that name. Questions are
/// answered from the view that followed the last event in the queue, and the rest become [`Commands`].
pub struct Handle {
    id: NodeId,
    events: VecDeque<Event>,
    view: View,
    /// When the oldest report that is not finished with was made.
    reported_at: Option<Instant>,
    /// The last view's serial, and when it was first seen on the node's waking clock.
    heard: (u64, Duration),
    /// Whether the node has run for so long without a report that its peers have given it up.
    has_hung: bool,
    shards: Vec<Shard>,
    node_lists: u64,
    handed_bytes: BTreeMap<NodeId, [u64; 2]>,
    commands: Vec<Command>,
    progress: Progress,
    /// Whether the cluster is waiting for something in `progress`.
    has_news: bool,
}

impl Handle {
    pub(super) fn new(id: NodeId, Report { events, view, .. }: Report) -> Self {
        Self {
            id,
            events: events.into(),
            reported_at: None,
            heard: Default::default(),
            has_hung: false,
            shards: vec![Shard::default(); view.shards.len()],
            node_lists: 0,
            handed_bytes: BTreeMap::new(),
            commands: Vec::new(),
            progress: Progress::new(view.shards.len()),
            has_news: true,
            view,
        }
    }

    /// Takes the next report. None may be left out.
    pub fn handle_report(&mut self, Report { events, view, urgent_since }: Report) {
        self.events.extend(events);
        (self.view, self.reported_at) = (view, self.reported_at.or(urgent_since));
    }

    /// When the oldest of the events since the last [`take_commands`](Self::take_commands) happened.
    pub fn reported_at(&self) -> Option<Instant> {
        self.reported_at
    }

    /// What to give the other half at the end of every round.
    pub fn take_commands(&mut self, now: Instant) -> Commands {
        if self.events.is_empty() {
            (self.progress.serial, self.reported_at) = (self.view.serial, None);
        }
        let commands = std::mem::take(&mut self.commands);
        let is_urgent = std::mem::take(&mut self.has_news) || !commands.is_empty();
        Commands {
            commands,
            progress: self.progress.clone(),
            urgent_since: is_urgent.then_some(now),
        }
    }

    /// Stops believing what the view is too old to show. `awake` leaves out the process's pauses.
    pub(crate) fn handle_time(&mut self, now: Now, awake: Duration) {
        let View { serial, at, health, hang_timeout, .. } = &mut self.view;
        let wall_step = Duration::from_millis(now.wall_ms.abs_diff(at.wall_ms));
        health.time_may_leap |= wall_step.max(now.instant - at.instant) > TIME_TIMEOUT;
        if self.heard.0 != *serial {
            self.heard = (*serial, awake);
        }
        self.has_hung = awake > self.heard.1 + *hang_timeout;
        if self.has_hung {
            *health =
                Health { stall: Some(Stall::CutOff), time_may_leap: true, ..Health::default() };
        }
    }

    /// Whether the other half has stopped, in which case the node counts as cut off.
    pub(crate) fn has_hung(&self) -> bool {
        self.has_hung
    }

    /// Gives the latest time in any log, which shows whether this machine's clock is wrong.
    pub(crate) fn set_logged_ms(&mut self, logged_ms: u64) {
        self.progress.logged_ms = logged_ms;
    }

    /// See [`Cluster::set_time_limit`](hawser_cluster::Cluster::set_time_limit).
    pub(crate) fn set_time_limit(&mut self, limit: Option<Duration>) {
        self.progress.time_limit = limit;
    }

    /// Whether [`poll_event`](Self::poll_event) has any.
    pub fn has_events(&self) -> bool {
        !self.events.is_empty()
    }

    /// The next thing that the node must act on.
    pub fn poll_event(&mut self) -> Option<Event> {
        let event = self.events.pop_front()?;
        match &event {
            Event::Applied { shard, data, .. } => {
                let state = &mut self.shards[usize::from(shard.0)];
                state.applied_bytes += data.len() as u64;
                state.uncommitted_bytes = state.uncommitted_bytes.map(|it| it - data.len());
                self.make_room(*shard, data);
            }
            Event::Restore { shard, snapshot, .. } => self.make_room(*shard, snapshot),
            Event::Received { from, bytes } | Event::Bulletin { from, bytes }
                if *from != self.id =>
            {
                self.progress.datagram_bytes += weight(bytes);
            }
            Event::Leading(shard) => {
                let state = &mut self.shards[usize::from(shard.0)];
                (state.leaderships, state.uncommitted_bytes) = (state.leaderships + 1, Some(0));
            }
            Event::NotLeading(shard) => self.shards[usize::from(shard.0)].uncommitted_bytes = None,
            Event::NodesChanged => self.node_lists += 1,
            _ => {}
        }
        Some(event)
    }

    fn make_room(&mut self, shard: ShardId, contents: &Bytes) {
        self.progress.log_bytes += weight(contents);
        self.has_news |= self.view.shards[usize::from(shard.0)].lacks_credit;
    }

    /// Has an entry appended, unless the leadership has ended by then. Of those that one leadership
    /// proposes, the log gets a prefix.
    pub fn propose(&mut self, shard: ShardId, entry: Bytes) -> Result<(), ProposeError> {
        self.propose_fenced(shard, entry, Fence::None)
    }

    /// The same, once its fence allows.
    pub fn propose_fenced(
        &mut self,
        shard: ShardId,
        entry: Bytes,
        fence: Fence,
    ) -> Result<(), ProposeError> {
        let leadership = self.leadership(shard).ok_or(ProposeError::NotLeading)?;
        let uncommitted_bytes = match entry.len() {
            0 => return Err(ProposeError::Empty),
            bytes @ 1..=MAX_ENTRY_BYTES => self.uncommitted_bytes(shard) + bytes,
            _ => return Err(ProposeError::TooLarge),
        };
        self.shards[usize::from(shard.0)].uncommitted_bytes = Some(uncommitted_bytes);
        self.commands.push(Command::Propose(leadership, entry, fence));
        Ok(())
    }

    /// The leadership whose `Leading` has been polled, and whose `NotLeading` has not.
    pub fn leadership(&self, shard: ShardId) -> Option<Leadership> {
        let state = &self.shards[usize::from(shard.0)];
        state.uncommitted_bytes.map(|_| Leadership { shard, number: state.leaderships })
    }

    /// The size of that leadership's proposals that have not been polled as applied, wherever they are.
    pub fn uncommitted_bytes(&self, shard: ShardId) -> usize {
        self.shards[usize::from(shard.0)].uncommitted_bytes.unwrap_or(0)
    }

    /// Begins a linearizable read.
    pub fn begin_read(&mut self, shard: ShardId, id: u64, urgency: Urgency) {
        self.commands.push(Command::Read(shard, id, urgency));
    }

    /// Says how many bytes of a shard's entries the node can take beyond those that it has polled.
    pub fn set_delivery_credit(&mut self, shard: ShardId, bytes: usize) {
        let shard = usize::from(shard.0);
        let limit = self.shards[shard].applied_bytes.saturating_add(bytes as u64);
        let earlier = std::mem::replace(&mut self.progress.delivery_limits[shard], limit);
        self.has_news |= self.view.shards[shard].lacks_credit && limit > earlier;
    }

    /// Saves the node's state as of `index`, which it has applied.
    pub fn save_snapshot(&mut self, shard: ShardId, index: u64, snapshot: Bytes) {
        self.shards[usize::from(shard.0)].snapshots += 1;
        self.commands.push(Command::SaveSnapshot(shard, index, snapshot));
    }

    /// Whether a snapshot is on its way to the disk.
    pub fn is_saving_snapshot(&self, ShardId(shard): ShardId) -> bool {
        let snapshots = self.shards[usize::from(shard)].snapshots;
        self.view.shards[usize::from(shard)].saved_snapshots != Some(snapshots)
    }

    /// Sends a datagram to a node, which may be this one.
    pub fn send(&mut self, to: NodeId, lane: Lane, bytes: Bytes) -> Result<(), SendError> {
        if to == self.id {
            self.events.push_back(Event::Received { from: to, bytes });
            return Ok(());
        }
        self.send_queue(to, lane).check(bytes.len())?;
        self.handed_bytes.entry(to).or_default()[lane as usize] += bytes.len() as u64;
        self.commands.push(Command::Send(to, lane, bytes));
        Ok(())
    }

    /// Tells every live peer a few bytes, within a heartbeat and with no frames of their own.
    pub fn announce(&mut self, bulletin: Bytes) {
        self.commands.push(Command::Announce(bulletin));
    }

    /// A link's queue, with the datagrams that are on their way to it.
    fn send_queue(&self, to: NodeId, lane: Lane) -> SendQueue {
        let Ok(at) = self.view.links.binary_search_by_key(&to, |(node, _)| *node) else {
            return SendQueue::default();
        };
        let mut link = self.view.links[at].1[lane as usize];
        let coming =
            self.handed_bytes.get(&to).map_or(0, |it| it[lane as usize]) - link.handed_bytes;
        link.queue.queued_bytes += coming as usize;
        link.queue.offered_bytes += coming;
        link.queue
    }

    /// How much is waiting to be sent to a peer on a lane.
    pub fn queued_bytes(&self, to: NodeId, lane: Lane) -> usize {
        self.send_queue(to, lane).queued_bytes
    }

    /// How much has ever been queued there.
    pub fn offered_bytes(&self, to: NodeId, lane: Lane) -> u64 {
        self.send_queue(to, lane).offered_bytes
    }

    /// Says whether the node's own work on the disk is overdue.
    pub fn set_storage_slow(&mut self, is_slow: bool) {
        self.progress.is_storage_slow = is_slow;
    }

    /// See [`hawser_cluster::Cluster::set_throttled`].
    pub fn set_throttled(&mut self, is_throttled: bool) {
        self.progress.is_throttled = is_throttled;
    }

    /// See [`hawser_cluster::Cluster::set_request_wait`].
    pub fn set_request_wait(&mut self, wait: Duration) {
        self.progress.request_wait = wait;
    }

    /// See [`hawser_cluster::Cluster::set_late`].
    pub fn set_late(&mut self, is_late: bool) {
        self.progress.is_late = is_late;
    }

    /// Says how many devices are enrolled. A federation that has once had many is not [light] again in
    /// this process, so that shards do not move to and fro.
    ///
    /// [light]: hawser_cluster::Cluster::set_light
    pub fn set_population(&mut self, devices: usize) {
        self.progress.is_light &= devices < LIGHT_DEVICES;
    }

    /// Changes the votes, unless the list of nodes has changed since the events that were polled.
    pub fn complete_changes(&mut self) {
        self.commands.push(Command::CompleteChanges(self.node_lists));
    }

    /// Calls off the joining and leaving, on the same condition.
    pub fn abort_changes(&mut self) {
        self.commands.push(Command::AbortChanges(self.node_lists));
    }

    /// What this program can read, and the cluster's version, which decides what it may write.
    pub fn versions(&self) -> Versions {
        self.view.versions
    }

    /// What the other half has counted.
    pub fn figures(&self) -> Figures {
        self.view.figures
    }
}

#[expect(missing_docs, reason = "`Cluster` explains each")]
impl Handle {
    pub fn id(&self) -> NodeId {
        self.id
    }

    pub fn members(&self) -> impl Iterator<Item = &Node> {
        self.view.peers.members.values().map(|member| &member.node)
    }

    /// `None` for a node that is not a member, even if it once was.
    pub fn standing(&self, node: NodeId) -> Option<NodeState> {
        self.view.peers.members.get(&node)?.standing
    }

    /// Only members count.
    pub fn is_live(&self, node: NodeId) -> bool {
        self.view.peers.members.get(&node).is_some_and(|member| member.is_live)
    }

    pub fn round_trip_to(&self, node: NodeId) -> Option<Duration> {
        self.view.peers.members.get(&node)?.round_trip
    }

    pub fn distance_to(&self, node: NodeId) -> Option<Duration> {
        self.view.peers.members.get(&node)?.distance
    }

    /// What the archive paces history by. A node that is in every quorum is never behind the commits,
    /// so their own delay counts too.
    pub fn log_delay(&self) -> hawser_archive::LogDelay {
        hawser_archive::LogDelay {
            farthest: self.view.peers.farthest,
            link: self.view.peers.link_delay,
            lateness: self.commit_delay().max(self.log_lag()),
        }
    }

    pub fn log_lag(&self) -> Duration {
        self.view.peers.log_lag
    }

    /// See [`hawser_cluster::Cluster::starvation`].
    pub fn starvation(&self) -> Duration {
        self.view.peers.starvation
    }

    pub fn leader(&self, shard: ShardId) -> Option<NodeId> {
        self.view.peers.leaders[usize::from(shard.0)]
    }

    /// See [`Cluster::cold_start_mark`](hawser_cluster::Cluster::cold_start_mark).
    pub fn cold_start_mark(&self, shard: ShardId) -> u64 {
        self.view.peers.marks[usize::from(shard.0)]
    }

    /// Its time, and its [hold](hawser_cluster::Cluster::cold_start_hold).
    pub fn last_cold_start(&self, shard: ShardId) -> (Duration, Duration) {
        self.view.peers.cold_starts[usize::from(shard.0)]
    }

    pub fn restart_nonce(&self) -> u64 {
        self.view.peers.restart_nonce
    }

    pub fn list_term(&self) -> Option<std::ops::Range<Duration>> {
        self.view.peers.list_term.clone()
    }

    pub fn round_trip(&self) -> Duration {
        self.view.peers.round_trip
    }

    pub fn commit_delay(&self) -> Duration {
        self.view.peers.commit_delay
    }

    pub fn egress_delay(&self) -> Duration {
        self.view.peers.egress_delay
    }

    /// See [`hawser_cluster::Cluster::regional_delay`].
    pub fn regional_delay(&self) -> Duration {
        self.view.peers.regional_delay
    }

    pub fn wall_time(&self) -> Duration {
        self.view.wall_time
    }

    pub fn knows_time(&self) -> bool {
        self.view.health.knows_time
    }

    pub fn clock_lag(&self) -> Duration {
        self.view.health.clock_lag
    }

    pub fn clocks_agree(&self) -> bool {
        self.view.health.clocks_agree
    }

    pub fn time_may_leap(&self) -> bool {
        self.view.health.time_may_leap
    }

    pub fn serving(&self) -> bool {
        self.view.health.serving
    }

    pub fn is_available(&self) -> bool {
        self.view.health.is_available
    }

    pub fn is_current(&self) -> bool {
        self.view.health.is_current
    }

    pub fn is_nearly_current(&self) -> bool {
        self.view.health.is_nearly_current
    }

    pub fn is_stale(&self, shard: ShardId) -> bool {
        self.view.shards[usize::from(shard.0)].is_stale
    }

    pub fn is_disk_full(&self) -> bool {
        self.view.health.is_disk_full
    }

    pub fn stall(&self) -> Option<Stall> {
        self.view.health.stall
    }
}
