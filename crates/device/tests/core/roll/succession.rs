//! A named successor succeeds, whatever else happens before any member connects.

use hawser_device::{Intent, Outcome};
use hawser_protocol::GroupId;
use hawser_protocol::wire::{Policy, Who, amendment::Action};

use crate::recovery::numbered;
use crate::roll::{inject, is_in, switch_on};
use crate::world::{World, account};

fn offboard(world: &mut World, person: &str, heir: &str) {
    let closure = Action::CloseWithSuccessors(account(heir).to_bytes().to_vec().into());
    inject(world, None, world.authority.amend(account(person), closure));
}

/// Only p0 may post, p1 is the member of longest standing after her, and everyone is offline.
fn quiet_group() -> (World, GroupId) {
    let mut world = World::new(1);
    let policy =
        Policy { post: Who::Admins.into(), admins: vec![account("p0")], ..Policy::default() };
    let group = world.form_group(2, policy);
    let later = ["p2", "p3"].map(|person| world.enrol(person));
    world.settle();
    let addition = Intent::Add(later.map(|it| world.id(it)).into());
    assert!(matches!(world.grant(0, group, addition), Outcome::Done { .. }));
    (0..4).for_each(|it| world.go_offline(it));
    (world, group)
}

/// Bug SA3.
#[test]
fn a_successor_who_recovers_her_phone_first_is_the_admin() {
    let (mut world, group) = quiet_group();
    offboard(&mut world, "p0", "p2");
    let code = numbered(&mut world, "p2", 1024, true);
    let new = switch_on(&mut world, code);
    world.go_online(1);
    world.run(20_000);
    assert!(is_in(&world, new, group) && world.view(1, group).member(world.id(2)).is_none());
    assert_eq!(world.view(1, group).admins(), ["p2"]);
}

/// Bug G2.
#[test]
fn a_successor_who_is_off_boarded_in_turn_passes_the_group_to_her_own() {
    let (mut world, group) = quiet_group();
    offboard(&mut world, "p0", "p2");
    offboard(&mut world, "p2", "p3");
    world.go_online(1);
    world.run(20_000);
    assert_eq!(world.view(1, group).admins(), ["p3"]);
}

/// Bug G23.
#[test]
fn a_successors_first_message_waits_for_the_succession() {
    let (mut world, group) = quiet_group();
    offboard(&mut world, "p0", "p2");
    world.send(2, group, "I have taken over");
    [2, 1].into_iter().for_each(|it| {
        world.go_online(it);
        world.run(20_000);
    });
    assert_eq!(world.phones[1].heard(group), ["I have taken over"]);
}

/// Bug JC2.
#[test]
fn the_last_named_successor_is_the_admin_whatever_has_piled_up() {
    let stories: [&[&str]; 5] = [
        &["promote", "p0 p3", "p2 heir"],
        &["leave", "p1 heir"],
        &["p0 nobody", "p1 heir"],
        &["p0 p2", "p2 p3", "p3 heir"],
        &["p0 p2", "p2 heir", "recover"],
    ];
    for story in stories {
        let (mut world, group) = quiet_group();
        let [heir, other] = ["heir", "other"].map(|it| world.enrol(it));
        world.go_online(0);
        world.settle();
        world.grant(0, group, Intent::Add(vec![world.id(heir), world.id(other)]));
        [heir, other].into_iter().for_each(|it| world.go_offline(it));
        let policy = Policy { admins: vec![account("p0"), account("p2")], ..Policy::default() };
        match story[0] {
            "promote" => _ = world.grant(0, group, Intent::SetPolicy(policy)),
            "leave" => _ = world.request_change(0, group, Intent::Leave),
            _ => {}
        }
        world.run(10_000);
        world.go_offline(0);
        for (person, successor) in story.iter().filter_map(|it| it.split_once(' ')) {
            offboard(&mut world, person, successor);
        }
        if story.contains(&"recover") {
            let code = numbered(&mut world, "heir", 1024, true);
            switch_on(&mut world, code);
        }
        world.go_online(other);
        world.run(20_000);
        assert_eq!(world.view(other, group).admins(), ["heir"], "{story:?}");
    }
}
