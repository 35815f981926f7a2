//! What a node does on each heartbeat: judges its peers, its disk and itself, lets each shard act,
//! and sends every peer a node heartbeat. An idle node sends nothing else.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use super::Cluster;
use super::stall::FORSAKEN;
use crate::connectivity::LASTING_IF_SILENT;
use crate::context::Context;
use crate::event::Event;
use crate::ids::{NodeId, ShardId};
use crate::lane::Lane;
use crate::membership::majority;
use crate::node_list::NodeState;
use crate::peer::Peer;
use crate::replica::Replica;
use crate::storage::DiskError;
use crate::wire::{Item, NodeHeartbeat};

/// A write that takes this long has failed.
pub(super) const DISK_TIMEOUT: Duration = Duration::from_secs(60);
/// A snapshot that takes as long makes the disk slow. It has failed once the log, which cannot be
/// trimmed meanwhile, has also grown by this much.
const MOST_GROWTH_BYTES: usize = 16 << 20;
/// How many election timeouts a serving node's shard may go without news, as in a slow election.
const GRACE_TIMEOUTS: u32 = 5;
/// An echo that is this old says nothing of the present queues.
const STALE_ECHO: Duration = Duration::from_secs(2);

impl Cluster {
    pub(super) fn beat(&mut self) {
        self.review_introductions();
        self.choose_links();
        self.give_up_silent_quorum();
        let others_serve = self.others_serve();
        self.review_gathering();
        let context = &mut self.context;
        let timing = context.config.timing;
        for (&node, peer) in &mut context.peers {
            if peer.review(context.now, context.awake, &timing) {
                context.events.push_back(Event::PeerChanged { node, live: peer.live });
            }
        }
        context.review_placement();
        context.review_heartbeat();
        context.fetch_windows.expire(&context.peers, context.now, &timing);
        let voters =
            context.peers.iter().filter(|(id, it)| it.live && context.node_list.votes(**id));
        let circle = voters.clone().map(|(id, _)| *id).chain([context.config.id]).collect();
        let circles =
            Vec::from_iter(voters.clone().filter_map(|(_, it)| Some(it.node_heartbeat()?.circle)));
        context.connectivity.review_circles(&circle, &circles, others_serve, context.awake);
        let degrees =
            Vec::from_iter(voters.filter_map(|(_, it)| Some(it.node_heartbeat()?.degree)));
        let mut lost =
            context.peers.iter().filter(|(id, it)| !it.live && context.node_list.votes(**id));
        let silence = Some(LASTING_IF_SILENT * timing.election_timeout)
            .filter(|time| lost.all(|(_, it)| it.unechoed_for(context.awake) >= *time));
        context.connectivity.review(&degrees, others_serve, silence, context.awake);
        if context.connectivity.is_split() {
            context.towards_first_leader = self.shards[0].towards_leader(context);
        }
        let writing_for = self.writing_since.map_or(Duration::ZERO, |since| context.awake - since);
        if writing_for > DISK_TIMEOUT {
            return self.halt(DiskError::Failed(format!("a write has taken {writing_for:.0?}")));
        }
        // One thread saves and loads snapshots and purges the log, so this times all of those.
        let is_saving = self.shards.iter().any(Replica::is_saving_snapshot);
        self.saving_since = is_saving.then(|| self.saving_since.unwrap_or((context.awake, 0)));
        let hung = self.saving_since.filter(|(since, _)| context.awake - *since > DISK_TIMEOUT);
        if hung.is_some_and(|(_, grown_bytes)| grown_bytes > MOST_GROWTH_BYTES) {
            return self.halt(DiskError::Failed("a snapshot has hung, and the log grows".into()));
        }
        let is_overdue =
            context.storage_is_slow || hung.is_some() || writing_for > timing.election_timeout;
        context.disk_is_slow = context.disk_is_full || is_overdue;
        if is_overdue && !context.disk_is_full {
            context.sync_times.note_overdue(context.awake);
        }
        context.sync_times.review(writing_for);
        self.review_quorum_sync_time();
        self.review_slowness();
        self.review_saturation();
        let (leaders, regions) =
            (Vec::from_iter(self.shards.iter().map(Replica::leader)), self.context.regions.len());
        self.context.regions.iter_mut().for_each(|it| it.set_leaders(&leaders, regions));

        self.forward_requests();
        for shard in self.shards.iter_mut() {
            if self.context.failure.is_none() {
                shard.beat(&mut self.context);
            }
        }
        self.advance();
        self.judge_self();
        self.review_clocks(self.context.now);
        self.send_node_heartbeats();
    }

    /// A quorum that has been silent for an election timeout is going on without this node. Its
    /// devices should hear of that as soon as the others' hear of a new leader.
    fn give_up_silent_quorum(&mut self) {
        let Context { peers, awake, config, .. } = &mut self.context;
        let is_silent = |peer: &Peer| peer.has_fallen_silent(*awake, &config.timing);
        if self.shards[0].has_quorum_on(|node| peers.get(&node).is_some_and(is_silent)) {
            peers.values_mut().filter(|peer| is_silent(peer)).for_each(Peer::give_up);
        }
    }

    fn review_gathering(&mut self) {
        let (leads, context) = (!self.has_handed_over(), &mut self.context);
        let leads = leads && context.has_many_peers();
        let delay = context.egress.delay().saturating_sub(context.slowness.noise());
        context.gathering.review(leads.then_some(delay), context.awake);
    }

    /// A node with too few neighbours to have a median compares itself with all its peers.
    fn review_slowness(&mut self) {
        let (link_delay, leads) = (self.regional_delay(), !self.has_handed_over());
        let has_spare = self.shards[0].spare_nodes(&self.context) > 0;
        let context = &mut self.context;
        let mut lags = Vec::from_iter(self.shards.iter().map(|shard| shard.lag(context)));
        let lag = context.application_lag + *lags.select_nth_unstable(self.shards.len() / 2).1;
        let word = |node: &NodeId| context.peers.get(node).filter(|it| it.live)?.node_heartbeat();
        let mut others = Vec::from_iter(context.own_region().iter().filter_map(word));
        if others.len() < 2 {
            others = context.peers.keys().filter_map(word).collect();
        }
        let leaders = BTreeSet::from_iter(self.shards.iter().filter_map(Replica::leader));
        let leaders = Vec::from_iter(leaders.iter().filter_map(word));
        let was_slow = context.slowness.is_slow();
        let (own, others) = ((link_delay, lag), [&others[..], &leaders]);
        context.slowness.review(own, others, [leads, has_spare], context.awake);
        if context.slowness.is_slow() != was_slow {
            tracing::info!(slow = !was_slow, ?link_delay, ?lag, "this node's speed has changed");
        }
    }

    /// While a shard has no leader, any node may be about to lead it, and it counts for each.
    fn review_saturation(&mut self) {
        let leaders = Vec::from_iter(self.shards.iter().map(Replica::leader));
        let is_own = |shard: &ShardId| leaders[usize::from(shard.0)] == Some(self.id());
        let (led, context) = (Vec::from_iter(self.shards().filter(is_own)), &mut self.context);
        let word = |node: &NodeId| {
            let peer = context.peers.get(node).filter(|it| it.is_fit() && led.len() > 1)?;
            let leads = leaders.iter().filter(|it| it.is_none_or(|it| it == *node)).count();
            Some((*node, peer.node_heartbeat()?, leads))
        };
        let neighbours = Vec::from_iter(context.own_region().iter().filter_map(word));
        context.slowness.review_saturation(&led, &neighbours, context.awake);
    }

    fn review_quorum_sync_time(&mut self) {
        let own = self.sync_time();
        let context = &mut self.context;
        let time = |node: NodeId| match context.peers.get(&node) {
            Some(peer) => peer.node_heartbeat().filter(|_| peer.live).and_then(|it| it.sync_time),
            None => own.filter(|_| node == context.config.id),
        };
        let suffices = |most: &Duration| {
            self.shards[0].has_quorum_on(|node| time(node).is_some_and(|it| it <= *most))
        };
        let times = context.peers.keys().chain([&context.config.id]).filter_map(|node| time(*node));
        let least = BTreeSet::from_iter(times).into_iter().find(suffices).unwrap_or_default();
        if context.sync_times.set_quorum(least) {
            context.events.push_back(Event::SyncTimeChanged(least));
        }
    }

    /// How long this node's log takes to sync, unless it is no use to some shard's quorum. A shard
    /// that goes on without it cannot give it a vote, and does not count.
    fn sync_time(&self) -> Option<Duration> {
        let votes = !self.context.disk_is_full
            && self.shards.iter().any(Replica::is_voter)
            && self.shards.iter().all(|it| it.is_voter() || it.is_left_out(&self.context));
        votes.then(|| self.context.sync_times.own())
    }

    pub(super) fn review_clocks(&mut self, now: Instant) {
        let (Context { config, peers, node_list, .. }, first) = (&self.context, &self.shards[0]);
        let peers = peers.iter().filter_map(|(node, peer)| Some((*node, peer.clock.clone()?)));
        // While a node replays its log, shard 0's voters may be a few of today's, or just one.
        let listed = Vec::from_iter(
            first.predates(node_list).then(|| node_list.voters()).into_iter().flatten(),
        );
        // A joiner may be sent a snapshot before any list that has it.
        let is_listed = node_list.standing(config.id).is_some();
        let is_quorum = |nodes: &[NodeId]| {
            let on_list = listed.iter().filter(|node| nodes.contains(node)).count();
            is_listed
                && first.has_quorum_on(|node| nodes.contains(&node))
                && (listed.is_empty() || on_list >= majority(listed.len()))
        };
        self.clock.review(config.id, peers, is_quorum, now, 2 * config.timing.touch_timeout());
        self.context.expiry.set_time(self.clock.time(), self.clock.tell(now).time);
    }

    pub(super) fn adapt_timeout(&mut self, woke_late: Duration) {
        let context = &mut self.context;
        context.slowness.note_wake(woke_late);
        let since = context.now.checked_sub(context.config.timing.touch_timeout());
        let heard = context.peers.values().filter(|peer| peer.was_heard_after(since));
        let mut echoes: Vec<_> = heard.map(Peer::echo_time).chain([Duration::ZERO]).collect();
        let middle = (echoes.len() - 1) / 2;
        let echo = *echoes.select_nth_unstable(middle).1;
        context.config.timing.election_timeout = self.adaptive_timeout.observe(woke_late, echo);
        let since = context.now.checked_sub(FORSAKEN);
        let heard = context.peers.values().filter(|peer| peer.was_heard_after(since));
        let mut trips: Vec<_> = heard.filter_map(Peer::round_trip).collect();
        trips.sort_unstable();
        self.round_trip = trips.get(trips.len().saturating_sub(1) / 2).copied().unwrap_or_default();
        let since = context.now.checked_sub(3 * context.config.timing.heartbeat);
        let fresh = context.peers.values().filter(|peer| peer.live && peer.was_heard_after(since));
        context.egress.observe(fresh.map(Peer::queued).collect(), context.now);
    }

    /// The median time that a round trip to another node of this region spends in queues. Those links
    /// carry most of the log, and a network that queues fairly delays them long before any other.
    /// One neighbour alone cannot say whose the queue is.
    pub fn regional_delay(&self) -> Duration {
        self.regional_median(Peer::round_trip_queued)
    }

    fn regional_median(&self, delay: impl Fn(&Peer) -> Option<Duration>) -> Duration {
        let context = &self.context;
        let region = |node: &NodeId| context.node_list.nodes.get(node).map(|(it, _)| &it.region);
        let (own, since) = (region(&context.config.id), context.now.checked_sub(STALE_ECHO));
        let heard = context.peers.iter().filter(|(_, peer)| peer.was_heard_after(since));
        let near = heard.filter(|(node, _)| region(node) == own);
        let mut delays = Vec::from_iter(near.filter_map(|(_, peer)| delay(peer)));
        delays.sort_unstable();
        if delays.len() > 1 { delays[(delays.len() - 1) / 2] } else { Duration::ZERO }
    }

    /// How long a round trip waits in the queues of this node's own link, less what a starved processor
    /// explains. That is what the latest ones to all peers share, or what stands within its region.
    /// A busy processor delays only some round trips, and a longer route only those to other regions.
    pub fn link_delay(&self) -> Duration {
        let since = self.context.now.checked_sub(STALE_ECHO);
        let heard = self.context.peers.values().filter(|peer| peer.was_heard_after(since));
        let delays = heard.filter_map(Peer::round_trip_queued);
        let shared = delays.clone().nth(1).and(delays.min()).unwrap_or_default();
        let standing = self.regional_median(Peer::standing_queue);
        shared.max(standing).saturating_sub(self.context.slowness.starvation() / 2)
    }

    /// The round trip to the farthest live peer, without queues.
    pub fn farthest(&self) -> Duration {
        let live = self.context.peers.values().filter(|peer| peer.live);
        live.filter_map(Peer::base_round_trip).max().unwrap_or_default()
    }

    /// The median of the latest round trips of node heartbeats, which wait behind this node's logs.
    pub fn round_trip(&self) -> Duration {
        self.round_trip
    }

    /// The latest round trip of a node heartbeat to one peer, unless that peer has fallen silent.
    pub fn round_trip_to(&self, node: NodeId) -> Option<Duration> {
        let since = self.context.now.checked_sub(FORSAKEN);
        self.context.peers.get(&node).filter(|peer| peer.was_heard_after(since))?.round_trip()
    }

    /// How much longer this region's commits usually take than the round trip to a majority. It is
    /// a sync and little more, until processors, disks or links have queues.
    pub fn commit_delay(&self) -> Duration {
        let context = &self.context;
        let live = context.peers.values().filter(|peer| peer.live);
        let mut distances: Vec<_> = live.filter_map(Peer::distance).collect();
        distances.push(Duration::ZERO);
        distances.sort_unstable();
        let Some(majority) = distances.get(context.node_list.members().count() / 2) else {
            return Duration::ZERO;
        };
        let times = self.shards.iter().filter_map(|shard| shard.usual_commit_time(context));
        let mut times: Vec<_> = times.collect();
        times.sort_unstable();
        times.get(times.len() / 2).map_or(Duration::ZERO, |time| time.saturating_sub(*majority))
    }

    /// Links go to members, to nodes that still have a vote, and to any that only the
    /// configuration knows. A log that is old or empty may not show the vote, so a peer's word will do.
    pub(super) fn choose_links(&mut self) {
        let context = &mut self.context;
        let (node_list, config) = (&context.node_list, &context.config);
        // Without a log the list is only hearsay, and may be another cluster's.
        let has_log = self.shards.iter().any(Replica::is_founded);
        let rivals = if has_log { Vec::new() } else { context.rivals() };
        let listed = node_list.nodes.values().filter(|(node, standing)| match standing {
            _ if rivals.contains(&node.id) => true,
            NodeState::Active | NodeState::Draining | NodeState::Leaving | NodeState::Joining => {
                true
            }
            NodeState::Removed => {
                context.leavers.contains(&node.id)
                    || self.shards.iter().any(|shard| shard.has_voter_on(node.id))
            }
            NodeState::Dead => false,
        });
        let unlisted = config.nodes.iter().filter(|node| node_list.standing(node.id).is_none());
        let wanted = listed.map(|(node, _)| node).chain(unlisted).filter(|it| it.id != config.id);
        self.links = wanted.cloned().collect();
        self.traffic.set_nodes(config.id, config.nodes.iter().chain(&self.links));

        context.peers.retain(|&node, peer| {
            let kept = self.links.iter().any(|link| link.id == node);
            if !kept && peer.live {
                context.events.push_back(Event::PeerChanged { node, live: false });
            }
            kept
        });
        for link in &self.links {
            context.peers.entry(link.id).or_insert_with(|| Peer::new(context.rng.u64(..)));
        }
    }

    fn forward_requests(&mut self) {
        let (context, first) = (&mut self.context, &mut self.shards[0]);
        for request in context.requests.clone() {
            match first.leader().and_then(|leader| context.outbox(leader, Lane::Log)) {
                Some(outbox) => outbox.push(&Item::Request(request)),
                None => first.change_node_list(&request, context),
            }
        }
    }

    /// Whether the application's [lag](Self::set_application_lag) alone keeps this node from serving.
    pub fn is_application_stuck(&self) -> bool {
        self.context.application_lag > GRACE_TIMEOUTS * self.context.config.timing.election_timeout
    }

    /// Whether the application may lack an entry that the shard committed five election timeouts ago.
    pub fn is_stale(&self, shard: ShardId) -> bool {
        let grace = GRACE_TIMEOUTS * self.context.config.timing.election_timeout;
        let since = (self.context.now + self.context.application_lag).checked_sub(grace);
        !self.shards[usize::from(shard.0)].is_fresh(since)
    }

    pub(super) fn judge_self(&mut self) {
        let is_stuck = self.is_application_stuck();
        if !self.others_serve() {
            self.others_stalled_at = self.context.now;
        }
        let context = &mut self.context;
        let timing = &context.config.timing;
        let grace = match self.current {
            true => GRACE_TIMEOUTS * timing.election_timeout,
            false => timing.touch_timeout(),
        };
        let since = context.now.checked_sub(grace);
        let current = !is_stuck
            && self.shards[0].has_quorum_on(|node| context.is_live(node))
            && self
                .shards
                .iter()
                .all(|shard| shard.is_current(since) && !shard.is_left_out(context));
        if std::mem::replace(&mut self.current, current) != current {
            self.stalled_since = (!current).then_some(context.now);
        }
        context.is_forsaken = self.stalled_since.is_some_and(|at| context.now >= at + FORSAKEN);
        if current {
            context.leavers.clear();
            context.participation.vouch();
        }

        let is_active = |node: &NodeId| self.standing(*node) == Some(NodeState::Active);
        let has_active_peer =
            self.context.peers.iter().any(|(node, peer)| is_active(node) && peer.is_current());
        let serving = self.is_available() && (self.is_active() || !has_active_peer);
        if std::mem::replace(&mut self.context.serving, serving) != serving {
            tracing::info!(serving, "this node's health has changed");
        }
    }

    fn is_active(&self) -> bool {
        self.standing(self.id()) == Some(NodeState::Active)
    }

    fn send_node_heartbeats(&mut self) {
        self.is_catching_up = self.shards.iter().any(|it| it.is_catching_up(self.is_catching_up));
        let (is_active, sync_time) = (self.is_active(), self.sync_time());
        let context = &mut self.context;
        let mut node_heartbeat = NodeHeartbeat {
            stamp: context.stamp(),
            echo: 0,
            held_ms: 0,
            awake: context.awake,
            tenure: self.tenure,
            circle: context.connectivity.circle(),
            clock: self.clock.tell(context.now),
            current: self.current && !context.leaving,
            fit: context.serving
                && is_active
                && !context.disk_is_slow
                && !context.connectivity.is_poor()
                && !context.is_application_slow(),
            sync_time,
            slow_disk: context.has_slow_disk(context.config.id),
            node_list_version: context.node_list.version,
            nodes_per_leader: context.config.nodes_per_leader.get(),
            interval: context.configured_heartbeat,
            degree: context.connectivity.degree(),
            link_delay: context.slowness.link_delay(),
            lag: context.slowness.lag(),
            slow: context.slowness.shuns_work(),
            catching_up: self.is_catching_up,
            gathers: context.would_gather(),
            slow_reads: context.read_times.is_slow(context.awake),
        };
        let votes = |node: &NodeId| self.shards.iter().any(|shard| shard.has_voter_on(*node));
        let leavers = Vec::from_iter(context.node_list.removed().filter(votes));
        for peer in context.peers.values_mut() {
            let lacks_leavers = !leavers.is_empty() && peer.live && !peer.is_current();
            let theirs = peer.node_heartbeat();
            node_heartbeat.echo = theirs.map_or(0, |it| it.stamp);
            node_heartbeat.held_ms = peer.held(context.now).as_millis() as u64;
            let behind = peer.live
                && theirs.is_some_and(|it| it.node_list_version < node_heartbeat.node_list_version);
            let rewound = peer.inbox(Lane::Log).rewound_session();
            let outbox = peer.outbox(Lane::Log);
            rewound.into_iter().for_each(|session| outbox.push_express(&Item::Rewound(session)));
            outbox.push_express(&Item::NodeHeartbeat(node_heartbeat));
            if behind {
                outbox.push_express(&Item::NodeList(context.node_list.clone()));
            }
            if lacks_leavers {
                outbox.push_express(&Item::Leavers(leavers.clone()));
            }
            outbox.want();
        }
    }
}
