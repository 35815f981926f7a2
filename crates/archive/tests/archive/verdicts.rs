//! Nothing rests on what a node said before it lost its disk.

use hawser_archive::{Node, NodeId, Readability, Role, SimDisk};

use crate::cluster::region;
use crate::world::{SHARD, World, seconds, uncached};

/// Three nodes, with the leader first.
fn three(seed: u64) -> (World, [NodeId; 3]) {
    let world = World::new(3, 1, uncached(), seed);
    let leader = world.cluster.leaders[0].unwrap();
    (world, [0, 1, 2].map(|step| NodeId((leader.0 + step) % 3)))
}

fn full_disk() -> SimDisk {
    let disk = SimDisk::default();
    disk.set_full(true);
    disk
}

/// History that only the leader and one other hold, as the third's disk is full.
fn barely_settled(seed: u64) -> (World, NodeId, NodeId) {
    let (mut world, [leader, holder, full]) = three(seed);
    world.cluster.disks[&full].set_full(true);
    world.fill(1);
    world.cluster.run_for(seconds(15));
    assert!(world.cluster.archive(leader).health(SHARD).unwrap().settled);
    (world, leader, holder)
}

#[test]
fn no_verdict_dated_after_a_wipe_calls_history_settled_even_if_nobody_saw_the_node_go() {
    for seed in 0..5 {
        let (mut world, _, holder) = barely_settled(seed);
        world.swap_disk(holder, full_disk());
        let (wiped, mut newer) = (world.cluster.now, 0);
        // Long enough for many repairs, during which the nodes are busy with all that they lack.
        for _ in 0..3000 {
            world.cluster.run_for(seconds(1) / 50);
            let now = world.cluster.now;
            for process in world.cluster.running.values() {
                // An archive's clock is up to a tick behind.
                let age = process.archive.health_age(SHARD).map(|age| age + seconds(1) / 4);
                if age.is_some_and(|age| now - age > wiped) {
                    assert!(!process.archive.health(SHARD).unwrap().settled);
                    newer += 1;
                }
            }
        }
        assert!(newer > 6000, "{newer}");
    }
}

#[test]
fn a_verdict_is_void_as_soon_as_a_node_that_it_counted_on_is_seen_to_go() {
    for seed in 0..5 {
        let (mut world, leader, holder) = barely_settled(seed);
        world.crash(holder);
        world.cluster.run_for(seconds(7) / 10);
        world.swap_disk(holder, full_disk());
        for _ in 0..100 {
            assert!(world.cluster.archive(leader).health(SHARD).is_none_or(|it| !it.settled));
            world.cluster.run_for(seconds(1) / 10);
        }
    }
}

#[test]
fn a_node_says_which_holders_only_the_leader_hears() {
    let (mut world, [_, asked, unheard]) = three(1);
    world.fill(1);
    world.cluster.run_for(seconds(15));
    assert!(world.cluster.archive(asked).unheard_holders(SHARD).is_empty());
    let node = |id| Node { id, region: region(id), live: id != unheard, role: Role::Member };
    world.cluster.archive(asked).set_nodes([0, 1, 2].map(NodeId).map(node).into());
    world.cluster.run_for(seconds(15));
    let archive = world.cluster.archive(asked);
    let health = archive.health(SHARD).unwrap();
    assert!(health.readability == Readability::Readable && health.settled);
    assert!(archive.unheard_holders(SHARD).contains(&unheard.0));
}

#[test]
fn a_verdict_is_dated_before_the_answers_of_a_manifest_that_is_still_to_come() {
    let (mut world, [leader, _, other]) = three(1);
    [leader, other].iter().for_each(|node| world.cluster.disks[node].set_full(true));
    world.cluster.run_for(seconds(5));
    world.chatter(SHARD, 300);
    world.cluster.run_for(seconds(8));
    assert!(world.cluster.archive(other).health_age(SHARD).unwrap() > seconds(7));
}

#[test]
fn the_log_is_not_trimmed_on_the_word_of_a_node_that_has_been_down_since() {
    let (mut world, [leader, holder, other]) = three(2);
    [leader, other].iter().for_each(|node| world.cluster.disks[node].set_full(true));
    let first_records = world.cluster.logs[0].end();
    world.chatter(SHARD, 300);
    world.cluster.run_for(seconds(1));
    assert_eq!(world.total(|it| it.fragments_written), 1);
    world.crash(holder);
    world.cluster.run_for(seconds(1));
    world.swap_disk(holder, full_disk());
    world.cluster.run_for(seconds(1));
    world.cluster.disks[&leader].set_full(false);
    world.cluster.run_for(seconds(30));
    assert!(world.cluster.logs[0].trimmed <= first_records);

    world.cluster.disks[&holder].set_full(false);
    world.store_all();
    world.check_minority_loss(&[leader]);
}
