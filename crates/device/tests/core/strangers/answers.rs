//! A person's devices agree on what she has blocked and kept.

use std::cell::Cell;
use std::rc::Rc;

use hawser_device::{Intent, Status};
use hawser_protocol::wire::{Block, BlockList, Policy, Subject, notice, request};

use super::blocking::{PEST, add_victim, block, create};
use super::{FRIEND, QUOTA, VICTIM, accept, add_to_new, decline, is_paused, scene};
use crate::recovery::numbered;
use crate::world::{World, account};

fn unblock(world: &mut World, phone: usize, person: &str) {
    world.phones[phone].device.unblock(account(person), world.now_ms).unwrap();
    world.run(10_000);
}

fn blocked(world: &World, phone: usize) -> Vec<&str> {
    let mut handles =
        Vec::from_iter(world.phones[phone].device.blocks().iter().map(|it| &*it.handle));
    handles.sort_unstable();
    handles
}

/// Bugs J4, U3, B6 and F5.
#[test]
fn a_queued_unblock_does_not_lift_a_later_block() {
    let (mut world, _) = scene(0);
    let laptop = world.enrol_sibling(VICTIM);
    block(&mut world, VICTIM, "a");
    world.settle();
    world.go_offline(laptop);
    unblock(&mut world, laptop, "a");
    unblock(&mut world, VICTIM, "a");
    block(&mut world, VICTIM, "a");
    world.run(10_000);
    world.go_online(laptop);
    world.settle();
    assert_eq!([VICTIM, laptop].map(|it| blocked(&world, it)), [["a"]; 2]);
    let told =
        [VICTIM, laptop, laptop].map(|it| world.phones[it].device.take_still_blocked().len());
    assert_eq!(told, [0, 1, 0]);
}

/// Bug B2. The phone is told of a list that the relays never saved, as if they had since lost it.
#[test]
fn blocks_that_the_relays_have_lost_are_merged_with_later_ones() {
    let (mut world, _) = scene(0);
    let tablet = world.enrol_sibling(VICTIM);
    world.settle();
    let mut lost = BlockList { version: world.now_ms + 1_000_000, ..BlockList::default() };
    world.intercept = Box::new(move |request| {
        let Some(request::Kind::BlockList(news)) = &request.kind else { return None };
        lost.merge(news);
        Some(vec![lost.clone().into()])
    });
    block(&mut world, VICTIM, "lost");
    world.settle();
    world.go_offline(VICTIM);
    world.intercept = Box::new(|_| None);
    block(&mut world, tablet, "later");
    world.run(10_000);
    world.go_online(VICTIM);
    world.settle();
    assert_eq!([VICTIM, tablet].map(|it| blocked(&world, it)), [["later", "lost"]; 2]);
}

#[test]
fn a_device_that_misses_a_change_asks_for_the_whole_list() {
    let (mut world, _) = scene(1);
    let tablet = world.enrol_sibling(VICTIM);
    let group = create(&mut world, PEST, Policy::open());
    add_victim(&mut world, PEST, group);
    world.tamper = Box::new(move |phone, notice| match notice.kind {
        Some(notice::Kind::BlockList(_)) if phone == tablet => Vec::new(),
        _ => vec![notice],
    });
    accept(&mut world, VICTIM, group);
    world.tamper = Box::new(|_, notice| vec![notice]);
    block(&mut world, VICTIM, "stranger0");
    world.run(10_000);
    assert_eq!(blocked(&world, tablet), ["stranger0"]);
    assert_eq!(world.view(tablet, group).status(), Status::Member);
}

/// Bug G21.
#[test]
fn a_blocked_person_cannot_undo_a_leave_that_the_device_has_yet_to_read() {
    let (mut world, real) = scene(0);
    world.go_offline(FRIEND);
    world.request_change(VICTIM, real, Intent::Leave);
    block(&mut world, VICTIM, "p0");
    world.run(10_000);
    world.go_offline(VICTIM);
    world.go_online(FRIEND);
    world.run(10_000);
    add_victim(&mut world, FRIEND, real);
    world.go_online(VICTIM);
    world.run(10_000);
    assert!(world.phones[VICTIM].heard(real).is_empty());
    assert_eq!(world.view(FRIEND, real).member_count(), 1);
}

/// Bug WP3.
#[test]
fn requests_stay_requests_on_a_new_phone() {
    for is_blocked in [false, true] {
        let (mut world, real) = scene(1);
        let groups = add_to_new(&mut world, PEST, QUOTA.requests.each + 1);
        [VICTIM, PEST].into_iter().for_each(|it| world.go_offline(it));
        let code = numbered(&mut world, "p1", 1024, true);
        let new = world.unbox(code);
        world.go_online(new);
        world.run(10_000);
        if is_blocked {
            block(&mut world, new, "stranger0");
        }
        world.go_online(PEST);
        world.run(120_000);
        assert_eq!(world.view(new, real).request(), None);
        assert!(groups.iter().all(|it| world.view(new, *it).request().is_some()));
    }
}

/// Bug J6.
#[test]
fn accepting_a_paused_request_lifts_its_pause_on_another_device() {
    let (mut world, _) = scene(1);
    let tablet = world.enrol_sibling(VICTIM);
    let groups = [(); 3].map(|()| {
        let group = create(&mut world, PEST, Policy::open());
        add_victim(&mut world, PEST, group);
        group
    });
    assert!(is_paused(&world, groups[2]) && world.phones[tablet].heard(groups[2]).is_empty());
    accept(&mut world, VICTIM, groups[2]);
    assert_eq!(world.phones[tablet].heard(groups[2]), ["hello"]);
}

/// Bug F23.
#[test]
fn who_is_a_contact_is_judged_once_the_accepted_groups_have_been_read() {
    let (mut world, real) = scene(1);
    world.go_offline(VICTIM);
    world.grant(FRIEND, real, Intent::Add(vec![world.id(PEST)]));
    world.grant(FRIEND, real, Intent::Leave);
    let [by_newcomer, by_leaver] = [PEST, FRIEND].map(|it| add_to_new(&mut world, it, 1)[0]);
    let is_late = Rc::new(Cell::new(true));
    let late = Rc::clone(&is_late);
    world.tamper = Box::new(move |_, notice| match &notice.kind {
        Some(notice::Kind::Record(it)) if it.group == real && late.get() => Vec::new(),
        _ => vec![notice],
    });
    world.go_online(VICTIM);
    world.run(500);
    is_late.set(false);
    world.send(PEST, real, "this shows what is missing");
    world.run(60_000);
    assert!(world.view(VICTIM, real).member(world.id(PEST)).is_some());
    let is_request = |group| world.view(VICTIM, group).request().is_some();
    assert_eq!([by_newcomer, by_leaver].map(is_request), [false, true]);
}

/// Bug J5.
#[test]
fn a_decline_does_not_discard_a_contacts_addition_that_has_ended() {
    let (mut world, _) = scene(1);
    let group = create(&mut world, PEST, Policy::open());
    world.grant(PEST, group, Intent::Add(vec![world.id(FRIEND)]));
    accept(&mut world, FRIEND, group);
    add_victim(&mut world, PEST, group);
    decline(&mut world, group);
    world.run(10_000);
    world.go_offline(VICTIM);
    add_victim(&mut world, FRIEND, group);
    world.grant(FRIEND, group, Intent::RemovePeople(vec!["p1".into()]));
    world.go_online(VICTIM);
    world.run(10_000);
    assert_eq!(world.phones[VICTIM].heard(group).len(), 2);
}

/// Bug N490, with a place that is vacant for a while, and one that she had chosen to keep.
#[test]
fn a_place_is_judged_by_who_began_it_through_a_vacancy_and_two_replacements() {
    let (mut world, _) = scene(2);
    let [kept, unseen] = [(); 2].map(|()| {
        let group = create(&mut world, 3, Policy::open());
        world.grant(3, group, Intent::Add(vec![world.id(PEST)]));
        group
    });
    add_victim(&mut world, PEST, kept);
    accept(&mut world, VICTIM, kept);
    let tablet = world.enrol_sibling(VICTIM);
    world.go_offline(VICTIM);
    world.grant(PEST, unseen, Intent::Add(vec![world.id(VICTIM)]));
    block(&mut world, tablet, "stranger0");
    world.settle();
    world.go_offline(tablet);
    world.go_offline(PEST);
    for serial in [1024, 2048] {
        let code = numbered(&mut world, "p1", serial, true);
        let new = world.unbox(code);
        world.intercept = Box::new(|it| (it.about().subject == Subject::Stock).then(Vec::new));
        world.go_online(new);
        world.run(20_000);
        assert_eq!(world.view(3, unseen).member_count(), 2);
        world.intercept = Box::new(|_| None);
        world.relay.fail_over();
        world.run(120_000);
        assert_eq!([kept, unseen].map(|it| world.view(3, it).member_count()), [3, 3]);
        assert_eq!([kept, unseen].map(|it| world.view(new, it).request().is_some()), [false, true]);
    }
}

/// Bug K13.
#[test]
fn a_block_that_a_relay_forges_leaves_no_group() {
    let (mut world, _) = scene(1);
    let forged = Block { account: account("stranger0"), id: Block::FIRST_ID, ..Block::default() };
    world.tamper = Box::new(move |phone, mut notice| {
        if let (VICTIM, Some(notice::Kind::BlockList(list))) = (phone, &mut notice.kind) {
            list.entries.push(forged.clone());
        }
        vec![notice]
    });
    let group = create(&mut world, PEST, Policy::open());
    add_victim(&mut world, PEST, group);
    assert_eq!(world.view(PEST, group).member_count(), 2, "the relay has made it leave");
}

/// Bug VC7. The laptop may not even be in the group that makes him a contact.
#[test]
fn no_device_leaves_a_group_that_a_contact_of_another_device_adds_it_to() {
    for (is_declined, is_shared) in [(true, true), (false, true), (true, false), (false, false)] {
        let (mut world, _) = scene(1);
        let laptop = world.enrol_sibling(VICTIM);
        world.settle();
        if is_shared {
            let friends = create(&mut world, FRIEND, Policy::open());
            add_victim(&mut world, FRIEND, friends);
            accept(&mut world, VICTIM, friends);
            assert!(world.view(laptop, friends).is_accepted());
        }
        let policy = Policy { admins: vec![account("stranger0")], ..Policy::open() };
        let group = create(&mut world, PEST, policy);
        world.grant(PEST, group, Intent::Add(vec![world.id(FRIEND)]));
        accept(&mut world, FRIEND, group);
        if is_declined {
            world.grant(PEST, group, Intent::AddPeople(vec!["p1".into()]));
            decline(&mut world, group);
        } else {
            block(&mut world, VICTIM, "stranger0");
        }
        world.run(10_000);
        world.go_offline(VICTIM);
        add_victim(&mut world, FRIEND, group);
        world.go_online(VICTIM);
        world.run(10_000);
        for phone in [VICTIM, laptop] {
            assert_eq!(world.phones[phone].heard(group), ["hello"], "{is_declined} {is_shared}");
        }
    }
}

/// Bug VC1.
#[test]
fn a_blocked_person_cannot_undo_a_leave_although_another_device_holds_the_place() {
    for is_declined in [false, true] {
        let (mut world, real) = scene(1);
        let laptop = world.enrol_sibling(VICTIM);
        world.settle();
        world.grant(FRIEND, real, Intent::Add(vec![world.id(laptop), world.id(PEST)]));
        accept(&mut world, PEST, real);
        block(&mut world, VICTIM, "p0");
        if is_declined {
            decline(&mut world, real);
        } else {
            world.request_change(VICTIM, real, Intent::Leave);
        }
        for _ in 0..2 {
            world.run(10_000);
            world.crash(VICTIM);
            world.go_online(VICTIM);
            add_victim(&mut world, FRIEND, real);
            assert!(world.view(FRIEND, real).member(world.id(VICTIM)).is_none());
        }
        add_victim(&mut world, PEST, real);
        assert_eq!([VICTIM, laptop].map(|it| world.phones[it].heard(real).len()), [1, 3]);
    }
}

#[test]
fn sharing_a_group_with_another_device_does_not_accept_it() {
    let (mut world, real) = scene(0);
    let laptop = world.enrol_sibling(VICTIM);
    let implied = add_to_new(&mut world, FRIEND, 1)[0];
    for group in [real, implied] {
        world.grant(VICTIM, group, Intent::Add(vec![world.id(laptop)]));
    }
    for phone in [VICTIM, laptop] {
        assert_eq!([real, implied].map(|it| world.view(phone, it).is_accepted()), [true, false]);
        assert_eq!(world.view(phone, implied).request(), None);
    }
}
