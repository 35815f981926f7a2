//! The tests' simulated cluster, on real directories.

use std::{fs, os::unix::fs::MetadataExt, path::Path, time::Duration};

use hawser_archive::{Config, FileDisk, NodeId, Read, Record, ShardId, Stats, Stream};
use tempfile::TempDir;

use crate::cluster::Cluster;

pub(crate) struct Rig {
    pub cluster: Cluster<FileDisk>,
    root: TempDir,
}

impl Rig {
    pub(crate) fn new(nodes: u32, shards: u16, config: Config) -> Self {
        let root = tempfile::tempdir().unwrap();
        let open = |n: u32| (NodeId(n), FileDisk::open(root.path().join(n.to_string())).unwrap());
        let config = Config { scrub_bytes_per_s: 0, keeper_bytes: 0, ..config };
        let mut cluster = Cluster::new(config, (0..nodes).map(open).collect(), shards, 1);
        (0..nodes).for_each(|n| cluster.start(NodeId(n)));
        cluster.elect();
        cluster.run_for(Duration::from_secs(1));
        Self { cluster, root }
    }

    pub(crate) fn total(&self, figure: impl Fn(&Stats) -> u64) -> u64 {
        self.cluster.running.values().map(|process| figure(&process.archive.stats())).sum()
    }

    pub(crate) fn store_all(&mut self) {
        self.cluster.run_for(Duration::from_secs(1));
        while self.total(|it| it.unstored_bytes + it.lacking_fragments) > 0 {
            for (shard, leader) in self.cluster.shards().zip(self.cluster.leaders.clone()) {
                self.cluster.archive(leader.unwrap()).seal_soon(shard);
            }
            self.cluster.run_for(Duration::from_secs(1));
        }
    }

    /// Blocks in use, directories included.
    pub(crate) fn disk_bytes(&self) -> u64 {
        fn usage(path: &Path) -> u64 {
            let inside = fs::read_dir(path).into_iter().flatten();
            let inside: u64 = inside.map(|entry| usage(&entry.unwrap().path())).sum();
            fs::metadata(path).unwrap().blocks() * 512 + inside
        }
        usage(self.root.path())
    }

    /// A whole stream, a megabyte at a time.
    pub(crate) fn read(&mut self, node: NodeId, shard: ShardId, stream: Stream) -> Vec<Record> {
        let mut records: Vec<Record> = Vec::new();
        loop {
            let from = records.last().map_or(0, |last| last.number + 1);
            let page = match self.cluster.archive(node).read(shard, stream, from, 1 << 20) {
                Read::Ready(page) => page,
                Read::Pending(ticket) => loop {
                    self.cluster.run_for(Duration::from_millis(10));
                    if let Some((_, result)) = self.cluster.process(node).answers.remove(&ticket) {
                        break result.unwrap();
                    }
                },
            };
            records.extend(page.records);
            if !page.more {
                return records;
            }
        }
    }
}

pub(crate) fn resident_mb() -> u64 {
    let status = fs::read_to_string("/proc/self/status").unwrap_or_default();
    let line = status.lines().find_map(|line| line.strip_prefix("VmRSS:"));
    line.and_then(|line| line.split_whitespace().next()?.parse().ok())
        .map_or(0, |kb: u64| kb / 1000)
}
