//! Disk, memory, snapshots and restarts, against the bytes retained.

use std::time::{Duration, Instant};

use bytes::Bytes;
use hawser_archive::{Archive, Config, NodeId, Record, ShardId, Snapshot, Stats};

use crate::{
    cluster::Entry,
    rig::{Rig, resident_mb},
    traffic::{GROUPS, Traffic, group},
};

const MB: f64 = 1e6;

/// Gives each shard `rate` records a second until so many bytes have gone in. Returns how many did.
fn load(rig: &mut Rig, traffic: &mut [Traffic], rate: usize, bytes: u64) -> u64 {
    let mut loaded = 0;
    while loaded < bytes {
        let time_ms = rig.cluster.now.as_millis() as u64;
        for (shard, traffic) in rig.cluster.shards().zip(&mut *traffic) {
            let records: Vec<_> = (0..rate).map(|_| traffic.next(time_ms)).collect();
            loaded += records.iter().map(|(_, record)| record.data.len() as u64).sum::<u64>();
            rig.cluster.commit(shard, Entry::Records(records));
        }
        rig.cluster.run_for(Duration::from_secs(1));
    }
    loaded
}

fn verify(rig: &mut Rig, shard: ShardId, traffic: &Traffic, groups: impl Iterator<Item = usize>) {
    for n in groups {
        let node = rig.cluster.rng.choice(rig.cluster.nodes()).unwrap();
        let records = rig.read(node, shard, group(n));
        let expected = (0..traffic.counts[n]).map(|number| (number, traffic.data(n, number)));
        assert!(records.into_iter().map(|it| (it.number, it.data)).eq(expected));
    }
}

fn fetches(stats: &Stats) -> u64 {
    stats.fetches_direct + stats.fetches_decoded
}

pub(crate) fn forty() {
    let (usual, early) = (Config::default().seal_age, Duration::from_secs(300));
    for (rate, bytes, seal_age) in [
        (3750, 1_000_000_000, usual),
        (15, 30_000_000, usual),
        (1, 10_000_000, usual),
        (1, 10_000_000, early),
    ] {
        let mut rig = Rig::new(
            40,
            2,
            Config { recent_bytes: 0, cache_bytes: 0, seal_age, ..Config::default() },
        );
        let mut traffic = [Traffic::new(1), Traffic::new(2)];
        let began = Instant::now();
        let loaded = load(&mut rig, &mut traffic, rate, bytes) as f64;
        rig.store_all();
        println!(
            "{rate}/s a shard, sealed by {seal_age:?}: {:.0} MB stored at {:.3} bytes a byte, {:.2} ms a MB a node, {:.0} KB sent",
            loaded / MB,
            rig.disk_bytes() as f64 / loaded,
            began.elapsed().as_secs_f64() * 1e3 / 40.0 / (loaded / MB),
            rig.cluster.sent_bytes as f64 / 1e3,
        );

        let lost = rig.cluster.rng.choose_multiple(0..40, 19);
        lost.into_iter().for_each(|node| rig.cluster.stop(NodeId(node)));
        rig.cluster.elect();
        rig.cluster.run_for(Duration::from_secs(1));
        let (began, sent) = (Instant::now(), rig.cluster.sent_bytes);
        for (shard, traffic) in rig.cluster.shards().zip(&traffic) {
            verify(&mut rig, shard, traffic, 0..GROUPS);
        }
        println!(
            "  all read from 21 nodes in {:.1} s on one core: {} fetches, {} decoded, {:.1} bytes sent a byte",
            began.elapsed().as_secs_f64(),
            rig.total(fetches),
            rig.total(|it| it.fetches_decoded),
            (rig.cluster.sent_bytes - sent) as f64 / loaded,
        );
    }
}

/// Reports on the only node, and restarts it.
fn restart(rig: &mut Rig) {
    let node = NodeId(0);
    let (stats, resident) = (rig.cluster.archive(node).stats(), resident_mb());
    let snapshots: usize = rig.cluster.logs.iter().map(|log| log.snapshot.len()).sum();

    let began = Instant::now();
    let mut archive = Archive::new(Config::default(), node, rig.cluster.logs.len() as u16, 0);
    for (shard, log) in rig.cluster.shards().zip(&rig.cluster.logs) {
        archive.restore(shard, Snapshot::decode(&log.snapshot).unwrap());
    }
    let restored = began.elapsed();

    rig.cluster.stop(node);
    let began = Instant::now();
    rig.cluster.start(node);
    let settled = |archive: &Archive, shard| archive.health(shard).is_some_and(|it| it.settled);
    while !rig.cluster.shards().all(|shard| settled(rig.cluster.archive(node), shard)) {
        rig.cluster.run_for(Duration::from_secs(1));
    }
    println!(
        "{:.1} GB in {} segments: index {:.1} MB, caches {:.0} MB, process {resident} MB, \
         snapshots {:.2} MB, restored in {restored:.1?}, restored and audited in {:.1?}",
        stats.stored_bytes as f64 / 1e9,
        stats.segments,
        stats.index_bytes as f64 / MB,
        stats.cache_bytes as f64 / MB,
        snapshots as f64 / MB,
        began.elapsed(),
    );
}

/// One node has the same index and as many files as each of 40 would, so one is enough.
pub(crate) fn growth() {
    let mut rig = Rig::new(1, 40, Config::default());
    let mut traffic: Vec<_> = (0..40).map(Traffic::new).collect();
    for gigabytes in [2, 4, 14] {
        load(&mut rig, &mut traffic, 3750, gigabytes * 1_000_000_000);
        rig.store_all();
        restart(&mut rig);
    }
    for (shard, traffic) in rig.cluster.shards().zip(&traffic) {
        verify(&mut rig, shard, traffic, (0..GROUPS).step_by(50));
    }
}

/// One shard's share of 39 TB is 68,000 segments. Records here are empty, but every busy group has
/// one in nearly every segment, so the catalogue and the index are as large as they would really be.
pub(crate) fn month() {
    const SEGMENTS: u64 = 68_000;
    const QUIET: [u64; 4] = [4, 34, 340, 3400];
    let (node, shard) = (NodeId(0), ShardId(0));
    let config = Config { seal_bytes: 1, recent_bytes: 0, ..Config::default() };
    let mut rig = Rig::new(1, 1, config);
    for number in 0..SEGMENTS {
        let record = Record { number, time_ms: number * 36_800, data: Bytes::new() };
        let busy = (0..GROUPS).filter(|_| rig.cluster.rng.u8(..10) > 0);
        let quiet = QUIET.into_iter().filter(|count| number % (SEGMENTS / count) == 0);
        let groups = busy.chain(quiet.map(|count| GROUPS + count as usize));
        let records = groups.map(|n| (group(n), record.clone())).collect();
        rig.cluster.commit(shard, Entry::Records(records));
        rig.cluster.run_for(Duration::from_millis(250));
    }
    rig.store_all();
    restart(&mut rig);
    for count in QUIET {
        let before = rig.cluster.archive(node).stats();
        let records = rig.read(node, shard, group(GROUPS + count as usize));
        assert!(records.iter().map(|it| it.number).eq((0..count).map(|n| n * (SEGMENTS / count))));
        let after = rig.cluster.archive(node).stats();
        println!(
            "a group that spoke {count} times in 29 days: {} reads waited, {} fetches",
            after.reads_waited - before.reads_waited,
            fetches(&after) - fetches(&before),
        );
    }
}
