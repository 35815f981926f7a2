//! An experiment with an oracle: relays fail under steady traffic, and no send may wait for long.
//!
//! A [`Scene`] has one fault, which strikes a cluster that may already be degraded, and later ends.
//! Every send is held to the scene's [bound](Scene::bound), those during the recovery too, and no
//! shard may elect a leader without cause. All times are virtual.

mod scene;
mod traffic;

use std::fmt;
use std::time::Duration;

use hawser_cluster::NodeId;

pub use self::scene::{Choices, Condition, Failure, Scene, Target};
use self::traffic::{STEP_MS, Traffic};
use crate::dice::{Dice, ms};
use crate::overload::pass;
use crate::shape::Shape;
use crate::world::{End, Thread, World};

/// How long traffic runs before anything is timed, before the fault, during it and after it.
const SETTLING_MS: u64 = 4000;
const CALM_MS: u64 = 1000;
const FAULT_MS: u64 = 10_000;
const RECOVERY_MS: u64 = 6000;

/// What a [`Scene`] showed.
#[derive(Debug, Clone)]
pub struct Outcome {
    /// What was played.
    pub scene: Scene,
    /// The longest wait from a send to its record.
    pub stall: Duration,
    /// Whose send that was, and how many milliseconds after the fault it was made.
    pub slowest: (usize, i64),
    /// From the fault until a surviving node knew of a surviving leader for every shard.
    pub elected: Duration,
    /// Terms that began before the fault, or during it in a shard whose leader it spared.
    pub needless_elections: u64,
    /// The requests that phones made for each message, at relays that never restarted.
    pub requests_per_message: f64,
}

impl Outcome {
    /// Whether the oracle is content.
    pub fn passed(&self) -> bool {
        self.stall <= self.scene.bound() && self.needless_elections == 0
    }
}

impl fmt::Display for Outcome {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Self { scene, stall, slowest: (phone, at_ms), elected, .. } = self;
        let [stall, bound, elected] = [*stall, scene.bound(), *elected].map(|it| it.as_millis());
        write!(out, "{scene}: stall {stall} ms of {bound} (phone {phone} at {at_ms}); ")?;
        write!(out, "elected in {elected} ms, {} needlessly; ", self.needless_elections)?;
        let verdict = if self.passed() { "passed" } else { "FAILED" };
        write!(out, "{:.2} requests a message; {verdict}", self.requests_per_message)
    }
}

impl Scene {
    /// Plays it.
    pub fn run(self) -> Outcome {
        let mut shape = Shape::production(self.nodes, (6 * self.nodes).max(36));
        shape.layout.shards_per_region = self.nodes.div_ceil(6) as _;
        shape.rate_multiple += (self.hot_rate / 500) as u32;
        let world = &mut World::new(shape, Dice::new(self.seed));
        // Phones would shun the relays that they had found still starting.
        for (is_online, time_ms) in [(false, 4000), (true, 2000)] {
            (0..world.phones.len()).for_each(|phone| world.set_online(phone, is_online));
            pass(world, time_ms);
        }
        // A pause puts the relays' heartbeats out of step.
        for server in 0..self.nodes {
            let pause = ms(100) + world.dice.up_to(ms(100));
            world.freeze(server, pause);
        }
        let mut traffic = Traffic::new(world, self);
        let victims = self.victims(world);
        let mut survivors = Vec::from_iter((0..self.nodes).filter(|it| !victims.contains(it)));
        world.dice.shuffle(&mut survivors);
        let witness = *survivors.last().expect("a majority survives");
        self.degrade(world, &survivors);
        traffic.run(world, SETTLING_MS);
        traffic.start_timing(world);
        let before = leaderships(world, witness);
        let phase_ms = world.dice.between(0, 99) as u64;
        traffic.run(world, CALM_MS + phase_ms);

        let (struck_ms, mut elected) = (world.latest_ms(), Duration::ZERO);
        let is_spared = |leader: Option<usize>| leader.is_some_and(|it| !victims.contains(&it));
        world.narrate(format_args!("FAULT {:?} of nodes {victims:?}", self.failure));
        victims.iter().for_each(|victim| self.strike(world, *victim, &survivors));
        for _ in 0..FAULT_MS / STEP_MS {
            traffic.run(world, STEP_MS);
            let has_leaders = leaderships(world, witness).iter().all(|it| is_spared(it.0));
            if has_leaders && elected.is_zero() {
                elected = ms(world.latest_ms() - struck_ms);
            }
        }
        let terms = before.into_iter().zip(leaderships(world, witness));
        let needless = terms.filter(|(old, _)| is_spared(old.0)).map(|(old, new)| new.1 - old.1);
        let needless_elections = needless.sum();

        world.narrate(format_args!("the fault ends"));
        world.hardware.heal();
        victims.iter().for_each(|victim| world.start(*victim));
        traffic.run(world, RECOVERY_MS);
        let (stall, phone, sent_ms) = traffic.finish(world);
        Outcome {
            scene: self,
            stall,
            slowest: (phone, sent_ms as i64 - struck_ms as i64),
            elected,
            needless_elections,
            requests_per_message: traffic.requests_per_message(world),
        }
    }

    fn victims(self, world: &mut World) -> Vec<usize> {
        let mut nodes = Vec::from_iter(0..self.nodes);
        world.dice.shuffle(&mut nodes);
        let leaders = Vec::from_iter(leaderships(world, 0).into_iter().filter_map(|it| it.0));
        match self.target {
            Target::Leader | Target::Follower => {
                nodes.sort_by_key(|it| leaders.contains(it) != (self.target == Target::Leader));
                nodes.truncate(1);
            }
            Target::Region => {
                let region = world.shape.region(nodes[0]);
                nodes.retain(|it| world.shape.region(*it) == region);
            }
            Target::Minority => nodes.truncate((self.nodes - 1) / 2),
        }
        nodes
    }

    fn degrade(self, world: &mut World, survivors: &[usize]) {
        let until = world.now() + ms(SETTLING_MS + CALM_MS + FAULT_MS + RECOVERY_MS);
        let few = &survivors[..self.nodes.div_ceil(8)];
        world.narrate(format_args!("{:?}, in which the slow nodes are {few:?}", self.condition));
        match self.condition {
            Condition::Healthy => {}
            Condition::Busy => (0..self.nodes).for_each(|it| world.starve(it, scene::BUSY, until)),
            Condition::SlowNodes => few.iter().for_each(|it| world.starve(*it, scene::SLOW, until)),
            Condition::SlowDisks => {
                few.iter().for_each(|it| world.log_disk(*it).sync_time = scene::SYNC);
            }
        }
    }

    fn strike(self, world: &mut World, victim: usize, survivors: &[usize]) {
        match self.failure {
            Failure::Kill => world.stop(victim, End::Killed),
            Failure::PowerCut => world.stop(victim, End::PowerCut),
            Failure::Pause => world.freeze(victim, ms(FAULT_MS)),
            Failure::HungNode => world.hang(victim, Thread::Node, ms(FAULT_MS)),
            Failure::HungConsensus => world.hang(victim, Thread::Consensus, ms(FAULT_MS)),
            Failure::Partition | Failure::Mute | Failure::Deaf => {
                for other in survivors {
                    let (victim, other) = (NodeId(victim as u16), NodeId(*other as u16));
                    if self.failure != Failure::Deaf {
                        world.hardware.cut(victim, other);
                    }
                    if self.failure != Failure::Mute {
                        world.hardware.cut(other, victim);
                    }
                }
            }
        }
    }
}

/// Each shard's leader and term, as a running server sees them.
fn leaderships(world: &World, server: usize) -> Vec<(Option<usize>, u64)> {
    let shards = world.servers[server].cluster().expect("it is running").status().shards;
    shards.into_iter().map(|it| (it.leader.map(|node| node.0.into()), it.term)).collect()
}
