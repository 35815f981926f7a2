//! Bug XK4. A removal waits for no backlog although its target has no device in the group.

use hawser_device::Intent;
use hawser_protocol::GroupId;
use hawser_protocol::wire::{Ask, SeatList, notice, request};

use super::backlogs::behind;
use super::{add, ask_live, come_back, is_done, remove};
use crate::roll::{awaited, invite, is_in, lose, replace};
use crate::world::{World, account};

fn reserve(world: &mut World, group: GroupId, person: &str) {
    invite(world, person, 1);
    world.grant(0, group, add(person));
}

fn add_and_revoke(world: &mut World, group: GroupId) {
    world.grant(0, group, add("p4"));
    lose(world, 4);
}

fn tamper(world: &mut World, change: impl Fn(&mut SeatList) + 'static) {
    world.tamper = Box::new(move |_, mut notice| {
        if let Some(notice::Kind::SeatList(list)) = &mut notice.kind {
            change(list);
        }
        vec![notice]
    });
}

/// Phone 1 removes a person and p3, and goes away after three seconds. Her next phone then enrols.
fn check((mut world, group): (World, GroupId), person: &str) {
    let id = ask_live(&mut world, group, Intent::RemovePeople(vec![person.into(), "p3".into()]));
    world.run(3000);
    assert!(!world.view(1, group).is_caught_up(), "the backlog is too short");
    world.go_offline(1);
    [0, 2].into_iter().for_each(|it| world.go_online(it));
    let next_phone = replace(&mut world, person, 2);
    assert!(
        !is_in(&world, next_phone, group) && world.view(0, group).member(world.id(3)).is_none()
    );
    assert!(is_done(&come_back(&mut world, group, id)));
}

#[test]
fn a_removal_of_one_who_has_yet_to_enrol_waits_for_no_backlog() {
    check(behind(false, |world, group| reserve(world, group, "cal")), "cal");
}

#[test]
fn a_removal_of_one_who_has_lost_her_phone_waits_for_no_backlog() {
    check(behind(false, add_and_revoke), "p4");
}

#[test]
fn a_removal_of_one_whose_revocation_nobody_has_committed_waits_for_no_backlog() {
    let ending = |world: &mut World, group| {
        world.grant(0, group, add("p4"));
        [0, 2, 3, 5].into_iter().for_each(|it| world.go_offline(it));
        lose(world, 4);
    };
    check(behind(false, ending), "p4");
}

#[test]
fn a_removal_of_one_who_was_added_again_with_no_device_waits_for_no_backlog() {
    let ending = |world: &mut World, group| {
        world.grant(0, group, remove("p2"));
        lose(world, 2);
        reserve(world, group, "p2");
    };
    let (mut world, group) = behind(false, ending);
    let id = ask_live(&mut world, group, remove("p2"));
    world.run(3000);
    assert_eq!(world.view(1, group).confirmed_removal(id), Some(true));
    assert!(awaited(&world, 0, group).is_empty() && is_done(&come_back(&mut world, group, id)));
}

#[test]
fn only_a_whole_answer_makes_a_name_a_strangers() {
    for is_listed in [true, false] {
        let (mut world, group) = behind(false, |world, group| reserve(world, group, "cal"));
        // A relay of version 6 says only that there is a vacancy.
        tamper(&mut world, move |list| list.vacancies.retain(|_| is_listed));
        world.go_online(1);
        let people = vec!["cal".into(), "nobody".into()];
        world.phones[1].device.look_for_members(group, people, world.now_ms).unwrap();
        world.run(3000);
        let found = ["cal", "nobody"].map(|it| world.view(1, group).has_found(it));
        assert_eq!(found, [is_listed.then_some(true), is_listed.then_some(false)]);
    }
}

#[test]
fn a_relay_cannot_have_somebody_elses_place_struck() {
    let (mut world, group) = behind(false, |world, group| {
        ["cal", "dee"].into_iter().for_each(|it| reserve(world, group, it));
    });
    tamper(&mut world, |list| list.vacancies.iter_mut().for_each(|it| it.account = account("dee")));
    let id = ask_live(&mut world, group, remove("cal"));
    assert!(is_done(&come_back(&mut world, group, id)));
    assert_eq!(awaited(&world, 0, group), ["dee"]);
    let names = |ask: &Ask| ask.removals.iter().any(|it| it.accounts.contains(&account("dee")));
    let mut requests = world.requests.iter().map(|(_, it)| &it.kind);
    assert!(!requests.any(|it| matches!(it, Some(request::Kind::Ask(ask)) if names(ask))));
}

#[test]
fn a_removal_that_was_queued_with_no_signal_spares_a_place_that_was_reserved_later() {
    let (mut world, group) = behind(false, |_, _| {});
    let id = world.request_change(1, group, remove("cal"));
    world.run(10_000);
    reserve(&mut world, group, "cal");
    assert!(!is_done(&come_back(&mut world, group, id)));
    assert_eq!(awaited(&world, 0, group), ["cal"]);
}
