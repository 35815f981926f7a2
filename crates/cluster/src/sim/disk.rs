//! A disk in memory. It panics if the core asks for anything that the real one could not do.

use std::collections::BTreeMap;
use std::ops::{AddAssign, Range};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, LazyLock, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use bytes::Bytes;
use raft::eraftpb::Entry;

use crate::ids::ShardId;
use crate::membership::Membership;
use crate::promise::Promise;
use crate::recovered::{Recovered, StoredShard};
use crate::restart_marker::{RestartMarker, Stamps};
use crate::storage::SnapshotMeta;
use crate::storage::{DiskError, Done, Job, LogReader, ShardState, ShardWrite};

/// What a write or an entry takes besides its data.
const RECORD_BYTES: u64 = 32;

/// Stands in for random stamps. They are only compared for equality, so seeds still replay.
static NEXT_STAMP: AtomicU64 = AtomicU64::new(1);

/// One node's disk.
pub struct Disk {
    /// The most that each half of a job takes: until it happens, and from then until its answer.
    pub latency: Duration,
    /// What every write of the log takes besides that.
    pub sync_time: Duration,
    /// What every read of entries takes besides that.
    pub read_time: Duration,
    /// The shards whose snapshots fail to load, until they are saved again.
    pub damaged_snapshots: Vec<ShardId>,
    /// Whether every job fails, and every read after the first such job.
    pub broken: bool,
    /// Whether no snapshot is ever saved, as when its sync hangs.
    pub hangs_on_snapshots: bool,
    /// A job that would take the contents beyond this many bytes waits for room.
    pub capacity_bytes: Option<u64>,
    /// A planted bug: answer writes at once, and sync them only every second.
    pub skips_sync: bool,
    /// A planted bug: believe the restart marker, whatever the log's last write is.
    pub skips_stamps: bool,
    /// What its machine's memory holds. Putting this back is restoring a snapshot with memory.
    pub memory: Memory,
    /// The restart marker of a write that has happened, and has not been answered.
    unanswered: Option<RestartMarker>,
    /// What has been done to this disk.
    pub tally: Tally,
    /// Unless this is None, each entry that is written is added to it.
    pub written: Option<Vec<(ShardId, Entry)>>,
    platter: Arc<Platter>,
    /// With `skips_sync`, what a power cut would leave, and when that was synced.
    synced: Option<(Instant, Backup)>,
}

/// A copy of a disk. The default is an empty one.
#[derive(Clone, Default)]
pub struct Backup {
    shards: BTreeMap<ShardId, ShardImage>,
    snapshots: BTreeMap<(ShardId, u64), Bytes>,
    stamps: Stamps,
}

/// What a machine keeps outside its process and its disk. The default is that of one just booted.
#[derive(Clone, Default)]
pub struct Memory(RestartMarker, pub(super) Vec<Promise>);

/// How often a disk has seen each kind of recovery.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Tally {
    /// Writes.
    pub writes: u64,
    /// Memberships written that a cold start or a founding made.
    pub cold_starts: u64,
    /// Those of them that were a cold start's, and had a hold.
    pub holds: u64,
    /// Joint memberships written.
    pub swaps: u64,
    /// Times that entries were replaced by another leader's.
    pub truncations: u64,
    /// Times that a log was replaced by a peer's snapshot.
    pub installs: u64,
    /// Times that a log was trimmed.
    pub trims: u64,
}

#[derive(Clone, Default)]
struct ShardImage {
    entries: BTreeMap<u64, Entry>,
    snapshot: Option<SnapshotMeta>,
    state: ShardState,
}

/// The contents, and whether reading them fails.
#[derive(Default)]
struct Platter(Mutex<(Backup, bool)>);

impl Default for Disk {
    fn default() -> Self {
        let (tally, platter) = Default::default();
        let latency = Duration::from_millis(1);
        let (capacity_bytes, synced) = (None, None);
        let (broken, skips_sync, skips_stamps, memory, unanswered) = Default::default();
        Self {
            latency,
            sync_time: Duration::ZERO,
            read_time: Duration::ZERO,
            damaged_snapshots: Vec::new(),
            broken,
            capacity_bytes,
            skips_sync,
            hangs_on_snapshots: false,
            skips_stamps,
            memory,
            unanswered,
            tally,
            written: None,
            platter,
            synced,
        }
    }
}

impl Disk {
    /// Copies the disk as it is now.
    pub fn backup(&self) -> Backup {
        self.platter.lock().0.clone()
    }

    /// Puts a copy back. The node must not be running.
    pub fn restore(&mut self, backup: Backup) {
        self.platter.lock().0 = backup;
        self.synced = None;
    }

    /// The size of the entries and snapshots that it holds.
    pub fn used_bytes(&self) -> u64 {
        let Backup { shards, snapshots, .. } = &self.platter.lock().0;
        let entries = shards.values().flat_map(|shard| shard.entries.values());
        entries.map(entry_bytes).chain(snapshots.values().map(|data| data.len() as u64)).sum()
    }

    pub(super) fn has_room_for(&self, job: &Job) -> bool {
        let Some(capacity) = self.capacity_bytes else { return true };
        let bytes = match job {
            Job::Write(write) => {
                let entries = write.parts.iter().flat_map(|(_, part)| &part.entries);
                RECORD_BYTES + entries.map(entry_bytes).sum::<u64>()
            }
            Job::SaveSnapshot { data, .. } => data.len() as u64,
            Job::Read(_) | Job::LoadSnapshot { .. } | Job::DropSnapshots { .. } => return true,
        };
        self.used_bytes() + bytes <= capacity
    }

    /// The write in flight is about to be answered.
    pub(super) fn answer(&mut self) {
        if let Some(restart_marker) = self.unanswered.take() {
            self.memory.0 = restart_marker;
        }
    }

    pub(super) fn cut_power(&mut self) {
        self.memory = Memory::default();
        if let Some((_, synced)) = self.synced.take() {
            self.restore(synced);
        }
    }

    pub(super) fn recover(&mut self) -> Result<Recovered, DiskError> {
        let mut found = std::mem::take(&mut self.memory.0);
        self.check()?;
        let platter = self.platter.lock();
        let image = &platter.0;
        if self.skips_stamps {
            found.stamp = image.stamps.last;
        }
        (self.memory.0, self.unanswered) = (found.on_opening(image.stamps), None);
        let stored = |(id, shard): (&ShardId, &ShardImage)| {
            let with_data =
                |meta: SnapshotMeta| (meta.clone(), image.snapshots[&(*id, meta.index)].clone());
            let (snapshot, last_index) =
                (shard.snapshot.clone().map(with_data), shard.last_index());
            (*id, shard.state, snapshot, last_index)
        };
        let stored = Vec::from_iter(image.shards.iter().map(stored));
        drop(platter);
        let shards = stored.into_iter().map(|(id, state, snapshot, last_index)| {
            StoredShard::read(id, state, snapshot, last_index, &*self.platter).map(|it| (id, it))
        });
        Ok(Recovered {
            shards: shards.collect::<Result<_, _>>()?,
            votes: self.memory.0.votes.clone(),
            promises: self.memory.1.clone(),
        })
    }

    fn check(&self) -> Result<(), DiskError> {
        self.platter.lock().1 = self.broken;
        if self.broken { Err(broken()) } else { Ok(()) }
    }

    pub(super) fn perform(&mut self, job: Job, now: Instant) -> Option<Done> {
        if let Err(error) = self.check() {
            return Some(Done::Failed(error));
        }
        if let Job::Read(read) = job {
            return Some(read.perform(&*self.platter));
        }
        let is_stale = |(at, _): &(Instant, Backup)| now > *at + Duration::from_secs(1);
        if self.skips_sync && self.synced.as_ref().is_none_or(is_stale) {
            self.synced = Some((now, self.backup()));
        }
        let Backup { shards, snapshots, stamps } = &mut self.platter.lock().0;
        match job {
            Job::Write(write) => {
                self.tally.writes += 1;
                *stamps = stamps.then(NEXT_STAMP.fetch_add(1, Ordering::Relaxed));
                self.unanswered = Some(RestartMarker { stamp: stamps.last, votes: write.votes });
                for (id, part) in write.parts {
                    let entries = part.entries.iter().map(|entry| (id, entry.clone()));
                    self.written.iter_mut().for_each(|it| it.extend(entries.clone()));
                    let shard = shards.entry(id).or_default();
                    shard.write(part, &mut self.tally);
                    let saved = |meta: &SnapshotMeta| snapshots.contains_key(&(id, meta.index));
                    assert!(shard.snapshot.as_ref().is_none_or(saved), "the snapshot is not saved");
                }
                Some(Done::Written)
            }
            Job::Read(_) => unreachable!("it has been done"),
            Job::SaveSnapshot { .. } if self.hangs_on_snapshots => None,
            Job::SaveSnapshot { shard, index, data } => {
                self.damaged_snapshots.retain(|it| *it != shard);
                snapshots.insert((shard, index), without_copy(data));
                Some(Done::SnapshotSaved { shard, index })
            }
            Job::LoadSnapshot { shard, index } => Some(Done::SnapshotLoaded {
                shard,
                index,
                data: Some(snapshots[&(shard, index)].clone())
                    .filter(|_| !self.damaged_snapshots.contains(&shard)),
            }),
            Job::DropSnapshots { shard, below } => {
                assert!(below <= shards[&shard].snapshot_index(), "the snapshot is still needed");
                snapshots.retain(|(of, index), _| *of != shard || *index >= below);
                None
            }
        }
    }
}

impl ShardImage {
    fn last_index(&self) -> u64 {
        self.entries.last_key_value().map_or(0, |(index, _)| *index)
    }

    fn snapshot_index(&self) -> u64 {
        self.snapshot.as_ref().map_or(0, |meta| meta.index)
    }

    fn write(&mut self, write: ShardWrite, tally: &mut Tally) {
        if write.clear {
            tally.installs += 1;
            self.entries.clear();
            self.snapshot = write.snapshot.clone();
        }
        for mut entry in write.entries {
            entry.data = without_copy(entry.data);
            tally.truncations += u64::from(!self.entries.split_off(&entry.index).is_empty());
            let last =
                if self.entries.is_empty() { self.snapshot_index() } else { self.last_index() };
            assert_eq!(entry.index, last + 1, "the log would have a gap");
            if let Ok(Some(membership)) = Membership::from_entry(&entry) {
                tally.cold_starts += u64::from(membership.cold);
                tally.holds += u64::from(membership.cold && !membership.hold.is_zero());
                tally.swaps += u64::from(membership.is_joint());
            }
            self.entries.insert(entry.index, entry);
        }
        if let Some(index) = write.cut {
            self.entries.split_off(&(index + 1));
        }
        self.snapshot = write.snapshot.or(self.snapshot.take());
        if let Some(index) = write.trim {
            assert!(index <= self.snapshot_index(), "no snapshot covers what is trimmed");
            tally.trims += 1;
            self.entries = self.entries.split_off(&(index + 1));
        }
        assert!(write.state.term >= self.state.term, "the term has gone back");
        let end = self.last_index().max(self.snapshot_index());
        assert!(write.state.commit <= end, "the commit index is beyond the log");
        self.state = write.state;
    }
}

impl Platter {
    fn lock(&self) -> MutexGuard<'_, (Backup, bool)> {
        self.0.lock().expect("a panic ends the simulation")
    }
}

impl LogReader for Platter {
    fn entries(
        &self,
        shard: ShardId,
        range: Range<u64>,
        max_bytes: usize,
    ) -> Result<Vec<Entry>, DiskError> {
        let (image, is_broken) = &*self.lock();
        if *is_broken {
            return Err(broken());
        }
        let mut bytes = 0;
        let fits = |entry: &&Entry| {
            let before = bytes;
            bytes += entry.data.len();
            before <= max_bytes
        };
        let entries = image.shards[&shard].entries.range(range).map(|(_, entry)| entry);
        Ok(entries.take_while(fits).cloned().collect())
    }
}

impl AddAssign for Tally {
    fn add_assign(&mut self, other: Self) {
        self.writes += other.writes;
        self.cold_starts += other.cold_starts;
        self.holds += other.holds;
        self.swaps += other.swaps;
        self.truncations += other.truncations;
        self.installs += other.installs;
        self.trims += other.trims;
    }
}

/// Data that is all zeros takes no memory, so that forty disks can hold a minute of a busy log.
fn without_copy(data: Bytes) -> Bytes {
    static ZEROS: LazyLock<Bytes> = LazyLock::new(|| vec![0; 32 << 20].into());
    if ZEROS.starts_with(&data) { ZEROS.slice(..data.len()) } else { data }
}

fn entry_bytes(entry: &Entry) -> u64 {
    RECORD_BYTES + entry.data.len() as u64
}

fn broken() -> DiskError {
    DiskError::Failed("simulated".into())
}
