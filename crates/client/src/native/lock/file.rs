//! Files that a child of `fork` does not keep.
//!
//! A `flock` lasts until every process that shares the file has closed it. A child that never calls
//! `exec` would so keep a killed parent's lock. These files are all in one table, which the child closes.

use std::cell::Cell;
use std::fs::File;
use std::io;
use std::path::Path;
use std::sync::{LazyLock, Mutex, MutexGuard, PoisonError};

/// A slot that a child has closed stays taken, so that what it inherited never names another file.
enum Slot {
    Free,
    Open(File),
    Closed,
}

static TABLE: Mutex<Vec<Slot>> = Mutex::new(Vec::new());

thread_local! {
    /// The thread that forks holds the table meanwhile, so that the child's copy is whole.
    static HELD: Cell<Option<MutexGuard<'static, Vec<Slot>>>> = const { Cell::new(None) };
}

/// The error number with which installing the handlers ended.
#[expect(unsafe_code, reason = "Linux has no flag that closes a file on `fork`")]
static HANDLERS: LazyLock<i32> = LazyLock::new(|| {
    // SAFETY: the handlers do not unwind, and the child's only closes files and releases a mutex that it holds.
    unsafe { libc::pthread_atfork(Some(before_fork), Some(in_parent), Some(in_child)) }
});

pub(super) struct UninheritedFile(usize);

impl UninheritedFile {
    pub(super) fn open(path: &Path) -> io::Result<Self> {
        if *HANDLERS != 0 {
            return Err(io::Error::from_raw_os_error(*HANDLERS));
        }
        let mut table = table();
        let file = Slot::Open(File::options().create(true).append(true).open(path)?);
        let index = table.iter().position(|it| matches!(it, Slot::Free)).unwrap_or(table.len());
        match table.get_mut(index) {
            Some(free) => *free = file,
            None => table.push(file),
        }
        Ok(Self(index))
    }

    /// `act` must not block, as every other such file waits for it.
    pub(super) fn with<E: Into<io::Error>>(
        &self,
        act: fn(&File) -> Result<(), E>,
    ) -> io::Result<()> {
        match &table()[self.0] {
            Slot::Open(file) => act(file).map_err(E::into),
            _ => Err(io::Error::other("it was opened before this process was forked")),
        }
    }
}

/// Closing would not be enough, as a child may share the file for a moment yet.
impl Drop for UninheritedFile {
    fn drop(&mut self) {
        drop(self.with(File::unlock));
        table()[self.0] = Slot::Free;
    }
}

fn table() -> MutexGuard<'static, Vec<Slot>> {
    TABLE.lock().unwrap_or_else(PoisonError::into_inner)
}

extern "C" fn before_fork() {
    _ = HELD.try_with(|held| held.set(Some(table())));
}

extern "C" fn in_parent() {
    drop(HELD.try_with(Cell::take));
}

extern "C" fn in_child() {
    if let Ok(Some(mut table)) = HELD.try_with(Cell::take) {
        table.fill_with(|| Slot::Closed);
    }
}
