//! The plan: everything that a workload's file and seed fix.
//!
//! Seats, connections and key changes are few, and are worked out once and kept. Messages are many
//! and change nothing, so they are drawn afresh, in order, whenever [`Plan::actions`] is read.

use std::collections::HashMap;
use std::ops::Range;
use std::time::Duration;

use crate::action::{Action, Change, Request};
use crate::churn;
use crate::fault::{self, Fault};
use crate::habits::{Habits, Preparation};
use crate::ids::{DeviceId, GroupId, Part, RequestId};
use crate::past::{self, PastKind, PastStep};
use crate::plaintext::{Mark, Stamp};
use crate::population::{Device, Group, World};
use crate::random::{Random, Stream, mix};
use crate::time::Time;
use crate::timeline::{Seat, Session, Timeline};
use crate::traffic::Talk;
use crate::workload::Workload;

/// Who sits where, and who does what when.
///
/// Set-up deals each group to its [`Group::founders`] and plays its [`Plan::past`]. At
/// [`Plan::start`] the devices marked [`Device::online`] are connected, and [`Plan::actions`] begin.
#[derive(Debug)]
pub struct Plan {
    workload: Workload,
    devices: Vec<Device>,
    groups: Vec<Group>,
    pasts: HashMap<GroupId, Vec<PastStep>>,
    requests: Vec<Request>,
    /// Every action but sends, in order of time.
    changes: Vec<Action>,
    timeline: Timeline,
    talk: Talk,
    faults: Vec<Fault>,
    skipped: u64,
}

impl Plan {
    /// How long before and after a message its sender and recipient must be present for the
    /// delivery to be measured.
    pub const STEADY: Duration = Duration::from_secs(5);

    /// Makes every draw but those of messages.
    pub fn new(workload: Workload) -> Self {
        let mut world = World::new(&workload);
        let past = past::play(&workload, &mut world);
        let (changes, timeline) = churn::play(&workload, &mut world, &past.kept_back);
        let talk = Talk::new(&workload, &world.groups, &world.loudness, &timeline);
        Self {
            faults: fault::schedule(&workload),
            skipped: world.skipped + talk.skipped(),
            devices: world.devices,
            groups: world.groups,
            requests: world.requests,
            pasts: past.steps,
            changes,
            timeline,
            talk,
            workload,
        }
    }

    /// The workload that this is the plan of.
    pub fn workload(&self) -> &Workload {
        &self.workload
    }

    /// When warm-up starts.
    pub fn start(&self) -> Time {
        Time::from_secs(-self.workload.warmup_s)
    }

    /// When traffic and churn end, and the drain starts.
    pub fn end(&self) -> Time {
        Time::from_secs(self.workload.duration_s)
    }

    /// When the drain must be over.
    pub fn limit(&self) -> Time {
        Time::from_secs(self.workload.duration_s + self.workload.drain_s)
    }

    /// When the last device has connected for the drain. The run cannot be over before this.
    pub fn last_action(&self) -> Time {
        self.changes.last().map_or(Time::PAST, |action| action.at).max(self.end())
    }

    /// Every device, by [`DeviceId`].
    pub fn devices(&self) -> &[Device] {
        &self.devices
    }

    /// The numbers of the devices that `part` plays.
    pub fn devices_of(&self, part: Part) -> Range<u32> {
        part.range(self.workload.population.devices)
    }

    /// What `device` must do before it sends in `group` again, after the message that has this record.
    pub fn preparation(&self, device: DeviceId, group: GroupId, record: u64) -> Preparation {
        let seats = self.groups[group.index()].founders.len() as f64;
        let rate = self.talk.rate(&self.workload, group) / seats;
        // A group with no traffic of its own is there for its events.
        match rate > 0.0 {
            true => self.habits(device, group, record).preparation(&self.workload, rate),
            false => Preparation::default(),
        }
    }

    /// Whether `device` looks up the display name of the sender of this record.
    pub fn looks_up_name(&self, device: DeviceId, group: GroupId, record: u64) -> bool {
        self.habits(device, group, record).looks_up_name(&self.workload)
    }

    fn habits(&self, device: DeviceId, group: GroupId, record: u64) -> Habits {
        Habits::new(self.workload.seed, device, group, record)
    }

    /// Whether `device` registers for push in set-up. No other draw depends on it.
    pub fn has_push(&self, device: DeviceId) -> bool {
        let seed = mix(self.workload.seed) ^ u64::from(device.0);
        Random::new(seed, Stream::Push).unit() < self.workload.population.push
    }

    /// Whether `device` says that nobody is looking at it. No other draw depends on it.
    pub fn is_unwatched(&self, device: DeviceId) -> bool {
        let (seed, share) = (mix(self.workload.seed), self.workload.population.unwatched);
        share > 0.0 && Random::new(seed ^ u64::from(device.0), Stream::Unwatched).unit() < share
    }

    /// Every group, by [`GroupId`].
    pub fn groups(&self) -> &[Group] {
        &self.groups
    }

    /// The history that set-up puts through the relay for `group`, oldest first.
    pub fn past(&self, group: GroupId) -> &[PastStep] {
        self.pasts.get(&group).map_or(&[], Vec::as_slice)
    }

    /// Every request, by [`RequestId`].
    pub fn requests(&self) -> &[Request] {
        &self.requests
    }

    /// The most members that any group has at once, if every request is carried out in its turn.
    pub fn largest_group(&self) -> usize {
        let mut sizes = Vec::from_iter(self.groups.iter().map(|it| it.founders.len()));
        let mut largest = sizes.iter().copied().max().unwrap_or(0);
        for request in &self.requests {
            let size = &mut sizes[request.group.index()];
            match &request.change {
                Change::Join(devices) => *size += devices.len(),
                Change::Remove(devices) => *size -= devices.len(),
                Change::Leave => *size -= 1,
                Change::Rotate => {}
            }
            largest = largest.max(*size);
        }
        largest
    }

    /// One request.
    pub fn request(&self, id: RequestId) -> &Request {
        &self.requests[id.index()]
    }

    /// Every fault, in order of time.
    pub fn faults(&self) -> &[Fault] {
        &self.faults
    }

    /// How many actions of events, churn and pasts found no candidate, or fell after the end.
    pub fn skipped(&self) -> u64 {
        self.skipped
    }

    /// What the devices of `part` do, in order of time, from warm-up to the last connection of the
    /// drain. Memory grows with the part's seats, not with the number of messages.
    pub fn actions(&self, part: Part) -> impl Iterator<Item = Action> + Send + '_ {
        let own = self.devices_of(part);
        let sent_before = (0..self.groups.len() as u32).map(GroupId).flat_map(|group| {
            self.past(group).iter().filter_map(move |step| match step.kind {
                PastKind::Send { sender, n } => Some(((sender, group), n)),
                _ => None,
            })
        });
        let mut sends =
            self.talk.sends(&self.timeline, own.clone(), sent_before.collect()).peekable();
        let mut changes =
            self.changes.iter().copied().filter(move |a| own.contains(&a.device.0)).peekable();
        std::iter::from_fn(move || match (changes.peek(), sends.peek()) {
            (Some(change), Some(send)) if send.at < change.at => sends.next(),
            _ => changes.next().or_else(|| sends.next()),
        })
    }

    /// The periods in which `device` is online and not stalled, in order.
    pub fn sessions(&self, device: DeviceId) -> &[Session] {
        self.timeline.sessions(device)
    }

    /// Every seat that `group` has from warm-up on, in order of device and then of time.
    pub fn seats(&self, group: GroupId) -> &[Seat] {
        self.timeline.seats(group)
    }

    /// Whether `device` is online throughout `from ..= to`.
    pub fn online(&self, device: DeviceId, from: Time, to: Time) -> bool {
        self.timeline.online(device, from, to)
    }

    /// Whether `device` holds one seat in `group` throughout `from ..= to`.
    pub fn seated(&self, device: DeviceId, group: GroupId, from: Time, to: Time) -> bool {
        self.timeline.seated(device, group, from, to)
    }

    /// Whether `device` is seated in `group` and online from [`Plan::STEADY`] before `at` to as
    /// long after. What holds at the start of warm-up is taken to have held before it.
    pub fn steady(&self, device: DeviceId, group: GroupId, at: Time) -> bool {
        let (from, to) = (at - Self::STEADY, at + Self::STEADY);
        self.online(device, from, to) && self.seated(device, group, from, to)
    }

    /// The floor under the wait of this delivery.
    pub fn floor(&self, sender: DeviceId, group: GroupId, recipient: DeviceId) -> Duration {
        let region = |device: DeviceId| self.devices[device.index()].region;
        let home = self.groups[group.index()].home;
        let access = |device| self.workload.access_rtt(self.workload.link_of(device));
        let floor = self.workload.cluster.floor(region(sender), home, region(recipient));
        floor + (access(sender) + access(recipient)) / 2 - self.workload.access_rtt(None)
    }

    /// The mark that every plaintext of this plan bears.
    pub fn mark(&self) -> Mark {
        Mark::new(self.workload.seed)
    }

    /// The content of a message. `stamp.at` is [`Time::PAST`] for one in a group's past.
    pub fn plaintext(&self, sender: DeviceId, group: GroupId, stamp: Stamp) -> Vec<u8> {
        self.mark().write(&self.workload.traffic, sender, group, stamp)
    }

    /// Recovers the stamp from a plaintext that `sender` sent to `group`, if it bears the mark.
    pub fn stamp(&self, sender: DeviceId, group: GroupId, plaintext: &[u8]) -> Option<Stamp> {
        self.mark().read(sender, group, plaintext)
    }
}
