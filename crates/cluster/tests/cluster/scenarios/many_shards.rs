//! A node with no neighbour, which has to catch up on far more shards than it has peers.

use super::*;

const LONE: NodeId = NodeId(2);

/// Three nodes with 42 shards, of which one has stopped.
fn without_one(seed: u64, trim_delay: Duration) -> World {
    let mut world = World::new(seed, 3, 42);
    (world.snapshots, world.load, world.config.timing.trim_delay) =
        (0.0, Some(ms(140)), trim_delay);
    ids(0..3).into_iter().for_each(|id| world.start(id));
    world.run_until("all serve", secs(10), World::all_serve);
    world.stop(LONE);
    world
}

#[test]
fn it_draws_level_while_every_shard_is_written_to() {
    for seed in 0..3 {
        let mut world = without_one(seed, secs(15));
        world.padding = 250;
        world.run(secs(60));
        world.start(LONE);
        world.run_until("it serves and leads its shards", secs(60), |world| {
            world.all_serve() && (2..42).step_by(3).all(|shard| world.leader(shard) == Some(LONE))
        });
    }
}

#[test]
fn it_finishes_its_snapshots_though_each_takes_several_fetches() {
    let mut world = without_one(1, Duration::ZERO);
    world.run(secs(3));
    world.load = None;
    world.run(secs(1));
    for process in world.processes.values_mut() {
        for (replica, shard) in process.replicas.iter().zip((0..).map(ShardId)) {
            process.cluster.save_snapshot(shard, replica.index, replica.snapshot(700_000));
        }
    }
    world.run(secs(1));
    // The snapshots take 24 s on this link.
    world.hardware.narrow([0, 1].map(|id| (NodeId(id), LONE)), 1_250_000);
    world.start(LONE);
    world.run_until("all serve", secs(60), World::all_serve);
    assert_eq!(world.hardware.disk(LONE).tally.installs, 42);
}
