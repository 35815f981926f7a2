//! What does not fit on a victim with no store is left with the relays, and fetched again. Release
//! `414cbc76` did that with a store too.

use hawser_device::{GroupEvent, Intent, Status};
use hawser_mls::epoch_recovery::Head;
use hawser_protocol::GroupId;
use hawser_protocol::wire::{Policy, Subject, notice, record::Body};

use super::{a_sender_without_escrow, come_back, cut_off, say, spoiling};
use crate::world::{Crash, World};

/// Has phone 2 do that, or no longer.
pub(super) fn leave_ciphertexts(world: &mut World, leaves: bool) {
    world.phones[2].config.leaves_ciphertexts = leaves;
    world.crash(2);
}

/// Phone 1 sends so many numbered messages of 100 KiB.
pub(super) fn flood(world: &mut World, group: GroupId, numbers: std::ops::Range<usize>) {
    numbers.for_each(|it| say(world, 1, group, &format!("x{it:04}{}", "x".repeat(100 << 10))));
}

/// Phone 2 is cut off and offline. Phone 0 sends a few words into the gap, and phone 1 66 MiB.
pub(super) fn a_flooded_gap() -> (World, GroupId) {
    a_flooded_gap_for(3)
}

/// Any further members are offline too.
fn a_flooded_gap_for(members: usize) -> (World, GroupId) {
    let mut world = World::new(1);
    world.config.leaves_ciphertexts = true;
    let group = world.form_group(members, Policy::open());
    let victims = spoiling(&mut world);
    (2..members).for_each(|phone| world.go_offline(phone));
    cut_off(&mut world, &victims, 0, &[2], group);
    say(&mut world, 0, group, "words");
    flood(&mut world, group, 0..660);
    (world, group)
}

/// How many of the words and of the flood phone 2 has heard, which must be in order.
pub(super) fn heard_of_the_flood(world: &World, group: GroupId) -> [usize; 2] {
    let heard = world.phones[2].heard(group);
    assert!(heard.iter().filter(|it| it.starts_with('x')).is_sorted_by(|a, b| a < b));
    ["words", "x"].map(|start| heard.iter().filter(|it| it.starts_with(start)).count())
}

fn stored_mib(world: &World, phone: usize) -> usize {
    world.phones[phone].disk.values().map(Vec::len).sum::<usize>() >> 20
}

/// Phone 2 returns and asks, while nobody is there to answer.
pub(super) fn ask_in_vain(world: &mut World) {
    [0, 1].into_iter().for_each(|phone| world.go_offline(phone));
    come_back(world, [2]);
}

#[test]
fn a_gap_of_any_size_is_filled() {
    let (mut world, group) = a_flooded_gap();
    come_back(&mut world, [2]);
    assert_eq!(heard_of_the_flood(&world, group), [1, 660], "there was no room");
}

#[test]
fn what_is_left_with_the_relays_takes_no_room_and_comes_once_through_crashes_and_a_removal() {
    let (mut world, group) = a_flooded_gap();
    let head = Head::of(world.view(0, group).keys().unwrap().public());
    world.grant(0, group, Intent::Rotate);
    flood(&mut world, group, 660..700);
    ask_in_vain(&mut world);
    assert!(stored_mib(&world, 2) <= 64 && world.view(2, group).delayed() == 701);
    world.go_offline(2);
    come_back(&mut world, [0, 1]);
    flood(&mut world, group, 700..701);
    world.grant(0, group, Intent::Remove(vec![world.id(2)]));
    // With little credit the messages come again over many writes.
    world.phones[2].config.credit_bytes = 256 << 10;
    world.crash(2);
    world.go_online(2);
    for how in [Crash::Before, Crash::After].repeat(3) {
        let is_message = |it: &&GroupEvent| matches!(it, GroupEvent::Received(_));
        let heard = |world: &World| world.phones[2].events(group).filter(is_message).count();
        let before = heard(&world);
        while heard(&world) == before {
            world.run(1);
        }
        let phone = &mut world.phones[2];
        phone.crash_at = Some((phone.writes, how));
        while world.phones[2].crash_at.is_some() {
            world.run(1);
        }
    }
    world.settle();
    assert_eq!(world.phones[2].crashes, 7);
    assert_eq!(heard_of_the_flood(&world, group), [1, 701]);
    assert!(!world.phones[2].events(group).any(|it| matches!(it, GroupEvent::Alarm { .. })));
    let mut stored = world.phones[2].disk.values().flat_map(|it| it.array_windows::<32>());
    assert!(stored.all(|it| head.confirm(it).is_none()));
}

#[test]
fn what_was_left_is_fetched_before_the_removal_that_brings_its_keys_ends_the_seat() {
    let (mut world, group) = a_flooded_gap_for(4);
    world.grant(0, group, Intent::Remove(vec![world.id(2)]));
    world.phones[2].config.credit_bytes = 256 << 10;
    world.crash(2);
    world.go_online(2);
    while world.phones[2].heard(group).is_empty() {
        world.run(100);
    }
    world.crash(2);
    world.settle();
    assert_eq!(heard_of_the_flood(&world, group), [1, 660]);
    assert_eq!(world.view(2, group).status(), Status::Removed);
    assert!(!world.phones[2].events(group).any(|it| matches!(it, GroupEvent::Alarm { .. })));
}

#[test]
fn a_relay_that_alters_what_was_left_with_it_forges_nothing_and_no_secret_stays() {
    let (mut world, group) = a_flooded_gap();
    let head = Head::of(world.view(0, group).keys().unwrap().public());
    ask_in_vain(&mut world);
    let is_earlier = |it: &Body| matches!(it, Body::Message(it) if it.sequence == 2);
    let earlier = world.relay.records(group).into_iter().filter_map(|it| it.body).find(is_earlier);
    world.tamper = Box::new(move |phone, mut notice| {
        if let Some(notice::Kind::Record(record)) = &mut notice.kind
            && matches!(&record.body, Some(Body::Message(it)) if (phone, it.sequence) == (2, 659))
        {
            record.body = earlier.clone();
        }
        vec![notice]
    });
    come_back(&mut world, [0]);
    say(&mut world, 0, group, "words again");
    assert_eq!(heard_of_the_flood(&world, group), [2, 659]);
    let events = world.phones[2].events(group);
    assert_eq!(events.filter(|it| matches!(it, GroupEvent::Undecryptable { .. })).count(), 1);
    let mut stored = world.phones[2].disk.values().flat_map(|it| it.array_windows::<32>());
    assert!(stored.all(|it| head.confirm(it).is_none()));
}

/// The flood, and more words, have expired on the relays before anybody answers.
pub(super) fn heard_after_a_flood_has_expired(mut world: World, group: GroupId) -> [usize; 2] {
    say(&mut world, 0, group, "words after the flood");
    ask_in_vain(&mut world);
    world.skip_days(20);
    // Phone 0 keeps up with the log, and so keeps its escrow, but its answer does not get through.
    world.intercept = Box::new(|it| (it.about().subject == Subject::Post).then(Vec::new));
    world.go_online(0);
    world.run(2000);
    world.go_offline(0);
    world.intercept = Box::new(|_| None);
    world.skip_days(15);
    come_back(&mut world, [0]);
    say(&mut world, 0, group, "words at last");
    assert_eq!(world.view(2, group).delayed(), 0);
    heard_of_the_flood(&world, group)
}

#[test]
fn a_flood_into_a_gap_costs_only_the_flooders_messages_and_only_once_they_have_expired() {
    let (world, group) = a_flooded_gap();
    let [words, flood] = heard_after_a_flood_has_expired(world, group);
    assert!(words == 3 && (640..660).contains(&flood), "{words} {flood}");
}

#[test]
fn what_was_left_behind_a_message_that_nobody_supplies_is_fetched_before_it_expires() {
    let (mut world, group) = a_sender_without_escrow();
    leave_ciphertexts(&mut world, true);
    let victims = spoiling(&mut world);
    world.go_offline(2);
    cut_off(&mut world, &victims, 1, &[2], group);
    flood(&mut world, group, 0..660);
    come_back(&mut world, [2]);
    world.run(60_000);
    [20, 20, 21].into_iter().for_each(|days| world.skip_days(days));
    assert_eq!(heard_of_the_flood(&world, group), [0, 660]);
}
