//! The whole copies of recent segments that each region keeps.

use std::collections::BTreeSet;

use hawser_archive::{Config, Disk, DiskSpace, Durability, NodeId, SimDisk, SpaceLevel};

use crate::world::{Ask, DAY_MS, HOUR_MS, Question, World, seconds, uncached};

const NODE: NodeId = NodeId(0);

/// Three regions of three nodes, with 30 segments.
fn keeping(seed: u64) -> World {
    let config = Config { keeper_bytes: Config::default().keeper_bytes, ..uncached() };
    let mut world = World::new(9, 1, config, seed);
    world.fill(30);
    world.cluster.run_for(seconds(5));
    world
}

/// Reads and checks everything, and returns how many fetches no keeper of the reader's region could answer.
fn misses(world: &mut World) -> u64 {
    let count = |world: &World| {
        world.total(|it| it.fetches_kept_far + it.fetches_direct + it.fetches_decoded)
    };
    let before = count(world);
    assert_eq!(world.read_everything(), Ok(()));
    count(world) - before
}

fn kept(world: &World, node: NodeId) -> Vec<(String, u64)> {
    world.cluster.disks[&node].list("kept").unwrap()
}

/// The same with a shard at home in each region.
fn keeping_at_home(seed: u64, keeper_bytes: u64) -> World {
    let mut world =
        World::new(9, 3, Config { keeper_bytes, shards_per_region: 1, ..uncached() }, seed);
    // A node that is restored from a snapshot has not built the segments before it.
    world.cluster.trims = false;
    world.fill(30);
    world.cluster.run_for(seconds(5));
    world
}

/// Has [`NODE`] read and check a shard, and returns the bytes that nodes sent each other for that.
fn bytes_to_read(world: &mut World, shard: u16) -> u64 {
    let before = world.total(|it| it.reader_sent_bytes);
    let streams = world.history.streams.keys().copied().filter(|(it, _)| it.0 == shard);
    for (shard, stream) in Vec::from_iter(streams) {
        let mut next = Some(0);
        while let Some(number) = next {
            let ask = Ask::From { number, max_bytes: 256 << 10 };
            let page = world.answer(&Question { node: NODE, shard, stream, ask }).unwrap();
            next = page.records.last().filter(|_| page.more).map(|last| last.number + 1);
        }
    }
    world.total(|it| it.reader_sent_bytes) - before
}

/// The numbers of the segments of a shard that [`NODE`] has copies of.
fn kept_of(world: &World, shard: u16) -> BTreeSet<u64> {
    let number =
        |name: &str| name.strip_prefix(&format!("{shard}-"))?.split('-').next()?.parse().ok();
    kept(world, NODE).iter().filter_map(|(name, _)| number(name)).collect()
}

#[test]
fn a_node_reads_its_own_regions_shards_from_its_own_disk_even_after_a_restart() {
    let mut world = keeping_at_home(1, u64::MAX);
    assert_eq!(bytes_to_read(&mut world, 0), 0);
    assert!(bytes_to_read(&mut world, 1) > 1_000_000 && kept_of(&world, 1).len() < 20);
    world.swap_disk(NODE, world.cluster.disks[&NODE].clone());
    world.cluster.run_for(seconds(70));
    assert_eq!(bytes_to_read(&mut world, 0), 0);
    assert_eq!(world.total(|it| it.keeper_bytes), world.disk_bytes(Durability::Scratch));
}

#[test]
fn the_oldest_home_copies_give_way_before_any_that_the_region_relies_on() {
    let mut world = keeping_at_home(2, 3_200_000);
    let at_home = kept_of(&world, 0);
    assert!(at_home.len() < 30 && (26..30).all(|it| at_home.contains(&it)), "{at_home:?}");
    assert_eq!((misses(&mut world), world.total(|it| it.refilled_bytes)), (0, 0));
}

#[test]
fn home_copies_that_are_lost_or_damaged_are_read_from_keepers_and_not_refilled() {
    let mut world = keeping_at_home(3, u64::MAX);
    let disk = &world.cluster.disks[&NODE];
    for (name, length) in kept(&world, NODE) {
        disk.write(&format!("kept/{name}"), &vec![0; length as usize], Durability::Scratch)
            .unwrap();
    }
    assert!(bytes_to_read(&mut world, 0) > 1_000_000);
    world.cluster.trims = true;
    world.fill(1);
    world.swap_disk(NODE, SimDisk::default());
    world.cluster.run_for(seconds(70));
    assert!(kept_of(&world, 0).len() < 20);
    assert_eq!(misses(&mut world), 0);
}

#[test]
fn copies_outlast_a_restart_of_every_node() {
    let mut world = keeping(1);
    for node in world.cluster.nodes() {
        world.swap_disk(node, world.cluster.disks[&node].clone());
    }
    world.cluster.run_for(seconds(70));
    assert_eq!((misses(&mut world), world.total(|it| it.refilled_bytes)), (0, 0));
    assert_eq!(world.total(|it| it.keeper_bytes), world.disk_bytes(Durability::Scratch));
}

#[test]
fn a_copy_stays_for_sixteen_hours_and_no_longer() {
    let mut world = keeping(2);
    let before = world.disk_bytes(Durability::Scratch);
    world.time_ms += 16 * HOUR_MS;
    world.fill(1);
    assert_eq!(misses(&mut world), 0);
    world.time_ms += 1;
    world.fill(1);
    world.cluster.run_for(seconds(70));
    assert!(world.disk_bytes(Durability::Scratch) < before / 10 && misses(&mut world) > 0);
}

#[test]
fn an_emptied_disk_is_refilled_at_a_limited_rate() {
    let mut world = keeping(3);
    let before = kept(&world, NODE);
    world.cluster.config.repair_bytes_per_s = 20_000;
    world.swap_disk(NODE, SimDisk::default());
    world.cluster.run_for(seconds(30));
    assert!((1..=5).contains(&kept(&world, NODE).len()) && before.len() > 5);
    world.run_until("it is refilled", |world| kept(world, NODE) == before);
    assert_eq!(misses(&mut world), 0);
}

#[test]
fn the_next_keeper_stands_in_for_one_that_is_down_and_refills_it_from_within_the_region() {
    let mut world = keeping(4);
    world.crash(NODE);
    let refilled = world.total(|it| it.refilled_bytes);
    world.cluster.run_for(seconds(50));
    assert_eq!(world.total(|it| it.refilled_bytes), refilled, "it may only be restarting");
    world.cluster.run_for(seconds(20));
    world.fill(10);
    world.cluster.run_for(seconds(5));
    assert_eq!(misses(&mut world), 0);

    world.cluster.start(NODE);
    world.cluster.run_for(seconds(60));
    let stats = world.cluster.archive(NODE).stats();
    assert!(stats.refilled_bytes > 0 && stats.refilled_bytes < stats.fetches_kept * 100_000);
    assert_eq!(misses(&mut world), 0);
}

#[test]
fn a_damaged_copy_gives_no_wrong_byte_and_is_replaced() {
    let mut world = keeping(5);
    let contents = |disk: &SimDisk| {
        let read = |(name, length)| {
            let path = format!("kept/{name}");
            (disk.read(&path, 0..length as usize).unwrap(), path)
        };
        Vec::from_iter(disk.list("kept").unwrap().into_iter().map(read))
    };
    let disk = world.cluster.disks[&NODE].clone();
    let sound = contents(&disk);
    for (n, (content, path)) in sound.iter().enumerate() {
        let mut wrong = if n % 3 == 0 { Vec::new() } else { sound[n - 1].0.clone() };
        wrong.resize(if n % 3 == 2 { 5000 } else { content.len() }, 0);
        disk.write(path, &wrong, Durability::Scratch).unwrap();
    }
    disk.write("kept/999-0-0-1-0-1-1", &[0; 5], Durability::Scratch).unwrap();
    disk.write("kept/notes.txt", b"?", Durability::Scratch).unwrap();
    world.swap_disk(NODE, disk);
    assert!(misses(&mut world) > 0);
    world.run_until("all are sound", |world| contents(&world.cluster.disks[&NODE]) == sound);
}

/// Bug KS1.
#[test]
fn a_copy_that_was_asked_for_before_it_was_written_stays() {
    let mut world = keeping(11);
    let before = kept(&world, NODE).len();
    (world.cluster.report_delay_ms, world.cluster.trims) = (30_000, false);
    world.cluster.hold_jobs(NODE);
    for _ in 0..10 {
        world.cluster.shards().for_each(|shard| world.chatter(shard, 250));
        world.cluster.run_for(seconds(1));
    }
    let ask = Ask::From { number: 0, max_bytes: usize::MAX / 2 };
    for (shard, stream) in Vec::from_iter(world.history.streams.keys().copied()) {
        world.ask(&Question { node: NodeId(6), shard, stream, ask });
    }
    world.cluster.run_for(seconds(2));
    assert!(world.total(|it| it.fetches_kept_far + it.fetches_direct + it.fetches_decoded) > 0);
    world.cluster.release_jobs(NODE);
    world.cluster.run_for(seconds(25));
    let (written, refilled) = (kept(&world, NODE), world.total(|it| it.refilled_bytes));
    world.cluster.run_for(seconds(100));
    assert!(written.len() > before && kept(&world, NODE) == written);
    assert_eq!(world.total(|it| it.refilled_bytes), refilled);
}

#[test]
fn a_copy_that_has_been_deleted_is_replaced() {
    let mut world = keeping(12);
    let before = kept(&world, NODE);
    world.cluster.disks[&NODE].remove(&format!("kept/{}", before[0].0)).unwrap();
    assert!(misses(&mut world) > 0);
    world.run_until("it is back", |world| kept(world, NODE) == before);
}

#[test]
fn copies_from_another_history_are_not_read_and_are_removed() {
    let (mut world, mut other) = (keeping(6), keeping(7));
    other.fill(30);
    let before = kept(&world, NODE);
    world.swap_disk(NODE, other.cluster.disks[&NODE].clone());
    assert_eq!(world.read_everything(), Ok(()));
    world.run_until("only its own are left", |world| kept(world, NODE) == before);
}

#[test]
fn copies_that_expired_while_a_node_was_down_are_removed() {
    let mut world = keeping(8);
    world.crash(NODE);
    world.expire(world.time_ms + DAY_MS);
    world.cluster.start(NODE);
    world.cluster.run_for(seconds(2));
    assert_eq!(world.disk_bytes(Durability::Scratch), 0);
}

#[test]
fn the_cache_gives_up_as_much_room_as_is_needed_and_counts_as_free() {
    let mut world = keeping(9);
    let before = world.cluster.disks[&NODE].bytes(Durability::Scratch);
    let mut leave_free = |free_bytes| {
        let archive = world.cluster.archive(NODE);
        let (reserve_bytes, cache_bytes) = (100_000, archive.keeper_bytes());
        let space = DiskSpace { free_bytes, reserve_bytes, cache_bytes, ..DiskSpace::default() };
        let space = DiskSpace { capacity_bytes: 1 << 30, ..space };
        archive.set_disk_space(NODE, space);
        world.cluster.run_for(seconds(70));
        (before - world.cluster.disks[&NODE].bytes(Durability::Scratch), space.level())
    };
    assert_eq!(leave_free(500_000), (0, SpaceLevel::Ample));
    assert!(matches!(leave_free(250_000), (250_000..350_000, SpaceLevel::Ample)));
    assert_eq!(leave_free(10_000_000), (0, SpaceLevel::Ample));
}

#[test]
fn a_cache_that_has_all_the_room_it_may_have_is_neither_emptied_by_a_restart_nor_shrunk_twice() {
    let mut world = keeping(10);
    let before = kept(&world, NODE).len();
    let report = |world: &mut World, free_bytes| {
        let archive = world.cluster.archive(NODE);
        let (reserve_bytes, cache_bytes) = (100_000, archive.keeper_bytes());
        let space = DiskSpace { free_bytes, reserve_bytes, cache_bytes, ..DiskSpace::default() };
        archive.set_disk_space(NODE, DiskSpace { capacity_bytes: 1 << 30, ..space });
    };
    world.swap_disk(NODE, world.cluster.disks[&NODE].clone());
    report(&mut world, 500_000);
    world.cluster.run_for(seconds(2));
    assert_eq!(kept(&world, NODE).len(), before);

    // The disk is measured many times before the removal has run.
    (0..100).for_each(|_| report(&mut world, 499_000));
    world.cluster.run_for(seconds(2));
    assert_eq!(kept(&world, NODE).len(), before - 1);
}
