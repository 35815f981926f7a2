//! Naming the devices that a run left behind, and the deliveries and sends that took longest.
//!
//! The [books](crate::balance) say only how much is owed. To say who is owed it, each device gives
//! its cursors and the latest steps of its connection. None of this bears on the verdict.

use std::cmp::Reverse;
use std::fmt;
use std::fs;
use std::path::Path;

use hawser_workload::{DeviceId, GroupId, Time};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::error::Error;

/// How many devices are named, and how many deliveries.
const NAMED: usize = 200;
const SLOWEST: usize = 5;
/// How many of a device's steps are shown.
const STEPS: usize = 8;

/// What a device's link leads to.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Server {
    /// An index into [`Positions::relays`].
    Relay(u16),
    /// The edge of this name.
    Edge(Box<str>),
}

/// What happened to a device's connection.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Step {
    /// It went online.
    Online,
    /// It went offline.
    Offline,
    /// It dialled this relay or edge.
    Dialled(Server),
    /// This one accepted it.
    Accepted(Server),
    /// A link or a dial was ended by its other end.
    Broken,
    /// Its relay said that it was out of touch, or fell silent.
    Stalled,
    /// That ended.
    Resumed,
    /// It had read all that its relay had.
    CaughtUp,
}

/// Where one device stood when the run ended.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Position {
    /// Which.
    pub device: DeviceId,
    /// One for each seat that it holds, or that the plan gives it.
    pub cursors: Vec<Cursor>,
    /// What it has been waiting for, if anything.
    pub waits_for: Option<String>,
    /// The relay or edge that last accepted it.
    pub relay: Option<Server>,
    /// Its latest steps, each with its time in milliseconds.
    pub steps: Vec<(i32, Step)>,
}

/// How far a device has read in one group.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Cursor {
    /// Which.
    pub group: GroupId,
    /// The next record, which is 0 if it has no seat.
    pub next: u64,
    /// The size of the group there.
    pub members: u32,
}

/// Where some devices stood when the run ended.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Positions {
    /// The relays' names.
    pub relays: Vec<String>,
    /// In any order.
    pub devices: Vec<Position>,
}

/// A device that had not finished when the run ended.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Laggard {
    device: DeviceId,
    lacks: Vec<Lack>,
    waits_for: Option<String>,
    relay: Option<String>,
    steps: Vec<String>,
}

/// A group in which another member has read further.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Lack {
    group: GroupId,
    next: u64,
    furthest: u64,
}

/// One delivery that was measured.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct SlowDelivery {
    pub(crate) wait_ms: f64,
    pub(crate) device: DeviceId,
    pub(crate) group: GroupId,
    pub(crate) sender: DeviceId,
    pub(crate) n: u32,
    pub(crate) sent_s: f64,
    /// When any device of the recipient's part first saw the message.
    pub(crate) first_seen_s: f64,
    pub(crate) read_s: f64,
    /// The recipient's, up to then.
    pub(crate) steps: Vec<String>,
}

/// The deliveries with the longest waits, longest first. Each is to another device.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Slowest(pub(crate) Vec<SlowDelivery>);

/// The send that waited longest for its acknowledgement after a fault.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Stall {
    pub(crate) wait_ms: f64,
    pub(crate) sender: DeviceId,
    pub(crate) group: GroupId,
    pub(crate) sent_s: f64,
    /// When any device of the sender's part first saw the message.
    pub(crate) first_seen_s: f64,
    /// The sender's, up to the acknowledgement.
    pub(crate) steps: Vec<String>,
}

/// The furthest cursor in a group, and how many devices have a seat there.
#[derive(Default)]
struct Front {
    next: u64,
    members: u32,
    seated: u32,
}

impl Positions {
    /// Takes in other devices of the same run.
    pub fn merge(&mut self, other: Self) {
        self.devices.extend(other.devices);
        if other.relays.len() > self.relays.len() {
            self.relays = other.relays;
        }
    }

    /// Writes a file of about 60 bytes a device.
    pub fn save(mut self, path: &Path) -> Result<(), Error> {
        for Position { steps, .. } in &mut self.devices {
            steps.drain(..steps.len().saturating_sub(STEPS));
        }
        let bytes = postcard::to_stdvec(&self).expect("it has no unsized sequence");
        fs::write(path, bytes).map_err(Error::at(path))
    }

    /// Reads what [`Positions::save`] wrote.
    pub fn load(path: &Path) -> Result<Self, Error> {
        let bytes = fs::read(path).map_err(Error::at(path))?;
        postcard::from_bytes(&bytes).map_err(|_| Error::Damaged(path.into()))
    }

    /// The plan may give a seat that rightly never came. So one that is lacking counts only if the
    /// group is short of members, which takes `all_devices` to tell.
    pub(crate) fn laggards(&self, all_devices: bool) -> Vec<Laggard> {
        let mut fronts = FxHashMap::<GroupId, Front>::default();
        for &Cursor { group, next, members } in self.devices.iter().flat_map(|it| &it.cursors) {
            let front = fronts.entry(group).or_default();
            (front.next, front.members) = (front.next, front.members).max((next, members));
            front.seated += u32::from(members > 0);
        }
        let lack = |&Cursor { group, next, members }: &Cursor| {
            let front = &fronts[&group];
            let is_owed = members > 0 || all_devices && front.seated < front.members;
            (is_owed && next < front.next).then_some(Lack { group, next, furthest: front.next })
        };
        let laggard = |position: &Position| {
            let lacks = Vec::from_iter(position.cursors.iter().filter_map(lack));
            (!lacks.is_empty() || position.waits_for.is_some()).then(|| Laggard {
                device: position.device,
                lacks,
                waits_for: position.waits_for.clone(),
                relay: position.relay.as_ref().map(|relay| self.name(relay)),
                steps: self.steps(position, Time::NEVER.as_secs()),
            })
        };
        let mut laggards = Vec::from_iter(self.devices.iter().filter_map(laggard));
        keep_worst(&mut laggards);
        laggards
    }

    /// Adds their devices' steps to the deliveries and stalls that have none.
    pub(crate) fn explain(&self, slowest: &mut Slowest, stalls: &mut [Stall]) {
        let deliveries = slowest.0.iter_mut().map(|it| (it.device, it.read_s, &mut it.steps));
        let sends =
            stalls.iter_mut().map(|it| (it.sender, it.sent_s + it.wait_ms / 1e3, &mut it.steps));
        for (device, until_s, steps) in deliveries.chain(sends).filter(|it| it.2.is_empty()) {
            if let Some(position) = self.devices.iter().find(|it| it.device == device) {
                *steps = self.steps(position, until_s);
            }
        }
    }

    fn steps(&self, position: &Position, until_s: f64) -> Vec<String> {
        let seconds = |at_ms: i32| f64::from(at_ms) / 1e3;
        let count = position.steps.partition_point(|(at_ms, _)| seconds(*at_ms) <= until_s);
        let describe = |(at_ms, step): &(i32, Step)| {
            let what = match step {
                Step::Online => "online".into(),
                Step::Offline => "offline".into(),
                Step::Dialled(relay) => format!("dialled {}", self.name(relay)),
                Step::Accepted(relay) => format!("accepted by {}", self.name(relay)),
                Step::Broken => "a link broke".into(),
                Step::Stalled => "stalled".into(),
                Step::Resumed => "resumed".into(),
                Step::CaughtUp => "caught up".into(),
            };
            format!("{:.1} s {what}", seconds(*at_ms))
        };
        position.steps[count.saturating_sub(STEPS)..count].iter().map(describe).collect()
    }

    fn name(&self, server: &Server) -> String {
        let relay = match server {
            Server::Relay(relay) => *relay,
            Server::Edge(name) => return name.to_string(),
        };
        self.relays.get(usize::from(relay)).cloned().unwrap_or_else(|| format!("relay {relay}"))
    }
}

/// Puts those that lack most first, and drops any that are too many to name.
pub(crate) fn keep_worst(laggards: &mut Vec<Laggard>) {
    let records = |it: &Laggard| it.lacks.iter().map(|it| it.furthest - it.next).sum::<u64>();
    laggards.sort_by_cached_key(|it| (Reverse(records(it)), it.device));
    laggards.truncate(NAMED);
}

impl Slowest {
    /// Whether a delivery with this wait might be among them.
    pub(crate) fn has_room_for(&self, wait_ms: f64) -> bool {
        self.0.get(SLOWEST - 1).is_none_or(|last| last.wait_ms < wait_ms)
    }

    pub(crate) fn insert(&mut self, delivery: SlowDelivery) {
        self.0.retain(|it| it.device != delivery.device || it.wait_ms >= delivery.wait_ms);
        if self.0.iter().all(|it| it.device != delivery.device) {
            self.0.insert(self.0.partition_point(|it| it.wait_ms >= delivery.wait_ms), delivery);
            self.0.truncate(SLOWEST);
        }
    }
}

impl fmt::Display for Laggard {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}, last on {}", self.device, self.relay.as_deref().unwrap_or("no relay"))?;
        for Lack { group, next, furthest } in self.lacks.iter().take(3) {
            match next {
                0 => write!(f, "; has not entered {group}")?,
                _ => write!(f, "; at record {next} of {furthest} in {group}")?,
            }
        }
        self.waits_for.iter().try_for_each(|what| write!(f, "; waits for {what}"))?;
        write!(f, " ({})", self.steps.join(", "))
    }
}

impl fmt::Display for SlowDelivery {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { device, group, sender, n, sent_s, first_seen_s, read_s, steps, .. } = self;
        write!(f, "{device} read message {n} of {sender} in {group} at {read_s:.1} s; ")?;
        write!(f, "sent at {sent_s:.1} s, first seen at {first_seen_s:.1} s ({})", steps.join(", "))
    }
}

impl fmt::Display for Stall {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { sender, group, sent_s, first_seen_s, steps, .. } = self;
        write!(f, "{sender} sent to {group} at {sent_s:.1} s, ")?;
        write!(f, "first seen at {first_seen_s:.1} s ({})", steps.join(", "))
    }
}
