//! The person who runs the cluster, and the limit on what may be destroyed.
//!
//! Any number of nodes may crash, freeze or be cut off. The one limit is the promise's own: at
//! most a minority are *damaged* at once. While the list of nodes is changing, that means a
//! minority of both lists. A damaged node stops counting the moment that it says that it is ready,
//! so one that says so too early ends in lost data.

use std::collections::BTreeSet;
use std::time::Duration;

use hawser_archive::{Health, ShardId};
use hawser_cluster::{Change, ColdStart, ENDLESS_WAIT, NodeId, NodeState, NodeStatus};
use hawser_relay::admin::Decree;
use hawser_relay::node::Node;

use crate::world::{End, World, peer};

pub(crate) struct Operator {
    /// The nodes of the list, with any that is joining or leaving, and the lost until buried.
    members: BTreeSet<usize>,
    /// Emptied or put back from a backup, and not yet ready.
    recovering: BTreeSet<usize>,
    /// With a flipped bit that may never be noticed.
    rotten: BTreeSet<usize>,
    /// Gone for good.
    lost: BTreeSet<usize>,
    /// Those of the lost that the operator is declaring dead.
    burying: BTreeSet<usize>,
    /// The change that the operator is pressing for.
    change: Option<Change>,
    next_spare: usize,
    /// The nodes that one `replace` names, and whether each is to stay.
    goals: std::collections::BTreeMap<usize, bool>,
    /// The size of the smaller of its two lists.
    least: usize,
    called_off: bool,
}

impl Operator {
    pub(crate) fn new(world: &World) -> Self {
        let (members, next_spare) = ((0..world.shape.nodes).collect(), world.shape.nodes);
        let (recovering, rotten, lost, burying, change) = Default::default();
        Self {
            members,
            recovering,
            rotten,
            lost,
            burying,
            change,
            next_spare,
            goals: Default::default(),
            least: 0,
            called_off: false,
        }
    }

    /// The members that still exist.
    pub(crate) fn survivors(&self) -> Vec<usize> {
        self.members.difference(&self.lost).copied().collect()
    }

    /// The members, less those that are being declared dead.
    pub(crate) fn voters(&self) -> usize {
        let voters = self.members.difference(&self.burying).count();
        if self.goals.is_empty() {
            voters
        } else {
            voters.min(self.least.saturating_sub(self.lost.len()))
        }
    }

    pub(crate) fn is_changing(&self) -> bool {
        self.change.is_some()
    }

    /// Whether one more node may be damaged.
    pub(crate) fn can_spare(&self, server: usize) -> bool {
        self.is_minority(Some(server), self.change.is_some())
    }

    /// Whether a founder would still be whole, and so keep the rest from founding a new cluster.
    pub(crate) fn leaves_one(&self, server: usize) -> bool {
        self.survivors().iter().any(|it| *it != server && !self.recovering.contains(it))
    }

    pub(crate) fn note_recovering(&mut self, server: usize) {
        self.recovering.insert(server);
    }

    pub(crate) fn awaits_recovery(&self) -> bool {
        !self.recovering.is_empty()
    }

    /// Stops counting the recovering nodes that are ready, and returns them.
    pub(crate) fn take_ready(&mut self, world: &World) -> Vec<usize> {
        self.recovering.extract_if(.., |server| is_ready(world, *server)).collect()
    }

    pub(crate) fn note_rotten(&mut self, server: usize) {
        self.rotten.insert(server);
    }

    pub(crate) fn note_lost(&mut self, server: usize) {
        self.lost.insert(server);
    }

    /// Begins to declare the lost nodes dead.
    pub(crate) fn bury(&mut self) -> Option<()> {
        (self.burying != self.lost).then(|| self.burying.clone_from(&self.lost))
    }

    /// Begins to add a node.
    pub(crate) fn add(&mut self, world: &mut World) -> Option<()> {
        let server = self.next_spare;
        (server < world.servers.len() && self.may_change(world) && self.is_minority(None, false))
            .then(|| {
                self.next_spare += 1;
                self.members.insert(server);
                self.change = Some(Change::Add(peer(&world.shape, server)));
                world.configured.push(server);
                world.start(server);
            })
    }

    /// Begins to remove a node, or first to drain it.
    pub(crate) fn retire(&mut self, world: &mut World, server: usize) -> Option<()> {
        let change = world.dice.of([Change::Drain, Change::Remove]);
        (self.survivors().len() > 1 && self.may_change(world) && self.is_minority(None, true))
            .then(|| self.change = Some(change(NodeId(server as u16))))
    }

    /// Begins to add and remove several nodes in one command, or calls that off.
    pub(crate) fn replace(&mut self, world: &mut World) -> Option<()> {
        if !self.goals.is_empty() {
            (!self.called_off
                && self.lost.is_empty()
                && crate::harsh::on("calloff")
                && world.dice.one_in(3))
            .then_some(())?;
            self.called_off = true;
            for server in self.survivors() {
                world.with_consensus(server, |node| {
                    let since = node.cluster().status().list_version;
                    node.cluster_mut().call_off(since);
                });
            }
            self.goals.values_mut().for_each(|stays| *stays = !*stays);
            world.narrate(format_args!("CALLED OFF: {:?}", self.goals));
            return Some(());
        }
        (self.may_change(world) && self.burying.is_empty()).then_some(())?;
        let adds = world.dice.between(0, 3).min(world.servers.len() - self.next_spare);
        let mut old = Vec::from_iter(self.members.iter().copied());
        world.dice.shuffle(&mut old);
        old.sort_by_key(|it| !self.lost.contains(it));
        let some = world.dice.between(0, self.members.len());
        old.truncate(world.dice.of([adds, adds, some, self.lost.len()]));
        let left = self.members.len() + adds - old.len();
        let damaged = [&self.recovering, &self.rotten, &self.lost].into_iter().flatten();
        let damaged =
            BTreeSet::from_iter(damaged.filter(|it| !(old.contains(it) && self.lost.contains(it))));
        (adds + old.len() > 0 && 2 * damaged.len() < left && old.len() < self.members.len() + adds)
            .then_some(())?;
        // Devices know only the relays that they have been told of.
        (self.least, self.called_off) = (left.min(self.members.len()), false);
        self.goals.extend(old.into_iter().map(|it| (it, false)));
        for server in self.next_spare..self.next_spare + adds {
            self.goals.insert(server, true);
            self.members.insert(server);
            world.configured.push(server);
        }
        (self.next_spare..self.next_spare + adds).for_each(|server| world.start(server));
        self.next_spare += adds;
        world.narrate(format_args!("REPLACE: {:?}", self.goals));
        Some(())
    }

    /// Does as `hawser admin replace` does, and switches the old nodes off when that says so.
    fn pursue(&mut self, world: &mut World) {
        if self.goals.is_empty() {
            return;
        }
        for lost in &self.lost {
            if self.goals.contains_key(lost) || world.elapsed() > world.shape.storm {
                self.goals.insert(*lost, false);
            }
        }
        let ready = Vec::from_iter(
            self.survivors().into_iter().filter(|it| is_ready(world, *it) && !world.is_frozen(*it)),
        );
        let views =
            Vec::from_iter(ready.iter().map(|it| world.servers[*it].cluster().unwrap().status()));
        let shards = usize::from(world.shape.layout.shards());
        let shows = |view: &hawser_cluster::Status, server: usize, stays: bool| match (
            view.nodes.iter().find(|it| usize::from(it.node.id.0) == server),
            stays,
        ) {
            (Some(it), true) => {
                it.standing == NodeState::Active && it.serving && it.votes == shards
            }
            (Some(it), false) => !it.standing.is_member() && it.votes == 0,
            (None, _) => false,
        };
        let applied = |it: &usize| {
            let shards = world.servers[*it].cluster()?.status().shards;
            Some((is_ready(world, *it), shards.iter().map(|it| it.applied).sum::<u64>()))
        };
        let Some(asked) =
            self.survivors().into_iter().filter(|it| !world.is_frozen(*it)).max_by_key(applied)
        else {
            return;
        };
        let server = &world.servers[asked];
        let Some((node, cluster)) = server.node().zip(server.cluster()) else { return };
        if !views.is_empty()
            && views
                .iter()
                .all(|view| self.goals.iter().all(|(it, stays)| shows(view, *it, *stays)))
        {
            // `declare-dead` returns at once, and the guide has the operator wait after it.
            let is_mended =
                self.burying.is_empty() || self.staying().all(|it| self.is_safe(world, it));
            if node.archive().exposed_bytes() == 0 && is_mended {
                world.narrate(format_args!("REPLACED: {:?}", self.goals));
                world.coverage.hit("recovery: several nodes are replaced");
                for (server, stays) in std::mem::take(&mut self.goals) {
                    if !stays {
                        self.strike_off(world, server);
                    }
                }
            }
            return;
        }
        let standing = |it: usize| cluster.standing(NodeId(it as u16));
        let is_in =
            |it: usize| matches!(standing(it), Some(NodeState::Active | NodeState::Joining));
        let unlisted = self
            .goals
            .iter()
            .filter(|(it, stays)| if **stays { !is_in(**it) } else { standing(**it).is_none() });
        let mut orders =
            Vec::from_iter(unlisted.map(|(it, _)| Change::Add(peer(&world.shape, *it))));
        if orders.is_empty() {
            let going = self.goals.iter().filter(|(it, stays)| !**stays && is_in(**it));
            orders.extend(going.map(|(it, _)| Change::Remove(NodeId(*it as u16))));
        }
        for order in orders {
            world.with_consensus(asked, |node| _ = node.cluster_mut().change_nodes(order));
        }
    }

    /// Looks at the cluster's status, and does what it calls for.
    pub(crate) fn attend(&mut self, world: &mut World) {
        self.pursue(world);
        let survivors = self.survivors();
        let Some(&asked) = world.dice.pick(&survivors) else { return };
        let waiting = world.servers[asked].cluster().and_then(|it| it.status().cold_start);
        survivors.iter().for_each(|server| count_nodes(world, *server));
        survivors.iter().for_each(|server| vouch(world, *server));
        world.note_answer(&survivors);
        world.register_voided_invitations(asked);
        if let Some(ColdStart::Missing(missing)) = waiting
            && missing.iter().any(|node| self.lost.contains(&node.0.into()))
            && self.bury().is_some()
        {
            world.narrate(format_args!("a cold start waits for {missing:?}"));
            world.coverage.hit("recovery: the dead are declared, to release a cold start");
        }
        if self.change.is_some() && world.elapsed() > world.shape.storm && self.must_bury(world) {
            self.bury();
        }
        let deaths = self.burying.iter().map(|server| Change::DeclareDead(NodeId(*server as u16)));
        // A joiner that is lost before it is listed must be listed to be shown as dead.
        let cluster = world.servers[asked].node().filter(|it| it.is_serving()).map(Node::cluster);
        let unlisted = |id| cluster.is_some_and(|it| it.standing(NodeId(id as u16)).is_none());
        let stands = |it: &Change| !self.burying.contains(&subject(it)) || unlisted(subject(it));
        let change = self.change.clone().filter(stands);
        for change in deaths.chain(change) {
            world.with_consensus(asked, |node| _ = node.cluster_mut().change_nodes(change));
        }

        if !self.staying().all(|server| self.is_safe(world, server)) {
            return;
        }
        for server in self.burying.clone() {
            if self.all_show(world, server, NodeState::Dead) {
                self.strike_off(world, server);
            }
        }
        self.follow_change(world);
    }

    /// What is still to be put right, if anything.
    pub(crate) fn complaint(&self, world: &World) -> Option<String> {
        if !self.goals.is_empty() {
            let views = self
                .survivors()
                .into_iter()
                .filter_map(|it| Some((it, world.servers[it].cluster()?.status())));
            let views = Vec::from_iter(views.map(|(at, it)| {
                (
                    at,
                    it.serving,
                    it.cold_start,
                    Vec::from_iter(it.nodes.iter().map(|it| (it.node.id.0, it.standing, it.votes))),
                )
            }));
            return Some(format!(
                "{:?} is not reached, lost {:?}: {views:?}",
                self.goals, self.lost
            ));
        }
        let survivors = self.survivors();
        let mut staying =
            survivors.iter().filter(|it| self.change.as_ref().map(subject) != Some(**it));
        if let Some(idle) = staying.find(|server| !is_ready(world, **server)) {
            let status = world.servers[*idle].cluster().map(|it| it.status());
            let why = status.map(|it| (it.cold_start, it.shards));
            return Some(format!(
                "node {idle} does not serve, with {:?} pending: {why:?}",
                self.change
            ));
        }
        // With nodes lost and not buried, no further minority can be spared.
        if self.lost != self.burying && self.change.is_none() {
            return None;
        }
        let unsettled = self.staying().find(|server| !self.is_safe(world, *server));
        (unsettled.map(|server| format!("node {server} does not call history safe")))
            .or(self.change.as_ref().map(|change| format!("{change:?} has not finished")))
            .or(self.burying.first().map(|server| format!("node {server} is not shown as dead")))
    }

    /// Whether the change cannot finish while the lost nodes are listed: they would not be presumed
    /// lost before the run ends, or it concerns one of them, or they would be half of the next list.
    fn must_bury(&self, world: &World) -> bool {
        let leaving = !matches!(self.change, Some(Change::Add(_)));
        world.shape.archive.presume_lost_after > world.shape.storm
            || self.change.as_ref().is_some_and(|it| self.lost.contains(&subject(it)))
            || !self.burying.is_empty()
            || 2 * self.lost.len() >= self.members.len() - usize::from(leaving)
    }

    /// Whether a node says that all history would outlast any minority that includes the lost nodes.
    /// While any is being buried, only a whole minority will do.
    fn is_safe(&self, world: &World, server: usize) -> bool {
        let Some(node) = world.servers[server].node() else { return false };
        let minority = node.cluster().members().count().saturating_sub(1) / 2;
        let allows_for_lost = !self.lost.is_empty() && self.burying.is_empty();
        let is_safe = |health: Health| {
            health.settled
                || allows_for_lost
                    && health.allows_change
                    && health.spare_nodes as usize + self.lost.len() >= minority
        };
        let health = |shard| node.archive().health(ShardId(shard));
        (0..world.shape.layout.shards()).all(|shard| health(shard).is_some_and(is_safe))
    }

    /// The survivors, less one that is being removed, which may never hear the end of that.
    fn staying(&self) -> impl Iterator<Item = usize> {
        let leaves = |server: usize| {
            self.goals.get(&server) == Some(&false)
                || self.change == Some(Change::Remove(NodeId(server as u16)))
        };
        self.survivors().into_iter().filter(move |server| !leaves(*server))
    }

    fn follow_change(&mut self, world: &mut World) {
        let (NodeId(id), standing) = match &self.change {
            Some(Change::Add(node)) => (node.id, NodeState::Active),
            Some(Change::Drain(id)) => (*id, NodeState::Draining),
            Some(Change::Remove(id) | Change::DeclareDead(id)) => (*id, NodeState::Removed),
            Some(Change::Move(_) | Change::Acknowledge(_) | Change::SkipWait(_)) | None => return,
        };
        if self.all_show(world, id.into(), standing) {
            world.narrate(format_args!("node {id} is {standing:?}"));
            world.coverage.hit(&format!("recovery: a node becomes {standing:?}"));
            if self.lost != self.burying {
                world.coverage.hit("recovery: the list changes with lost nodes still in it");
            }
            self.change = (standing == NodeState::Draining).then_some(Change::Remove(NodeId(id)));
            if standing == NodeState::Removed {
                self.strike_off(world, id.into());
            }
        }
    }

    fn strike_off(&mut self, world: &mut World, server: usize) {
        world.narrate(format_args!("node {server} is struck off"));
        world.stop(server, End::Killed);
        world.configured.retain(|other| *other != server);
        let Self { members, recovering, rotten, lost, burying, .. } = self;
        for set in [members, recovering, rotten, lost, burying] {
            set.remove(&server);
        }
        self.goals.remove(&server);
        // A death shortens the lists of a replacement that is under way.
        self.least = self.least.saturating_sub(1);
        self.change.take_if(|change| subject(change) == server);
    }

    /// Whether every other survivor shows a node with this standing, and the votes that go with it.
    fn all_show(&self, world: &World, server: usize, standing: NodeState) -> bool {
        let votes = if standing.is_member() { world.shape.layout.shards().into() } else { 0 };
        let shows = |it: &NodeStatus| {
            (usize::from(it.node.id.0), it.standing, it.votes) == (server, standing, votes)
        };
        self.survivors()
            .into_iter()
            .filter(|other| *other != server && self.goals.get(other) != Some(&false))
            .all(|other| {
                let cluster = world.servers[other].cluster();
                cluster.is_some_and(|it| it.status().nodes.iter().any(shows))
            })
    }

    fn may_change(&self, world: &World) -> bool {
        self.change.is_none()
            && self.goals.is_empty()
            && self.survivors().iter().any(|server| is_ready(world, *server))
    }

    fn is_minority(&self, also: Option<usize>, changing: bool) -> bool {
        let damaged = [&self.recovering, &self.rotten, &self.lost].into_iter().flatten().copied();
        let damaged: BTreeSet<_> = damaged.chain(also).collect();
        if !self.goals.is_empty() {
            return 2 * damaged.len() < self.least;
        }
        2 * damaged.len() < self.members.len() - usize::from(changing)
    }
}

/// Says that the disks are no images, as none is ever started without today's configuration. A list
/// that is not being changed must start with no such word.
pub(crate) fn vouch(world: &mut World, server: usize) {
    let Some(status) = world.servers[server].cluster().map(|it| it.status()) else { return };
    let joiners = status.nodes.iter().filter(|it| it.standing == NodeState::Joining);
    let resumes = status.cold_start == Some(ColdStart::Expired) && joiners.count() > 0;
    let waits = status.completion_delay == ENDLESS_WAIT;
    if resumes || waits || status.has_hold {
        let members = status.nodes.iter().filter(|it| waits && it.standing.is_member());
        let skips = Vec::from_iter(members.map(|it| Change::SkipWait(it.node.id)));
        let now = Duration::from_millis(world.true_ms());
        world.with_consensus(server, |node| {
            let cluster = node.cluster_mut();
            if resumes {
                cluster.resume();
            }
            _ = cluster.request_changes(status.list_version, skips);
            cluster.end_hold(now, false);
        });
    }
}

/// Has the authority count the nodes, if too few are left to tell devices themselves.
fn count_nodes(world: &mut World, server: usize) {
    let Some(node) = world.servers[server].node() else { return };
    if node.attestations_wanted() > node.counted_nodes() {
        let count = world.authority.count_nodes(node.counted_nodes(), node.time_ms());
        world.with_node(server, |node| _ = node.decree(Decree::CountNodes(count)));
    }
}

fn subject(change: &Change) -> usize {
    match change {
        Change::Add(node) | Change::Move(node) => node.id.0.into(),
        Change::Drain(id)
        | Change::Remove(id)
        | Change::Acknowledge(id)
        | Change::SkipWait(id)
        | Change::DeclareDead(id) => id.0.into(),
    }
}

fn is_ready(world: &World, server: usize) -> bool {
    let is_hasty = world.shape.plant == Some(crate::Plant::ReadyBeforeRepair);
    world.servers[server].node().is_some_and(|it| it.is_ready() || is_hasty && it.is_serving())
}
