//! A simulated cluster, a record of all that was appended to it, and the check of one by the other.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use hawser_archive::{
    Config, Durability, Health, NodeId, Page, Read, ReadHint, Record, Role, ShardId, SimDisk,
    Stats, Stream, Ticket, Unavailable,
};

use crate::cluster::{Cluster, Entry};

pub(crate) const HOUR_MS: u64 = 3_600_000;
pub(crate) const DAY_MS: u64 = 24 * HOUR_MS;
pub(crate) const SHARD: ShardId = ShardId(0);

pub(crate) fn stream(n: u8) -> Stream {
    Stream { kind: n % 2, id: [n; 16] }
}

pub(crate) fn seconds(n: u64) -> Duration {
    Duration::from_secs(n)
}

/// Small segments, and nothing cached unless a test asks for it.
pub(crate) fn uncached() -> Config {
    Config {
        seal_bytes: 64 << 10,
        seal_age: seconds(3),
        recent_bytes: 0,
        cache_bytes: 0,
        keeper_bytes: 0,
        scrub_rest: seconds(5),
        ..Config::default()
    }
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Ask {
    From { number: u64, max_bytes: usize },
    Last { at_most: u64 },
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Question {
    pub node: NodeId,
    pub shard: ShardId,
    pub stream: Stream,
    pub ask: Ask,
}

/// All that was committed, each with its index in the log.
#[derive(Clone, Default)]
pub(crate) struct History {
    pub streams: BTreeMap<(ShardId, Stream), Vec<(u64, Record)>>,
    expiries: Vec<(ShardId, u64, u64)>,
}

impl History {
    /// Panics unless this is a right answer from a node that has applied so much of each log.
    /// What has expired by the second count, when the answer was given, may be left out.
    fn check(&self, question: &Question, applied: [&[u64]; 2], page: &Page) {
        let [applied, answered] = applied.map(|it| it[usize::from(question.shard.0)]);
        let all = self.streams.get(&(question.shard, question.stream)).into_iter().flatten();
        let all: Vec<_> = all.filter(|(index, _)| *index < applied).map(|(_, it)| it).collect();
        let [before, latest] = [applied, answered].map(|applied| {
            let expiries =
                self.expiries.iter().filter(|it| it.0 == question.shard && it.1 < applied);
            expiries.map(|it| it.2).max().unwrap_or(0)
        });

        let (gone, kept) =
            all.split_at(all.partition_point(|it| Some(it.number) <= page.expired_through));
        assert_eq!(gone.last().map(|it| it.number), page.expired_through, "{question:?}");
        assert!(gone.iter().all(|it| it.time_ms < latest), "expired early: {question:?}");
        assert!(page.records.iter().all(|it| it.time_ms + HOUR_MS >= before), "kept too long");
        match question.ask {
            Ask::From { number, max_bytes } => {
                assert!(page.expired_through.is_none_or(|last| last >= number));
                let due: Vec<_> = kept.iter().filter(|it| it.number >= number).collect();
                let given = page.records.len();
                assert!(
                    page.records.iter().eq(due.iter().take(given).map(|it| **it)),
                    "{question:?}"
                );
                assert_eq!(page.more, given < due.len(), "{question:?}");
                assert!(given > 0 || !page.more, "no progress: {question:?}");
                let bytes: usize = page.records.iter().map(|it| it.data.len()).sum();
                assert!(given == 1 || bytes <= max_bytes, "too large: {question:?}");
            }
            Ask::Last { at_most } => {
                let due = kept.iter().rfind(|it| it.number <= at_most);
                assert!(page.records.iter().eq(due.copied()), "{question:?}");
            }
        }
    }
}

pub(crate) struct World {
    pub cluster: Cluster<SimDisk>,
    pub history: History,
    /// The log's time.
    pub time_ms: u64,
    pub hint: ReadHint,
}

impl World {
    pub(crate) fn new(nodes: u32, shards: u16, config: Config, seed: u64) -> Self {
        let disks = (0..nodes).map(|id| (NodeId(id), SimDisk::default())).collect();
        let mut cluster = Cluster::new(config, disks, shards, seed);
        (0..nodes).for_each(|id| cluster.start(NodeId(id)));
        cluster.elect();
        cluster.run_for(seconds(1));
        let hint = ReadHint { ahead_bytes: 100_000, is_urgent: false };
        Self { cluster, history: History::default(), time_ms: 20_000 * DAY_MS, hint }
    }

    /// Commits one entry with a record of random bytes for each stream and length.
    /// Streams of odd kind are sparse.
    pub(crate) fn append(&mut self, shard: ShardId, records: &[(Stream, usize)]) {
        let index = self.cluster.logs[usize::from(shard.0)].end();
        let mut entry = Vec::new();
        for &(stream, length) in records {
            let earlier = self.history.streams.entry((shard, stream)).or_default();
            let skip = self.cluster.rng.u64(0..=1000 * u64::from(stream.kind));
            let number = earlier.last().map_or(0, |(_, last)| last.number + 1) + skip;
            let mut data = vec![0; length];
            self.cluster.rng.fill(&mut data);
            let record = Record { number, time_ms: self.time_ms, data: Bytes::from(data) };
            earlier.push((index, record.clone()));
            entry.push((stream, record));
        }
        self.cluster.commit(shard, Entry::Records(entry));
    }

    /// Appends `count` small records to a few streams of one shard, unevenly.
    pub(crate) fn chatter(&mut self, shard: ShardId, count: usize) {
        let rng = &mut self.cluster.rng;
        let mut draw = || (stream(rng.u8(0..12).min(rng.u8(0..12))), rng.usize(0..600));
        let records: Vec<_> = (0..count).map(|_| draw()).collect();
        self.append(shard, &records);
    }

    /// Stores this many segments of about 75 KB in each shard.
    pub(crate) fn fill(&mut self, segments: usize) {
        for _ in 0..segments {
            self.cluster.shards().for_each(|shard| self.chatter(shard, 250));
            self.cluster.run_for(Duration::from_millis(300));
        }
        self.store_all();
    }

    /// Waits until no record depends on the log.
    pub(crate) fn store_all(&mut self) {
        self.run_until("everything is stored", |world| world.total(|it| it.unstored_bytes) == 0);
    }

    pub(crate) fn expire(&mut self, before_time_ms: u64) {
        for shard in self.cluster.shards() {
            let index = self.cluster.commit(shard, Entry::Expire { before_time_ms });
            self.history.expiries.push((shard, index, before_time_ms));
        }
    }

    pub(crate) fn run_until(&mut self, what: &str, mut done: impl FnMut(&mut Self) -> bool) {
        for _ in 0..600 {
            self.cluster.run_for(seconds(1));
            if done(self) {
                return;
            }
        }
        panic!("ten minutes passed before {what}");
    }

    /// Whether every node says that history is safe or, while the list is changing, that the change
    /// may be completed.
    pub(crate) fn is_settled(&self) -> bool {
        let changing = self.cluster.roles.values().any(|role| *role != Role::Member);
        let is_good = |it: Health| if changing { it.allows_change } else { it.settled };
        self.cluster.running.values().all(|process| {
            let health = |shard| process.archive.health(shard);
            self.cluster.shards().all(|shard| health(shard).is_some_and(is_good))
        })
    }

    /// A figure summed over the running nodes.
    pub(crate) fn total(&self, figure: impl Fn(&Stats) -> u64) -> u64 {
        self.cluster.running.values().map(|process| figure(&process.stats())).sum()
    }

    pub(crate) fn disk_bytes(&self, kind: Durability) -> u64 {
        self.cluster.disks.values().map(|disk| disk.bytes(kind)).sum()
    }

    /// Bytes of fragments for each byte appended.
    pub(crate) fn expansion(&self) -> f64 {
        let records = self.history.streams.values().flatten();
        let data: usize = records.map(|(_, record)| record.data.len()).sum();
        self.disk_bytes(Durability::Synced) as f64 / data as f64
    }

    pub(crate) fn crash(&mut self, node: NodeId) {
        self.cluster.stop(node);
        self.cluster.elect();
    }

    /// Restarts a node on another disk.
    pub(crate) fn swap_disk(&mut self, node: NodeId, disk: SimDisk) {
        self.cluster.disks.insert(node, disk);
        self.crash(node);
        self.cluster.start(node);
        self.cluster.elect();
    }

    pub(crate) fn join(&mut self, node: NodeId) {
        self.cluster.roles.insert(node, Role::Joining);
        self.swap_disk(node, SimDisk::default());
    }

    /// Makes the joining nodes members, and destroys the leaving ones.
    pub(crate) fn finish_change(&mut self) {
        for (node, role) in self.cluster.roles.clone() {
            if role == Role::Leaving {
                self.crash(node);
                self.cluster.roles.remove(&node);
                self.cluster.disks.remove(&node);
            } else {
                self.cluster.roles.insert(node, Role::Member);
            }
        }
        self.cluster.gossip();
    }

    pub(crate) fn voters(&self) -> Vec<NodeId> {
        let roles = self.cluster.roles.iter();
        roles.filter(|(_, role)| **role != Role::Joining).map(|(id, _)| *id).collect()
    }

    /// Begins a read. A page that is ready is checked. Nodes with even ids use their readers.
    pub(crate) fn ask(&mut self, question: &Question) -> Read {
        let Question { node, shard, stream, ask } = *question;
        let process = self.cluster.process(node);
        let read = match ask {
            Ask::From { number, max_bytes } if node.0 % 2 == 0 => {
                process.read_by_reader((shard, stream), number, max_bytes, self.hint)
            }
            Ask::From { number, max_bytes } => {
                process.archive.read(shard, stream, number, max_bytes)
            }
            Ask::Last { at_most } => process.archive.read_last(shard, stream, at_most),
        };
        if let Read::Ready(page) = &read {
            self.history.check(question, [&process.applied[..]; 2], page);
        }
        read
    }

    /// The checked answer to a pending read, if it has come.
    pub(crate) fn collect(
        &mut self,
        question: &Question,
        ticket: Ticket,
    ) -> Option<Result<Page, Unavailable>> {
        let (applied, result) = self.cluster.process(question.node).answers.remove(&ticket)?;
        Some(result.inspect(|page| self.history.check(question, [&applied[0], &applied[1]], page)))
    }

    pub(crate) fn answer(&mut self, question: &Question) -> Result<Page, Unavailable> {
        let ticket = match self.ask(question) {
            Read::Ready(page) => return Ok(page),
            Read::Pending(ticket) => ticket,
        };
        for _ in 0..6000 {
            self.cluster.run_for(Duration::from_millis(50));
            if let Some(result) = self.collect(question, ticket) {
                return result;
            }
        }
        panic!("no answer in five minutes: {question:?}");
    }

    /// Reads and checks every stream from start to end, each at a random node.
    pub(crate) fn read_everything(&mut self) -> Result<(), Unavailable> {
        self.cluster.run_for(seconds(1));
        for (shard, stream) in self.history.streams.keys().copied().collect::<Vec<_>>() {
            let node = self.cluster.rng.choice(self.cluster.nodes()).unwrap();
            let mut number = 0;
            loop {
                let ask = Ask::From { number, max_bytes: 256 << 10 };
                let page = self.answer(&Question { node, shard, stream, ask })?;
                match page.records.last() {
                    Some(last) if page.more => number = last.number + 1,
                    _ => break,
                }
            }
        }
        Ok(())
    }

    /// What would be left if all power failed now, and only these nodes' disks and the logs
    /// survived. No shard has a leader, so nothing is repaired.
    pub(crate) fn remains(&mut self, survivors: &[NodeId]) -> Self {
        let old = &mut self.cluster;
        let disks = survivors.iter().map(|node| (*node, old.disks[node].clone())).collect();
        let mut cluster = Cluster::new(uncached(), disks, old.logs.len() as u16, old.rng.u64(..));
        (cluster.logs, cluster.roles) = (old.logs.clone(), old.roles.clone());
        survivors.iter().for_each(|&node| cluster.start(node));
        Self { cluster, history: self.history.clone(), time_ms: self.time_ms, hint: self.hint }
    }

    /// Checks that everything outlives a random largest minority that includes `lost`.
    pub(crate) fn check_minority_loss(&mut self, lost: &[NodeId]) {
        let mut survivors = self.voters();
        let majority = survivors.len() / 2 + 1;
        survivors.retain(|node| !lost.contains(node));
        self.cluster.rng.shuffle(&mut survivors);
        let result = self.remains(&survivors[..majority]).read_everything();
        assert_eq!(result, Ok(()), "history is lost with only {:?}", &survivors[..majority]);
    }
}
