//! Neither a relay nor a revoked phone can make a device leave a group (bug K13).

use hawser_client::Intent;
use hawser_protocol::wire::{Answer, Block, BlockList, Policy, Standing, notice, request};

use super::blocking::{PEST, add_victim, block, create};
use super::{FRIEND, VICTIM, accept, reconnect, scene};
use crate::world::account;

#[test]
fn a_decline_that_a_relay_forges_leaves_no_group() {
    for is_entry in [true, false] {
        let (mut world, _) = scene(1);
        let group = create(&mut world, PEST, Policy::open());
        let (forger, mut forged) = (world.phones[PEST].device.identity(), BlockList::default());
        if is_entry {
            let (account, group, id) = (account("stranger0"), Some(group), Block::FIRST_ID);
            forged.entries.push(forger.sign_block(Block { account, group, id, ..<_>::default() }));
        } else {
            forged.answers.push(forger.sign_answer(Answer::new(group, 9, Standing::Declined)));
        }
        world.tamper = Box::new(move |phone, mut notice| {
            if let (VICTIM, Some(notice::Kind::BlockList(list))) = (phone, &mut notice.kind) {
                list.merge(&forged);
            }
            vec![notice]
        });
        add_victim(&mut world, PEST, group);
        assert_eq!(world.view(PEST, group).member_count(), 2, "the relay has made it leave");
        assert_eq!(world.phones[VICTIM].heard(group), ["hello"], "it is a member unawares");
    }
}

#[test]
fn a_relay_that_names_a_blocked_person_as_the_adder_costs_no_group() {
    let (mut world, _) = scene(1);
    block(&mut world, VICTIM, "stranger0");
    world.settle();
    let pest = world.id(PEST);
    world.tamper = Box::new(move |_, mut notice| {
        if let Some(notice::Kind::Seat(seat)) = &mut notice.kind {
            (seat.adder, seat.account, seat.is_origin) = (pest, account("stranger0"), true);
        }
        vec![notice]
    });
    let group = create(&mut world, FRIEND, Policy::open());
    add_victim(&mut world, FRIEND, group);
    assert_eq!(world.phones[VICTIM].heard(group), ["hello"]);
}

#[test]
fn a_stolen_phones_block_leaves_no_group_once_that_phone_is_revoked() {
    let (mut world, _) = scene(0);
    let stolen = world.enrol_sibling(VICTIM);
    block(&mut world, stolen, "p0");
    world.settle();
    world.go_offline(stolen);
    let id = world.id(stolen);
    world.phones[VICTIM].device.revoke(id, world.now_ms);
    world.settle();
    let group = create(&mut world, FRIEND, Policy::open());
    add_victim(&mut world, FRIEND, group);
    reconnect(&mut world);
    assert_eq!(world.view(FRIEND, group).member_count(), 2, "the thief has made it leave");
    assert_eq!(world.phones[VICTIM].heard(group), ["hello"]);
}

/// Bug FC3.
#[test]
fn a_revoked_phones_decline_turns_a_stranger_away_and_lets_a_contact_add_her() {
    let (mut world, _) = scene(1);
    let group = create(&mut world, PEST, Policy::open());
    world.grant(PEST, group, Intent::Add(vec![world.id(FRIEND)]));
    accept(&mut world, FRIEND, group);
    let old = world.enrol_sibling(VICTIM);
    world.grant(PEST, group, Intent::Add(vec![world.id(old)]));
    world.phones[old].device.decline(group, world.now_ms).unwrap();
    world.run(10_000);
    world.go_offline(old);
    let id = world.id(old);
    world.phones[VICTIM].device.revoke(id, world.now_ms);
    world.settle();

    add_victim(&mut world, PEST, group);
    assert_eq!(world.view(PEST, group).member_count(), 2, "it is a member unawares");
    add_victim(&mut world, FRIEND, group);
    assert_eq!(world.phones[VICTIM].heard(group), ["hello"]);
}

#[test]
fn an_acceptance_that_a_relay_forges_makes_no_contacts() {
    let (mut world, _) = scene(1);
    let group = create(&mut world, PEST, Policy::open());
    let forger = world.phones[PEST].device.identity();
    let forged = forger.sign_answer(Answer::new(group, 9, Standing::Accepted));
    world.tamper = Box::new(move |phone, mut notice| {
        if let (VICTIM, Some(notice::Kind::BlockList(list))) = (phone, &mut notice.kind) {
            list.answers.push(forged.clone());
        }
        vec![notice]
    });
    add_victim(&mut world, PEST, group);
    let view = world.view(VICTIM, group);
    assert!(view.request().is_none() && !view.is_accepted());
}

/// The thief's block is dated before the enrolment of the device that revokes his.
#[test]
fn a_backdated_block_leaves_no_group_once_its_signer_is_revoked() {
    let (mut world, _) = scene(0);
    let stolen = world.enrol_sibling(VICTIM);
    let entry = Block { account: account("p0"), id: Block::FIRST_ID + 1, ..Block::default() };
    let entry = world.phones[stolen].device.identity().sign_block(entry);
    world.intercept = Box::new(move |request| {
        if let Some(request::Kind::BlockList(list)) = &mut request.kind {
            list.entries.fill(entry.clone());
        }
        None
    });
    block(&mut world, stolen, "p0");
    world.run(1000);
    world.go_offline(stolen);
    let id = world.id(stolen);
    world.phones[VICTIM].device.revoke(id, world.now_ms);
    world.run(30_000);
    assert_eq!(world.phones[VICTIM].device.blocks()[0].id, Block::FIRST_ID + 1);
    let group = create(&mut world, FRIEND, Policy::open());
    add_victim(&mut world, FRIEND, group);
    assert_eq!(world.phones[VICTIM].heard(group), ["hello"]);
}
