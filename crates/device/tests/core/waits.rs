//! A queued message says what it waits for, and goes as soon as it says nothing.

use hawser_device::{Intent, Wait};
use hawser_protocol::GroupId;
use hawser_protocol::wire::{Subject, notice};

use crate::world::World;

fn ignore(world: &mut World, subject: Subject) {
    world.intercept = Box::new(move |it| (it.about().subject == subject).then(Vec::new));
}

/// Phone 0 sends, and posts nothing for this reason until the relay behaves again.
fn assert_waits(mut world: World, group: GroupId, wait: Wait) {
    world.requests.clear();
    let id = world.send(0, group, "hello");
    world.run(1000);
    let view = world.view(0, group);
    assert_eq!((view.wait(id), view.next_wait()), (Some(wait), Some(wait)));
    assert_eq!(view.hold(id), wait.hold());
    assert!(!world.requests.iter().any(|it| it.0 == 0 && it.1.about().subject == Subject::Post));

    world.go_offline(0);
    world.intercept = Box::new(|_| None);
    world.tamper = Box::new(|_, notice| vec![notice]);
    world.go_online(0);
    world.run(30_000);
    assert_eq!(world.phones[1].heard(group), ["hello"]);
}

#[test]
fn for_a_connection() {
    let (mut world, group) = World::with_group(2);
    world.go_offline(0);
    assert_waits(world, group, Wait::Offline);
}

#[test]
fn for_a_backlog() {
    let (mut world, group) = World::with_group(2);
    world.go_offline(0);
    world.send(1, group, "unread");
    world.run(1000);
    world.tamper = Box::new(|_, notice| match notice.kind {
        Some(notice::Kind::Record(_)) => Vec::new(),
        _ => vec![notice],
    });
    world.go_online(0);
    assert_waits(world, group, Wait::Backlog);
}

#[test]
fn for_the_daily_check_of_the_members() {
    let (mut world, group) = World::with_group(2);
    world.skip_days(2);
    ignore(&mut world, Subject::Lookup);
    assert_waits(world, group, Wait::MemberCheck);
}

#[test]
fn for_a_restored_devices_key_change() {
    let (mut world, group) = World::with_group(2);
    world.lose_changes();
    world.restore(0, world.phones[0].disk.clone());
    assert_waits(world, group, Wait::KeyUpdate);
}

#[test]
fn for_an_earlier_removal() {
    let (mut world, group) = World::with_group(3);
    ignore(&mut world, Subject::Ask);
    world.request_change(0, group, Intent::Remove(vec![world.id(2)]));
    assert_waits(world, group, Wait::Removal);
}

#[test]
fn for_the_correction_of_an_earlier_message_but_not_of_a_later_one() {
    let (mut world, group) = World::with_group(2);
    world.go_offline(0);
    let ids = ["one", "two", "three"].map(|text| world.send(0, group, text));
    let device = &mut world.phones[0].device;
    device.revise_message(group, ids[1], "two".into(), true, world.now_ms).unwrap();
    ignore(&mut world, Subject::Post);
    world.go_online(0);
    world.run(1000);
    let waits = Vec::from_iter(world.view(0, group).waits().map(|(_, wait)| wait));
    assert_eq!(waits, [None, Some(Wait::Editing), Some(Wait::Editing)]);
}
