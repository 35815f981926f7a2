//! What fails, in what kind of cluster, and how long a send may then wait.

use std::fmt;
use std::time::Duration;

use clap::ValueEnum;

use crate::dice::{Dice, ms};
use crate::geography::Geography;

/// The longest wait for a processor on a busy machine, and on a slow one.
pub(super) const BUSY: Duration = ms(30);
pub(super) const SLOW: Duration = ms(300);
/// A slow disk's sync.
pub(super) const SYNC: Duration = ms(1000);
/// A pause that must cause no outage.
pub(super) const PAUSE: Duration = ms(400);

/// What befalls the target.
#[derive(Debug, Clone, Copy, PartialEq, Eq, ValueEnum)]
pub enum Failure {
    /// The process ends, and its connections close.
    Kill,
    /// The process ends, and its connections fall silent.
    PowerCut,
    /// All its threads stop.
    Pause,
    /// It is cut off from the other relays, but not from phones.
    Partition,
    /// Only what it sends to them is lost.
    Mute,
    /// Only what they send to it is lost.
    Deaf,
    /// The node's thread stops.
    HungNode,
    /// The consensus thread stops.
    HungConsensus,
}

/// Which relays fail. Each has phones of its own, and takes its turns as a forwarder.
#[derive(Debug, Clone, Copy, PartialEq, Eq, ValueEnum)]
pub enum Target {
    /// One that leads.
    Leader,
    /// One that leads nothing, if there is one.
    Follower,
    /// All of one region.
    Region,
    /// As many as the cluster can spare.
    Minority,
}

/// What else is wrong, from well before the fault until the end.
#[derive(Debug, Clone, Copy, PartialEq, Eq, ValueEnum)]
pub enum Condition {
    /// Nothing.
    Healthy,
    /// Every relay keeps waiting up to 30 ms for a processor.
    Busy,
    /// One relay in eight keeps waiting up to 300 ms. They survive the fault.
    SlowNodes,
    /// One relay in eight takes a second to sync. They survive the fault.
    SlowDisks,
}

/// What else happens while the fault lasts, once its stall is over.
#[derive(Debug, Clone, Copy, PartialEq, Eq, ValueEnum)]
pub enum Sequel {
    /// A surviving leader fails in the same way, if a majority is then left.
    Leader,
    /// A surviving leader pauses for 0.4 s.
    Pause,
    /// Every surviving relay pauses for 0.4 s.
    PauseOfAll,
    /// Every round trip doubles, those of phones too.
    LongerRoundTrips,
}

/// The parts of a [`Scene`] that are not to be drawn from its seed.
#[derive(Debug, Clone, Copy, Default, clap::Args)]
pub struct Choices {
    /// How many relays there are. Four cannot spare every region.
    #[arg(long, value_parser = clap::value_parser!(u16).range(3..))]
    pub nodes: Option<u16>,
    /// Or how many each region has, as in 5,4,4.
    #[arg(long, value_parser = triple, conflicts_with = "nodes")]
    pub layout: Option<[u16; 3]>,
    /// The round trips between regions 0 and 1, 0 and 2, and 1 and 2. The default is 70,80,150.
    #[arg(long, value_parser = triple)]
    pub rtt_ms: Option<[u16; 3]>,
    /// That from a phone to its own region. The default is 20.
    #[arg(long)]
    pub client_rtt_ms: Option<u16>,
    /// What else happens during the fault.
    #[arg(long)]
    pub then: Option<Sequel>,
    /// What befalls the target.
    #[arg(long)]
    pub failure: Option<Failure>,
    /// Which relays fail.
    #[arg(long)]
    pub target: Option<Target>,
    /// Which region, if one fails.
    #[arg(long, value_parser = clap::value_parser!(u8).range(..3))]
    pub region: Option<u8>,
    /// What else is wrong.
    #[arg(long)]
    pub condition: Option<Condition>,
    /// The messages a second of all phones together. The default is 100.
    #[arg(long)]
    pub rate: Option<u64>,
    /// Those that one phone sends besides, to a group in the farthest region.
    #[arg(long, default_value_t = 0)]
    pub hot_rate: u64,
}

fn triple(text: &str) -> Result<[u16; 3], &'static str> {
    let numbers: Option<Vec<u16>> = text.split(',').map(|it| it.parse().ok()).collect();
    numbers.and_then(|it| it.try_into().ok()).ok_or("expected three numbers, as in 5,4,4")
}

impl Choices {
    /// Draws the rest.
    pub fn draw(self, seed: u64) -> Scene {
        fn any<T: ValueEnum + Copy>(dice: &mut Dice) -> T {
            *dice.pick(T::value_variants()).expect("it has variants")
        }
        let dice = &mut Dice::new(!seed);
        let (usual, laid_out) = (Geography::default(), self.layout.map(|it| it.iter().sum()));
        Scene {
            seed,
            nodes: self.nodes.or(laid_out).unwrap_or(dice.of([3, 5, 9, 11, 15])).into(),
            geography: Geography {
                sizes: self.layout,
                rtt_ms: self.rtt_ms.unwrap_or(usual.rtt_ms),
                client_rtt_ms: self.client_rtt_ms.unwrap_or(usual.client_rtt_ms),
            },
            sequel: self.then,
            region: self.region,
            failure: self.failure.unwrap_or(any(dice)),
            target: self.target.unwrap_or(any(dice)),
            condition: self.condition.unwrap_or(any(dice)),
            rate: self.rate.unwrap_or(100),
            hot_rate: self.hot_rate,
        }
    }
}

/// One run of the experiment.
#[derive(Debug, Clone, Copy)]
pub struct Scene {
    pub(super) seed: u64,
    pub(super) nodes: usize,
    pub(super) geography: Geography,
    pub(super) sequel: Option<Sequel>,
    pub(super) failure: Failure,
    pub(super) target: Target,
    pub(super) region: Option<u8>,
    pub(super) condition: Condition,
    pub(super) rate: u64,
    pub(super) hot_rate: u64,
}

impl Scene {
    /// The longest that a send may wait.
    pub fn bound(&self) -> Duration {
        let lost = match self.target {
            Target::Leader | Target::Follower => 1,
            Target::Region => self.nodes.div_ceil(3),
            Target::Minority => (self.nodes - 1) / 2,
        };
        let goal = match self.target {
            Target::Minority if lost > 1 => ms(5000),
            // In a smaller cluster, one relay may be a whole region.
            Target::Leader | Target::Follower if self.nodes >= 6 => ms(1500),
            _ => ms(3000),
        };
        // Gateways go on answering pings, so phones stay until the other thread has noticed.
        let hang = match self.failure {
            Failure::HungNode | Failure::HungConsensus => ms(500),
            _ => Duration::ZERO,
        };
        let needs_the_slow = self.nodes - lost - self.nodes.div_ceil(8) <= self.nodes / 2;
        let allowance = match self.condition {
            Condition::Healthy => Duration::ZERO,
            Condition::Busy => 10 * BUSY,
            Condition::SlowNodes => 5 * SLOW,
            // A vote, the first entry and a message each wait for their own sync, and most for one in flight.
            Condition::SlowDisks if needs_the_slow => 5 * SYNC,
            // The nearest majority of the rest may be farther away.
            Condition::SlowDisks => ms(300),
        };
        goal + hang + allowance
    }
}

impl fmt::Display for Scene {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Self { seed, nodes, failure, target, condition, .. } = self;
        write!(out, "seed {seed}, {failure:?} of a {target:?} among {nodes}, {condition:?}")?;
        self.sequel.map_or(Ok(()), |sequel| write!(out, ", then {sequel:?}"))
    }
}
