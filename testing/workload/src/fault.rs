//! The plan's faults: each entry's repetitions, with their draws made.

use std::time::Duration;

use crate::ids::GroupId;
use crate::random::{Random, Stream};
use crate::time::Time;
use crate::workload::{FaultKind, Target, Workload};

/// One blow to the relay.
#[derive(Clone, Debug, PartialEq)]
pub struct Fault {
    /// When it strikes, or starts to wait for a commit.
    pub at: Time,
    /// What it does.
    pub kind: FaultKind,
    /// To which nodes. [`Fault::pick`] draws them for `Any` and `Minority`.
    pub target: Target<GroupId>,
    /// How long after striking it is undone; `None` is for ever.
    pub lasts: Option<Duration>,
    /// The commit that it waits for.
    pub mid_commit: Option<MidCommit>,
    /// How old the disk of a [`FaultKind::Restore`] is.
    pub age: Duration,
    /// Whether a [`FaultKind::Partition`] loses only what its targets send.
    pub one_way: bool,
    /// How long a sync takes on a [`FaultKind::SlowDisk`].
    pub sync: Duration,
    /// How many times slower a [`FaultKind::SlowProcessor`] or [`FaultKind::SlowNetwork`] is.
    pub factor: f64,
    random: Random,
}

/// Holds a fault back until a commit is in flight.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct MidCommit {
    /// Wait until a client next sends a commit for this group,
    pub group: GroupId,
    /// and then this long.
    pub delay: Duration,
}

impl Fault {
    /// Draws the victims from the `healthy` nodes of a cluster of `all`: a minority if that is the
    /// target, and otherwise one.
    pub fn pick<N>(&self, mut healthy: Vec<N>, all: usize) -> Vec<N> {
        self.random.clone().shuffle(&mut healthy);
        healthy.truncate(if self.target == Target::Minority { (all - 1) / 2 } else { 1 });
        healthy
    }
}

/// Every fault of the workload, in order of time.
pub(crate) fn schedule(workload: &Workload) -> Vec<Fault> {
    let mut random = Random::new(workload.seed, Stream::Faults);
    let id = |named: usize| workload.group_id(named);
    let cluster = &workload.cluster;
    let flight_ms =
        cluster.client_rtt_ms / 2.0 + cluster.rtt_ms.into_iter().fold(f64::MAX, f64::min) + 5.0;
    let mut faults = Vec::new();
    for entry in &workload.faults {
        for repeat in 0..entry.times {
            let delay = Duration::from_secs_f64(random.unit() * flight_ms / 1e3);
            faults.push(Fault {
                at: Time::from_secs(entry.at_s + f64::from(repeat) * entry.every_s),
                kind: entry.kind,
                target: match entry.target {
                    Target::Any => Target::Any,
                    Target::Minority => Target::Minority,
                    Target::All => Target::All,
                    Target::Edges(edges) => Target::Edges(edges),
                    Target::Region(region) => Target::Region(region),
                    Target::Orderer(named) => Target::Orderer(id(named)),
                },
                lasts: entry.for_s.map(Duration::from_secs_f64),
                mid_commit: entry.mid_commit.map(|named| MidCommit { group: id(named), delay }),
                age: Duration::from_secs_f64(entry.age_s),
                one_way: entry.one_way,
                sync: Duration::from_secs_f64(entry.sync_ms / 1e3),
                factor: entry.factor,
                random: random.fork(),
            });
        }
    }
    faults.sort_by_key(|fault| fault.at);
    faults
}
