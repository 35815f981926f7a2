//! What a device makes of kinds of message that are newer than it is.

use bytes::Bytes;
use hawser_chat::conversation::{Item, Words};
use hawser_chat::preferences::GroupPreferences;
use hawser_chat::timeline::{Kind, TimelineWriter};
use hawser_protocol::GroupId;
use hawser_protocol::wire::Payload;
use hawser_sequencer::PushOutcome::Accepted;

use super::{conversation, say};
use crate::epoch_recovery::{come_back, cut_off, spoiling};
use crate::push::{pushes, subscribe};
use crate::world::World;

/// Version 1, and an empty kind in field 1000.
const UNKNOWN: &[u8] = b"\x08\x01\xc2\x3e\x00";
/// The same with the flag.
const IGNORABLE: &[u8] = b"\x08\x01\xc2\x3e\x00\x40\x01";

fn send(world: &mut World, phone: usize, group: GroupId, bytes: &'static [u8]) {
    world.phones[phone].device.send(group, Bytes::from_static(bytes), world.now_ms).unwrap();
}

fn shown(world: &World, phone: usize, group: GroupId) -> Vec<Words> {
    let conversation = conversation(world, phone, group);
    conversation.items().iter().filter_map(Item::said).map(|it| it.words.clone()).collect()
}

/// How many entries, unread messages and alerts a phone has.
fn counts(world: &World, phone: usize, group: GroupId) -> [usize; 3] {
    let (conversation, phone) = (conversation(world, phone, group), &world.phones[phone]);
    let (device, preferences) = (&phone.device, GroupPreferences::default());
    [
        TimelineWriter::new(device).write(device, &phone.history, world.now_ms).len(),
        preferences.unread(&conversation, device.person()).count,
        preferences.alerts(&conversation, 0, device.person()).count(),
    ]
}

#[test]
fn an_unknown_kind_is_passed_over_in_silence_only_if_it_is_ignorable() {
    let (mut world, group) = World::with_group(2);
    let before = counts(&world, 1, group);
    send(&mut world, 0, group, IGNORABLE);
    world.settle();
    assert_eq!(world.phones[1].heard(group).len(), 1);
    assert_eq!(counts(&world, 1, group), before);

    send(&mut world, 0, group, UNKNOWN);
    world.settle();
    assert_eq!(counts(&world, 1, group), [before[0] + 1, 1, 0]);
    assert_eq!(shown(&world, 1, group), [Words::Unreadable]);
}

#[test]
fn an_ignorable_kind_wakes_nobody_and_its_sender_learns_only_where_it_was_saved() {
    let (mut world, group) = World::with_group(2);
    subscribe(&mut world, 1, "first");
    world.go_offline(1);
    send(&mut world, 0, group, IGNORABLE);
    let mut writer = TimelineWriter::new(&world.phones[0].device);
    assert_eq!(pushes(&mut world, 1000, Accepted), []);

    let entries = writer.write(&world.phones[0].device, &world.phones[0].history, world.now_ms);
    let (last, saved) =
        (entries.last().unwrap(), world.relay.records(group).last().unwrap().number);
    assert!(matches!(last.kind, Kind::Disappeared { record, .. } if record == Some(saved)));
    assert!(last.ends.is_some());

    send(&mut world, 0, group, UNKNOWN);
    assert_eq!(pushes(&mut world, 1000, Accepted), [(1, false)]);
}

#[test]
fn the_flag_hides_no_kind_that_is_known() {
    let (mut world, group) = World::with_group(2);
    subscribe(&mut world, 1, "first");
    world.go_offline(1);
    let flagged = |payload| Payload { ignorable: true, ..payload };
    crate::push::say(&mut world, 0, group, flagged(Payload::text("berth 4")));
    assert_eq!(pushes(&mut world, 1000, Accepted), [(1, false)]);
    let record = world.relay.records(group).last().unwrap().number;
    say(&mut world, 0, group, flagged(Payload::edit(record, "berth 5")));
    come_back(&mut world, [1]);
    assert_eq!(shown(&world, 1, group), [Words::Text("berth 5".into())]);
    assert_eq!(counts(&world, 1, group)[1..], [1, 1]);
}

#[test]
fn what_is_passed_over_spoils_no_order_among_delayed_messages() {
    let (mut world, group) = World::with_group(3);
    let victims = spoiling(&mut world);
    world.go_offline(2);
    cut_off(&mut world, &victims, 0, &[2], group);
    say(&mut world, 1, group, Payload::text("first"));
    send(&mut world, 1, group, IGNORABLE);
    say(&mut world, 1, group, Payload::text("second"));
    [0, 1].into_iter().for_each(|phone| world.go_offline(phone));
    come_back(&mut world, [2]);
    world.crash(2);
    assert_eq!(shown(&world, 2, group), []);

    send(&mut world, 1, group, IGNORABLE);
    crate::push::say(&mut world, 1, group, Payload::text("third"));
    come_back(&mut world, [0, 1]);
    let words = ["first", "second", "third"].map(|it| Words::Text(it.into()));
    for phone in [0, 2] {
        assert_eq!(shown(&world, phone, group), words);
        let heard = world.phones[phone].heard(group).into_iter();
        let is_passed_over = heard.map(|it| it == String::from_utf8_lossy(IGNORABLE));
        assert_eq!(Vec::from_iter(is_passed_over), [false, true, false, true, false]);
    }
}
