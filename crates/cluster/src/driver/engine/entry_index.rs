//! Where each entry lies in the engine's files, so that it can be read alone.
//!
//! One write holds entries of many shards under one checksum, and the engine reads, checks and copies
//! all of it to return any of them. This index, which is only in memory, has a checksum for each entry.
//! Whatever cannot be read by it, because a purge has moved it or it is damaged, is left to the engine.

use std::collections::{BTreeMap, VecDeque};
use std::fs::File;
use std::ops::{Range, RangeInclusive};
use std::os::unix::fs::FileExt;
use std::panic::catch_unwind;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::Bytes;
use protobuf::Message;
use raft::eraftpb::Entry;
use raft_engine::MessageExt;
use raft_engine::internals::{
    EventListener, FileBlockHandle, FileId, FileNameExt, LogQueue, MemTableAccessor,
};

use super::Entries;
use crate::driver::parallel;

/// What the engine puts before and after a write's entries.
const HEADER_BYTES: u64 = 16;
const CHECKSUM_BYTES: usize = 4;

/// An encoded entry, in a file of the engine's append queue.
#[derive(Clone, Copy)]
struct Location {
    file: u64,
    offset: u64,
    len: u32,
    checksum: u32,
}

impl Location {
    fn end(&self) -> u64 {
        self.offset + u64::from(self.len)
    }
}

/// The locations of consecutive entries.
#[derive(Default)]
struct Run {
    first: u64,
    locations: VecDeque<Location>,
}

impl Run {
    /// Replaces the entries from `index` on.
    fn put(&mut self, index: u64, location: Location) {
        let kept = index.checked_sub(self.first).filter(|it| *it <= self.locations.len() as u64);
        self.locations.truncate(kept.unwrap_or(0) as usize);
        self.first = index - self.locations.len() as u64;
        self.locations.push_back(location);
    }

    fn retain(&mut self, live: RangeInclusive<u64>) {
        self.locations.truncate((live.end() + 1).saturating_sub(self.first) as usize);
        let trimmed = live.start().saturating_sub(self.first).min(self.locations.len() as u64);
        self.locations.drain(..trimmed as usize);
        self.first += trimmed;
    }
}

#[derive(Default)]
struct State {
    groups: BTreeMap<u64, Run>,
    last_write: Option<FileBlockHandle>,
}

pub(super) struct EntryIndex {
    dir: PathBuf,
    state: Mutex<State>,
}

impl EventListener for EntryIndex {
    fn on_append_log_file(&self, write: FileBlockHandle) {
        if write.id.queue == LogQueue::Append {
            self.state().last_write = Some(write);
        }
    }
}

impl EntryIndex {
    pub(super) fn new(dir: PathBuf) -> Self {
        Self { dir, state: Mutex::default() }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("nothing panics while it has the index")
    }

    /// Reads the append queue's files, each once.
    pub(super) fn build(&self, (first, last): (u64, u64)) {
        let files = parallel::map(&Vec::from_iter(first..=last), |&seq| {
            catch_unwind(|| index_file(&self.dir, FileId { queue: LogQueue::Append, seq })).ok()?
        });
        let mut state = self.state();
        for file in files {
            // A file that cannot be read may have replaced any earlier entry.
            if file.is_none() {
                state.groups.clear();
            }
            for (group, index, location) in file.into_iter().flatten() {
                state.groups.entry(group).or_default().put(index, location);
            }
        }
    }

    /// Notes each group's entries in the write that the engine has just made, in their order there.
    pub(super) fn note_write(&self, parts: &[(u64, Vec<Entry>)]) {
        let write = self.state().last_write.take().expect("the engine reports every write");
        let (mut offset, mut bytes) = (write.offset + HEADER_BYTES, Vec::new());
        for (group, entries) in parts {
            for entry in entries {
                bytes.clear();
                entry.write_to_vec(&mut bytes).expect("the engine has encoded it");
                let (len, checksum) = (bytes.len() as u32, crc32fast::hash(&bytes));
                let location = Location { file: write.id.seq, offset, len, checksum };
                self.state().groups.entry(*group).or_default().put(entry.index, location);
                offset = location.end();
            }
        }
    }

    /// Forgets a group's other entries.
    pub(super) fn retain(&self, group: u64, live: RangeInclusive<u64>) {
        self.state().groups.entry(group).or_default().retain(live);
    }

    /// A prefix of `range` that is not empty. Its last entry may take it over `max_bytes`.
    pub(super) fn read(
        &self,
        group: u64,
        range: Range<u64>,
        max_bytes: usize,
    ) -> Option<Vec<Entry>> {
        let (locations, mut entries) = (self.locate(group, range.clone(), max_bytes)?, Vec::new());
        for in_file in locations.chunk_by(|a, b| a.file == b.file) {
            let file = File::open(path(&self.dir, in_file[0].file)).ok()?;
            for adjacent in in_file.chunk_by(|a, b| a.end() == b.offset) {
                let mut bytes = vec![0; adjacent.iter().map(|it| it.len as usize).sum()];
                file.read_exact_at(&mut bytes, adjacent[0].offset).ok()?;
                let mut bytes = Bytes::from(bytes);
                for Location { len, checksum, .. } in adjacent {
                    let bytes = Some(bytes.split_to(*len as usize));
                    let bytes = bytes.filter(|it| crc32fast::hash(it) == *checksum)?;
                    let entry = Entry::parse_from_carllerche_bytes(&bytes).ok();
                    let index = range.start + entries.len() as u64;
                    entries.push(entry.filter(|it| Entries::index(it) == index)?);
                }
            }
        }
        Some(entries).filter(|it| !it.is_empty())
    }

    fn locate(&self, group: u64, range: Range<u64>, max_bytes: usize) -> Option<Vec<Location>> {
        let (state, mut bytes) = (self.state(), 0);
        let Run { first, locations } = state.groups.get(&group)?;
        let found = range.map_while(|index| locations.get(index.checked_sub(*first)? as usize));
        let fits = |it: &&Location| {
            let before = bytes;
            bytes += it.len as usize;
            before < max_bytes
        };
        Some(found.take_while(fits).copied().collect())
    }
}

fn path(dir: &Path, seq: u64) -> PathBuf {
    FileId { queue: LogQueue::Append, seq }.build_file_path(dir)
}

/// The group, index and location of each entry in a file, in the order written.
fn index_file(dir: &Path, id: FileId) -> Option<Vec<(u64, u64, Location)>> {
    let (path, tables) = (id.build_file_path(dir), MemTableAccessor::new(Arc::default()));
    let mut listed = Vec::new();
    for item in raft_engine::Engine::dump(&path).ok()? {
        // The engine shows what an item holds only by way of a table.
        let group = item.as_ref().ok()?.raft_group_id;
        tables.replay_append_writes(item.into_iter());
        let Some(table) = tables.get(group) else { continue };
        tables.remove(group, false);
        let table = table.read();
        for index in table.first_index().unwrap_or(1)..=table.last_index().unwrap_or(0) {
            let entry = table.get_entry(index)?;
            listed.push((entry.entries?, group, entry));
        }
    }

    let (file, mut buffer, mut found) = (File::open(path).ok()?, Vec::new(), Vec::new());
    for in_block in listed.chunk_by(|a, b| a.0 == b.0) {
        let block = in_block[0].0;
        buffer.resize(block.len, 0);
        file.read_exact_at(&mut buffer, block.offset).ok()?;
        let (bytes, checksum) = buffer.split_last_chunk::<CHECKSUM_BYTES>()?;
        if crc32fast::hash(bytes).to_le_bytes() != *checksum {
            return None;
        }
        for (_, group, entry) in in_block {
            let (start, len) = (entry.entry_offset, entry.entry_len);
            let checksum = crc32fast::hash(bytes.get(start as usize..)?.get(..len as usize)?);
            let offset = block.offset + u64::from(start);
            found.push((*group, entry.index, Location { file: id.seq, offset, len, checksum }));
        }
    }
    Some(found)
}

#[cfg(test)]
mod tests {
    use super::super::{Engine, group};
    use super::*;
    use crate::ids::ShardId;
    use crate::storage::{ShardWrite, Write};

    #[test]
    fn every_entry_is_read_alone_after_any_appends_cuts_trims_and_restarts() {
        let (dir, mut rng) = (tempfile::tempdir().unwrap(), fastrand::Rng::with_seed(1));
        let mut logs: [Vec<Entry>; 3] = Default::default();
        for start in 0..6 {
            let mut writer = Engine::open_with(dir.path(), 4 << 10).unwrap();
            for term in 40 * start + 1..=40 * start + 40 {
                let parts = (0..).map(ShardId).zip(&mut logs).map(|(shard, log)| {
                    let clear = log.is_empty() || rng.u8(..30) == 0;
                    log.retain(|_| !clear);
                    let first = log.first().map_or(100 * term, |it| it.index);
                    log.truncate(log.len().saturating_sub(rng.usize(..12).saturating_sub(8)));
                    let next = first + log.len() as u64;
                    let entries = Vec::from_iter((next..=next + rng.u64(..3)).map(|index| {
                        let data = vec![rng.u8(..); rng.usize(..200)].into();
                        Entry { index, term, data, ..Entry::default() }
                    }));
                    log.extend(entries.clone());
                    let trim = (log.len() > 20 && rng.bool()).then_some(first + 5);
                    log.retain(|it| Some(it.index) > trim);
                    (shard, ShardWrite { clear, entries, trim, ..ShardWrite::default() })
                });
                writer.write(Write { parts: parts.collect(), ..Write::default() }).unwrap();
                for (shard, log) in (0..).map(ShardId).zip(&logs) {
                    let read =
                        |from| writer.engine.index.read(group(shard), from..u64::MAX, 1 << 20);
                    assert_eq!(read(log[0].index).as_ref(), Some(log), "in term {term}");
                    assert_eq!(read(log[0].index - 1), None);
                }
            }
        }
    }

    #[test]
    fn an_entry_that_rots_after_it_was_indexed_is_not_returned() {
        let dir = tempfile::tempdir().unwrap();
        let mut writer = Engine::open(dir.path()).unwrap();
        let entries = vec![Entry { index: 1, data: vec![7; 50].into(), ..Entry::default() }];
        let part = ShardWrite { entries: entries.clone(), ..ShardWrite::default() };
        writer.write(Write { parts: vec![(ShardId(0), part)], ..Write::default() }).unwrap();
        let (index, group) = (&writer.engine.index, group(ShardId(0)));
        assert_eq!(index.read(group, 1..2, 1), Some(entries));

        let at = index.locate(group, 1..2, 1).unwrap()[0];
        let file = File::options().write(true).open(path(&index.dir, at.file)).unwrap();
        file.write_all_at(&[8], at.end() - 1).unwrap();
        assert_eq!(index.read(group, 1..2, 1), None);
    }
}
