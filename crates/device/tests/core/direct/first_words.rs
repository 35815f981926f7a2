//! Only a message starts a conversation, and only one that is saved accepts a group.

use hawser_protocol::wire::{Policy, Who};

use super::*;

fn find(world: &mut World, phone: usize, peer: &str) -> GroupId {
    world.phones[phone].device.find_direct(person(peer), None, world.now_ms).unwrap()
}

#[test]
fn finding_a_conversation_starts_nothing_until_its_first_message() {
    let mut world = scene(1);
    let id = find(&mut world, ANA, "bo");
    let too_long = vec![0; hawser_protocol::limits::PAYLOAD_BYTES + 1].into();
    assert!(world.phones[ANA].device.send(id, too_long, world.now_ms).is_err());
    world.settle();
    world.crash(ANA);
    world.settle();
    assert_eq!([ANA, BO].map(|it| world.phones[it].device.groups().count()), [0; 2]);
    assert!(!look_up(&mut world, BO, "ana").is_direct_open);
    assert_eq!(world.view(ANA, id).name(), "bo");
    world.send(ANA, id, "hello");
    world.settle();
    assert_eq!(world.phones[BO].heard(id), ["hello"]);
}

/// Bug TK2.
#[test]
fn nor_does_a_start_from_a_store_that_may_be_a_copy() {
    let mut world = scene(1);
    let id = find(&mut world, ANA, "bo");
    for _ in 0..2 {
        world.settle();
        world.restore(ANA, world.phones[ANA].disk.clone());
    }
    assert_eq!(world.phones[ANA].device.groups().count(), 0);
    world.send(ANA, id, "hello");
    world.settle();
    assert_eq!(world.phones[BO].heard(id), ["hello"]);
}

#[test]
fn finding_a_conversation_accepts_no_request_whichever_comes_first() {
    for is_found_first in [false, true] {
        let mut world = scene(1);
        if is_found_first {
            find(&mut world, ANA, "bo");
        }
        let id = say(&mut world, BO, "ana", "hello");
        assert_eq!(find(&mut world, ANA, "bo"), id);
        world.settle();
        assert!(world.view(ANA, id).request().is_some());
        world.send(ANA, id, "hi");
        world.settle();
        assert!(world.view(ANA, id).is_accepted());
    }
}

#[test]
fn what_a_strangers_group_refuses_accepts_nothing_even_if_the_device_could_not_know() {
    for is_removal in [false, true] {
        let mut world = scene(1);
        let [offers, other] = ["Offers", "Stewards"].map(|name| {
            let device = &mut world.phones[CY].device;
            let group = device.create_group(name, Policy::default(), world.now_ms).unwrap();
            world.grant(CY, group, Intent::AddPeople(vec!["ana".into()]));
            group
        });
        world.go_offline(ANA);
        let edit = hawser_device::PolicyEdit { post: Some(Who::Admins), ..<_>::default() };
        world.grant(CY, offers, Intent::EditPolicy(edit));
        match is_removal {
            true => world.request_change(ANA, offers, Intent::RemovePeople(vec!["cy".into()])),
            false => world.send(ANA, offers, "please stop"),
        };
        world.crash(ANA);
        world.go_online(ANA);
        world.settle();
        assert_eq!([offers, other].map(|it| world.view(ANA, it).request().is_some()), [true; 2]);

        world.send(ANA, other, "who is this?");
        world.settle();
        assert_eq!([offers, other].map(|it| world.view(ANA, it).request().is_some()), [false; 2]);
    }
}
