//! A newcomer whose adder cannot be attested seldom has to check every member, and is as safe.

use hawser_device::Intent;
use hawser_protocol::GroupId;

use crate::attestations::{lookups, thiefs_group, with_revived_phone};
use crate::large_checks::has_posted;
use crate::roll::{add, lose};
use crate::world::World;

/// Phone 0 adds Zoe, who is offline, and is then revoked. Returns her phone.
fn orphan(world: &mut World, group: GroupId) -> usize {
    let new = world.enrol("zoe");
    world.settle();
    world.go_offline(new);
    world.grant(0, group, add("zoe"));
    lose(world, 0);
    new
}

/// The people whose lists a phone has asked for one by one.
fn looked_up(world: &World, phone: usize) -> Vec<String> {
    lookups(world, phone).map(|it| it.handle.clone()).filter(|it| !it.is_empty()).collect()
}

#[test]
fn any_checked_member_s_commit_spares_a_newcomer_the_check_of_all_even_after_a_restart() {
    let (mut world, group) = World::with_group(12);
    let new = orphan(&mut world, group);
    world.grant(1, group, Intent::Rotate);
    let silent = world.attesters.keys.split_off(4);
    world.go_online(new);
    world.run(3000);
    world.crash(new);
    world.send(new, group, "hello");
    world.run(3000);
    assert_eq!(world.phones[1].heard(group), [""; 0], "no majority has attested the voucher");

    world.attesters.keys.extend(silent);
    world.run(30_000);
    assert_eq!(world.phones[1].heard(group), ["hello"]);
    let mut people = looked_up(&world, new);
    people.sort();
    people.dedup();
    assert!(people.len() <= 3, "{people:?}");
}

/// Phone 0 is valid, but it is as new to the thief's group as phone 1.
#[test]
fn neither_a_thief_nor_an_unchecked_member_vouches_for_his_group() {
    let (mut world, _, stolen) = with_revived_phone();
    let group = thiefs_group(&mut world, stolen);
    world.grant(stolen, group, add("p1"));
    for phone in [stolen, 0, 1] {
        world.grant(phone, group, Intent::Rotate);
    }
    for phone in [0, 1] {
        world.send(phone, group, "for Ana only");
    }
    world.run(30_000);
    assert_eq!(world.phones[stolen].heard(group), [""; 0], "the thief reads");
}

/// Bug A25. Phone 1 added the stolen phone while that was valid, and has heard nothing since.
#[test]
fn a_voucher_does_not_let_a_relay_hide_a_revocation_from_a_newcomer() {
    let (mut world, group, stolen) = with_revived_phone();
    let truth = std::mem::take(&mut world.attesters.true_lists);
    world.grant(1, group, add("ana"));
    let new = orphan(&mut world, group);
    world.grant(1, group, Intent::Rotate);
    world.attesters.true_lists = truth;
    world.go_online(new);
    world.run(5000);
    world.crash(new);
    world.send(new, group, "for Ana only");
    world.run(30_000);
    assert!(lookups(&world, new).any(|it| it.devices.contains(&world.id(stolen))));
    assert_eq!(world.phones[stolen].heard(group), [""; 0], "the thief reads");
}

/// The stolen phone is the only one to commit after Zoe's addition, and it has no doubt of its own.
#[test]
fn a_voucher_whose_revocation_the_relay_hides_counts_for_nothing() {
    let (mut world, group, stolen) = with_revived_phone();
    let truth = std::mem::take(&mut world.attesters.true_lists);
    world.grant(1, group, add("ana"));
    world.run(5000);
    world.go_offline(1);
    let new = orphan(&mut world, group);
    world.grant(stolen, group, Intent::Rotate);
    world.attesters.true_lists = truth;
    world.go_online(new);
    world.run(5000);
    assert!(looked_up(&world, new).contains(&"ana".into()), "it vouches");
    world.send(new, group, "for Ana only");
    world.run(30_000);
    assert!(!has_posted(&world, new));
}
