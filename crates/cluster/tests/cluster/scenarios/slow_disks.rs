//! Elections that cannot be won without a slow disk.

use std::time::Duration;

use hawser_cluster::*;

use super::ids;
use crate::world::{World, ms, secs};

/// How many nodes there are, how many of them are lost, and how many have slow disks.
const SHAPES: [(u16, usize, usize); 8] =
    [(3, 1, 1), (3, 1, 2), (4, 1, 1), (5, 2, 1), (5, 1, 2), (5, 1, 4), (9, 3, 3), (9, 1, 8)];

/// Slows some disks, and then loses the leader and perhaps others. Returns the slow nodes.
/// The seed also decides whether syncs vary, whether there is load, and how the nodes are lost.
fn strike(seed: u64, shape: (u16, usize, usize), sync: Duration) -> (World, Vec<NodeId>) {
    let (nodes, lost, slow) = shape;
    let mut world = World::serving(seed, nodes, 1);
    let mut all = ids(0..nodes);
    world.rng.shuffle(&mut all[1..]);
    assert_eq!(world.leader(0), Some(all[0]));
    let (lost, slow) = (&all[..lost], &all[lost..][..slow]);
    for &id in slow {
        let disk = world.hardware.disk(id);
        (disk.sync_time, disk.latency) =
            if seed & 1 == 0 { (sync, ms(1)) } else { (sync / 5, sync * 2 / 5) };
    }
    world.load = (seed & 2 == 0).then_some(ms(100));
    let lead = ms(world.rng.u64(..1500));
    world.run(lead);
    for &id in lost {
        if seed & 4 == 0 { world.cut_power(id) } else { world.stop(id) }
    }
    world.load = None;
    (world, slow.to_vec())
}

/// How long it takes until a new leader takes writes.
fn election_time(seed: u64, shape: (u16, usize, usize), sync: Duration) -> Duration {
    let (mut world, _) = strike(seed, shape, sync);
    let what = format!("there is a leader, with seed {seed}, {shape:?} and syncs of {sync:?}");
    world.run_until(&what, secs(5) + 10 * sync, |world| world.leader(0).is_some())
}

/// Each shape gets one seed at each sync time, or as many as `SLOW_DISK_SEEDS` says.
fn elect_with(sync_times_ms: &[u64]) {
    let seeds: u64 = std::env::var("SLOW_DISK_SEEDS").map_or(1, |it| it.parse().unwrap());
    for &sync_ms in sync_times_ms {
        let runs = SHAPES.into_iter().zip(sync_ms / 100..).flat_map(|(shape, first)| {
            (first..first + seeds).map(move |seed| election_time(seed, shape, ms(sync_ms)))
        });
        let mut times = Vec::from_iter(runs);
        times.sort();
        let (median, worst) = (times[times.len() / 2], times[times.len() - 1]);
        println!("syncs of {sync_ms} ms: median {median:.1?}, worst {worst:.1?}");
    }
}

#[test]
fn an_election_ends_when_syncs_take_about_a_timeout() {
    elect_with(&[100, 400, 700, 1_000, 2_000]);
}

#[test]
fn an_election_ends_when_syncs_take_many_timeouts() {
    elect_with(&[3_500, 8_000, 20_000]);
}

/// After a minute a write counts as failed, and its node leaves.
#[test]
fn an_election_ends_when_syncs_take_as_long_as_they_may() {
    elect_with(&[59_000]);
}

#[test]
fn a_slow_disk_that_no_quorum_needs_does_not_delay_an_election() {
    for seed in 0..16 {
        let time = election_time(seed, (5, 1, 1), secs(50));
        assert!(time < secs(2), "seed {seed}: {time:?}");
    }
}

#[test]
fn status_names_the_slow_disk_and_no_cold_start() {
    let (mut world, slow) = strike(0, (5, 2, 1), secs(3));
    let running = Vec::from_iter(world.processes.keys().copied());
    let named = |status: &Status| {
        Vec::from_iter(status.nodes.iter().filter(|it| it.slow_disk).map(|it| it.node.id))
    };
    world.run(secs(1));
    while world.leader(0).is_none() {
        for &id in &running {
            let status = world.cluster(id).status();
            assert_eq!((named(&status), status.cold_start), (slow.clone(), None));
        }
        world.run(ms(100));
        assert!(world.elapsed() < secs(40), "the election did not end");
    }
    world.hardware.disk(slow[0]).sync_time = Duration::ZERO;
    world.run(secs(14));
    assert!(running.iter().all(|id| named(&world.cluster(*id).status()).is_empty()));
}

#[test]
fn the_application_hears_of_a_slow_disk_only_while_every_majority_needs_it() {
    let mut world = World::serving(1, 3, 1);
    let all_hear =
        |time| move |it: &World| it.processes.values().all(|it| it.sync_time.as_secs() == time);
    world.hardware.disk(NodeId(2)).sync_time = secs(2);
    world.run(secs(5));
    assert!(all_hear(0)(&world));
    world.cut_power(NodeId(1));
    world.run_until("all hear of it", secs(3), all_hear(2));
    // A restarted node is no help until it has its votes back.
    world.start(NodeId(1));
    world.run(secs(1));
    assert!(all_hear(2)(&world));
    world.run_until("it is no longer needed", secs(30), all_hear(0));
}

/// Between two writes, none of its writes is overdue. The load ends first, to leave the logs level.
#[test]
fn a_node_with_a_slow_disk_lets_another_win() {
    for seed in 0..8 {
        let mut world = World::serving(seed, 3, 1);
        let (slow, other) = if seed & 1 == 0 { (1, 2) } else { (2, 1) };
        world.hardware.disk(NodeId(slow)).sync_time = secs(1);
        world.load = Some(ms(100));
        world.run(secs(3));
        world.load = None;
        world.run(secs(3));
        world.cut_power(NodeId(0));
        world.run_until("there is a leader", secs(15), |world| world.leader(0).is_some());
        assert_eq!(world.leader(0), Some(NodeId(other)), "seed {seed}");
    }
}

/// The slow node must win if its log is the longer. A second election would cost several more syncs,
/// and every commit would still wait for that disk.
#[test]
fn no_leader_hands_over_while_every_majority_needs_a_slow_disk() {
    for seed in 0..4 {
        let mut world = World::serving(seed, 3, 1);
        world.hardware.disk(NodeId(2)).sync_time = secs(1);
        world.load = Some(ms(100));
        world.hardware.cut(NodeId(0), NodeId(1));
        world.run(ms(300));
        world.cut_power(NodeId(0));
        world.run_until("there is a leader", secs(15), |world| world.leader(0).is_some());
        for _ in 0..300 {
            world.run(ms(100));
            assert_eq!(world.leader(0), Some(NodeId(2)), "seed {seed}");
        }
    }
}

/// Bug C8.
#[test]
fn a_node_whose_snapshot_hangs_is_called_slow_and_takes_itself_out_once_its_log_has_grown() {
    let mut world = World::serving(9, 3, 1);
    world.snapshots = 0.1;
    world.hardware.disk(NodeId(2)).hangs_on_snapshots = true;
    world.run(secs(70));
    assert!(world.cluster(NodeId(0)).status().nodes[2].slow_disk);
    (world.snapshots, world.padding) = (0.0, 100_000);
    world.run_until("it has failed", secs(120), |it| !it.processes.contains_key(&NodeId(2)));
    world.drain(&ids(0..2), secs(5));
}
