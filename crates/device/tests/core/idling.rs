//! How often a device with nothing to do wakes its radio.

use std::cell::Cell;
use std::rc::Rc;

use hawser_protocol::wire::{Policy, notice, request};

use crate::push::subscribe;
use crate::world::{Health, World};

const HOUR_MS: u64 = 3_600_000;

/// One phone, whose relays close a connection that is idle for 180 s.
fn idle(has_push: bool, is_awake: bool) -> World {
    let mut world = World::new(1);
    world.tamper = Box::new(|_, mut notice| {
        if let Some(notice::Kind::Ready(ready)) = &mut notice.kind {
            ready.idle_s = 180;
        }
        vec![notice]
    });
    world.form_group(1, Policy::open());
    if has_push {
        subscribe(&mut world, 0, "idle");
    }
    set_awake(&mut world, is_awake);
    world
}

fn set_awake(world: &mut World, is_awake: bool) {
    world.phones[0].device.set_awake(is_awake, world.now_ms);
    world.run(0);
}

#[test]
fn only_a_device_that_a_push_would_wake_pings_less_than_every_twenty_seconds() {
    let pings = [(false, true), (false, false), (true, false)].map(|(has_push, is_awake)| {
        let mut world = idle(has_push, is_awake);
        world.run(HOUR_MS);
        let before = world.phones[0].pings;
        world.run(HOUR_MS);
        world.phones[0].pings - before
    });
    assert!(matches!(pings, [179..=180, 179..=180, 21..=22]), "{pings:?}");
}

#[test]
fn a_sleeping_device_keeps_within_the_timeout_of_a_nat() {
    let (mut world, is_forgotten) = (idle(true, false), Rc::new(Cell::new(false)));
    let drops = Rc::clone(&is_forgotten);
    world.intercept = Box::new(move |request| {
        drops.set(drops.get() && !matches!(request.kind, Some(request::Kind::Hello(_))));
        drops.get().then(Vec::new)
    });
    let (dials, mut silent_s) = (world.phones[0].dials, 0);
    for _ in 0..4 * HOUR_MS / 1000 {
        let sent = world.requests.len();
        world.run(1000);
        silent_s = if world.requests.len() == sent { silent_s + 1 } else { 0 };
        is_forgotten.set(is_forgotten.get() || silent_s >= 60);
    }
    // It settles on 45 s, and tries for more once an hour.
    let (pings, dials) = (world.phones[0].pings, world.phones[0].dials - dials);
    assert!((300..330).contains(&pings) && dials == 4, "{pings} pings and {dials} dials");
}

#[test]
fn on_waking_it_leaves_a_relay_that_died_while_it_slept() {
    for asleep_ms in [0, 30_000, 100_000] {
        let mut world = idle(true, false);
        world.run(HOUR_MS);
        let node = world.phones[0].device.relay().unwrap();
        world.set_health(node, Health::Silent);
        world.run(asleep_ms);
        set_awake(&mut world, true);
        world.run(2000);
        assert!(world.phones[0].device.relay().is_some_and(|other| other != node));
    }
}

#[test]
fn each_relay_is_told_once_that_nobody_is_watching_and_again_when_somebody_is() {
    let mut world = idle(false, false);
    world.run(60_000);
    world.go_offline(0);
    world.go_online(0);
    world.run(60_000);
    set_awake(&mut world, true);
    world.run(1000);
    let said = world.requests.iter().filter_map(|(_, it)| match &it.kind {
        Some(request::Kind::Credit(credit)) => Some(credit.is_unwatched),
        _ => None,
    });
    assert_eq!(Vec::from_iter(said.skip_while(|it| !it)), [true, true, false]);
}
