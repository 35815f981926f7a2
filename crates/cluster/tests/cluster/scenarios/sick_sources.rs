//! Catching up from a peer whose disk is slow or damaged, or whose link is full.

use super::*;

const SHARD: ShardId = ShardId(0);
/// Of five nodes, these two share a region.
const SOURCE: NodeId = NodeId(1);
const BEHIND: NodeId = NodeId(4);

/// Every running node snapshots an idle cluster and trims its logs, while `BEHIND` is stopped.
fn trimmed_without_one(shards: u16, snapshot_bytes: usize) -> World {
    let mut world = World::new(1, 5, shards);
    (world.snapshots, world.config.timing.trim_delay) = (0.0, Duration::ZERO);
    world.load = Some(ms(140));
    ids(0..5).into_iter().for_each(|id| world.start(id));
    world.run_until("all serve", secs(10), World::all_serve);
    world.stop(BEHIND);
    world.run(secs(3));
    world.load = None;
    world.run(secs(1));
    for process in world.processes.values_mut() {
        for (replica, shard) in process.replicas.iter().zip((0..).map(ShardId)) {
            process.cluster.save_snapshot(shard, replica.index, replica.snapshot(snapshot_bytes));
        }
    }
    world.run(secs(1));
    world
}

/// Bug C2.
#[test]
fn a_node_does_not_wait_for_a_neighbour_whose_reads_are_slow_or_hung() {
    for read_time in [secs(1), secs(3600)] {
        let mut world = World::new(2, 5, 1);
        (world.snapshots, world.padding) = (0.0, 10_000);
        ids(0..5).into_iter().for_each(|id| world.start(id));
        world.run_until("all serve", secs(10), World::all_serve);
        world.stop(BEHIND);
        world.run(secs(45));
        world.hardware.disk(SOURCE).read_time = read_time;
        world.start(BEHIND);
        world.run_until("all serve", secs(20), World::all_serve);
    }
}

/// Bug C1. The other regions have the same snapshots, and look quicker while the link is full.
#[test]
fn a_snapshot_that_fills_a_link_is_finished_from_where_it_was_begun() {
    let mut world = trimmed_without_one(42, 700_000);
    // The snapshots take 24 s on this link.
    world.hardware.narrow(ids(0..4).into_iter().map(|id| (id, BEHIND)), 1_250_000);
    let (_, before) = world.hardware.sent();
    world.start(BEHIND);
    world.run_until("all serve", secs(60), World::all_serve);
    let sent = world.hardware.sent().1 - before;
    assert!(sent < 42 * 700_000 * 3 / 2, "{sent} bytes were sent");
}

/// Bug F9.
#[test]
fn damaged_snapshots_are_made_again_when_a_peer_asks_for_them() {
    let mut world = trimmed_without_one(1, 100);
    ids(0..4).into_iter().for_each(|id| world.hardware.disk(id).damaged_snapshots.push(SHARD));
    world.start(BEHIND);
    world.drain(&ids(0..5), secs(15));
    assert_eq!(world.hardware.disk(SOURCE).damaged_snapshots, []);
}

#[test]
fn a_damaged_snapshot_that_nobody_asks_for_is_found_within_two_hours() {
    let mut world = World::serving(3, 1, 1);
    (world.snapshots, world.load) = (0.0, None);
    world.run(secs(1));
    let process = world.processes.get_mut(&NodeId(0)).unwrap();
    let replica = &process.replicas[0];
    process.cluster.save_snapshot(SHARD, replica.index, replica.snapshot(0));
    world.run(secs(1));
    world.hardware.disk(NodeId(0)).damaged_snapshots.push(SHARD);
    world.run(secs(7200));
    assert_eq!(world.hardware.disk(NodeId(0)).damaged_snapshots, []);
}
