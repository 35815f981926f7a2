//! Scenes with two edges in front of three relays.

use super::*;
use crate::world::Thread;

const PHONES: usize = 8;

/// A world in which phones are on both edges, and all in one group.
fn with_edges(seed: u64) -> (World, GroupId) {
    let mut world = started(Shape { edges: 2, ..shape(3, PHONES) }, seed);
    let group = found(&mut world, Who::Anyone, &[]);
    while (0..2).any(|edge| world.edge_phones(edge).is_empty()) || !is_on_edge(&world, 1) {
        assert!(world.elapsed() < ms(300_000), "the phones do not find the edges");
        (0..PHONES).for_each(|phone| world.break_links(phone, false));
        run_for(&mut world, 5000);
    }
    run_for(&mut world, 15_000);
    (world, group)
}

fn is_on_edge(world: &World, phone: usize) -> bool {
    (0..2).any(|edge| world.edge_phones(edge).contains(&phone))
}

#[test]
fn an_edge_that_loses_its_relay_keeps_its_devices_and_they_lose_nothing() {
    let faults: [fn(&mut World, usize); 5] = [
        |world, relay| world.stop(relay, End::Killed),
        |world, relay| world.stop(relay, End::PowerCut),
        |world, relay| world.freeze(relay, ms(60_000)),
        |world, relay| world.hang(relay, Thread::Node, ms(60_000)),
        |world, relay| (0..3).for_each(|it| world.hardware.cut(NodeId(it), NodeId(relay as u16))),
    ];
    for (seed, fault) in faults.into_iter().enumerate() {
        let (world, group) = &mut with_edges(seed as u64);
        let (relay, phones) = (world.edges[0].relay().unwrap(), world.edge_phones(0));
        // One that is waiting for an answer may find another way sooner.
        let sender = (0..PHONES).find(|it| !phones.contains(it)).unwrap();
        fault(world, relay);
        assert!(say(world, sender, *group, "during", 12_000), "fault {seed}");
        assert!(world.edges[0].relay().is_some_and(|it| it != relay), "fault {seed}");
        assert!(phones.iter().all(|it| world.edge_phones(0).contains(it)), "fault {seed}");
        assert!(phones.iter().all(|it| read(world, *it) == ["during"]), "fault {seed}");
        assert!(say(world, phones[0], *group, "after", 1000), "fault {seed}");
    }
}

#[test]
fn devices_leave_edges_that_are_killed_or_cut_off_and_lose_nothing() {
    let faults: [fn(&mut World, usize); 4] = [
        |world, edge| world.stop_edge(edge, End::Killed),
        |world, edge| world.stop_edge(edge, End::PowerCut),
        |world, edge| world.freeze_edge(edge, ms(600_000)),
        |world, edge| world.cut_off_edge(edge, ms(600_000)),
    ];
    for (seed, fault) in faults.into_iter().enumerate() {
        let (world, group) = &mut with_edges(seed as u64);
        (0..2).for_each(|edge| fault(world, edge));
        assert!(say(world, 1, *group, "during", 120_000), "fault {seed}");
        assert!((2..PHONES).all(|it| read(world, it) == ["during"]), "fault {seed}");
    }
}

#[test]
fn a_revocation_that_an_edge_missed_holds_when_it_is_back() {
    let (world, group) = &mut with_edges(0);
    let edge = (0..2).find(|edge| world.edge_phones(*edge).contains(&1)).unwrap();
    // Killing the relay loses what it had sent meanwhile.
    world.freeze_edge(edge, ms(20_000));
    let relay = world.edges[edge].relay().unwrap();
    world.stop(relay, End::PowerCut);
    let stolen = world.phones[1].device.id();
    world.with_device(0, |it, now_ms| it.device.revoke(stolen, now_ms));
    run_for(world, 15_000);
    let is_done = |(_, event): &(_, Event)| matches!(event, Event::Revoked { result: Ok(()), .. });
    assert!(world.phones[0].diary.events.iter().any(is_done));

    assert!(say(world, 0, *group, "private", 30_000));
    let is_rejection = |(_, event): &(_, Event)| matches!(event, Event::Rejected(_));
    assert!(world.phones[1].diary.events.iter().any(is_rejection));
    assert!(read(world, 1).is_empty() && (2..PHONES).all(|it| read(world, it) == ["private"]));
}
