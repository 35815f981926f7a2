//! One person's edits and reactions from several devices.

use hawser_chat::conversation::Item;
use hawser_device::Intent;
use hawser_protocol::wire::{Payload, Subject};

use super::{conversation, say};
use crate::world::World;

/// Bug VC5.
#[test]
fn the_later_of_two_queued_edits_or_reactions_stands_whichever_connects_first() {
    for is_in_order in [true, false] {
        let (mut world, group) = World::with_group(2);
        let laptop = world.enrol_sibling(1);
        world.settle();
        world.grant(1, group, Intent::Add(vec![world.id(laptop)]));
        let record = say(&mut world, 1, group, Payload::text("first"));
        for (phone, words) in [(1, "earlier"), (laptop, "later")] {
            world.go_offline(phone);
            for change in [Payload::edit(record, words), Payload::reaction(record, words)] {
                world.phones[phone].device.send(group, change.to_bytes(), world.now_ms).unwrap();
            }
            world.run(4000);
        }
        for phone in if is_in_order { [1, laptop] } else { [laptop, 1] } {
            world.go_online(phone);
            world.run(10_000);
        }
        let conversation = conversation(&world, 0, group);
        let said = conversation.message(record).and_then(Item::said).unwrap();
        assert_eq!(said.text(), Some("later"));
        assert!(said.reactions.values().eq(["later"]), "{:?}", said.reactions);
    }
}

/// Bug DC5.
#[test]
fn an_edit_that_was_posted_into_a_dead_link_does_not_beat_a_later_one() {
    for is_in_order in [true, false] {
        let (mut world, group) = World::with_group(2);
        let laptop = world.enrol_sibling(1);
        world.settle();
        world.grant(1, group, Intent::Add(vec![world.id(laptop)]));
        let record = say(&mut world, 1, group, Payload::text("first"));
        world.go_offline(laptop);
        world.intercept = Box::new(|it| (it.about().subject == Subject::Post).then(Vec::new));
        for (phone, words) in [(1, "earlier"), (laptop, "later")] {
            let edit = Payload::edit(record, words).to_bytes();
            world.phones[phone].device.send(group, edit, world.now_ms).unwrap();
            world.run(4000);
        }
        world.go_offline(1);
        world.run(1000);
        world.intercept = Box::new(|_| None);
        for phone in if is_in_order { [1, laptop] } else { [laptop, 1] } {
            world.go_online(phone);
            world.run(10_000);
        }
        let conversation = conversation(&world, 0, group);
        let said = conversation.message(record).and_then(Item::said).unwrap();
        assert_eq!(said.text(), Some("later"), "{is_in_order}");
    }
}
