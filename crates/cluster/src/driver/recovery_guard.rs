//! Keeping a start that fails from destroying any of the log.
//!
//! `raft-engine` takes whatever it cannot read in its last file for a torn write, even if only the
//! read failed, and cuts the file off there. It also passes over a file that it cannot stat, and may make
//! it afresh. Its files are therefore wrapped. Nothing is cut or made once a read has failed or a file has
//! been passed over, and a cut is undone if the log then proves to be more than torn.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Read, Seek, SeekFrom};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError};

use raft_engine::env::{DefaultFileSystem, FileSystem, Handle};
use raft_engine::internals::{FileId, FileNameExt};

type EngineHandle = <DefaultFileSystem as FileSystem>::Handle;

/// What has happened to one log's files.
#[derive(Default)]
pub(super) struct RecoveryGuard {
    read_failure: OnceLock<String>,
    /// The log's files that the engine has yet to open.
    unopened: Mutex<BTreeSet<PathBuf>>,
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
    /// Lists the files that the engine must open before it changes any.
    pub(super) fn expect_files(&self, dir: &Path) -> io::Result<()> {
        for entry in fs::read_dir(dir)? {
            let path = entry?.path();
            let name = path.file_name().and_then(|it| it.to_str());
            if name.and_then(FileId::parse_file_name).is_some() {
                lock(&self.unopened).insert(path);
            }
        }
        Ok(())
    }

    /// Fails if a read has, or a file is unopened. What the engine made of the log then says nothing of
    /// the disk's contents.
    pub(super) fn check_reads(&self) -> io::Result<()> {
        let unopened = lock(&self.unopened).first().map(|it| it.display().to_string());
        let failure = self.read_failure.get().cloned().or(unopened);
        failure.map_or(Ok(()), |it| Err(io::Error::other(format!("the log cannot be read: {it}"))))
    }

    /// Fails if the engine is about to make a file, and has passed one over.
    pub(super) fn check_may_create(&self) -> io::Result<()> {
        if lock(&self.unopened).is_empty() { Ok(()) } else { self.check_reads() }
    }

    /// The log has opened, so what was cut off was a torn write, or only zeros that were allocated ahead.
    pub(super) fn keep_cuts(&self) {
        for Cut { path, offset, tail } in lock(&self.cuts).drain(..) {
            if let Some(last) = tail.iter().rposition(|byte| *byte != 0) {
                let (path, bytes) = (path.display(), last + 1);
                tracing::warn!(%path, offset, bytes, "a torn write was cut from the log's end");
            }
        }
    }

    /// Puts back all that was cut off. The engine must have been dropped.
    pub(super) fn undo_cuts(&self) -> io::Result<()> {
        lock(&self.cuts).drain(..).try_for_each(|Cut { path, offset, tail }| {
            let file = File::options().write(true).open(path)?;
            file.write_all_at(&tail, offset).and_then(|()| file.sync_all())
        })
    }

    fn watch<T>(&self, outcome: io::Result<T>) -> io::Result<T> {
        outcome.inspect_err(|error| {
            if error.kind() != ErrorKind::Interrupted {
                self.read_failure.get_or_init(|| error.to_string());
            }
        })
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

/// One of the engine's files.
pub(super) struct GuardedFile {
    pub(super) handle: Arc<EngineHandle>,
    path: PathBuf,
    guard: Arc<RecoveryGuard>,
}

impl GuardedFile {
    pub(super) fn new(handle: EngineHandle, path: &Path, guard: Arc<RecoveryGuard>) -> Self {
        lock(&guard.unopened).remove(path);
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
        lock(&self.guard.cuts).push(Cut { path: self.path.clone(), offset: offset as u64, tail });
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
