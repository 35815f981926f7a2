//! Blobs are as safe as segments, without passing through the log.

use std::time::Duration;

use bytes::Bytes;
use hawser_archive::{Blob, Durability, NodeId, ShardId, SimDisk, Snapshot};

use crate::cluster::Entry;
use crate::world::{World, seconds, uncached};

const SHARD: ShardId = ShardId(0);

fn content(name: u8) -> Bytes {
    let mut bytes = vec![0; 300_000];
    fastrand::Rng::with_seed(name.into()).fill(&mut bytes);
    bytes.into()
}

/// Returns at the first instant at which the leader has it as stored.
fn put(world: &mut World, name: u8, time_ms: u64) {
    let (blob, bytes) = (Blob { name: [name; 32], time_ms, mark: 7 }, content(name));
    for _ in 0..12_000 {
        let leader = world.cluster.leaders[0].unwrap();
        let archive = world.cluster.archive(leader);
        if archive.blobs(SHARD, blob.name).any(|stored| stored == blob) {
            return;
        }
        archive.put_blob(SHARD, blob, time_ms, bytes.clone());
        world.cluster.run_for(Duration::from_millis(10));
    }
    panic!("blob {name} was never stored");
}

fn is_readable(world: &mut World, node: NodeId, name: u8) -> bool {
    world.cluster.archive(node).read_blob(SHARD, [name; 32]);
    world.cluster.run_for(seconds(30));
    let read = world.cluster.process(node).blobs_read.remove(&[name; 32]).expect("an answer");
    read.inspect(|bytes| assert!(*bytes == content(name))).is_ok()
}

fn disk_bytes(world: &World) -> u64 {
    world.cluster.disks.values().map(|disk| disk.bytes(Durability::Synced)).sum()
}

#[test]
fn any_minority_can_be_lost_as_soon_as_a_blob_is_stored() {
    for seed in 0..48 {
        let nodes = [1, 3, 4, 5, 9, 40][seed as usize % 6];
        let mut world = World::new(nodes, 1, uncached(), seed);
        let (mut all, minority) = (world.cluster.nodes(), (nodes as usize - 1) / 2);
        world.cluster.rng.shuffle(&mut all);
        // Some take no fragment, and the minority is then drawn from those that do.
        let deaf = all.iter().rev().filter(|it| Some(**it) != world.cluster.leaders[0]);
        world.cluster.deaf = deaf.take(world.cluster.rng.usize(..=minority)).copied().collect();
        world.cluster.loss = 0.03;
        put(&mut world, 1, 1000);
        all[..minority].iter().for_each(|node| world.crash(*node));
        (world.cluster.deaf, world.cluster.loss) = (Vec::new(), 0.0);
        world.cluster.leaders[0] = None;
        world.cluster.run_for(seconds(1));
        assert!(is_readable(&mut world, all[minority], 1), "seed {seed}");
        let snapshot = &world.cluster.logs[0].snapshot;
        let rest = match &snapshot[..] {
            [] => 0,
            bytes => Snapshot::decode(bytes).unwrap().without_arrivals().encode().len(),
        };
        assert!(rest < 300, "the log holds only its manifest");
        assert!(snapshot.len() <= rest + 11 * nodes as usize, "and an arrival for each node");
    }
}

#[test]
fn the_blobs_read_last_stay_however_small_the_cache() {
    let config = hawser_archive::Config { blob_cache_bytes: 0, ..uncached() };
    let mut world = World::new(3, 1, config, 1);
    for name in 0..6 {
        put(&mut world, name, 1000);
        world.cluster.run_for(seconds(1));
        assert!(is_readable(&mut world, NodeId(0), name));
    }
    let archive = world.cluster.archive(NodeId(0));
    assert!((0..6).filter(|name| archive.cached_blob([*name; 32]).is_some()).eq(2..6));
}

#[test]
fn history_is_not_settled_while_a_blob_lacks_fragments() {
    for repairs in [false, true] {
        let repair_bytes_per_s = if repairs { 32 << 20 } else { 0 };
        let config = hawser_archive::Config { repair_bytes_per_s, ..uncached() };
        let mut world = World::new(5, 1, config, 1);
        put(&mut world, 1, 1000);
        world.run_until("it is settled", |world| world.is_settled());
        let whole = disk_bytes(&world);
        for node in [NodeId(1), NodeId(2)] {
            world.swap_disk(node, SimDisk::default());
            world.cluster.start(node);
        }
        world.cluster.elect();
        world.cluster.run_for(seconds(30));
        assert_eq!((world.is_settled(), disk_bytes(&world) == whole), (repairs, repairs));
    }
}

#[test]
fn a_blob_that_is_stored_again_outlasts_its_first_time_and_then_leaves_nothing() {
    let mut world = World::new(5, 1, uncached(), 1);
    for (name, time_ms) in [(1, 1000), (2, 2000), (1, 3000)] {
        put(&mut world, name, time_ms);
    }
    world.cluster.commit(SHARD, Entry::ExpireBlobs { before_time_ms: 3000 });
    world.cluster.run_for(seconds(1));
    assert_eq!([1, 2].map(|name| is_readable(&mut world, NodeId(3), name)), [true, false]);
    assert!((750_000..760_000).contains(&disk_bytes(&world)));
    world.cluster.commit(SHARD, Entry::ExpireBlobs { before_time_ms: 3001 });
    world.cluster.run_for(seconds(1));
    assert_eq!((disk_bytes(&world), world.total(|stats| stats.blobs)), (0, 0));
}

#[test]
fn blobs_are_stored_over_links_whose_queues_outlast_a_timeout() {
    const BYTES_PER_S: u64 = 50_000;
    // With three nodes a fragment is several pieces, and with fifteen it is less than one.
    for (nodes, blobs) in [(3, 4), (15, 24)] {
        let mut world = World::new(nodes, 1, uncached(), 1);
        let (leader, start) = (world.cluster.leaders[0].unwrap(), world.cluster.now);
        let followers = world.cluster.nodes().into_iter().filter(|node| *node != leader);
        world.cluster.links.extend(followers.map(|node| (node, (BYTES_PER_S, start))));
        let sent_before = world.cluster.sent_bytes;
        world.run_until("the blobs are stored", |world| {
            let archive = world.cluster.archive(leader);
            let mut is_done = true;
            for name in 0..blobs {
                if archive.blobs(SHARD, [name; 32]).next().is_none() {
                    let blob = Blob { name: [name; 32], time_ms: 1000, mark: 7 };
                    archive.put_blob(SHARD, blob, 1000, content(name));
                    is_done = false;
                }
            }
            is_done
        });
        world.run_until("it is settled", |world| world.is_settled());
        let (sent, stored) = (world.cluster.sent_bytes - sent_before, disk_bytes(&world));
        assert!(sent < 2 * stored, "{sent} bytes were sent to store {stored} on {nodes} nodes");
    }
}

/// Bug YA3. On the second link, one blob takes longer than a placement may.
#[test]
fn a_burst_of_blobs_crosses_a_thin_link_once() {
    for (blobs, bytes_per_s) in [(24, 750_000), (3, 60_000)] {
        let mut world = World::new(3, 1, uncached(), 1);
        let (leader, start) = (world.cluster.leaders[0].unwrap(), world.cluster.now);
        let followers = world.cluster.nodes().into_iter().filter(|node| *node != leader);
        world.cluster.links.extend(followers.map(|node| (node, (bytes_per_s, start))));
        let sent_before = world.cluster.sent_bytes;
        world.run_until("the blobs are stored", |world| {
            let archive = world.cluster.archive(leader);
            for name in 0..blobs {
                let blob = Blob { name: [name; 32], time_ms: 1000, mark: 7 };
                archive.put_blob(SHARD, blob, 1000, vec![name; 1 << 20].into());
            }
            (0..blobs).all(|name| archive.blobs(SHARD, [name; 32]).next().is_some())
        });
        let sent = (world.cluster.sent_bytes - sent_before) as f64 / f64::from(2 << 20);
        assert!(sent < 1.1 * f64::from(blobs), "each follower was sent {sent:.1} MiB for {blobs}");
        assert_eq!(world.total(|it| it.replans), 0);
    }
}

/// Bug YA4.
#[test]
fn many_blobs_are_read_over_a_thin_link_and_cross_it_once() {
    let (mut world, reader, names) = (World::new(9, 1, uncached(), 1), NodeId(0), 1..=24);
    names.clone().for_each(|name| put(&mut world, name, 1000));
    [3, 6].into_iter().for_each(|node| world.crash(NodeId(node)));
    world.cluster.run_for(seconds(5));
    world.cluster.links.insert(reader, (200_000, world.cluster.now));
    let began = world.cluster.now;
    names.clone().for_each(|name| world.cluster.archive(reader).read_blob(SHARD, [name; 32]));
    world.run_until("all are read", |world| world.cluster.process(reader).blobs_read.len() == 24);
    let bytes: usize = names.clone().map(|name| content(name).len()).sum();
    assert!((world.cluster.now - began).as_secs() <= bytes as u64 / 200_000);
    for name in names {
        assert_eq!(world.cluster.process(reader).blobs_read[&[name; 32]], Ok(content(name)));
    }
}

/// Bug ZE1. A row takes a second on that link.
#[test]
fn blobs_are_read_from_other_holders_than_one_with_a_thin_link() {
    let mut world = World::new(9, 1, uncached(), 1);
    (0..30).for_each(|name| put(&mut world, name, 1000));
    world.cluster.run_for(seconds(2));
    world.cluster.uplinks.insert(NodeId(8), (60_000, world.cluster.now));
    let mut late = 0;
    for name in 0..30 {
        let began = world.cluster.now;
        world.cluster.archive(NodeId(1)).read_blob(SHARD, [name; 32]);
        while !world.cluster.process(NodeId(1)).blobs_read.contains_key(&[name; 32]) {
            world.cluster.run_for(Duration::from_millis(10));
        }
        late += usize::from(world.cluster.now - began > seconds(1) / 2);
    }
    assert!((1..=2).contains(&late), "{late} waited for it");
    let read = &world.cluster.process(NodeId(1)).blobs_read;
    assert!(read.iter().all(|(name, bytes)| *bytes == Ok(content(name[0]))));
}

#[test]
fn either_of_two_disks_can_be_changed_as_soon_as_a_blob_is_stored() {
    let mut world = World::new(2, 1, uncached(), 1);
    let other = NodeId(1 - world.cluster.leaders[0].unwrap().0);
    world.cluster.links.insert(other, (100_000, world.cluster.now));
    put(&mut world, 1, 1000);
    let mut remains = world.remains(&[other]);
    remains.cluster.run_for(seconds(1));
    assert!(is_readable(&mut remains, other, 1));
}
