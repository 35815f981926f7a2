//! A group's roll: membership that outlasts a person's devices, or comes before the first.

mod changing_phones;
mod crowds;
mod owed_seats;
mod seating_first;
mod succession;

use std::collections::{BTreeMap, BTreeSet};

use hawser_device::{GroupEvent, Intent, Outcome, PolicyEdit, Quota, Status};
use hawser_protocol::GroupId;
use hawser_protocol::wire::{
    Ask, Close, Invitation, Policy, Request, Revocation, Subject, Who, amendment::Action, notice,
};
use hawser_sequencer::Origin;

use crate::attestations::seats_thieves;
use crate::recovery::numbered;
use crate::world::{World, account};

/// Four people, of whom only p0 may add or remove.
pub(crate) fn closed_group() -> (World, GroupId) {
    let mut world = World::new(1);
    let (add, admins) = (Who::Admins.into(), vec![account("p0")]);
    let group = world.form_group(4, Policy { add, admins, ..Policy::default() });
    (world, group)
}

/// Hands the leader a request in a phone's name, or the operator's.
fn hand_in(world: &mut World, phone: Option<usize>, request: impl Into<Request>) {
    let device = phone.map(|it| world.id(it)).unwrap_or_default();
    let (origin, host) =
        (Origin { node: 0, session: 999, device, near: true }, &mut world.relay.host);
    host.sequencer.handle_request(host.now, origin, request.into());
}

/// The same, and lets it take effect.
pub(crate) fn inject(world: &mut World, phone: Option<usize>, request: impl Into<Request>) {
    hand_in(world, phone, request);
    world.run(3000);
}

pub(crate) fn lose(world: &mut World, phone: usize) {
    let (owner, device) = (world.phones[phone].device.identity().account(), world.id(phone));
    world.go_offline(phone);
    inject(world, None, world.authority.amend(owner, Action::Revoke(device)));
}

pub(crate) fn invite(world: &mut World, person: &str, serial: u64) -> Invitation {
    let invitation = numbered(world, person, serial, false);
    inject(world, None, invitation.grant.clone());
    invitation
}

/// Enrols a phone, and gives it ten seconds.
pub(crate) fn switch_on(world: &mut World, invitation: Invitation) -> usize {
    let phone = world.unbox(invitation);
    world.go_online(phone);
    world.run(10_000);
    phone
}

pub(crate) fn replace(world: &mut World, person: &str, serial: u64) -> usize {
    let invitation = invite(world, person, serial);
    switch_on(world, invitation)
}

pub(crate) fn is_in(world: &World, phone: usize, group: GroupId) -> bool {
    world.phones[phone].device.group(group).is_some_and(|it| it.status() == Status::Member)
}

pub(crate) fn awaited(world: &World, phone: usize, group: GroupId) -> Vec<String> {
    world.view(phone, group).awaited().into_iter().map(|it| it.person).collect()
}

pub(crate) fn add(person: &str) -> Intent {
    Intent::AddPeople(vec![person.into()])
}

pub(crate) fn remove(person: &str) -> Intent {
    Intent::RemovePeople(vec![person.into()])
}

#[track_caller]
fn assert_agreed(world: &World, group: GroupId, phones: &[usize]) {
    let codes = Vec::from_iter(phones.iter().map(|it| world.view(*it, group).agreement().unwrap()));
    assert!(codes.iter().all(|code| *code == codes[0]));
    let mut events = world.phones.iter().flat_map(|phone| phone.events(group));
    assert_eq!(events.find(|it| matches!(it, GroupEvent::Alarm { .. })), None);
}

#[test]
fn the_only_admin_keeps_her_role_through_one_lost_phone_after_another() {
    let (mut world, group) = closed_group();
    let mut phone = 0;
    for serial in 1..=3 {
        lose(&mut world, phone);
        assert_eq!(awaited(&world, 1, group), ["p0"]);
        assert_eq!(world.view(1, group).admins(), ["p0"]);
        world.send(1, group, "while she is away");
        (1..4).for_each(|it| world.crash(it));
        phone = replace(&mut world, "p0", serial);
        world.send(2, group, "welcome back");
        world.settle();
        assert_eq!(world.phones[phone].heard(group), ["welcome back"]);
    }
    assert!(matches!(world.grant(phone, group, remove("p3")), Outcome::Done { .. }));
    assert_agreed(&world, group, &[phone, 1, 2]);
}

#[test]
fn a_new_invitations_device_is_seated_beside_the_old_and_not_again_once_it_has_left() {
    let (mut world, group) = closed_group();
    let tablet = replace(&mut world, "p1", 1);
    assert_agreed(&world, group, &[0, 1, tablet]);
    world.grant(tablet, group, Intent::Leave);
    let linked = world.enrol_sibling(tablet);
    world.relay.fail_over();
    world.run(10_000);
    assert_eq!([1, tablet, linked].map(|it| is_in(&world, it, group)), [true, false, false]);
}

#[test]
fn a_seating_outlasts_its_leader_and_waits_for_a_member() {
    for is_lost in [false, true] {
        let (mut world, group) = closed_group();
        is_lost.then(|| lose(&mut world, 3));
        (0..4).for_each(|it| world.go_offline(it));
        let new = replace(&mut world, "p3", 1);
        world.relay.fail_over();
        world.run(600_000);
        assert!(!is_in(&world, new, group));
        world.go_online(2);
        world.run(10_000);
        assert_agreed(&world, group, &[2, new]);
    }
}

#[test]
fn a_replaced_phone_gets_more_groups_than_strangers_could_give_it_and_none_is_a_request() {
    let (mut world, first) = closed_group();
    let mut groups = vec![first];
    for _ in 0..40 {
        groups.push(world.phones[0].device.create_group("", Policy::open(), world.now_ms).unwrap());
        world.grant(0, groups[groups.len() - 1], add("p1"));
    }
    lose(&mut world, 1);
    world.config.unaccepted = Some(Quota::default());
    let new = replace(&mut world, "p1", 1);
    for group in groups {
        assert!(is_in(&world, new, group) && world.view(new, group).request().is_none());
    }
}

#[test]
fn somebody_who_is_added_before_enrolling_is_seated_at_her_adders_request() {
    // Release 0.1.0's invitations have serial 0.
    for serial in [0, 1] {
        let (mut world, group) = closed_group();
        let invitation = invite(&mut world, "nia", serial);
        assert!(matches!(world.grant(0, group, add("NIA")), Outcome::Done { .. }));
        assert_eq!(world.grant(0, group, add("nia")), Outcome::Moot);
        let edit = PolicyEdit { promote: vec!["nia".into()], ..PolicyEdit::default() };
        assert!(matches!(world.grant(0, group, Intent::EditPolicy(edit)), Outcome::Done { .. }));
        assert_eq!(awaited(&world, 2, group), ["nia"]);
        world.go_offline(0);
        world.config.unaccepted = Some(Quota::default());
        let nia = switch_on(&mut world, invitation);
        assert_agreed(&world, group, &[1, nia]);
        assert_eq!(world.view(nia, group).request().unwrap().adder.person, "p0");
        assert_eq!(world.view(nia, group).admins(), ["nia", "p0"]);
    }
}

#[test]
fn a_removal_calls_off_a_reservation_at_any_moment() {
    for delay_ms in (0..400).step_by(10) {
        let (mut world, group) = closed_group();
        let invitation = invite(&mut world, "nia", 1);
        world.request_change(0, group, add("nia"));
        world.run(delay_ms);
        world.grant(0, group, remove("nia"));
        let nia = switch_on(&mut world, invitation);
        assert!(!is_in(&world, nia, group), "after {delay_ms} ms");
    }
}

#[test]
fn a_removal_wins_over_a_revocation_and_a_seating_whenever_it_is_asked_for() {
    for delay_ms in (0..1200).step_by(40) {
        let (mut world, group) = closed_group();
        let code = numbered(&mut world, "p3", 1024, true);
        let new = world.unbox(code);
        world.go_offline(3);
        world.go_online(new);
        world.run(delay_ms);
        let intent = world.request_change(0, group, remove("p3"));
        world.send(0, group, "the new gate code");
        world.run(10_000);
        assert!(matches!(world.phones[0].outcome(group, intent), Some(Outcome::Done { .. })));
        assert!(!is_in(&world, new, group) && awaited(&world, 1, group).is_empty(), "{delay_ms}");
        assert_eq!([new, 1].map(|it| world.phones[it].heard(group).len()), [0, 1], "{delay_ms}");
        assert_agreed(&world, group, &[0, 1, 2]);
    }
}

#[test]
fn a_removal_that_only_the_log_holds_bars_a_seating_under_the_next_leader() {
    // The revocation has yet to be committed, or has been, or her next phone has been seated too.
    for stage in 0..3 {
        let (mut world, group) = closed_group();
        let (epoch, admin) =
            (world.view(0, group).epoch().unwrap(), world.phones[0].device.identity());
        let removal = admin.removal_of_people(group, epoch, vec![world.id(3)], vec![account("p3")]);
        (0..if stage == 0 { 3 } else { 1 }).for_each(|it| world.go_offline(it));
        lose(&mut world, 3);
        (stage == 2).then(|| replace(&mut world, "p3", 1));
        (0..world.phones.len()).for_each(|it| world.go_offline(it));
        inject(&mut world, Some(0), Ask { group, removals: vec![removal], ..Ask::default() });
        world.relay.fail_over();
        let new = replace(&mut world, "p3", 2);
        world.go_online(1);
        world.settle();
        assert_eq!((world.view(1, group).member_count(), awaited(&world, 1, group).len()), (3, 0));
        world.run(10_000);
        assert!(world.phones[new].device.group(group).is_none(), "at stage {stage}");
        assert_agreed(&world, group, &[1]);
    }
}

#[test]
fn somebody_who_leaves_and_then_loses_her_phone_stays_out() {
    let (mut world, group) = closed_group();
    (0..3).for_each(|it| world.go_offline(it));
    world.request_change(3, group, Intent::Leave);
    world.run(200);
    lose(&mut world, 3);
    world.go_online(1);
    let new = replace(&mut world, "p3", 1);
    assert!(!is_in(&world, new, group) && awaited(&world, 1, group).is_empty());
}

#[test]
fn off_boarding_an_only_admin_who_has_no_phone_gives_the_group_a_successor() {
    let (mut world, group) = closed_group();
    lose(&mut world, 0);
    let heir = (1..4).min_by_key(|it| account(&format!("p{it}"))).unwrap();
    // A new phone does not make its owner the most junior.
    lose(&mut world, heir);
    let new = replace(&mut world, &format!("p{heir}"), 1);
    (0..=new).for_each(|it| world.go_offline(it));
    let closure = world.authority.amend(account("p0"), Action::Close(Close {}));
    inject(&mut world, None, closure);
    let intent = world.request_change(new, group, remove(&format!("p{}", heir % 3 + 1)));
    world.go_online(new);
    world.settle();
    assert!(matches!(world.phones[new].outcome(group, intent), Some(Outcome::Done { .. })));
    assert_eq!(world.view(new, group).admins(), [format!("p{heir}")]);
}

#[test]
fn a_closure_names_the_successor_of_an_admin_who_has_no_phone() {
    for (phone, heir, other) in [(2, "p2", "p3"), (3, "p3", "p2")] {
        let (mut world, group) = closed_group();
        lose(&mut world, 0);
        lose(&mut world, 1);
        let ids = ["outsider", "p1", heir].into_iter().flat_map(|it| account(it).to_bytes());
        let closure =
            world.authority.amend(account("p0"), Action::CloseWithSuccessors(ids.collect()));
        (2..4).for_each(|it| world.go_offline(it));
        inject(&mut world, None, closure);
        let intent = world.request_change(phone, group, remove(other));
        world.go_online(phone);
        world.settle();
        assert!(matches!(world.phones[phone].outcome(group, intent), Some(Outcome::Done { .. })));
        assert_eq!(world.view(phone, group).admins(), [heir]);
    }
}

#[test]
fn a_relay_has_nobody_seated_by_a_spent_invitation_or_off_the_roll_even_by_a_new_admin() {
    let (mut world, group) = closed_group();
    let (used, struck) = (invite(&mut world, "p1", 1), invite(&mut world, "p2", 1));
    let (cancelled, open) = (invite(&mut world, "nia", 1), invite(&mut world, "nia", 2));
    let stranger = invite(&mut world, "eve", 1);
    let cancel = world.authority.amend(account("nia"), Action::Cancel(cancelled.grant.key.clone()));
    inject(&mut world, None, cancel);
    world.grant(0, group, add("nia"));
    world.grant(0, group, remove("p2"));
    let tablet = switch_on(&mut world, used.clone());
    [tablet, 0].into_iter().for_each(|it| lose(&mut world, it));
    let admin = replace(&mut world, "p0", 1);

    for (invitations, is_due) in
        [(vec![used, struck, cancelled, stranger], false), (vec![open], true)]
    {
        assert_eq!(seats_thieves(&mut world, admin, group, &invitations), is_due);
    }
}

#[test]
fn a_relay_cannot_keep_a_place_by_saying_that_a_removed_device_has_ended() {
    for mut lost in [false, true] {
        let (mut world, group) = closed_group();
        let device = world.id(3);
        world.run(5000);
        // The commit that goes ahead of the Ask answers no Turn.
        world.intercept = Box::new(move |it| {
            (it.about().subject == Subject::Commit && std::mem::take(&mut lost)).then(Vec::new)
        });
        world.tamper = Box::new(move |_, mut notice| {
            if let Some(notice::Kind::Turn(turn)) = &mut notice.kind {
                (turn.remove, turn.warrants.removals) = Default::default();
                turn.warrants.revocations = vec![Revocation { device, ..Revocation::default() }];
            }
            vec![notice]
        });
        assert!(matches!(
            world.grant(0, group, Intent::Remove(vec![device])),
            Outcome::Done { .. }
        ));
        assert_eq!(awaited(&world, 1, group), [""; 0]);
    }
}

/// The admin adds and removes five people, who meanwhile lose, replace and link phones, leave, sleep and
/// crash, under changing leaders. `HAWSER_SEEDS=N` runs more.
#[test]
fn in_any_history_the_rolls_agree_the_removed_stay_out_and_the_due_are_seated() {
    for seed in 0..std::env::var("HAWSER_SEEDS").map_or(12, |it| it.parse().unwrap()) {
        println!("seed {seed}");
        let mut world = World::new(seed);
        let (only, admins) = (Who::Admins.into(), vec![account("p0")]);
        let group = world.form_group(4, Policy { add: only, admins, ..Policy::default() });
        let mut removals = BTreeMap::new();
        for serial in 1..60 {
            let person = format!("p{}", 1 + world.below(5));
            match world.below(6) {
                0 => {
                    _ = removals
                        .insert(person.clone(), world.request_change(0, group, remove(&person)))
                }
                1 => _ = (removals.remove(&person), world.request_change(0, group, add(&person))),
                _ => disturb(&mut world, group, &person, serial),
            }
            let pause_ms = [0, 30, 200, 2000][world.below(4)];
            world.run(pause_ms);
        }
        (0..world.phones.len()).for_each(|it| world.go_online(it));
        world.run(120_000);
        let members = world.view(0, group).members().into_iter().map(|it| it.person);
        let roll = BTreeSet::from_iter(members.chain(awaited(&world, 0, group)));
        for (person, intent) in removals {
            let outcome = world.phones[0].outcome(group, intent);
            assert!(!roll.contains(&person), "{person} is on the roll after {outcome:?}");
        }
        for person in (1..6).map(|n| format!("p{n}")) {
            let phone = replace(&mut world, &person, 100);
            assert_eq!(is_in(&world, phone, group), roll.contains(&person), "{person}");
        }
        let is_member = |it: &usize| world.view(0, group).member(world.id(*it)).is_some();
        assert_agreed(&world, group, &Vec::from_iter((0..world.phones.len()).filter(is_member)));
        assert!(!world.relay.host.sequencer.has_pending_removal(group));
    }
}

fn disturb(world: &mut World, group: GroupId, person: &str, serial: u64) {
    let is_hers = |it: &usize| world.phones[*it].device.identity().handle() == person;
    let (phone, now_ms) = ((0..world.phones.len()).rfind(is_hers), world.now_ms);
    let order = |world: &mut World, action| {
        hand_in(world, None, world.authority.amend(account(person), action))
    };
    match (world.below(40), phone) {
        (0..10, _) | (_, None) => {
            let invitation = numbered(world, person, serial, false);
            hand_in(world, None, invitation.grant.clone());
            let phone = world.unbox(invitation);
            (world.below(3) > 0).then(|| world.go_online(phone));
        }
        (10..20, _) => {
            let devices = Vec::from_iter((0..world.phones.len()).map(|it| world.id(it)));
            devices.into_iter().for_each(|device| order(world, Action::Revoke(device)));
        }
        (20, _) => order(world, Action::Close(Close {})),
        (21..24, Some(phone)) => {
            _ = world.phones[phone].device.request_change(group, Intent::Leave, now_ms)
        }
        (24..28, Some(phone)) => {
            let link = world.phones[phone].device.sponsor(60_000, now_ms);
            let linked = world.unbox(link);
            world.go_online(linked);
            world.run(500);
            let (intent, now_ms) = (Intent::Add(vec![world.id(linked)]), world.now_ms);
            _ = world.phones[phone].device.request_change(group, intent, now_ms);
        }
        (28..31, _) => world.relay.fail_over(),
        (31..33, _) => (0..world.phones.len()).for_each(|it| world.go_offline(it)),
        (33..35, _) => world.go_online(0),
        (35..37, _) => world.crash(0),
        (_, Some(phone)) => world.go_online(phone),
    }
}
