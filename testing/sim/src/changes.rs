//! An experiment: how long joins, removals and rotations take under steady traffic, and what they and
//! Lookups cost the messages and the links.
//!
//! Each region leads as many shards as it has nodes. All times are virtual, so a run is the same on any machine.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use bytes::Bytes;
use hawser_client::{Event, GroupEvent, Intent, Outcome};
use hawser_protocol::wire::Invitation;
use hawser_protocol::{DeviceId, GroupId};
use hawser_relay::Layout;

use crate::dice::{Dice, ms};
use crate::overload::pass;
use crate::shape::Shape;
use crate::users::{accept_requests, is_stocked, open_policy};
use crate::world::World;

/// The phones that stay online. Each founds a group in its own region, and adds the next few.
const PHONES: usize = 36;
const MEMBERS: usize = 4;
/// The phones that are added and removed, besides a crowd's. They are offline.
const GUESTS: usize = 18;
const STEP_MS: u64 = 10;
const DRAIN_MS: u64 = 120_000;

/// One run of the experiment.
#[derive(Debug, Clone, Copy, clap::Args)]
pub struct Churn {
    /// How many relays there are.
    #[arg(long, default_value_t = 9)]
    pub nodes: usize,
    /// How long the load is offered for.
    #[arg(long, default_value_t = 20)]
    pub seconds: u64,
    /// Messages a second. A few groups have most of them.
    #[arg(long, default_value_t = 300)]
    pub messages: u64,
    /// Changes a second. The groups take turns, and each has a join, a removal and a rotation in turn.
    #[arg(long, default_value_t = 8)]
    pub changes: u64,
    /// Lookups by handle a second.
    #[arg(long, default_value_t = 0)]
    pub lookups: u64,
    /// Lookups a second that wait for every shard.
    #[arg(long, default_value_t = 0)]
    pub barriers: u64,
    /// Have so many people added singly to one group of all the phones, which gets a tenth of the messages.
    #[arg(long, default_value_t = 0)]
    pub joiners: usize,
    /// They are on that group's roll already, and each joins by enrolling her first phone.
    #[arg(long)]
    pub enrolling: bool,
    /// How many of that group's members do the adding.
    #[arg(long, default_value_t = PHONES)]
    pub adders: usize,
    /// What the traffic and the delays are drawn from.
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
}

/// What is timed, from a user's command to its end.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
#[expect(missing_docs, reason = "most are the names of commands")]
pub enum Command {
    Message,
    Join,
    Removal,
    Rotation,
    Lookup,
    Barrier,
    CrowdJoin,
    CrowdMessage,
    /// One that must wait for its sender's own addition, as the newcomer is to read it.
    AddersMessage,
}

/// What a [`Churn`] showed.
#[derive(Debug, Clone, Default)]
pub struct Timings {
    waits: BTreeMap<Command, Vec<Duration>>,
    /// How many commands failed, or never ended.
    pub lost: usize,
    /// The frames that nodes sent each other while the load was offered, for each second.
    pub frames_per_s: u64,
}

impl Timings {
    /// A percentile of the waits for one kind of command.
    pub fn percentile(&self, command: Command, percent: usize) -> Duration {
        let mut waits = self.waits[&command].clone();
        waits.sort_unstable();
        waits[(waits.len() - 1) * percent / 100]
    }
}

impl fmt::Display for Timings {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        for (command, waits) in &self.waits {
            let [p50, p99, most] = [50, 99, 100].map(|it| self.percentile(*command, it));
            writeln!(
                out,
                "{command:?} ({}): p50 {p50:?}, p99 {p99:?}, most {most:?}",
                waits.len()
            )?;
        }
        write!(out, "{} frames a second; {} lost", self.frames_per_s, self.lost)
    }
}

/// What a device calls a command.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Ticket {
    Message(GroupId, u64),
    Intent(GroupId, u64),
    Lookup(u64),
}

struct Bench {
    world: World,
    /// By phone, each with the time at which it was given.
    open: BTreeMap<(usize, Ticket), (Command, u64)>,
    timings: Timings,
    /// Of those who have yet to enrol.
    invitations: Vec<Invitation>,
}

impl Churn {
    /// Runs it.
    pub fn run(self) -> Timings {
        let (mut bench, groups, hall) = self.prepare();
        let (frames_before, load_ms) = (bench.world.hardware.sent().0, 1000 * self.seconds);
        for time_ms in (0..load_ms).step_by(STEP_MS as usize) {
            let due = |total: u64| {
                (total * time_ms / load_ms) as usize
                    ..(total * (time_ms + STEP_MS) / load_ms) as usize
            };
            for nth in due(self.messages * self.seconds) {
                let dice = &mut bench.world.dice;
                let founder = (dice.fraction().powi(2) * PHONES as f64) as usize;
                let (member, anyone) = (dice.between(0, MEMBERS - 1), dice.between(0, PHONES - 1));
                match hall.filter(|_| nth % 10 == 0) {
                    Some(hall) => bench.send(Command::CrowdMessage, anyone, hall),
                    None => {
                        bench.send(Command::Message, member_of(founder, member), groups[founder])
                    }
                }
            }
            for nth in due(self.changes * self.seconds) {
                let (founder, round) = (nth % PHONES, nth / PHONES);
                let guest = vec![bench.id(PHONES + (founder + round / 3) % GUESTS)];
                let (command, intent) = match round % 3 {
                    0 => (Command::Join, Intent::Add(guest)),
                    1 => (Command::Removal, Intent::Remove(guest)),
                    _ => (Command::Rotation, Intent::Rotate),
                };
                let phone = member_of(founder, bench.world.dice.between(0, MEMBERS - 1));
                bench.change(command, phone, groups[founder], intent);
            }
            for (nth, hall) in due(self.joiners as u64).zip(hall.into_iter().cycle()) {
                if let Some(invitation) = bench.invitations.pop() {
                    bench.world.enrol(invitation);
                } else {
                    let (phone, guest) =
                        (bench.world.dice.between(0, self.adders - 1), PHONES + GUESTS + nth);
                    bench.change(
                        Command::CrowdJoin,
                        phone,
                        hall,
                        Intent::Add(vec![bench.id(guest)]),
                    );
                }
            }
            for nth in due(self.lookups * self.seconds) {
                let person = format!("person{}", bench.world.dice.between(0, PHONES / 2));
                bench.look_up(Command::Lookup, nth % PHONES, &person);
            }
            for nth in due(self.barriers * self.seconds) {
                bench.look_up(Command::Barrier, nth % PHONES, "");
            }
            bench.step();
        }
        bench.timings.frames_per_s = (bench.world.hardware.sent().0 - frames_before) / self.seconds;
        for _ in 0..DRAIN_MS / STEP_MS {
            if !bench.open.is_empty() {
                bench.step();
            }
        }
        Timings { lost: bench.timings.lost + bench.open.len(), ..bench.timings }
    }

    /// A world that is at rest, each phone's group, and the crowd's if there is one.
    fn prepare(self) -> (Bench, Vec<GroupId>, Option<GroupId>) {
        let layout = Layout { regions: 3, shards_per_region: self.nodes.div_ceil(3) as u16 };
        let enrolling = if self.enrolling { self.joiners } else { 0 };
        let phones = PHONES + GUESTS + self.joiners - enrolling;
        let world = World::new(
            Shape { layout, ..Shape::production(self.nodes, phones) },
            Dice::new(self.seed),
        );
        let (open, timings, invitations) = Default::default();
        let mut bench = Bench { world, open, timings, invitations };
        pass(&mut bench.world, 10_000);
        (PHONES..bench.world.phones.len()).for_each(|phone| bench.world.set_online(phone, false));
        let groups =
            (0..PHONES).map(|it| bench.found(it, (1..MEMBERS).map(|nth| member_of(it, nth))));
        let groups = Vec::from_iter(groups);
        let hall = (self.joiners > 0).then(|| bench.found(0, 1..PHONES));
        if let Some(hall) = hall.filter(|_| self.enrolling) {
            bench.reserve_places(hall, enrolling);
        }
        for _ in 0..2 {
            pass(&mut bench.world, 3000);
            (0..PHONES).for_each(|phone| accept_requests(&mut bench.world, phone));
        }
        bench.world.phones.iter_mut().for_each(|it| it.diary.events.clear());
        (bench, groups, hall)
    }
}

/// Of a group's members, the last is in another region.
fn member_of(founder: usize, nth: usize) -> usize {
    (founder + 3 * nth + if nth == MEMBERS - 1 { 1 + founder / 3 % 2 } else { 0 }) % PHONES
}

impl Bench {
    fn id(&self, phone: usize) -> DeviceId {
        self.world.phones[phone].device.id()
    }

    fn found(&mut self, founder: usize, others: impl Iterator<Item = usize>) -> GroupId {
        let others = Intent::Add(others.map(|it| self.id(it)).collect());
        let policy = open_policy(&self.world, founder);
        self.world.with_device(founder, |it, now| {
            let group = it.device.create_group("", policy, now).expect("it is enrolled");
            it.device.request_change(group, others, now).map(|_| group).expect("it is the admin")
        })
    }

    fn reserve_places(&mut self, group: GroupId, count: usize) {
        let people = Vec::from_iter((0..count).map(|it| format!("newcomer{it}")));
        for person in &people {
            let invitation = self.world.invite_with(person.clone(), 1, false);
            self.world
                .with_node(0, |node| node.submit_for_operator(invitation.grant.clone().into()));
            self.invitations.push(invitation);
            pass(&mut self.world, STEP_MS);
        }
        pass(&mut self.world, 1000);
        let added = self.world.with_device(0, |it, now| {
            it.device.request_change(group, Intent::AddPeople(people), now)
        });
        added.expect("it is the admin");
        pass(&mut self.world, 3000);
    }

    fn send(&mut self, mut command: Command, phone: usize, group: GroupId) {
        let mut own = self
            .open
            .range((phone, Ticket::Intent(group, 0))..(phone, Ticket::Intent(group, u64::MAX)));
        if command == Command::CrowdMessage && own.next().is_some() {
            command = Command::AddersMessage;
        }
        let payload = Bytes::from(vec![0; 100]);
        let id = self.world.with_device(phone, |it, now| it.device.send(group, payload, now));
        self.begin(command, phone, Ticket::Message(group, id.expect("it is a member")));
    }

    fn change(&mut self, command: Command, phone: usize, group: GroupId, intent: Intent) {
        let id =
            self.world.with_device(phone, |it, now| it.device.request_change(group, intent, now));
        self.begin(command, phone, Ticket::Intent(group, id.expect("it is a member")));
    }

    fn look_up(&mut self, command: Command, phone: usize, person: &str) {
        let id = self.world.with_device(phone, |it, now| it.device.lookup(person, false, now));
        self.begin(command, phone, Ticket::Lookup(id));
    }

    fn begin(&mut self, command: Command, phone: usize, ticket: Ticket) {
        self.open.insert((phone, ticket), (command, self.world.latest_ms()));
    }

    fn step(&mut self) {
        pass(&mut self.world, STEP_MS);
        for phone in PHONES..self.world.phones.len() {
            if self.world.phones[phone].online && is_stocked(&self.world, phone) {
                self.world.set_online(phone, false);
            }
        }
        for (phone, it) in self.world.phones[..PHONES].iter_mut().enumerate() {
            for (at_ms, event) in it.diary.events.drain(..) {
                let (ticket, is_done) = match event {
                    Event::Group(group, GroupEvent::Saved { id, .. }) => {
                        (Ticket::Message(group, id), true)
                    }
                    Event::Group(group, GroupEvent::Ended { intent, outcome }) => {
                        (Ticket::Intent(group, intent), matches!(outcome, Outcome::Done { .. }))
                    }
                    Event::Found { id, result } => (Ticket::Lookup(id), result.is_ok()),
                    _ => continue,
                };
                if let Some((command, began_ms)) = self.open.remove(&(phone, ticket)) {
                    self.timings.waits.entry(command).or_default().push(ms(at_ms - began_ms));
                    self.timings.lost += usize::from(!is_done);
                }
            }
        }
    }
}
