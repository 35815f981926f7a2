//! A group's name and its topic change by themselves, and every member ends with the same.

use std::sync::mpsc::channel;

use hawser_device::{GroupEvent, Intent, Label, Outcome, Via};
use hawser_protocol::GroupId;
use hawser_protocol::wire::{GroupName, Policy, Subject, notice, record::Body};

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
        world.grant(2, group, Intent::Add(vec![world.id(late)]));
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
        world.request_change(1, group, Intent::Add(vec![world.id(eve)]));
        world.run(lead_ms);
        edit(&mut world, 0, group, Some("dock 9"), None);
        while label(&world, 0, group).0 != "dock 9" {
            world.run(1);
        }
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
    world.grant(1, group, Intent::Add(vec![world.id(eve)]));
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
    world.grant(phone, group, Intent::Rotate);
    edit(&mut world, 0, group, Some("dock 9"), Some("Muster at gate 4"));
    world.settle();
    world.restore(phone, backup);
    world.settle();
    world.run(1000);
    world.send(2, group, "welcome back");
    world.settle();
    assert_eq!(world.view(phone, group).epoch(), world.view(2, group).epoch());
    <[&str; 2]>::from(label(&world, phone, group)).map(String::from)
}

#[test]
fn a_device_that_rejoins_is_told_the_name_and_topic_that_it_missed() {
    assert_eq!(label_after_restoring(1), ["dock 9", "Muster at gate 4"]);
}

#[test]
fn a_restored_device_learns_the_name_and_topic_that_its_original_set() {
    assert_eq!(
        label_after_restoring(0),
        ["dock 9", "Muster at gate 4"],
        "it has the backup's name"
    );
}

/// How many of a phone's messages and intents have failed.
fn failures(world: &World, phone: usize, group: GroupId) -> usize {
    let has_failed = |event: &&GroupEvent| match event {
        GroupEvent::Ended { outcome, .. } => {
            !matches!(outcome, Outcome::Done { .. } | Outcome::Moot)
        }
        event => matches!(event, GroupEvent::Failed { .. }),
    };
    world.phones[phone].events(group).filter(has_failed).count()
}

/// Takes phone 1 offline with a new name and a message queued. If `is_sent`, they were posted and lost.
fn queue_a_name(is_sent: bool) -> (World, GroupId) {
    let (mut world, group) = World::with_group(3);
    let lost = [Subject::Post, Subject::Commit];
    world.intercept = Box::new(move |it| lost.contains(&it.about().subject).then(Vec::new));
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
    world.grant(1, group, Intent::Add(vec![world.id(eve)]));
    world.grant(1, group, Intent::Remove(vec![world.id(0)]));
    world.go_online(0);
    world.settle();
    assert_eq!(world.view(0, group).status(), hawser_device::Status::Removed);
    assert!(!world.view(0, group).is_posting());
}

#[test]
fn a_name_that_was_queued_inside_a_gap_does_not_undo_a_later_one() {
    let (mut world, group) = World::with_group(3);
    let backup = world.phones[1].disk.clone();
    world.grant(1, group, Intent::Rotate);
    world.intercept = Box::new(|it| (it.about().subject == Subject::Ask).then(Vec::new));
    world.restore(1, backup);
    world.run(3000);
    assert_eq!(world.view(1, group).status(), hawser_device::Status::Rejoining);
    world.go_offline(1);
    world.intercept = Box::new(|_| None);
    edit(&mut world, 1, group, Some("earlier"), None);
    world.run(5000);
    edit(&mut world, 0, group, Some("later"), None);
    world.run(5000);
    world.crash(1);
    world.go_online(1);
    world.settle();
    // The others repeat the name after a random wait, which does not keep them from settling.
    world.run(10_000);
    (0..3).for_each(|phone| assert_eq!(label(&world, phone, group).0, "later"));
    assert_eq!(failures(&world, 1, group), 1);
}

#[test]
fn a_queued_name_does_not_undo_a_later_one_that_has_expired_unread() {
    for is_sent in [false, true] {
        let (mut world, group) = queue_a_name(is_sent);
        edit(&mut world, 0, group, Some("later"), None);
        world.settle();
        world.skip_days_losing_commits(40);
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
    world.tamper = Box::new(|phone, notice| match notice.kind {
        Some(notice::Kind::Record(_)) if phone == 1 => vec![],
        _ => vec![notice],
    });
    while world.relay.records(group).len() < count + 2 {
        world.run(1);
    }
    world.go_offline(1);
    world.tamper = Box::new(|_, notice| vec![notice]);
    world.settle();
    assert_eq!(world.view(1, group).unsent().count(), 1);
    world.skip_days_losing_commits(40);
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

#[test]
fn a_name_that_was_held_up_on_its_way_does_not_undo_a_later_one() {
    let (mut world, group) = World::with_group(3);
    let (hold, held) = channel();
    world.intercept = Box::new(move |it| {
        (it.about().subject == Subject::Commit).then(|| hold.send(it.clone()).unwrap())?;
        Some(Vec::new())
    });
    edit(&mut world, 1, group, Some("earlier"), None);
    world.run(1000);
    world.go_offline(1);
    world.run(5000);
    world.intercept = Box::new(|_| None);
    edit(&mut world, 0, group, Some("later"), None);
    world.run(5000);
    // It arrives in place of the next message.
    let mut late = Some(held.try_recv().unwrap());
    world.intercept = Box::new(move |it| {
        *it = late.take_if(|_| it.about().subject == Subject::Post)?;
        None
    });
    world.go_online(1);
    world.send(1, group, "back again");
    world.settle();
    assert_eq!(failures(&world, 1, group), 1);
    assert_eq!(label(&world, 2, group).0, "later", "the later name was undone");
}

#[test]
fn the_name_outlasts_the_admin_who_chose_it() {
    let mut world = World::new(1);
    let group = world.form_group(4, Policy::default());
    let (late, backup) = (world.enrol("late"), world.phones[3].disk.clone());
    world.grant(3, group, Intent::Rotate);
    edit(&mut world, 0, group, Some("dock 9"), Some("cranes"));
    world.grant(0, group, Intent::Leave);
    let ordinary = (1..3).find(|it| world.view(1, group).admins() != [format!("p{it}")]).unwrap();
    world.go_offline(3 - ordinary);
    world.restore(3, backup);
    world.grant(ordinary, group, Intent::Add(vec![world.id(late)]));
    world.run(5000);
    for phone in [ordinary, 3, late] {
        assert_eq!(label(&world, phone, group), ("dock 9", "cranes"), "phone {phone}");
    }
}

#[test]
fn few_of_many_members_repeat_a_name_and_only_for_one_that_lacks_it() {
    let (mut world, group) = World::with_group(40);
    let repeats = |world: &mut World, new: Option<&str>| {
        let (backup, from) = (world.phones[1].disk.clone(), world.relay.records(group).len());
        world.grant(1, group, Intent::Rotate);
        new.into_iter().for_each(|_| edit(world, 0, group, new, None));
        world.settle();
        world.restore(1, backup);
        world.run(30_000);
        let records = world.relay.records(group).split_off(from);
        records.iter().filter(|it| matches!(it.body, Some(Body::Message(_)))).count()
    };
    assert_eq!(repeats(&mut world, None), 0);
    let count = repeats(&mut world, Some("dock 9"));
    assert!((1..=5).contains(&count), "{count} repeats");
    assert_eq!(label(&world, 1, group).0, "dock 9");
}

#[test]
fn no_commit_gives_a_new_topic_to_a_member_that_it_removes() {
    for lead_ms in (0..200).step_by(20) {
        let (mut world, group) = World::with_group(3);
        world.go_offline(1);
        world.request_change(2, group, Intent::Leave);
        world.run(lead_ms);
        edit(&mut world, 0, group, None, Some("the gate code is 7291"));
        world.settle();
        assert_eq!([0, 2].map(|it| label(&world, it, group).1), ["the gate code is 7291", ""]);
    }
}

#[test]
fn a_topic_that_waited_for_a_refused_removal_fails() {
    let (mut world, group) = World::with_group(3);
    world.go_offline(1);
    world.request_change(1, group, Intent::Remove(vec![world.id(2)]));
    edit(&mut world, 1, group, None, Some("not for p2"));
    world.grant(0, group, Intent::Remove(vec![world.id(2)]));
    world.grant(0, group, Intent::Add(vec![world.id(2)]));
    world.go_online(1);
    world.settle();
    assert_eq!((label(&world, 2, group).1, failures(&world, 1, group)), ("", 2));
}

#[test]
fn a_rename_shuts_out_no_message_and_is_no_change_of_policy() {
    let (mut world, group) = World::with_group(3);
    world.tamper = Box::new(|phone, notice| if phone == 1 { vec![] } else { vec![notice] });
    edit(&mut world, 0, group, Some("dock 9"), None);
    world.run(500);
    world.send(1, group, "unaware");
    world.run(200);
    let Some(Body::Message(last)) = world.relay.records(group).pop().unwrap().body else {
        panic!()
    };
    assert_eq!((last.epoch, world.view(2, group).epoch()), (1, Some(2)));
    assert_eq!(world.phones[2].heard(group), ["unaware"]);
    let sets_policy = |it: &Via| matches!(it, Via::Commit(change) if change.policy.is_some());
    let mut events = world.phones[2].events(group);
    assert!(!events.any(|it| matches!(it, GroupEvent::Entered(it) if sets_policy(&it.via))));
}

/// Turns a message on phone 1's disk into a name, as release 0.1.0 queued one.
fn make_stand_in_a_name(world: &mut World) {
    let name = GroupName { text: "dock 9".into(), signer: world.id(1), ..GroupName::default() };
    let (old, new) = (b"\x01\x08stand-in", postcard::to_stdvec(&(2u8, name)).unwrap());
    for value in world.phones[1].disk.values_mut() {
        if let Some(at) = value.windows(old.len()).position(|it| it == old) {
            value.splice(at..at + old.len(), new.clone());
        }
    }
}

#[test]
fn a_name_that_the_last_release_queued_as_a_message_is_set_even_before_a_leave() {
    let (mut world, group) = World::with_group(3);
    world.go_offline(1);
    world.send(1, group, "stand-in");
    world.send(1, group, "behind the name");
    world.request_change(1, group, Intent::Leave);
    make_stand_in_a_name(&mut world);
    world.crash(1);
    world.crash(1);
    assert_eq!(world.view(1, group).renames().count(), 1);
    world.go_online(1);
    world.settle();
    assert_eq!((label(&world, 2, group).0, failures(&world, 1, group)), ("dock 9", 0));
    assert_eq!(world.phones[2].heard(group), ["behind the name"]);
}

/// The copy cannot read its original's later message, which in that release may have been a name.
#[test]
fn a_name_that_the_last_release_queued_is_not_set_again_from_a_backup() {
    let (mut world, group) = World::with_group(3);
    world.go_offline(1);
    world.send(1, group, "stand-in");
    world.settle();
    let backup = world.phones[1].disk.clone();
    world.go_online(1);
    world.send(1, group, "later");
    world.settle();
    world.phones[1].disk = backup;
    make_stand_in_a_name(&mut world);
    world.restore(1, world.phones[1].disk.clone());
    let intent = world.view(1, group).renames().next().unwrap();
    world.settle();
    assert_eq!(label(&world, 2, group).0, "dock 7");
    assert_eq!(world.phones[1].outcome(group, intent), Some(&Outcome::Unknown));
}

/// Bug B4.
#[test]
fn a_name_that_the_last_release_had_encrypted_is_not_sent_as_its_blank() {
    let (mut world, group) = World::with_group(3);
    world.intercept = Box::new(|it| (it.about().subject == Subject::Post).then(Vec::new));
    world.send(1, group, "stand-in");
    world.run(1000);
    world.go_offline(1);
    world.intercept = Box::new(|_| None);
    make_stand_in_a_name(&mut world);
    world.crash(1);
    world.go_online(1);
    world.settle();
    assert_eq!((label(&world, 2, group).0, world.phones[2].heard(group).len()), ("dock 9", 0));
}
