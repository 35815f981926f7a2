//! Leaders' leases, which the application may go by.

use super::*;

const SHARD: ShardId = ShardId(0);

#[test]
fn a_leader_that_is_in_touch_with_a_bare_and_distant_majority_never_lacks_its_lease() {
    let mut world = World::serving(71, 3, 1);
    world.cut_power(NodeId(0));
    world.load = None;
    world.run(secs(3));
    let (leader, end) = (world.leader(0).unwrap(), world.hardware.now() + secs(10));
    while world.step(end) {
        assert!(world.processes[&leader].cluster.was_leased_at(SHARD, world.hardware.now()));
    }
}

/// The others see the leader's connections close, so they elect another while its lease runs.
#[test]
fn no_lease_runs_once_a_successor_has_outlasted_it() {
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
        let mut outlasted = false;
        while world.step(end) {
            let leased = world.processes[&old].cluster.was_leased_at(SHARD, world.hardware.now());
            for (_, other) in world.processes.iter().filter(|(id, _)| **id != old) {
                overlaps += u64::from(leased && other.replicas[0].is_leading());
                outlasted |= other.cluster.has_outlasted_predecessors(SHARD);
            }
            assert!(!(leased && outlasted), "seed {seed}");
        }
        assert!(outlasted);
    }
    assert!(overlaps > 0, "no successor ever had a lease to wait for");
}
