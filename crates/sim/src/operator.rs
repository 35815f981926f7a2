//! The person who runs the cluster, and the limit on what may be destroyed.
//!
//! Any number of nodes may crash, freeze or be cut off. The one limit is the promise's own: at
//! most a minority are *damaged* at once. While the list of nodes is changing, that means a
//! minority of both lists. A damaged node stops counting the moment that it says that it is ready,
//! so one that says so too early ends in lost data.

use std::collections::BTreeSet;

use hawser_archive::{Health, ShardId};
use hawser_cluster::{Change, ColdStart, NodeId, NodeStatus, Standing};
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
}

impl Operator {
    pub(crate) fn new(world: &World) -> Self {
        let (members, next_spare) = ((0..world.shape.nodes).collect(), world.shape.nodes);
        let (recovering, rotten, lost, burying, change) = Default::default();
        Self { members, recovering, rotten, lost, burying, change, next_spare }
    }

    /// The members that still exist.
    pub(crate) fn survivors(&self) -> Vec<usize> {
        self.members.difference(&self.lost).copied().collect()
    }

    /// The members, less those that are being declared dead.
    pub(crate) fn voters(&self) -> usize {
        self.members.difference(&self.burying).count()
    }

    pub(crate) fn is_changing(&self) -> bool {
        self.change.is_some()
    }

    /// Whether one more node may be damaged.
    pub(crate) fn can_spare(&self, server: usize) -> bool {
        self.is_minority(Some(server), self.change.is_some())
    }

    pub(crate) fn note_recovering(&mut self, server: usize) {
        self.recovering.insert(server);
    }

    pub(crate) fn awaits_recovery(&self) -> bool {
        !self.recovering.is_empty()
    }

    /// Stops counting the recovering nodes that are ready, and returns them.
    pub(crate) fn take_ready(&mut self, world: &World) -> Vec<usize> {
        self.recovering.extract_if(.., |server| is_serving(world, *server)).collect()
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

    /// Looks at the cluster's status, and does what it calls for.
    pub(crate) fn attend(&mut self, world: &mut World) {
        let survivors = self.survivors();
        let Some(&asked) = world.dice.pick(&survivors) else { return };
        let waiting = world.servers[asked].node().and_then(|it| it.cluster().status().cold_start);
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
            world.with_node(asked, |node| _ = node.cluster_mut().change_nodes(change));
        }

        if !self.staying().all(|server| self.is_safe(world, server)) {
            return;
        }
        for server in self.burying.clone() {
            if self.all_show(world, server, Standing::Dead) {
                self.strike_off(world, server);
            }
        }
        self.follow_change(world);
    }

    /// What is still to be put right, if anything.
    pub(crate) fn complaint(&self, world: &World) -> Option<String> {
        let survivors = self.survivors();
        let mut staying =
            survivors.iter().filter(|it| self.change.as_ref().map(subject) != Some(**it));
        if let Some(idle) = staying.find(|server| !is_serving(world, **server)) {
            let status = world.servers[*idle].node().map(|node| node.cluster().status());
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
        let leaves = |server: usize| self.change == Some(Change::Remove(NodeId(server as u16)));
        self.survivors().into_iter().filter(move |server| !leaves(*server))
    }

    fn follow_change(&mut self, world: &mut World) {
        let (NodeId(id), standing) = match &self.change {
            Some(Change::Add(node)) => (node.id, Standing::Active),
            Some(Change::Drain(id)) => (*id, Standing::Draining),
            Some(Change::Remove(id) | Change::DeclareDead(id)) => (*id, Standing::Removed),
            Some(Change::Move(_)) | None => return,
        };
        if self.all_show(world, id.into(), standing) {
            world.narrate(format_args!("node {id} is {standing:?}"));
            world.coverage.hit(&format!("recovery: a node becomes {standing:?}"));
            if self.lost != self.burying {
                world.coverage.hit("recovery: the list changes with lost nodes still in it");
            }
            self.change = (standing == Standing::Draining).then_some(Change::Remove(NodeId(id)));
            if standing == Standing::Removed {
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
        self.change.take_if(|change| subject(change) == server);
    }

    /// Whether every other survivor shows a node with this standing, and the votes that go with it.
    fn all_show(&self, world: &World, server: usize, standing: Standing) -> bool {
        let votes = if standing.is_member() { world.shape.layout.shards().into() } else { 0 };
        let shows = |it: &NodeStatus| {
            (usize::from(it.node.id.0), it.standing, it.votes) == (server, standing, votes)
        };
        self.survivors().into_iter().filter(|other| *other != server).all(|other| {
            let node = world.servers[other].node();
            node.is_some_and(|node| node.cluster().status().nodes.iter().any(shows))
        })
    }

    fn may_change(&self, world: &World) -> bool {
        self.change.is_none() && self.survivors().iter().any(|server| is_serving(world, *server))
    }

    fn is_minority(&self, also: Option<usize>, changing: bool) -> bool {
        let damaged = [&self.recovering, &self.rotten, &self.lost].into_iter().flatten().copied();
        let damaged: BTreeSet<_> = damaged.chain(also).collect();
        2 * damaged.len() < self.members.len() - usize::from(changing)
    }
}

fn subject(change: &Change) -> usize {
    match change {
        Change::Add(node) | Change::Move(node) => node.id.0.into(),
        Change::Drain(id) | Change::Remove(id) | Change::DeclareDead(id) => id.0.into(),
    }
}

fn is_serving(world: &World, server: usize) -> bool {
    world.servers[server].node().is_some_and(|node| node.is_serving())
}
