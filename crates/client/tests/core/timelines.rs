//! What a device's timeline says of people, and what it keeps.

use hawser_client::Wish;
use hawser_client::conversation::{Conversation, Item};
use hawser_client::timeline::Scribe;
use hawser_protocol::GroupId;
use hawser_protocol::wire::Payload;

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
