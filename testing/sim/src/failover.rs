//! An experiment with an oracle: relays fail under steady traffic, and no send may wait for long.
//!
//! A [`Scene`] has one fault, which strikes a cluster that may already be degraded, and later ends.
//! Every send is held to the scene's [bound](Scene::bound), those during the recovery too, and no
//! shard may elect a leader without cause. All times are virtual.

mod scene;
mod traffic;

use std::fmt;
use std::ops::Range;
use std::time::Duration;

use hawser_cluster::{NodeId, ShardId};

pub use self::scene::{Choices, Condition, Failure, Scene, Sequel, Target};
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
/// How long after the fault its [`Sequel`] comes, and the fault's stall is taken to be over.
const SEQUEL_MS: u64 = 5000;

/// What a [`Scene`] showed.
#[derive(Debug, Clone)]
pub struct Outcome {
    /// What was played.
    pub scene: Scene,
    /// The longest wait from a send to its record.
    pub stall: Duration,
    /// Whose send that was, and how many milliseconds after the fault it was made.
    pub slowest: (usize, i64),
    /// The 99th percentile of the waits that began in the second half of the fault, and the longest.
    pub later_waits: [Duration; 2],
    /// How often phones changed relay in that half.
    pub later_moves: u64,
    /// The longest wait that began after the fault had ended.
    pub recovery: Duration,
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
        let [p99, most] = self.later_waits.map(|it| it.as_millis());
        write!(out, "later p99 {p99} ms, at most {most}, {} moves; ", self.later_moves)?;
        write!(out, "recovery {} ms; ", self.recovery.as_millis())?;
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
        shape.geography = self.geography;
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
        let mut victims = self.victims(world);
        let mut survivors = Vec::from_iter((0..self.nodes).filter(|it| !victims.contains(it)));
        world.dice.shuffle(&mut survivors);
        let witness = *survivors.last().expect("a majority survives");
        self.degrade(world, &survivors);
        traffic.run(world, SETTLING_MS);
        traffic.start_timing(world);
        let mut before = leaderships(world, witness);
        let phase_ms = world.dice.between(0, 99) as u64;
        traffic.run(world, CALM_MS + phase_ms);

        let (struck_ms, mut elected) = (world.latest_ms(), Duration::ZERO);
        let (mut needless_elections, mut moves) = (0, 0);
        let mut stand_ins = Vec::new();
        world.narrate(format_args!("FAULT {:?} of nodes {victims:?}", self.failure));
        victims.iter().for_each(|victim| self.strike(world, *victim, &survivors, ms(FAULT_MS)));
        for step in 0..FAULT_MS / STEP_MS {
            if step == SEQUEL_MS / STEP_MS {
                moves = traffic.moves;
                if let Some(sequel) = self.sequel {
                    let now = leaderships(world, witness);
                    needless_elections += elections(&before, &now, &victims);
                    stand_ins
                        .extend((0..now.len()).filter(|it| !is_spared(&before[*it], &victims)));
                    before = now;
                    victims.extend(self.follow_up(world, sequel, &survivors));
                }
            }
            traffic.run(world, STEP_MS);
            let has_leaders = leaderships(world, witness).iter().all(|it| is_spared(it, &victims));
            if has_leaders && elected.is_zero() {
                elected = ms(world.latest_ms() - struck_ms);
            }
        }
        let after = leaderships(world, witness);
        // Whoever won an election may yet hand the shard to a node that is preferred for it.
        for shard in stand_ins {
            let cluster = world.servers[witness].cluster().expect("it is running");
            let order = cluster.preferred_leaders(ShardId(shard as u16));
            let rank = |it: Leadership| order.iter().position(|node| Some(node.0.into()) == it.0);
            let ranks = rank(after[shard]).zip(rank(before[shard]));
            before[shard].1 += u64::from(ranks.is_some_and(|(new, old)| new < old));
        }
        needless_elections += elections(&before, &after, &victims);
        let (later_moves, ended_ms) = (traffic.moves - moves, world.latest_ms());

        world.narrate(format_args!("the fault ends"));
        world.hardware.heal();
        victims.iter().for_each(|victim| world.start(*victim));
        traffic.run(world, RECOVERY_MS);
        let waits = traffic.finish(world);
        let (stall, phone, sent_ms) = waits.last().copied().unwrap_or_default();
        let percentile = |sent_ms: Range<u64>, percent: usize| {
            let waits = Vec::from_iter(waits.iter().filter(|it| sent_ms.contains(&it.2)));
            let rank = (waits.len() * percent).div_ceil(100).saturating_sub(1);
            waits.get(rank).map_or(Duration::ZERO, |it| it.0)
        };
        Outcome {
            scene: self,
            stall,
            slowest: (phone, sent_ms as i64 - struck_ms as i64),
            later_waits: [99, 100].map(|it| percentile(struck_ms + SEQUEL_MS..ended_ms, it)),
            later_moves,
            recovery: percentile(ended_ms..u64::MAX, 100),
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
                let region = self.region.map_or(world.shape.region(nodes[0]), usize::from);
                nodes.retain(|it| world.shape.region(*it) == region);
            }
            Target::Minority => nodes.truncate((self.nodes - 1) / 2),
        }
        nodes
    }

    /// Returns its victim, if it has one. The last survivor is spared.
    fn follow_up(self, world: &mut World, sequel: Sequel, survivors: &[usize]) -> Option<usize> {
        let (witness, others) = survivors.split_last().expect("a majority survives");
        let leaders = leaderships(world, *witness);
        let leader = *others.iter().find(|it| leaders.iter().any(|led| led.0 == Some(**it)))?;
        world.narrate(format_args!("SEQUEL {sequel:?}, of leader {leader}"));
        match sequel {
            Sequel::Leader if others.len() > self.nodes / 2 => {
                let rest = Vec::from_iter(survivors.iter().copied().filter(|it| *it != leader));
                self.strike(world, leader, &rest, ms(FAULT_MS - SEQUEL_MS));
                return Some(leader);
            }
            Sequel::Leader => {}
            Sequel::Pause => world.freeze(leader, scene::PAUSE),
            Sequel::PauseOfAll => survivors.iter().for_each(|it| world.freeze(*it, scene::PAUSE)),
            Sequel::LongerRoundTrips => {
                world.shape.geography = self.geography.doubled();
                let delays = world.shape.geography.delays(world.shape.layout.regions.into());
                world.hardware.set_delay(delays);
            }
        }
        None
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

    fn strike(self, world: &mut World, victim: usize, survivors: &[usize], time: Duration) {
        match self.failure {
            Failure::Kill => world.stop(victim, End::Killed),
            Failure::PowerCut => world.stop(victim, End::PowerCut),
            Failure::Pause => world.freeze(victim, time),
            Failure::HungNode => world.hang(victim, Thread::Node, time),
            Failure::HungConsensus => world.hang(victim, Thread::Consensus, time),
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

/// A shard's leader and term.
type Leadership = (Option<usize>, u64);

fn is_spared(leadership: &Leadership, victims: &[usize]) -> bool {
    leadership.0.is_some_and(|leader| !victims.contains(&leader))
}

/// How many terms have begun in shards whose leaders were spared.
fn elections(before: &[Leadership], after: &[Leadership], victims: &[usize]) -> u64 {
    let spared = before.iter().zip(after).filter(|(old, _)| is_spared(old, victims));
    spared.map(|(old, new)| new.1.saturating_sub(old.1)).sum()
}

/// Each shard's, as a running server sees them.
fn leaderships(world: &World, server: usize) -> Vec<Leadership> {
    let shards = world.servers[server].cluster().expect("it is running").status().shards;
    shards.into_iter().map(|it| (it.leader.map(|node| node.0.into()), it.term)).collect()
}
