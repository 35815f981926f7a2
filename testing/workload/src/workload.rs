//! A workload file with its defaults filled in. Each field is the key of the same name in
//! `workloads/FORMAT.md`, which says exactly what it means.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::action::ChangeKind;
use crate::ids::{GroupId, Region};

/// What devices ask for and what befalls the relay.
#[derive(Clone, Debug, PartialEq)]
pub struct Workload {
    /// Seeds every draw.
    pub seed: u64,
    /// Unmeasured traffic and churn before time 0.
    pub warmup_s: f64,
    /// Measured traffic and churn from time 0.
    pub duration_s: f64,
    /// How many days the relays' clocks pass through in `duration_s`; 0 if they keep real time.
    // This takes real relays past retention: in `make month`, 35 days go by at an hour every 0.83
    // s. It is off because it rules out `past_days`, and every other time stays real, so a short
    // wait spans hours. Set it to see whether costs level off. See
    // journal/runs/thirty-five-days-on-real-relays.md.
    pub days: u32,
    /// The time allowed afterwards for everything owed to arrive.
    pub drain_s: f64,
    /// The factor by which this was scaled down from its file; 1 if it was not.
    pub scale: f64,
    /// `[cluster]`.
    pub cluster: Cluster,
    /// `[population]`.
    pub population: Population,
    /// Each `[[group]]`.
    pub groups: Vec<NamedGroup>,
    /// Each `[[link]]`.
    pub links: Vec<Link>,
    /// `[traffic]`.
    pub traffic: Traffic,
    /// `[churn]`.
    pub churn: Churn,
    /// `[night]`.
    pub night: Option<Night>,
    /// Each `[[event]]`.
    pub events: Vec<EventEntry>,
    /// Each `[[fault]]`.
    pub faults: Vec<FaultEntry>,
}

impl Workload {
    /// The id of the named group with this index in [`Workload::groups`].
    pub fn group_id(&self, named: usize) -> GroupId {
        GroupId(self.population.groups + named as u32)
    }

    /// The round trip to its own region of a device on this one of the [`Workload::links`], or on none.
    pub fn access_rtt(&self, link: Option<usize>) -> Duration {
        let rtt_ms = link.map_or(self.cluster.client_rtt_ms, |link| self.links[link].rtt_ms);
        Duration::from_secs_f64(rtt_ms / 1e3)
    }
}

/// The relay's nodes and the distances between regions.
#[derive(Clone, Debug, PartialEq)]
pub struct Cluster {
    /// Nodes in each region.
    pub nodes: [u32; 3],
    /// Edges in each region.
    pub edges: [u32; 3],
    /// Round trips between regions 0–1, 0–2 and 1–2.
    pub rtt_ms: [f64; 3],
    /// Round trip from a device to its own region.
    pub client_rtt_ms: f64,
}

impl Cluster {
    /// The round trip between two regions.
    pub fn rtt(&self, a: Region, b: Region) -> Duration {
        let ms = if a == b { 0.0 } else { self.rtt_ms[a.index() + b.index() - 1] };
        Duration::from_secs_f64(ms / 1e3)
    }

    /// The round trip from a device in region `device` to a node in region `node`.
    pub fn client_rtt(&self, device: Region, node: Region) -> Duration {
        Duration::from_secs_f64(self.client_rtt_ms / 1e3) + self.rtt(device, node)
    }

    /// The floor under a delivery wait, given the regions of sender, group and recipient.
    pub fn floor(&self, sender: Region, home: Region, recipient: Region) -> Duration {
        let other = |step| self.rtt(home, Region((home.0 + step) % 3));
        let travel = self.client_rtt(sender, home) + self.client_rtt(recipient, home);
        travel / 2 + other(1).min(other(2))
    }
}

/// The devices and the unnamed groups.
#[derive(Clone, Debug, PartialEq)]
pub struct Population {
    /// How many devices there are.
    pub devices: u32,
    /// How many unnamed groups there are.
    pub groups: u32,
    /// Their median size.
    pub size_median: f64,
    /// The spread of their sizes.
    pub size_sigma: f64,
    /// Their largest size.
    pub size_max: u32,
    /// The chance of each region.
    pub region_share: [f64; 3],
    /// The chance that a seat is in its group's home.
    pub locality: f64,
    /// The spread of how many seats a device has.
    pub device_sigma: f64,
    /// The chance that a device starts online.
    pub online: f64,
    /// The chance that a device registers for push.
    pub push: f64,
    /// The chance that a device says that nobody is looking at it.
    pub unwatched: f64,
}

/// A group that events, faults and the report can name.
#[derive(Clone, Debug, PartialEq)]
pub struct NamedGroup {
    /// Its name.
    pub name: String,
    /// Its starting size.
    pub size: u32,
    /// Its home.
    pub home: Region,
    /// The chance that a seat is in its home.
    pub locality: f64,
    /// Its own messages a second.
    pub rate: f64,
    /// Its key tree before any past.
    // "fresh" tries the repairs that follow a mass addition: 8,000 members took 239
    // (docs/performance.md). It is off so that a group starts as one that has been in use. Set it
    // to try that case.
    pub tree: Tree,
    /// Epochs of history.
    // The three `past_` keys give devices a history to catch up on, and `past_days` ages it. They
    // are off because set-up must put that history through the relay. Set them to test catch-up or
    // expiry. How `past_days` moves the clocks is in
    // journal/decisions/power-loss-by-undo-journal.md.
    pub past_epochs: u32,
    /// Messages of history.
    pub past_messages: u32,
    /// The span of that history.
    pub past_days: f64,
}

/// The shape of a key tree as it is dealt.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Tree {
    /// No blank parent over a member, and no unmerged leaf.
    Full,
    /// One member has just added all the others.
    Fresh,
}

/// A class of poor connection.
#[derive(Clone, Debug, PartialEq)]
pub struct Link {
    /// Its name in the report.
    pub name: String,
    /// The chance that a device is on it.
    pub share: f64,
    /// What it carries to a device.
    pub down_kbit_s: f64,
    /// What it carries from one.
    pub up_kbit_s: f64,
    /// Its round trip, in place of [`Cluster::client_rtt_ms`].
    pub rtt_ms: f64,
    /// The mean gap between outages, which is infinite if it has none.
    pub outage_every_s: f64,
    /// How long each lasts.
    pub outage_s: f64,
}

/// Devices that have been away, and what they missed.
#[derive(Clone, Debug, PartialEq)]
pub struct Night {
    /// How many return.
    pub devices: u32,
    /// How many crews they form.
    pub crews: u32,
    /// The messages missed in each of a crew's groups. The first is the one that is opened.
    pub missed: Vec<u32>,
    /// The messages between two of the night's commits.
    pub epoch_messages: u32,
    /// The night's span.
    pub hours: f64,
    /// When the returns start.
    pub at_s: f64,
    /// The span over which they are spread.
    pub over_s: f64,
    /// The link that those devices are on, as an index into [`Workload::links`].
    pub link: Option<usize>,
    /// Whether each crew's groups are ordered in the region after its own, so that it finds no home copies.
    pub abroad: bool,
}

/// Who sends how much.
#[derive(Clone, Debug, PartialEq)]
pub struct Traffic {
    /// Sends a second over all unnamed groups.
    pub rate: f64,
    /// How a group's share depends on its size.
    pub size_exponent: f64,
    /// The spread of groups' shares.
    pub group_sigma: f64,
    /// The spread of senders' shares.
    pub sender_sigma: f64,
    /// Mean messages in a turn.
    pub turn_mean: f64,
    /// Mean gap between them.
    pub turn_gap_ms: f64,
    /// Median plaintext length.
    pub bytes_median: f64,
    /// The spread of plaintext lengths.
    pub bytes_sigma: f64,
}

/// How often seats, keys and connections change.
#[derive(Clone, Debug, PartialEq)]
pub struct Churn {
    /// Requests per seat per day, in the order of [`ChangeKind::ALL`].
    // These put commits among the messages. They are off so that a workload has only the load that
    // it names. Set them to test changes of members and keys under traffic.
    pub rates: [f64; 4],
    /// Mean online period; 0 for no such changes.
    // This tests reconnecting and catching up under traffic. It is off so that a workload has only
    // the load that it names. Set it to model phones that come and go.
    pub online_s: f64,
    /// How often a day a device loads the web app, and so must change its keys before it writes.
    pub page_loads: f64,
    /// How often a day it must check a group's members before it writes.
    pub new_days: f64,
    /// The chance that a message has its reader look up the sender's display name.
    pub names: f64,
    /// Whether phones behave as if they had stores, and so fetch a long backlog's commits first.
    pub stores: bool,
}

/// Something that devices do at a set time.
#[derive(Clone, Debug, PartialEq)]
pub struct EventEntry {
    /// When it starts.
    pub at_s: f64,
    /// The span over which it is spread.
    pub over_s: f64,
    /// What is done.
    pub kind: EventKind,
    /// How many times over.
    pub count: u32,
    /// Where, as an index into [`Workload::groups`].
    pub group: Option<usize>,
    /// Only devices of this region.
    pub region: Option<Region>,
    /// Subjects per request.
    pub batch: u32,
    /// How many epochs behind a returning device is.
    pub epochs: u32,
    /// How long a drop or stall lasts.
    pub for_s: f64,
    /// How many times the entry happens.
    pub times: u32,
    /// How far apart.
    pub every_s: f64,
}

/// What an event has devices do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EventKind {
    /// Send one extra message.
    Send,
    /// Ask for a key change.
    Change(ChangeKind),
    /// Connect.
    Return,
    /// Go offline together, and connect again.
    Drop,
    /// Stay connected, but read and ask nothing.
    Stall,
}

/// Something that befalls the relay.
#[derive(Clone, Debug, PartialEq)]
pub struct FaultEntry {
    /// When.
    pub at_s: f64,
    /// What.
    pub kind: FaultKind,
    /// To which nodes. A group is an index into [`Workload::groups`].
    pub target: Target<usize>,
    /// For how long; `None` is for ever.
    pub for_s: Option<f64>,
    /// The group whose next commit it waits for, as an index into [`Workload::groups`].
    // This aims a fault at a commit in flight. It is off because the fault then waits for a commit,
    // and misses its set time. Set it to test that failover forks no group.
    pub mid_commit: Option<usize>,
    /// The age of a restored disk.
    pub age_s: f64,
    /// Whether a partition loses only what its targets send.
    // This tests nodes that hear their peers and are not heard. It is off so that a partition cuts
    // both ways. Set it to test elections on such links.
    pub one_way: bool,
    /// How long a slow disk's sync takes.
    pub sync_ms: f64,
    /// How many times slower a slow processor or network is.
    pub factor: f64,
    /// How many times the entry happens.
    pub times: u32,
    /// How far apart.
    pub every_s: f64,
}

/// What a fault does to a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FaultKind {
    /// The process dies.
    Kill,
    /// The process dies, unsynced writes vanish, and its connections fall silent.
    PowerLoss,
    /// The process freezes.
    Pause,
    /// Power loss, and the disk comes back empty.
    Wipe,
    /// Power loss, and the disk comes back old.
    Restore,
    /// Traffic with other nodes is lost.
    Partition,
    /// Each sync takes long.
    SlowDisk,
    /// Every write to a file fails for want of space.
    FullDisk,
    /// The wall clock is 40 days ahead.
    WrongClock,
    /// The wall clock is 40 days behind.
    WallClockBack,
    /// The monotonic clock leaps 40 days forward, and stays there.
    MonotonicForward,
    /// The monotonic clock leaps 40 days back, and stays there.
    MonotonicBack,
    /// The process runs for only a part of the time.
    SlowProcessor,
    /// Round trips to other nodes take longer.
    SlowNetwork,
}

impl FaultKind {
    /// Every kind.
    pub const ALL: [Self; 14] = [
        Self::Kill,
        Self::PowerLoss,
        Self::Pause,
        Self::Wipe,
        Self::Restore,
        Self::Partition,
        Self::SlowDisk,
        Self::FullDisk,
        Self::WrongClock,
        Self::WallClockBack,
        Self::MonotonicForward,
        Self::MonotonicBack,
        Self::SlowProcessor,
        Self::SlowNetwork,
    ];

    /// Whether a node that it has struck is still up.
    pub fn only_slows(self) -> bool {
        matches!(self, Self::SlowDisk | Self::SlowProcessor | Self::SlowNetwork)
    }

    /// Its name in workloads and reports.
    pub fn name(self) -> &'static str {
        [
            "kill",
            "power_loss",
            "pause",
            "wipe",
            "restore",
            "partition",
            "slow_disk",
            "full_disk",
            "wrong_clock",
            "wall_clock_back",
            "monotonic_forward",
            "monotonic_back",
            "slow_processor",
            "slow_network",
        ][self as usize]
    }
}

/// The nodes that a fault strikes. `G` names a group.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Target<G> {
    /// One node under no fault.
    Any,
    /// The largest minority, from nodes under no fault.
    Minority,
    /// Every node.
    All,
    /// All nodes of a region.
    Region(Region),
    /// The node that orders a group's commits.
    Orderer(G),
    /// Edges, and no node.
    Edges(EdgeTarget),
}

/// The edges that a fault strikes, of those under no other.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EdgeTarget {
    /// One.
    Any,
    /// Those of a region.
    Region(Region),
    /// All.
    All,
}
