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
const SHARED_MEMORY: &str = "/dev/shm";

pub(super) struct Freshness {
    beside: PathBuf,
    /// Survives a file system's being rolled back while the machine runs. Without it there is no proof.
    in_memory: Option<PathBuf>,
    /// Names the boot and the database's file. `None` where the system does not name its boots.
    setting: Option<Vec<u8>>,
}

impl Freshness {
    pub(super) fn new(database: &Path) -> Self {
        let runtime = std::env::var_os("XDG_RUNTIME_DIR").map(PathBuf::from);
        Self::with_memory(database, runtime.into_iter().chain([SHARED_MEMORY.into()]))
    }

    /// Keeps its mark in memory under the first of these folders that will do.
    fn with_memory(database: &Path, mut folders: impl Iterator<Item = PathBuf>) -> Self {
        let file = std::fs::metadata(database).ok().map(|it| (inode(&it).0, it.created().ok()));
        let name = format!("hawser-{:x}.mark", digest(format!("{file:?}").as_bytes()));
        Self {
            beside: database.with_extension("mark"),
            in_memory: folders.find_map(|it| private_memory(&it)).map(|it| it.join(&name)),
            setting: std::fs::read(BOOT_ID).ok().map(|boot| [boot, name.into()].concat()),
        }
    }

    /// The digest of the marks as they stand, if there are any.
    pub(super) fn read(&self) -> Option<u64> {
        let changed = self.changed()?;
        let mut marks = self.setting.clone()?;
        marks.extend(changed.to_be_bytes());
        marks.extend(std::fs::read(&self.beside).ok()?);
        marks.extend(std::fs::read(self.in_memory.as_ref()?).ok()?);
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
        if let Some(stale) = self.in_memory.as_deref().filter(|it| mark(it).is_err()) {
            // It would go on vouching for an earlier save.
            drop(std::fs::remove_file(stale));
            return Ok(0);
        }
        Ok(self.read().unwrap_or_default())
    }
}

/// A folder under this one that is in memory, and that no other user can change.
#[cfg(target_os = "linux")]
fn private_memory(parent: &Path) -> Option<PathBuf> {
    use std::os::unix::fs::{DirBuilderExt, MetadataExt};
    const TMPFS_MAGIC: u32 = 0x0102_1994;
    let user = rustix::process::geteuid().as_raw();
    let folder = parent.join(format!("hawser-marks-{user}"));
    if rustix::fs::statfs(parent).ok()?.f_type as u32 != TMPFS_MAGIC {
        return None;
    }
    drop(std::fs::DirBuilder::new().mode(0o700).create(&folder));
    let found = std::fs::symlink_metadata(&folder).ok()?;
    (found.is_dir() && found.uid() == user && found.mode() & 0o077 == 0).then_some(folder)
}

#[cfg(not(target_os = "linux"))]
fn private_memory(_: &Path) -> Option<PathBuf> {
    None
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

/// Bug YF2.
#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    /// Whether a save is proved the latest: at once, and after a later save whose marks on the disk
    /// have been rolled back.
    fn proofs(folders: &[&Path]) -> [bool; 2] {
        let home = tempfile::tempdir().unwrap();
        let database = home.path().join("store");
        File::create(&database).unwrap();
        let open = || Freshness::with_memory(&database, folders.iter().map(PathBuf::from));
        let saved = Some(open().renew().unwrap());
        let at_once = open().read() == saved;
        Freshness { beside: home.path().join("rolled back"), ..open() }.renew().unwrap();
        [at_once, open().read() == saved]
    }

    #[test]
    fn a_rollback_of_the_disk_is_noticed_with_or_without_a_folder_in_memory() {
        let (memory, not_memory) =
            (tempfile::tempdir_in(SHARED_MEMORY).unwrap(), Path::new("/proc"));
        assert_eq!(proofs(&[not_memory, memory.path()]), [true, false]);
        assert_eq!(proofs(&[not_memory]), [false, false]);
        assert_eq!(proofs(&[]), [false, false]);
    }

    #[test]
    fn a_folder_that_others_could_write_to_proves_nothing() {
        let memory = tempfile::tempdir_in(SHARED_MEMORY).unwrap();
        let folder = private_memory(memory.path()).unwrap();
        std::fs::set_permissions(folder, PermissionsExt::from_mode(0o777)).unwrap();
        assert_eq!(proofs(&[memory.path()]), [false, false]);
    }
}
