//! After a cold start a conversation begins under a new generation, and an offline start moves there.

use std::collections::BTreeSet;

use hawser_protocol::wire::{Reason, Refusal, Text, notice, request::Kind};

use super::*;
use crate::files::Depot;

fn start_cold(world: &mut World) {
    world.relay.host.mark += 1;
    world.relay.fail_over();
    world.run(1000);
}

/// Has every Create look like one of release 0.2.0.
fn as_old_release(world: &mut World) {
    world.intercept = Box::new(|request| {
        if let Some(Kind::Create(create)) = &mut request.kind {
            create.may_move = false;
        }
        None
    });
}

#[test]
fn a_conversation_that_is_open_stays_and_the_next_begins_under_a_new_generation() {
    let mut world = scene(1);
    let first = say(&mut world, ANA, "bo", "one");
    start_cold(&mut world);
    assert_eq!(say(&mut world, BO, "ana", "two"), first);
    world.grant(BO, first, Intent::Leave);
    let second = say(&mut world, BO, "ana", "three");
    assert!(second.generation() > 256);
    assert_eq!(world.phones[ANA].heard(second), ["three"]);
}

#[test]
fn no_two_restores_of_one_image_offer_the_same_generation_under_the_same_clocks() {
    let mut world = scene(1);
    start_cold(&mut world);
    let image = world.relay.host.sequencer.snapshot(0).encode();
    let mut offered = BTreeSet::from([0, look_up(&mut world, ANA, "bo").direct_generation]);
    for mark in 2..10 {
        world.relay.host.mark = mark;
        world.relay.host.take_over(&image);
        assert!(offered.insert(look_up(&mut world, ANA, "bo").direct_generation));
    }
}

#[test]
fn what_was_queued_offline_moves_with_its_ids_and_its_file_through_a_crash_at_any_time() {
    for crash_ms in (0..300).step_by(10) {
        let mut world = scene(1);
        let mut depot = Depot::keeping_until(u64::MAX);
        world.intercept = Box::new(move |it| Some(vec![depot.answer(it)?]));
        start_cold(&mut world);
        world.go_offline(ANA);
        let guessed = guess(&mut world, ANA, "bo");
        world.phones[ANA]
            .device
            .send_file(guessed, Text::default(), &[7; 99], world.now_ms)
            .unwrap();
        let last = world.send(ANA, guessed, "one");
        world.go_online(ANA);
        world.run(crash_ms);
        world.crash(ANA);
        world.settle();
        world.crash(ANA);
        world.send(ANA, guessed, "two");
        world.settle();
        let id = world.phones[ANA].device.moved_to(guessed);
        assert_ne!(id, guessed);
        assert_eq!(Vec::from_iter(world.phones[ANA].device.groups().map(|it| it.id())), [id]);
        assert_eq!(world.phones[BO].heard(id)[1..], ["one", "two"]);
        let is_saved = |it: &GroupEvent| matches!(it, GroupEvent::Saved { id, .. } if *id == last);
        assert!(world.phones[ANA].events(id).any(is_saved));
    }
}

#[test]
fn two_people_who_start_at_once_get_one_conversation_though_one_was_offline() {
    for lead_ms in [0, 20, 60, 100, 200, 15_000] {
        let mut world = scene(lead_ms);
        start_cold(&mut world);
        world.go_offline(BO);
        let guessed = guess(&mut world, BO, "ana");
        world.send(BO, guessed, "from bo");
        let id = open(&mut world, ANA, "bo");
        world.send(ANA, id, "from ana");
        world.run(lead_ms);
        world.go_online(BO);
        world.run(30_000);
        assert_eq!([ANA, BO].map(|it| open_ones(&world, it)), [[(id, "bo")], [(id, "ana")]]);
        assert_eq!([ANA, BO].map(|it| world.phones[it].heard(id)), [["from bo"], ["from ana"]]);
        assert!(world.view(BO, id).is_accepted());
    }
}

#[test]
fn a_device_that_cannot_move_its_queue_is_not_refused_after_a_power_cut() {
    let mut world = scene(1);
    start_cold(&mut world);
    as_old_release(&mut world);
    let id = guess(&mut world, ANA, "bo");
    world.send(ANA, id, "one");
    world.settle();
    assert_eq!((id.generation(), world.phones[BO].heard(id)), (0, vec!["one".into()]));
}

#[test]
fn a_relay_cannot_keep_a_queue_moving_for_ever() {
    let mut world = scene(1);
    start_cold(&mut world);
    world.tamper = Box::new(|_, mut notice| {
        if let Some(notice::Kind::Refusal(it)) = &mut notice.kind {
            it.direct_generation = it.direct_generation.map(|_| it.group.generation() + 1);
        }
        vec![notice]
    });
    let guessed = guess(&mut world, ANA, "bo");
    world.send(ANA, guessed, "one");
    world.settle();
    assert_eq!(failures(&world, ANA, world.phones[ANA].device.moved_to(guessed)), 1);
}

/// Bo begins a conversation under an id that Ana holds frozen, and she then connects.
fn an_id_is_used_again() -> World {
    let mut world = scene(1);
    let (image, history) =
        (world.relay.host.sequencer.snapshot(0).encode(), world.relay.host.history.clone());
    world.go_offline(BO);
    let id = say(&mut world, ANA, "bo", "lost");
    world.go_offline(ANA);
    world.relay.host.history = history;
    world.relay.host.take_over(&image);
    start_cold(&mut world);
    as_old_release(&mut world);
    world.go_online(BO);
    assert_eq!(guess(&mut world, BO, "ana"), id);
    world.send(BO, id, "unreadable");
    world.settle();

    // The relay in memory does not judge stamps.
    world.tamper = Box::new(move |phone, notice| match &notice.kind {
        Some(notice::Kind::Head(it)) if phone == ANA && it.group == id => {
            let (subject, reason) = (Subject::Follow.into(), Reason::RolledBack.into());
            vec![Refusal { subject, reason, group: id, ..Refusal::default() }.into()]
        }
        Some(notice::Kind::Record(it)) if phone == ANA && it.group == id => Vec::new(),
        _ => vec![notice],
    });
    world.go_online(ANA);
    world.run(10_000);
    world
}

/// Open bug RR4. The relays had confirmed it.
#[test]
#[should_panic(expected = "she never reads it")]
fn what_is_written_under_an_id_that_the_other_person_holds_frozen_is_read() {
    let world = an_id_is_used_again();
    let ana = &world.phones[ANA];
    let mut heard = ana.device.groups().flat_map(|it| ana.heard(it.id()));
    assert!(heard.any(|it| it == "unreadable"), "she never reads it");
}

#[test]
fn a_device_that_holds_an_id_frozen_ends_what_the_other_person_begins_under_it() {
    let mut world = an_id_is_used_again();
    assert!(open_ones(&world, BO).is_empty());
    let next = say(&mut world, BO, "ana", "again");
    assert_eq!(open_ones(&world, ANA), [(next, "bo")]);
    assert_eq!(world.phones[ANA].heard(next), ["again"]);
}
