//! A device's messages and its changes to the membership take effect in the order that it asked.

use hawser_device::{GroupEvent, Hold, Intent, Outcome};
use hawser_protocol::GroupId;
use hawser_protocol::wire::{Policy, Subject};

use crate::world::World;

/// Phone 0 is offline with a new group of one. Phones 1 and 2 are Bram's and Cleo's.
fn offline_founder() -> (World, GroupId) {
    let mut world = World::new(1);
    ["ana", "bram", "cleo"].into_iter().for_each(|person| _ = world.enrol(person));
    world.settle();
    world.go_offline(0);
    let group = world.phones[0].device.create_group("dock 7", Policy::open(), world.now_ms);
    (world, group.unwrap())
}

#[test]
fn a_message_waits_for_an_earlier_addition_of_a_device_or_a_person() {
    for by_name in [false, true] {
        let (mut world, group) = offline_founder();
        let by_id = Intent::Add(vec![world.id(1)]);
        world.request_change(
            0,
            group,
            if by_name { Intent::AddPeople(vec!["bram".into()]) } else { by_id },
        );
        world.send(0, group, "hello, Bram");
        world.verify(group);
        assert_eq!(world.phones[1].heard(group), ["hello, Bram"]);
    }
}

#[test]
fn the_wait_is_visible_and_outlasts_a_restart_during_the_lookup() {
    let (mut world, group) = offline_founder();
    let early = world.send(0, group, "a note to myself");
    world.request_change(0, group, Intent::AddPeople(vec!["bram".into()]));
    let id = world.send(0, group, "hello, Bram");
    let held = world.phones[0].events(group).filter(|it| matches!(it, GroupEvent::Held { .. }));
    assert_eq!(Vec::from_iter(held), [&GroupEvent::Held { id, hold: Hold::Addition }]);
    assert_eq!(world.view(0, group).hold(early), None);

    world.intercept = Box::new(|it| (it.about().subject == Subject::Lookup).then(Vec::new));
    world.go_online(0);
    world.run(5_000);
    world.crash(0);
    world.run(5_000);
    assert_eq!(Vec::from_iter(world.view(0, group).unsent().map(|(id, _)| id)), [id]);
    assert_eq!(world.view(0, group).hold(id), Some(Hold::Addition));

    world.intercept = Box::new(|_| None);
    world.verify(group);
    assert_eq!(world.phones[1].heard(group), ["hello, Bram"]);
}

#[test]
fn a_message_goes_once_the_addition_before_it_is_refused() {
    let (mut world, group) = offline_founder();
    let intent =
        world.request_change(0, group, Intent::AddPeople(vec!["bram".into(), "nobody".into()]));
    world.send(0, group, "hello");
    world.verify(group);
    assert!(matches!(world.phones[0].outcome(group, intent), Some(Outcome::Partial(_))));
    assert_eq!(world.phones[1].heard(group), ["hello"]);
}

#[test]
fn a_later_addition_does_not_overtake_a_message_that_is_waiting() {
    let (mut world, group) = offline_founder();
    world.request_change(0, group, Intent::Add(vec![world.id(1)]));
    world.send(0, group, "for Bram only");
    world.request_change(0, group, Intent::Add(vec![world.id(2)]));
    world.send(0, group, "for both");
    world.verify(group);
    assert_eq!(world.phones[1].heard(group), ["for Bram only", "for both"]);
    assert_eq!(world.phones[2].heard(group), ["for both"]);
}
