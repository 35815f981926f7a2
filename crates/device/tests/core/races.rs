//! Honest requests that are carried out against a group which has changed since they were made.

use hawser_device::{GroupEvent, Intent, Outcome};
use hawser_protocol::GroupId;
use hawser_protocol::wire::{Policy, Who};

use crate::intents::strict;
use crate::world::World;

const SECRET: &str = "The new gate code is 7291";

/// A group as the apps make it, whose admin is phone 0, and somebody outside it.
fn scene(members: usize) -> (World, GroupId, usize) {
    let mut world = World::new(1);
    let group = world.form_group(members, Policy { add: Who::Anyone.into(), ..strict() });
    let eve = world.enrol("eve");
    world.run(10_000);
    (world, group, eve)
}

fn add_eve() -> Intent {
    Intent::AddPeople(vec!["eve".into()])
}

fn remove_eve(world: &mut World, group: GroupId) {
    let outcome = world.grant(0, group, Intent::RemovePeople(vec!["eve".into()]));
    assert!(matches!(outcome, Outcome::Done { .. }));
}

/// Whether this phone reads what the admin sends next.
fn reads_on(world: &mut World, group: GroupId, phone: usize) -> bool {
    world.run(30_000);
    world.send(0, group, SECRET);
    world.settle();
    assert!(world.phones[1].heard(group).contains(&SECRET.into()));
    world.phones[phone].heard(group).contains(&SECRET.into())
}

#[test]
fn somebody_who_has_left_can_be_added_again_before_the_leave_is_committed() {
    for is_committed in [true, false] {
        let (mut world, group, eve) = scene(2);
        world.grant(0, group, add_eve());
        world.go_offline(0);
        if !is_committed {
            world.go_offline(1);
        }
        world.request_change(eve, group, Intent::Leave);
        world.run(60 * 60 * 1000);
        assert_eq!(world.view(eve, group).is_departing(world.id(eve)), !is_committed);
        world.go_offline(eve);

        world.go_online(0);
        let intent = world.request_change(0, group, add_eve());
        world.settle();
        let outcome = world.phones[0].outcome(group, intent).unwrap().clone();
        [1, eve].into_iter().for_each(|phone| world.go_online(phone));
        assert!(reads_on(&mut world, group, eve), "committed: {is_committed}, {outcome:?}");
    }
}

#[test]
fn an_addition_that_was_queued_before_a_removal_does_not_undo_it() {
    for has_begun in [true, false] {
        let (mut world, group, eve) = scene(2);
        if !has_begun {
            world.go_offline(1);
        }
        world.request_change(1, group, add_eve());
        world.run(50);
        world.go_offline(1);
        world.grant(0, group, add_eve());
        world.skip_days(10);
        remove_eve(&mut world, group);
        world.skip_days(10);
        world.go_online(1);
        assert!(!reads_on(&mut world, group, eve), "begun: {has_begun}");
    }
}

#[test]
fn an_addition_is_not_made_a_second_time_after_a_gap() {
    for days in [29, 32] {
        let (mut world, group, eve) = scene(2);
        // Its commit arrives, and it goes offline before it hears so.
        world.request_change(1, group, add_eve());
        while world.relay.records(group).len() < 3 {
            world.run(1);
        }
        world.go_offline(1);
        world.settle();
        remove_eve(&mut world, group);
        world.skip_days(days);
        world.go_online(1);
        assert!(!reads_on(&mut world, group, eve), "after {days} days");
    }
}

#[test]
fn an_addition_is_not_made_a_second_time_by_a_restored_device() {
    for is_queued in [false, true] {
        let (mut world, group, eve) = scene(2);
        world.go_offline(1);
        let before = world.phones[1].disk.clone();
        world.request_change(1, group, add_eve());
        let backup = if is_queued { world.phones[1].disk.clone() } else { before };
        world.go_online(1);
        world.settle();
        remove_eve(&mut world, group);
        world.restore(1, backup);
        assert!(!reads_on(&mut world, group, eve), "queued in the backup: {is_queued}");
    }
}

#[test]
fn a_person_who_is_added_and_removed_at_once_is_either_in_or_out() {
    let mut halves = Vec::new();
    for lead_ms in (0..200).step_by(10) {
        let (mut world, group, eve) = scene(2);
        world.grant(0, group, add_eve());
        let tablet = world.enrol_sibling(eve);
        world.run(10_000);
        let addition = world.request_change(1, group, add_eve());
        world.run(lead_ms);
        remove_eve(&mut world, group);
        world.settle();
        // The removal was asked for later, so the addition either came before it or was refused.
        let was_added = world.phones[tablet].device.group(group).is_some();
        match world.phones[1].outcome(group, addition) {
            Some(Outcome::Done { .. }) => assert!(was_added),
            outcome => assert!(matches!(outcome, Some(Outcome::Refused(_))) && !was_added),
        }
        let is_in = |phone| world.view(0, group).member(world.id(phone)).is_some();
        if is_in(eve) || is_in(tablet) {
            halves.push(lead_ms);
        }
    }
    assert!(halves.is_empty(), "a device of hers is in, at leads of {halves:?} ms");
}

#[test]
fn an_addition_of_a_person_takes_the_phone_that_she_has_when_it_is_made() {
    for has_looked_up in [false, true] {
        let (mut world, group, old) = scene(2);
        world.go_offline(0);
        let intent = world.request_change(1, group, add_eve());
        world.run(if has_looked_up { 50 } else { 0 });
        world.go_offline(1);
        // She changes phones. The old one has no group to share, and goes into a drawer.
        let new = world.enrol_sibling(old);
        assert_eq!(world.phones[old].device.groups().count(), 0);
        world.go_offline(old);
        world.skip_days(1);
        [0, 1].into_iter().for_each(|phone| world.go_online(phone));
        world.settle();
        assert!(matches!(world.phones[1].outcome(group, intent), Some(Outcome::Done { .. })));
        assert!(reads_on(&mut world, group, new), "looked up: {has_looked_up}");
    }
}

#[test]
fn a_newcomer_learns_a_name_that_was_set_as_it_was_added() {
    let mut stale = Vec::new();
    for lead_ms in (0..200).step_by(10) {
        let (mut world, group, eve) = scene(2);
        world.request_change(1, group, add_eve());
        world.run(lead_ms);
        world.phones[0].device.rename(group, "dock 9", world.now_ms).unwrap();
        world.settle();
        assert_eq!(world.view(1, group).name(), "dock 9");
        if world.view(eve, group).name() != "dock 9" {
            stale.push(lead_ms);
        }
    }
    assert!(stale.is_empty(), "the newcomer keeps the old name, at leads of {stale:?} ms");
}

#[test]
fn a_message_is_read_by_somebody_whose_removal_was_asked_for_after_it() {
    for has_rebooted in [false, true] {
        let (mut world, group, eve) = scene(2);
        world.grant(0, group, add_eve());
        world.go_offline(0);
        if has_rebooted {
            world.restore(0, world.phones[0].disk.clone());
        }
        let message = world.send(0, group, "Your last pay is at the office");
        let intent = world.request_change(0, group, Intent::RemovePeople(vec!["eve".into()]));
        world.go_online(0);
        world.settle();
        assert_eq!(world.phones[1].heard(group).len(), 1);
        // A device that has rebooted must change its key before it sends, and the removal does not
        // wait for the message. Its user is then told.
        let overtaken = GroupEvent::Overtaken { intent, messages: vec![message] };
        let is_told = world.phones[0].events(group).any(|event| *event == overtaken);
        let is_read = world.phones[eve].heard(group).len() == 1;
        assert_eq!((is_read, is_told), (!has_rebooted, has_rebooted), "rebooted: {has_rebooted}");
    }
}
