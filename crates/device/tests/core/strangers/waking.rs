//! A device is woken for its ordinary groups, and for a seat that it has yet to enter.

use std::cell::RefCell;
use std::rc::Rc;

use hawser_device::{Intent, Quota};
use hawser_protocol::GroupId;
use hawser_protocol::wire::{Payload, Policy, notice, request};
use hawser_sequencer::PushOutcome::Accepted;

use super::blocking::{PEST, add_victim, block, create, friends_tablet};
use super::{FRIEND, VICTIM, accept, add_to_new, decline, scene};
use crate::offers::invite_foreman;
use crate::push::{pushes, say, subscribe};
use crate::recovery::numbered;
use crate::world::World;

fn sleep(world: &mut World, phone: usize) {
    subscribe(world, phone, "first");
    world.go_offline(phone);
}

fn wakes(world: &mut World, sender: usize, group: GroupId) -> bool {
    say(world, sender, group, Payload::text("shift at six"));
    !pushes(world, 60_000, Accepted).is_empty()
}

/// Bug F1.
#[test]
fn a_contacts_group_wakes_a_device_and_so_does_one_that_a_new_phone_took_over() {
    let (mut world, real) = scene(0);
    let group = add_to_new(&mut world, FRIEND, 1)[0];
    sleep(&mut world, VICTIM);
    assert!(wakes(&mut world, FRIEND, group));

    let code = numbered(&mut world, "p1", 1024, true);
    let new = world.unbox(code);
    world.go_online(new);
    world.run(120_000);
    sleep(&mut world, new);
    assert!(wakes(&mut world, FRIEND, real));
}

/// Bug U6.
#[test]
fn a_request_wakes_a_device_once_another_has_accepted_it_unless_it_is_muted() {
    for is_muted in [false, true] {
        let (mut world, _) = scene(1);
        let tablet = world.enrol_sibling(VICTIM);
        let group = create(&mut world, PEST, Policy::open());
        add_victim(&mut world, PEST, group);
        world.phones[tablet].device.set_push_muted(group, is_muted, world.now_ms);
        sleep(&mut world, tablet);
        assert!(!wakes(&mut world, PEST, group));
        accept(&mut world, VICTIM, group);
        assert_eq!(wakes(&mut world, PEST, group), !is_muted);
    }
}

/// Bug Y6.
#[test]
fn a_blocked_person_wakes_nobody_through_a_group_that_was_left() {
    let (mut world, real) = scene(0);
    world.grant(VICTIM, real, Intent::Leave);
    block(&mut world, VICTIM, "p0");
    sleep(&mut world, VICTIM);
    add_victim(&mut world, FRIEND, real);
    assert!(!wakes(&mut world, FRIEND, real));
}

/// Bug Y7.
#[test]
fn a_group_that_was_declined_wakes_a_device_whoever_adds_it_again() {
    for adder in [FRIEND, PEST] {
        let (mut world, _) = scene(1);
        let group = create(&mut world, PEST, Policy::open());
        world.grant(PEST, group, Intent::Add(vec![world.id(FRIEND)]));
        accept(&mut world, FRIEND, group);
        add_victim(&mut world, PEST, group);
        decline(&mut world, group);
        world.run(10_000);
        sleep(&mut world, VICTIM);
        add_victim(&mut world, adder, group);
        assert!(wakes(&mut world, adder, group));
    }
}

/// Bugs CD4 and VE5.
#[test]
fn a_group_whose_admins_are_blocked_wakes_a_device_whoever_else_adds_it() {
    for adder in [FRIEND, 3] {
        let (mut world, _) = scene(2);
        let admins = vec![crate::world::account("stranger0")];
        let group = create(&mut world, PEST, Policy { admins, ..Policy::open() });
        world.grant(PEST, group, Intent::Add(vec![world.id(adder)]));
        accept(&mut world, adder, group);
        block(&mut world, VICTIM, "stranger0");
        world.run(10_000);
        sleep(&mut world, VICTIM);
        add_victim(&mut world, adder, group);
        assert!(wakes(&mut world, adder, group));
    }
}

fn block_and_sleep(world: &mut World) {
    block(world, VICTIM, "stranger0");
    world.run(10_000);
    sleep(world, VICTIM);
}

/// Bug VE6.
#[test]
fn a_contact_wakes_a_device_from_one_that_shares_no_group() {
    let (mut world, real) = scene(1);
    let (tablet, group) = friends_tablet(&mut world, real);
    block_and_sleep(&mut world);
    add_victim(&mut world, tablet, group);
    assert!(wakes(&mut world, tablet, group));
}

/// Bug VE5.
#[test]
fn a_request_wakes_a_device_although_a_blocked_person_has_since_become_its_admin() {
    let (mut world, _) = scene(2);
    let group = create(&mut world, 3, Policy::default());
    world.grant(3, group, Intent::Add(vec![world.id(PEST)]));
    block_and_sleep(&mut world);
    world.grant(3, group, Intent::Add(vec![world.id(VICTIM)]));
    world.grant(3, group, Intent::Leave);
    assert_eq!(world.view(PEST, group).admins(), ["stranger0"]);
    assert!(wakes(&mut world, PEST, group));
}

/// Bug VE5.
#[test]
fn an_inviters_addition_wakes_a_device_although_the_admin_is_blocked() {
    let mut world = World::new(1);
    world.config.unaccepted = Some(Quota::default());
    let (clerk, foreman) = (0, invite_foreman(&mut world));
    assert_eq!((foreman, world.enrol("stranger0")), (VICTIM, PEST));
    world.settle();
    let group = create(&mut world, PEST, Policy::default());
    world.grant(PEST, group, Intent::Add(vec![world.id(clerk)]));
    block_and_sleep(&mut world);
    world.grant(clerk, group, Intent::Add(vec![world.id(foreman)]));
    assert!(wakes(&mut world, clerk, group));
}

/// Bug Y11.
#[test]
fn a_report_that_was_held_up_does_not_undo_a_later_one() {
    let (mut world, real) = scene(0);
    let old = Rc::new(RefCell::new(None));
    let first = Rc::clone(&old);
    world.intercept = Box::new(move |it| {
        if let Some(request::Kind::PushReport(report)) = &mut it.kind {
            let first = first.borrow_mut().get_or_insert_with(|| report.clone()).clone();
            // It comes last, in place of the report that a device makes as it goes offline.
            if !report.awake {
                *report = first;
            }
        }
        None
    });
    world.phones[VICTIM].device.set_push_muted(real, true, world.now_ms);
    subscribe(&mut world, VICTIM, "first");
    world.phones[VICTIM].device.set_push_muted(real, false, world.now_ms);
    world.settle();
    world.go_offline(VICTIM);
    assert!(old.borrow().is_some() && wakes(&mut world, FRIEND, real));
}

/// Bug Y11, when the later report went to an earlier leader.
#[test]
fn a_report_that_was_held_up_does_not_undo_a_later_one_across_a_failover() {
    let (mut world, real) = scene(0);
    let mut first = None;
    world.intercept = Box::new(move |it| {
        if let Some(request::Kind::PushReport(report)) = &mut it.kind {
            let first = first.get_or_insert_with(|| report.clone()).clone();
            if !report.awake {
                *report = first;
            }
        }
        None
    });
    world.phones[VICTIM].device.set_push_muted(real, true, world.now_ms);
    subscribe(&mut world, VICTIM, "first");
    world.phones[VICTIM].device.set_push_muted(real, false, world.now_ms);
    world.settle();
    world.relay.fail_over();
    world.go_offline(VICTIM);
    assert!(wakes(&mut world, FRIEND, real));
}

/// Bug VC1.
#[test]
fn a_blocked_person_wakes_no_device_that_has_left_a_group_which_another_keeps() {
    let (mut world, real) = scene(0);
    let laptop = world.enrol_sibling(VICTIM);
    world.settle();
    world.grant(FRIEND, real, Intent::Add(vec![world.id(laptop)]));
    world.grant(VICTIM, real, Intent::Leave);
    block(&mut world, VICTIM, "p0");
    sleep(&mut world, VICTIM);
    add_victim(&mut world, FRIEND, real);
    assert!(!wakes(&mut world, FRIEND, real));
}

#[test]
fn a_device_that_is_behind_the_logs_time_can_subscribe_after_a_failover() {
    let (mut world, real) = scene(0);
    world.tamper = Box::new(|_, mut it| {
        if let Some(notice::Kind::Ready(ready)) = &mut it.kind {
            ready.time_ms -= 3_600_000;
        }
        vec![it]
    });
    super::reconnect(&mut world);
    world.relay.fail_over();
    let began_ms = world.now_ms;
    subscribe(&mut world, VICTIM, "first");
    assert!(world.now_ms - began_ms < 10_000);
    world.go_offline(VICTIM);
    assert!(wakes(&mut world, FRIEND, real));
}
