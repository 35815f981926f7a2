//! A group that a person is in is either being left or is shown (bugs DC6 and FC3).

use hawser_client::Intent;
use hawser_protocol::GroupId;
use hawser_protocol::wire::Policy;

use super::blocking::{PEST, add_victim, block, create, has_ever_shown};
use super::{FRIEND, VICTIM, accept, decline, scene};
use crate::recovery::numbered;
use crate::world::{World, account};

/// A stranger's group, which the victim's friend is in.
pub(super) fn crew(world: &mut World) -> GroupId {
    let group = create(world, PEST, Policy::open());
    world.grant(PEST, group, Intent::Add(vec![world.id(FRIEND)]));
    accept(world, FRIEND, group);
    group
}

pub(super) fn declined_crew(world: &mut World) -> GroupId {
    let group = crew(world);
    world.grant(PEST, group, Intent::AddPeople(vec!["p1".into()]));
    decline(world, group);
    world.run(10_000);
    group
}

#[test]
fn a_group_that_has_ended_leaves_no_doubt_about_who_is_a_stranger() {
    for has_left in [false, true] {
        let (mut world, real) = scene(2);
        let laptop = world.enrol_sibling(VICTIM);
        world.grant(VICTIM, real, Intent::Add(vec![world.id(laptop)]));
        let old = create(&mut world, 3, Policy::open());
        add_victim(&mut world, 3, old);
        accept(&mut world, VICTIM, old);
        if has_left {
            [VICTIM, laptop].into_iter().for_each(|it| _ = world.grant(it, old, Intent::Leave));
        } else {
            world.grant(3, old, Intent::RemovePeople(vec!["p1".into()]));
        }
        let group = declined_crew(&mut world);
        add_victim(&mut world, PEST, group);
        assert_eq!(world.view(PEST, group).member_count(), 2, "{has_left}");
        add_victim(&mut world, FRIEND, group);
        assert_eq!([VICTIM, laptop].map(|it| world.phones[it].heard(group).len()), [1; 2]);
    }
}

#[test]
fn a_repeat_that_none_of_her_devices_can_judge_is_shown() {
    let (mut world, _) = scene(2);
    let laptop = world.enrol_sibling(VICTIM);
    let other = create(&mut world, 3, Policy::open());
    world.grant(3, other, Intent::Add(vec![world.id(laptop)]));
    accept(&mut world, laptop, other);
    let group = declined_crew(&mut world);
    world.grant(PEST, group, Intent::AddPeople(vec!["p1".into()]));
    world.run(10_000);
    world.send(FRIEND, group, "shift at six");
    world.run(10_000);
    assert_eq!([VICTIM, laptop].map(|it| world.phones[it].heard(group)), [["shift at six"]; 2]);
}

#[test]
fn a_replaced_phones_block_leaves_the_group_so_that_a_contact_can_add_her() {
    for is_contact in [false, true] {
        let (mut world, real) = scene(1);
        if is_contact {
            world.grant(FRIEND, real, Intent::Add(vec![world.id(PEST)]));
        }
        let group = crew(&mut world);
        block(&mut world, VICTIM, "stranger0");
        world.run(10_000);
        world.go_offline(VICTIM);
        let code = numbered(&mut world, "p1", 1024, true);
        let new = world.unbox(code);
        world.go_online(new);
        world.run(120_000);
        add_victim(&mut world, PEST, group);
        assert_eq!(world.view(PEST, group).member_count(), 2, "{is_contact}");
        assert!(!has_ever_shown(&world, new, group));
        add_victim(&mut world, FRIEND, group);
        assert_eq!(world.phones[new].heard(group), ["hello"]);
    }
}

/// The laptop sleeps through a block, an addition, an unblock and another addition.
fn assert_sleeper_stays(is_phone_first: bool) {
    let (mut world, _) = scene(1);
    let laptop = world.enrol_sibling(VICTIM);
    let group = crew(&mut world);
    world.go_offline(laptop);
    block(&mut world, VICTIM, "stranger0");
    world.settle();
    world.grant(PEST, group, Intent::AddPeople(vec!["p1".into()]));
    world.run(10_000);
    world.phones[VICTIM].device.unblock(account("stranger0"), world.now_ms).unwrap();
    world.run(10_000);
    world.go_offline(VICTIM);
    add_victim(&mut world, PEST, group);
    for phone in if is_phone_first { [VICTIM, laptop] } else { [laptop, VICTIM] } {
        world.go_online(phone);
        world.run(10_000);
    }
    for phone in [VICTIM, laptop] {
        assert_eq!(world.phones[phone].heard(group), ["hello"], "it has left");
    }
}

/// Bug CD1.
#[test]
fn a_device_that_slept_through_a_decline_stays_if_she_has_been_asked_again() {
    assert_sleeper_stays(true);
}

/// Bug CD1.
#[test]
fn a_device_that_slept_through_a_decline_stays_although_it_is_the_first_to_wake() {
    assert_sleeper_stays(false);
}

/// Bug CD3.
#[test]
fn accepting_a_group_takes_its_decline_off_the_list() {
    let (mut world, _) = scene(1);
    let laptop = world.enrol_sibling(VICTIM);
    let group = declined_crew(&mut world);
    add_victim(&mut world, FRIEND, group);
    assert_eq!(world.phones[VICTIM].device.blocks().len(), 1);
    accept(&mut world, laptop, group);
    assert_eq!([VICTIM, laptop].map(|it| world.phones[it].device.blocks().len()), [0; 2]);
}

/// Bug CD2. These are the steps of `a_stolen_phones_block_leaves_no_group_once_that_phone_is_revoked`.
#[test]
#[should_panic = "it shows"]
fn a_block_of_a_contact_outlasts_the_revocation_of_the_device_that_made_it() {
    let (mut world, _) = scene(0);
    let old = world.enrol_sibling(VICTIM);
    block(&mut world, old, "p0");
    world.settle();
    world.go_offline(old);
    let id = world.id(old);
    world.phones[VICTIM].device.revoke(id, world.now_ms);
    world.settle();
    let group = create(&mut world, FRIEND, Policy::open());
    add_victim(&mut world, FRIEND, group);
    assert!(!has_ever_shown(&world, VICTIM, group), "it shows");
}
