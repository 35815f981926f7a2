//! A relay's data directory, and what faults do to it while the relay is dead.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU32, Ordering};

use super::journal::Rollback;

/// One node's disk.
pub(super) struct Disk {
    home: PathBuf,
    images_taken: AtomicU32,
}

/// The disk at an earlier instant: hard links to its files, and the journal's length just then.
/// Taking one copies nothing, so it does not disturb the relay.
pub(super) struct Image {
    links: PathBuf,
    instant: u64,
}

impl Drop for Image {
    fn drop(&mut self) {
        let _ = fs::remove_dir_all(&self.links);
    }
}

impl Disk {
    /// Makes an empty disk inside `home`.
    pub(super) fn new(home: &Path) -> io::Result<Self> {
        let disk = Self { home: home.to_owned(), images_taken: AtomicU32::new(0) };
        fs::create_dir_all(disk.data())?;
        File::create(disk.journal())?;
        Ok(disk)
    }

    pub(super) fn data(&self) -> PathBuf {
        self.home.join("data")
    }

    pub(super) fn journal(&self) -> PathBuf {
        self.home.join("journal")
    }

    /// Keeps all that was written, synced or not.
    pub(super) fn survive(&self) -> io::Result<()> {
        Rollback::to(&self.journal(), u64::MAX)?.mend()
    }

    /// Loses all that was not synced.
    pub(super) fn lose_unsynced(&self) -> io::Result<()> {
        let rollback = Rollback::to(&self.journal(), u64::MAX)?;
        for entry in Listing::of(&self.data())?.files {
            rollback.apply(entry.inode, &self.data().join(&entry.path))?;
        }
        rollback.finish(&[])
    }

    pub(super) fn wipe(&self) -> io::Result<()> {
        fs::remove_dir_all(self.data())?;
        fs::create_dir(self.data())?;
        Rollback::to(&self.journal(), u64::MAX)?.finish(&[])
    }

    /// Takes an image, whether or not the relay is running.
    pub(super) fn image(&self) -> io::Result<Image> {
        loop {
            match self.try_image() {
                Ok(Some(image)) => return Ok(image),
                Err(error) if error.kind() != ErrorKind::NotFound => return Err(error),
                _ => continue,
            }
        }
    }

    /// Gives up if a name changed meanwhile, as the links might not be of one instant.
    fn try_image(&self) -> io::Result<Option<Image>> {
        let before = Listing::of(&self.data())?;
        let number = self.images_taken.fetch_add(1, Ordering::Relaxed);
        let image = Image {
            links: self.home.join(format!("image-{number}")),
            instant: fs::metadata(self.journal())?.len(),
        };
        before.make_directories(&image.links)?;
        for entry in &before.files {
            fs::hard_link(self.data().join(&entry.path), image.links.join(&entry.path))?;
        }
        Ok((Listing::of(&self.data())? == before).then_some(image))
    }

    /// Replaces the disk with what a power cut would have left when `image` was taken.
    pub(super) fn restore(&self, image: &Image) -> io::Result<()> {
        let rollback = Rollback::to(&self.journal(), image.instant)?;
        let listing = Listing::of(&image.links)?;
        fs::remove_dir_all(self.data())?;
        listing.make_directories(&self.data())?;
        let mut new_inodes = Vec::new();
        for entry in &listing.files {
            let copy = self.data().join(&entry.path);
            fs::copy(image.links.join(&entry.path), &copy)?;
            rollback.apply(entry.inode, &copy)?;
            new_inodes.push(fs::metadata(&copy)?.ino());
        }
        rollback.finish(&new_inodes)
    }

    /// Frees the space, for good.
    pub(super) fn discard(&self) {
        let _ = fs::remove_dir_all(self.data());
        let _ = fs::remove_file(self.journal());
    }

    /// The number of files under a folder of its data, and their bytes. The relay may be running, and deleting some.
    pub(super) fn usage(&self, folder: &str) -> (u64, u64) {
        let [ordinary, key_history] = self.usage_by_tier(folder);
        (ordinary.0 + key_history.0, ordinary.1 + key_history.1)
    }

    /// Like [`Self::usage`], for all but key history and then for that.
    pub(super) fn usage_by_tier(&self, folder: &str) -> [(u64, u64); 2] {
        let (mut tiers, mut directories) = ([(0, 0); 2], vec![self.data().join(folder)]);
        while let Some(directory) = directories.pop() {
            let tier = &mut tiers[usize::from(holds_key_history(&directory))];
            for entry in fs::read_dir(directory).into_iter().flatten().flatten() {
                match entry.metadata() {
                    Ok(found) if found.is_dir() => directories.push(entry.path()),
                    Ok(file) => *tier = (tier.0 + 1, tier.1 + file.blocks() * 512),
                    Err(_) => {}
                }
            }
        }
        tiers
    }
}

pub(super) fn evict_from_page_cache(path: &Path) -> io::Result<()> {
    if path.is_dir() {
        return fs::read_dir(path)?.try_for_each(|entry| evict_from_page_cache(&entry?.path()));
    }
    match fs::File::open(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        file => {
            let file = file?;
            file.sync_data()?;
            Ok(rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed)?)
        }
    }
}

/// Fragments are in `fragments/SHARD/BUCKET`.
fn holds_key_history(directory: &Path) -> bool {
    let mut names = directory.iter().rev().skip(1);
    let shard = names.next().and_then(|name| name.to_str()?.parse().ok());
    shard.map(hawser_archive::ShardId).is_some_and(hawser_archive::ShardId::is_long_term)
        && names.next().is_some_and(|name| name == "fragments")
}

/// All that is under a directory, by relative path.
#[derive(Default, PartialEq)]
struct Listing {
    directories: Vec<PathBuf>,
    files: Vec<ListedFile>,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct ListedFile {
    path: PathBuf,
    inode: u64,
}

impl Listing {
    fn of(root: &Path) -> io::Result<Self> {
        use std::os::unix::fs::DirEntryExt;
        let mut listing = Self::default();
        let mut unvisited = vec![PathBuf::new()];
        while let Some(directory) = unvisited.pop() {
            for entry in fs::read_dir(root.join(&directory))? {
                let entry = entry?;
                let (path, kind) = (directory.join(entry.file_name()), entry.file_type()?);
                if kind.is_dir() {
                    unvisited.push(path);
                } else if kind.is_file() {
                    listing.files.push(ListedFile { path, inode: entry.ino() });
                }
            }
            listing.directories.push(directory);
        }
        listing.directories.sort();
        listing.files.sort();
        Ok(listing)
    }

    fn make_directories(&self, root: &Path) -> io::Result<()> {
        self.directories.iter().try_for_each(|path| fs::create_dir_all(root.join(path)))
    }
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::super::shim::Shim;
    use super::*;

    struct Bench {
        disk: Disk,
        shim: Shim,
        _home: tempfile::TempDir,
    }

    impl Bench {
        fn new() -> Self {
            let home = tempfile::tempdir().unwrap();
            let (disk, shim) = (Disk::new(home.path()).unwrap(), Shim::new(home.path()).unwrap());
            Self { disk, shim, _home: home }
        }

        /// Runs Perl under the shim, with `put NAME, OFFSET, TEXT, SYNC, FLAGS`.
        fn perl(&self, script: &str) {
            let mut command = Command::new("perl");
            let prelude = "use Fcntl; use IO::Handle; sub put { my ($name, $at, $text, $sync, $flags) \
                = @_; sysopen my $f, $name, O_WRONLY | O_CREAT | $flags or die; sysseek $f, $at, 0; \
                syswrite $f, $text; $f->sync if $sync }";
            command.args(["-e", prelude, "-e", script]).current_dir(self.disk.data());
            self.shim.watch_disk(&mut command, &self.disk.journal());
            assert!(command.status().unwrap().success());
        }

        fn read(&self, name: &str) -> String {
            fs::read_to_string(self.disk.data().join(name)).unwrap()
        }
    }

    #[test]
    fn a_power_cut_loses_exactly_the_unsynced_writes() {
        let bench = Bench::new();
        bench.perl("put 'log', 0, 'saved', 1; put 'log', 3, 'OVER and beyond'; put 'new', 0, 'x'");
        bench.perl("put 'old', 0, 'kept', 1; put 'old', 0, 'y', 0, O_TRUNC");
        assert_eq!(bench.read("log"), "savOVER and beyond");
        bench.disk.lose_unsynced().unwrap();
        assert_eq!(
            [bench.read("log"), bench.read("new"), bench.read("old")],
            ["saved", "", "kept"]
        );

        bench.perl("put 'log', 5, ' twice', 1; put 'log', 0, '!', 0, O_APPEND");
        bench.disk.lose_unsynced().unwrap();
        assert_eq!(bench.read("log"), "saved twice");
    }

    #[test]
    fn a_restored_disk_has_forgotten_later_syncs_and_names() {
        let bench = Bench::new();
        bench.perl("put 'log', 0, 'before', 1; put 'doomed', 0, 'still here', 1");
        let image = bench.disk.image().unwrap();
        bench.perl("put 'log', 2, 'afterwards', 1; unlink 'doomed'; put 'new', 0, 'x', 1");
        bench.disk.restore(&image).unwrap();
        assert_eq!([bench.read("log"), bench.read("doomed")], ["before", "still here"]);
        assert!(!bench.disk.data().join("new").exists());

        bench.disk.lose_unsynced().unwrap();
        assert_eq!(bench.read("log"), "before");
    }

    #[test]
    fn a_write_that_escaped_the_shim_is_an_error() {
        let bench = Bench::new();
        fs::write(bench.disk.data().join("unseen"), "text").unwrap();
        assert!(bench.disk.lose_unsynced().is_err());
    }
}
