//! What an adder is told of a block, and what becomes of the rest of his addition.

use std::cell::Cell;
use std::rc::Rc;

use hawser_device::{Intent, Outcome, Status};
use hawser_protocol::wire::{Policy, Reason, Subject, notice};

use super::blocking::{PEST, block, create};
use super::{FRIEND, VICTIM, scene};
use crate::roll::{awaited, invite, lose};
use crate::world::World;

const TOLD: &str = "\"p1\": this person has blocked you from adding them";

fn people(names: &[&str]) -> Intent {
    Intent::AddPeople(names.iter().map(|it| (*it).into()).collect())
}

fn assert_only_victim_failed(outcome: &Outcome) {
    let Outcome::Partial(denial) = outcome else { panic!("{outcome:?}") };
    assert_eq!((denial.reason, &*denial.detail), (Reason::Blocked, TOLD));
}

#[test]
fn the_adder_is_told_once_for_all_her_devices_and_the_others_are_added() {
    let (mut world, _) = scene(1);
    world.enrol_sibling(VICTIM);
    block(&mut world, VICTIM, "stranger0");
    world.settle();
    let group = create(&mut world, PEST, Policy::open());
    assert_only_victim_failed(&world.grant(PEST, group, people(&["p0", "p1"])));
    assert_eq!(world.view(PEST, group).member_count(), 2);
}

/// The pest gets no turn until the block has been made.
#[test]
fn a_key_package_that_was_claimed_before_the_block_adds_nobody() {
    let (mut world, _) = scene(1);
    let group = create(&mut world, PEST, Policy::open());
    world.settle();
    world.lose_changes();
    let intent = world.request_change(PEST, group, people(&["p0", "p1"]));
    world.run(1000);
    block(&mut world, VICTIM, "stranger0");
    world.run(1000);
    world.intercept = Box::new(|_| None);
    let refusals = count_refusals(&mut world);
    world.settle();
    assert_eq!(refusals.get(), 1);
    assert_only_victim_failed(world.phones[PEST].outcome(group, intent).unwrap());
    assert!(world.phones[VICTIM].device.group(group).is_none());
}

/// Counts the commits that are refused from now on.
fn count_refusals(world: &mut World) -> Rc<Cell<usize>> {
    let count = Rc::new(Cell::new(0));
    let counter = Rc::clone(&count);
    world.tamper = Box::new(move |_, notice| {
        if let Some(notice::Kind::Refusal(it)) = &notice.kind {
            counter.update(|count| count + usize::from(it.subject() == Subject::Commit));
        }
        vec![notice]
    });
    count
}

/// The victim has blocked the pest, and is between phones. So are two people who have yet to enrol.
fn between_phones() -> World {
    let (mut world, _) = scene(1);
    block(&mut world, VICTIM, "stranger0");
    world.settle();
    lose(&mut world, VICTIM);
    for (person, serial) in [("p1", 1024), ("hire0", 0), ("hire1", 0)] {
        invite(&mut world, person, serial);
    }
    world
}

#[test]
fn a_blockers_reservation_is_refused_and_a_rosters_others_go_on() {
    let mut world = between_phones();
    let group = create(&mut world, PEST, Policy::open());
    let refusals = count_refusals(&mut world);
    assert_only_victim_failed(&world.grant(PEST, group, people(&["hire0", "hire1", "p0", "p1"])));
    assert_eq!(refusals.get(), 1);
    let mut awaited = awaited(&world, PEST, group);
    awaited.sort();
    assert_eq!(awaited, ["hire0", "hire1"]);
    assert_eq!(world.view(FRIEND, group).status(), Status::Member);
}

#[test]
fn a_refusal_that_names_nobody_ends_the_addition_all_the_same() {
    let mut world = between_phones();
    let group = create(&mut world, PEST, Policy::open());
    world.tamper = Box::new(|_, mut notice| {
        if let Some(notice::Kind::Refusal(refusal)) = &mut notice.kind {
            refusal.blockers.clear();
        }
        vec![notice]
    });
    let outcome = world.grant(PEST, group, people(&["p1"]));
    assert!(matches!(outcome, Outcome::Refused(it) if it.reason == Reason::Blocked));
    assert!(world.view(PEST, group).awaited().is_empty());
}
