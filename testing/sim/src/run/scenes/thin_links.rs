//! Scenes in which the links between nodes are full.

use super::*;

/// Nine nodes' links carry 125 KB of log a second, and are offered four times that for 10 s.
/// Returns the steps in which some node was out of touch, and how many messages were saved.
fn surge(seed: u64) -> (u32, usize) {
    let mut world = started(Shape { page_cache_mib: 1, ..shape(9, 12) }, seed);
    let groups = Vec::from_iter((0..12).map(|phone| {
        let policy = open_policy(&world, phone);
        world.with_device(phone, |it, now_ms| it.device.create_group("", policy, now_ms)).unwrap()
    }));
    run_for(&mut world, 3000);
    for from in (0..9).map(NodeId) {
        world.hardware.narrow((0..9).map(|to| (from, NodeId(to))), 1_000_000);
    }
    let mut steps_out_of_touch = 0;
    for step in 0..1800 {
        for (phone, &group) in groups.iter().enumerate().filter(|_| step < 200) {
            let payload = Bytes::from(vec![0; 2000]);
            world.with_device(phone, |it, now_ms| it.device.send(group, payload, now_ms)).unwrap();
        }
        run_for(&mut world, 50);
        let is_in_touch = world.servers[..9].iter().all(|it| it.cluster().unwrap().serving());
        // The first of the surge is let in before anything can show that it is too much.
        steps_out_of_touch += u32::from(step >= 200 && !is_in_touch);
    }
    let saved =
        |phone| seen(&world, phone).filter(|it| matches!(it, GroupEvent::Saved { .. })).count();
    (steps_out_of_touch, (0..12).map(saved).sum())
}

#[test]
fn a_surge_on_thin_links_waits_on_the_phones_and_leaves_the_nodes_in_touch() {
    assert_eq!(surge(1), (0, 2400));
}

/// Each seed that `SURGE_SEEDS` adds costs a second or two.
#[test]
fn a_surge_on_thin_links_leaves_the_nodes_in_touch_whatever_the_seed() {
    let seeds: u64 = std::env::var("SURGE_SEEDS").map_or(64, |it| it.parse().unwrap());
    for first in (2..2 + seeds).step_by(8) {
        let runs = std::thread::scope(|scope| {
            let seeds: [u64; 8] = std::array::from_fn(|it| first + it as u64);
            seeds.map(|seed| scope.spawn(move || (seed, surge(seed)))).map(|it| it.join().unwrap())
        });
        for (seed, (steps_out_of_touch, saved)) in runs {
            assert_eq!(saved, 2400);
            assert_eq!(steps_out_of_touch, 0, "nodes were out of touch with seed {seed}");
        }
    }
}

/// Bug N131. Three of nine nodes miss a minute of a log that would take half of its leader's link.
#[test]
fn nodes_that_catch_up_on_thin_links_do_not_stop_the_others_writes() {
    let mut world = started(Shape { page_cache_mib: 1, ..shape(9, 12) }, 1);
    let groups = Vec::from_iter((0..12).map(|phone| {
        let policy = open_policy(&world, phone);
        world.with_device(phone, |it, now_ms| it.device.create_group("", policy, now_ms)).unwrap()
    }));
    run_for(&mut world, 3000);
    for from in (0..9).map(NodeId) {
        world.hardware.narrow((0..9).map(|to| (from, NodeId(to))), 500_000);
    }
    (6..9).for_each(|server| world.stop(server, End::PowerCut));
    run_for(&mut world, 10_000);
    let saved = |world: &World| {
        let events = (0..12).flat_map(|phone| seen(world, phone));
        events.filter(|it| matches!(it, GroupEvent::Saved { .. })).count()
    };
    // Sends 100 messages in 5 s, and returns how many were acknowledged meanwhile.
    let talk = |world: &mut World| {
        let before = saved(world);
        for (phone, &group) in groups.iter().enumerate().cycle().take(100) {
            let payload = Bytes::from(vec![0; 1500]);
            world.with_device(phone, |it, now_ms| it.device.send(group, payload, now_ms)).unwrap();
            run_for(world, 50);
        }
        saved(world) - before
    };
    let while_down = Vec::from_iter((0..12).map(|_| talk(&mut world)));
    assert!(while_down.iter().all(|it| *it >= 90), "{while_down:?}");

    (6..9).for_each(|server| world.start(server));
    let afterwards = Vec::from_iter((0..12).map(|_| talk(&mut world)));
    assert!(afterwards.iter().all(|it| *it >= 50), "catching up held up writes: {afterwards:?}");
}
