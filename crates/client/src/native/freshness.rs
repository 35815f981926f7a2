//! Proof that a store is the latest that there has been, and so may go on with its keys.
//!
//! Before each save, marks outside the database are made anew, and their digest is saved with it.
//! They are things that putting a backup in place cannot bring back: the kernel's time of change
//! for a file, the id of this boot, and a file in memory. Whatever is missing or different costs a
//! change of keys, so a failure here is safe.

use std::fs::File;
use std::io::Write;
use std::path::{Path, PathBuf};

use super::Error;
use super::seal::random;

const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";

pub(super) struct Freshness {
    beside: PathBuf,
    /// Survives a file system's being rolled back while the machine runs.
    in_memory: Option<PathBuf>,
    /// Names the boot and the database's file. `None` where the system does not name its boots.
    setting: Option<Vec<u8>>,
}

impl Freshness {
    pub(super) fn new(database: &Path) -> Self {
        let file = std::fs::metadata(database).ok().map(|it| (inode(&it).0, it.created().ok()));
        let name = format!("hawser-{:x}.mark", digest(format!("{file:?}").as_bytes()));
        Self {
            beside: database.with_extension("mark"),
            in_memory: std::env::var_os("XDG_RUNTIME_DIR").map(|dir| Path::new(&dir).join(&name)),
            setting: std::fs::read(BOOT_ID).ok().map(|boot| [boot, name.into()].concat()),
        }
    }

    /// The digest of the marks as they stand, if there are any.
    pub(super) fn read(&self) -> Option<u64> {
        let changed = self.changed()?;
        let mut marks = self.setting.clone()?;
        marks.extend(changed.to_be_bytes());
        marks.extend(std::fs::read(&self.beside).ok()?);
        marks.extend(self.in_memory.iter().flat_map(std::fs::read).flatten());
        Some(digest(&marks))
    }

    /// The digest of the one mark that a reboot leaves alone, and that copying the home changes.
    pub(super) fn read_lasting(&self) -> u64 {
        digest(&self.changed().unwrap_or_default().to_be_bytes())
    }

    fn changed(&self) -> Option<i128> {
        inode(&std::fs::metadata(&self.beside).ok()?).1
    }

    /// Makes every earlier save stale, and returns the digest for the next. Nothing is synced, as
    /// a loss of power ends the boot.
    pub(super) fn renew(&self) -> Result<u64, Error> {
        let mark = |path: &Path| {
            File::options()
                .create(true)
                .write(true)
                .truncate(false)
                .open(path)?
                .write_all(&random::<16>())
        };
        mark(&self.beside).map_err(Error::file(&self.beside))?;
        // A runtime directory that is not this user's only leaves the other marks.
        drop(self.in_memory.as_deref().map(mark));
        Ok(self.read().unwrap_or_default())
    }
}

/// A file's number, and when it last changed in any way.
#[cfg(unix)]
fn inode(file: &std::fs::Metadata) -> (u64, Option<i128>) {
    use std::os::unix::fs::MetadataExt;
    (file.ino(), Some(i128::from(file.ctime()) << 32 | i128::from(file.ctime_nsec())))
}

#[cfg(not(unix))]
fn inode(_: &std::fs::Metadata) -> (u64, Option<i128>) {
    (0, None)
}

/// Of 63 bits, which SQLite can hold.
fn digest(bytes: &[u8]) -> u64 {
    let digest = hawser_mls::hash(&[bytes]);
    u64::from_be_bytes(std::array::from_fn(|index| digest[index])) >> 1
}
