//! How soon a node knows that its leader is lost, or that it is itself.

use super::*;

#[test]
fn a_node_that_is_cut_off_knows_after_one_election_timeout() {
    for (outward, inward) in [(true, true), (false, true)] {
        let mut world = World::serving(3, 9, 9);
        world.partition(&[NodeId(0)], outward, inward);
        world.run(ms(800));
        assert_eq!(world.cluster(NodeId(0)).stall(), Some(Stall::CutOff));
    }
}

#[test]
fn a_bare_majority_does_not_wait_for_the_timeout_of_a_node_that_was_lately_starved() {
    let mut world = World::serving(4, 9, 1);
    for _ in 0..6 {
        world.hardware.freeze(NodeId(8), ms(1300));
        world.run(ms(1310));
    }
    world.run(ms(500));
    world.longest_stall();
    ids(0..4).into_iter().for_each(|id| world.cut_power(id));
    world.run(secs(4));
    let stall = world.longest_stall();
    assert!(stall < ms(1500), "{stall:?}");
}

#[test]
fn a_pause_during_a_bare_majoritys_election_sends_no_device_elsewhere() {
    for seed in 0..60 {
        let mut world = World::serving(seed, 9, 1);
        ids(0..4).into_iter().for_each(|id| world.kill(id));
        world.hardware.freeze(NodeId(8), ms(850));
        for step in 0..300 {
            world.run(ms(10));
            let stalls = Vec::from_iter(ids(4..8).into_iter().map(|id| world.cluster(id).stall()));
            assert_eq!(stalls, [None; 4], "seed {seed}, step {step}");
        }
    }
}

/// Bug S20.
#[test]
fn a_longer_heartbeat_can_be_rolled_out() {
    let mut world = World::serving(3, 3, 3);
    (world.config.timing.heartbeat, world.config.timing.election_timeout) = (secs(2), secs(10));
    for id in ids(0..3) {
        world.stop(id);
        world.start(id);
        world.run_until("it serves again", secs(60), World::all_serve);
        world.run(secs(30));
        for step in 0..100 {
            world.run(ms(100));
            assert!(world.all_serve(), "step {step} after the restart of {id}");
        }
    }
}
