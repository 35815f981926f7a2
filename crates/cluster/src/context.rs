//! What all of a node's shards share: clocks, peers, the list of nodes, and the queues of output.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::num::NonZeroU8;
use std::time::{Duration, Instant};

use crate::config::Config;
use crate::connectivity::Connectivity;
use crate::egress::Egress;
use crate::event::Event;
use crate::expiry::ListExpiry;
use crate::fetch_windows::FetchWindows;
use crate::forwarders::Region;
use crate::gathering::Gathering;
use crate::ids::{NodeId, ShardId};
use crate::lane::{Lane, Outbox};
use crate::membership::majority;
use crate::node_list::{Change, ChangeError, Node, NodeList, NodeState};
use crate::participation::Participation;
use crate::peer::Peer;
use crate::placement::{GATHERED, Placement};
use crate::read_times::ReadTimes;
use crate::readmission::ReadmissionKey;
use crate::request::{Action, Request};
use crate::slowness::Slowness;
use crate::storage::{DiskError, Job};
use crate::sync_times::SyncTimes;
use crate::version::{FIRST_VERSION, Greeting};
use crate::wire::{Item, NodeHeartbeat, ShardItem};

/// With this many peers, packets are scarcer than milliseconds.
const MANY_PEERS: usize = 12;

pub(crate) struct Context {
    pub(crate) config: Config,
    /// The election timeout before any stretching. That in `config` is the one in force.
    pub(crate) configured_timeout: Duration,
    /// The heartbeat before [any peer's](Self::review_heartbeat) has shortened it, likewise.
    pub(crate) configured_heartbeat: Duration,
    pub(crate) rng: fastrand::Rng,
    /// Random, so that an echo of an earlier run's stamp is not taken for one of ours.
    first_stamp: u64,
    started: Instant,
    pub(crate) now: Instant,
    /// How long the node has run, leaving out its own stalls. Elections go by this clock, so that
    /// a node that was itself frozen does not blame the others.
    pub(crate) awake: Duration,

    /// The newest list known to be committed.
    pub(crate) node_list: NodeList,
    pub(crate) expiry: ListExpiry,
    pub(crate) readmission_key: Option<ReadmissionKey>,
    pub(crate) placement: Placement,
    pub(crate) gathering: Gathering,
    pub(crate) regions: Vec<Region>,
    /// What the operator asked this node for, until `node_list` records it or makes it void.
    pub(crate) requests: Vec<Request>,
    /// The changes that were called off under this version of the list. A leader may have logged one.
    withdrawn: Vec<Change>,
    /// When each node was last learned to have a new standing or new addresses, since the start.
    pub(crate) changed_at: BTreeMap<NodeId, Instant>,
    pub(crate) peers: BTreeMap<NodeId, Peer>,
    /// The highest version that this program supports, and what each peer last said of its own.
    pub(crate) newest_version: u32,
    pub(crate) greetings: BTreeMap<NodeId, Greeting>,
    pub(crate) fetch_windows: FetchWindows,
    pub(crate) egress: Egress,
    /// Removed nodes that still vote by a peer's word, which stands until this node is up to date.
    pub(crate) leavers: BTreeSet<NodeId>,
    pub(crate) participation: Participation,
    /// Whether shard 0 has had a leader in this run, who would have told of any newer list.
    pub(crate) had_leader: bool,
    /// The uids of configured nodes that an operator has said are not members. No image holds this.
    pub(crate) not_members: BTreeSet<u64>,
    /// The lists that have been offered and are not believed: by removed nodes that are members
    /// again on them, and by configured nodes that are in another cluster.
    pub(crate) claims: BTreeMap<NodeId, NodeList>,
    /// When any shard last found each node to be on another [branch](crate::branch), by `awake`.
    pub(crate) diverged_at: BTreeMap<NodeId, Duration>,

    pub(crate) serving: bool,
    /// Whether this node has been stalled for so long that one that serves had better lead.
    pub(crate) is_forsaken: bool,
    pub(crate) connectivity: Connectivity,
    /// While the cluster is split: shard 0's leader, or if this node has none, the peers that do.
    pub(crate) towards_first_leader: Vec<NodeId>,
    pub(crate) slowness: Slowness,
    pub(crate) leaving: bool,
    pub(crate) disk_is_slow: bool,
    pub(crate) sync_times: SyncTimes,
    pub(crate) read_times: ReadTimes,
    /// The application's own work on the disk is overdue.
    pub(crate) storage_is_slow: bool,
    /// The application is holding proposals back until earlier ones have committed.
    pub(crate) is_throttled: bool,
    /// How far behind the application is with the events that it has polled.
    pub(crate) application_lag: Duration,
    /// For how much of that it has finished with none of them.
    pub(crate) application_pause: Duration,
    /// The write in flight is waiting for room.
    pub(crate) disk_is_full: bool,
    pub(crate) failure: Option<DiskError>,

    /// Whether a replica has made a promise that the driver has yet to save.
    pub(crate) has_new_promise: bool,
    pub(crate) events: VecDeque<Event>,
    /// Snapshot jobs. Writes are gathered from the shards when the disk is free.
    pub(crate) jobs: VecDeque<Job>,
}

impl Context {
    pub(crate) fn new(config: Config, seed: u64, now: Instant) -> Self {
        let mut rng = fastrand::Rng::with_seed(seed);
        let mut node_list = NodeList::configured(&config.nodes);
        let expiry = ListExpiry::new(&config.timing);
        expiry.review_cap(&mut node_list);
        Self {
            configured_timeout: config.timing.election_timeout,
            configured_heartbeat: config.timing.heartbeat,
            first_stamp: rng.u64(1..1 << 55),
            rng,
            started: now,
            now,
            awake: Duration::ZERO,
            placement: Placement::new(&node_list, &config.homes, config.nodes_per_leader),
            gathering: Gathering::default(),
            regions: Region::all(&node_list, config.id),
            expiry,
            readmission_key: None,
            participation: Participation::Listening {
                is_vouched_for: !config.timing.suspects_disks(),
            },
            node_list,
            config,
            not_members: BTreeSet::new(),
            requests: Vec::new(),
            withdrawn: Vec::new(),
            changed_at: BTreeMap::new(),
            peers: BTreeMap::new(),
            newest_version: FIRST_VERSION,
            greetings: BTreeMap::new(),
            egress: Egress::default(),
            has_new_promise: false,
            fetch_windows: FetchWindows::default(),
            leavers: BTreeSet::new(),
            had_leader: false,
            claims: BTreeMap::new(),
            diverged_at: BTreeMap::new(),
            serving: false,
            is_forsaken: false,
            connectivity: Connectivity::default(),
            towards_first_leader: Vec::new(),
            slowness: Slowness::default(),
            leaving: false,
            disk_is_slow: false,
            sync_times: SyncTimes::default(),
            read_times: ReadTimes::default(),
            storage_is_slow: false,
            is_throttled: false,
            application_lag: Duration::ZERO,
            application_pause: Duration::ZERO,
            disk_is_full: false,
            failure: None,
            events: VecDeque::new(),
            jobs: VecDeque::new(),
        }
    }

    pub(crate) fn set_time(&mut self, now: Instant) {
        let passed = now.saturating_duration_since(self.now);
        self.awake += passed.min(self.config.timing.heartbeat * 3 / 2);
        self.now += passed;
    }

    /// This moment, for a peer to echo.
    pub(crate) fn stamp(&self) -> u64 {
        self.first_stamp + (self.now - self.started).as_millis() as u64
    }

    /// The moment of a stamp, if it is one of this run's.
    fn stamped(&self, stamp: u64) -> Option<Instant> {
        let ours = (self.first_stamp..=self.stamp()).contains(&stamp);
        ours.then(|| self.started + Duration::from_millis(stamp - self.first_stamp))
    }

    /// A random wait of up to `most`.
    pub(crate) fn jitter(&mut self, most: Duration) -> Duration {
        most * self.rng.u32(0..=1000) / 1000
    }

    pub(crate) fn outbox(&mut self, node: NodeId, lane: Lane) -> Option<&mut Outbox> {
        self.peers.get_mut(&node).map(|peer| peer.outbox(lane))
    }

    /// Queues an item on the log lane.
    pub(crate) fn send(&mut self, to: NodeId, shard: ShardId, item: ShardItem) {
        if let Some(outbox) = self.outbox(to, Lane::Log) {
            outbox.push(&Item::Replica(shard, item));
        }
    }

    /// A peer has answered a fetch.
    pub(crate) fn note_fetched(&mut self, from: NodeId, number: u64, bytes: usize) {
        let distance = self.peers.get(&from).and_then(Peer::base_round_trip).unwrap_or_default();
        let arrived = self.now.checked_sub(distance).unwrap_or(self.now);
        // A node that serves lacks little, and its devices would feel a longer queue.
        let is_far = !self.is_neighbour(from) && !self.serving;
        self.fetch_windows.note_answer(
            (from, number),
            bytes,
            (arrived, is_far),
            &self.config.timing,
        );
    }

    /// The members in this node's region, in order of id.
    pub(crate) fn own_region(&self) -> &[NodeId] {
        self.regions.iter().find(|it| it.is_own()).map_or(&[], |it| &it.nodes)
    }

    pub(crate) fn is_neighbour(&self, node: NodeId) -> bool {
        self.own_region().binary_search(&node).is_ok()
    }

    pub(crate) fn is_live(&self, node: NodeId) -> bool {
        node == self.config.id || self.peers.get(&node).is_some_and(|peer| peer.live)
    }

    /// What a live node's program supports. One that is down may have been rolled back.
    pub(crate) fn newest_version(&self, node: NodeId) -> Option<u32> {
        let greeted = self.greetings.get(&node).filter(|_| self.is_live(node));
        (node == self.config.id).then_some(self.newest_version).or(greeted.map(|it| it.newest))
    }

    /// A new cluster has the highest version that all its founders support.
    pub(crate) fn founding_version(&self) -> u32 {
        let own = self.newest_version;
        let newest = |node| self.newest_version(node).unwrap_or(own - 1);
        self.node_list.members().map(|it| newest(it.id)).fold(own, Ord::min).max(FIRST_VERSION)
    }

    /// A quicker and less sure sign of life than `is_live`.
    pub(crate) fn was_heard_lately(&self, node: NodeId) -> bool {
        let since = self.now.checked_sub(self.config.timing.election_timeout * 2 / 3);
        self.peers.get(&node).is_some_and(|peer| peer.was_heard_after(since))
    }

    /// Whether a heartbeat shows that this machine was suspended, and so may have been put back.
    pub(crate) fn has_clock_stood(&mut self, from: NodeId, heartbeat: &NodeHeartbeat) -> bool {
        let (echoed, now) = (self.stamped(heartbeat.echo), self.now);
        let peer = self.peers.get_mut(&from);
        peer.is_some_and(|it| it.rewind.has_own_clock_stood(heartbeat.awake, echoed, now))
    }

    pub(crate) fn hear_node_heartbeat(&mut self, from: NodeId, node_heartbeat: NodeHeartbeat) {
        let echoed = self.stamped(node_heartbeat.echo);
        if let Some(peer) = self.peers.get_mut(&from) {
            let (ours, theirs) =
                (self.config.nodes_per_leader.get(), node_heartbeat.nodes_per_leader);
            if theirs != ours
                && peer.node_heartbeat().is_none_or(|last| last.nodes_per_leader != theirs)
            {
                tracing::warn!(
                    peer = from.0,
                    ours,
                    theirs,
                    "`nodes_per_leader` differs from a peer's"
                );
            }
            peer.hear(node_heartbeat, echoed, self.now, self.awake);
        }
    }

    pub(crate) fn has_many_peers(&self) -> bool {
        self.peers.len() >= MANY_PEERS
    }

    /// Whether this node would have each region's shards [gathered](crate::gathering).
    pub(crate) fn would_gather(&self) -> bool {
        self.gathering.is_wanted(self.awake)
            && self.has_many_peers()
            && self.config.nodes_per_leader > NonZeroU8::MIN
    }

    /// Goes by the least `nodes_per_leader` of this node and its live peers, unless all would gather.
    pub(crate) fn review_placement(&mut self) {
        let node_heartbeats =
            self.peers.values().filter(|peer| peer.live).filter_map(Peer::node_heartbeat);
        let theirs = node_heartbeats
            .clone()
            .filter_map(|node_heartbeat| NonZeroU8::new(node_heartbeat.nodes_per_leader));
        let least = match self.would_gather() && node_heartbeats.clone().all(|it| it.gathers) {
            true => GATHERED,
            false => theirs.fold(self.config.nodes_per_leader, Ord::min),
        };
        if least != self.placement.nodes_per_leader() {
            self.placement = Placement::new(&self.node_list, &self.config.homes, least);
        }
    }

    /// Beats as often as its quickest peer, which judges it by a timeout that suits that pace.
    pub(crate) fn review_heartbeat(&mut self) {
        let since = self.now.checked_sub(self.config.timing.touch_timeout());
        let heard = self.peers.values().filter(|peer| peer.was_heard_after(since));
        let theirs = heard.filter_map(Peer::node_heartbeat).map(|it| it.interval);
        self.config.timing.heartbeat =
            theirs.filter(|it| !it.is_zero()).fold(self.configured_heartbeat, Ord::min);
    }

    pub(crate) fn is_serving(&self, node: NodeId) -> bool {
        // A closed connection ends liveness at once, but fitness only at the next review.
        self.is_live(node) && self.peers.get(&node).map_or(self.serving, Peer::is_fit)
    }

    /// Whether a node that is in touch has lately had a slow disk.
    pub(crate) fn has_slow_disk(&self, node: NodeId) -> bool {
        match self.peers.get(&node) {
            Some(peer) => peer.live && peer.node_heartbeat().is_some_and(|it| it.slow_disk),
            None => node == self.config.id && self.sync_times.was_slow_lately(self.awake),
        }
    }

    /// Whether this node would rather that another won an election. A replica stands only between
    /// writes, when none is overdue, so it goes by how long the last one took.
    pub(crate) fn is_reluctant(&self) -> bool {
        let is_slow =
            self.disk_is_slow || self.sync_times.own() > self.config.timing.election_timeout;
        let is_slow = is_slow || self.slowness.shuns_work();
        self.cannot_lead() || ((is_slow || self.is_application_slow()) && !self.is_starved())
    }

    /// Whether this node should hand over the shards that it leads.
    pub(crate) fn should_hand_over(&self) -> bool {
        let is_slow = self.disk_is_slow && !self.is_quorum_slow();
        self.cannot_lead() || ((is_slow || self.is_application_slow()) && !self.is_starved())
    }

    /// Whether every majority needs a slow disk. An election then takes several of its syncs, and
    /// no other leader would commit any sooner.
    pub(crate) fn is_quorum_slow(&self) -> bool {
        self.sync_times.quorum() > self.config.timing.election_timeout
    }

    pub(crate) fn is_application_slow(&self) -> bool {
        self.application_lag > self.config.timing.touch_timeout()
            || self.application_pause > self.config.timing.election_timeout
    }

    fn cannot_lead(&self) -> bool {
        let active = self.node_list.standing(self.config.id) == Some(NodeState::Active);
        !active || self.leaving || self.disk_is_full
    }

    /// Whether most peers have lately been unfit too, so that leadership would only be passed round.
    fn is_starved(&self) -> bool {
        let live = self.peers.values().filter(|peer| peer.live);
        let settled = live.clone().filter(|peer| peer.is_settled(self.now, &self.config.timing));
        2 * settled.count() < live.count()
    }

    /// Whether at least half of the live nodes in a node's region have been fit for a while.
    pub(crate) fn is_region_settled(&self, node: NodeId) -> bool {
        let region = |node| self.node_list.nodes.get(&node).map(|(node, _)| &node.region);
        let live = self.peers.iter().filter(|(id, peer)| peer.live && region(**id) == region(node));
        let settled = live.clone().filter(|(_, it)| it.is_settled(self.now, &self.config.timing));
        let own = usize::from(region(self.config.id) == region(node));
        2 * (own + settled.count()) >= own + live.count()
    }

    /// The nodes on the list, whatever their standing, and those that only the configuration has.
    pub(crate) fn known_nodes(&self) -> impl Iterator<Item = &Node> {
        let configured =
            self.config.nodes.iter().filter(|it| self.node_list.standing(it.id).is_none());
        self.node_list.nodes.values().map(|(node, _)| node).chain(configured)
    }

    /// The removed nodes that say that this list's members are now only a minority of the cluster.
    pub(crate) fn claimants(&self) -> impl Iterator<Item = NodeId> {
        let claims = self.claims.iter().filter(|(node, theirs)| {
            let ours = theirs.voters().filter(|it| self.node_list.is_member(*it)).count();
            self.node_list.standing(**node) == Some(NodeState::Removed)
                && theirs.succeeds(&self.node_list)
                && ours < majority(theirs.voters().count())
        });
        claims.map(|(node, _)| *node)
    }

    /// The nodes that have lately been found to be on another branch.
    pub(crate) fn diverged(&self) -> impl Iterator<Item = NodeId> {
        let is_recent = |at: Duration| self.awake < at + self.config.timing.election_timeout;
        self.diverged_at.iter().filter(move |(_, at)| is_recent(**at)).map(|(node, _)| *node)
    }

    /// The configured nodes that have offered another cluster's list.
    pub(crate) fn rivals(&self) -> Vec<NodeId> {
        let foreign =
            self.claims.iter().filter(|(_, theirs)| theirs.is_foreign_to(&self.node_list));
        foreign.map(|(node, _)| *node).collect()
    }

    /// Whether they are more than this list's members, which are then the ones that have strayed.
    pub(crate) fn is_outnumbered(&self) -> bool {
        self.rivals().len() > self.node_list.members().count()
    }

    /// Takes up a list from this node's own log. An emptied node may have believed another cluster's
    /// list before it had a log, or one that the log has since disowned, and that gives way.
    pub(crate) fn learn_from_log(&mut self, node_list: &NodeList, is_disowned: bool) {
        if is_disowned || ![0, self.node_list.lineage].contains(&node_list.lineage) {
            (self.node_list.version, self.node_list.lineage) = (0, 0);
        }
        self.learn(node_list);
    }

    /// Takes up a committed list of nodes, if it is a later version of ours or a renewal of it.
    pub(crate) fn learn(&mut self, node_list: &NodeList) {
        let is_same = (node_list.version, node_list.lineage)
            == (self.node_list.version, self.node_list.lineage);
        if node_list.succeeds(&self.node_list)
            || is_same && node_list.renewed_at > self.node_list.renewed_at
        {
            self.node_list.renewed_at = node_list.renewed_at;
        }
        if node_list.succeeds(&self.node_list) {
            // The configuration may have given a request's id to another node than the cluster did.
            let is_meant = |change: &Change| {
                let meant = self.known_nodes().find(|it| it.id == change.subject());
                let listed = node_list.nodes.get(&change.subject());
                meant.zip(listed).is_none_or(|(meant, (listed, _))| meant.uid == listed.uid)
            };
            let stands = |request: &&Request| {
                request.changes().iter().all(is_meant)
                    && matches!(request.apply(node_list), Ok(Some(_)))
            };
            self.requests = self.requests.iter().filter(stands).cloned().collect();
            self.withdrawn.clear();
            for (id, entry) in &node_list.nodes {
                if self.now > self.started && self.node_list.nodes.get(id) != Some(entry) {
                    self.changed_at.insert(*id, self.now);
                }
            }
            self.node_list = node_list.clone();
            self.regions = Region::all(node_list, self.config.id);
            self.placement =
                Placement::new(node_list, &self.config.homes, self.placement.nodes_per_leader());
            self.events.push_back(Event::NodesChanged);
        }
    }

    /// Takes a request to pass on to shard 0's leader, unless it is on record, and says if it is.
    pub(crate) fn request(
        &mut self,
        since: u64,
        changes: Vec<Change>,
    ) -> Result<bool, ChangeError> {
        // Each death counts by itself, whatever becomes of the rest.
        let (deaths, others): (Vec<_>, _) =
            changes.into_iter().partition(|it| matches!(it, Change::DeclareDead(_)));
        let mut is_recorded = true;
        for changes in deaths.into_iter().map(|death| vec![death]).chain([others]) {
            let request = Request { since, action: Action::Change(changes) };
            let is_due = match request.apply(&self.node_list) {
                // A cold start also waits for nodes that only the configuration lists.
                Err(ChangeError::Unknown(id))
                    if request.is_death() && self.known_nodes().any(|node| node.id == id) =>
                {
                    true
                }
                next => next?.is_some(),
            };
            if is_due {
                request.changes().iter().for_each(|it| self.drop_requests_about(it.subject()));
                self.requests.retain(|it| it.action != request.action);
                self.requests.push(request);
            }
            is_recorded &= !is_due;
        }
        Ok(is_recorded)
    }

    /// A death stays, as a cold start may have gone by it.
    pub(crate) fn drop_requests_about(&mut self, node: NodeId) {
        let is_about = |it: &Request| it.changes().iter().any(|change| change.subject() == node);
        self.requests.retain(|it| it.is_death() || !is_about(it));
    }

    /// Asks for a call-off in place of the requests that it would make void, and returns their changes.
    pub(crate) fn call_off(&mut self, since: u64, keeps_deaths: bool) -> Vec<Change> {
        let is_void = |it: &mut Request| it.since <= since && !(keeps_deaths && it.is_death());
        let void = self.requests.extract_if(.., is_void);
        for change in void.flat_map(|request| request.changes().to_vec()) {
            if !self.withdrawn.contains(&change) {
                self.withdrawn.push(change);
            }
        }
        if self.node_list.version <= since {
            self.requests.push(Request { since, action: Action::CallOff });
        }
        self.withdrawn.clone()
    }

    /// The configured nodes that the list lacks, and that may be members on a later one.
    pub(crate) fn possible_members(&self) -> impl Iterator<Item = &Node> {
        let unlisted =
            self.config.nodes.iter().filter(|it| self.node_list.standing(it.id).is_none());
        unlisted.filter(|it| !self.not_members.contains(&it.uid))
    }

    /// The nodes that this one has been told are dead, though the list does not show it yet.
    pub(crate) fn declared_dead(&self) -> Vec<NodeId> {
        let deaths = self.requests.iter().filter(|request| request.is_death());
        deaths.flat_map(Request::changes).map(Change::subject).collect()
    }

    /// Takes the node out, for good.
    pub(crate) fn fail(&mut self, error: DiskError) {
        if self.failure.is_none() {
            tracing::error!(%error, "leaving the cluster");
            self.failure = Some(error);
        }
        self.serving = false;
    }
}
