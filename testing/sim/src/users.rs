//! What people do with their phones.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use bytes::Bytes;
use hawser_adversary::is_hostile_group;
use hawser_client::{Event, GroupView, Intent, PAYLOAD_BYTES, Status};
use hawser_protocol::wire::{Policy, Who};
use hawser_protocol::{DeviceId, GroupId};

use crate::check::{Command, Order};
use crate::dice::ms;
use crate::files;
use crate::world::World;

const GROUPS: usize = 3;

#[derive(Debug, Clone, Copy, PartialEq)]
enum Deed {
    Talk,
    Attach,
    Fetch,
    Create,
    Add,
    Remove,
    Leave,
    Rotate,
    AllRotate,
    SetPolicy,
    Revoke,
    Sleep,
    Wake,
}

/// Each deed, and its weights in different runs.
const HABITS: [(Deed, [usize; 3]); 13] = [
    (Deed::Talk, [20, 40, 80]),
    (Deed::Attach, [0, 3, 10]),
    (Deed::Fetch, [0, 3, 10]),
    (Deed::Create, [1, 2, 2]),
    (Deed::Add, [6, 10, 14]),
    (Deed::Remove, [0, 2, 6]),
    (Deed::Leave, [0, 1, 3]),
    (Deed::Rotate, [0, 4, 10]),
    (Deed::AllRotate, [0, 0, 2]),
    (Deed::SetPolicy, [0, 0, 2]),
    (Deed::Revoke, [0, 0, 1]),
    (Deed::Sleep, [0, 2, 4]),
    (Deed::Wake, [3, 6, 10]),
];
/// What a crowd does more of.
const CROWD_HABITS: [(Deed, [usize; 3]); 3] =
    [(Deed::Add, [4, 10, 10]), (Deed::AllRotate, [1, 2, 4]), (Deed::Wake, [0, 4, 8])];

pub(crate) struct Users {
    pub(crate) next_at: Instant,
    deeds: Vec<Deed>,
    pace: Duration,
    /// Stays offline from when it can be added until the drain, so it reads only history.
    pub(crate) absentee: Option<usize>,
    /// Has just asked for an addition, and sleeps at the next step, so that another member may have to finish.
    vanishing_adder: Option<usize>,
    groups: usize,
    messages: u64,
}

impl Users {
    pub(crate) fn new(world: &mut World) -> Self {
        let dice = &mut world.dice;
        let habits = HABITS.iter().chain(CROWD_HABITS.iter().filter(|_| world.shape.crowd));
        let weighted = |&(deed, weights)| std::iter::repeat_n(deed, dice.of(weights));
        let mut deeds: Vec<_> = habits.flat_map(weighted).collect();
        let mut more = |name, deed, count| {
            if crate::harsh::on(name) {
                deeds.extend(std::iter::repeat_n(deed, count));
            }
        };
        more("churn", Deed::Add, 25);
        more("churn", Deed::Remove, 14);
        more("churn", Deed::Leave, 3);
        more("churn", Deed::SetPolicy, 2);
        more("churn", Deed::Sleep, 6);
        more("churn", Deed::Wake, 10);
        more("days", Deed::Sleep, 6);
        more("days", Deed::Wake, 6);
        more("strict", Deed::Revoke, 1);
        let slow = if crate::harsh::on("long") { 5 } else { 1 };
        let quick = if crate::harsh::on("churn") { 2 } else { 1 };
        Self {
            deeds,
            pace: ms(dice.of([150, 400, 400, 1000])) * slow / quick,
            absentee: dice.of([None, Some(1), Some(1)]).filter(|_| world.phones.len() > 2),
            vanishing_adder: None,
            groups: 0,
            messages: 0,
            next_at: world.now(),
        }
    }

    /// Has somebody do something.
    pub(crate) fn act(&mut self, world: &mut World) {
        let gap = if world.dice.one_in(4) { ms(10) } else { self.pace };
        self.next_at = world.now() + world.dice.up_to(gap);
        if let Some(absentee) = self.absentee.filter(|it| is_stocked(world, *it)) {
            world.set_online(absentee, false);
        }
        if let Some(adder) = self.vanishing_adder.take() {
            world.set_online(adder, false);
        }
        // Until a crowd's group has grown, it would mostly be outsiders who were picked.
        let members_only = world.shape.crowd && self.groups > 0 && !world.dice.one_in(4);
        let able = |phone: &usize| !members_only || !seats(world, *phone).is_empty();
        let present = (0..world.phones.len()).filter(|phone| Some(*phone) != self.absentee);
        let present = Vec::from_iter(present.filter(able));
        let (Some(phone), Some(&deed)) = (world.dice.pick(present), world.dice.pick(&self.deeds))
        else {
            return;
        };
        let group = world.dice.pick(seats(world, phone));
        match (deed, group) {
            (Deed::Sleep | Deed::Wake, _) => world.set_online(phone, deed == Deed::Wake),
            (Deed::Revoke, _) => revoke(world, phone),
            (Deed::Fetch, _) => files::fetch_one(world, phone),
            (Deed::Create, _) => self.create(world, phone),
            (_, None) if self.groups == 0 => self.create(world, phone),
            (_, None) => {}
            (Deed::Talk, Some(group)) => {
                (0..world.dice.of([1, 1, 2, 6])).for_each(|_| self.talk(world, phone, group));
            }
            (Deed::Attach, Some(group)) => {
                self.messages += 1;
                files::attach(world, phone, group, format!("f{}", self.messages));
            }
            (Deed::Add, Some(group)) => {
                add(world, phone, group);
                if self.deeds.contains(&Deed::Sleep) && world.dice.one_in(4) {
                    self.vanishing_adder = Some(phone);
                    self.next_at = world.now() + world.dice.up_to(ms(200));
                }
            }
            (Deed::Remove, Some(group)) => remove(world, phone, group),
            // The admin of a siege stays, to remove the attacker at its end.
            (Deed::Leave, Some(_)) if world.shape.hostile && phone == 0 => {}
            (Deed::Leave, Some(group)) => request_change(world, phone, group, Intent::Leave),
            (Deed::Rotate, Some(group)) => request_change(world, phone, group, Intent::Rotate),
            (Deed::AllRotate, Some(group)) => {
                (0..world.phones.len())
                    .for_each(|phone| request_change(world, phone, group, Intent::Rotate));
            }
            (Deed::SetPolicy, Some(group)) => {
                let [add, remove, post] =
                    [(); 3].map(|()| world.dice.of([Who::Anyone, Who::Anyone, Who::Admins]).into());
                let policy = Policy { add, remove, post, ..open_policy(world, phone) };
                request_change(world, phone, group, Intent::SetPolicy(policy));
            }
        }
    }

    /// Has every phone send a message to each of its groups.
    pub(crate) fn all_talk(&mut self, world: &mut World) {
        for phone in 0..world.phones.len() {
            seats(world, phone).into_iter().for_each(|group| self.talk(world, phone, group));
        }
    }

    fn create(&mut self, world: &mut World, phone: usize) {
        if let Err(refusal) = world.phones[phone].device.check_valid() {
            let made = world.with_device(phone, |it, now_ms| {
                it.device.create_group("dock", Policy::open(), now_ms)
            });
            assert_eq!(made, Err(refusal), "a revoked device made a group");
        } else if self.groups < if world.shape.crowd { 1 } else { GROUPS } {
            let group = self.found(world, phone, open_policy(world, phone));
            add(world, phone, group);
        }
    }

    /// Has a phone make a group of one.
    pub(crate) fn found(&mut self, world: &mut World, phone: usize, policy: Policy) -> GroupId {
        self.groups += 1;
        let group = world.with_device(phone, |phone, now_ms| {
            let group = phone.device.create_group("dock", policy, now_ms).expect("it is sound");
            phone.diary.commands.push(Command { group, id: 0, order: Order::Create });
            group
        });
        world.narrate(format_args!("phone {phone} creates {group}"));
        group
    }

    pub(crate) fn talk(&mut self, world: &mut World, phone: usize, group: GroupId) {
        self.messages += 1;
        let most =
            if world.dice.one_in(300) { PAYLOAD_BYTES } else { world.dice.of([20, 20, 600]) };
        let mut payload = format!("m{} ", self.messages).into_bytes();
        payload.resize(payload.len().max(world.dice.between(0, most)), b'.');
        let payload = Bytes::from(payload);
        world.with_device(phone, |phone, now_ms| {
            phone.device.dismiss_failed_removal(group);
            if let Ok(id) = phone.device.send(group, payload.clone(), now_ms) {
                phone.diary.commands.push(Command { group, id, order: Order::Send(payload) });
            }
        });
    }
}

/// A user accepts the requests that are not an attacker's.
pub(crate) fn accept_requests(world: &mut World, phone: usize) {
    let groups = world.phones[phone].device.groups().filter(|it| !is_hostile_group(it.id()));
    for (group, request) in Vec::from_iter(groups.filter_map(|it| Some((it.id(), it.request()?)))) {
        world.coverage.hit(match request.paused {
            true => "device: a request is accepted after it has paused",
            false => "device: a request is accepted within its quota",
        });
        world
            .with_device(phone, |it, now_ms| it.device.accept(group, now_ms))
            .expect("it is known");
    }
}

/// Users accept the groups in which nobody that they knew has spoken up.
pub(crate) fn confirm_groups(world: &mut World) {
    for phone in 0..world.phones.len() {
        let views = world.phones[phone].device.groups();
        for (group, unverified_rejoin) in
            Vec::from_iter(views.filter_map(|it| Some((it.id(), it.unverified_rejoin()?))))
        {
            let view = world.phones[phone].device.group(group);
            world.coverage.hit(match view.and_then(|it| it.keys()) {
                Some(_) => "recovery: a user has to confirm being added again",
                None => "recovery: a user has to confirm a rejoin",
            });
            world
                .with_device(phone, |it, now_ms| {
                    it.device.confirm(group, unverified_rejoin.number, now_ms)
                })
                .expect("that is the number");
        }
    }
}

pub(crate) fn open_policy(world: &World, admin: usize) -> Policy {
    Policy { admins: vec![world.phones[admin].device.account()], ..Policy::open() }
}

fn seats(world: &World, phone: usize) -> Vec<GroupId> {
    // Writing in an attacker's request would accept it.
    let is_ignored = |it: &GroupView| is_hostile_group(it.id()) && it.request().is_some();
    let groups = world.phones[phone].device.groups().filter(|it| !is_ignored(it));
    groups.filter(|group| group.status() != Status::Removed).map(|group| group.id()).collect()
}

pub(crate) fn is_stocked(world: &World, phone: usize) -> bool {
    world.phones[phone].diary.events.iter().any(|(_, event)| *event == Event::Stocked)
}

fn add(world: &mut World, phone: usize, group: GroupId) {
    let view = world.phones[phone].device.group(group);
    let others =
        (0..world.phones.len()).filter(|other| *other != phone && is_stocked(world, *other));
    let ids = others.map(|other| world.phones[other].device.id());
    let mut outsiders: Vec<_> =
        ids.filter(|id| view.and_then(|it| it.member(*id)).is_none()).collect();
    world.dice.shuffle(&mut outsiders);
    outsiders.truncate(world.dice.of(if world.shape.crowd { [1, 8, 40] } else { [1, 2, 20] }));
    // Going by the count of commands draws nothing from the dice, and so changes no other choice.
    let by_name = world.phones[phone].diary.commands.len() % 2 == 1;
    match owners(world, phone, &outsiders).filter(|_| by_name) {
        _ if outsiders.is_empty() => {}
        Some((people, devices)) => {
            ask(world, phone, group, Intent::AddPeople(people), Intent::Add(devices))
        }
        None => request_change(world, phone, group, Intent::Add(outsiders)),
    }
}

/// The people who own these devices, and all of their devices. `None` unless the directory is sure
/// to list exactly those: each is stocked, none can be revoked, and none is the asker.
fn owners(
    world: &World,
    asker: usize,
    devices: &[DeviceId],
) -> Option<(Vec<String>, Vec<DeviceId>)> {
    let device = |phone: usize| &world.phones[phone].device;
    let all = 0..world.phones.len();
    let named = all.clone().filter(|phone| devices.contains(&device(*phone).id()));
    let people = BTreeSet::from_iter(named.map(|phone| device(phone).person().to_owned()));
    let theirs = Vec::from_iter(all.filter(|phone| people.contains(device(*phone).person())));
    let certain =
        theirs.iter().all(|phone| ![asker, 1].contains(phone) && is_stocked(world, *phone));
    let devices = theirs.into_iter().map(|phone| device(phone).id());
    certain.then(|| (people.into_iter().collect(), devices.collect()))
}

fn remove(world: &mut World, phone: usize, group: GroupId) {
    let device = &world.phones[phone].device;
    let members = device.group(group).into_iter().flat_map(|group| group.members());
    let mut others: Vec<_> = members.map(|it| it.device).filter(|id| *id != device.id()).collect();
    // The siege removes attackers, once they have had their time.
    others.retain(|id| !world.ledger.hostile.contains(id));
    world.dice.shuffle(&mut others);
    others.truncate(world.dice.of(if world.shape.crowd { [1, 2, 8] } else { [1, 1, 2] }));
    let person = |id| {
        world.phones.iter().find(|it| it.device.id() == id).map(|it| it.device.person().to_owned())
    };
    let people = others
        .iter()
        .filter_map(|id| person(*id))
        .filter(|it| it != world.phones[phone].device.person());
    let people = Vec::from_iter(people);
    if crate::harsh::on("people") && !people.is_empty() && world.dice.one_in(2) {
        request_change(world, phone, group, Intent::RemovePeople(people));
    } else if !others.is_empty() {
        request_change(world, phone, group, Intent::Remove(others));
    }
}

pub(crate) fn request_change(world: &mut World, phone: usize, group: GroupId, intent: Intent) {
    ask(world, phone, group, intent.clone(), intent);
}

/// Queues an intent, and has the checker hold the device to what it amounts to.
fn ask(world: &mut World, phone: usize, group: GroupId, intent: Intent, meaning: Intent) {
    world.narrate(format_args!("phone {phone} wishes {intent:?} in {group}"));
    world.with_device(phone, |phone, now_ms| {
        if let Ok(id) = phone.device.request_change(group, intent.clone(), now_ms) {
            // A crash can undo an intent, whose id is then used again.
            match intent == meaning {
                true => phone.diary.by_name.remove(&(group, id)),
                false => phone.diary.by_name.insert((group, id)),
            };
            let order = Order::Intent(meaning, phone.diary.epoch_in(group));
            phone.diary.commands.push(Command { group, id, order });
        }
    });
}

/// The first person may lose a phone, and revoke it from the other.
fn revoke(world: &mut World, phone: usize) {
    if phone == 0 && is_stocked(world, 1) {
        world.narrate(format_args!("phone 0 revokes phone 1"));
        let device = world.phones[1].device.id();
        let asked_ms = world.true_ms();
        world.phones[1].diary.revoked = true;
        world.phones[1].diary.revoked_ms.get_or_insert(asked_ms);
        world.with_device(0, |phone, now_ms| phone.device.revoke(device, now_ms));
    }
}
