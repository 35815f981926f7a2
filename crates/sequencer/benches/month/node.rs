//! A sequencer that is driven as a relay drives it: in rounds on one thread, with workers for the
//! rest. Every round is timed. The log and the archive are left out.

use std::sync::{Arc, Mutex, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use bytes::Bytes;
use hawser_mls::SigningKey;
use hawser_protocol::wire::Post;
use hawser_protocol::{Authority, DeviceId};
use hawser_sequencer::sim::{Entries, Entry};
use hawser_sequencer::{Layout, Now, Origin, Output, Sequencer, ShardId, Snapshot};

/// A round applies this many entries, which is about 7 ms of the peak load.
const ROUND_ENTRIES: usize = 1024;
/// As many as a relay has for snapshots.
const WORKERS: usize = 3;

type Task = Box<dyn FnOnce() + Send>;

pub(crate) struct Node {
    pub(crate) sequencer: Sequencer,
    layout: Layout,
    now: Now,
    workers: mpsc::Sender<Task>,
    /// Cloned into each task, to tell when all have finished.
    tasks: Arc<()>,
    /// The entries of the next round, and how many entries they count as.
    batch: Vec<Entry>,
    batch_weight: usize,
    /// What it has proposed as a leader.
    proposed: Vec<Entry>,
    finished_sweeps: usize,
    /// The longest round since this was last taken, and what it did.
    pub(crate) longest: (Duration, &'static str),
    /// The time spent in all rounds.
    pub(crate) busy: Duration,
}

impl Node {
    pub(crate) fn new(layout: Layout, wall_ms: u64) -> Self {
        let (workers, tasks) = mpsc::channel::<Task>();
        let tasks = Arc::new(Mutex::new(tasks));
        for tasks in std::iter::repeat_n(tasks, WORKERS) {
            let next = move || tasks.lock().unwrap().recv().ok();
            thread::spawn(move || std::iter::from_fn(next).for_each(|task| task()));
        }
        let authority = Authority::new(SigningKey::from_seed(&[7; 32]));
        let now = Now { instant: Instant::now(), wall_ms };
        Self {
            sequencer: Sequencer::new(now, layout, (&authority).into()),
            layout,
            now,
            workers,
            tasks: Arc::default(),
            batch: Vec::new(),
            batch_weight: 0,
            proposed: Vec::new(),
            finished_sweeps: 0,
            longest: Default::default(),
            busy: Duration::ZERO,
        }
    }

    pub(crate) fn log(&self) -> Entries {
        Entries { layout: self.layout, time_ms: self.now.wall_ms }
    }

    pub(crate) fn set_time(&mut self, wall_ms: u64) {
        let passed_ms = wall_ms.saturating_sub(self.now.wall_ms);
        self.now.instant += Duration::from_millis(passed_ms);
        self.now.wall_ms += passed_ms;
    }

    /// Adds a committed entry to the next round, in which it counts as `weight` entries.
    pub(crate) fn push(&mut self, what: &'static str, entry: Entry, weight: usize) {
        self.batch.push(entry);
        self.batch_weight += weight;
        if self.batch_weight >= ROUND_ENTRIES {
            self.flush(what);
        }
    }

    pub(crate) fn flush(&mut self, what: &'static str) {
        let mut batch = std::mem::take(&mut self.batch);
        batch.sort_by_key(|(shard, _)| *shard);
        self.batch_weight = 0;
        self.round(what, |node| {
            for batch in batch.chunk_by(|a, b| a.0 == b.0) {
                let (shard, entries) =
                    (batch[0].0, Vec::from_iter(batch.iter().map(|it| &it.1[..])));
                let mut rest = &entries[..];
                while !rest.is_empty() {
                    let run = node.sequencer.apply_messages(node.now, shard, rest);
                    rest = &rest[run.messages.len()..];
                    if let Some(entry) = rest.split_off_first() {
                        node.sequencer.apply(node.now, shard, entry).expect("every entry is valid");
                    }
                    node.drain();
                }
            }
        });
    }

    /// Applies the slices of a shard's sweep, as a follower is sent them: one in each round.
    pub(crate) fn follow_sweep(&mut self, shard: ShardId) {
        let finished = self.finished_sweeps;
        while self.finished_sweeps == finished {
            self.batch.push(self.log().sweep(shard));
            self.flush("sweep");
        }
    }

    /// Becomes the leader of every shard at once, and returns when it has swept them all.
    pub(crate) fn lead_until_swept(&mut self) {
        let shards = self.layout.shards();
        let finished = self.finished_sweeps + usize::from(shards);
        self.round("election", |node| (0..shards).for_each(|it| node.sequencer.lead(node.now, it)));
        while self.finished_sweeps < finished
            || self.sequencer.deadline() <= self.now.instant
            || !self.proposed.is_empty()
        {
            self.set_time(self.now.wall_ms + 1);
            self.batch = std::mem::take(&mut self.proposed);
            self.flush("leading");
        }
    }

    /// Gates these posts in one round, and returns how long that took. The next applies them.
    pub(crate) fn post(&mut self, posts: Vec<(DeviceId, Post)>) -> Duration {
        let (before, count) = (self.busy, posts.len());
        self.round("posts", |node| {
            let ahead = Vec::from_iter(posts.iter().map(|(device, post)| (*device, post.group)));
            node.sequencer.prefetch_posts(&ahead);
            for (device, post) in posts {
                let origin = Origin { node: 0, session: 0, device, near: true };
                node.sequencer.handle_request(node.now, origin, post.into());
            }
        });
        assert!(self.proposed.len() >= count, "a post was refused");
        let took = self.busy - before;
        self.batch = std::mem::take(&mut self.proposed);
        self.flush("leading");
        took
    }

    pub(crate) fn resign(&mut self) {
        let shards = self.layout.shards();
        self.round("resignation", |node| (0..shards).for_each(|it| node.sequencer.resign(it)));
    }

    pub(crate) fn capture(&mut self, shard: ShardId) -> Snapshot {
        self.round("capture", |node| node.sequencer.snapshot(shard))
    }

    /// Has a worker encode a capture, pass on its bytes, and free it.
    pub(crate) fn encode(&self, capture: Snapshot, save: impl FnOnce(Bytes) + Send + 'static) {
        self.spawn(move || save(capture.encode()));
    }

    /// Has a worker decode a snapshot. The result is to be [installed](Self::install).
    pub(crate) fn decode(&self, bytes: Bytes) -> mpsc::Receiver<Snapshot> {
        let (sender, decoded) = mpsc::channel();
        self.spawn(move || sender.send(Snapshot::decode(&bytes).unwrap()).unwrap());
        decoded
    }

    pub(crate) fn install(&mut self, shard: ShardId, snapshot: Snapshot) {
        self.round("install", |node| node.sequencer.restore(node.now, shard, snapshot));
    }

    pub(crate) fn await_workers(&self) {
        while Arc::strong_count(&self.tasks) > 1 {
            thread::sleep(Duration::from_millis(1));
        }
    }

    fn round<T>(&mut self, what: &'static str, work: impl FnOnce(&mut Self) -> T) -> T {
        let began = Instant::now();
        let result = work(self);
        if self.sequencer.deadline() <= self.now.instant {
            self.sequencer.handle_timeout(self.now);
        }
        self.drain();
        let took = began.elapsed();
        self.longest = self.longest.max((took, what));
        self.busy += took;
        result
    }

    fn drain(&mut self) {
        while let Some(output) = self.sequencer.poll() {
            match output {
                Output::Propose { shard, entry, .. } => self.proposed.push((shard, entry)),
                Output::Expire { .. } => self.finished_sweeps += 1,
                Output::Job(job) => {
                    assert!(job.is_background(), "nothing here needs a job's result");
                    self.spawn(move || drop(job.run()));
                }
                _ => {}
            }
        }
    }

    fn spawn(&self, task: impl FnOnce() + Send + 'static) {
        let token = self.tasks.clone();
        let task = move || {
            task();
            drop(token);
        };
        self.workers.send(Box::new(task)).expect("the workers outlive the node");
    }
}
