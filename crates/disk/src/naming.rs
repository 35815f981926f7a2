//! Giving a file a name that no other has, by the best means that its file system offers.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::Path;
use std::thread;
use std::time::Duration;

use crate::folder::folder_of;

/// How often, and how far apart, a folder's lock is tried. A rival holds it only for one rename, so
/// whoever holds it for longer has taken it for something else.
const LOCK_TRIES: (u32, Duration) = (200, Duration::from_millis(10));

/// Opens a file that has no name, and so goes with its process, however that ends.
#[cfg(target_os = "linux")]
pub(crate) fn open_unnamed(folder: &Path, mode: u32) -> io::Result<File> {
    use rustix::fs::OFlags;
    let flags = OFlags::TMPFILE | OFlags::RDWR | OFlags::CLOEXEC;
    Ok(rustix::fs::open(folder, flags, mode.into())?.into())
}

#[cfg(not(target_os = "linux"))]
pub(crate) fn open_unnamed(_: &Path, _: u32) -> io::Result<File> {
    Err(ErrorKind::Unsupported.into())
}

#[cfg(target_os = "linux")]
pub(crate) fn link_unnamed(file: &File, path: &Path) -> io::Result<()> {
    use rustix::fs::{AtFlags, CWD};
    let own = format!("/proc/self/fd/{}", std::os::fd::AsRawFd::as_raw_fd(file));
    Ok(rustix::fs::linkat(CWD, own, CWD, path, AtFlags::SYMLINK_FOLLOW)?)
}

#[cfg(not(target_os = "linux"))]
pub(crate) fn link_unnamed(_: &File, _: &Path) -> io::Result<()> {
    Err(ErrorKind::Unsupported.into())
}

/// Fails with `AlreadyExists` if `to` is taken. `from` may be left as a second name.
pub(crate) fn rename_new(from: &Path, to: &Path) -> io::Result<()> {
    let unless_taken = |error: io::Error, next: &dyn Fn() -> io::Result<()>| match error.kind() {
        ErrorKind::AlreadyExists => Err(error),
        _ => next(),
    };
    rename_exclusively(from, to)
        .or_else(|error| unless_taken(error, &|| fs::hard_link(from, to)))
        .or_else(|error| unless_taken(error, &|| rename_under_lock(from, to)))
}

#[cfg(any(target_os = "linux", target_os = "android"))]
fn rename_exclusively(from: &Path, to: &Path) -> io::Result<()> {
    use rustix::fs::{CWD, RenameFlags};
    Ok(rustix::fs::renameat_with(CWD, from, CWD, to, RenameFlags::NOREPLACE)?)
}

#[cfg(not(any(target_os = "linux", target_os = "android")))]
fn rename_exclusively(_: &Path, _: &Path) -> io::Result<()> {
    Err(ErrorKind::Unsupported.into())
}

/// For a file system such as exFAT. Reserving the name with an empty file would show that file to
/// readers, and leave it after a crash.
pub(crate) fn rename_under_lock(from: &Path, to: &Path) -> io::Result<()> {
    let (folder, (tries, pause)) = (File::open(folder_of(to)), LOCK_TRIES);
    for _ in 0..tries {
        match folder.as_ref().map(File::try_lock) {
            Ok(Err(fs::TryLockError::WouldBlock)) => thread::sleep(pause),
            _ => break,
        }
    }
    check_free(to)?;
    fs::rename(from, to)
}

/// A link that leads nowhere takes its name too.
pub(crate) fn check_free(path: &Path) -> io::Result<()> {
    match path.symlink_metadata() {
        Ok(_) => Err(ErrorKind::AlreadyExists.into()),
        Err(_) => Ok(()),
    }
}
