//! Which messages wake which devices.

use std::time::Duration;

use hawser_device::{Intent, PushStatus};
use hawser_protocol::GroupId;
use hawser_protocol::wire::{Payload, Policy, Post, PushSubscription, Sleep, request::Kind};
use hawser_sequencer::Origin;
use hawser_sequencer::PushOutcome::{self, Accepted, Failed, Gone};
use hawser_sequencer::sim::steps;

use crate::world::World;

const NONE: [(usize, bool); 0] = [];
const MESSAGE: [(usize, bool); 1] = [(1, false)];
const MENTION: [(usize, bool); 1] = [(1, true)];

pub(crate) fn subscribe(world: &mut World, phone: usize, name: &str) {
    let (p256dh, auth) = (vec![4; 65].into(), vec![0; 16].into());
    let endpoint = format!("https://push.example/{name}");
    let subscription = PushSubscription { endpoint, p256dh, auth, app_url: String::new() };
    world.phones[phone].device.subscribe_push(subscription, world.now_ms).unwrap();
    world.settle();
}

/// A group of three, in which phone 1 has subscribed and gone offline.
fn asleep() -> (World, GroupId) {
    let (mut world, group) = World::with_group(3);
    subscribe(&mut world, 1, "first");
    assert_eq!(world.phones[1].device.push_status(), PushStatus::On);
    world.go_offline(1);
    (world, group)
}

pub(crate) fn say(world: &mut World, phone: usize, group: GroupId, payload: Payload) {
    world.phones[phone].device.send(group, payload.to_bytes(), world.now_ms).unwrap();
}

/// Lets time pass, and answers the pushes. Gives each one's phone, and whether it is for a mention.
pub(crate) fn pushes(world: &mut World, span_ms: u64, outcome: PushOutcome) -> Vec<(usize, bool)> {
    world.run(span_ms);
    let mut woken = Vec::new();
    while let Some(push) = world.relay.host.sequencer.poll_push() {
        let host = &mut world.relay.host;
        host.sequencer.handle_push_outcome(host.now, &push, outcome);
        woken.push(((0..99).find(|it| world.id(*it) == push.device).unwrap(), push.is_mention));
    }
    world.run(0);
    woken
}

/// The pushes that leave within a second of a text from phone 0.
fn text(world: &mut World, group: GroupId, body: &str) -> Vec<(usize, bool)> {
    say(world, 0, group, Payload::text(body));
    pushes(world, 1000, Accepted)
}

fn visit(world: &mut World, phone: usize) {
    world.go_online(phone);
    world.settle();
    world.go_offline(phone);
}

fn visit_unreported(world: &mut World) {
    world.intercept = Box::new(|it| {
        // All that the leader hears is the gateway's word that the connection has closed.
        if let Some(Kind::PushReport(_)) = it.kind {
            *it = Sleep {}.into();
        }
        None
    });
    world.go_online(1);
    world.run(900);
    world.go_offline(1);
}

#[test]
fn a_group_is_pushed_once_until_the_device_returns() {
    let (mut world, group) = asleep();
    assert_eq!(text(&mut world, group, "one"), MESSAGE);
    assert_eq!(text(&mut world, group, "two"), NONE);
    world.crash(1);
    visit(&mut world, 1);
    assert_eq!(pushes(&mut world, 60_000, Accepted), NONE);
    assert_eq!(text(&mut world, group, "three"), MESSAGE);
}

#[test]
fn a_device_that_returns_and_is_killed_before_it_reports_its_reading_is_woken_again() {
    let (mut world, group) = asleep();
    assert_eq!(text(&mut world, group, "one"), MESSAGE);
    let mut reports = 0;
    world.intercept = Box::new(move |it| {
        let Some(Kind::PushReport(report)) = &mut it.kind else { return None };
        // As if the backlog came in a later frame than the Ready.
        report.cursors[0].next = 0;
        reports += 1;
        (reports > 1).then(Vec::new)
    });
    world.go_online(1);
    world.run(900);
    world.go_offline(1);
    assert_eq!(pushes(&mut world, 60_000, Accepted), NONE);
    assert_eq!(text(&mut world, group, "two"), MESSAGE);
}

#[test]
fn a_visit_that_ends_before_its_first_report_arrives_counts_as_a_return() {
    let (mut world, group) = asleep();
    assert_eq!(text(&mut world, group, "one"), MESSAGE);
    visit_unreported(&mut world);
    assert_eq!(pushes(&mut world, 60_000, Accepted), NONE);
    assert_eq!(text(&mut world, group, "two"), MESSAGE);
    assert_eq!(text(&mut world, group, "three"), NONE);
}

#[test]
fn a_push_for_a_message_that_was_read_does_not_stand_for_later_ones() {
    let (mut world, group) = World::with_group(3);
    subscribe(&mut world, 1, "first");
    world.intercept = Box::new(|it| matches!(it.kind, Some(Kind::PushReport(_))).then(Vec::new));
    assert_eq!(text(&mut world, group, "one"), NONE);
    assert_eq!(world.phones[1].heard(group).len(), 1);
    world.go_offline(1);
    pushes(&mut world, 60_000, Accepted);
    assert_eq!(text(&mut world, group, "two"), MESSAGE);
    assert_eq!(text(&mut world, group, "three"), NONE);
}

#[test]
fn a_push_that_outlasts_an_unreported_visit_does_not_stand_for_later_messages() {
    let (mut world, group) = asleep();
    say(&mut world, 0, group, Payload::text("one"));
    world.run(1000);
    visit_unreported(&mut world);
    world.run(1000);
    assert_eq!(pushes(&mut world, 0, Accepted), MESSAGE);
    world.relay.fail_over();
    assert_eq!(text(&mut world, group, "two"), MESSAGE);
    assert_eq!(text(&mut world, group, "three"), NONE);
}

/// Bug UW1.
#[test]
fn a_push_to_a_connected_device_stands_only_until_its_relay_fails() {
    for is_leader_lost in [false, true] {
        let (mut world, group) = World::with_group(3);
        subscribe(&mut world, 1, "first");
        world.phones[1].device.set_awake(false, world.now_ms);
        world.settle();
        assert_eq!(text(&mut world, group, "one"), MESSAGE);
        let host = &mut world.relay.host;
        host.sequencer.note_outage(host.now, 7);
        assert_eq!(text(&mut world, group, "two"), NONE, "that was another relay");

        world.intercept = Box::new(|it| {
            matches!(it.kind, Some(Kind::PushReport(_) | Kind::Sleep(_))).then(Vec::new)
        });
        world.go_offline(1);
        let host = &mut world.relay.host;
        host.sequencer.note_outage(host.now, 0);
        if is_leader_lost {
            world.relay.fail_over();
        }
        pushes(&mut world, 60_000, Accepted);
        assert_eq!(text(&mut world, group, "three"), MESSAGE);
        assert_eq!(text(&mut world, group, "four"), NONE);
    }
}

#[test]
fn a_relay_s_failure_repeats_no_push_to_a_device_that_had_left() {
    let (mut world, group) = asleep();
    assert_eq!(text(&mut world, group, "one"), MESSAGE);
    let host = &mut world.relay.host;
    host.sequencer.note_outage(host.now, 0);
    assert_eq!(text(&mut world, group, "two"), NONE);
}

/// Bug KA29, which is open: the relay fails before the report or the Sleep of a visit has left it.
#[test]
#[should_panic = "no push"]
fn a_visit_that_only_a_failed_relay_knew_of_counts_as_a_return() {
    let (mut world, group) = asleep();
    assert_eq!(text(&mut world, group, "one"), MESSAGE);
    world.intercept =
        Box::new(|it| matches!(it.kind, Some(Kind::PushReport(_) | Kind::Sleep(_))).then(Vec::new));
    world.go_online(1);
    world.run(900);
    world.go_offline(1);
    let host = &mut world.relay.host;
    host.sequencer.note_outage(host.now, 0);
    assert_eq!(text(&mut world, group, "two"), MESSAGE, "no push");
}

/// Bug KA29.
#[test]
fn a_device_is_woken_in_more_groups_than_a_report_lists() {
    let (mut world, _) = World::with_group(3);
    subscribe(&mut world, 1, "first");
    // Following them all would only slow the test.
    world.intercept = Box::new(|it| matches!(it.kind, Some(Kind::Follow(_))).then(Vec::new));
    for _ in 0..hawser_protocol::push::GROUPS + 64 {
        world.phones[1].device.create_group("own", Policy::open(), world.now_ms).unwrap();
    }
    world.run(200);
    world.go_offline(1);
    world.intercept = Box::new(|_| None);
    assert!(world.relay.host.sequencer.seats(world.id(1)).len() > hawser_protocol::push::GROUPS);
    let groups = [(); 8].map(|()| {
        let group =
            world.phones[0].device.create_group("new", Policy::open(), world.now_ms).unwrap();
        world.grant(0, group, Intent::Add(vec![world.id(1)]));
        group
    });
    world.relay.fail_over();
    pushes(&mut world, 60_000, Accepted);
    groups.into_iter().for_each(|group| assert_eq!(text(&mut world, group, "hello"), MESSAGE));
}

/// Adds a sleeping phone. After `meanwhile`, a mention of it from the epoch before enters the log.
fn add_ahead_of_a_message(meanwhile: fn(&mut World, GroupId, usize)) -> (World, GroupId) {
    let (mut world, group) = World::with_group(3);
    let new = world.enrol("new");
    subscribe(&mut world, new, "first");
    world.go_offline(new);
    world.intercept = Box::new(|it| matches!(it.kind, Some(Kind::Post(_))).then(Vec::new));
    say(&mut world, 2, group, Payload::text("sealed before the addition"));
    world.run(200);
    world.go_offline(2);
    world.intercept = Box::new(|_| None);
    let held = world.requests.iter().rev().find_map(|(_, it)| match &it.kind {
        Some(Kind::Post(post)) => Some(Post { mentions: vec![world.id(new)], ..post.clone() }),
        _ => None,
    });
    world.request_change(0, group, Intent::Add(vec![world.id(new)]));
    world.run(600);
    meanwhile(&mut world, group, new);

    let before = world.relay.records(group).len();
    let origin = Origin { node: 0, session: 0, device: world.id(2), near: true };
    let host = &mut world.relay.host;
    host.sequencer.handle_request(host.now, origin, held.unwrap().into());
    world.run(200);
    assert_eq!(world.relay.records(group).len(), before + 1);
    (world, group)
}

#[test]
fn a_new_member_is_not_woken_for_a_message_of_an_earlier_epoch() {
    let (mut world, group) = add_ahead_of_a_message(|_, _, _| {});
    assert_eq!(pushes(&mut world, 1000, Accepted), NONE);
    assert_eq!(text(&mut world, group, "hello"), [(3, false)]);
}

#[test]
fn a_message_of_an_earlier_epoch_does_not_hide_one_that_a_new_member_can_read() {
    let (mut world, _) = add_ahead_of_a_message(|world, group, _| {
        say(world, 0, group, Payload::text("welcome"));
        world.run(200);
    });
    world.relay.fail_over();
    assert_eq!(pushes(&mut world, 1000, Accepted), [(3, false)]);
}

#[test]
fn a_new_member_that_has_read_the_rest_is_not_woken_for_an_earlier_epoch() {
    let (mut world, _) = add_ahead_of_a_message(|world, group, new| {
        assert_eq!(text(world, group, "welcome"), [(new, false)]);
        world.go_online(new);
        world.run(3000);
        world.go_offline(new);
        assert_eq!(pushes(world, 1000, Accepted), NONE);
    });
    assert_eq!(pushes(&mut world, 60_000, Accepted), NONE);
}

/// Phone 1 goes offline as its leader fails, so that the log still has it as awake.
fn gone_unnoticed() -> (World, GroupId) {
    let (mut world, group) = World::with_group(3);
    subscribe(&mut world, 1, "first");
    assert_eq!(text(&mut world, group, "read, but not logged as read"), NONE);
    assert_eq!(pushes(&mut world, 11_000, Accepted), NONE);
    world.intercept = Box::new(|it| matches!(it.kind, Some(Kind::PushReport(_))).then(Vec::new));
    world.go_offline(1);
    (world, group)
}

#[test]
fn a_message_after_a_failover_is_pushed_within_four_seconds() {
    let (mut world, group) = gone_unnoticed();
    world.relay.fail_over();
    world.run(100);
    say(&mut world, 0, group, Payload::text("one"));
    assert_eq!(pushes(&mut world, 4500, Accepted), MESSAGE);
}

#[test]
fn a_message_after_a_failover_is_not_pushed_to_a_device_that_is_awake() {
    let (mut world, group) = World::with_group(3);
    subscribe(&mut world, 1, "first");
    assert_eq!(text(&mut world, group, "one"), NONE);
    world.relay.fail_over();
    assert_eq!(text(&mut world, group, "two"), NONE);
    assert_eq!(pushes(&mut world, 80_000, Accepted), NONE);
}

#[test]
fn a_message_before_a_failover_is_pushed_within_four_seconds_of_that() {
    let (mut world, group) = gone_unnoticed();
    assert_eq!(text(&mut world, group, "one"), NONE);
    world.relay.fail_over();
    assert_eq!(pushes(&mut world, 4500, Accepted), MESSAGE);
}

#[test]
fn further_failovers_do_not_put_off_a_push() {
    let (mut world, group) = gone_unnoticed();
    let mut in_time = text(&mut world, group, "one");
    for _ in 0..3 {
        world.relay.fail_over();
        in_time.extend(pushes(&mut world, 20_000, Accepted));
    }
    let late = pushes(&mut world, 13_000, Accepted);
    assert_eq!([&in_time[..], &late].concat(), MESSAGE, "it is lost");
    assert_eq!(in_time, MESSAGE);
}

#[test]
fn reactions_edits_commits_and_ones_own_messages_wake_nobody() {
    let (mut world, group) = asleep();
    let sibling = world.enrol_sibling(1);
    world.grant(0, group, Intent::Add(vec![world.id(sibling)]));
    for payload in [Payload::reaction(1, "+"), Payload::edit(1, "@p1"), Payload::deletion(1)] {
        say(&mut world, 0, group, payload);
    }
    say(&mut world, sibling, group, Payload::text("a note for @p1"));
    assert_eq!(pushes(&mut world, 60_000, Accepted), NONE);
    assert_eq!(text(&mut world, group, "hello"), MESSAGE);
}

/// Bug YW1.
#[test]
#[should_panic(expected = "nobody is woken")]
fn an_edit_that_adds_a_mention_wakes_that_person() {
    let (mut world, group) = asleep();
    say(&mut world, 0, group, Payload::edit(1, "@p1"));
    assert_ne!(pushes(&mut world, 60_000, Accepted), NONE, "nobody is woken");
}

/// Bug VD7.
#[test]
fn the_last_of_seventy_people_who_are_mentioned_is_woken() {
    let (mut world, group) = World::with_group(71);
    subscribe(&mut world, 70, "last");
    world.phones[70].device.set_push_muted(group, true, world.now_ms);
    visit(&mut world, 70);
    let rota = String::from_iter((1..=70).map(|it| format!("@p{it} ")));
    assert_eq!(text(&mut world, group, &rota), [(70, true)]);
}

#[test]
fn only_mentions_pass_a_mute_and_they_are_a_minute_apart() {
    let (mut world, group) = asleep();
    world.phones[1].device.set_push_muted(group, true, world.now_ms);
    visit(&mut world, 1);
    assert_eq!(text(&mut world, group, "@p2 and @p10"), NONE);
    assert_eq!(text(&mut world, group, "@p2, @P1, @p0"), MENTION);
    assert_eq!(text(&mut world, group, "@p1?"), NONE);
    assert_eq!(pushes(&mut world, 60_000, Accepted), MENTION);
    assert_eq!(pushes(&mut world, 120_000, Accepted), NONE);
}

#[test]
fn a_connected_device_is_pushed_to_only_if_it_stops_reporting() {
    let (mut world, group) = asleep();
    world.go_online(1);
    world.settle();
    for _ in 0..45 {
        assert_eq!(text(&mut world, group, "@p1"), NONE);
    }
    world.relay.fail_over();
    assert_eq!(pushes(&mut world, 80_000, Accepted), NONE);

    world.intercept = Box::new(|it| matches!(it.kind, Some(Kind::PushReport(_))).then(Vec::new));
    say(&mut world, 0, group, Payload::text("are you there?"));
    assert_eq!(pushes(&mut world, 12_500, Accepted), MESSAGE);
    assert!(world.phones[1].device.relay().is_some());
}

#[test]
fn a_new_leader_repeats_only_the_pushes_whose_end_was_not_logged() {
    let (mut world, group) = asleep();
    say(&mut world, 0, group, Payload::text("one"));
    world.run(1000);
    assert!(world.relay.host.sequencer.poll_push().is_some());
    world.relay.fail_over();
    assert_eq!(pushes(&mut world, 100, Accepted), MESSAGE);
    world.relay.fail_over();
    assert_eq!(text(&mut world, group, "two"), NONE);
}

#[test]
fn retries_back_off_and_keep_to_the_wait_that_the_service_asks_for() {
    let (mut world, group) = asleep();
    say(&mut world, 0, group, Payload::text("one"));
    let tries = (0..100).flat_map(|_| pushes(&mut world, 1000, Failed(Duration::ZERO))).count();
    assert!((6..=7).contains(&tries), "{tries}");
    assert_eq!(pushes(&mut world, 200_000, Failed(Duration::from_hours(1))), MESSAGE);
    assert_eq!(pushes(&mut world, 3_599_000, Accepted), NONE);
    assert_eq!(pushes(&mut world, 200_000, Accepted), MESSAGE);
}

#[test]
fn a_dead_subscription_is_dropped_and_its_device_is_told() {
    let (mut world, group) = asleep();
    say(&mut world, 0, group, Payload::text("one"));
    assert_eq!(pushes(&mut world, 1000, Gone), MESSAGE);
    assert_eq!(text(&mut world, group, "@p1"), NONE);
    visit(&mut world, 1);
    assert!(matches!(world.phones[1].device.push_status(), PushStatus::Dropped(_)));

    subscribe(&mut world, 1, "second");
    visit(&mut world, 1);
    assert_eq!(text(&mut world, group, "two"), MESSAGE);
    world.phones[1].device.unsubscribe_push(world.now_ms);
    visit(&mut world, 1);
    assert_eq!(world.phones[1].device.push_status(), PushStatus::Off);
    assert_eq!(text(&mut world, group, "@p1"), NONE);
}

#[test]
fn new_groups_wake_a_device_but_one_adder_gets_only_a_few() {
    let (mut world, _) = asleep();
    let mut new_group = |adder: usize| {
        let group =
            world.phones[adder].device.create_group("", Policy::open(), world.now_ms).unwrap();
        world.grant(adder, group, Intent::Add(vec![world.id(1)]));
        say(&mut world, adder, group, Payload::text("hello"));
        pushes(&mut world, 1000, Accepted)
    };
    assert_eq!((0..12).flat_map(|_| new_group(0)).count(), 8);
    assert_eq!(new_group(2), MESSAGE);
}

#[test]
fn a_blocked_persons_new_group_wakes_nobody() {
    let (mut world, shared) = asleep();
    let blocked = world.phones[0].device.account();
    world.phones[1].device.block(blocked, "p0", world.now_ms).unwrap();
    visit(&mut world, 1);
    let group = world.phones[0].device.create_group("", Policy::open(), world.now_ms).unwrap();
    world.grant(0, group, Intent::Add(vec![world.id(1)]));
    assert_eq!(text(&mut world, group, "@p1"), NONE);
    assert_eq!(text(&mut world, shared, "hello"), MESSAGE);
}

#[test]
fn devices_that_have_been_woken_add_nothing_to_the_cost_of_a_message() {
    let costs = [0, 15].map(|subscribers| {
        let (mut world, group) = World::with_group(16);
        (1..=subscribers).for_each(|phone| subscribe(&mut world, phone, "any"));
        (1..16).for_each(|phone| world.go_offline(phone));
        assert_eq!(text(&mut world, group, "one").len(), subscribers);
        world.run(1000);
        let before = steps();
        text(&mut world, group, "two");
        steps() - before
    });
    assert_eq!(costs[0], costs[1]);
}

/// Bug Y8.
#[test]
fn a_new_leader_gives_an_adder_no_new_allowance() {
    let (mut world, _) = asleep();
    for _ in 0..12 {
        let group = world.phones[0].device.create_group("", Policy::open(), world.now_ms).unwrap();
        world.grant(0, group, Intent::Add(vec![world.id(1)]));
        say(&mut world, 0, group, Payload::text("hello"));
    }
    assert_eq!(pushes(&mut world, 1000, Accepted).len(), 8);
    world.relay.fail_over();
    assert_eq!(pushes(&mut world, 3_000_000, Accepted), NONE);
    assert_eq!(pushes(&mut world, 1_000_000, Accepted), MESSAGE);
}

/// Bug K24.
#[test]
fn a_push_stays_due_until_its_service_takes_it() {
    let (mut world, group) = asleep();
    world.go_offline(2);
    say(&mut world, 0, group, Payload::text("one"));
    assert_eq!(pushes(&mut world, 1000, PushOutcome::Rejected), MESSAGE);
    world.go_offline(0);
    let tries = (0..130).flat_map(|_| pushes(&mut world, 1_000_000, Failed(Duration::ZERO)));
    assert!(tries.count() > 120);
    assert_eq!(pushes(&mut world, 36_000_000, Accepted), MESSAGE);
}

/// Bug O7.
#[test]
fn a_push_stands_for_later_messages_only_while_its_service_keeps_it() {
    let (mut world, group) = asleep();
    let briefly = PushOutcome::AcceptedFor(Duration::from_mins(1));
    say(&mut world, 0, group, Payload::text("one"));
    assert_eq!(pushes(&mut world, 1000, briefly), MESSAGE);
    assert_eq!(text(&mut world, group, "two"), NONE);
    assert_eq!(pushes(&mut world, 60_000, briefly), MESSAGE);
    world.relay.fail_over();
    assert_eq!(pushes(&mut world, 120_000, briefly), NONE);
    assert_eq!(text(&mut world, group, "three"), MESSAGE);
}
