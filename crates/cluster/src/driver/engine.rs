//! The logs of all shards, in one `raft-engine`.
//!
//! `raft-engine` cuts its last file at the first bad checksum, whether that is a torn write or rot
//! in the middle. To tell them apart every write carries a serial number, and a *mark* beside the
//! log says how far those had got. The mark only ever trails the log, so a log that ends short of
//! it has lost something that was synced.

use std::fs::{self, File};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::Path;
use std::sync::Arc;

use raft::eraftpb::Entry;
use raft_engine::{Command, LogBatch, MessageExt, ReadableSize, RecoveryMode};

use super::space::{self, RetryingFiles};
use crate::codec::{Malformed, Reader, Writer};
use crate::ids::ShardId;
use crate::storage::{DiskError, LogReader, ShardState, SnapshotMeta, Write};

const STATE_KEY: &[u8] = b"state";
const SNAPSHOT_KEY: &[u8] = b"snapshot";
/// The engine's group for what belongs to no shard, and its keys.
const NODE_GROUP: u64 = 1 << 32;
const IDENTITY_KEY: &[u8] = b"identity";
const SERIAL_KEY: &[u8] = b"serial";

struct Entries;

impl MessageExt for Entries {
    type Entry = Entry;

    fn index(entry: &Entry) -> u64 {
        entry.index
    }
}

pub(super) struct Engine(raft_engine::Engine<RetryingFiles>);

/// The one handle by which the engine is written.
pub(super) struct EngineWriter {
    engine: Arc<Engine>,
    batch: LogBatch,
    serial: u64,
    mark: File,
    files: RetryingFiles,
    sync: bool,
}

impl Engine {
    /// Opens the log in `dir`, cutting off a torn tail.
    pub(super) fn open(dir: &Path) -> Result<EngineWriter, DiskError> {
        let entries = dir.join("entries");
        fs::create_dir_all(&entries).map_err(failed)?;
        // Trimmed entries are freed a file at a time, so a small disk needs small files.
        let [capacity, _] = space::measure(&entries).map_err(failed)?;
        let file_bytes = (capacity / 128).clamp(1 << 20, 32 << 20);
        let config = raft_engine::Config {
            dir: entries.to_string_lossy().into_owned(),
            recovery_mode: RecoveryMode::TolerateTailCorruption,
            // Entries are ciphertext.
            batch_compression_threshold: ReadableSize(0),
            target_file_size: ReadableSize(file_bytes),
            purge_threshold: ReadableSize(2 * file_bytes),
            enable_log_recycle: false,
            ..raft_engine::Config::default()
        };
        let files = RetryingFiles::default();
        let opened = catch_unwind(|| {
            raft_engine::Engine::open_with_file_system(config, files.clone().into())
        });
        let opened =
            opened.map_err(|_| DiskError::Damaged("its records do not fit together".into()));
        let engine = Arc::new(Self(opened?.map_err(unreadable)?));

        let serial = engine.value(NODE_GROUP, SERIAL_KEY, Reader::varint)?.unwrap_or(0);
        let mark = File::options()
            .read(true)
            .write(true)
            .create(true)
            .truncate(false)
            .open(dir.join("mark"));
        let mark = mark.map_err(failed)?;
        if let Some(marked) = read_mark(&mark).filter(|marked| *marked > serial) {
            return Err(DiskError::Damaged(format!("it ends at write {serial} of {marked}")));
        }
        // A killed process may have left entries that can be read but are not durable, and this
        // node is about to acknowledge them. A sync needs no room on the disk, as a write would.
        sync_files(&entries).map_err(failed)?;
        let (batch, sync) = (LogBatch::default(), !skips_sync());
        Ok(EngineWriter { engine, batch, serial, mark, files, sync })
    }

    pub(super) fn identity(&self) -> Option<Vec<u8>> {
        self.0.get(NODE_GROUP, IDENTITY_KEY)
    }

    pub(super) fn state(&self, shard: ShardId) -> Result<Option<ShardState>, DiskError> {
        self.value(group(shard), STATE_KEY, ShardState::decode)
    }

    pub(super) fn snapshot(&self, shard: ShardId) -> Result<Option<SnapshotMeta>, DiskError> {
        self.value(group(shard), SNAPSHOT_KEY, SnapshotMeta::decode)
    }

    pub(super) fn last_index(&self, shard: ShardId) -> u64 {
        self.0.last_index(group(shard)).unwrap_or(0)
    }

    /// Deletes the files that trimming has emptied.
    pub(super) fn purge(&self) -> Result<(), DiskError> {
        guarded(|| self.0.purge_expired_files()).map(drop)
    }

    fn value<T>(
        &self,
        group: u64,
        key: &[u8],
        decode: impl FnOnce(&mut Reader) -> Result<T, Malformed>,
    ) -> Result<Option<T>, DiskError> {
        Ok(self.0.get(group, key).map(|value| decode(&mut Reader(value.into()))).transpose()?)
    }
}

impl LogReader for Engine {
    fn entries(
        &self,
        shard: ShardId,
        range: Range<u64>,
        max_bytes: usize,
    ) -> Result<Vec<Entry>, DiskError> {
        let (mut entries, Range { start, end }) = (Vec::new(), range);
        // The engine lists the whole range before it looks at the size.
        let end = end.min(start + 16_384);
        self.0
            .fetch_entries_to::<Entries>(group(shard), start, end, Some(max_bytes), &mut entries)
            .map_err(unreadable)?;
        Ok(entries)
    }
}

impl EngineWriter {
    pub(super) fn engine(&self) -> &Arc<Engine> {
        &self.engine
    }

    pub(super) fn files(&self) -> &RetryingFiles {
        &self.files
    }

    pub(super) fn set_identity(&mut self, identity: Vec<u8>) -> Result<(), DiskError> {
        self.batch.put(NODE_GROUP, IDENTITY_KEY.into(), identity).map_err(failed)?;
        self.write(Write(Vec::new()))
    }

    /// Makes the changes in one record, with one sync.
    pub(super) fn write(&mut self, write: Write) -> Result<(), DiskError> {
        let Self { engine, batch, serial, sync, .. } = self;
        *serial += 1;
        guarded(|| {
            for (shard, part) in write.0 {
                let group = group(shard);
                if part.clear {
                    batch.add_command(group, Command::Clean);
                }
                batch.add_entries::<Entries>(group, &part.entries)?;
                if let Some(index) = part.trim {
                    batch.add_command(group, Command::Compact { index: index + 1 });
                }
                if let Some(meta) = part.snapshot {
                    batch.put(group, SNAPSHOT_KEY.into(), encoded(|out| meta.encode(out)))?;
                }
                batch.put(group, STATE_KEY.into(), encoded(|out| part.state.encode(out)))?;
            }
            batch.put(NODE_GROUP, SERIAL_KEY.into(), encoded(|out| out.varint(*serial)))?;
            engine.0.write(batch, *sync).map(drop)
        })
    }

    /// Notes how far the log has got. The mark needs no sync: an older one is only less use.
    pub(super) fn mark(&self) -> Result<(), DiskError> {
        let record = [self.serial.to_le_bytes(), (!self.serial).to_le_bytes()];
        match self.mark.write_all_at(record.as_flattened(), 0) {
            Err(error) if !space::is_full(&error) => Err(failed(error)),
            _ => Ok(()),
        }
    }
}

fn sync_files(dir: &Path) -> std::io::Result<()> {
    fs::read_dir(dir)?.try_for_each(|file| File::open(file?.path())?.sync_all())?;
    File::open(dir)?.sync_all()
}

fn read_mark(file: &File) -> Option<u64> {
    let mut record = [[0; 8]; 2];
    file.read_exact_at(record.as_flattened_mut(), 0).ok()?;
    let [serial, check] = record.map(u64::from_le_bytes);
    (serial == !check).then_some(serial)
}

#[cfg(feature = "planted-bugs")]
fn skips_sync() -> bool {
    std::env::var("HAWSER_PLANT").is_ok_and(|plant| plant == "skipped_sync")
}

#[cfg(not(feature = "planted-bugs"))]
fn skips_sync() -> bool {
    false
}

fn group(shard: ShardId) -> u64 {
    u64::from(shard.0) + 1
}

fn encoded(encode: impl FnOnce(&mut Writer)) -> Vec<u8> {
    let mut out = Writer::default();
    encode(&mut out);
    out.finish().into()
}

/// The engine panics when a sync fails.
fn guarded<T>(work: impl FnOnce() -> raft_engine::Result<T>) -> Result<T, DiskError> {
    let outcome = catch_unwind(AssertUnwindSafe(work));
    outcome.map_err(|_| failed("the log could not be synced"))?.map_err(failed)
}

pub(super) fn failed(error: impl ToString) -> DiskError {
    DiskError::Failed(error.to_string())
}

fn unreadable(error: raft_engine::Error) -> DiskError {
    use raft_engine::Error::{Io, Other, TryAgain};
    match error {
        // `Other` is how the engine says that another process has the directory.
        Io(_) | Other(_) | TryAgain(_) => failed(error),
        _ => DiskError::Damaged(error.to_string()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::storage::ShardWrite;

    const SHARDS: [ShardId; 2] = [ShardId(0), ShardId(1)];

    fn append(writer: &mut EngineWriter, index: u64) {
        let part = |shard| {
            let entries = vec![Entry { index, data: vec![7; 20].into(), ..Entry::default() }];
            (shard, ShardWrite { entries, ..ShardWrite::default() })
        };
        writer.write(Write(SHARDS.map(part).into())).unwrap();
    }

    /// The simulators rest on this, as they take a write to be wholly made or wholly lost.
    #[test]
    fn a_write_that_is_torn_at_any_byte_is_wholly_lost() {
        let dir = tempfile::tempdir().unwrap();
        let mut writer = Engine::open(dir.path()).unwrap();
        append(&mut writer, 1);
        writer.mark().unwrap();
        let file = dir.path().join("entries/0000000000000001.raftlog");
        drop(writer);
        let start = fs::read(&file).unwrap().len();
        append(&mut Engine::open(dir.path()).unwrap(), 2);
        let whole = fs::read(&file).unwrap();
        assert!(whole.len() > start + 100);

        for at in start..whole.len() {
            let zeroed = |range: Range<usize>| {
                let mut bytes = whole.clone();
                bytes[range].fill(0);
                bytes
            };
            // The file's length, the write's end or its beginning did not reach the disk.
            let tears = [whole[..at].to_vec(), zeroed(at..whole.len()), zeroed(start..at)];
            for torn in tears.into_iter().filter(|torn| *torn != whole) {
                fs::write(&file, torn).unwrap();
                let engine = Engine::open(dir.path()).unwrap().engine;
                assert_eq!(SHARDS.map(|shard| engine.last_index(shard)), [1, 1], "at byte {at}");
            }
        }
    }
}
