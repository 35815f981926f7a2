//! Keeping a start that fails from destroying any of the log.
//!
//! `raft-engine` takes whatever it cannot read in its last file for a torn write, even if only the
//! read failed, and cuts the file off there. Its files are therefore wrapped. A cut is refused once a
//! read has failed, and is undone if the log then proves to be more than torn.

use std::fs::File;
use std::io::{self, ErrorKind, Read, Seek, SeekFrom};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};

use raft_engine::env::{DefaultFileSystem, FileSystem, Handle};

type EngineHandle = <DefaultFileSystem as FileSystem>::Handle;

/// What has happened to one log's files.
#[derive(Default)]
pub(super) struct RecoveryGuard {
    read_failure: OnceLock<String>,
    cuts: Mutex<Vec<Cut>>,
    /// A read that reaches this byte of a file fails, once.
    #[cfg(test)]
    pub(super) bad_byte: Mutex<Option<u64>>,
}

struct Cut {
    path: PathBuf,
    offset: u64,
    tail: Vec<u8>,
}

impl RecoveryGuard {
    /// Fails if a read has. What the engine made of the log then says nothing of the disk's contents.
    pub(super) fn check_reads(&self) -> io::Result<()> {
        let failure = self.read_failure.get();
        failure.map_or(Ok(()), |it| Err(io::Error::other(format!("the log cannot be read: {it}"))))
    }

    /// The log has opened, so what was cut off was a torn write.
    pub(super) fn keep_cuts(&self) {
        self.cuts().clear();
    }

    /// Puts back all that was cut off. The engine must have been dropped.
    pub(super) fn undo_cuts(&self) -> io::Result<()> {
        self.cuts().drain(..).try_for_each(|Cut { path, offset, tail }| {
            let file = File::options().write(true).open(path)?;
            file.write_all_at(&tail, offset).and_then(|()| file.sync_all())
        })
    }

    fn cuts(&self) -> MutexGuard<'_, Vec<Cut>> {
        self.cuts.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn watch<T>(&self, outcome: io::Result<T>) -> io::Result<T> {
        outcome.inspect_err(|error| {
            if error.kind() != ErrorKind::Interrupted {
                self.read_failure.get_or_init(|| error.to_string());
            }
        })
    }
}

/// One of the engine's files.
pub(super) struct GuardedFile {
    pub(super) handle: Arc<EngineHandle>,
    path: PathBuf,
    guard: Arc<RecoveryGuard>,
}

impl GuardedFile {
    pub(super) fn new(handle: EngineHandle, path: &Path, guard: Arc<RecoveryGuard>) -> Self {
        Self { handle: handle.into(), path: path.into(), guard }
    }

    pub(super) fn reader(&self) -> io::Result<GuardedReader> {
        let file = DefaultFileSystem.new_reader(self.handle.clone())?;
        Ok(GuardedReader { file, guard: self.guard.clone() })
    }
}

impl Handle for GuardedFile {
    /// The engine calls this only while it recovers.
    fn truncate(&self, offset: usize) -> io::Result<()> {
        self.guard.check_reads()?;
        let (mut reader, mut tail) = (self.reader()?, Vec::new());
        reader.seek(SeekFrom::Start(offset as u64))?;
        reader.read_to_end(&mut tail)?;
        self.handle.truncate(offset)?;
        self.guard.cuts().push(Cut { path: self.path.clone(), offset: offset as u64, tail });
        Ok(())
    }

    fn file_size(&self) -> io::Result<usize> {
        self.guard.watch(self.handle.file_size())
    }

    fn sync(&self) -> io::Result<()> {
        self.handle.sync()
    }
}

pub(super) struct GuardedReader {
    file: <DefaultFileSystem as FileSystem>::Reader,
    guard: Arc<RecoveryGuard>,
}

impl Read for GuardedReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        #[cfg(test)]
        {
            let start = self.file.stream_position()?;
            let is_reached = |it: &mut u64| (start..start + buffer.len() as u64).contains(it);
            if self.guard.bad_byte.lock().unwrap().take_if(is_reached).is_some() {
                return self.guard.watch(Err(rustix::io::Errno::IO.into()));
            }
        }
        self.guard.watch(self.file.read(buffer))
    }
}

impl Seek for GuardedReader {
    fn seek(&mut self, position: SeekFrom) -> io::Result<u64> {
        self.guard.watch(self.file.seek(position))
    }
}
