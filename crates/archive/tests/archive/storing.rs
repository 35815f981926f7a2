//! Sealing, trimming, repair and changes of the node list.

use hawser_archive::{Config, DiskSpace, Fault, NodeId, Role, SimDisk, Unavailable};

use crate::{
    cluster::region,
    world::{SHARD, World, seconds, stream, uncached},
};

fn nodes(range: std::ops::Range<u32>) -> Vec<NodeId> {
    range.map(NodeId).collect()
}

#[test]
fn every_size_of_cluster_outlasts_a_minority() {
    for size in [1, 2, 3, 4, 5, 6, 9, 21] {
        let mut world = World::new(size, 2, uncached(), size.into());
        world.fill(3);
        assert!(world.cluster.logs.iter().all(|log| log.trimmed > 0));
        world.check_minority_loss(&[]);
    }
}

#[test]
fn forty_nodes_store_under_three_bytes_a_byte_and_any_sixteen_have_it_all() {
    let mut world = World::new(40, 1, uncached(), 1);
    world.fill(20);
    assert!((2.5..2.65).contains(&world.expansion()), "{}", world.expansion());
    assert_eq!(world.remains(&nodes(24..40)).read_everything(), Ok(()));
    assert_eq!(world.remains(&nodes(25..40)).read_everything(), Err(Unavailable));
}

#[test]
fn no_fragment_crosses_the_network_at_a_seal() {
    let mut world = World::new(9, 1, uncached(), 2);
    world.append(SHARD, &[(stream(0), 4 << 20)]);
    world.store_all();
    assert!(world.cluster.sent_bytes < 10_000, "{} bytes", world.cluster.sent_bytes);
}

#[test]
fn the_log_is_not_trimmed_until_enough_nodes_have_synced() {
    let mut world = World::new(5, 1, uncached(), 3);
    nodes(0..3).iter().for_each(|node| world.cluster.disks[node].set_full(true));
    let first_records = world.cluster.logs[0].end();
    world.chatter(SHARD, 300);
    world.cluster.run_for(seconds(60));
    assert!(world.cluster.logs[0].trimmed <= first_records);
    assert!(matches!(world.cluster.faults[0], Fault::Disk(_)));

    world.cluster.disks[&NodeId(0)].set_full(false);
    world.store_all();
    world.check_minority_loss(&nodes(3..5));
}

#[test]
fn nodes_that_are_only_full_are_not_counted_as_lost_because_another_is_short_of_room() {
    let mut world = World::new(5, 1, uncached(), 3);
    let (capacity_bytes, reserve_bytes) = (1 << 30, 1 << 28);
    for (node, free_bytes) in nodes(0..5).into_iter().zip([1 << 27, 1 << 29, 1 << 29, 0, 0]) {
        world.cluster.disks[&node].set_full(free_bytes == 0);
        let space = DiskSpace { capacity_bytes, free_bytes, reserve_bytes, ..DiskSpace::default() };
        world.cluster.running.values_mut().for_each(|it| it.archive.set_disk_space(node, space));
    }
    world.chatter(SHARD, 300);
    world.store_all();
    world.check_minority_loss(&nodes(0..2));
}

#[test]
fn a_node_with_no_room_left_confirms_a_fragment_that_it_holds_already() {
    let mut world = World::new(3, 1, uncached(), 3);
    let leader = world.cluster.leaders[0].unwrap();
    world.cluster.deaf = vec![leader];
    world.chatter(SHARD, 300);
    world.cluster.run_for(seconds(1));
    assert!(world.total(|it| it.unstored_bytes) > 0);
    for disk in world.cluster.disks.values() {
        assert!(disk.used_bytes() > 0);
        disk.set_capacity(disk.used_bytes());
    }
    world.cluster.deaf.clear();
    world.store_all();
    assert!(world.cluster.faults.is_empty());
    world.check_minority_loss(&[leader]);
}

#[test]
fn a_segment_that_would_crowd_the_disks_waits_for_a_longer_list_that_makes_it_smaller() {
    let mut world = World::new(3, 1, uncached(), 3);
    let space = DiskSpace { capacity_bytes: 1 << 20, free_bytes: 150_000, ..DiskSpace::default() };
    world.cluster.running.values_mut().for_each(|it| it.archive.set_disk_space(NodeId(0), space));
    nodes(3..9).into_iter().for_each(|node| world.join(node));
    world.cluster.run_for(seconds(1));
    world.append(SHARD, &[(stream(0), 100_000)]);
    world.run_until("the change is allowed", |world| world.is_settled());
    assert_eq!(world.cluster.disks[&NodeId(0)].used_bytes(), 0);
    world.finish_change();
    world.store_all();
    assert!(world.cluster.disks[&NodeId(0)].used_bytes() < 40_000);
    world.check_minority_loss(&[]);
}

#[test]
fn archiving_goes_on_after_nineteen_of_forty_die_in_the_middle_of_a_seal() {
    let mut world = World::new(40, 1, uncached(), 4);
    world.fill(2);
    world.chatter(SHARD, 300);
    world.cluster.run_for(seconds(1) / 6);
    nodes(0..19).into_iter().for_each(|node| world.crash(node));
    world.fill(2);
    assert_eq!(world.read_everything(), Ok(()));
}

#[test]
fn history_stored_with_a_region_down_is_safe_at_once_and_compact_later() {
    let mut world = World::new(40, 1, uncached(), 5);
    let away: Vec<_> = nodes(0..40).into_iter().filter(|&node| region(node) == 0).collect();
    away.iter().for_each(|&node| world.crash(node));
    world.fill(5);
    let mut worst = away.clone();
    worst.extend(&world.cluster.nodes()[..7]);
    assert_eq!(world.remains(&worst).read_everything(), Ok(()));
    assert!(world.expansion() > 5.0);

    away.into_iter().for_each(|node| world.cluster.start(node));
    world.run_until("it is recoded", |world| world.expansion() < 2.65);
    world.check_minority_loss(&[]);
}

#[test]
fn wiping_every_node_in_turn_loses_nothing() {
    let mut world = World::new(5, 2, uncached(), 6);
    world.fill(5);
    for node in nodes(0..5) {
        world.swap_disk(node, SimDisk::default());
        let mut noticed = false;
        for _ in 0..100 {
            world.cluster.run_for(seconds(1) / 100);
            noticed |= world.total(|it| it.lacking_fragments) > 0;
        }
        assert!(noticed);
        world.run_until("it is repaired", |world| world.total(|it| it.lacking_fragments) == 0);
    }
    world.check_minority_loss(&[]);
}

#[test]
fn a_node_that_lacks_fragments_never_calls_history_settled() {
    let config = Config { repair_bytes_per_s: 75_000, ..uncached() };
    let mut world = World::new(3, 1, config, 7);
    world.fill(30);
    world.run_until("history is settled", |world| world.is_settled());
    world.swap_disk(NodeId(1), SimDisk::default());
    for _ in 0..100 {
        world.cluster.run_for(seconds(1) / 10);
        let archive = world.cluster.archive(NodeId(1));
        assert!(archive.health(SHARD).is_none_or(|health| !health.settled));
    }
    assert!(world.total(|it| it.lacking_fragments) > 0);
}

#[test]
fn repair_keeps_to_its_rate() {
    let config = Config { repair_bytes_per_s: 75_000, ..uncached() };
    let mut world = World::new(5, 1, config, 7);
    world.fill(120);
    world.swap_disk(NodeId(1), SimDisk::default());
    world.cluster.run_for(seconds(15));
    let rebuilt = |node: NodeId| world.cluster.running[&node].archive.stats().repairs;
    assert!([0, 2, 3, 4].map(NodeId).map(rebuilt).iter().all(|count| (10..=16).contains(count)));
    assert!((4 * 14..=4 * 20).contains(&world.total(|it| it.lacking_fragments)));
}

#[test]
fn every_node_helps_to_rebuild_emptied_disks_and_a_segment_is_read_once_for_them_all() {
    let config = Config { seal_bytes: 1, repair_bytes_per_s: 64 << 10, ..uncached() };
    let mut world = World::new(40, 1, config, 12);
    for _ in 0..400 {
        world.chatter(SHARD, 3);
        world.cluster.run_for(seconds(3) / 10);
    }
    world.store_all();
    world.cluster.trims = false;
    let mut others = world.cluster.nodes();
    others.retain(|node| Some(*node) != world.cluster.leaders[0]);
    let emptied = others.split_off(36);
    emptied.iter().for_each(|node| world.swap_disk(*node, SimDisk::default()));
    // Each node rebuilds one segment a second, so the leader alone would take 400.
    world.cluster.run_for(seconds(25));
    assert_eq!(world.total(|it| it.lacking_fragments), 0);
    assert!(others.iter().all(|node| world.cluster.archive(*node).stats().repairs > 0));
    assert!(world.total(|it| it.repairs) < 500, "{}", world.total(|it| it.repairs));
    assert_eq!(world.remains(&[&emptied, &others[..13]].concat()).read_everything(), Ok(()));
}

#[test]
fn a_helper_that_cannot_rebuild_holds_up_no_fragment() {
    let mut world = World::new(5, 1, uncached(), 13);
    world.fill(20);
    let leader = world.cluster.leaders[0].unwrap();
    let [stuck, emptied] = [1, 2].map(|step| NodeId((leader.0 + step) % 5));
    world.cluster.config.repair_bytes_per_s = 0;
    world.swap_disk(stuck, world.cluster.disks[&stuck].clone());
    // Until just after the segments have been divided afresh, as they are every 30 s.
    world.cluster.run_for(seconds(61 - world.cluster.now.as_secs() % 30));
    world.swap_disk(emptied, SimDisk::default());
    world.cluster.run_for(seconds(10));
    assert!(world.total(|it| it.lacking_fragments) > 0);
    world.run_until("it is repaired", |world| world.total(|it| it.lacking_fragments) == 0);
}

#[test]
fn the_scrubber_finds_damage_that_no_read_meets() {
    let mut world = World::new(5, 1, uncached(), 8);
    world.fill(4);
    for node in nodes(0..3) {
        assert!(world.cluster.disks[&node].corrupt(0));
        world.cluster.run_for(seconds(30));
    }
    assert_eq!(world.total(|it| it.fragments_damaged), 3);
    assert_eq!(world.remains(&nodes(0..3)).read_everything(), Ok(()));
}

#[test]
fn three_nodes_grow_to_nine_and_give_way_to_three_others() {
    let mut world = World::new(3, 2, uncached(), 9);
    world.fill(6);
    nodes(3..9).into_iter().for_each(|node| world.join(node));
    world.run_until("the list of nine is safe", |world| world.is_settled());
    world.finish_change();
    world.check_minority_loss(&nodes(0..4));

    world.cluster.roles.extend(nodes(0..6).into_iter().map(|node| (node, Role::Leaving)));
    world.cluster.gossip();
    world.run_until("the list of three is safe", |world| world.is_settled());
    world.finish_change();
    world.check_minority_loss(&[]);
}

#[test]
fn health_counts_the_nodes_that_may_still_be_lost() {
    let mut world = World::new(9, 1, uncached(), 10);
    world.fill(1);
    for (lost, spare_nodes, settled) in [(0, 5, true), (1, 4, true), (2, 3, false)] {
        world.crash(NodeId(lost));
        world.cluster.run_for(seconds(8));
        let health = world.cluster.archive(NodeId(8)).health(SHARD);
        assert_eq!(health.map(|it| (it.spare_nodes, it.settled)), Some((spare_nodes, settled)));
    }
}

#[test]
fn a_node_that_was_given_other_records_says_so() {
    let mut world = World::new(3, 1, uncached(), 11);
    let odd = world.cluster.nodes().into_iter().find(|&it| Some(it) != world.cluster.leaders[0]);
    world.cluster.archive(odd.unwrap()).append(SHARD, stream(99), 0, world.time_ms, "x".into());
    world.chatter(SHARD, 300);
    world.cluster.trims = false;
    world.store_all();
    assert!(matches!(world.cluster.faults[..], [Fault::Diverged { segment: 0, .. }]));
}
