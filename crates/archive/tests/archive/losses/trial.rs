//! A cluster with a month of history and some dead nodes, and the operator's commands on it.

use std::time::Duration;

use hawser_archive::{
    Config, DiskSpace, Durability, Forecast, Node, NodeId, Obstacle, Role, SimDisk,
};

use crate::{
    cluster::region,
    world::{DAY_MS, SHARD, World, seconds, stream, uncached},
};

pub(super) const RETAINED_DAYS: u64 = 30;
const SHARE_TB: f64 = 2.44;
const DAY_BYTES: usize = 32_000;

/// On the nodes' clocks. It is long enough to recode all history several times.
pub(super) const DAY: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Remedy {
    LeaveForAMonth,
    Replace,
    Remove,
    DeclareDead,
    /// As many nodes as have died are added, and the dead stay listed.
    Add,
    /// The dead are declared so, and then as many are added.
    DeclareDeadAndAdd,
    /// The dead stay listed, and this many running nodes are removed.
    RemoveRunning(usize),
    ReplaceRunning(usize),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Manner {
    AllAtOnce,
    OneAtATime,
    /// Begun for all at once, called off halfway, and then begun again.
    CalledOff,
}

/// How a case ended. Sizes are scaled to Harborline's.
#[derive(Debug)]
pub(super) struct Outcome {
    pub(super) refused: bool,
    /// Days on which some messages were refused for lack of room.
    pub(super) full_days: u32,
    pub(super) peak_tb: f64,
    pub(super) final_tb: f64,
    /// By the nodes that are left, since each last started.
    pub(super) recodes: u64,
    pub(super) spare_nodes: u32,
    pub(super) short_of_space: bool,
}

pub(super) struct Trial {
    pub(super) world: World,
    pub(super) dead: Vec<NodeId>,
    next_id: u32,
    pub(super) share_bytes: u64,
    capacity_bytes: u64,
    pub(super) peak_bytes: u64,
    /// Whether dead nodes excuse a refusal of messages.
    pub(super) may_refuse: bool,
    pub(super) full_days: u32,
    pub(super) next_day: Duration,
    /// Whether leaders change and running nodes restart, now and then.
    pub(super) unsteady: bool,
    /// How many more nodes history could lose once the dead had died. No change may take from that,
    /// unless what is left is still a whole minority.
    spare_after_loss: usize,
    /// Whether dead nodes have left the list without being replaced.
    is_shortened: bool,
}

impl Trial {
    /// A cluster with a month of history, in which some random nodes have just died.
    pub(super) fn new(nodes: u32, dead: usize, disk_tb: f64, seed: u64) -> Self {
        let config = Config { seal_bytes: 1, scrub_rest: seconds(1 << 20), ..uncached() };
        let world = World::new(nodes, 1, config, seed);
        let (next_day, next_id) = (world.cluster.now, nodes);
        let (share_bytes, capacity_bytes, peak_bytes, spare_after_loss) = Default::default();
        let mut trial = Self {
            world,
            dead: Vec::new(),
            next_id,
            share_bytes,
            capacity_bytes,
            peak_bytes,
            may_refuse: true,
            full_days: 0,
            next_day,
            unsteady: false,
            spare_after_loss,
            is_shortened: false,
        };
        for _ in 0..RETAINED_DAYS {
            trial.begin_day();
            trial.world.cluster.run_for(seconds(3) / 10);
        }
        trial.world.store_all();
        trial.share_bytes = trial.fullest_bytes();
        trial.capacity_bytes = (trial.share_bytes as f64 * disk_tb / SHARE_TB) as u64;
        trial.world.cluster.disks.values().for_each(|disk| disk.set_capacity(trial.capacity_bytes));
        trial.world.run_until("history is settled", |world| world.is_settled());
        trial.spare_after_loss = trial.reported_spare_nodes() as usize - dead;
        trial.dead = trial.world.cluster.rng.choose_multiple(trial.world.cluster.nodes(), dead);
        trial.dead.clone().into_iter().for_each(|node| trial.world.crash(node));
        trial.world.cluster.loss = 0.01;
        trial
    }

    pub(super) fn begin_day(&mut self) {
        self.world.time_ms += DAY_MS;
        let bytes = self.admitted_bytes();
        self.full_days += u32::from(bytes < DAY_BYTES);
        self.world.append(SHARD, &[(stream(0), bytes * 5 / 8), (stream(1), bytes * 3 / 8)]);
        self.world.expire(self.world.time_ms - RETAINED_DAYS * DAY_MS + 1);
        self.next_day = self.world.cluster.now + DAY;
    }

    /// How much of a day's traffic is taken. Only dead nodes that still vote excuse a refusal.
    fn admitted_bytes(&self) -> usize {
        let voters = self.world.voters();
        let dead = voters.iter().filter(|it| self.dead.contains(it)).count();
        // These disks take no fragment into their last sixteenth.
        let room_bytes = (self.capacity_bytes * 15 / 16).saturating_sub(self.fullest_bytes());
        // A relay's reserve holds thousands of fragments. Here there must be room for four, since a
        // placement that begins again leaves its first fragments until the manifest is applied.
        let fitting = room_bytes as usize / 4 * (voters.len() / 2 + 1 - dead);
        if dead == 0 || !self.may_refuse { DAY_BYTES } else { fitting.clamp(8, DAY_BYTES) }
    }

    fn disk_space(&self, disk: &SimDisk) -> DiskSpace {
        DiskSpace {
            capacity_bytes: self.capacity_bytes,
            free_bytes: self.capacity_bytes - disk.used_bytes(),
            reserve_bytes: self.capacity_bytes / 100,
            unarchived_bytes: 0,
            cache_bytes: 0,
            unwritable: false,
        }
    }

    pub(super) fn fullest_bytes(&self) -> u64 {
        let disks = self.world.cluster.nodes().into_iter().map(|it| &self.world.cluster.disks[&it]);
        disks.map(|disk| disk.bytes(Durability::Synced)).max().unwrap()
    }

    /// Lets a second pass, in which every node reports its disk.
    pub(super) fn step(&mut self) {
        let nodes = self.world.cluster.nodes();
        match self.world.cluster.rng.u8(..60) {
            0..=2 if self.unsteady => {
                self.world.cluster.leaders.fill(None);
                self.world.cluster.elect();
            }
            3 if self.unsteady => {
                let node = *self.world.cluster.rng.choice(&nodes).unwrap();
                self.world.swap_disk(node, self.world.cluster.disks[&node].clone());
            }
            _ => {}
        }
        for &node in &nodes {
            let space = self.disk_space(&self.world.cluster.disks[&node]);
            for process in self.world.cluster.running.values_mut() {
                process.archive.set_disk_space(node, space);
            }
        }
        if self.world.cluster.now >= self.next_day {
            self.begin_day();
        }
        for _ in 0..5 {
            self.world.cluster.run_for(seconds(1) / 5);
            self.peak_bytes = self.peak_bytes.max(self.fullest_bytes());
        }
        assert!(self.peak_bytes < self.capacity_bytes * 99 / 100, "a disk has filled");
        assert!(self.world.cluster.faults.is_empty(), "{:?}", self.world.cluster.faults);
    }

    pub(super) fn run_until(&mut self, what: &str, done: impl Fn(&Self) -> bool) {
        for _ in 0..300 {
            self.step();
            if done(self) {
                return;
            }
        }
        panic!("five minutes passed before {what}");
    }

    pub(super) fn reported_spare_nodes(&self) -> u32 {
        let health = self.world.cluster.running.values().filter_map(|it| it.archive.health(SHARD));
        health.map(|it| it.spare_nodes).max().unwrap_or(0)
    }

    /// One node's word is enough, as any may be the one that changes the votes.
    pub(super) fn is_change_allowed(&self) -> bool {
        let mut health = self.world.cluster.running.values().map(|it| it.archive.health(SHARD));
        health.any(|it| it.is_some_and(|it| it.allows_change))
    }

    /// The running voters, less a majority of all voters.
    fn minority_left(&self) -> usize {
        let voters = self.world.voters();
        voters.iter().filter(|it| !self.dead.contains(it)).count() - (voters.len() / 2 + 1)
    }

    /// Checks that everything can be read after this many more voters are lost.
    pub(super) fn check_outlasts(&mut self, more: usize) {
        let mut survivors = self.world.voters();
        survivors.retain(|node| !self.dead.contains(node));
        self.world.cluster.rng.shuffle(&mut survivors);
        let result = self.world.remains(&survivors[more..]).read_everything();
        assert_eq!(result, Ok(()), "history does not outlast {more} more");
    }

    pub(super) fn check_nothing_was_given_up(&mut self) {
        self.check_outlasts(self.minority_left().min(self.spare_after_loss));
        if !self.is_shortened {
            self.check_outlasts_a_minority_if_the_dead_return();
        }
    }

    /// The dead that are listed were only cut off. They return with their disks as they were, just
    /// as a whole minority of the others is lost.
    pub(super) fn check_outlasts_a_minority_if_the_dead_return(&mut self) {
        let mut voters = self.world.voters();
        self.world.cluster.rng.shuffle(&mut voters);
        voters.sort_by_key(|node| self.dead.contains(node));
        let result = self.world.remains(&voters[(voters.len() - 1) / 2..]).read_everything();
        assert_eq!(result, Ok(()), "history does not outlast a minority besides the absent");
    }

    pub(super) fn forecast(
        &self,
        leaving: &[NodeId],
        joining: usize,
    ) -> Result<Forecast, Obstacle> {
        let cluster = &self.world.cluster;
        let describe = |id, role, disk| {
            let live = !self.dead.contains(&id);
            (Node { id, region: region(id), live, role }, Some(self.disk_space(disk)))
        };
        let role = |id| if leaving.contains(id) { Role::Leaving } else { Role::Member };
        let listed = cluster.roles.keys().map(|id| describe(*id, role(id), &cluster.disks[id]));
        let empty = SimDisk::default();
        let new =
            (self.next_id..).take(joining).map(|id| describe(NodeId(id), Role::Joining, &empty));
        let inventory = cluster.running.values().next().unwrap().archive.inventory();
        Forecast::new(&inventory, &Vec::from_iter(listed.chain(new)))
    }

    pub(super) fn begin_change(&mut self, leaving: &[NodeId], joining: usize) {
        self.world.cluster.roles.extend(leaving.iter().map(|node| (*node, Role::Leaving)));
        for id in (self.next_id..).take(joining).map(NodeId) {
            self.world.join(id);
            self.world.cluster.disks[&id].set_capacity(self.capacity_bytes);
        }
        self.next_id += joining as u32;
        self.world.cluster.gossip();
        // Until it has heard of the change, a node vouches only for the old list.
        self.step();
    }

    pub(super) fn strike_off(&mut self, nodes: &[NodeId]) {
        self.is_shortened |= nodes.iter().any(|node| self.dead.contains(node));
        for node in nodes {
            self.world.crash(*node);
            self.world.cluster.roles.remove(node);
        }
        self.world.cluster.gossip();
        self.step();
    }

    pub(super) fn call_off(&mut self) {
        let mut roles = self.world.cluster.roles.clone();
        roles.retain(|_, role| *role == Role::Joining);
        self.world.cluster.roles.values_mut().for_each(|role| *role = Role::Member);
        self.strike_off(&Vec::from_iter(roles.into_keys()));
    }

    /// Makes one change as `hawser admin` would. Returns false if it would refuse.
    pub(super) fn change(&mut self, leaving: &[NodeId], joining: usize, manner: Manner) -> bool {
        if self.forecast(leaving, joining).is_err() {
            return false;
        }
        if manner == Manner::CalledOff {
            // Long enough for the dead to be presumed lost, so that history does begin to move.
            (0..60).for_each(|_| self.step());
            self.begin_change(leaving, joining);
            (0..self.world.cluster.rng.u8(..8)).for_each(|_| self.step());
            self.call_off();
            self.check_nothing_was_given_up();
        }
        self.begin_change(leaving, joining);
        self.run_until("the change is allowed", Trial::is_change_allowed);
        self.world.finish_change();
        self.is_shortened |= leaving.iter().filter(|it| self.dead.contains(it)).count() > joining;
        self.check_nothing_was_given_up();
        true
    }

    /// Returns false if some step was refused, which only the removal of running nodes may be.
    pub(super) fn apply(&mut self, remedy: Remedy, manner: Manner) -> bool {
        let (dead, running) = (self.dead.clone(), self.world.cluster.nodes());
        let subjects = match remedy {
            Remedy::RemoveRunning(count) | Remedy::ReplaceRunning(count) => &running[..count],
            _ => &dead,
        };
        let at_once = if manner == Manner::OneAtATime { 1 } else { subjects.len().max(1) };
        if remedy == Remedy::DeclareDeadAndAdd {
            self.strike_off(&dead);
        }
        subjects.chunks(at_once).all(|some| match remedy {
            Remedy::LeaveForAMonth => true,
            Remedy::Replace | Remedy::ReplaceRunning(_) => self.change(some, some.len(), manner),
            Remedy::Remove | Remedy::RemoveRunning(_) => self.change(some, 0, manner),
            Remedy::Add | Remedy::DeclareDeadAndAdd => self.change(&[], some.len(), manner),
            Remedy::DeclareDead => {
                self.strike_off(some);
                true
            }
        })
    }

    /// Waits until history is as safe as it will get, and checks the figure that the nodes report.
    pub(super) fn finish(mut self, refused: bool) -> Outcome {
        self.run_until("history is as safe as was forecast", |it| {
            let forecast = it.forecast(&[], 0).unwrap();
            forecast.exposed_bytes == 0
                && it.world.total(|stats| stats.lacking_fragments) == 0
                && it.reported_spare_nodes() as usize
                    >= forecast.spare_nodes.min(forecast.minority_nodes)
        });
        (self.world.cluster.loss, self.unsteady) = (0.0, false);
        (0..40).for_each(|_| self.step());
        // The figure is cautious, and dips while a node checks its disk. Its best must be true too.
        let mut spare_nodes = 0;
        for _ in 0..5 {
            self.step();
            spare_nodes = spare_nodes.max(self.reported_spare_nodes());
        }
        let short_of_space = self.world.total(|it| it.short_of_space.into()) > 0;
        self.check_outlasts(spare_nodes as usize);
        if !self.is_shortened {
            self.check_outlasts_a_minority_if_the_dead_return();
        }
        assert!(short_of_space || spare_nodes as usize >= self.minority_left());
        let tb = |bytes: u64| bytes as f64 / self.share_bytes as f64 * SHARE_TB;
        let (peak_tb, final_tb) = (tb(self.peak_bytes), tb(self.fullest_bytes()));
        let recodes = self.world.total(|it| it.recodes);
        let full_days = self.full_days;
        Outcome { refused, full_days, peak_tb, final_tb, recodes, spare_nodes, short_of_space }
    }
}
