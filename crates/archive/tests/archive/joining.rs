//! What a new node holds by the time that it may be given its vote.

use hawser_archive::{Config, Durability, NodeId};

use crate::world::{SHARD, World, uncached};

/// Stops as soon as any node would complete the change that adds one more to so many.
fn add_one_to(nodes: u32) -> (World, NodeId) {
    let slowly = Config { repair_bytes_per_s: 100_000, ..uncached() };
    let (mut world, new) = (World::new(nodes, 1, slowly, 1), NodeId(nodes));
    world.fill(20);
    world.join(new);
    world.run_until("the change is allowed", |world| {
        let mut health = world.cluster.running.values().filter_map(|it| it.archive.health(SHARD));
        health.any(|it| it.allows_change)
    });
    world.finish_change();
    (world, new)
}

#[test]
fn a_second_node_joins_only_once_it_could_do_without_the_first() {
    let (mut world, new) = add_one_to(1);
    assert_eq!(world.remains(&[new]).read_everything(), Ok(()));
}

#[test]
fn a_node_joins_only_with_its_share_though_the_others_outlast_a_minority_without_it() {
    let (world, new) = add_one_to(5);
    let [old, new] = [NodeId(0), new].map(|it| world.cluster.disks[&it].bytes(Durability::Synced));
    assert_eq!(new, old);
}
