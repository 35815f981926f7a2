//! A person's devices share read marks and mutes. A mark passes only what one of them has had.

use super::*;
use crate::epoch_recovery::spoiling;

fn set_muted(apps: &mut Apps, phone: usize, group: GroupId, muted: bool) {
    let (device, now_ms) = (&mut apps.world.phones[phone].device, apps.world.now_ms);
    apps.apps[phone].with(|it, store| it.set_muted(device, store, (group, muted), now_ms));
}

/// She reads up to the message with these words, and her other devices have time to hear of it.
fn read_to(apps: &mut Apps, phone: usize, group: GroupId, words: &str) {
    let items = apps.items(phone, group);
    let item = items.iter().find(|it| it.said().unwrap().text() == Some(words)).unwrap();
    apps.apps[phone].with(|_, store| store.set_read(group, item.position));
    apps.run(15_000);
}

fn unread(apps: &Apps, phone: usize, group: GroupId) -> usize {
    apps.apps[phone].history.unread(group).count
}

#[test]
fn read_marks_only_move_on_and_the_later_change_of_a_mute_wins() {
    let (mut apps, group) = pair(1);
    set_muted(&mut apps, 0, group, true);
    let laptop = apps.link(0, true);
    apps.run(10_000);
    let is_muted =
        |apps: &mut Apps, phone: usize| apps.apps[phone].with(|_, it| it.preferences(group)).muted;
    assert!(is_muted(&mut apps, laptop));
    apps.world.go_offline(0);
    for text in ["one", "two", "three"] {
        apps.say(1, group, Payload::text(text));
    }
    let second = apps.items(laptop, group)[1].position;
    apps.apps[laptop].with(|_, store| store.set_read(group, second));
    set_muted(&mut apps, laptop, group, false);
    apps.run(15_000);
    apps.world.go_online(0);
    apps.run(15_000);
    assert_eq!((apps.apps[0].history.unread(group).count, is_muted(&mut apps, 0)), (1, false));

    // The laptop's changes are earlier, and arrive later.
    apps.world.go_offline(laptop);
    set_muted(&mut apps, laptop, group, true);
    apps.run(2000);
    let third = apps.items(0, group)[2].position;
    apps.apps[0].with(|_, store| store.set_read(group, third));
    for muted in [true, false] {
        set_muted(&mut apps, 0, group, muted);
        apps.run(2000);
    }
    apps.crash(laptop);
    apps.world.go_online(laptop);
    apps.run(30_000);
    for phone in [0, laptop] {
        assert_eq!(
            (apps.apps[phone].history.unread(group).count, is_muted(&mut apps, phone)),
            (0, false)
        );
    }
}

/// Bug RP4.
#[test]
fn a_mark_passes_neither_what_was_delayed_on_the_reader_nor_a_delay_of_the_devices_own() {
    let (mut apps, group) = pair(1);
    let laptop = apps.link(0, true);
    apps.run(10_000);
    let victims = spoiling(&mut apps.world);
    let epoch = apps.world.view(1, group).epoch().unwrap() + 1;
    victims.borrow_mut().insert(epoch, [laptop].into());
    apps.world.go_offline(laptop);
    apps.world.grant(1, group, Intent::Rotate);
    apps.say(1, group, Payload::text("delayed"));
    apps.world.go_offline(0);
    apps.world.go_offline(1);
    apps.world.go_online(laptop);
    apps.run(20_000);
    apps.queue(laptop, group, Payload::text("on time"));
    apps.run(5000);
    assert_eq!(apps.reads(laptop, group), ["on time"]);
    read_to(&mut apps, laptop, group, "on time");
    apps.world.go_online(0);
    apps.run(30_000);
    assert_eq!(apps.reads(laptop, group), ["on time", "delayed"]);
    assert_eq!([0, laptop].map(|it| unread(&apps, it, group)), [1, 1]);

    // The phone lists them the other way round, and she stops short of the later.
    apps.world.go_online(1);
    apps.say(1, group, Payload::text("later"));
    apps.run(5000);
    read_to(&mut apps, 0, group, "delayed");
    assert_eq!([0, laptop].map(|it| unread(&apps, it, group)), [1, 1]);
    read_to(&mut apps, laptop, group, "later");
    assert_eq!([0, laptop].map(|it| unread(&apps, it, group)), [0, 0]);
}

/// Bug XR2.
#[test]
fn a_siblings_mark_stops_at_a_gap_and_goes_on_once_she_has_seen_that() {
    let (mut apps, group) = pair(1);
    let laptop = apps.link(0, true);
    apps.run(10_000);
    apps.world.go_offline(laptop);
    apps.say(1, group, Payload::text("expired"));
    for _ in 0..2 {
        apps.world.skip_days(20);
        apps.run(5000);
    }
    apps.world.go_online(laptop);
    apps.run(30_000);
    for words in ["one", "two"] {
        apps.say(1, group, Payload::text(words));
    }
    read_to(&mut apps, 0, group, "two");
    assert_eq!((apps.reads(laptop, group).len(), unread(&apps, laptop, group)), (2, 2));
    read_to(&mut apps, laptop, group, "one");
    assert_eq!(unread(&apps, laptop, group), 0);
}

#[test]
fn a_sibling_of_an_earlier_release_is_followed_from_its_seat_and_is_told_a_record() {
    let (mut apps, group) = pair(1);
    apps.say(1, group, Payload::text("before"));
    let old = apps.link(0, true);
    apps.run(10_000);
    let records = ["one", "two", "three"].map(|it| apps.say(1, group, Payload::text(it)));
    let channel = apps.device(old).own_channels().next().unwrap().id();
    let tell = |apps: &mut Apps, read: u64| {
        let note = postcard::to_allocvec(&(2_u8, vec![(group, read, (0_u64, false))])).unwrap();
        let (payload, now_ms) = (SiblingPayload::of(note.into()).to_bytes(), apps.world.now_ms);
        apps.world.phones[old].device.send(channel, payload, now_ms).unwrap();
        apps.run(5000);
    };
    tell(&mut apps, records[1]);
    assert_eq!(unread(&apps, 0, group), 4);
    read_to(&mut apps, 0, group, "before");
    assert_eq!(unread(&apps, 0, group), 1);

    read_to(&mut apps, 0, group, "three");
    let told = apps.world.phones[old].events(channel).filter_map(|event| {
        let GroupEvent::Received(it) = event else { return None };
        let note = SiblingPayload::parse(&it.payload)?.note;
        postcard::from_bytes::<(u8, Vec<(GroupId, u64, (u64, bool))>)>(&note).ok()
    });
    assert_eq!(told.last(), Some((2, vec![(group, records[2], (0, false))])));
}
