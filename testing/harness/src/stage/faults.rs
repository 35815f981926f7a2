//! Plays the plan's faults, each on a thread of its own.
//!
//! A node that loses power is frozen rather than killed, so that its connections fall silent
//! without closing. It is killed, and its disk dealt with, when its machine would have booted.

use std::io;
use std::sync::mpsc::RecvTimeoutError;
use std::sync::{Condvar, Mutex, MutexGuard};
use std::thread;
use std::time::Duration;

use anyhow::Context;
use hawser_checker::Struck;
use hawser_workload::{EdgeTarget, Fault, FaultKind, GroupId, Target, Time};

use super::disk::Image;
use super::local::Stage;
use super::shim::Ailment;
use super::slowdowns::{Slowdowns, TIME_SLICE};
use crate::conductor::CommitWatch;
use crate::script::Zero;

/// How often a fault that waits for a commit looks to see whether the run is over.
const GLANCE: Duration = Duration::from_millis(100);
/// Longer than an election.
const HINDSIGHT: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Default)]
struct Condition {
    down: bool,
    partitions: u32,
}

pub(crate) struct Director<'a> {
    stage: &'a Stage,
    commits: CommitWatch,
    /// Finds the id under which the relays know a group.
    group_id: &'a (dyn Fn(GroupId) -> hawser_protocol::GroupId + Sync),
    zero: Zero,
    conditions: Mutex<Vec<Condition>>,
    slowdowns: Slowdowns,
    over: Mutex<bool>,
    ending: Condvar,
}

impl<'a> Director<'a> {
    pub(crate) fn new(
        stage: &'a Stage,
        commits: CommitWatch,
        group_id: &'a (dyn Fn(GroupId) -> hawser_protocol::GroupId + Sync),
        zero: Zero,
    ) -> Self {
        let conditions = Mutex::new(vec![Condition::default(); stage.nodes.len()]);
        Self {
            stage,
            commits,
            group_id,
            zero,
            conditions,
            slowdowns: Slowdowns::default(),
            over: false.into(),
            ending: Condvar::new(),
        }
    }

    /// Plays `faults` for as long as `run` takes, and says which struck.
    pub(crate) fn during<T>(
        &self,
        faults: &[Fault],
        run: impl FnOnce() -> anyhow::Result<T>,
    ) -> anyhow::Result<(T, Vec<Struck>)> {
        thread::scope(|scope| {
            let threads: Vec<_> =
                faults.iter().map(|fault| scope.spawn(|| self.play(fault))).collect();
            let result = run();
            *self.over.lock().expect("a panic ends the process") = true;
            self.ending.notify_all();
            let mut struck = Vec::new();
            for (thread, fault) in threads.into_iter().zip(faults) {
                let played = thread.join().expect("a panic ends the process");
                match played.with_context(|| format!("{} at {}", fault.kind.name(), fault.at))? {
                    Some(blow) => struck.push(blow),
                    None => eprintln!("The {} at {} never struck.", fault.kind.name(), fault.at),
                }
            }
            struck.sort_by_key(|blow| blow.at);
            Ok((result?, struck))
        })
    }

    /// Returns whether the run is still going on.
    fn sleep_until(&self, time: Time) -> bool {
        let over = self.over.lock().expect("a panic ends the process");
        let waited = self.ending.wait_timeout_while(over, self.zero.until(time), |over| !*over);
        !*waited.expect("a panic ends the process").0
    }

    fn conditions(&self) -> MutexGuard<'_, Vec<Condition>> {
        self.conditions.lock().expect("a panic ends the process")
    }

    fn play(&self, fault: &Fault) -> io::Result<Option<Struck>> {
        let mut images = Vec::new();
        if fault.kind == FaultKind::Restore && self.sleep_until(fault.at - fault.age) {
            // Who will be struck is not known yet.
            images =
                self.stage.nodes.iter().map(|node| node.disk.image()).collect::<Result<_, _>>()?;
        }
        let Some(orderer) = self.await_moment(fault) else { return Ok(None) };
        if let Target::Edges(target) = fault.target {
            return self.play_on_edges(fault, target).map(Some);
        }
        let victims = self.choose(fault, orderer);
        let at = self.zero.now();
        self.strike(fault, &victims)?;

        let mut until = None;
        if fault.kind == FaultKind::SlowProcessor {
            self.throttle(&victims, fault.factor, fault.lasts.map_or(Time::NEVER, |it| at + it));
        }
        if fault.lasts.is_some_and(|lasts| self.sleep_until(at + lasts)) {
            until = Some(self.zero.now());
            self.relent(fault, &victims, &images)?;
        }
        let nodes = victims.iter().map(|&victim| self.stage.nodes[victim].name.clone()).collect();
        Ok(Some(Struck { at, until, kind: fault.kind, nodes, edges: Vec::new() }))
    }

    fn play_on_edges(&self, fault: &Fault, target: EdgeTarget) -> io::Result<Struck> {
        let (edges, at, mut until) = (&self.stage.edges, self.zero.now(), None);
        let victims = edges.strike(fault, target);
        if fault.lasts.is_some_and(|lasts| self.sleep_until(at + lasts)) {
            until = Some(self.zero.now());
            edges.relent(fault, &victims)?;
        }
        let edges = victims.iter().map(|&victim| edges.all[victim].name.clone()).collect();
        Ok(Struck { at, until, kind: fault.kind, nodes: Vec::new(), edges })
    }

    /// Lets the victims run for one part in `factor` of the time, until `end` or the run's end.
    fn throttle(&self, victims: &[usize], factor: f64, end: Time) {
        let schedule = |is_scheduled| {
            victims.iter().for_each(|&it| self.stage.nodes[it].set_scheduled(is_scheduled));
        };
        while self.zero.now() < end && self.sleep_until(self.zero.now() + TIME_SLICE) {
            schedule(false);
            thread::sleep(TIME_SLICE.mul_f64(factor - 1.0));
            schedule(true);
        }
    }

    /// Waits for the instant to strike, unless the run ends first. Gives the orderer, if wanted.
    fn await_moment(&self, fault: &Fault) -> Option<Option<usize>> {
        let find_orderer = || {
            let Target::Orderer(group) = fault.target else { return None };
            let conditions = self.conditions().clone();
            let sound = |node: usize| !conditions[node].down && conditions[node].partitions == 0;
            self.stage.orderer((self.group_id)(group), sound)
        };
        // If an election is going on at the instant, the last orderer is struck.
        let mut orderer = None;
        for early in [HINDSIGHT, GLANCE] {
            self.sleep_until(fault.at - early).then_some(())?;
            orderer = find_orderer().or(orderer);
        }
        self.sleep_until(fault.at).then_some(())?;
        let Some(mid_commit) = fault.mid_commit else { return Some(orderer) };
        let commit = self.commits.next(mid_commit.group);
        // Asking takes time, so it is done while waiting rather than after.
        while commit.recv_timeout(GLANCE) == Err(RecvTimeoutError::Timeout) {
            self.sleep_until(Time::ZERO).then_some(())?;
            orderer = find_orderer().or(orderer);
        }
        self.sleep_until(self.zero.now() + mid_commit.delay).then_some(orderer)
    }

    fn choose(&self, fault: &Fault, orderer: Option<usize>) -> Vec<usize> {
        let nodes = &self.stage.nodes;
        if is_background(fault) {
            return (0..nodes.len()).collect();
        }
        let mut conditions = self.conditions();
        let up =
            (0..nodes.len()).filter(|&node| !conditions[node].down && nodes[node].is_running());
        let mut victims: Vec<usize> = match fault.target {
            Target::Any | Target::Minority => fault
                .pick(up.filter(|&node| conditions[node].partitions == 0).collect(), nodes.len()),
            Target::All => up.collect(),
            Target::Edges(_) => Vec::new(),
            Target::Region(region) => up.filter(|&node| nodes[node].region == region).collect(),
            Target::Orderer(_) => up.filter(|&node| Some(node) == orderer).collect(),
        };
        victims.sort();
        for &victim in &victims {
            match fault.kind {
                FaultKind::Partition => conditions[victim].partitions += 1,
                _ => conditions[victim].down = true,
            }
        }
        victims
    }

    /// The directions that a partition of `victims` loses.
    fn severed(&self, victims: &[usize], one_way: bool) -> Vec<(usize, usize)> {
        let others = (0..self.stage.nodes.len()).filter(|node| !victims.contains(node));
        let outward = others.flat_map(|other| victims.iter().map(move |&victim| (victim, other)));
        let inward = outward.clone().filter(|_| !one_way).map(|(victim, other)| (other, victim));
        outward.chain(inward).collect()
    }

    fn strike(&self, fault: &Fault, victims: &[usize]) -> io::Result<()> {
        if fault.kind.only_slows() {
            return victims.iter().try_for_each(|&it| self.slowdowns.begin(self.stage, fault, it));
        }
        let mut nodes = victims.iter().map(|&victim| &self.stage.nodes[victim]);
        if let Some(ailment) = Ailment::of(fault.kind) {
            return nodes.try_for_each(|node| node.set_ailing(ailment, true));
        }
        match fault.kind {
            FaultKind::Partition => {
                let weather = self.stage.network.weather();
                self.severed(victims, fault.one_way)
                    .into_iter()
                    .for_each(|(a, b)| weather.cut(a, b));
            }
            FaultKind::Kill => {
                // Reaping a process takes a while, and all must stop at once.
                nodes.clone().for_each(|node| node.freeze());
                nodes.for_each(|node| node.kill());
            }
            _ => nodes.for_each(|node| node.freeze()),
        }
        Ok(())
    }

    fn relent(&self, fault: &Fault, victims: &[usize], images: &[Image]) -> io::Result<()> {
        if fault.kind.only_slows() {
            return victims.iter().try_for_each(|&victim| {
                self.conditions()[victim].down &= is_background(fault);
                self.slowdowns.end(self.stage, fault, victim)
            });
        }
        if fault.kind == FaultKind::Partition {
            let weather = self.stage.network.weather();
            self.severed(victims, fault.one_way).into_iter().for_each(|(a, b)| weather.heal(a, b));
            victims.iter().for_each(|&victim| self.conditions()[victim].partitions -= 1);
            return Ok(());
        }
        thread::scope(|scope| {
            let revive = |&victim| scope.spawn(move || self.revive(fault.kind, victim, images));
            let threads: Vec<_> = victims.iter().map(revive).collect();
            threads
                .into_iter()
                .try_for_each(|thread| thread.join().expect("a panic ends the process"))
        })
    }

    fn revive(&self, kind: FaultKind, victim: usize, images: &[Image]) -> io::Result<()> {
        let node = &self.stage.nodes[victim];
        let ailment = Ailment::of(kind);
        if ailment.is_some_and(Ailment::is_fatal) && node.is_running() {
            return Err(io::Error::other(format!("{} did not exit", node.name)));
        }
        if kind == FaultKind::FullDisk && !node.is_running() {
            return Err(io::Error::other(format!("{} exited for a full disk", node.name)));
        }
        if let Some(ailment) = ailment {
            node.set_ailing(ailment, false)?;
        }
        if kind == FaultKind::Pause {
            node.thaw();
        } else if ailment.is_none_or(Ailment::is_fatal) {
            if kind != FaultKind::Kill && ailment.is_none() {
                self.stage.network.weather().forget_connections(victim);
                node.kill();
            }
            match kind {
                FaultKind::PowerLoss => node.disk.lose_unsynced()?,
                FaultKind::Wipe => node.disk.wipe()?,
                FaultKind::Restore => node.disk.restore(&images[victim])?,
                _ => node.disk.survive()?,
            }
            node.start()?;
        }
        self.conditions()[victim].down = false;
        Ok(())
    }
}

/// Whether it slows the whole cluster, and so leaves every node open to other faults.
fn is_background(fault: &Fault) -> bool {
    fault.kind.only_slows() && fault.target == Target::All
}
