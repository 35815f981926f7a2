//! A change of members in a quiet group waits for no Turn, and an addition for no Lookup.

use hawser_device::{Intent, Outcome};
use hawser_protocol::wire::{Notice, Subject, notice};

use crate::attestations::with_revived_phone;
use crate::roll::is_in;
use crate::world::World;

fn count(world: &World, phone: usize, subject: Subject) -> usize {
    world
        .requests
        .iter()
        .filter(|(from, it)| *from == phone && it.about().subject == subject)
        .count()
}

fn lose(world: &mut World, is_lost: fn(&notice::Kind) -> bool) {
    world.tamper =
        Box::new(
            move |_, it: Notice| {
                if it.kind.as_ref().is_some_and(is_lost) { Vec::new() } else { vec![it] }
            },
        );
}

#[test]
fn a_quiet_group_takes_an_addition_and_a_removal_with_no_turn_and_no_lookup() {
    let (mut world, group) = World::with_group(3);
    let new = world.enrol("new");
    world.tamper = Box::new(|_, notice| {
        assert!(!matches!(notice.kind, Some(notice::Kind::Turn(_))), "{notice:?}");
        vec![notice]
    });
    for intent in [Intent::Add(vec![world.id(new)]), Intent::Remove(vec![world.id(2)])] {
        world.run(5000);
        world.requests.clear();
        assert!(matches!(world.grant(0, group, intent), Outcome::Done { .. }));
        assert_eq!([Subject::Commit, Subject::Lookup].map(|it| count(&world, 0, it)), [1, 0]);
    }
    assert!(is_in(&world, new, group) && !is_in(&world, 2, group));
}

#[test]
fn those_who_lose_that_race_fall_back_to_their_asks_and_claim_nothing_twice() {
    let (mut world, group) = World::with_group(8);
    let guests = Vec::from_iter((0..8).map(|it| world.enrol(&format!("guest{it}"))));
    world.run(5000);
    world.requests.clear();
    let epoch = world.view(0, group).epoch().unwrap();
    for (phone, guest) in guests.iter().enumerate() {
        world.request_change(phone, group, Intent::Add(vec![world.id(*guest)]));
    }
    world.run(3000);
    assert!(guests.iter().all(|it| is_in(&world, *it, group)));
    assert!((0..8).all(|phone| count(&world, phone, Subject::Claim) == 1));
    assert!(world.view(0, group).epoch().unwrap() < epoch + 8, "none were folded");
    world.verify(group);
}

#[test]
fn an_adder_whose_claims_attestations_are_lost_makes_a_lookup() {
    let (mut world, group) = World::with_group(2);
    let new = world.enrol("new");
    world.settle();
    lose(&mut world, |it| matches!(it, notice::Kind::Found(_)));
    world.requests.clear();
    world.request_change(0, group, Intent::Add(vec![world.id(new)]));
    world.run(400);
    assert_eq!([Subject::Commit, Subject::Lookup].map(|it| count(&world, 0, it)), [0, 0]);
    lose(&mut world, |_| false);
    world.settle();
    assert!(is_in(&world, new, group));
}

/// Five of the nine nodes are the control.
#[test]
fn a_claim_that_only_a_minority_attests_adds_no_revoked_phone() {
    for captured in [4, 5] {
        let (mut world, group, stolen) = with_revived_phone();
        world.attesters.captured = captured;
        world.request_change(0, group, Intent::Add(vec![world.id(stolen)]));
        world.run(30_000);
        assert_eq!(is_in(&world, stolen, group), captured == 5);
    }
}
