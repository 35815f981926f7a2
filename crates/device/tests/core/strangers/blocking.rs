//! The relays refuse a blocked person's additions, and a block changes no membership.

use hawser_device::{GroupEvent, Intent, Status};
use hawser_protocol::GroupId;
use hawser_protocol::wire::{Policy, Subject};

use super::{FRIEND, VICTIM, accept, add_to_new, scene};
use crate::recovery::numbered;
use crate::world::{DAY_MS, World, account};

pub(super) const PEST: usize = 2;

pub(super) fn block(world: &mut World, phone: usize, person: &str) {
    world.phones[phone].device.block(account(person), person, world.now_ms).unwrap();
    world.pump(phone);
}

pub(super) fn add_victim(world: &mut World, adder: usize, group: GroupId) {
    world.grant(adder, group, Intent::AddPeople(vec!["p1".into()]));
    world.send(adder, group, "hello");
    world.run(10_000);
}

pub(super) fn create(world: &mut World, phone: usize, policy: Policy) -> GroupId {
    world.phones[phone].device.create_group("junk", policy, world.now_ms).unwrap()
}

pub(super) fn lists(world: &World, phone: usize, group: GroupId) -> bool {
    world.phones[phone].device.groups().any(|it| it.id() == group)
}

pub(super) fn has_ever_shown(world: &World, phone: usize, group: GroupId) -> bool {
    let mut events = world.phones[phone].events(group);
    lists(world, phone, group) || events.any(|it| !matches!(it, GroupEvent::Declined { .. }))
}

#[test]
fn a_blocked_contacts_group_shows_on_no_device_whether_online_asleep_or_new() {
    let (mut world, real) = scene(0);
    let [online, asleep] = [(); 2].map(|()| world.enrol_sibling(VICTIM));
    world.go_offline(asleep);
    block(&mut world, VICTIM, "p0");
    world.settle();
    world.relay.fail_over();
    let new = world.enrol("p1");
    world.settle();
    let group = create(&mut world, FRIEND, Policy::open());
    add_victim(&mut world, FRIEND, group);
    world.go_online(asleep);
    world.run(10_000);
    for phone in [VICTIM, online, asleep, new] {
        assert!(!has_ever_shown(&world, phone, group), "phone {phone}");
    }
    assert_eq!(world.view(FRIEND, group).member_count(), 1);
    assert_eq!(world.view(VICTIM, real).status(), Status::Member);

    world.phones[new].device.unblock(account("p0"), world.now_ms).unwrap();
    world.settle();
    add_victim(&mut world, FRIEND, group);
    assert_eq!([VICTIM, asleep].map(|it| world.phones[it].heard(group).len()), [1; 2]);
}

#[test]
fn a_block_leaves_requests_as_they_are_and_does_not_stop_an_accomplice() {
    let (mut world, _) = scene(2);
    let earlier = add_to_new(&mut world, PEST, 1)[0];
    block(&mut world, VICTIM, "stranger0");
    let group = create(&mut world, PEST, Policy::default());
    world.grant(PEST, group, Intent::Add(vec![world.id(3)]));
    add_victim(&mut world, 3, group);
    let adder = |group| world.view(VICTIM, group).request().unwrap().adder.person;
    assert_eq!([earlier, group].map(adder), ["stranger0", "stranger1"]);
    assert_eq!(world.view(VICTIM, earlier).status(), Status::Member);
}

#[test]
fn an_addition_is_judged_by_who_asked_for_it_whoever_else_could_commit_it() {
    for (asker, other) in [(PEST, FRIEND), (FRIEND, PEST)] {
        let (mut world, _) = scene(1);
        block(&mut world, VICTIM, "stranger0");
        let group = create(&mut world, asker, Policy::open());
        world.grant(asker, group, Intent::Add(vec![world.id(other)]));
        accept(&mut world, other, group);
        world.request_change(asker, group, Intent::Add(vec![world.id(VICTIM)]));
        world.run(30);
        world.go_offline(asker);
        world.run(10_000);
        world.go_online(asker);
        world.run(10_000);
        assert_eq!(has_ever_shown(&world, VICTIM, group), asker == FRIEND);
    }
}

#[test]
fn edits_from_two_devices_all_count_through_lost_requests_and_a_crash() {
    let (mut world, _) = scene(0);
    let tablet = world.enrol_sibling(VICTIM);
    block(&mut world, VICTIM, "a");
    world.settle();
    let mut sent = 0;
    world.intercept = Box::new(move |request| {
        sent += usize::from(request.about().subject == Subject::BlockList);
        (request.about().subject == Subject::BlockList && sent <= 3).then(Vec::new)
    });
    world.phones[tablet].device.unblock(account("a"), world.now_ms).unwrap();
    [(VICTIM, "b"), (tablet, "c")].into_iter().for_each(|it| block(&mut world, it.0, it.1));
    world.run(10);
    world.crash(tablet);
    world.settle();
    for phone in [VICTIM, tablet] {
        let mut handles =
            Vec::from_iter(world.phones[phone].device.blocks().iter().map(|it| &it.handle));
        handles.sort();
        assert_eq!(handles, ["b", "c"]);
    }
    assert_eq!(world.phones[FRIEND].device.blocks(), []);
}

/// Bugs J1, B5 and WP1.
#[test]
fn a_block_costs_no_device_a_group_that_another_had_accepted() {
    for has_seen_it in [true, false] {
        let (mut world, _) = scene(1);
        let tablet = world.enrol_sibling(VICTIM);
        world.settle();
        if !has_seen_it {
            world.go_offline(tablet);
        }
        let group = create(&mut world, PEST, Policy::default());
        add_victim(&mut world, PEST, group);
        accept(&mut world, VICTIM, group);
        block(&mut world, VICTIM, "stranger0");
        world.run(10_000);
        if !has_seen_it {
            world.go_online(tablet);
        }
        world.run(10_000);
        assert!(lists(&world, tablet, group));
        assert_eq!(world.phones[tablet].heard(group).len(), 1);
        assert_eq!(world.view(PEST, group).member_count(), 3);
    }
}

/// Bug WP1.
#[test]
fn the_device_that_blocks_keeps_a_request_that_another_has_accepted() {
    let (mut world, _) = scene(1);
    let tablet = world.enrol_sibling(VICTIM);
    world.settle();
    let group = create(&mut world, PEST, Policy::default());
    add_victim(&mut world, PEST, group);
    accept(&mut world, VICTIM, group);
    block(&mut world, tablet, "stranger0");
    world.run(10_000);
    assert!(lists(&world, VICTIM, group));
    assert!(lists(&world, tablet, group), "the tablet has left");
}

/// Bug J5.
#[test]
fn a_seat_that_has_ended_is_judged_by_who_gave_it() {
    let (mut world, _) = scene(1);
    block(&mut world, VICTIM, "stranger0");
    world.settle();
    world.go_offline(VICTIM);
    let group = create(&mut world, PEST, Policy::open());
    world.grant(PEST, group, Intent::Add(vec![world.id(FRIEND)]));
    accept(&mut world, FRIEND, group);
    add_victim(&mut world, FRIEND, group);
    world.grant(PEST, group, Intent::RemovePeople(vec!["p1".into()]));
    world.go_online(VICTIM);
    world.run(10_000);
    assert_eq!(world.phones[VICTIM].heard(group).len(), 1);
}

/// The victim recovers, and is seated this much later by its friend, whom it has blocked.
fn assert_recovery_keeps_the_group(has_tablet: bool, wait_ms: u64) {
    let (mut world, real) = scene(0);
    block(&mut world, VICTIM, "p0");
    world.settle();
    [VICTIM, FRIEND].into_iter().for_each(|it| world.go_offline(it));
    let mut codes = vec![numbered(&mut world, "p1", 1024, true)];
    codes.extend(has_tablet.then(|| numbered(&mut world, "p1", 1025, false)));
    let mut phones = Vec::new();
    for code in codes {
        phones.push(world.unbox(code));
        world.go_online(phones[phones.len() - 1]);
        world.run(10_000);
    }
    phones.iter().for_each(|it| world.go_offline(*it));
    world.run(wait_ms);
    phones.iter().for_each(|it| world.go_online(*it));
    world.run(10_000);
    world.go_online(FRIEND);
    world.run(120_000);
    assert_eq!(world.view(phones[0], real).status(), Status::Member);
    assert_eq!(world.view(phones[0], real).request(), None);
}

/// Bug G10.
#[test]
fn a_new_phone_that_is_seated_with_another_device_keeps_its_owners_groups() {
    assert_recovery_keeps_the_group(true, 1000);
}

/// Bug G20.
#[test]
fn a_new_phone_that_is_seated_after_a_month_keeps_its_owners_groups() {
    assert_recovery_keeps_the_group(false, 32 * DAY_MS);
}

/// Bug SP1.
#[test]
fn a_request_outlasts_a_blocked_persons_becoming_its_only_admin() {
    let (mut world, _) = scene(2);
    block(&mut world, VICTIM, "stranger0");
    let group = create(&mut world, 3, Policy::default());
    world.grant(3, group, Intent::Add(vec![world.id(PEST)]));
    add_victim(&mut world, 3, group);
    world.grant(3, group, Intent::Leave);
    world.run(10_000);
    assert_eq!(world.view(PEST, group).admins(), ["stranger0"]);
    assert!(lists(&world, VICTIM, group), "it was erased unasked");
    let tablet = world.enrol_sibling(VICTIM);
    world.grant(VICTIM, group, Intent::Add(vec![world.id(tablet)]));
    world.run(10_000);
    assert_eq!([VICTIM, tablet].map(|it| lists(&world, it, group)), [true; 2]);
}

/// The friend's tablet, which shares no group with the victim, and a group of the pest's that it is in.
pub(super) fn friends_tablet(world: &mut World, real: GroupId) -> (usize, GroupId) {
    let tablet = world.enrol_sibling(FRIEND);
    let group = create(world, PEST, Policy::default());
    world.grant(PEST, group, Intent::Add(vec![world.id(tablet)]));
    accept(world, tablet, group);
    assert!(!lists(world, tablet, real));
    (tablet, group)
}

/// Bug VE6.
#[test]
fn a_contact_is_one_on_a_device_that_shares_no_group() {
    let (mut world, real) = scene(1);
    let (tablet, group) = friends_tablet(&mut world, real);
    block(&mut world, VICTIM, "stranger0");
    world.settle();
    add_victim(&mut world, tablet, group);
    assert_eq!(world.phones[VICTIM].heard(group), ["hello"]);
    assert_eq!(world.view(VICTIM, group).request(), None);
}
