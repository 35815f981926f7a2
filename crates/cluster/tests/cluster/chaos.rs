//! Random faults, drawn from a seed that replays them exactly.
//!
//! Any number of nodes may crash, freeze or be cut off. The one limit is the promise's own: at most
//! a minority are *damaged* at once, meaning dead, or emptied or rolled back and not yet serving
//! again. At the end the faults stop, and the cluster must recover with no operator.
//!
//! `HAWSER_SEEDS=FROM..TO cargo test --release -p hawser-cluster soak -- --ignored --nocapture`
//! runs other seeds.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::panic::catch_unwind;
use std::sync::Mutex;
use std::time::Duration;

use hawser_cluster::sim::{Backup, Tally, Weather};
use hawser_cluster::*;

use crate::world::{World, ms, node, secs};

#[derive(Clone, Copy, PartialEq)]
enum Plant {
    Nothing,
    /// No bug: processes mostly end without their machines, and disks go back under those.
    RestartMarkers,
    /// No bug: entries and regions are large enough for payloads to be forwarded.
    Forwarding,
    VoteUnderOldId,
    AckBeforeSync,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Fault {
    Kill,
    PowerCut,
    CrashAtWrite,
    Blackout,
    Wipe,
    Rollback,
    Freeze,
    Partition,
    OneWayCut,
    BadWeather,
    SlowDisk,
    BrokenDisk,
    Add,
    Drain,
    Remove,
    DeclareDead,
}

#[rustfmt::skip]
const FAULTS: [Fault; 16] = {
    use Fault::*;
    [Kill, PowerCut, CrashAtWrite, Blackout, Wipe, Rollback, Freeze, Partition, OneWayCut,
     BadWeather, SlowDisk, BrokenDisk, Add, Drain, Remove, DeclareDead]
};

#[derive(Debug, Default, PartialEq)]
struct Outcome {
    faults: BTreeMap<Fault, u64>,
    disks: Tally,
    elections: u64,
    entries: usize,
    frames: u64,
}

struct Chaos {
    world: World,
    members: Vec<NodeId>,
    next_id: u16,
    damaged: BTreeSet<NodeId>,
    backups: BTreeMap<NodeId, Backup>,
    /// The change that the operator is pressing for.
    change: Option<Change>,
    restart_markers: bool,
    outcome: Outcome,
}

impl Chaos {
    fn new(seed: u64, plant: Plant) -> Self {
        let mut rng = fastrand::Rng::with_seed(seed);
        let nodes = match rng.u8(..100) {
            _ if plant == Plant::Forwarding => rng.u16(6..=15),
            0 => rng.u16(10..=40),
            1..50 => rng.u16(1..=9),
            _ => [3, 3, 5][rng.usize(..3)],
        };
        let mut world = World::new(seed, nodes, rng.u16(1..=3));
        world.load = Some(ms([10, 50, 400][rng.usize(..3)]));
        world.snapshots = [0.0, 0.01, 0.2][rng.usize(..3)];
        world.large = [0.0, 0.0, 0.0, 0.01][rng.usize(..4)];
        world.config.timing.trim_delay = ms([0, 500, 15_000][rng.usize(..3)]);
        world.padding = if plant == Plant::Forwarding { 9000 } else { 0 };
        world.reuses_ids = plant == Plant::VoteUnderOldId;
        let members: Vec<_> = (0..nodes).map(NodeId).collect();
        for &id in &members {
            world.hardware.disk(id).skips_sync = plant == Plant::AckBeforeSync;
            world.start(id);
        }
        let restart_markers =
            plant == Plant::RestartMarkers || plant == Plant::Forwarding && rng.bool();
        let (damaged, backups, outcome) = Default::default();
        Self {
            world,
            members,
            next_id: nodes,
            damaged,
            backups,
            change: None,
            restart_markers,
            outcome,
        }
    }

    /// Each run has its own few kinds of fault and its own pace, so that rare mixtures come up.
    fn run(mut self) -> Outcome {
        let rng = &mut self.world.rng;
        let faults: Vec<_> = FAULTS.into_iter().filter(|_| rng.bool()).collect();
        let pace = [100, 500, 2000][rng.usize(..3)];
        while self.world.elapsed() < secs(25) {
            let (gap, fault) = (self.world.rng.u64(..pace), self.world.rng.choice(&faults));
            self.world.run(ms(gap));
            self.assert_none_forgot();
            self.operate();
            match fault.filter(|_| self.world.rng.u64(..4000) < 400 + pace) {
                Some(&fault) if self.inflict(fault).is_some() => {
                    *self.outcome.faults.entry(fault).or_default() += 1;
                }
                _ => self.mend_something(),
            }
        }
        self.recover();
        self.assert_none_forgot();
        (0..self.next_id)
            .for_each(|id| self.outcome.disks += self.world.hardware.disk(NodeId(id)).tally);
        let entries = self.world.histories.iter().map(|history| history.len()).sum();
        let (elections, frames) = (self.world.elections, self.world.hardware.sent().0);
        Outcome { entries, elections, frames, ..self.outcome }
    }

    /// No fault here puts a machine back with its memory.
    fn assert_none_forgot(&self) {
        assert_eq!(self.world.forgetful, [], "a node forgot what it had acknowledged");
    }

    /// Leaders are hit more often than their share.
    fn victim(&mut self) -> NodeId {
        let any = self.members[self.world.rng.usize(..self.members.len())];
        let leader = self.world.leader(0).filter(|id| self.members.contains(id));
        leader.filter(|_| self.world.rng.u8(..3) == 0).unwrap_or(any)
    }

    fn some_members(&mut self) -> Vec<NodeId> {
        let count = self.world.rng.usize(1..=self.members.len().div_ceil(2));
        (0..count).map(|_| self.victim()).collect()
    }

    /// Cuts a node's power, or only ends its process.
    fn crash(&mut self, id: NodeId) {
        if self.restart_markers && self.world.rng.u8(..5) > 0 {
            self.world.kill(id);
        } else {
            self.world.cut_power(id);
        }
    }

    fn inflict(&mut self, fault: Fault) -> Option<()> {
        let id = self.victim();
        match fault {
            Fault::Kill if self.restart_markers => {
                self.world.kill(id);
                self.world.start(id);
            }
            Fault::Kill => self.world.stop(id),
            Fault::PowerCut => self.some_members().into_iter().for_each(|id| self.crash(id)),
            Fault::CrashAtWrite => self.crash_at_write(id),
            Fault::Blackout => self.members.clone().into_iter().for_each(|id| self.crash(id)),
            Fault::Wipe => self.damage(id, Backup::default())?,
            Fault::Rollback => self.damage(id, self.backups.get(&id)?.clone())?,
            Fault::Freeze => self.world.hardware.freeze(id, ms(self.world.rng.u64(..4000))),
            Fault::Partition | Fault::OneWayCut => {
                let (side, outward) = (self.some_members(), self.world.rng.bool());
                let both = fault == Fault::Partition;
                self.world.partition(&side, both || outward, both || !outward);
            }
            Fault::BadWeather => {
                let jitter = ms(self.world.rng.u64(..300));
                let [loss, duplication, reordering, hiccups] =
                    [(); 4].map(|()| 0.4 * self.world.rng.f64().powi(3));
                self.world.hardware.weather =
                    Weather { loss, duplication, reordering, jitter, hiccups };
            }
            Fault::SlowDisk => {
                self.world.hardware.disk(id).latency = ms(self.world.rng.u64(..1500))
            }
            Fault::BrokenDisk => self.world.hardware.disk(id).broken = true,
            Fault::Add | Fault::Drain | Fault::Remove | Fault::DeclareDead => {
                self.begin_change(fault, id)?;
            }
        }
        Some(())
    }

    /// Cuts the power as one of the node's next few writes lands, or within a few steps of that.
    fn crash_at_write(&mut self, id: NodeId) {
        let world = &mut self.world;
        let end = world.hardware.now() + secs(2);
        let target = world.hardware.disk(id).tally.writes + world.rng.u64(1..4);
        while world.hardware.disk(id).tally.writes < target && world.step(end) {}
        for _ in 0..world.rng.u8(..4) {
            world.step(end);
        }
        self.crash(id);
    }

    fn may_damage(&self, id: NodeId) -> bool {
        let others = self.damaged.iter().filter(|other| **other != id).count();
        self.change.is_none() && others < (self.members.len() - 1) / 2
    }

    fn damage(&mut self, id: NodeId, backup: Backup) -> Option<()> {
        self.may_damage(id).then(|| {
            self.crash(id);
            self.world.hardware.disk(id).restore(backup);
            self.damaged.insert(id);
        })
    }

    fn begin_change(&mut self, fault: Fault, id: NodeId) -> Option<()> {
        let founded = self.world.histories.iter().all(|history| history.len() > 0);
        if self.change.is_some() || !self.damaged.is_empty() || !founded {
            return None;
        }
        self.world.config.may_found = false;
        self.change = Some(match fault {
            Fault::Add => {
                let new = node(self.next_id);
                self.next_id += 1;
                self.members.push(new.id);
                self.world.config.nodes.push(new.clone());
                Change::Add(new)
            }
            Fault::Drain if self.members.len() > 1 => Change::Drain(id),
            Fault::Remove if self.members.len() > 1 => Change::Remove(id),
            Fault::DeclareDead if self.may_damage(id) => {
                self.world.cut_power(id);
                self.members.retain(|member| *member != id);
                Change::DeclareDead(id)
            }
            _ => return None,
        });
        Some(())
    }

    /// The operator: takes backups, and repeats a change until every member shows it done.
    fn operate(&mut self) {
        let id = self.victim();
        if self.world.rng.u8(..4) == 0 {
            self.backups.insert(id, self.world.hardware.disk(id).backup());
        }
        let processes = &self.world.processes;
        let serves = |id: &NodeId| processes.get(id).is_some_and(|it| it.cluster.serving());
        self.damaged.retain(|id| !serves(id));

        let Some(change) = self.change.clone() else { return };
        let shards = self.world.histories.len();
        let (subject, standing, votes) = match change {
            Change::Add(Node { id, .. })
            | Change::Move(Node { id, .. })
            | Change::Acknowledge(id)
            | Change::SkipWait(id) => (id, NodeState::Active, shards),
            Change::Drain(id) => (id, NodeState::Draining, shards),
            Change::Remove(id) => (id, NodeState::Removed, 0),
            Change::DeclareDead(id) => (id, NodeState::Dead, 0),
        };
        let shows =
            |it: &NodeStatus| (it.node.id, it.standing, it.votes) == (subject, standing, votes);
        let mut others = self.members.iter().filter(|id| **id != subject);
        if !others.all(|id| serves(id) && processes[id].cluster.status().nodes.iter().any(shows))
            || standing == NodeState::Active && !serves(&subject)
        {
            if self.world.processes.contains_key(&id) && !self.world.hardware.is_frozen(id) {
                let _ = self.world.cluster(id).change_nodes(change);
            }
            return;
        }
        self.change = (standing == NodeState::Draining).then_some(Change::Remove(subject));
        if votes == 0 {
            self.members.retain(|member| *member != subject);
            self.world.config.nodes.retain(|it| it.id != subject);
            // A removed node may well be left running.
            if self.world.rng.bool() {
                self.world.stop(subject);
            }
        }
    }

    fn mend_something(&mut self) {
        match self.world.rng.u8(..6) {
            0 => self.world.hardware.heal(),
            1 => self.world.hardware.weather = Weather::default(),
            2 => self.members.clone().into_iter().for_each(|id| self.mend(id)),
            _ => self.some_members().into_iter().for_each(|id| self.mend(id)),
        }
    }

    fn mend(&mut self, id: NodeId) {
        let disk = self.world.hardware.disk(id);
        (disk.broken, disk.latency) = (false, ms(1));
        self.world.start(id);
    }

    fn recover(&mut self) {
        self.world.hardware.heal();
        self.world.hardware.weather = Weather::default();
        for round in 0..120 {
            // A failure that a disk reported just before it was mended still stops its node.
            self.members.clone().into_iter().for_each(|id| self.mend(id));
            if round >= 10 && self.change.is_none() {
                break;
            }
            self.world.run(ms(500));
            self.operate();
        }
        self.world.run_until(&format!("{:?} is done", self.change), Duration::ZERO, |_| {
            self.change.is_none()
        });
        self.world.drain(&self.members, secs(30));
    }
}

/// Runs the seeds on a few threads. Returns the sum of the runs that passed, and why others failed.
fn sweep(seeds: Range<u64>, plant: Plant) -> (Outcome, BTreeMap<u64, String>) {
    let (seeds, results) = (Mutex::new(seeds), Mutex::<(Outcome, BTreeMap<_, _>)>::default());
    let next = || seeds.lock().unwrap().next();
    let work = || {
        while let Some(seed) = next() {
            let outcome = catch_unwind(|| Chaos::new(seed, plant).run());
            let (total, failures) = &mut *results.lock().unwrap();
            match outcome {
                Ok(outcome) => total.add(outcome),
                Err(panic) => {
                    let text = panic.downcast_ref::<&str>().map(|text| text.to_string());
                    failures.insert(seed, text.or(panic.downcast().ok().map(|it| *it)).unwrap());
                }
            }
        }
    };
    let threads = std::thread::available_parallelism().map_or(1, |count| count.get().min(6));
    std::thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(work))));
    results.into_inner().unwrap()
}

impl Outcome {
    fn add(&mut self, other: Self) {
        for (fault, count) in other.faults {
            *self.faults.entry(fault).or_default() += count;
        }
        self.disks += other.disks;
        self.elections += other.elections;
        self.entries += other.entries;
        self.frames += other.frames;
    }
}

fn assert_all_pass(seeds: Range<u64>, plant: Plant) -> Outcome {
    let (total, failures) = sweep(seeds, plant);
    println!("{total:?}");
    failures
        .iter()
        .for_each(|(seed, why)| println!("seed {seed}: {}", why.lines().next().unwrap_or("")));
    assert!(failures.is_empty(), "{} seeds failed", failures.len());
    total
}

fn assert_caught(plant: Plant, seeds: Range<u64>, symptom: &str) {
    let (_, failures) = sweep(seeds, plant);
    let caught = failures.values().filter(|why| why.contains(symptom)).count();
    println!("{} runs failed, {caught} of them with `{symptom}`", failures.len());
    assert!(caught > 0, "the checker missed the planted bug");
}

#[test]
fn every_fault_leaves_one_history_and_loses_nothing() {
    let Outcome { faults, disks, .. } = assert_all_pass(0..300, Plant::Nothing);
    assert_eq!(faults.len(), FAULTS.len(), "some fault never happened");
    assert!(
        [disks.cold_starts, disks.swaps, disks.truncations, disks.installs]
            .iter()
            .all(|it| *it > 50)
    );
}

#[test]
fn every_fault_leaves_one_history_when_processes_keep_their_ids() {
    assert_all_pass(0..200, Plant::RestartMarkers);
}

#[test]
fn every_fault_leaves_one_history_when_payloads_are_forwarded() {
    assert_all_pass(0..40, Plant::Forwarding);
}

#[test]
fn a_seed_replays_exactly() {
    for seed in 0..5 {
        assert_eq!(Chaos::new(seed, Plant::Nothing).run(), Chaos::new(seed, Plant::Nothing).run());
    }
}

/// Under random faults a living leader nearly always reaches the impostor first, which halts on
/// finding that it has forgotten entries. `scenarios` has the case in which the vote comes first.
#[test]
fn random_faults_expose_a_node_that_keeps_its_old_id() {
    assert_caught(Plant::VoteUnderOldId, 0..100, "forgot what it had acknowledged");
}

#[test]
fn the_checker_catches_an_acknowledgement_before_the_sync() {
    assert_caught(Plant::AckBeforeSync, 0..30, "broken promise");
}

#[test]
#[ignore = "takes as long as it is given seeds for"]
fn soak() {
    let given = std::env::var("HAWSER_SEEDS").ok().map(|range| {
        let (from, to) = range.split_once("..").expect("HAWSER_SEEDS is FROM..TO");
        from.parse().unwrap()..to.parse().unwrap()
    });
    let fresh = fastrand::u64(..1 << 48);
    let seeds = given.unwrap_or(fresh..fresh + 10_000);
    println!("seeds {seeds:?}");
    assert_all_pass(seeds.clone(), Plant::Forwarding);
    assert_all_pass(seeds.clone(), Plant::Nothing);
    assert_all_pass(seeds, Plant::RestartMarkers);
}
