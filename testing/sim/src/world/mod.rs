//! Servers, phones and the links between them, and the clock that jumps to whatever is next.
//!
//! The cluster's own [`Hardware`] supplies the clock, the logs' disks and the links between nodes.
//! This adds what `hawser_relay::Relay` and a phone's driver would: threads, sockets and stores.

mod attackers;
mod cold_starts;
mod edges;
mod feeders;
mod gateways;
mod history;
mod links;
mod phones;
mod pushes;
mod releases;
mod servers;
mod starvation;
mod tripwire;
mod volumes;

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use bytes::Bytes;
use hawser_cluster::NodeId;
use hawser_cluster::sim::Hardware;
use hawser_mls::SigningKey;
use hawser_protocol::wire::{Federation, NodeCount, Relay};
use hawser_protocol::{Authority, DeviceId, GroupId};
use hawser_relay::Now;
use hawser_relay::link::Page;
use hawser_relay::node::{DirectoryKeys, Done, Job, Push};
use xxhash_rust::xxh3::Xxh3;

use self::attackers::Hostile;
use self::edges::{Edge, Wire};
use self::links::Link;
pub(crate) use self::phones::Phone;
#[cfg(test)]
pub(crate) use self::phones::Program;
pub(crate) use self::releases::NEXT;
pub(crate) use self::servers::{End, Image, Server, Thread, peer};
use self::tripwire::Tripwire;
pub(crate) use self::tripwire::{MOMENTS, Moment};
use crate::agenda::Agenda;
use crate::check::Ledger;
use crate::coverage::Coverage;
use crate::dice::{DAWN_MS, Dice};
use crate::shape::Shape;
use crate::violation::{Verdict, ensure};

/// More steps than this at one instant mean that some core is spinning.
const SPIN: u32 = 1_000_000;

/// Something due on one run of a server's or an edge's process, or of a phone's.
enum Step {
    Server(usize, u64, ServerStep),
    Phone(usize, u64, PhoneStep),
    Attacker(usize, PhoneStep),
}

enum ServerStep {
    ConsensusWakes,
    NodeWakes,
    GatewayWakes(usize),
    Preempted(starvation::Starvation),
    JobRuns(Box<Job>),
    JobReturns(Box<Done>),
    PushReturns(Box<Push>),
    History(history::HistoryStep),
    Edge(EdgeStep),
    Connects(u64),
    Frame(u64, Bytes),
    /// The link's socket can take more.
    Writable(u64),
    HangsUp(u64),
}

/// What an edge's uplink or a relay's feeder does next. `None` for a frame ends the connection.
enum EdgeStep {
    Wakes,
    Connects(u64),
    Frame(u64, Option<Bytes>),
}

enum PhoneStep {
    Wakes,
    /// The batch reaches the disk, and a little later the device is told so.
    Writes,
    Saved,
    Frame(u64, Bytes),
    Reset(u64),
}

pub(crate) struct World {
    pub(crate) shape: Shape,
    pub(crate) dice: Dice,
    pub(crate) hardware: Hardware,
    pub(crate) servers: Vec<Server>,
    pub(crate) edges: Vec<Edge>,
    pub(crate) phones: Vec<Phone>,
    pub(crate) attackers: Vec<Hostile>,
    /// The nodes in every server's config file.
    pub(crate) configured: Vec<usize>,
    /// How far all clocks have been put forward.
    pub(crate) skipped_ms: u64,
    pub(crate) ledger: Ledger,
    pub(crate) coverage: Coverage,
    /// Answers to [`World::read_history`].
    pub(crate) pages: Vec<Page>,
    /// The devices that a push service has taken a push for, each with its group.
    pub(crate) pushes: BTreeSet<(DeviceId, GroupId)>,
    /// Whether a node that has since stopped went by the next release's version.
    was_upgraded: bool,
    tripwire: Option<Tripwire>,
    pub(crate) authority: Authority,
    federation: Federation,
    links: BTreeMap<u64, Link>,
    links_made: u64,
    answer: cold_starts::Answer,
    wires: Vec<Wire>,
    agenda: Agenda<Step>,
    began: Instant,
    trace: Xxh3,
}

impl World {
    /// A world whose founding servers have just been started.
    pub(crate) fn new(shape: Shape, mut dice: Dice) -> Self {
        let regions = usize::from(shape.layout.regions);
        let hardware = Hardware::new(dice.number(), shape.geography.delays(regions));
        let authority = Authority::new(SigningKey::from_seed(&dice.seed()));
        let machines = 0..shape.nodes + shape.spares;
        let relay = |index| Relay {
            name: peer(&shape, index).name,
            region: shape.region(index) as u32,
            address: peer(&shape, index).client_address,
            retired: false,
        };
        let (authority_key, relays) =
            (authority.public_key(), machines.clone().map(relay).collect());
        let regions = (0..regions).map(|region| format!("region{region}")).collect();
        let node_count = Some(NodeCount { nodes: shape.nodes as u32, ..NodeCount::default() });
        let mut world = Self {
            servers: machines.map(|_| Server::new(&shape, &mut dice)).collect(),
            edges: (0..shape.edges).map(|_| Edge::new(hardware.now())).collect(),
            phones: Vec::new(),
            attackers: Vec::new(),
            configured: (0..shape.nodes).collect(),
            skipped_ms: 0,
            ledger: Ledger::default(),
            coverage: Coverage::default(),
            pages: Vec::new(),
            pushes: BTreeSet::new(),
            was_upgraded: false,
            tripwire: None,
            authority,
            federation: Federation {
                authority_key,
                regions,
                relays,
                node_count,
                ..Federation::default()
            },
            links: BTreeMap::new(),
            links_made: 0,
            answer: <_>::default(),
            wires: Vec::new(),
            agenda: Agenda::default(),
            began: hardware.now(),
            trace: Xxh3::new(),
            hardware,
            shape,
            dice,
        };
        (0..world.shape.nodes).for_each(|server| world.start(server));
        (0..world.shape.edges).for_each(|edge| world.start_edge(edge));
        (0..world.shape.phones).for_each(|_| world.unbox());
        world
    }

    pub(crate) fn now(&self) -> Instant {
        self.hardware.now()
    }

    pub(crate) fn elapsed(&self) -> Duration {
        self.now() - self.began
    }

    /// The true time since 1970, which no core knows.
    pub(crate) fn true_ms(&self) -> u64 {
        DAWN_MS + self.skipped_ms + self.elapsed().as_millis() as u64
    }

    /// The latest time that a sound clock might show.
    pub(crate) fn latest_ms(&self) -> u64 {
        self.true_ms() + self.shape.skew_ms + 1
    }

    /// A hash of every frame that anything has sent, and when.
    pub(crate) fn trace(&self) -> u64 {
        self.trace.digest() ^ u64::from(self.hardware.digest())
    }

    /// Lets time pass. Stops early, and says where, if a server trips the tripwire.
    pub(crate) fn run_until(&mut self, end: Instant) -> Verdict<Option<usize>> {
        let mut spin = (self.now(), 0);
        loop {
            let until = self.agenda.next_at().map_or(end, |at| at.min(end));
            let server = if let Some((NodeId(node), input)) = self.hardware.next(until) {
                self.give(node.into(), input);
                Some(node.into())
            } else if let Some((place, step)) = self.agenda.pop_due(self.now()) {
                match step {
                    Step::Server(host, ..) if self.thaws(host) > self.now() => {
                        self.agenda.postpone(self.thaws(host), place, step);
                        None
                    }
                    Step::Server(host, run, step) if self.run_of(host) == run => {
                        match self.edge_at(host) {
                            Some(edge) => self.step_edge(edge, step),
                            None => self.step_server(host, step)?,
                        }
                        (host < self.servers.len()).then_some(host)
                    }
                    Step::Phone(phone, run, step) if self.phones[phone].run == run => {
                        self.step_phone(phone, step)?;
                        None
                    }
                    Step::Attacker(attacker, step) => {
                        self.step_attacker(attacker, step);
                        None
                    }
                    Step::Server(..) | Step::Phone(..) => None,
                }
            } else {
                return Ok(None);
            };
            if server.is_some_and(|server| self.trips(server)) {
                return Ok(server);
            }
            spin = (self.now(), if spin.0 == self.now() { spin.1 + 1 } else { 0 });
            ensure!(spin.1 < SPIN, Invariant, "time has stopped, at server {server:?}");
        }
    }

    /// Tells the story of the run, when it is being replayed.
    pub(crate) fn narrate(&self, what: std::fmt::Arguments) {
        tracing::info!(target: "sim", "{:.3?} {what}", self.elapsed());
    }

    fn directory_keys(&self, server: usize) -> DirectoryKeys {
        let key = self.authority.endorse(SigningKey::from_seed(&[server as u8; 32]));
        DirectoryKeys { trust: self.authority.trust(), key }
    }

    /// An edge's clocks are true.
    fn clock(&self, host: usize) -> Now {
        let Some(server) = self.servers.get(host) else {
            return Now { instant: self.now(), wall_ms: self.true_ms() };
        };
        let wall_ms = self.true_ms().saturating_add_signed(server.clock_ms);
        Now { instant: self.hardware.clock(NodeId(host as u16)), wall_ms }
    }

    /// When a host's monotonic clock will show `deadline`.
    fn time_of(&self, host: usize, deadline: Instant) -> Instant {
        match self.edge_at(host) {
            Some(_) => deadline.max(self.now()),
            None => self.hardware.time_of(NodeId(host as u16), deadline),
        }
    }

    fn thaws(&self, host: usize) -> Instant {
        self.edge_at(host).map_or_else(|| self.servers[host].thaws, |edge| self.edges[edge].thaws)
    }

    fn run_of(&self, host: usize) -> u64 {
        self.edge_at(host).map_or_else(|| self.servers[host].run, |edge| self.edges[edge].run)
    }

    fn on_server(&mut self, at: Instant, host: usize, step: ServerStep) {
        self.agenda.add(at, Step::Server(host, self.run_of(host), step));
    }

    fn on_phone(&mut self, at: Instant, phone: usize, step: PhoneStep) {
        self.agenda.add(at, Step::Phone(phone, self.phones[phone].run, step));
    }

    fn soon(&mut self, most: Duration) -> Instant {
        self.now() + self.dice.up_to(most)
    }
}

/// A timer that may be set again and again, and rings once, at the earliest time asked for.
#[derive(Default)]
struct Alarm(Option<Instant>);

impl Alarm {
    /// Returns whether a step must be scheduled for that time.
    fn set(&mut self, at: Instant) -> bool {
        let earlier = self.0.is_none_or(|set| at < set);
        if earlier {
            self.0 = Some(at);
        }
        earlier
    }

    /// Returns whether it is due, and if so clears it.
    fn rings(&mut self, now: Instant) -> bool {
        self.0.take_if(|at| *at <= now).is_some()
    }
}
