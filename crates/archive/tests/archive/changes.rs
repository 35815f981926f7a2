//! A change of the list waits for nothing that cannot come, and a slow disk queues little.

use std::time::Duration;

use hawser_archive::{Blob, DiskSpace, Durability, NodeId, Role};

use crate::world::{SHARD, World, seconds, uncached};

/// Tells every node that this one has no room for fragments, and has it take none.
fn fill_disk(world: &mut World, node: NodeId) {
    let space = DiskSpace { capacity_bytes: 1 << 30, reserve_bytes: 1 << 20, ..<_>::default() };
    world.cluster.disks[&node].set_full(true);
    world.cluster.running.values_mut().for_each(|it| it.archive.set_disk_space(node, space));
}

/// Fills these disks, stores more, and replaces the last node, which has died meanwhile.
fn replace_beside_full_disks(nodes: u32, full: &[u32]) -> World {
    let (mut world, dead) = (World::new(nodes, 1, uncached(), 1), NodeId(nodes - 1));
    world.cluster.leaders[0] = Some(NodeId(0));
    world.cluster.gossip();
    world.fill(5);
    full.iter().for_each(|node| fill_disk(&mut world, NodeId(*node)));
    world.crash(dead);
    world.cluster.run_for(seconds(2));
    world.fill(5);
    world.cluster.roles.insert(dead, Role::Leaving);
    world.join(NodeId(nodes));
    full.iter().for_each(|node| fill_disk(&mut world, NodeId(*node)));
    world
}

fn allows_change(world: &mut World, node: u32) -> bool {
    world.cluster.archive(NodeId(node)).health(SHARD).is_some_and(|it| it.allows_change)
}

/// Bug S5.
#[test]
fn full_disks_hold_up_a_replacement_no_longer_than_dead_nodes_would() {
    let mut world = replace_beside_full_disks(7, &[4, 5]);
    world.run_until("the change is allowed", |world| allows_change(world, 0));
    assert!(world.cluster.archive(NodeId(4)).stats().lacking_fragments > 0);
    world.finish_change();
    assert_eq!(world.read_everything(), Ok(()));
}

/// Bug S12.
#[test]
fn a_node_that_is_full_allows_a_change_that_does_not_count_on_it() {
    let mut world = replace_beside_full_disks(5, &[1]);
    world.run_until("the full node allows the change", |world| allows_change(world, 1));
    assert!(world.cluster.archive(NodeId(1)).stats().lacking_fragments > 0);
}

/// Bug S11.
#[test]
fn nodes_can_be_added_although_history_is_lost() {
    for (nodes, added) in [(5, 2), (9, 1)] {
        let mut world = World::new(nodes, 1, uncached(), 1);
        world.fill(5);
        (1..nodes).for_each(|node| _ = world.cluster.roles.insert(NodeId(node), Role::Leaving));
        world.finish_change();
        world.fill(5);
        (nodes..nodes + added).for_each(|node| world.join(NodeId(node)));
        world.run_until("the change is allowed", |world| allows_change(world, 0));
        let joiner = world.cluster.archive(NodeId(nodes)).stats();
        assert_eq!(joiner.lacking_fragments, joiner.lost_fragments, "it holds all that it can");
    }
}

#[test]
fn no_node_leaves_on_the_ground_that_history_is_lost_while_its_holders_are_only_down() {
    let mut world = World::new(5, 1, uncached(), 1);
    world.fill(5);
    [1, 2].into_iter().for_each(|node| world.swap_disk(NodeId(node), <_>::default()));
    [3, 4].into_iter().for_each(|node| world.crash(NodeId(node)));
    [3, 4].into_iter().for_each(|node| _ = world.cluster.roles.insert(NodeId(node), Role::Leaving));
    world.cluster.gossip();
    for _ in 0..200 {
        world.cluster.run_for(seconds(1));
        assert!(!allows_change(&mut world, 0));
    }
    assert!(world.total(|it| it.lacking_fragments) > 0);
}

/// Bug C7.
#[test]
fn a_disk_that_falls_behind_is_given_a_bounded_amount_and_is_repaired_later() {
    let (mut world, slow) = (World::new(3, 1, uncached(), 1), NodeId(2));
    world.cluster.leaders[0] = Some(NodeId(0));
    world.cluster.gossip();
    world.cluster.run_for(seconds(2));
    world.cluster.hold_jobs(slow);
    let content = bytes::Bytes::from(vec![7; 1 << 20]);
    for name in 0..120 {
        let blob = Blob { name: [name; 32], time_ms: 1000, mark: 7 };
        while world.cluster.archive(NodeId(0)).blobs(SHARD, blob.name).next().is_none() {
            world.cluster.archive(NodeId(0)).put_blob(SHARD, blob, 1000, content.clone());
            world.cluster.run_for(Duration::from_millis(10));
        }
    }
    world.cluster.release_jobs(slow);
    let waited_mib = world.cluster.disks[&slow].bytes(Durability::Synced) >> 20;
    assert!((50..80).contains(&waited_mib), "{waited_mib} MiB");
    world.run_until("it holds all", |world| world.is_settled());
}
