//! Wrong clocks, and the time that the nodes agree on.

use super::*;

/// The agreed time lags by at most a heartbeat, a tick, and the delay from the nearest peer.
const LAG_MAX: Duration = Duration::from_millis(100 + 4 + 40);
/// The same, where it takes the farthest peer to make a majority.
const FAR_LAG_MAX: Duration = Duration::from_millis(100 + 4 + 75);

#[test]
fn one_wrong_clock_changes_nothing_and_a_jump_by_all_is_followed() {
    let mut world = World::serving(17, 3, 1);
    let assert_ahead_by = |world: &mut World, offset: Duration| {
        world.run(ms(250));
        let truth = secs(1_800_000_000) + world.elapsed() + offset;
        for id in ids(0..3) {
            let time = world.cluster(id).wall_time();
            assert!((truth - LAG_MAX..=truth).contains(&time), "{time:?} is not near {truth:?}");
        }
    };
    let month = secs(30 * 86_400);
    world.clock_offsets.insert(NodeId(0), month);
    assert_ahead_by(&mut world, Duration::ZERO);
    world.clock_offsets.extend([(NodeId(1), month), (NodeId(2), month)]);
    assert_ahead_by(&mut world, month);
    world.clock_offsets.remove(&NodeId(1));
    assert_ahead_by(&mut world, month);
}

/// Each seed has the nodes' heartbeats at other phases, and the time is checked every millisecond.
#[test]
fn wrong_clocks_are_outvoted_and_a_jump_is_followed_at_any_phase_of_the_heartbeats() {
    // A peer's new time counts once it has echoed a stamp that was sent a delay after the jump.
    const AGREEMENT_MS: u64 = 2 * (100 + 4) + 3 * 40;
    let (none, month) = (Duration::ZERO, secs(30 * 86_400));
    for seed in 0..40 {
        let mut world = World::serving(seed, 3, 1);
        let mut check = |ahead: &[u16], [before, after]: [Duration; 2], lag_max| {
            world.clock_offsets = ahead.iter().map(|id| (NodeId(*id), month)).collect();
            for passed_ms in 1..=1000 {
                world.run(ms(1));
                let truth = secs(1_800_000_000) + world.elapsed();
                for id in ids(0..3) {
                    let time = world.cluster(id).wall_time();
                    let is_near =
                        |offset, lag| (truth + offset - lag..=truth + offset).contains(&time);
                    let is_agreeing =
                        passed_ms < AGREEMENT_MS && is_near(before, FAR_LAG_MAX + ms(passed_ms));
                    assert!(
                        is_near(after, lag_max) || is_agreeing,
                        "seed {seed}, node {id}, {passed_ms} ms after {ahead:?}: {time:?} at {truth:?}"
                    );
                }
            }
        };
        check(&[0], [none, none], LAG_MAX);
        check(&[0, 1, 2], [none, month], LAG_MAX);
        // Node 1's own clock is now behind, so it goes by its farther peer.
        check(&[0, 2], [month, month], FAR_LAG_MAX);
    }
}

/// Runs for a while, and checks all along that no node's time is ahead.
fn assert_never_ahead(world: &mut World, nodes: u16, span_ms: u64) {
    for _ in 0..span_ms / 5 {
        world.run(ms(5));
        let truth = secs(1_800_000_000) + world.elapsed();
        for id in ids(0..nodes) {
            assert!(world.cluster(id).wall_time() <= truth, "node {id} is ahead");
        }
    }
}

#[test]
fn clocks_that_go_wrong_in_turn_are_never_a_majority() {
    let mut world = World::serving(19, 3, 1);
    for turn in 0..30 {
        world.clock_offsets = [(NodeId(turn % 3), secs(40 * 86_400))].into();
        assert_never_ahead(&mut world, 3, 30 + 20 * u64::from(turn));
    }
    // The last that the others hear of a node is its wrong time.
    (0..2).for_each(|node| world.hardware.cut(NodeId(2), NodeId(node)));
    world.clock_offsets = [(NodeId(0), secs(40 * 86_400))].into();
    assert_never_ahead(&mut world, 3, 5000);
}

#[test]
fn a_node_whose_two_clocks_leap_together_does_not_pass_for_steady() {
    let (mut world, leap) = (World::serving(22, 3, 1), secs(40 * 86_400));
    world.clock_offsets = [(NodeId(0), leap)].into();
    assert_never_ahead(&mut world, 3, 1000);
    // The last that node 2 hears of node 0 is its wrong time, which is then put right.
    world.hardware.cut(NodeId(0), NodeId(2));
    world.clock_offsets.clear();
    assert_never_ahead(&mut world, 3, 200);
    world.clock_offsets = [(NodeId(1), leap)].into();
    world.hardware.leap_clock(NodeId(1), leap.as_millis() as i64);
    assert_never_ahead(&mut world, 3, 3000);
}

#[test]
fn a_leap_of_a_nodes_monotonic_clock_adds_nothing_to_its_agreed_time() {
    let mut world = World::serving(21, 3, 1);
    world.run(secs(1));
    for leap in [ms(600), secs(2), secs(40 * 86_400)] {
        world.hardware.leap_clock(NodeId(0), leap.as_millis() as i64);
        assert_never_ahead(&mut world, 3, 500);
        let truth = secs(1_800_000_000) + world.elapsed();
        let time = world.cluster(NodeId(0)).wall_time();
        assert!((truth - secs(1)..=truth).contains(&time), "after a leap of {leap:?}");
    }
}

#[test]
fn a_minority_of_wrong_clocks_is_outvoted_though_most_sound_ones_are_gone() {
    let mut world = World::serving(20, 5, 1);
    for (from, to) in (3..5).flat_map(|from| (0..3).map(move |to| (from, to))) {
        world.hardware.cut(NodeId(from), NodeId(to));
    }
    world.clock_offsets = [0, 1].map(|node| (NodeId(node), secs(40 * 86_400))).into();
    assert_never_ahead(&mut world, 5, 5000);
    assert!(ids(0..3).into_iter().all(|id| world.cluster(id).knows_time()));
}

/// A short leap of both clocks cannot be told from the passing of time on that machine alone.
#[test]
fn no_short_leap_of_one_nodes_clocks_puts_any_node_ahead() {
    for (leap_ms, with_wall_clock) in [(30, false), (274, false), (30, true), (274, true)] {
        let mut world = World::serving(23, 3, 1);
        world.run(secs(1));
        world.hardware.leap_clock(NodeId(0), leap_ms as i64);
        world.clock_offsets.extend(with_wall_clock.then_some((NodeId(0), ms(leap_ms))));
        for _ in 0..1000 {
            let truth = secs(1_800_000_000) + world.elapsed();
            for id in ids(0..3) {
                let time = world.cluster(id).wall_time();
                assert!(time <= truth, "node {id} is {:?} ahead", time - truth);
                assert!(time >= truth - LAG_MAX, "node {id} is {:?} behind", truth - time);
            }
            world.run(ms(1));
        }
    }
}

/// The node's log begins when it was the only one, and its own clock was then a majority.
#[test]
fn a_node_that_replays_its_log_does_not_go_by_the_clocks_of_an_earlier_list() {
    let mut world = World::serving(29, 1, 1);
    (world.snapshots, world.padding) = (0.0, 100_000);
    world.run(secs(2));
    world.padding = 0;
    for id in 1..3 {
        world.start(NodeId(id));
        world.cluster(NodeId(0)).change_nodes(Change::Add(node(id))).unwrap();
    }
    world.run_until("three serve", secs(20), World::all_serve);
    world.run(secs(1));
    world.kill(NodeId(0));
    world.clock_offsets.insert(NodeId(0), secs(365 * 86_400));
    world.start(NodeId(0));
    let end = world.hardware.now() + secs(2);
    while world.step(end) {
        let truth = secs(1_800_000_000) + world.elapsed();
        assert!(world.cluster(NodeId(0)).wall_time() <= truth, "it believes its own clock");
    }
    assert!(world.cluster(NodeId(0)).knows_time());
}

/// A joiner is sent a snapshot from when there was one node, perhaps before it is sent the list.
#[test]
fn a_joiner_does_not_go_by_the_clocks_of_a_snapshots_list() {
    for seed in 0..20 {
        let mut world = World::serving(seed, 1, 1);
        world.snapshots = 1.0;
        world.run(ms(100));
        world.snapshots = 0.0;
        world.run(secs(16));
        world.config.may_found = false;
        for id in 1..4 {
            world.start(NodeId(id));
            world.cluster(NodeId(0)).change_nodes(Change::Add(node(id))).unwrap();
            if id < 3 {
                world.run_until("it serves", secs(10), World::all_serve);
                world.run(secs(1));
            }
        }
        world.clock_offsets.insert(NodeId(0), secs(365 * 86_400));
        let end = world.hardware.now() + secs(2);
        while world.step(end) {
            let truth = secs(1_800_000_000) + world.elapsed();
            assert!(world.cluster(NodeId(3)).wall_time() <= truth, "seed {seed}");
        }
    }
}
