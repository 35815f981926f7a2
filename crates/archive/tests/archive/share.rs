//! When a node that has just started says that it holds its share.

use hawser_archive::{Config, NodeId, Readability, Role, Share, SimDisk};

use crate::world::{DAY_MS, SHARD, World, seconds, stream, uncached};

/// Five nodes that have stored some segments, with the leader first.
fn five(config: Config, segments: usize, seed: u64) -> (World, [NodeId; 5]) {
    let mut world = World::new(5, 1, config, seed);
    world.fill(segments);
    let leader = world.cluster.leaders[0].unwrap();
    (world, [0, 1, 2, 3, 4].map(|step| NodeId((leader.0 + step) % 5)))
}

/// Stops within 10 ms of the moment that all these nodes hold their share, which must come in time.
fn await_share(
    world: &mut World,
    nodes: &[NodeId],
    within_s: u64,
    mut step: impl FnMut(&mut World),
) {
    // This log would otherwise be trimmed past most arrivals at once, and each costs a second.
    world.cluster.trims = false;
    let end = world.cluster.now + seconds(within_s);
    while !nodes.iter().all(|node| world.cluster.archive(*node).share() == Share::Held) {
        assert!(world.cluster.now < end, "{nodes:?} lack their share after {within_s} s");
        step(world);
        world.cluster.run_for(seconds(1) / 100);
    }
}

#[test]
fn any_minority_may_be_lost_the_moment_that_emptied_nodes_hold_their_share_again() {
    for seed in 0..4 {
        let slowly = Config { repair_bytes_per_s: 300_000, ..uncached() };
        let (mut world, [leader, a, b, c, d]) = five(slowly, 20, seed);
        let old = world.cluster.disks[&b].clone();
        world.fill(10);
        world.swap_disk(a, SimDisk::default());
        world.swap_disk(b, old);
        // Segments are stored faster than they are repaired.
        let mut steps = 0..;
        await_share(&mut world, &[a, b], 20, |world| {
            if steps.next().unwrap() % 20 == 0 {
                world.chatter(SHARD, 250);
            }
        });
        let others = if seed % 2 == 0 { [leader, c] } else { [c, d] };
        world.check_minority_loss(&others);
    }
}

#[test]
fn a_disk_that_shows_damage_is_read_in_full_though_it_is_larger_than_a_sample() {
    let (mut world, [leader, a, b, c, _]) = five(Config { seal_bytes: 1, ..uncached() }, 0, 6);
    for _ in 0..600 {
        world.chatter(SHARD, 3);
        world.cluster.run_for(seconds(3) / 10);
    }
    world.store_all();
    assert!(world.cluster.archive(leader).stats().segments > 512);
    for node in [a, b] {
        let disk = world.cluster.disks[&node].clone();
        (0..200).for_each(|_| _ = disk.corrupt(world.cluster.rng.u64(..)));
        world.swap_disk(node, disk);
    }
    await_share(&mut world, &[a, b], 9, |_| {});
    world.check_minority_loss(&[leader, c]);
}

#[test]
fn a_good_disk_needs_no_repair() {
    let (mut world, [_, node, ..]) = five(uncached(), 20, 1);
    let (repairs, disk) = (world.total(|it| it.repairs), world.cluster.disks[&node].clone());
    world.swap_disk(node, disk);
    await_share(&mut world, &[node], 1, |_| {});
    assert_eq!(world.total(|it| it.repairs), repairs);
}

#[test]
fn a_leader_forgets_a_nodes_word_when_it_hears_of_a_new_process_though_it_never_saw_it_go() {
    let (mut world, [leader, a, b, c, d]) = five(uncached(), 0, 2);
    [c, d].iter().for_each(|node| world.cluster.disks[node].set_full(true));
    world.chatter(SHARD, 300);
    world.cluster.run_for(seconds(1));
    assert_eq!(world.total(|it| it.fragments_written), 3, "one too few");
    world.swap_disk(a, SimDisk::default());
    world.cluster.disks[&a].set_full(true);
    await_share(&mut world, &[a], 2, |_| {});
    world.cluster.disks[&c].set_full(false);
    world.cluster.run_for(seconds(8));
    world.check_minority_loss(&[leader, b]);
}

#[test]
fn a_node_waits_for_a_holder_that_is_down_but_not_for_what_is_beyond_repair() {
    let (mut world, [leader, a, b, c, d]) = five(uncached(), 3, 3);
    world.crash(d);
    [a, b, c].into_iter().for_each(|node| world.swap_disk(node, SimDisk::default()));
    world.cluster.run_for(seconds(60));
    assert_eq!(world.cluster.archive(a).share(), Share::Lacking);

    let last_copy = world.cluster.disks[&d].clone();
    world.swap_disk(d, SimDisk::default());
    await_share(&mut world, &[leader, a, b, c, d], 30, |_| {});
    assert_eq!(world.total(|it| it.lost_fragments), 4 * 3);

    world.swap_disk(d, last_copy);
    world.run_until("the lost turn up", |world| world.total(|it| it.lacking_fragments) == 0);
    assert_eq!(world.total(|it| it.lost_fragments), 0);
}

/// What the leader says after a few rounds of its survey, and how many nodes raise the alarm.
fn readability(world: &mut World, leader: NodeId) -> (Option<Readability>, u64) {
    world.cluster.run_for(seconds(10));
    let health = world.cluster.archive(leader).health(SHARD);
    (health.map(|it| it.readability), world.total(|it| it.unreadable_shards))
}

#[test]
fn history_is_called_unreadable_if_the_nodes_that_are_up_have_slots_but_no_fragments() {
    let (mut world, [leader, a, b, c, d]) = five(uncached(), 3, 3);
    world.crash(d);
    assert_eq!(readability(&mut world, leader), (Some(Readability::Readable), 0));
    [a, b, c].into_iter().for_each(|node| world.swap_disk(node, SimDisk::default()));
    assert_eq!(readability(&mut world, leader), (Some(Readability::Unreadable), 4));
    world.cluster.start(d);
    assert_eq!(readability(&mut world, leader), (Some(Readability::Readable), 0));
}

#[test]
fn nodes_that_each_lack_a_fragment_still_count_for_the_segments_that_they_hold() {
    let (mut world, [leader, a, b, c, d]) = five(uncached(), 2, 3);
    for (node, segment) in [(a, 0), (b, 1)] {
        let disk = world.cluster.disks[&node].clone();
        assert!(disk.tear(segment));
        disk.set_full(true);
        world.swap_disk(node, disk);
    }
    [c, d].into_iter().for_each(|node| world.crash(node));
    assert_eq!(readability(&mut world, leader), (Some(Readability::Readable), 0));
    assert_eq!(world.total(|it| it.lacking_fragments), 2);
}

#[test]
fn a_node_does_not_wait_for_what_has_expired() {
    let (mut world, [_, node, ..]) = five(uncached(), 3, 4);
    world.swap_disk(node, SimDisk::default());
    world.cluster.disks[&node].set_full(true);
    world.cluster.run_for(seconds(30));
    assert_eq!(world.cluster.archive(node).share(), Share::Lacking);
    world.expire(world.time_ms + DAY_MS);
    await_share(&mut world, &[node], 1, |_| {});
}

#[test]
fn a_node_that_let_a_placement_stall_is_repaired_as_soon_as_it_is_back() {
    let (mut world, [_, node, ..]) = five(uncached(), 3, 5);
    world.swap_disk(node, SimDisk::default());
    world.cluster.disks[&node].set_full(true);
    world.cluster.run_for(seconds(15));
    world.swap_disk(node, SimDisk::default());
    await_share(&mut world, &[node], 5, |_| {});
}

#[test]
fn a_holder_that_is_out_of_descriptors_is_waited_for() {
    let (mut world, [leader, a, b, c, d]) = five(uncached(), 20, 7);
    [c, d].iter().for_each(|node| world.cluster.disks[node].set_starved(true));
    [a, b].into_iter().for_each(|node| world.swap_disk(node, SimDisk::default()));
    world.cluster.run_for(seconds(30));
    assert_eq!(world.total(|it| it.lost_fragments), 0);
    [c, d].iter().for_each(|node| world.cluster.disks[node].set_starved(false));
    await_share(&mut world, &[a, b], 30, |_| {});
    world.check_minority_loss(&[leader, c]);
}

#[test]
fn an_emptied_node_is_repaired_over_a_link_too_slow_for_all_that_it_is_offered() {
    let (mut world, [_, node, ..]) = five(uncached(), 0, 8);
    for _ in 0..6 {
        world.append(SHARD, &[(stream(0), 64 << 10); 80]);
        world.store_all();
    }
    // One fragment alone takes 13 s, which is longer than a placement may stand idle.
    world.cluster.links.insert(node, (200_000, world.cluster.now));
    world.swap_disk(node, SimDisk::default());
    await_share(&mut world, &[node], 1200, |_| {});
}

/// Bug C9.
#[test]
fn a_region_that_has_missed_segments_rebuilds_its_own_fragments_from_one_copy() {
    let mut world = World::new(9, 1, uncached(), 8);
    let first = (world.cluster.leaders[0].unwrap().0 + 1) % 3;
    let region = [0, 3, 6].map(|it| NodeId(first + it));
    region.iter().for_each(|node| world.crash(*node));
    for _ in 0..8 {
        world.append(SHARD, &[(stream(0), 64 << 10); 16]);
        world.store_all();
    }
    world.cluster.run_for(seconds(20));
    region.iter().for_each(|node| world.cluster.start(*node));
    await_share(&mut world, &region, 30, |_| {});
    let here: u64 = region.iter().map(|node| world.cluster.process(*node).stats().repairs).sum();
    assert!(here >= 8 && here == world.total(|it| it.repairs), "{here} were rebuilt in the region");
}

/// Bug C4.
#[test]
fn a_rebuild_over_thin_links_holds_up_no_read_and_gives_up_no_fragment() {
    let (mut world, nodes, _) = begin_a_rebuild_over_thin_links();
    world.cluster.links.clear();
    await_share(&mut world, &[nodes[1]], 300, |_| {});
    assert_eq!(world.cluster.process(nodes[1]).stats().lacking_fragments, 0);
    world.check_minority_loss(&[nodes[0], nodes[2]]);
}

/// Every helper must answer a read meanwhile. Also returns the bytes that had been sent before.
fn begin_a_rebuild_over_thin_links() -> (World, [NodeId; 5], u64) {
    let (mut world, nodes) = five(Config { fetch_bytes: 4 << 20, ..uncached() }, 0, 8);
    for _ in 0..12 {
        world.append(SHARD, &[(stream(0), 64 << 10); 80]);
        world.append(SHARD, &[(stream(1), 100)]);
        world.store_all();
    }
    world.cluster.run_for(seconds(30));
    world.cluster.links.extend(nodes.map(|node| (node, (200_000, world.cluster.now))));
    let before = world.cluster.sent_bytes;
    world.swap_disk(nodes[1], SimDisk::default());
    world.cluster.run_for(seconds(10));
    for helper in [0, 2, 3, 4].map(|at| nodes[at]) {
        let read = world.cluster.archive(helper).read(SHARD, stream(1), 0, 100);
        let hawser_archive::Read::Pending(ticket) = read else { panic!("it was in memory") };
        world.cluster.run_for(seconds(5));
        assert!(matches!(world.cluster.process(helper).answers.get(&ticket), Some((_, Ok(_)))));
    }
    (world, nodes, before)
}

/// Bug C4.
#[test]
fn a_rebuild_over_thin_links_repeats_little() {
    let (mut world, nodes, before) = begin_a_rebuild_over_thin_links();
    await_share(&mut world, &[nodes[1]], 300, |_| {});
    let sent = world.cluster.sent_bytes - before;
    assert!(sent < 2 * 12 * 80 * (64 << 10), "{sent} bytes");
}

#[test]
fn being_asked_for_what_is_beyond_repair_does_not_keep_a_node_waiting() {
    let mut world = World::new(5, 32, Config { seal_bytes: 1, ..uncached() }, 9);
    for _ in 0..20 {
        world.cluster.shards().for_each(|shard| world.chatter(shard, 3));
        world.cluster.run_for(seconds(3) / 10);
    }
    world.store_all();
    world.cluster.trims = false;
    let emptied = [1, 2, 3, 4].map(NodeId);
    emptied.into_iter().for_each(|node| world.swap_disk(node, SimDisk::default()));
    world.run_until("all is given up", |world| {
        let lost = world.total(|it| it.lost_fragments);
        lost > 0 && lost == world.total(|it| it.lacking_fragments)
    });
    await_share(&mut world, &emptied, 1, |_| {});
}

#[test]
fn a_member_is_repaired_while_most_of_the_next_list_has_yet_to_start() {
    let mut world = World::new(3, 1, uncached(), 10);
    world.fill(3);
    world.cluster.roles.extend((3..7).map(|id| (NodeId(id), Role::Joining)));
    let node = NodeId((world.cluster.leaders[0].unwrap().0 + 1) % 3);
    world.swap_disk(node, SimDisk::default());
    await_share(&mut world, &[node], 10, |_| {});
}

#[test]
fn a_holder_whose_reads_fail_is_waited_for_until_they_work_or_its_disk_is_changed() {
    for passes in [true, false] {
        let (mut world, [leader, a, b, c, d]) = five(uncached(), 20, 11);
        [c, d].iter().for_each(|node| world.cluster.disks[node].set_failing(true));
        [a, b].into_iter().for_each(|node| world.swap_disk(node, SimDisk::default()));
        world.cluster.run_for(seconds(30));
        assert_eq!(world.total(|it| it.lost_fragments), 0);
        for node in [c, d] {
            match passes {
                true => world.cluster.disks[&node].set_failing(false),
                false => world.swap_disk(node, SimDisk::default()),
            }
        }
        await_share(&mut world, &[a, b], 30, |_| {});
        if passes {
            world.check_minority_loss(&[leader, c]);
        }
    }
}

#[test]
fn history_is_recoded_over_links_too_slow_for_one_fragment_in_a_placements_time() {
    let mut world = World::new(1, 1, uncached(), 12);
    for _ in 0..5 {
        world.append(SHARD, &[(stream(0), 64 << 10); 50]);
        world.store_all();
    }
    for node in [1, 2].map(NodeId) {
        world.cluster.links.insert(node, (200_000, world.cluster.now));
        world.join(node);
    }
    world.cluster.run_for(seconds(5));
    world.run_until("history has moved", |world| world.is_settled());
    world.finish_change();
    world.check_minority_loss(&[NodeId(0)]);
}

/// Bug C6. Three files are too few for a sample to be sure of finding.
#[test]
fn a_disk_with_a_cut_fragment_or_a_damaged_log_is_read_in_full() {
    let (mut world, [_, a, b, ..]) = five(Config { seal_bytes: 1, ..uncached() }, 0, 6);
    for _ in 0..600 {
        world.chatter(SHARD, 3);
        world.cluster.run_for(seconds(3) / 10);
    }
    world.store_all();
    world.cluster.config.scrub_bytes_per_s = 1;
    for (node, is_cut) in [(a, true), (b, false)] {
        let disk = world.cluster.disks[&node].clone();
        assert!([100, 200, 300].into_iter().all(|file| disk.corrupt(file)));
        assert!(!is_cut || disk.tear(400));
        world.cluster.config.is_disk_suspect = !is_cut;
        world.swap_disk(node, disk);
        await_share(&mut world, &[node], 9, |_| {});
        assert_eq!(world.cluster.archive(node).stats().fragments_damaged, 3 + u64::from(is_cut));
    }
}
