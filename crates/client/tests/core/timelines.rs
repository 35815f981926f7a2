//! What a device's timeline says of people, and what it keeps.

use hawser_client::conversation::{Conversation, Item, Said};
use hawser_client::timeline::Scribe;
use hawser_client::{Quota, Status, Wish};
use hawser_protocol::GroupId;
use hawser_protocol::wire::{Payload, Policy};

use crate::world::World;

/// The conversation that a phone would show if all that has happened to it came in one batch.
fn conversation(world: &World, phone: usize, group: GroupId) -> Conversation {
    let phone = &world.phones[phone];
    let entries = Scribe::new(&phone.device).write(&phone.device, &phone.history, world.now_ms);
    let mut conversation = Conversation::new(group);
    for (position, entry) in (1..).zip(entries).filter(|(_, entry)| entry.group == group) {
        conversation.push(position, entry);
    }
    conversation
}

fn say(world: &mut World, phone: usize, group: GroupId, payload: Payload) -> u64 {
    world.phones[phone].device.send(group, payload.to_bytes(), world.now_ms).unwrap();
    world.settle();
    world.relay.records(group).last().unwrap().number
}

#[test]
fn authors_who_were_removed_before_the_scribe_met_them_are_named_and_told_apart() {
    let (mut world, group) = World::with_group(3);
    let reader = world.enrol("reader");
    world.settle();
    world.grant(0, group, Wish::Add(vec![world.id(reader)]));
    let record = say(&mut world, 1, group, Payload::text("I vote against"));
    say(&mut world, 1, group, Payload::edit(record, "I vote against it"));
    say(&mut world, 2, group, Payload::edit(record, "I vote in favour"));
    world.grant(0, group, Wish::Remove(vec![world.id(1), world.id(2)]));

    let conversation = conversation(&world, reader, group);
    let said = conversation.message(record).and_then(Item::said).unwrap();
    let author = world.phones[1].device.person();
    assert_eq!((&*said.sender.person, said.text()), (author, Some("I vote against it")));
}

#[test]
fn declining_erases_the_request_and_no_membership_that_was_accepted() {
    // She accepts the first membership while it lasts, after it has ended, or never.
    for accepts in [Some(false), Some(true), None] {
        let mut world = World::new(1);
        world.config.unaccepted = Some(Quota::default());
        let group = world.form_group(2, Policy::open());
        let (add, remove) = (Wish::Add(vec![world.id(1)]), Wish::Remove(vec![world.id(1)]));
        say(&mut world, 0, group, Payload::text("Double pay for Sunday"));
        for is_over in [false, true] {
            if is_over {
                world.grant(0, group, remove.clone());
            }
            if accepts == Some(is_over) {
                world.phones[1].device.accept(group, world.now_ms).unwrap();
                world.settle();
            }
        }
        let words = |world: &World| {
            let conversation = conversation(world, 1, group);
            let said = conversation.items().iter().filter_map(Item::said);
            Vec::from_iter(said.filter_map(Said::text).map(String::from))
        };
        for _ in 0..2 {
            // One request may hold several memberships, and outlast a restart.
            world.grant(0, group, add.clone());
            say(&mut world, 0, group, Payload::text("Come back"));
            world.grant(0, group, remove.clone());
            world.grant(0, group, add.clone());
            world.crash(1);
            world.settle();
            assert!(world.view(1, group).request().is_some());
            assert_eq!(words(&world).last().unwrap(), "Come back");
            world.phones[1].device.decline(group, world.now_ms).unwrap();
            world.settle();

            let listed = Vec::from_iter(world.phones[1].device.groups().map(|it| it.status()));
            assert_eq!(words(&world), accepts.map(|_| "Double pay for Sunday").as_slice());
            assert_eq!(listed, accepts.map(|_| Status::Removed).as_slice());
        }
    }
}
