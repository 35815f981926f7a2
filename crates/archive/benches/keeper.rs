//! A keeper's store, two ways: one file a segment, or runs in `fjall`.
//!
//! `cargo bench -p hawser-archive --bench keeper`. Each takes 4 GB of segments, keeps the last 2 GB,
//! and then serves runs from them at random.

use std::{fs, path::Path, time::Instant};

use fjall::{Database, Keyspace, KeyspaceCreateOptions, KvSeparationOptions};
use hawser_archive::{Disk, Durability, FileDisk};

const RUNS: usize = 1500;
const RUN_BYTES: usize = 10_000;
const SEGMENTS: usize = 272;
const KEPT: usize = 128;
const READS: u32 = 100_000;

/// `fjall` frees space by dropping a keyspace of this many segments.
const BUCKET: usize = 16;

trait Store {
    fn put(&mut self, segment: usize, bytes: &[u8]);
    fn get(&self, segment: usize, run: usize) -> Vec<u8>;
}

impl Store for FileDisk {
    fn put(&mut self, segment: usize, bytes: &[u8]) {
        self.write(&format!("kept/{segment}"), bytes, Durability::Scratch).unwrap();
        if let Some(old) = segment.checked_sub(KEPT) {
            self.remove(&format!("kept/{old}")).unwrap();
        }
    }

    fn get(&self, segment: usize, run: usize) -> Vec<u8> {
        self.read(&format!("kept/{segment}"), run * RUN_BYTES..(run + 1) * RUN_BYTES).unwrap()
    }
}

struct Fjall {
    database: Database,
    buckets: Vec<Option<Keyspace>>,
    separate: bool,
}

/// Keys rise, which is the best case for an LSM tree.
fn key(segment: usize, run: usize) -> [u8; 8] {
    ((segment * RUNS + run) as u64).to_be_bytes()
}

impl Store for Fjall {
    fn put(&mut self, segment: usize, bytes: &[u8]) {
        if segment.is_multiple_of(BUCKET) {
            let separation = self.separate.then(KvSeparationOptions::default);
            let options = || KeyspaceCreateOptions::default().with_kv_separation(separation);
            self.buckets.push(Some(self.database.keyspace(&segment.to_string(), options).unwrap()));
            if let Some(old) = segment.checked_sub(KEPT) {
                self.database.delete_keyspace(self.buckets[old / BUCKET].take().unwrap()).unwrap();
            }
        }
        let mut ingestion =
            self.buckets[segment / BUCKET].as_ref().unwrap().start_ingestion().unwrap();
        for (run, bytes) in bytes.chunks(RUN_BYTES).enumerate() {
            ingestion.write(key(segment, run), bytes).unwrap();
        }
        ingestion.finish().unwrap();
    }

    fn get(&self, segment: usize, run: usize) -> Vec<u8> {
        let bucket = self.buckets[segment / BUCKET].as_ref().unwrap();
        bucket.get(key(segment, run)).unwrap().unwrap().to_vec()
    }
}

/// The whole process's CPU time.
fn cpu_ms() -> u64 {
    let stat = fs::read_to_string("/proc/self/stat").unwrap();
    stat.split(' ').skip(13).take(2).map(|ticks| ticks.parse::<u64>().unwrap() * 10).sum()
}

fn measure<S: Store>(name: &str, open: impl FnOnce(&Path) -> S) {
    let root = tempfile::tempdir().unwrap();
    let mut store = open(root.path());
    let mut rng = fastrand::Rng::with_seed(1);
    let mut noise = vec![0; RUNS * RUN_BYTES + SEGMENTS];
    rng.fill(&mut noise);

    let (began, cpu) = (Instant::now(), cpu_ms());
    (0..SEGMENTS).for_each(|segment| store.put(segment, &noise[segment..][..RUNS * RUN_BYTES]));
    let (put, put_cpu) =
        (began.elapsed() / SEGMENTS as u32, (cpu_ms() - cpu) as f64 / SEGMENTS as f64);

    let began = Instant::now();
    for _ in 0..READS {
        let (segment, run) = (rng.usize(SEGMENTS - KEPT..SEGMENTS), rng.usize(..RUNS));
        assert!(store.get(segment, run) == noise[segment + run * RUN_BYTES..][..RUN_BYTES]);
    }
    let get = began.elapsed() / READS;
    println!("{name}: a segment takes {put:.1?} and {put_cpu:.1} ms of CPU; a run {get:.1?}");
}

fn main() {
    measure("files", |root| FileDisk::open(root).unwrap());
    for (name, separate) in [("fjall", false), ("fjall, values apart", true)] {
        let open = |root: &Path| Database::builder(root).open().unwrap();
        measure(name, |root| Fjall { database: open(root), buckets: Vec::new(), separate });
    }
}
