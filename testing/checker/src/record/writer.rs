//! Writing the record.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Instant;

use hawser_workload::{DeviceId, GroupId, Part, Plan, Time};

use super::format::{Clock, HEADER_BYTES, SHARDS, folder};
use crate::error::Error;
use crate::event::Event;

/// A block is written once it is this full. A thread holds at most 4 MiB in all.
const BLOCK_BYTES: usize = 16 << 10;

/// One process's share of a run's record. Several processes may write into one directory.
pub struct Record {
    /// The start of each of its files' names.
    stem: PathBuf,
    origin: Instant,
    recorders: AtomicU32,
    names: Vec<(GroupId, String)>,
}

impl Record {
    /// Deletes any earlier run's record from `dir`.
    pub fn clear(dir: &Path) -> Result<(), Error> {
        match fs::remove_dir_all(folder(dir)) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(Error::at(dir)(error)),
            _ => Ok(()),
        }
    }

    /// Starts the record of the devices of `part`, before any of them does anything.
    pub fn create(dir: &Path, plan: &Plan, part: Part) -> Result<Self, Error> {
        let folder = folder(dir);
        fs::create_dir_all(&folder).map_err(Error::at(&folder))?;
        let groups = (0..).map(GroupId).zip(plan.groups());
        Ok(Self {
            stem: folder.join(format!("{}-of-{}", part.index, part.count)),
            origin: Instant::now(),
            recorders: AtomicU32::new(0),
            names: groups.filter_map(|(id, group)| Some((id, group.name.clone()?))).collect(),
        })
    }

    /// A writer for one more thread.
    pub fn recorder(&self) -> Result<Recorder, Error> {
        let thread = self.recorders.fetch_add(1, Ordering::Relaxed);
        let path = self.stem.with_extension(format!("{thread}.events"));
        Ok(Recorder {
            file: File::create(&path).map_err(Error::at(&path))?,
            path,
            origin: self.origin,
            latest: 0,
            blocks: (0..SHARDS).map(|_| Block::default()).collect(),
            outcome: Ok(()),
        })
    }

    /// Completes the record, once its recorders have finished. `zero` is the plan's time 0.
    ///
    /// `ended` is an instant from before nothing was found to be owed, or else the drain's limit.
    /// A commit that nobody had seen by then (a repair, say) is not owed to anyone.
    pub fn finish(&self, zero: Instant, ended: Instant) -> Result<(), Error> {
        let time = |instant: Instant| {
            Time::ZERO + instant.duration_since(zero) - zero.duration_since(instant)
        };
        let clock =
            Clock { origin: time(self.origin), ended: time(ended), names: self.names.clone() };
        let path = self.stem.with_extension("clock");
        let bytes = postcard::to_stdvec(&clock).expect("a clock has no unsized sequence");
        fs::write(&path, bytes).map_err(Error::at(&path))
    }
}

/// One thread's writer. It takes no lock.
pub struct Recorder {
    file: File,
    path: PathBuf,
    origin: Instant,
    latest: u64,
    blocks: Vec<Block>,
    outcome: io::Result<()>,
}

#[derive(Default)]
struct Block {
    bytes: Vec<u8>,
    latest: u64,
}

impl Recorder {
    /// Records that `device` saw `event` in `group`. A failure to write is kept for
    /// [`Recorder::finish`].
    ///
    /// A device's events are put in order by `now`, so it may move between threads. One recorder's
    /// events keep the order in which they were given, even if they are given the same instant.
    pub fn record(&mut self, now: Instant, device: DeviceId, group: GroupId, event: &Event) {
        self.latest = (now.duration_since(self.origin).as_nanos() as u64).max(self.latest + 1);
        let shard = group.index() % SHARDS;
        let block = &mut self.blocks[shard];
        if block.bytes.is_empty() {
            block.bytes.resize(HEADER_BYTES, 0);
        }
        let item = (self.latest - block.latest, device, group, event);
        block.bytes = postcard::to_extend(&item, std::mem::take(&mut block.bytes))
            .expect("an event has no unsized sequence");
        block.latest = self.latest;
        if block.bytes.len() >= BLOCK_BYTES - 64 {
            self.write(shard);
        }
    }

    /// Writes what is left, and reports any failure to write.
    pub fn finish(mut self) -> Result<(), Error> {
        (0..SHARDS).for_each(|shard| self.write(shard));
        self.outcome.map_err(Error::at(&self.path))
    }

    fn write(&mut self, shard: usize) {
        let Block { bytes, latest } = &mut self.blocks[shard];
        if self.outcome.is_ok() && !bytes.is_empty() {
            let length = (bytes.len() - HEADER_BYTES) as u32;
            bytes[0] = shard as u8;
            bytes[1..HEADER_BYTES].copy_from_slice(&length.to_le_bytes());
            self.outcome = self.file.write_all(bytes);
        }
        bytes.clear();
        *latest = 0;
    }
}
