//! The real disk.
//!
//! A file is written under `incoming/`, synced, and renamed into place, so a crash leaves no torn
//! fragment. `FORMAT` holds the version of everything below it.

use std::{
    collections::HashSet,
    fs::{self, File},
    io::{self, Write},
    ops::Range,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::{
        Mutex, MutexGuard, PoisonError,
        atomic::{AtomicU64, Ordering},
    },
    time::{Duration, Instant},
};

use hawser_disk::{Draft, PUBLIC, sync_folder};
use rustix::fs::{Access, access};

use super::{Disk, Durability, space::DiskSpace};

use crate::model::format::VERSION;

/// A gentle write syncs after each so many bytes, or the kernel would gather many files into one burst
/// ahead of the log's syncs. It is given up after so long.
const GENTLE: (usize, Duration) = (1 << 20, Duration::from_secs(5));

/// A [`Disk`] in a directory of its own.
#[derive(Debug)]
pub struct FileDisk {
    root: PathBuf,
    /// The default if `None`.
    reserve_bytes: Option<u64>,
    /// See [`share_with`](Self::share_with).
    former_roots: Vec<PathBuf>,
    next_incoming: AtomicU64,
    /// Directories that this process has made durable. That one exists proves nothing: whoever
    /// created it may not have synced its parent yet.
    durable: Mutex<HashSet<PathBuf>>,
}

impl FileDisk {
    /// Opens or creates the directory, and removes unfinished files. Refuses one of another version.
    pub fn open(root: impl Into<PathBuf>) -> io::Result<Self> {
        let root = std::path::absolute(root.into())?;
        fs::create_dir_all(&root)?;
        root.parent().map_or(Ok(()), sync_folder)?;
        let (former_roots, next_incoming, durable) = Default::default();
        let disk = Self { root, reserve_bytes: None, former_roots, next_incoming, durable };
        let is_marked = is_marked(&disk.root)?;
        // The directories themselves stay, as a full disk might have no room to make them again.
        fs::create_dir_all(disk.root.join("kept"))?;
        let incoming = disk.root.join("incoming");
        fs::create_dir_all(&incoming)?;
        fs::read_dir(incoming)?.try_for_each(|file| fs::remove_file(file?.path()))?;
        // A damaged marker is simply replaced: every segment carries the version too.
        if !is_marked {
            let marker = format!("hawser archive {VERSION}\n");
            disk.write("FORMAT", marker.as_bytes(), Durability::Synced)?;
        }
        Ok(disk)
    }

    /// Refuses a directory of another version, as [`open`](Self::open) does, and changes nothing.
    pub fn check(root: &Path) -> io::Result<()> {
        is_marked(root).map(drop)
    }

    /// The size of a directory's fragments, and the state of its disk. It changes nothing, but visits
    /// every file. The reserve is the default, unless one is given.
    pub fn survey(root: &Path, reserve_bytes: Option<u64>) -> Option<(u64, DiskSpace)> {
        let space = measure(root, reserve_bytes)?;
        let cache_bytes = bytes_under(&root.join("kept"));
        Some((bytes_under(&root.join("fragments")), DiskSpace { cache_bytes, ..space }))
    }

    /// Sets [`DiskSpace::reserve_bytes`], in place of the default.
    pub fn set_reserve(&mut self, bytes: u64) {
        self.reserve_bytes = Some(bytes);
    }

    /// Names an archive that has been set aside. A file that it has too is written as a hard link, so
    /// that rebuilding takes room only for what differs. No file is ever changed in place.
    pub fn share_with(&mut self, former_root: PathBuf) {
        self.former_roots.push(former_root);
    }

    /// Checks that this user may write in the folder of fragments, and in each shard's within it.
    pub fn check_fragment_folders(&self) -> io::Result<()> {
        let top = self.root.join("fragments");
        let shards = unless_missing(fs::read_dir(&top).map(Some))?.into_iter().flatten().flatten();
        shards.map(|it| it.path()).filter(|it| it.is_dir()).chain([top]).try_for_each(|folder| {
            unless_missing(access(folder, Access::WRITE_OK | Access::EXEC_OK).map_err(Into::into))
        })
    }

    fn incoming(&self) -> PathBuf {
        self.root.join(format!("incoming/{}", self.next_incoming.fetch_add(1, Ordering::Relaxed)))
    }

    fn durable(&self) -> MutexGuard<'_, HashSet<PathBuf>> {
        self.durable.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn make_durable(&self, directory: &Path) -> io::Result<()> {
        if directory == self.root || (self.durable().contains(directory) && directory.exists()) {
            return Ok(());
        }
        let parent = directory.parent().expect("it is below the root");
        self.make_durable(parent)?;
        fs::create_dir_all(directory)?;
        sync_folder(parent)?;
        self.durable().insert(directory.to_owned());
        Ok(())
    }

    fn write_through(
        &self,
        incoming: &Path,
        path: &str,
        content: &[u8],
        durability: Durability,
    ) -> io::Result<()> {
        let link = |twin: PathBuf| {
            fs::read(&twin).ok().filter(|it| it == content)?;
            Draft::linked_at(incoming, &twin).ok()
        };
        let twins = self.former_roots.iter().map(|root| root.join(path));
        let path = &self.root.join(path);
        let draft = match twins.filter(|_| durability != Durability::Scratch).find_map(link) {
            Some(linked) => linked,
            None => {
                Draft::at(incoming, PUBLIC).and_then(|mut it| it.write_all(content).map(|()| it))?
            }
        };
        if durability == Durability::Scratch {
            return draft.rename_unsynced(path);
        }
        self.make_durable(path.parent().expect("it is below the root"))?;
        draft.replace(path)
    }
}

impl Disk for FileDisk {
    fn write(&self, path: &str, content: &[u8], durability: Durability) -> io::Result<()> {
        self.write_through(&self.incoming(), path, content, durability)
    }

    fn write_gently(&self, path: &str, content: &[u8]) -> io::Result<()> {
        let (began, mut draft) = (Instant::now(), Draft::at(&self.incoming(), PUBLIC)?);
        for part in content.chunks(GENTLE.0) {
            if began.elapsed() > GENTLE.1 {
                return Err(io::ErrorKind::TimedOut.into());
            }
            draft.write_all(part)?;
            if part.len() == GENTLE.0 {
                draft.sync_part()?;
            }
        }
        draft.rename_unsynced(&self.root.join(path))
    }

    fn sync(&self, path: &str) -> io::Result<()> {
        // The content was synced before the file was given its name.
        let path = self.root.join(path);
        let directory = path.parent().expect("it is below the root");
        self.make_durable(directory)?;
        sync_folder(directory)
    }

    fn read(&self, path: &str, range: Range<usize>) -> io::Result<Vec<u8>> {
        let mut content = vec![0; range.len()];
        File::open(self.root.join(path))?.read_exact_at(&mut content, range.start as u64)?;
        Ok(content)
    }

    fn list(&self, directory: &str) -> io::Result<Vec<(String, u64)>> {
        let entries = unless_missing(fs::read_dir(self.root.join(directory)).map(Some))?;
        let mut listing = Vec::new();
        for entry in entries.into_iter().flatten() {
            let entry = entry?;
            if let Some(metadata) = unless_missing(entry.metadata().map(Some))? {
                listing.push((entry.file_name().to_string_lossy().into_owned(), metadata.len()));
            }
        }
        // An earlier process may have been killed between naming a file and syncing the name.
        let directory = self.root.join(directory);
        if !listing.is_empty() && !self.durable().contains(&directory) {
            unless_missing(sync_folder(&directory))?;
            self.make_durable(&directory)?;
        }
        Ok(listing)
    }

    fn remove(&self, path: &str) -> io::Result<()> {
        let path = self.root.join(path);
        if !path.is_dir() {
            return unless_missing(fs::remove_file(path));
        }
        self.durable().remove(&path);
        match unless_missing(fs::remove_dir_all(path)) {
            // A late write landed in it. Its own completion asks for another removal.
            Err(error) if error.kind() == io::ErrorKind::DirectoryNotEmpty => Ok(()),
            result => result,
        }
    }

    fn space(&self) -> Option<DiskSpace> {
        measure(&self.root, self.reserve_bytes)
    }
}

fn measure(root: &Path, reserve_bytes: Option<u64>) -> Option<DiskSpace> {
    let stats = rustix::fs::statvfs(root).ok().filter(|stats| stats.f_blocks > 0)?;
    let capacity_bytes = stats.f_blocks * stats.f_frsize;
    // Inodes may run out first. Their free share then counts as the disk's.
    let by_inodes = capacity_bytes.checked_div(stats.f_files).map(|bytes| bytes * stats.f_favail);
    let by_blocks = stats.f_bavail * stats.f_frsize;
    Some(DiskSpace {
        capacity_bytes,
        free_bytes: by_blocks.min(by_inodes.unwrap_or(u64::MAX)),
        reserve_bytes: reserve_bytes.unwrap_or(DiskSpace::default_reserve(capacity_bytes)),
        ..DiskSpace::default()
    })
}

/// The size of all the files under a folder. One that goes meanwhile counts for nothing.
fn bytes_under(folder: &Path) -> u64 {
    let size = |entry: fs::DirEntry| match entry.metadata() {
        Ok(it) if it.is_dir() => bytes_under(&entry.path()),
        it => it.map_or(0, |it| it.len()),
    };
    fs::read_dir(folder).into_iter().flatten().flatten().map(size).sum()
}

/// Whether a directory has a sound marker. One of another version is an error.
fn is_marked(root: &Path) -> io::Result<bool> {
    let found = unless_missing(fs::read(root.join("FORMAT")))?;
    let found = String::from_utf8_lossy(&found);
    let version = found.strip_prefix("hawser archive ").and_then(|v| v.trim().parse::<u8>().ok());
    if let Some(version) = version.filter(|&version| version != VERSION) {
        let root = root.display();
        let reason = format!(
            "{root} has archive format version {version}, but this release reads only {VERSION}"
        );
        return Err(io::Error::new(io::ErrorKind::InvalidData, reason));
    }
    Ok(version.is_some())
}

fn unless_missing<T: Default>(result: io::Result<T>) -> io::Result<T> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(T::default()),
        result => result,
    }
}
