//! A device that has a store keeps what is held there.

use hawser_device::{GroupEvent, Intent, RelayMisbehaviour, page_key_prefix};
use hawser_mls::epoch_recovery::Head;
use hawser_protocol::GroupId;
use hawser_protocol::wire::{Payload, notice, record::Body};

use super::room::{
    a_flooded_gap, ask_in_vain, flood, heard_after_a_flood_has_expired, heard_of_the_flood,
    leave_ciphertexts,
};
use super::{a_sender_without_escrow, come_back, cut_off, say, spoiling};
use crate::world::{Crash, World};

/// The bytes in phone 2's pages, and the rest, which is what it loads.
fn stored_bytes(world: &World) -> [usize; 2] {
    [true, false].map(|is_page| {
        let pairs = world.phones[2].disk.iter();
        pairs.filter(|it| (it.0[0] == page_key_prefix()) == is_page).map(|it| it.1.len()).sum()
    })
}

fn undecryptable(world: &World, group: GroupId) -> usize {
    let events = world.phones[2].events(group);
    events.filter(|it| matches!(it, GroupEvent::Undecryptable { .. })).count()
}

/// Phone 2 is offline, and has been cut off from 50 large messages of phone 1's. Phone 3 is away too.
fn a_gap_of_some_pages() -> (World, GroupId) {
    let (mut world, group) = World::with_group(4);

    let victims = spoiling(&mut world);
    [2, 3].into_iter().for_each(|phone| world.go_offline(phone));
    cut_off(&mut world, &victims, 0, &[2, 3], group);
    flood(&mut world, group, 0..50);
    (world, group)
}

#[test]
fn a_gap_of_any_size_is_filled_however_late_the_answer_comes() {
    let (mut world, group) = a_flooded_gap();
    leave_ciphertexts(&mut world, false);
    let heard = heard_after_a_flood_has_expired(world, group);
    assert_eq!(heard, [3, 660], "the rest expired on the relays");
}

#[test]
fn any_amount_can_wait_behind_a_delayed_message() {
    let (mut world, group) = a_sender_without_escrow();

    flood(&mut world, group, 0..1320);
    assert!(stored_bytes(&world)[1] < 3 << 20, "it is all in memory");
    assert_eq!(world.view(2, group).delayed(), 1322);
    come_back(&mut world, [0]);
    assert_eq!(heard_of_the_flood(&world, group), [0, 1320]);
    assert!(world.phones[2].heard(group)[0] == "missed", "there was no room");
    assert_eq!(stored_bytes(&world)[0], 0);
}

#[test]
fn pages_come_once_through_a_crash_and_a_removal_and_no_secret_stays() {
    for (write, how) in (0..12).zip([Crash::Before, Crash::After].into_iter().cycle()) {
        let (mut world, group) = a_gap_of_some_pages();
        let head = Head::of(world.view(0, group).keys().unwrap().public());
        if write % 3 == 0 {
            world.grant(0, group, Intent::Remove(vec![world.id(2)]));
        }
        ask_in_vain(&mut world);
        assert!(stored_bytes(&world)[0] > 3 << 20);
        world.phones[2].crash_at = Some((world.phones[2].writes + write, how));
        come_back(&mut world, [0]);
        world.run(60_000);
        assert_eq!(heard_of_the_flood(&world, group), [0, 50], "{write}");
        assert_eq!((stored_bytes(&world)[0], undecryptable(&world, group)), (0, 0));
        let mut stored = world.phones[2].disk.values().flat_map(|it| it.array_windows::<32>());
        assert!(stored.all(|it| head.confirm(it).is_none()));
    }
}

#[test]
fn thousands_of_small_messages_of_one_epoch_open_although_the_last_are_opened_first() {
    let (mut world, group) = a_gap_of_some_pages();
    (50..5000).for_each(|it| say(&mut world, 1, group, &format!("x{it:04}")));
    come_back(&mut world, [2]);
    assert_eq!(heard_of_the_flood(&world, group), [0, 5000]);
}

#[test]
fn a_reaction_that_overtakes_a_message_in_a_page_comes_with_it() {
    let (mut world, group) = a_gap_of_some_pages();
    let record = world.view(0, group).cursor() - 30;
    ask_in_vain(&mut world);
    come_back(&mut world, [3]);
    let reaction = Payload::reaction(record, "+").to_bytes();
    world.phones[3].device.send(group, reaction.clone(), world.now_ms).unwrap();
    world.settle();
    assert_eq!(world.view(2, group).delayed(), 50);
    world.crash(2);
    come_back(&mut world, [0]);
    let overtaken = world.phones[2].events(group).filter_map(|event| match event {
        GroupEvent::Received(it) => Some((it.record, it.overtaken_by.first()?.payload.clone())),
        _ => None,
    });
    assert_eq!(Vec::from_iter(overtaken), [(record, reaction)]);
}

#[test]
fn each_message_of_a_page_that_is_lost_or_that_nobody_supplies_is_shown_as_undecryptable() {
    for is_lost in [false, true] {
        let (mut world, group) = a_gap_of_some_pages();
        ask_in_vain(&mut world);
        if is_lost {
            world.phones[2].disk.retain(|key, _| key[0] != page_key_prefix());
            come_back(&mut world, [0]);
        } else {
            [20, 20, 21].into_iter().for_each(|days| world.skip_days(days));
        }
        assert_eq!(heard_of_the_flood(&world, group)[1] + undecryptable(&world, group), 50);
        assert_eq!((world.view(2, group).delayed(), stored_bytes(&world)[0]), (0, 0));
    }
}

#[test]
fn a_relay_that_replays_a_message_which_is_in_a_page_is_exposed_and_repeats_nothing() {
    let (mut world, group) = a_gap_of_some_pages();
    let is_copy = |it: &Body| matches!(it, Body::Message(it) if it.sequence == 10);
    let copy = world.relay.records(group).into_iter().filter_map(|it| it.body).find(is_copy);
    let mut spoil = std::mem::replace(&mut world.tamper, Box::new(|_, it| vec![it]));
    world.tamper = Box::new(move |phone, mut notice| {
        if let Some(notice::Kind::Record(record)) = &mut notice.kind
            && matches!(&record.body, Some(Body::Message(it)) if (phone, it.sequence) == (2, 50))
        {
            record.body = copy.clone();
        }
        spoil(phone, notice)
    });
    come_back(&mut world, [2]);
    assert_eq!((heard_of_the_flood(&world, group), undecryptable(&world, group)), ([0, 10], 0));
    assert!(world.phones[2].events(group).any(|it| {
        matches!(it, GroupEvent::Alarm { misbehaviour: RelayMisbehaviour::Replayed { .. }, .. })
    }));
}

#[test]
fn the_user_can_free_the_room_that_a_flood_takes_and_loses_nothing_less_by_that() {
    let (mut world, group) = a_sender_without_escrow();

    for (numbers, is_kept) in [(0..50, true), (50..1320, false)] {
        flood(&mut world, group, numbers);
        world.phones[2].device.discard_flood(group, world.now_ms);
        world.settle();
        assert_eq!(stored_bytes(&world)[0] > 0, is_kept);
    }
    flood(&mut world, group, 1320..1370);
    world.phones[2].device.decline(group, world.now_ms).unwrap();
    world.settle();
    assert_eq!((world.view(2, group).delayed(), stored_bytes(&world)[0]), (0, 0));
}
