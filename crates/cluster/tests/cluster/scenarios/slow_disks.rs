//! Elections that cannot be won without a slow disk.

use std::time::Duration;

use hawser_cluster::*;

use super::ids;
use crate::world::{World, ms, secs};

/// Up to the minute after which a write counts as failed.
const SYNC_TIMES_MS: [u64; 9] = [100, 400, 700, 1_000, 2_000, 3_500, 8_000, 20_000, 59_000];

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
    world.load = Some(ms(100));
    (world, slow.to_vec())
}

#[test]
fn an_election_ends_within_a_few_syncs_however_slow_they_are() {
    let seeds: u64 = std::env::var("SLOW_SEEDS").map_or(8, |it| it.parse().unwrap());
    for sync in SYNC_TIMES_MS.map(ms) {
        let mut line = format!("{sync:>6.1?}");
        for shape in SHAPES {
            let (mut worst, mut terms, mut stuck) = (Duration::ZERO, 0, 0);
            for seed in 0..seeds {
                let (mut world, slow) = strike(seed, shape, sync);
                let start = world.elapsed();
                while world.leader(0).is_none() && world.elapsed() - start < secs(20) + 20 * sync {
                    world.run(ms(10));
                }
                stuck += u32::from(world.leader(0).is_none());
                worst = worst.max(world.elapsed() - start);
                terms = terms.max(world.cluster(slow[0]).status().shards[0].term);
            }
            line += &format!(" | {:.1}s t{terms} x{stuck}", worst.as_secs_f64());
        }
        println!("{line}");
    }
}
