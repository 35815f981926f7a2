//! Groups that the user has not accepted take only a bounded share of a device.

use std::cell::Cell;
use std::rc::Rc;

use hawser_device::{CommandError, GroupEvent, Intent, Limit, Quota, Status};
use hawser_protocol::GroupId;
use hawser_protocol::limits::{OFFERS_FROM_STRANGERS, OFFERS_PER_STRANGER};
use hawser_protocol::wire::{Message, Policy, Subject, notice, request};

use crate::world::{DAY_MS, World};

mod answers;
mod blocking;
mod carriers;
mod chunks;
mod declining;
mod forgeries;
mod histories;
mod overdue;
mod refusals;
mod waiting;
mod waking;

const FRIEND: usize = 0;
const VICTIM: usize = 1;
const QUOTA: Quota = Quota {
    requests: Limit { each: 2, total: 5 },
    bytes: Limit { each: 100_000, total: 250_000 },
    from_contacts: Limit { each: 3, total: 4 },
};

/// The victim has accepted one group, which it shares with its friend. Phones from 2 on are strangers.
fn scene(strangers: usize) -> (World, GroupId) {
    let mut world = World::new(1);
    world.config.unaccepted = Some(QUOTA);
    let real = world.form_group(2, Policy::open());
    accept(&mut world, VICTIM, real);
    (0..strangers).for_each(|at| _ = world.enrol(&format!("stranger{at}")));
    world.settle();
    (world, real)
}

fn accept(world: &mut World, phone: usize, group: GroupId) {
    world.phones[phone].device.accept(group, world.now_ms).unwrap();
    world.settle();
}

fn decline(world: &mut World, group: GroupId) {
    world.phones[VICTIM].device.decline(group, world.now_ms).unwrap();
    world.pump(VICTIM);
}

/// A phone makes so many groups, and adds the victim to each.
fn add_to_new(world: &mut World, adder: usize, count: usize) -> Vec<GroupId> {
    let found = |_| {
        let group = world.phones[adder].device.create_group("junk", Policy::open(), world.now_ms);
        let group = group.unwrap();
        world.request_change(adder, group, Intent::Add(vec![world.id(VICTIM)]));
        group
    };
    let groups = (0..count).map(found).collect();
    world.settle();
    groups
}

/// How many requests the victim knows of, and how many of those it has joined.
fn requests(world: &World) -> (usize, usize) {
    let requests = || world.phones[VICTIM].device.groups().filter(|it| it.request().is_some());
    (requests().count(), requests().filter(|it| it.keys().is_some()).count())
}

fn is_paused(world: &World, group: GroupId) -> bool {
    world.view(VICTIM, group).request().unwrap().paused
}

/// Counts the bytes of the notices that the victim is sent from now on.
fn meter(world: &mut World) -> Rc<Cell<usize>> {
    let bytes = Rc::new(Cell::new(0));
    let counter = Rc::clone(&bytes);
    world.tamper = Box::new(move |phone, notice| {
        counter.set(counter.get() + if phone == VICTIM { notice.encoded_len() } else { 0 });
        vec![notice]
    });
    bytes
}

fn reconnect(world: &mut World) {
    world.crash(VICTIM);
    world.settle();
    world.run(5000);
}

#[test]
fn a_stranger_makes_a_request_but_a_contact_or_ones_own_device_does_not() {
    let (mut world, _) = scene(1);
    let invitation = world.phones[VICTIM].device.sponsor(DAY_MS, world.now_ms);
    let own = world.unbox(invitation);
    world.go_online(own);
    world.settle();
    let [by_stranger, by_friend, by_own] =
        [2, FRIEND, own].map(|adder| add_to_new(&mut world, adder, 1)[0]);
    for _ in 0..2 {
        let adder = |group| world.view(VICTIM, group).request().map(|it| it.adder.person);
        assert_eq!(
            [by_stranger, by_friend, by_own].map(adder),
            [Some("stranger0".into()), None, None]
        );
        reconnect(&mut world);
    }
    assert!(
        world.phones[VICTIM].first_shown(|it| matches!(it, GroupEvent::Requested(_))).is_some()
    );

    // Within the quota a request reads like any group, and answering on either device accepts it.
    world.grant(VICTIM, by_stranger, Intent::Add(vec![world.id(own)]));
    let adder = |phone| world.view(phone, by_stranger).request().map(|it| it.adder.device);
    assert_eq!([VICTIM, own].map(adder), [Some(world.id(2)); 2], "sharing it accepts nothing");
    world.send(2, by_stranger, "hello?");
    world.settle();
    assert_eq!(world.phones[VICTIM].heard(by_stranger), ["hello?"]);
    world.send(own, by_stranger, "hello");
    world.settle();
    assert_eq!([VICTIM, own].map(|phone| world.view(phone, by_stranger).request()), [None, None]);
}

#[test]
fn a_stranger_gets_only_a_share_of_the_data_and_accepting_later_brings_everything() {
    let (mut world, real) = scene(1);
    let (group, bytes) = (add_to_new(&mut world, 2, 1)[0], meter(&mut world));
    let texts = Vec::from_iter((0..200).map(|at| format!("{at:05}").repeat(2000)));
    for text in &texts {
        world.send(2, group, text);
        world.run(100);
    }
    world.grant(2, group, Intent::Rotate);
    reconnect(&mut world);
    assert!(is_paused(&world, group));
    assert!(bytes.get() < QUOTA.bytes.each + 30_000, "{bytes:?} of 2 MB");
    let leave = world.phones[VICTIM].device.request_change(group, Intent::Leave, world.now_ms);
    assert_eq!(leave, Err(CommandError::Unaccepted));

    // Nor is another group of that stranger opened.
    let unopened = add_to_new(&mut world, 2, 1)[0];
    world.send(2, unopened, "first");
    world.send(FRIEND, real, "real");
    world.settle();
    assert_eq!(world.view(VICTIM, unopened).status(), Status::Joining);
    assert_eq!(world.phones[VICTIM].heard(real), ["real"]);

    world.skip_days(29);
    accept(&mut world, VICTIM, group);
    assert_eq!(world.phones[VICTIM].heard(group), texts);
    assert_eq!(world.phones[VICTIM].heard(unopened), ["first"], "its adder is now a contact");
    [group, unopened].into_iter().for_each(|group| world.verify(group));
}

/// Bug N510.
#[test]
fn a_removal_accepts_a_request_whether_it_comes_before_or_after_the_pause() {
    for has_paused in [true, false] {
        let (mut world, _) = scene(2);
        let group = add_to_new(&mut world, 2, 1)[0];
        world.grant(2, group, Intent::Add(vec![world.id(3)]));
        world.go_offline(VICTIM);
        for _ in 0..50 {
            world.send(2, group, &"x".repeat(10_000));
            world.run(100);
        }
        world.go_online(VICTIM);
        if has_paused {
            world.settle();
        }
        assert_eq!(is_paused(&world, group), has_paused);
        world.grant(VICTIM, group, Intent::Remove(vec![world.id(3)]));
        assert_eq!(world.view(2, group).member_count(), 2);
        assert_eq!(world.view(VICTIM, group).request(), None);
    }
}

#[test]
fn strangers_together_get_no_more_than_the_total_of_data() {
    let (mut world, _) = scene(5);
    let groups = Vec::from_iter((2..7).map(|adder| (adder, add_to_new(&mut world, adder, 1)[0])));
    let bytes = meter(&mut world);
    for _ in 0..20 {
        for (adder, group) in &groups {
            world.send(*adder, *group, &"x".repeat(10_000));
            world.run(100);
        }
    }
    assert!(groups.iter().all(|(_, group)| is_paused(&world, *group)));
    assert!(bytes.get() < QUOTA.bytes.total + 30_000, "{bytes:?} of 1 MB");
}

#[test]
fn many_strangers_crowd_out_neither_a_devices_groups_nor_a_contacts_new_one() {
    const STRANGERS: usize = 20;
    let (mut world, real) = scene(STRANGERS);
    (2..2 + STRANGERS).for_each(|adder| _ = add_to_new(&mut world, adder, OFFERS_PER_STRANGER + 2));
    let (known, joined) = requests(&world);
    assert_eq!((known - joined, joined), (OFFERS_FROM_STRANGERS, QUOTA.requests.total));

    world.go_offline(VICTIM);
    let new = add_to_new(&mut world, FRIEND, 1)[0];
    let latest = world.enrol("latest");
    world.settle();
    let wanted = add_to_new(&mut world, latest, 1)[0];
    for (phone, group) in [(FRIEND, real), (FRIEND, new), (latest, wanted)] {
        world.send(phone, group, "hello");
    }
    let (bytes, before) = (meter(&mut world), world.requests.len());
    world.crash(VICTIM);
    world.go_online(VICTIM);
    world.run(60_000);
    assert_eq!([real, new].map(|group| world.phones[VICTIM].heard(group)), [["hello"]; 2]);
    assert!(bytes.get() < 80_000, "{bytes:?} for one connection");
    let hello = world.requests[before..].iter().find_map(|(_, request)| match &request.kind {
        Some(request::Kind::Hello(hello)) => Some(hello),
        _ => None,
    });
    let cursors = &hello.unwrap().cursors;
    assert_eq!((cursors[0].group, cursors.len()), (real, 1 + QUOTA.requests.total));

    // One more stranger's request is still listed. An answer that is given offline outlasts a restart.
    assert!(is_paused(&world, wanted));
    world.go_offline(VICTIM);
    accept(&mut world, VICTIM, wanted);
    world.crash(VICTIM);
    world.go_online(VICTIM);
    world.settle();
    assert_eq!(world.phones[VICTIM].heard(wanted), ["hello"]);
}

#[test]
fn offers_that_were_held_back_come_without_reconnecting() {
    let mut world = World::new(1);
    ["clerk", "new hire"].into_iter().for_each(|person| _ = world.enrol(person));
    world.settle();
    world.go_offline(VICTIM);
    let groups = add_to_new(&mut world, 0, 3 * OFFERS_PER_STRANGER);
    world.go_online(VICTIM);
    world.run(10_000);
    assert!(groups.iter().all(|group| world.view(VICTIM, *group).status() == Status::Member));
    assert_eq!(world.phones[VICTIM].dials, 2);
}

#[test]
fn a_contacts_additions_are_bounded_too_and_make_no_more_contacts() {
    let (mut world, _) = scene(1);
    let first = add_to_new(&mut world, FRIEND, 1)[0];
    world.grant(FRIEND, first, Intent::Add(vec![world.id(2)]));
    add_to_new(&mut world, 2, 1);
    assert_eq!(requests(&world), (1, 1));
    add_to_new(&mut world, FRIEND, 9);
    assert_eq!(requests(&world), (1 + 10 - QUOTA.from_contacts.each, 1 + QUOTA.requests.each));
}

#[test]
fn a_contact_that_stops_being_one_gets_no_more_requests_joined_than_a_stranger() {
    let (mut world, real) = scene(0);
    world.go_offline(VICTIM);
    add_to_new(&mut world, FRIEND, QUOTA.from_contacts.each);
    world.grant(FRIEND, real, Intent::Remove(vec![world.id(VICTIM)]));
    world.go_online(VICTIM);
    world.settle();
    let (_, joined) = requests(&world);
    assert!(joined <= QUOTA.requests.each, "{joined}");
}

#[test]
fn declining_leaves_the_group_with_nobody_else_online_and_makes_room() {
    let (mut world, _) = scene(1);
    let groups = add_to_new(&mut world, 2, 6);
    world.go_offline(2);
    let (joined, unopened): (Vec<_>, Vec<_>) =
        groups.iter().partition(|it| !is_paused(&world, **it));
    let declined = [joined[0], unopened[0], unopened[1]];
    decline(&mut world, declined[1]);
    decline(&mut world, declined[0]);
    world.settle();
    // The last is declined offline, so the relay first hears of it after a restart.
    world.go_offline(VICTIM);
    decline(&mut world, declined[2]);
    world.phones[VICTIM].online = true;
    for _ in 0..2 {
        reconnect(&mut world);
        assert_eq!(requests(&world), (3, QUOTA.requests.each));
        assert_eq!(world.phones[VICTIM].device.groups().count(), 4);
    }
    world.tamper = Box::new(move |_, notice| {
        assert!(
            !matches!(&notice.kind, Some(notice::Kind::Seat(it)) if declined.contains(&it.group))
        );
        vec![notice]
    });
    reconnect(&mut world);
    world.tamper = Box::new(|_, notice| vec![notice]);
    world.go_online(2);
    declined.into_iter().for_each(|group| _ = world.send(2, group, "still there?"));
    world.settle();
    assert!(declined.iter().all(|group| world.view(2, *group).member_count() == 1));

    world.grant(2, declined[0], Intent::Add(vec![world.id(VICTIM)]));
    assert!(world.view(VICTIM, declined[0]).request().is_some());
}

#[test]
fn declining_an_accepted_group_ends_at_once_what_leaving_would_wait_for() {
    let (mut world, real) = scene(0);
    world.go_offline(FRIEND);
    let leave = world.request_change(VICTIM, real, Intent::Leave);
    world.run(10_000);
    assert_eq!(world.phones[VICTIM].outcome(real, leave), None);
    decline(&mut world, real);
    world.settle();
    assert!(world.phones[VICTIM].outcome(real, leave).is_some());
    assert_eq!(
        Vec::from_iter(world.phones[VICTIM].device.groups().map(|it| it.status())),
        [Status::Removed]
    );
}

#[test]
fn a_stranger_cannot_pass_for_a_contact_by_the_relays_word_or_by_a_contacts_commit() {
    let (mut world, _) = scene(1);
    let (friend, account) = (world.id(FRIEND), world.phones[FRIEND].device.account());
    world.tamper = Box::new(move |phone, mut notice| {
        if let (VICTIM, Some(notice::Kind::Seat(seat))) = (phone, &mut notice.kind) {
            (seat.adder, seat.account) = (friend, account);
        }
        vec![notice]
    });
    let group = add_to_new(&mut world, 2, 1)[0];
    assert_eq!(world.view(VICTIM, group).request().unwrap().adder.device, world.id(2));

    // The stranger asks for the addition and goes quiet, so that the relay offers it to the friend.
    let group = world.phones[2].device.create_group("", Policy::open(), world.now_ms).unwrap();
    world.grant(2, group, Intent::Add(vec![friend]));
    world.request_change(2, group, Intent::Add(vec![world.id(VICTIM)]));
    world.run(30);
    world.go_offline(2);
    world.run(10_000);
    assert_eq!(world.view(FRIEND, group).member_count(), 2);
}

#[test]
fn being_added_again_does_not_pass_over_a_membership_that_was_held_back() {
    let (mut world, _) = scene(1);
    world.go_offline(VICTIM);
    let groups = add_to_new(&mut world, 2, OFFERS_PER_STRANGER + 4);
    for &group in &groups {
        world.send(2, group, "first");
        world.settle();
        world.grant(2, group, Intent::Remove(vec![world.id(VICTIM)]));
    }
    world.go_online(VICTIM);
    world.settle();
    let is_held_back = |group: &GroupId| world.phones[VICTIM].device.group(*group).is_none();
    let group = groups.into_iter().find(is_held_back).expect("the relay offers only so many");

    world.grant(2, group, Intent::Add(vec![world.id(FRIEND)]));
    world.settle();
    accept(&mut world, FRIEND, group);
    world.grant(FRIEND, group, Intent::Add(vec![world.id(VICTIM)]));
    world.send(2, group, "second");
    world.run(5000);
    world.settle();
    assert_eq!(world.phones[VICTIM].heard(group), ["first", "second"]);
}

#[test]
fn a_decline_that_is_lost_is_repeated_on_the_same_connection() {
    let (mut world, group) = World::with_group(2);
    let (declining, dials, mut lost) = (world.id(1), world.phones[1].dials, 0);
    world.intercept = Box::new(move |request| {
        lost += usize::from(request.about().subject == Subject::Ask);
        (request.about().subject == Subject::Ask && lost <= 3).then(Vec::new)
    });
    world.phones[1].device.decline(group, world.now_ms).unwrap();
    world.run(30_000);
    assert!(world.view(0, group).member(declining).is_none());
    assert_eq!(world.phones[1].dials, dials);
}

/// Bug M17.
#[test]
fn a_device_that_connects_daily_loses_nothing_of_a_paused_request() {
    for days in [29, 33] {
        let (mut world, _) = scene(1);
        let groups = add_to_new(&mut world, 2, QUOTA.requests.each + 1);
        let paused = *groups.iter().find(|group| is_paused(&world, **group)).unwrap();
        world.send(2, paused, "shift at six");
        world.settle();
        (0..days).for_each(|_| world.skip_days(1));
        accept(&mut world, VICTIM, paused);
        assert_eq!(world.phones[VICTIM].heard(paused), ["shift at six"], "accepted on day {days}");
    }
}

/// Bug M17, for a request that is paused by its size.
#[test]
fn a_device_that_connects_daily_loses_nothing_of_a_request_that_has_used_its_share() {
    for days in [29, 33] {
        let (mut world, _) = scene(1);
        let group = add_to_new(&mut world, 2, 1)[0];
        for at in 0..30 {
            world.send(2, group, &format!("{at:05}").repeat(2000));
            world.run(100);
        }
        world.settle();
        assert!(is_paused(&world, group));
        (0..days).for_each(|_| world.skip_days(1));
        accept(&mut world, VICTIM, group);
        assert_eq!(world.phones[VICTIM].heard(group).len(), 30, "accepted on day {days}");
    }
}
