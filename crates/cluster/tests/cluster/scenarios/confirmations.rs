//! Rounds in which a majority confirms a leader.

use super::*;

const SHARD: ShardId = ShardId(0);

#[test]
fn a_leader_that_is_in_touch_with_a_bare_and_distant_majority_is_confirmed_in_one_round_trip() {
    let mut world = World::serving(71, 3, 1);
    world.cut_power(NodeId(0));
    world.load = None;
    world.run(secs(3));
    let (leader, end) = (world.leader(0).unwrap(), world.hardware.now() + secs(10));
    while world.hardware.now() < end {
        let round = world.cluster(leader).confirm_leadership(SHARD);
        world.react(leader);
        world.run(ms(140));
        assert!(!world.cluster(leader).is_confirmed(SHARD, round));
        world.run(ms(20));
        assert!(world.cluster(leader).is_confirmed(SHARD, round));
    }
}

/// The others see the leader's connections close, so they elect another while it still leads.
#[test]
fn no_round_is_confirmed_that_began_after_a_successor_was_elected() {
    let mut overlaps = 0;
    for seed in 0..20 {
        let (mut world, region) = (World::new(seed, 0, 1), [0, 3, 6]);
        world.config.nodes = region.map(node).into();
        world.load = None;
        region.into_iter().for_each(|id| world.start(NodeId(id)));
        world.run(secs(3) + ms(5 * seed));
        let old = world.leader(0).unwrap();
        world.partition(&[old], true, true);
        let (now, end) = (world.hardware.now(), world.hardware.now() + secs(3));
        for id in region.map(NodeId).into_iter().filter(|id| *id != old) {
            world.cluster(id).handle_link(now, old, Lane::Log, LinkState::Down);
        }
        let mut rounds = Vec::new();
        while world.step(end) {
            if world.processes.iter().any(|(id, it)| *id != old && it.replicas[0].is_leading()) {
                overlaps += u64::from(world.processes[&old].replicas[0].is_leading());
                world.hardware.heal();
                rounds.push(world.cluster(old).confirm_leadership(SHARD));
                world.react(old);
            }
            assert!(!rounds.iter().any(|it| world.cluster(old).is_confirmed(SHARD, *it)), "{seed}");
        }
        assert!(!rounds.is_empty());
    }
    assert!(overlaps > 0, "no leader ever outlived its successor's election");
}
