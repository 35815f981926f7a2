//! What the log's files do on a full disk: wait for room, and say so.
//!
//! `raft-engine` gives up a write that finds no room, and the node would have to exit. It would
//! lose its votes, and if a majority did so, only a cold start could follow. So the engine is given
//! a file system that repeats such a write until it succeeds, and sees only a slow disk.

use std::io::{self, ErrorKind, Seek, SeekFrom, Write};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use raft_engine::env::{DefaultFileSystem, FileSystem, Permission, WriteExt};

use super::recovery_guard::{GuardedFile, GuardedReader, RecoveryGuard};

const RETRY_INTERVAL: Duration = Duration::from_millis(100);

#[cfg(test)]
thread_local! {
    /// What to do just before this thread's next write to a file.
    pub(super) static BEFORE_WRITE: std::cell::Cell<Option<Box<dyn FnOnce()>>> = None.into();
}

/// Whether an error means that the disk, or this user's quota of it, is full.
pub(super) fn is_full(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded)
}

/// The size of the file system that holds `path`, and how much of it is free.
pub(super) fn measure(path: &Path) -> io::Result<[u64; 2]> {
    let stats = rustix::fs::statvfs(path)?;
    Ok([stats.f_blocks, stats.f_bavail].map(|blocks| blocks * stats.f_frsize))
}

/// The operating system's files, on which a write waits for room. Clones share their state.
#[derive(Clone, Default)]
pub(super) struct RetryingFiles(Arc<Flags>);

#[derive(Default)]
struct Flags {
    retries: AtomicBool,
    found_full: AtomicBool,
    given_up: AtomicBool,
    guard: Arc<RecoveryGuard>,
}

impl RetryingFiles {
    pub(super) fn guard(&self) -> &Arc<RecoveryGuard> {
        &self.0.guard
    }

    /// Writes wait only while the node runs, so that starting and stopping cannot hang.
    pub(super) fn set_retrying(&self, retrying: bool) {
        self.0.given_up.fetch_and(!retrying, Relaxed);
        self.0.retries.store(retrying, Relaxed);
    }

    /// Whether a write has failed for lack of room since retrying ended.
    pub(super) fn has_given_up(&self) -> bool {
        self.0.given_up.load(Relaxed)
    }

    /// Whether a write has found no room since the last call.
    pub(super) fn take_found_full(&self) -> bool {
        self.0.found_full.swap(false, Relaxed)
    }

    fn retry<T>(&self, mut attempt: impl FnMut() -> io::Result<T>) -> io::Result<T> {
        loop {
            match attempt() {
                Err(error) if is_full(&error) && self.0.retries.load(Relaxed) => {
                    self.0.found_full.store(true, Relaxed);
                    std::thread::sleep(RETRY_INTERVAL);
                }
                // The engine knows its own wording, and would answer it by starting another file.
                Err(error) if is_full(&error) => {
                    self.0.given_up.store(true, Relaxed);
                    return Err(error.kind().into());
                }
                outcome => return outcome,
            }
        }
    }
}

impl FileSystem for RetryingFiles {
    type Handle = GuardedFile;
    type Reader = GuardedReader;
    type Writer = RetryingWriter;

    fn create<P: AsRef<Path>>(&self, path: P) -> io::Result<GuardedFile> {
        self.guard().check_may_create()?;
        let handle = self.retry(|| DefaultFileSystem.create(&path))?;
        Ok(GuardedFile::new(handle, path.as_ref(), self.guard().clone()))
    }

    fn open<P: AsRef<Path>>(&self, path: P, permission: Permission) -> io::Result<GuardedFile> {
        let handle = DefaultFileSystem.open(&path, permission)?;
        Ok(GuardedFile::new(handle, path.as_ref(), self.guard().clone()))
    }

    fn delete<P: AsRef<Path>>(&self, path: P) -> io::Result<()> {
        DefaultFileSystem.delete(path)
    }

    fn rename<P: AsRef<Path>>(&self, from: P, to: P) -> io::Result<()> {
        self.retry(|| DefaultFileSystem.rename(&from, &to))
    }

    fn new_reader(&self, file: Arc<GuardedFile>) -> io::Result<GuardedReader> {
        file.reader()
    }

    fn new_writer(&self, file: Arc<GuardedFile>) -> io::Result<RetryingWriter> {
        let file = DefaultFileSystem.new_writer(file.handle.clone())?;
        Ok(RetryingWriter { file, files: self.clone() })
    }
}

pub(super) struct RetryingWriter {
    file: <DefaultFileSystem as FileSystem>::Writer,
    files: RetryingFiles,
}

impl Write for RetryingWriter {
    /// A write that fails does not move the offset, so a repeat overwrites any part that it left.
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        #[cfg(test)]
        BEFORE_WRITE.take().into_iter().for_each(|interlude| interlude());
        self.files.retry(|| self.file.write(bytes))
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.flush()
    }
}

impl Seek for RetryingWriter {
    fn seek(&mut self, position: SeekFrom) -> io::Result<u64> {
        self.file.seek(position)
    }
}

impl WriteExt for RetryingWriter {
    fn truncate(&mut self, offset: usize) -> io::Result<()> {
        self.files.retry(|| self.file.truncate(offset))
    }

    /// The engine allocates ahead only for speed, and carries on if that fails.
    fn allocate(&mut self, offset: usize, size: usize) -> io::Result<()> {
        self.file.allocate(offset, size)
    }
}
