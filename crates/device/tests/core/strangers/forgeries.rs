//! No relay can make a device leave a group (bug K13), and no edge can make it keep one.

use hawser_device::Intent;
use hawser_protocol::wire::{Answer, Block, BlockList, Policy, Seat, Standing, notice, request};

use super::blocking::{PEST, add_victim, block, create};
use super::{FRIEND, VICTIM, scene};
use crate::world::{World, account};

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

fn move_to_edge(world: &mut World) {
    world.refer_to_edge(VICTIM, 2);
    world.run(1000);
    assert!(world.phones[VICTIM].device.edge().is_some());
}

fn scene_with_edges() -> World {
    let mut world = World::new(1);
    world.federation.regions = ["east", "west", "south"].map(String::from).into();
    world.config.unaccepted = Some(super::QUOTA);
    let real = world.form_group(2, Policy::open());
    super::accept(&mut world, VICTIM, real);
    world.enrol("stranger0");
    world.settle();
    world
}

/// Bug ZB3.
#[test]
fn an_answer_that_an_edge_forges_leaves_a_request_one_on_every_device() {
    for standing in [Standing::Kept, Standing::Accepted] {
        let mut world = scene_with_edges();
        let tablet = world.enrol_sibling(VICTIM);
        let group = create(&mut world, PEST, Policy::open());
        add_victim(&mut world, PEST, group);
        move_to_edge(&mut world);
        let forger = world.phones[PEST].device.identity();
        let answers = vec![forger.sign_answer(Answer::new(group, 9, standing))];
        world.tell(VICTIM, BlockList { version: 99, answers, ..BlockList::default() });
        world.run(1000);
        world.crash(VICTIM);
        world.run(10_000);
        assert!([VICTIM, tablet].iter().all(|it| world.view(*it, group).request().is_some()));
    }
}

/// Bug ZB3.
#[test]
fn a_block_that_an_edge_forges_has_no_offer_kept() {
    let mut world = scene_with_edges();
    let (tablet, group) = (world.enrol_sibling(VICTIM), create(&mut world, PEST, Policy::open()));
    move_to_edge(&mut world);
    let (adder, friend) = (world.id(FRIEND), account("p0"));
    world.intercept =
        Box::new(|it| matches!(it.kind, Some(request::Kind::Enter(_))).then(Vec::new));
    let seat = Seat { group, record: 1, epoch: 9, adder, account: friend, ..<_>::default() };
    world.tell(VICTIM, seat.clone());
    let entries = vec![Block { account: friend, id: 1 << 40, ..<_>::default() }];
    world.tell(VICTIM, BlockList { version: 99, entries, ..BlockList::default() });
    world.tell(VICTIM, seat);
    world.run(500);
    world.intercept = Box::new(|_| None);
    world.crash(VICTIM);
    world.run(10_000);
    assert!(!world.phones[tablet].device.has_kept(group, 0));
}

#[test]
fn what_another_device_has_signed_that_it_keeps_is_believed_through_an_edge() {
    let mut world = scene_with_edges();
    let tablet = world.enrol_sibling(VICTIM);
    world.refer_to_edge(tablet, 2);
    world.run(1000);
    // He is a contact only on her first device, by a group that the tablet is not in.
    let group = create(&mut world, FRIEND, Policy::open());
    add_victim(&mut world, FRIEND, group);
    assert!(world.phones[tablet].device.edge().is_some());
    let view = world.view(tablet, group);
    assert!(view.request().is_none() && !view.is_accepted());
}

/// Bug ZB3.
#[test]
fn an_offer_that_an_edge_forges_is_not_kept_when_she_blocks_the_contact_that_it_names() {
    let mut world = scene_with_edges();
    let (tablet, group) = (world.enrol_sibling(VICTIM), create(&mut world, PEST, Policy::open()));
    move_to_edge(&mut world);
    let (adder, friend) = (world.id(FRIEND), account("p0"));
    world.intercept =
        Box::new(|it| matches!(it.kind, Some(request::Kind::Enter(_))).then(Vec::new));
    let seat = Seat { group, record: 1, epoch: 9, adder, account: friend, ..<_>::default() };
    world.tell(VICTIM, seat);
    world.run(500);
    assert!(world.view(VICTIM, group).request().is_none(), "the control");
    block(&mut world, VICTIM, "p0");
    world.run(500);
    world.intercept = Box::new(|_| None);
    world.crash(VICTIM);
    world.run(10_000);
    assert!([VICTIM, tablet].iter().all(|it| !world.phones[*it].device.has_kept(group, 0)));
}

/// Bug ZB3. The later offer would otherwise be what the group is judged by.
#[test]
fn an_edge_that_names_a_contact_and_forges_a_later_offer_leaves_a_request_one() {
    let mut world = scene_with_edges();
    let group = create(&mut world, PEST, Policy::open());
    move_to_edge(&mut world);
    let (adder, friend) = (world.id(FRIEND), account("p0"));
    world.tamper = Box::new(move |phone, mut notice| {
        let (VICTIM, Some(notice::Kind::Seat(seat))) = (phone, &mut notice.kind) else {
            return vec![notice];
        };
        (seat.adder, seat.account) = (adder, friend);
        let later = Seat { record: seat.record + 1000, epoch: seat.epoch + 1000, ..seat.clone() };
        vec![notice, later.into()]
    });
    world.grant(PEST, group, Intent::Add(vec![world.id(VICTIM)]));
    world.run(10_000);
    assert!(world.view(VICTIM, group).request().is_some());
}

/// Bug ZB3. She accepted her first place, and her tablet is seated in the second by a later commit.
#[test]
fn an_edge_that_dates_a_seat_back_leaves_a_request_one() {
    let mut world = scene_with_edges();
    let group = create(&mut world, PEST, Policy::open());
    add_victim(&mut world, PEST, group);
    super::accept(&mut world, VICTIM, group);
    world.grant(PEST, group, Intent::Remove(vec![world.id(VICTIM)]));
    world.settle();
    let tablet = world.enrol_sibling(VICTIM);
    world.go_offline(VICTIM);
    world.refer_to_edge(tablet, 2);
    world.run(1000);
    assert!(world.phones[tablet].device.edge().is_some());
    world.tamper = Box::new(|_, mut notice| {
        if let Some(notice::Kind::Seat(seat)) = &mut notice.kind {
            seat.since = Some(0);
        }
        vec![notice]
    });
    for phone in [VICTIM, tablet] {
        world.request_change(PEST, group, Intent::Add(vec![world.id(phone)]));
        world.run(10_000);
    }
    assert!(world.view(tablet, group).request().is_some());
}

/// What is left of bug ZB3.
#[test]
#[should_panic(expected = "the edge has passed it off as a contact's")]
fn an_edge_that_names_a_contact_in_the_group_as_the_asker_leaves_a_request_one() {
    let mut world = scene_with_edges();
    let group = create(&mut world, PEST, Policy::open());
    world.grant(PEST, group, Intent::Add(vec![world.id(FRIEND)]));
    move_to_edge(&mut world);
    let friend = world.id(FRIEND);
    world.tamper = Box::new(move |phone, mut notice| {
        if let (VICTIM, Some(notice::Kind::Entry(entry))) = (phone, &mut notice.kind) {
            entry.adder = friend;
        }
        vec![notice]
    });
    add_victim(&mut world, PEST, group);
    let is_request = world.view(VICTIM, group).request().is_some();
    assert!(is_request, "the edge has passed it off as a contact's");
}
