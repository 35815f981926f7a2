//! What a device does for the group that its user has opened.

use hawser_device::Intent;
use hawser_protocol::GroupId;
use hawser_protocol::wire::{Policy, notice, request};

use super::{add, remove, scene};
use crate::world::World;

/// Phone 1 misses 300 commits in one group and 70 long messages in another. Only commits are slow.
fn behind() -> (World, GroupId, GroupId) {
    let (mut world, churning) = scene();
    let long = world.phones[0].device.create_group("long", Policy::open(), world.now_ms).unwrap();
    world.grant(0, long, add("p1"));
    world.settle();
    world.go_offline(1);
    (0..300).for_each(|_| _ = world.grant(0, churning, Intent::Rotate));
    (0..70).for_each(|_| _ = world.send(0, long, &"x".repeat(900)));
    world.settle();
    world.transfer_ms = |it| match &it.kind {
        Some(notice::Kind::Range(range)) => 100 * range.records.len() as u64,
        _ => 0,
    };
    world.requests.clear();
    (world, churning, long)
}

/// The groups that phone 1 has told a relay are open.
fn named(world: &World) -> Vec<GroupId> {
    let credits = world.requests.iter().filter_map(|(phone, request)| match &request.kind {
        Some(request::Kind::Credit(credit)) if *phone == 1 => Some(credit.open.clone()),
        _ => None,
    });
    let mut named = Vec::from_iter(credits.flatten());
    named.dedup();
    named
}

#[test]
fn an_open_group_is_named_to_the_relay_and_waits_for_no_other_groups_commits() {
    let (mut world, _, long) = behind();
    world.phones[1].device.set_open_group(Some(long), world.now_ms);
    world.go_online(1);
    world.run(15_000);
    assert_eq!((world.phones[1].heard(long).len(), named(&world)), (70, vec![long]));
}

#[test]
fn a_group_stays_open_until_the_reply_is_saved_and_no_longer() {
    let (mut world, _, long) = behind();
    world.send(1, long, "back");
    world.go_online(1);
    world.settle();
    let own = world.requests.iter().filter(|(phone, _)| *phone == 1);
    let mut steps = Vec::from_iter(own.filter_map(|(_, request)| match &request.kind {
        Some(request::Kind::Credit(credit)) if credit.open.is_empty() => Some("none"),
        Some(request::Kind::Credit(_)) => Some("open"),
        Some(request::Kind::Post(_) | request::Kind::PackedPost(_)) => Some("post"),
        _ => None,
    }));
    steps.dedup();
    let after_opening = Vec::from_iter(steps.into_iter().skip_while(|it| *it != "open"));
    let place = |step| after_opening.iter().position(|it| *it == step).unwrap();
    assert!(place("post") < place("none"), "{after_opening:?}");
}

#[test]
fn a_waiting_removal_opens_its_group() {
    let (mut world, churning, _) = behind();
    world.request_change(1, churning, remove("p3"));
    world.go_online(1);
    world.settle();
    assert_eq!(named(&world), [churning]);
}

/// Bugs XP4 and XL6.
#[test]
fn a_waiting_message_opens_its_group_however_little_that_lacks() {
    for missed in [0, 1] {
        let (mut world, hall) = scene();
        let crew =
            world.phones[0].device.create_group("crew", Policy::open(), world.now_ms).unwrap();
        world.grant(0, crew, add("p1"));
        world.send(1, crew, "hello");
        world.settle();
        world.go_offline(1);
        (0..200).for_each(|_| _ = world.send(0, hall, &"x".repeat(900)));
        (0..missed).for_each(|_| _ = world.send(0, crew, "missed"));
        world.settle();
        world.transfer_ms = |it| if let Some(notice::Kind::Record(_)) = it.kind { 100 } else { 0 };
        world.send(1, crew, "back");
        world.requests.clear();
        world.go_online(1);
        world.settle();
        assert_eq!(named(&world), [crew], "{missed} missed");
    }
}

#[test]
fn the_relay_is_not_told_of_an_open_group_that_has_no_backlog() {
    let (mut world, group) = scene();
    world.go_offline(1);
    world.phones[1].device.set_open_group(Some(group), world.now_ms);
    world.go_online(1);
    world.settle();
    (0..100).for_each(|_| _ = world.send(0, group, &"x".repeat(900)));
    world.settle();
    assert_eq!((world.phones[1].heard(group).len(), named(&world)), (100, vec![]));
}

/// Bug GE4. A program that is ending stays for the groups whose keys are unproved.
#[test]
fn a_backlog_that_ends_in_the_devices_removal_calls_for_no_rejoin() {
    let (mut world, group) = scene();
    world.go_offline(1);
    (0..1000).for_each(|_| _ = world.send(0, group, &"x".repeat(900)));
    world.settle();
    world.grant(0, group, remove("p1"));
    world.transfer_ms = |it| if let Some(notice::Kind::Record(_)) = it.kind { 35 } else { 0 };
    world.phones[1].device.look_ahead(world.now_ms);
    world.go_online(1);
    world.run(10_000);
    let view = world.view(1, group);
    assert!(!view.is_caught_up() && !view.has_unproved_keys());
    world.run(60_000);
    assert_eq!(world.phones[1].heard(group).len(), 1000);
}
