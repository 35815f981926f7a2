//! The little that the archive asks of a disk: whole files, written once.

pub(crate) mod files;
#[cfg(feature = "sim")]
pub(crate) mod sim;
pub(crate) mod space;

use std::{io, ops::Range};

use self::space::DiskSpace;

/// How long a file must last.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Durability {
    /// Through a power cut, from the moment that the write returns.
    Synced,
    /// It is only a cache, which a power cut may lose or damage. Such files, and no others, are
    /// under `kept/`.
    Scratch,
}

/// Where [jobs](crate::Job) keep their files. Paths are relative, with `/` between their parts.
/// Calls come from several threads at once.
pub trait Disk {
    /// Creates or replaces a file, and any directories above it. A reader sees all of the old
    /// content or all of the new.
    fn write(&self, path: &str, content: &[u8], durability: Durability) -> io::Result<()>;

    /// Writes a file as [`Durability::Scratch`], so that it holds up other files' syncs very little.
    /// The error is `TimedOut` if the disk has no time for it.
    fn write_gently(&self, path: &str, content: &[u8]) -> io::Result<()> {
        self.write(path, content, Durability::Scratch)
    }

    /// Makes a file that was written as [`Durability::Synced`] survive a power cut, although the
    /// process that wrote it may have been killed before that write returned. It needs no room.
    fn sync(&self, path: &str) -> io::Result<()>;

    /// Reads exactly this range. The error is `NotFound` if there is no such file.
    fn read(&self, path: &str, range: Range<usize>) -> io::Result<Vec<u8>>;

    /// The names and lengths of what is in a directory, in any order. Empty if there is none.
    fn list(&self, directory: &str) -> io::Result<Vec<(String, u64)>>;

    /// Removes a file, or a directory with all in it, if it exists. A power cut may undo this.
    fn remove(&self, path: &str) -> io::Result<()>;

    /// How much room there is now, unless that is unlimited or cannot be told.
    fn space(&self) -> Option<DiskSpace>;
}
