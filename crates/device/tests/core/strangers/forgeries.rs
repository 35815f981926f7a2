//! No relay can make a device leave a group (bug K13).

use hawser_protocol::wire::{Answer, Block, BlockList, Policy, Standing, notice};

use super::blocking::{PEST, add_victim, block, create};
use super::{FRIEND, VICTIM, scene};
use crate::world::account;

#[test]
fn a_decline_that_a_relay_forges_leaves_no_group() {
    for is_entry in [true, false] {
        let (mut world, _) = scene(1);
        let group = create(&mut world, PEST, Policy::open());
        let (forger, mut forged) = (world.phones[PEST].device.identity(), BlockList::default());
        if is_entry {
            let (account, group, id) = (account("stranger0"), Some(group), Block::FIRST_ID);
            forged.entries.push(Block { account, group, id, ..<_>::default() });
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
