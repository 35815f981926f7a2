//! What is unread when a phone is linked is unread there, and she can read it on either.

use hawser_chat::preferences::Unread;
use hawser_protocol::GroupId;
use hawser_protocol::wire::Payload;

use super::apps::Apps;
use super::{fleeting, link_sleeper, pair};

/// Phone 0 has read one message, and has these unread.
fn with_unread(payloads: impl IntoIterator<Item = Payload>) -> (Apps, GroupId) {
    let (mut apps, group) = pair(1);
    apps.say(1, group, Payload::text("read"));
    apps.read(0, group, 1);
    payloads.into_iter().for_each(|it| _ = apps.say(1, group, it));
    (apps, group)
}

fn counts<const N: usize>(apps: &Apps, group: GroupId, phones: [usize; N]) -> [usize; N] {
    phones.map(|it| apps.apps[it].history.unread(group).count)
}

/// Bug XF5.
#[test]
fn unread_messages_follow_a_link_and_are_read_on_either_phone() {
    let (mut apps, group) = with_unread(["one", "two @p0", "three", "four"].map(Payload::text));
    let new = apps.link(0, true);
    apps.run(10_000);
    apps.crash(new);
    assert_eq!(apps.apps[new].history.unread(group), Unread { count: 4, mentioned: true });
    apps.say(1, group, Payload::text("five"));
    assert_eq!(apps.read(new, group, 2), ["one", "two @p0"]);
    assert_eq!(counts(&apps, group, [0, new]), [3, 3]);
    assert_eq!(apps.read(0, group, 1), ["three"]);
    assert_eq!(apps.read(new, group, 9), ["four", "five"]);
    assert_eq!(counts(&apps, group, [0, new]), [0, 0]);
}

#[test]
fn what_has_stayed_behind_is_not_read_by_reading_the_rest() {
    let (mut apps, group) =
        with_unread([Payload::text("one"), fleeting("gate code"), Payload::text("two")]);
    let new = apps.link(0, true);
    apps.run(10_000);
    assert_eq!(apps.read(new, group, 9), ["one", "two"]);
    assert_eq!(apps.read(0, group, 1), ["gate code"]);
    assert_eq!(counts(&apps, group, [0, new]), [0, 0]);
}

#[test]
fn what_a_lost_parcel_held_is_not_read_by_reading_the_rest() {
    let (mut apps, group) = with_unread([]);
    (0..80).for_each(|_| apps.queue(1, group, Payload::text("x".repeat(20_000))));
    apps.run(20_000);
    let new = link_sleeper(&mut apps);
    apps.depot.borrow_mut().parts.values_mut().next().unwrap()[0] ^= 1;
    apps.world.go_online(new);
    apps.run(120_000);
    assert!((1..80).contains(&apps.read(new, group, 99).len()));
    assert_eq!(counts(&apps, group, [0, new]), [80, 0]);
}

#[test]
fn what_she_reads_while_the_history_is_on_its_way_is_not_unread_again() {
    let (mut apps, group) = with_unread(["one", "two"].map(Payload::text));
    let new = link_sleeper(&mut apps);
    apps.read(0, group, 1);
    apps.world.go_online(new);
    apps.run(10_000);
    assert_eq!(apps.read(new, group, 9), ["two"]);

    let (to, now_ms) = (apps.world.id(new), apps.world.now_ms);
    apps.apps[0].siblings.give_history(&apps.world.phones[0].device, to, now_ms);
    apps.run(10_000);
    assert_eq!(counts(&apps, group, [0, new]), [0, 0]);
}

#[test]
fn unread_messages_follow_a_second_link() {
    let (mut apps, group) = with_unread(["one", "two"].map(Payload::text));
    let new = apps.link(0, true);
    apps.run(10_000);
    let next = apps.link(new, true);
    apps.run(10_000);
    assert_eq!(apps.read(next, group, 9), ["one", "two"]);
    assert_eq!(counts(&apps, group, [0, new, next]), [0, 0, 0]);
}
