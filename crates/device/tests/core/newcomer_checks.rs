//! A newcomer whose adder cannot be attested seldom has to check every member, and is as safe.

use hawser_device::Intent;
use hawser_protocol::GroupId;
use hawser_protocol::wire::{Found, Lookup, notice};

use crate::attestations::{lookups, thiefs_group, with_revived_phone};
use crate::large_checks::{fill, has_posted};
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
    world.request_change(stolen, group, add("p1"));
    world.run(5000);
    let epoch = world.view(stolen, group).epoch().unwrap();
    for phone in [0, 1, stolen] {
        world.request_change(phone, group, Intent::Rotate);
        world.run(5000);
    }
    assert!(world.view(1, group).epoch().unwrap() >= epoch + 3);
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
    world.go_offline(stolen);
    let new = orphan(&mut world, group);
    world.grant(1, group, Intent::Rotate);
    world.attesters.true_lists = truth;
    world.go_online(new);
    world.run(5000);
    world.crash(new);
    world.send(new, group, "for Ana only");
    world.run(30_000);
    assert!(lookups(&world, new).any(|it| it.devices.contains(&world.id(stolen))));
    assert!(!has_posted(&world, new));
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

/// Phone 0 adds so many people and Zoe, and is revoked with nobody else online to commit.
fn unvouched(world: &mut World, group: GroupId, count: usize) -> usize {
    fill(world, 0, group, count);
    world.go_offline(1);
    orphan(world, group)
}

#[test]
fn the_check_of_all_goes_in_batches_and_asks_singly_for_a_list_that_is_left_out_or_forged() {
    let (mut world, group) = World::with_group(2);
    let new = unvouched(&mut world, group, 127);
    world.go_online(new);
    world.settle();
    // A captured leader can make every node attest an entry that nobody has signed.
    let mut is_first = true;
    world.tamper = Box::new(move |_, mut notice| {
        if let Some(notice::Kind::Found(found)) = &mut notice.kind
            && found.lists.len() > 1
            && std::mem::take(&mut is_first)
        {
            found.lists.pop();
            let mut entry = found.lists[0].entries[0].to_vec();
            *entry.last_mut().unwrap() ^= 1;
            found.lists[0].entries[0] = entry.into();
        }
        vec![notice]
    });
    world.requests.clear();
    world.send(new, group, "hello");
    world.run(1000);
    assert_eq!(lookups(&world, new).filter(|it| it.names.len() == 32).count(), 4);
    assert_eq!(looked_up(&world, new).len(), 2);
    world.go_online(1);
    world.settle();
    assert_eq!(world.phones[1].heard(group), ["hello"]);
}

/// Bug A25.
#[test]
fn a_captured_relay_revives_no_phone_in_a_batch() {
    let (mut world, group, stolen) = with_revived_phone();
    let truth = std::mem::take(&mut world.attesters.true_lists);
    world.grant(0, group, add("ana"));
    world.go_offline(stolen);
    let new = unvouched(&mut world, group, 70);
    world.attesters.true_lists = truth;
    world.go_online(new);
    world.run(5000);
    world.send(new, group, "for Ana only");
    world.run(30_000);
    world.go_online(stolen);
    world.run(30_000);
    assert!(lookups(&world, new).any(|it| it.names.contains(&"ana".into())));
    assert_eq!(world.phones[stolen].heard(group), [""; 0], "the thief reads");
}

/// The nodes ignore `devices` beside `names`, and so find none of them revoked.
#[test]
fn a_relay_cannot_pass_off_a_batch_s_attestation_as_another_lookup_s() {
    let world = World::new(1);
    let asked = Lookup { nonce: 7, devices: vec![<_>::default()], ..Lookup::default() };
    let altered = Lookup { names: vec!["nobody".into()], ..asked.clone() };
    let attestation = world.attesters.keys[0].attest(&altered, &Found::default());
    assert!(attestation.covers(&altered, &Found::default()));
    assert!(!attestation.covers(&asked, &Found::default()));
}
