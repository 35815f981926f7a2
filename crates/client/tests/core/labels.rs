//! A group's name and its topic change by themselves, and every member ends with the same.

use std::sync::mpsc::channel;

use hawser_client::{GroupEvent, Label, Wish};
use hawser_protocol::GroupId;
use hawser_protocol::wire::{Policy, Subject};

use crate::world::{World, account};

fn edit(world: &mut World, phone: usize, group: GroupId, name: Option<&str>, topic: Option<&str>) {
    world.phones[phone].device.rename(group, &Label::edit(name, topic), world.now_ms).unwrap();
    world.pump(phone);
}

fn label(world: &World, phone: usize, group: GroupId) -> (&str, &str) {
    (world.view(phone, group).name(), world.view(phone, group).topic())
}

#[test]
fn a_new_name_and_a_new_topic_both_stand_whoever_queued_them() {
    for other in [0, 1] {
        let mut world = World::new(1);
        let admins = vec![account("p0"), account("p1")];
        let group = world.form_group(3, Policy { admins, ..Policy::open() });
        (0..2).for_each(|phone| world.go_offline(phone));
        edit(&mut world, 0, group, Some("berth 9"), None);
        edit(&mut world, other, group, None, Some("Muster at gate 4"));
        (0..2).for_each(|phone| world.go_online(phone));
        let late = world.enrol("late");
        world.settle();
        world.grant(2, group, Wish::Add(vec![world.id(late)]));
        (0..=late)
            .for_each(|it| assert_eq!(label(&world, it, group), ("berth 9", "Muster at gate 4")));

        edit(&mut world, 1, group, None, Some(""));
        world.settle();
        (0..=late).for_each(|phone| assert_eq!(label(&world, phone, group), ("berth 9", "")));
        let is_rename = |it: &&GroupEvent| matches!(it, GroupEvent::Renamed { .. });
        assert_eq!(world.phones[2].events(group).filter(is_rename).count(), 3);
    }
}

#[test]
fn a_welcomes_committer_corrects_its_name_if_the_renamer_has_gone_offline() {
    for lead_ms in (0..200).step_by(10) {
        let mut world = World::new(1);
        let group = world.form_group(2, Policy { admins: vec![account("p0")], ..Policy::open() });
        let eve = world.enrol("eve");
        world.run(10_000);
        world.wish(1, group, Wish::Add(vec![world.id(eve)]));
        world.run(lead_ms);
        edit(&mut world, 0, group, Some("dock 9"), None);
        world.go_offline(0);
        world.settle();
        (1..=eve).for_each(|it| assert_eq!(label(&world, it, group).0, "dock 9", "lead {lead_ms}"));
    }
}

#[test]
fn a_repeat_undoes_no_later_name() {
    let (mut world, group) = World::with_group(3);
    let eve = world.enrol("eve");
    edit(&mut world, 0, group, Some("dock 8"), None);
    world.settle();
    world.go_offline(0);
    world.grant(1, group, Wish::Add(vec![world.id(eve)]));
    // The repeat is queued, but lost on its way.
    world.intercept = Box::new(|it| (it.about().subject == Subject::Post).then(Vec::new));
    world.go_online(0);
    world.run(1000);
    world.go_offline(0);
    world.run(1000);
    world.intercept = Box::new(|_| None);
    edit(&mut world, 2, group, Some("dock 9"), None);
    world.settle();
    world.go_online(0);
    world.settle();
    (0..=eve).for_each(|phone| assert_eq!(label(&world, phone, group).0, "dock 9"));
}

/// What a phone holds after it has missed a new name and topic of phone 0's, and has rejoined.
fn label_after_restoring(phone: usize) -> [String; 2] {
    let mut world = World::new(1);
    let group = world.form_group(3, Policy { admins: vec![account("p0")], ..Policy::open() });
    let backup = world.phones[phone].disk.clone();
    world.grant(phone, group, Wish::Rotate);
    edit(&mut world, 0, group, Some("dock 9"), Some("Muster at gate 4"));
    world.settle();
    world.restore(phone, backup);
    world.settle();
    world.send(2, group, "welcome back");
    world.settle();
    assert_eq!(world.view(phone, group).epoch(), world.view(2, group).epoch());
    <[&str; 2]>::from(label(&world, phone, group)).map(String::from)
}

#[test]
fn a_device_that_rejoins_is_told_the_name_and_topic_that_it_missed() {
    assert_eq!(label_after_restoring(1), ["dock 9", "Muster at gate 4"]);
}

/// Bug N152. No other member can show that this name is later than the one in the backup.
#[test]
#[should_panic(expected = "it has the backup's name")]
fn a_restored_device_learns_the_name_and_topic_that_its_original_set() {
    assert_eq!(
        label_after_restoring(0),
        ["dock 9", "Muster at gate 4"],
        "it has the backup's name"
    );
}

/// How many of a phone's messages have failed.
fn failures(world: &World, phone: usize, group: GroupId) -> usize {
    world.phones[phone].events(group).filter(|it| matches!(it, GroupEvent::Failed { .. })).count()
}

/// Takes phone 1 offline with a new name and a message queued. If `is_sent`, they were posted and lost.
fn queue_a_name(is_sent: bool) -> (World, GroupId) {
    let (mut world, group) = World::with_group(3);
    world.intercept = Box::new(|it| (it.about().subject == Subject::Post).then(Vec::new));
    if !is_sent {
        world.go_offline(1);
    }
    edit(&mut world, 1, group, Some("earlier"), None);
    world.send(1, group, "behind the name");
    world.run(1000);
    world.go_offline(1);
    world.run(5000);
    world.intercept = Box::new(|_| None);
    (world, group)
}

#[test]
fn a_queued_name_does_not_undo_a_later_one() {
    for (is_sent, restarts) in [(false, false), (false, true), (true, false), (true, true)] {
        let (mut world, group) = queue_a_name(is_sent);
        edit(&mut world, 1, group, None, Some("cranes"));
        edit(&mut world, 0, group, Some("later"), None);
        world.run(5000);
        if restarts {
            world.crash(1);
        }
        world.go_online(1);
        world.settle();
        (0..3).for_each(|phone| assert_eq!(label(&world, phone, group), ("later", "cranes")));
        assert_eq!(failures(&world, 1, group), 1);
        assert_eq!(world.phones[2].heard(group), ["behind the name"]);
    }
}

#[test]
fn a_device_that_was_removed_with_a_repeat_due_has_nothing_to_post() {
    let (mut world, group) = World::with_group(3);
    let eve = world.enrol("eve");
    edit(&mut world, 0, group, Some("dock 9"), None);
    world.settle();
    world.go_offline(0);
    world.grant(1, group, Wish::Add(vec![world.id(eve)]));
    world.grant(1, group, Wish::Remove(vec![world.id(0)]));
    world.go_online(0);
    world.settle();
    assert_eq!(world.view(0, group).status(), hawser_client::Status::Removed);
    assert!(!world.view(0, group).is_posting());
}

#[test]
fn a_name_that_was_queued_inside_a_gap_does_not_undo_a_later_one() {
    let (mut world, group) = World::with_group(3);
    let backup = world.phones[1].disk.clone();
    world.grant(1, group, Wish::Rotate);
    world.intercept = Box::new(|it| (it.about().subject == Subject::Ask).then(Vec::new));
    world.restore(1, backup);
    world.run(3000);
    assert_eq!(world.view(1, group).status(), hawser_client::Status::Rejoining);
    world.go_offline(1);
    world.intercept = Box::new(|_| None);
    edit(&mut world, 1, group, Some("earlier"), None);
    world.run(5000);
    edit(&mut world, 0, group, Some("later"), None);
    world.run(5000);
    world.crash(1);
    world.go_online(1);
    world.settle();
    (0..3).for_each(|phone| assert_eq!(label(&world, phone, group).0, "later"));
    assert_eq!(failures(&world, 1, group), 1);
}

#[test]
fn a_queued_name_does_not_undo_a_later_one_that_has_expired_unread() {
    for is_sent in [false, true] {
        let (mut world, group) = queue_a_name(is_sent);
        edit(&mut world, 0, group, Some("later"), None);
        world.settle();
        world.skip_days(40);
        (0..3).for_each(|phone| world.go_online(phone));
        world.settle();
        assert_eq!(label(&world, 2, group).0, "later");
        assert_eq!(failures(&world, 1, group), 1);
        assert_eq!(world.phones[2].heard(group), ["behind the name"]);
    }
}

#[test]
fn a_name_that_was_saved_in_a_gap_has_nothing_behind_it_sent_twice() {
    let (mut world, group) = World::with_group(3);
    edit(&mut world, 1, group, Some("dock 9"), None);
    world.send(1, group, "behind the name");
    let count = world.relay.records(group).len();
    while world.relay.records(group).len() < count + 2 {
        world.run(1);
    }
    world.go_offline(1);
    world.settle();
    assert_eq!(world.view(1, group).unsent().count(), 1);
    world.skip_days(40);
    (0..3).for_each(|phone| world.go_online(phone));
    world.settle();
    assert_eq!(label(&world, 2, group).0, "dock 9");
    assert_eq!(world.phones[2].heard(group), ["behind the name"]);
}

#[test]
fn a_name_that_connects_at_once_follows_one_that_had_not_been_read() {
    let (mut world, group) = World::with_group(3);
    world.go_offline(1);
    edit(&mut world, 0, group, Some("earlier"), None);
    world.run(5000);
    world.go_online(1);
    edit(&mut world, 1, group, Some("later"), None);
    edit(&mut world, 1, group, Some("last"), None);
    world.settle();
    (0..3).for_each(|phone| assert_eq!(label(&world, phone, group).0, "last"));
    assert_eq!(failures(&world, 1, group), 0);
}

/// Bug N176. A relay cannot tell a name from any other message, so it takes the one that comes first.
#[test]
#[should_panic(expected = "the later name was undone")]
fn a_name_that_was_held_up_on_its_way_does_not_undo_a_later_one() {
    let (mut world, group) = World::with_group(3);
    let (hold, held) = channel();
    world.intercept = Box::new(move |it| {
        (it.about().subject == Subject::Post).then(|| hold.send(it.clone()).unwrap())?;
        Some(Vec::new())
    });
    edit(&mut world, 1, group, Some("earlier"), None);
    world.run(1000);
    world.go_offline(1);
    world.run(5000);
    world.intercept = Box::new(|_| None);
    edit(&mut world, 0, group, Some("later"), None);
    world.run(5000);
    // It arrives just ahead of the blank that is to take its number.
    let mut late = Some(held.try_recv().unwrap());
    world.intercept = Box::new(move |it| {
        *it = late.take_if(|_| it.about().subject == Subject::Post)?;
        None
    });
    world.go_online(1);
    world.settle();
    assert_eq!(label(&world, 2, group).0, "later", "the later name was undone");
}
