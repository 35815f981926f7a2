//! Scenes in which one of a relay's threads stops, and its others go on.

use super::*;
use crate::world::Thread;

/// The leader and the term, as a server sees them.
fn leadership(world: &World, server: usize) -> (usize, u64) {
    let shard = world.servers[server].cluster().unwrap().status().shards.remove(0);
    (shard.leader.unwrap().0.into(), shard.term)
}

#[test]
fn entries_commit_and_nobody_is_deposed_while_most_nodes_apply_nothing() {
    let world = &mut started(shape(3, 2), 0);
    let before @ (leader, _) = leadership(world, 0);
    let entries =
        |world: &World, server: usize| world.servers[server].node().unwrap().stats().entries;
    let (follower, applied) = ((leader + 1) % 3, entries(world, leader));
    (0..3).filter(|it| *it != leader).for_each(|it| world.hang(it, Thread::Node, ms(2500)));
    let retention = hawser_protocol::wire::Retention { serial: 1, days: 30, ..Default::default() };
    world.with_node(leader, |node| node.change_retention(retention));
    run_for(world, 2400);
    assert!(entries(world, leader) > applied && entries(world, follower) == applied);

    run_for(world, 5000);
    assert_eq!(entries(world, follower), entries(world, leader));
    assert_eq!(leadership(world, 0), before);
    assert!(world.servers[..3].iter().all(|it| it.node().unwrap().stats().stalls == 0));
}

#[test]
fn a_relay_with_a_hung_thread_gives_up_its_shards_and_its_devices_and_recovers() {
    for thread in [Thread::Node, Thread::Consensus] {
        let world = &mut started(shape(3, 12), 0);
        let group = found(world, Who::Anyone, &[]);
        let (leader, _) = leadership(world, 0);
        assert!(world.connections(leader) > 1, "some device there only listens");
        world.hang(leader, thread, ms(60_000));
        assert!(say(world, 0, group, "hello", 12_000), "{thread:?}");
        assert_ne!(leadership(world, (leader + 1) % 3).0, leader);
        assert!((1..12).all(|phone| read(world, phone).len() == 1), "{thread:?}");

        run_for(world, 60_000);
        assert_eq!(leadership(world, leader).0, leader);
        world.stop((leader + 1) % 3, End::Killed);
        assert!(say(world, 0, group, "again", 12_000));
        assert!(world.connections(leader) > 0, "{thread:?}: it takes devices again");
    }
}
