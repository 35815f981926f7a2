//! The core thread's time: one node applying 40 shards at 150,000 records a second, its jobs apart.

use std::time::{Duration, Instant};

use hawser_archive::{Archive, Config, FileDisk, Node, NodeId, Output, Role, ShardId};

use crate::{rig::resident_mb, traffic::Traffic};

const SHARDS: u16 = 40;
const SECONDS: u64 = 45;

/// Records for each shard in each 8 ms.
const BATCH: usize = 30;

pub(crate) fn run() {
    let root = tempfile::tempdir().unwrap();
    let disk = FileDisk::open(root.path()).unwrap();
    let me = NodeId(0);
    let mut archive = Archive::new(Config::default(), me, SHARDS, 0);
    archive.set_nodes(vec![Node { id: me, region: 0, live: true, role: Role::Member }]);
    (0..SHARDS).for_each(|shard| archive.set_leader(ShardId(shard), Some(me)));
    let mut traffic: Vec<_> = (0..SHARDS.into()).map(Traffic::new).collect();

    let (mut passes, mut working, mut records, mut resident) = (Vec::new(), Duration::ZERO, 0, 0);
    for time_ms in (0..SECONDS * 1000).step_by(8) {
        let draw = |traffic: &mut Traffic| (0..BATCH).map(|_| traffic.next(time_ms)).collect();
        let batches: Vec<Vec<_>> = traffic.iter_mut().map(draw).collect();
        let (began, worked) = (Instant::now(), working);
        archive.tick(Duration::from_millis(time_ms));
        for (shard, batch) in (0..).map(ShardId).zip(batches) {
            for (stream, record) in batch {
                archive.append(shard, stream, record.number, record.time_ms, record.data);
                records += 1;
            }
        }
        while let Some(output) = archive.poll() {
            match output {
                Output::Propose { shard, entry } => archive.apply(shard, &entry).unwrap(),
                Output::Job(job) => {
                    let began = Instant::now();
                    let done = job.run(&disk);
                    working += began.elapsed();
                    archive.handle_done(done);
                }
                Output::Stored(_) => {}
                other => panic!("unexpected {other:?}"),
            }
        }
        passes.push(began.elapsed() - (working - worked));
        resident = resident.max(resident_mb());
    }
    passes.sort();
    println!(
        "core: {:?} a record; a pass of {} records takes {:.0?} (p50), {:.0?} (p99), {:.1?} (worst)",
        passes.iter().sum::<Duration>() / records,
        BATCH * usize::from(SHARDS),
        passes[passes.len() / 2],
        passes[passes.len() * 99 / 100],
        passes[passes.len() - 1],
    );
    let Config { seal_bytes, .. } = Config::default();
    println!(
        "jobs: {:?} a record, syncs included; {} segments of up to {} MiB; at most {resident} MB resident",
        working / records,
        archive.stats().segments,
        seal_bytes >> 20,
    );
}
