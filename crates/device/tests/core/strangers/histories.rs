//! Histories of additions, blocks and declines, for a person who has a phone and a laptop.
//!
//! Each is held to the same rules: a blocked person's addition is refused and any other seats her, a
//! seat ends only at somebody's word, and a device shows what was written while it had one.

use hawser_device::{GroupEvent, Intent, Outcome};
use hawser_protocol::GroupId;
use hawser_protocol::wire::{Block, Policy, Reason, request};

use super::blocking::{PEST, block, create, lists};
use super::{FRIEND, VICTIM, accept, scene};
use crate::recovery::numbered;
use crate::world::{World, account};

/// A stranger who is never blocked.
const ZED: usize = 3;

struct History {
    world: World,
    /// The pest's group, which everybody else is in.
    group: GroupId,
    /// Her valid devices. They sleep between their steps.
    devices: Vec<usize>,
    /// The people whom the relays know to be blocked.
    blocked: Vec<usize>,
    /// What each device is to show.
    owed: Vec<(usize, String)>,
    steps: String,
}

impl History {
    fn new() -> Self {
        let (mut world, real) = scene(2);
        let laptop = world.enrol_sibling(VICTIM);
        world.grant(VICTIM, real, Intent::Add(vec![world.id(laptop)]));
        let group = create(&mut world, PEST, Policy::open());
        world.grant(PEST, group, Intent::Add(vec![world.id(FRIEND), world.id(ZED)]));
        [FRIEND, ZED].into_iter().for_each(|it| accept(&mut world, it, group));
        let devices = vec![VICTIM, laptop];
        devices.iter().for_each(|it| world.go_offline(*it));
        Self { world, group, devices, blocked: Vec::new(), owed: Vec::new(), steps: String::new() }
    }

    fn step(&mut self, step: char) {
        self.steps.push(step);
        let (phone, laptop) = (self.devices[0], self.devices[self.devices.len() - 1]);
        let before = self.seated();
        match step {
            'S' => self.add(PEST),
            'F' => self.add(FRIEND),
            'Z' => self.add(ZED),
            'r' => _ = self.world.grant(PEST, self.group, Intent::RemovePeople(vec!["p1".into()])),
            'p' => self.wake(phone, |_| {}),
            'l' => self.wake(laptop, |_| {}),
            'b' => self.block(phone, PEST),
            'B' => self.block(laptop, PEST),
            'f' => self.block(phone, FRIEND),
            'o' => self.block_as_an_earlier_release(phone),
            'u' => self.unblock(phone),
            'a' => self.wake(laptop, |it| accept(&mut it.world, laptop, it.group)),
            'd' => self.decline(phone),
            'k' => self.devices.insert(1, self.world.enrol_sibling(phone)),
            'v' => self.wake(laptop, |it| {
                let lost = it.world.id(it.devices.remove(0));
                it.world.phones[laptop].device.revoke(lost, it.world.now_ms);
            }),
            'c' => {
                let code = numbered(&mut self.world, "p1", 1024, true);
                self.devices = vec![self.world.unbox(code)];
                self.wake(self.devices[0], |it| it.world.run(120_000));
            }
            _ => unreachable!(),
        }
        let after = self.seated();
        let has_lost_seat = |it: &usize| self.devices.contains(it) && !after.contains(it);
        let is_asked = matches!(step, 'r' | 'd');
        assert!(is_asked || !before.iter().any(has_lost_seat), "{}: a seat ended", self.steps);
    }

    fn seated(&self) -> Vec<usize> {
        let view = self.world.view(ZED, self.group);
        let is_seated = |it: &usize| view.member(self.world.id(*it)).is_some();
        self.devices.iter().copied().filter(is_seated).collect()
    }

    fn wake(&mut self, device: usize, act: impl FnOnce(&mut Self)) {
        self.world.crash(device);
        self.world.go_online(device);
        self.world.run(10_000);
        act(self);
        self.world.run(10_000);
        self.world.go_offline(device);
    }

    /// Somebody adds her, and then writes.
    fn add(&mut self, adder: usize) {
        let before = self.seated();
        let outcome = self.world.grant(adder, self.group, Intent::AddPeople(vec!["p1".into()]));
        let is_refused = self.blocked.contains(&adder) && before != self.devices;
        let expected = if is_refused { &before } else { &self.devices };
        let is_told = matches!(outcome, Outcome::Refused(it) if it.reason == Reason::Blocked);
        assert_eq!(is_told, is_refused, "{}", self.steps);
        assert_eq!(&self.seated(), expected, "{}", self.steps);
        self.world.send(adder, self.group, &self.steps);
        self.world.settle();
        self.owed.extend(self.seated().into_iter().map(|it| (it, self.steps.clone())));
    }

    fn block(&mut self, device: usize, person: usize) {
        let handle = self.world.phones[person].device.person().to_owned();
        self.wake(device, |it| block(&mut it.world, device, &handle));
        self.blocked.push(person);
    }

    /// Its entries had neither ids nor signatures.
    fn block_as_an_earlier_release(&mut self, device: usize) {
        self.world.intercept = Box::new(|request| {
            if let Some(request::Kind::BlockList(list)) = &mut request.kind {
                list.entries.fill(Block { account: account("stranger0"), ..Block::default() });
            }
            None
        });
        self.block(device, PEST);
    }

    fn unblock(&mut self, device: usize) {
        self.wake(device, |Self { world, blocked, .. }| {
            for person in blocked.drain(..) {
                let account = world.phones[person].device.account();
                world.phones[device].device.unblock(account, world.now_ms).unwrap();
            }
        });
    }

    fn decline(&mut self, device: usize) {
        self.wake(device, |Self { world, group, steps, .. }| {
            assert!(world.view(device, *group).request().is_some(), "{steps}: it is no request");
            world.phones[device].device.decline(*group, world.now_ms).unwrap();
        });
        self.owed.retain(|it| it.0 != device);
        assert_eq!(self.seated(), [], "{}: a device stays", self.steps);
    }

    fn check(&self) {
        let Self { world, group, steps, .. } = self;
        for (device, text) in self.owed.iter().filter(|it| self.devices.contains(&it.0)) {
            let is_shown = world.phones[*device].heard(*group).contains(text);
            assert!(is_shown && lists(world, *device, *group), "{steps}: {device} lacks {text}");
        }
        let events = world.phones.iter().flat_map(|it| it.events(*group));
        let erasures = events.filter(|it| matches!(it, GroupEvent::Declined { .. })).count();
        assert_eq!(erasures, steps.matches('d').count(), "{steps}: it was erased unasked");
    }
}

/// | Step | What happens |
/// |---|---|
/// | `S`, `F`, `Z` | The pest, her friend or the other stranger adds her, and writes |
/// | `r` | She is removed |
/// | `p`, `l` | Her phone or laptop connects |
/// | `b`, `B`, `o` | She blocks the pest on her phone, on her laptop, or under an earlier release |
/// | `f`, `u` | Her phone blocks her friend, or unblocks everybody |
/// | `d`, `a` | Her phone declines, or her laptop accepts |
/// | `k`, `v`, `c` | She links another phone, revokes the first, or recovers |
fn play(histories: &[&str]) {
    for steps in histories {
        let mut history = History::new();
        steps.chars().chain("lplp".chars()).for_each(|step| history.step(step));
        history.check();
    }
}

/// Bug EE4.
#[test]
fn a_contacts_addition_holds_although_an_unwanted_person_tried_first() {
    play(&["SdSF", "bSF", "bSpF", "SbF"]);
}

/// Bugs DE2, DD10 and CD1.
#[test]
fn a_laptop_that_slept_gets_a_contacts_addition_whatever_became_of_the_phone() {
    play(&["bSpFv", "bSpkvF", "SdFv", "SdkvF", "bSpZ", "SldF", "SlbpuS"]);
}

/// Bugs EE2, DE4 and DD11.
#[test]
fn a_blocked_person_gains_nothing_by_trying_again() {
    play(&["bSpSpv", "bSpSr", "bSpSrF", "bSBS", "SBS"]);
}

/// Bugs VE2, DD8, ED3 and VE1.
#[test]
fn an_earlier_releases_block_holds_on_every_later_phone() {
    play(&["ocS", "oSc", "oSpS", "okvS"]);
}

/// Bug CD2. A thief's block and her own are the same bytes.
#[test]
fn a_lost_phones_block_refuses_a_contact_openly_until_it_is_lifted() {
    play(&["fvFuF", "fcFuF"]);
}

/// Bugs DD5, ED2, J1 and VB1.
#[test]
fn a_block_costs_no_device_a_group_that_she_was_in() {
    play(&["SaocS", "SabcF", "SabS", "SpbkvS", "SpbcS"]);
}

/// Bugs DE3, EE6, DD3 and DD4.
#[test]
fn a_blocked_persons_addition_disturbs_no_other_seat() {
    play(&["bZplrS", "bZprSlS", "bFrSrF", "FbrSrF"]);
}

/// Bugs DD2, DD7, FC3 and VC7.
#[test]
fn a_decline_is_not_remembered() {
    play(&["SdF", "SdS", "SdZ", "SdcS", "SdSdS", "SdFrS", "SldSrF", "SdZrFS"]);
}
