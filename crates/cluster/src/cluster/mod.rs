//! One node's part in the cluster, without I/O.
//!
//! This file is the application's side of it. `io` is the driver's side, and `beat` is what the
//! node does by itself on each heartbeat.

mod beat;
mod introductions;
mod io;
mod resuming;
mod shards;
mod stall;
mod upgrade;

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use bytes::Bytes;

use self::introductions::Introductions;
use self::shards::Shards;
pub use self::stall::Stall;
pub(crate) use self::upgrade::{Incompatible, check_reads};
use crate::adaptive_timeout::AdaptiveTimeout;
use crate::clock::Clock;
use crate::config::{Config, ConfigError};
use crate::context::Context;
use crate::event::Event;
use crate::ids::{NodeId, ReplicaId, ShardId};
use crate::lane::{Lane, MAX_DATAGRAM_BYTES, SendError, SendQueue};
use crate::node_list::{Change, ChangeError, Node, NodeList, NodeState};
use crate::recovered::{Recovered, StoredShard};
use crate::replica::{ProposeError, Replica, Round};
use crate::restart_marker::Tenure;
use crate::status::{NodeStatus, Status};
use crate::storage::DiskError;
use crate::traffic::{PeerTraffic, TrafficMeter};
use crate::urgency::Urgency;
use crate::wire::Item;

/// Among many peers, a busy log lane's datagrams wait up to this long for another frame to ride on.
/// See journal/decisions/regions-forward-the-log.md.
const DATAGRAM_GAP: Duration = Duration::from_millis(10);

/// One node's replicas of every shard, and its links to its peers.
///
/// Input goes in through `handle_*`, [`propose`](Self::propose), [`send`](Self::send) and
/// [`save_snapshot`](Self::save_snapshot). After any of them, drain
/// [`poll_event`](Self::poll_event), [`poll_job`](Self::poll_job) and
/// [`poll_frame`](Self::poll_frame), and wake at [`poll_timeout`](Self::poll_timeout).
/// [`Driver`](crate::Driver) does all of that but the events and the wall clock.
///
/// Given the same seed and inputs, the outputs are the same. Methods that take a [`ShardId`] panic
/// if there is no such shard.
pub struct Cluster {
    context: Context,
    shards: Shards,
    /// Whether this node would be serving, if it were meant to.
    current: bool,
    /// When it last ceased to be so, unless it is again.
    stalled_since: Option<Instant>,
    /// The last heartbeat at which most live peers were no better off than a stalled node.
    others_stalled_at: Instant,
    adaptive_timeout: AdaptiveTimeout,
    traffic: TrafficMeter,
    round_trip: Duration,
    next_beat: Instant,
    next_write: Instant,
    /// When the one write in flight began, on the context's waking clock.
    writing_since: Option<Duration>,
    /// Since when a snapshot has waited for the disk with no answer, on the same clock, and how
    /// many bytes the log has taken meanwhile.
    saving_since: Option<(Duration, usize)>,
    /// Links found to have a frame due, and not yet served.
    due: VecDeque<(NodeId, Lane)>,
    /// Whether anything has happened that may let a shard fetch more.
    may_fetch: bool,
    /// As its last node heartbeats said.
    is_catching_up: bool,
    /// The nodes to keep links with.
    links: Vec<Node>,
    introductions: Introductions,
    tenure: Tenure,
    clock: Clock,
    /// Its replicas' ids when it took the oldest death that still waits. A cold start changes one.
    ids_at_death: Vec<ReplicaId>,
}

/// Bytes to send to a peer, whole or not at all.
#[derive(Clone, Debug)]
pub struct Frame {
    /// The peer to send it to.
    pub to: NodeId,
    /// The connection to send it on.
    pub lane: Lane,
    /// What to give to that peer's [`Cluster::handle_frame`].
    pub bytes: Bytes,
}

/// Why a node cannot start.
#[derive(Debug, thiserror::Error)]
pub enum StartError {
    /// The configuration makes no sense.
    #[error(transparent)]
    Config(#[from] ConfigError),
    /// The log cannot be read.
    #[error(transparent)]
    Disk(#[from] DiskError),
}

impl Cluster {
    /// Starts a node from what its disk holds. `seed` must differ on every start.
    pub fn new(
        config: Config,
        mut recovered: Recovered,
        seed: u64,
        now: Instant,
    ) -> Result<Self, StartError> {
        config.validate()?;
        let ids = (0..config.homes.len() as u16).map(ShardId);
        let mut context = Context::new(config, seed, now);
        let fresh = Tenure { id: context.stamp() as u32 | 1, writes: 0 };
        let tenure = if recovered.votes.tenure.id == 0 { fresh } else { recovered.votes.tenure };
        let shards = ids.map(|id| {
            let stored = recovered.shards.remove(&id).unwrap_or_else(StoredShard::empty);
            let former = recovered.votes.ids.get(usize::from(id.0)).copied();
            let promise = recovered.promises.get(usize::from(id.0)).copied();
            Replica::recover(id, stored, former, promise, &mut context)
        });
        let mut cluster = Self {
            shards: shards.collect(),
            adaptive_timeout: AdaptiveTimeout::new(context.config.timing.election_timeout),
            traffic: TrafficMeter::default(),
            round_trip: Duration::ZERO,
            context,
            current: false,
            stalled_since: None,
            others_stalled_at: now,
            next_beat: now,
            next_write: now,
            writing_since: None,
            saving_since: None,
            due: VecDeque::new(),
            may_fetch: false,
            is_catching_up: false,
            links: Vec::new(),
            introductions: Introductions::default(),
            tenure,
            clock: Clock::default(),
            ids_at_death: Vec::new(),
        };
        cluster.choose_links();
        for (node, tenure) in recovered.votes.heard {
            cluster.context.peers.entry(node).and_modify(|peer| peer.rewind.tenure = tenure);
        }
        Ok(cluster)
    }

    /// The next thing that the application must act on.
    pub fn poll_event(&mut self) -> Option<Event> {
        if self.context.events.is_empty() {
            self.advance();
        }
        let event = self.context.events.pop_front()?;
        if let Event::Leading(shard) = event {
            self.shards[usize::from(shard.0)].leading_was_polled();
        }
        Some(event)
    }

    /// Proposes an entry to a shard that this node leads, and returns its index.
    ///
    /// The log gets a prefix of what is proposed, in order. With an even number of voters each entry
    /// first waits a round trip, for a quorum to confirm it.
    ///
    /// Leadership can end before its [`Event::NotLeading`] has been polled. This then fails, and
    /// goes on failing until the next [`Event::Leading`] has been polled.
    pub fn propose(&mut self, shard: ShardId, data: Bytes) -> Result<u64, ProposeError> {
        self.shards[usize::from(shard.0)].propose(data, false, &mut self.context)
    }

    /// The same, but the entry always waits for a quorum. So if any log gets it, it is older than the
    /// election of any successor.
    pub fn propose_fenced(&mut self, shard: ShardId, data: Bytes) -> Result<u64, ProposeError> {
        self.shards[usize::from(shard.0)].propose(data, true, &mut self.context)
    }

    /// Begins to ask a shard's voters whether this node still leads it, which takes a round trip.
    pub fn confirm_leadership(&mut self, shard: ShardId) -> Round {
        self.shards[usize::from(shard.0)].begin_round(&mut self.context)
    }

    /// Whether a quorum has answered that round, so that no successor had been elected when it began.
    pub fn is_confirmed(&self, shard: ShardId, round: Round) -> bool {
        self.shards[usize::from(shard.0)].is_confirmed(round)
    }

    /// Begins a linearizable read, which ends in [`Event::Readable`]. No earlier read of this node's
    /// may have had this id, even in another process.
    pub fn begin_read(&mut self, shard: ShardId, id: u64, urgency: Urgency) {
        self.shards[usize::from(shard.0)].begin_read(id, urgency, &mut self.context);
    }

    /// Says how many more bytes of a shard's entries the application can take, in place of any
    /// earlier figure. At first there is no limit. The rest wait in the log, and the node goes on
    /// voting, but falls behind as far as serving goes.
    pub fn set_delivery_credit(&mut self, shard: ShardId, bytes: usize) {
        self.shards.set_delivery_credit(shard.0.into(), bytes);
    }

    /// The size of this node's proposals that have not been applied yet, for backpressure.
    pub fn uncommitted_bytes(&self, shard: ShardId) -> usize {
        self.shards[usize::from(shard.0)].uncommitted_bytes()
    }

    /// Saves the application's state as of `index`, which it has applied. Once that is durable,
    /// and [`Timing::trim_delay`](crate::Timing::trim_delay) later, the log up to there is dropped.
    ///
    /// Each node saves its own snapshots. One no newer than the last is ignored.
    pub fn save_snapshot(&mut self, shard: ShardId, index: u64, snapshot: Bytes) {
        self.shards[usize::from(shard.0)].save_snapshot(index, snapshot, &mut self.context);
    }

    /// Whether a snapshot is waiting for the disk. Another would wait behind it, in memory, and so
    /// would the deletion of old ones.
    pub fn is_saving_snapshot(&self, shard: ShardId) -> bool {
        self.shards[usize::from(shard.0)].is_saving_snapshot()
    }

    /// Sends a datagram to a node, which may be this one. Datagrams on one lane arrive in order and
    /// at most once, but any may be lost when a link breaks.
    pub fn send(&mut self, to: NodeId, lane: Lane, bytes: Bytes) -> Result<(), SendError> {
        if bytes.len() > MAX_DATAGRAM_BYTES {
            return Err(SendError::TooLarge);
        }
        if to == self.id() {
            self.context.events.push_back(Event::Received { from: to, bytes });
            return Ok(());
        }
        let is_gathered = lane == Lane::Log && self.context.has_many_peers();
        let gap = if is_gathered { DATAGRAM_GAP } else { Duration::ZERO };
        let peer = self.context.peers.get_mut(&to).filter(|_| lane != Lane::Direct);
        peer.ok_or(SendError::Unreachable)?.outbox(lane).offer_datagram(
            bytes,
            self.context.now,
            gap,
        )
    }

    /// Tells every live peer a few bytes, on the next frame that goes to it anyway, and so within a
    /// heartbeat. Bulletins keep their order, may overtake datagrams, and are lost as those are.
    pub fn announce(&mut self, bulletin: Bytes) {
        let item = Item::Bulletin(bulletin);
        let live = self.context.peers.values_mut().filter(|peer| peer.live);
        live.for_each(|peer| peer.outbox(Lane::Log).push_express(&item));
    }

    /// How much is waiting to be sent to a peer on a lane, for pacing bulk transfers.
    pub fn queued_bytes(&self, to: NodeId, lane: Lane) -> usize {
        self.context.peers.get(&to).map_or(0, |peer| peer.queued_bytes(lane))
    }

    /// How much has ever been queued there. The [last of it](Self::queued_bytes) is still waiting.
    pub fn offered_bytes(&self, to: NodeId, lane: Lane) -> u64 {
        self.context.peers.get(&to).map_or(0, |peer| peer.offered_bytes(lane))
    }

    /// Both of those for every peer, in order of id, and by lane.
    pub fn send_queues(&self) -> impl Iterator<Item = (NodeId, [SendQueue; 2])> {
        self.context.peers.iter().map(|(node, peer)| (*node, peer.send_queues()))
    }

    /// How long what this node sends waits on its way out, as its peers measure it. From
    /// [`CROWDED`](crate::CROWDED) up the bulk lanes are paced, and the application should send less.
    pub fn egress_delay(&self) -> Duration {
        self.context.egress.delay()
    }

    /// Whether it has lately been that crowded.
    pub fn is_egress_paced(&self, now: Instant) -> bool {
        self.context.egress.is_paced(now)
    }

    /// What this node has sent to its peers since it started.
    pub fn peer_traffic(&self) -> PeerTraffic {
        self.traffic.totals
    }

    /// Tells the cluster this machine's time since the Unix epoch. Call it on every wake-up.
    pub fn handle_wall_clock(&mut self, now: Instant, since_epoch: Duration) {
        if self.clock.read(now, since_epoch) {
            self.review_clocks(now);
        }
    }

    /// The agreed time since the Unix epoch: the latest that a majority of all voters' clocks have
    /// shown at one moment. It steps back if they do, and stands still while there is no such
    /// majority. It is zero until the node first [knows the time](Self::knows_time).
    pub fn wall_time(&self) -> Duration {
        self.clock.time()
    }

    /// Has the list of nodes and cold starts dated no later than this, whatever the clocks show. With
    /// `None` the application cannot tell yet, and the list keeps its date. By default there is no limit.
    pub fn set_time_limit(&mut self, limit: Option<Duration>) {
        self.context.expiry.limit = limit;
    }

    /// Whether a majority's clocks have lately confirmed [`wall_time`](Self::wall_time).
    pub fn knows_time(&self) -> bool {
        self.clock.confirmed
    }

    /// Whether a majority's clocks are near [`wall_time`](Self::wall_time). If not, it may be far
    /// behind: with a bare majority alive, the slowest clock wins.
    pub fn clocks_agree(&self) -> bool {
        self.clock.close
    }

    /// How far [`wall_time`](Self::wall_time) is behind the fastest clock, if no majority
    /// [agree](Self::clocks_agree) on it. It is in whole minutes, so that it seldom changes.
    pub fn clock_lag(&self) -> Duration {
        let is_doubted = self.clock.confirmed && !self.clock.close;
        Duration::from_secs(if is_doubted { self.clock.lag.as_secs() / 60 * 60 } else { 0 })
    }

    /// Whether [`wall_time`](Self::wall_time) may be about to leap, as agreeing takes a moment.
    pub fn time_may_leap(&self, now: Instant) -> bool {
        self.clock.may_leap(now)
    }

    /// Says whether the application's own work on the disk is overdue. As with a slow log, the node
    /// then hands over what it leads, unless most others are no better off.
    pub fn set_storage_slow(&mut self, slow: bool) {
        self.context.storage_is_slow = slow;
    }

    /// Says whether the application is holding proposals back until earlier ones have committed. While
    /// it is, and this node's link is full, an entry that waits for a quorum takes two round trips.
    pub fn set_throttled(&mut self, is_throttled: bool) {
        self.context.is_throttled = is_throttled;
    }

    /// Says whether the application is far later with its own work than other nodes' are. The node
    /// keeps the shards that it has, but is the last to be given any.
    pub fn set_late(&mut self, is_late: bool) {
        self.context.slowness.is_late = is_late;
    }

    /// Says how long requests wait for the application. If that stays long, the node shares out its
    /// shards among neighbours that lead fewer.
    pub fn set_request_wait(&mut self, wait: Duration) {
        self.context.slowness.request_wait = wait;
    }

    /// Says whether one node could lead all of a region's shards. If every node of over twelve says so,
    /// one does, unless `nodes_per_leader` is 1. That saves most frames. Shards move when this changes.
    pub fn set_light(&mut self, is_light: bool) {
        self.context.gathering.is_light = is_light;
    }

    /// For an application on another thread: says how long the oldest event that it has not acted on
    /// has waited. After two election timeouts the node hands over what it leads, unless most others
    /// are no better off.
    pub fn set_application_lag(&mut self, lag: Duration) {
        self.context.application_lag = lag;
    }

    /// Says for how much of that lag it has acted on no event at all. The node hands over after one
    /// election timeout of that, as it would be replaced if all of it had paused.
    pub fn set_application_pause(&mut self, pause: Duration) {
        self.context.application_pause = pause;
    }

    /// Whether this node is caught up, votes in every shard, and is in touch with a
    /// majority. It must also be active, unless it hears of no active node that is caught up.
    ///
    /// It turns false about a second after the node is cut off from a majority or from a leader, in
    /// either direction, but stays true through an ordinary election.
    pub fn serving(&self) -> bool {
        self.context.serving
    }

    /// Whether it is able to serve. Draining and leaving are only advice to go elsewhere, so they do
    /// not count against this.
    pub fn is_available(&self) -> bool {
        self.is_current() && !self.context.leaving && self.context.node_list.votes(self.id())
    }

    /// Whether it would be serving, were it active and not handing over.
    pub fn is_current(&self) -> bool {
        self.current && self.context.failure.is_none()
    }

    /// Whether this node has for seconds been much slower than its neighbours, at passing the logs on
    /// or at applying them. It then hands over what it leads.
    pub fn is_slow(&self) -> bool {
        self.context.slowness.is_slow()
    }

    /// Whether this node has a committed entry of every shard, so that none is left to be founded.
    pub fn is_founded(&self) -> bool {
        self.shards.iter().all(Replica::is_founded)
    }

    /// This node's id.
    pub fn id(&self) -> NodeId {
        self.context.config.id
    }

    /// Every shard, in order.
    pub fn shards(&self) -> impl Iterator<Item = ShardId> + use<> {
        (0..self.shards.len() as u16).map(ShardId)
    }

    /// The node that leads a shard, if one is known.
    pub fn leader(&self, shard: ShardId) -> Option<NodeId> {
        self.shards[usize::from(shard.0)].leader()
    }

    /// Whether a node is this one, or is in touch with it both ways.
    pub fn is_live(&self, node: NodeId) -> bool {
        self.context.is_live(node)
    }

    /// The cluster's members, in order of id: the nodes that are neither removed nor dead.
    pub fn members(&self) -> impl Iterator<Item = &Node> {
        self.context.node_list.members()
    }

    /// What the operator has made of a node, if the cluster has ever had it.
    pub fn standing(&self, node: NodeId) -> Option<NodeState> {
        self.context.node_list.standing(node)
    }

    /// The node with this uid, if it is or was a member, or if the configuration lists it.
    pub fn find_node(&self, uid: u64) -> Option<&Node> {
        self.context.known_nodes().find(|node| node.uid == uid)
    }

    /// Asks for changes to the list of nodes, all in one version, and says whether they are on record.
    ///
    /// This is a compare-and-set: `since` is the version that the operator read, and the request is
    /// refused once a later one has touched any of its nodes otherwise. Until then, or until it is
    /// recorded, this node goes on passing it to the leader. Repeat the call to learn the outcome.
    pub fn request_changes(
        &mut self,
        since: u64,
        changes: Vec<Change>,
    ) -> Result<bool, ChangeError> {
        if self.declared_dead().is_empty() {
            self.ids_at_death = self.shards.iter().map(Replica::id).collect();
        }
        self.context.request(since, changes)
    }

    /// How long the list's changes would [wait](Status::completion_delay) if these were made too.
    pub fn completion_delay_after(&self, changes: &[Change]) -> Result<Duration, ChangeError> {
        let (expiry, mut next) = (&self.context.expiry, self.context.node_list.successor());
        changes.iter().try_for_each(|change| next.apply(change))?;
        expiry.review_cap(&mut next);
        Ok(expiry.completion_delay(&next))
    }

    /// The nodes that this one has been told are dead, though the list does not show it yet.
    pub fn declared_dead(&self) -> Vec<NodeId> {
        self.context.declared_dead()
    }

    /// When it last learned of a new standing or new addresses, for each node of which it has since it started.
    pub fn changed_at(&self) -> BTreeMap<NodeId, Instant> {
        self.context.changed_at.clone()
    }

    /// [Requests](Self::request_changes) one change to the list as this node has it, unless that
    /// shows the change already.
    pub fn change_nodes(&mut self, change: Change) -> Result<(), ChangeError> {
        if self.shows(&change)? {
            self.context.drop_requests_about(change.subject());
            return Ok(());
        }
        self.request_changes(self.context.node_list.version, vec![change]).map(drop)
    }

    /// Whether the list, as this node has it, needs no such change.
    pub fn shows(&self, change: &Change) -> Result<bool, ChangeError> {
        match (change, self.standing(change.subject())) {
            (Change::Move(node), None) => Err(ChangeError::Unknown(node.id)),
            (_, None) => Ok(false),
            _ => self.context.node_list.shows(change),
        }
    }

    /// Asks that no node join or leave after all, if the list is still at version `since`. That
    /// also voids every earlier request, but for a death that a cold start may have gone by. Returns
    /// the changes that were waiting here, and does so again until the list changes. One that a
    /// leader has logged is recorded all the same.
    pub fn call_off(&mut self, since: u64) -> Vec<Change> {
        let ids = self.shards.iter().map(Replica::id);
        let has_started_cold = !ids.eq(self.ids_at_death.iter().copied());
        self.context.call_off(since, has_started_cold)
    }

    /// Calls off the joining and leaving without an operator, and marks those nodes in the
    /// [status](NodeStatus::change_aborted). Only shard 0's leader acts, so call it on every node.
    pub fn abort_changes(&mut self) {
        self.shards[0].replace_node_list(NodeList::after_abort, &mut self.context);
    }

    /// Gives the joining nodes their votes, and takes the leaving nodes'. Call it, on every node,
    /// for as long as the application is ready for that under the list that
    /// [`members`](Self::members) now shows. Only shard 0's leader acts, and only on that list.
    pub fn complete_changes(&mut self) {
        self.shards[0].complete_node_list(&mut self.context);
    }

    /// Stops serving, and hands every shard that this node leads to another. For shutting down.
    pub fn hand_over(&mut self) {
        self.context.leaving = true;
        self.context.serving = false;
        self.next_beat = self.context.now;
    }

    /// Whether no shard is led from here. It may never be, if no other node can lead.
    pub fn has_handed_over(&self) -> bool {
        self.shards.iter().all(|shard| shard.leader() != Some(self.id()))
    }

    /// Why this node has taken itself out, if it has. It then sends and applies nothing more.
    pub fn failure(&self) -> Option<&DiskError> {
        self.context.failure.as_ref().filter(|_| !self.awaits_last_write())
    }

    /// The nodes that are meant to lead a shard, the most preferred first.
    pub fn preferred_leaders(&self, shard: ShardId) -> &[NodeId] {
        self.context.placement.order(shard)
    }

    /// How the cluster looks from here.
    pub fn status(&self) -> Status {
        let context = &self.context;
        let nodes = context.node_list.nodes.values().map(|(node, standing)| NodeStatus {
            node: node.clone(),
            standing: *standing,
            live: context.is_live(node.id),
            serving: context.is_serving(node.id),
            current: match context.peers.get(&node.id) {
                Some(peer) => peer.is_current(),
                None => node.id == self.id() && self.is_current(),
            },
            slow_disk: context.has_slow_disk(node.id),
            newest_version: context.newest_version(node.id),
            change_aborted: context.node_list.aborted.contains(&node.id),
            votes: self.shards.iter().filter(|shard| shard.has_voter_on(node.id)).count(),
        });
        Status {
            serving: context.serving,
            cluster_version: self.version(),
            list_version: context.node_list.version,
            list_term: self.list_term(),
            called_off_in: context.node_list.called_off_in,
            completion_delay: context.expiry.completion_delay(&context.node_list),
            nodes: nodes.collect(),
            shards: self.shards.iter().map(Replica::status).collect(),
            spare_nodes: self.shards.iter().map(|s| s.spare_nodes(context)).min().unwrap_or(0),
            restart_nonce: self.restart_nonce(),
            has_hold: self.shards.iter().any(|shard| !shard.hold().is_zero()),
            cold_start: self.shards.iter().find_map(|shard| shard.cold_start_status(context)),
        }
    }

    /// Where a shard's log ends here, for a simulator that times entries from when they are logged.
    #[cfg(feature = "sim")]
    pub fn last_index(&self, shard: ShardId) -> u64 {
        self.shards[usize::from(shard.0)].status().last_index
    }

    /// A planted bug, to show that a checker can fail: has a node that has just started go by the
    /// replica ids of its former self.
    #[cfg(feature = "sim")]
    pub fn plant_old_ids(&mut self, former: &Self) {
        self.shards
            .iter_mut()
            .zip(former.shards.iter())
            .for_each(|(new, old)| new.impersonate(old));
    }

    /// Turns whatever input the shards have had into events, writes and messages.
    fn advance(&mut self) {
        for (_, shard) in self.shards.awake_mut() {
            if self.context.failure.is_none() {
                shard.advance(&mut self.context);
            }
        }
        self.halt_if_older_than(self.context.node_list.cluster_version);
    }
}
