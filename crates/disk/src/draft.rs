//! A file that is being written, and that gets its name only once it is whole and synced.

use std::fs::{self, File, OpenOptions};
use std::hash::{BuildHasher, RandomState};
use std::io::{self, ErrorKind, Seek, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use crate::folder::{folder_of, sync_folder, sync_unless_foreign};
use crate::naming;

/// The mode of a file that only its owner may read.
pub const PRIVATE: u32 = 0o600;
/// The mode that leaves it to the umask.
pub const PUBLIC: u32 = 0o666;

/// Begins the name of a draft on a file system that has no unnamed files.
const PREFIX: &str = "hawser-draft-";
/// A younger draft may be one that its writer has yet to lock.
const STALE: Duration = Duration::from_secs(60);

/// Writes a private file under a name that is free, or fails with `AlreadyExists`.
pub fn create(path: &Path, bytes: &[u8]) -> io::Result<()> {
    naming::check_free(path)?;
    let mut draft = Draft::beside(path)?;
    draft.write_all(bytes)?;
    draft.create(path)
}

/// Makes or replaces a file. The draft is its name and `.new`, so only one writer may be at work.
pub fn replace(path: &Path, bytes: &[u8], mode: u32) -> io::Result<()> {
    let name = path.with_added_extension("new");
    // One that a killed process has left could have another mode.
    drop(fs::remove_file(&name));
    let mut draft = Draft::at(&name, mode)?;
    draft.write_all(bytes)?;
    draft.replace(path)
}

/// A file that is being written. Dropping it deletes it.
#[derive(Debug)]
pub struct Draft {
    file: File,
    name: Option<PathBuf>,
}

impl Draft {
    /// A private draft in the folder of `path`, which is the user's and may have other writers.
    ///
    /// It has no name where the file system allows. Elsewhere, one that a killed process has left is
    /// deleted by a later draft in its folder.
    pub fn beside(path: &Path) -> io::Result<Self> {
        match naming::open_unnamed(folder_of(path), PRIVATE) {
            Ok(file) => Ok(Self { file, name: None }),
            Err(_) => Self::named_in(folder_of(path)),
        }
    }

    /// A draft under a name that is kept for drafts, in place of any that a killed process has left.
    pub fn at(name: &Path, mode: u32) -> io::Result<Self> {
        Self::open(name.into(), mode, File::options().create(true).truncate(true))
    }

    /// A draft under such a name that shares the bytes of a finished file, and cannot be written.
    pub fn linked_at(name: &Path, original: &Path) -> io::Result<Self> {
        fs::hard_link(original, name)?;
        // Left there, it would let a draft of that name overwrite the original.
        let file = File::open(name).inspect_err(|_| drop(fs::remove_file(name)))?;
        Ok(Self { file, name: Some(name.into()) })
    }

    /// Syncs what has been written so far, which leaves less for the end.
    pub fn sync_part(&self) -> io::Result<()> {
        self.file.sync_data()
    }

    /// Durably gives it a name that is free, or fails with `AlreadyExists`. It follows no link.
    pub fn create(mut self, path: &Path) -> io::Result<()> {
        self.file.sync_all()?;
        match &self.name {
            Some(name) => naming::rename_new(name, path)?,
            None => match naming::link_unnamed(&self.file, path) {
                Err(error) if error.kind() != ErrorKind::AlreadyExists => {
                    return self.copy_into(folder_of(path))?.create(path);
                }
                linked => linked?,
            },
        }
        self.drop_name();
        // Its count of links has changed. This is also all that a foreign folder gets.
        self.file.sync_all()?;
        sync_unless_foreign(folder_of(path))
    }

    /// Durably gives it a name, in place of any file that has it.
    pub fn replace(mut self, path: &Path) -> io::Result<()> {
        if self.name.is_none() {
            let name = random_name(folder_of(path));
            match naming::link_unnamed(&self.file, &name) {
                Ok(()) => self.name = Some(name),
                Err(_) => return self.copy_into(folder_of(path))?.replace(path),
            }
        }
        self.file.sync_all()?;
        self.rename_unsynced(path)?;
        sync_folder(folder_of(path))
    }

    /// The same for a cache, which a loss of power may leave short. The draft is one [`at`](Self::at) a name.
    pub fn rename_unsynced(mut self, path: &Path) -> io::Result<()> {
        fs::rename(self.name.as_ref().ok_or(ErrorKind::Unsupported)?, path)?;
        // Renaming one link to a file over another leaves both.
        self.drop_name();
        Ok(())
    }

    fn open(name: PathBuf, mode: u32, options: &mut OpenOptions) -> io::Result<Self> {
        #[cfg(unix)]
        std::os::unix::fs::OpenOptionsExt::mode(options, mode);
        Ok(Self { file: options.write(true).open(&name)?, name: Some(name) })
    }

    fn named_in(folder: &Path) -> io::Result<Self> {
        delete_stale(folder);
        let draft = Self::open(random_name(folder), PRIVATE, File::options().create_new(true))?;
        // Where nothing can be locked, nothing is deleted as stale.
        drop(draft.file.try_lock());
        Ok(draft)
    }

    /// For an unnamed draft that cannot be linked, as where `/proc` is not mounted.
    fn copy_into(&mut self, folder: &Path) -> io::Result<Self> {
        let mut copy = Self::named_in(folder)?;
        self.file.rewind()?;
        io::copy(&mut self.file, &mut copy.file).map(|_| copy)
    }

    fn drop_name(&mut self) {
        drop(self.name.take().map(fs::remove_file));
    }
}

impl Write for Draft {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.file.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.flush()
    }
}

impl Drop for Draft {
    fn drop(&mut self) {
        self.drop_name();
    }
}

fn random_name(folder: &Path) -> PathBuf {
    folder.join(format!("{PREFIX}{:016x}", RandomState::new().hash_one(std::process::id())))
}

fn delete_stale(folder: &Path) {
    let is_ours = |name: &str| {
        name.strip_prefix(PREFIX)
            .is_some_and(|it| it.len() == 16 && u64::from_str_radix(it, 16).is_ok())
    };
    for entry in fs::read_dir(folder).into_iter().flatten().flatten() {
        let is_old = || {
            let changed = entry.metadata().ok().filter(|it| it.is_file())?.modified().ok()?;
            Some(changed.elapsed().ok()? > STALE)
        };
        let is_stale = entry.file_name().to_str().is_some_and(is_ours)
            && is_old() == Some(true)
            && File::options().write(true).open(entry.path()).is_ok_and(|it| it.try_lock().is_ok());
        if is_stale {
            drop(fs::remove_file(entry.path()));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::SystemTime;

    use super::*;

    fn names(folder: &Path) -> Vec<PathBuf> {
        let mut names = Vec::from_iter(fs::read_dir(folder).unwrap().map(|it| it.unwrap().path()));
        names.sort();
        names
    }

    /// Bug XU11. Forgetting it stands for a signal, which runs no destructor.
    #[test]
    #[cfg(target_os = "linux")]
    fn a_draft_has_no_name_until_it_is_whole() {
        let folder = tempfile::tempdir().unwrap();
        let mut draft = Draft::beside(&folder.path().join("backup")).unwrap();
        draft.write_all(b"half").unwrap();
        std::mem::forget(draft);
        assert_eq!(names(folder.path()), [] as [PathBuf; 0]);
    }

    #[test]
    fn every_kind_of_draft_takes_a_free_name_and_replaces_only_when_told() {
        let unnamed = |path: &Path| Draft::beside(path).unwrap();
        let named = |path: &Path| Draft::named_in(folder_of(path)).unwrap();
        for begin in [unnamed, named] {
            let folder = tempfile::tempdir().unwrap();
            let path = folder.path().join("file");
            let draft = |text: &str| {
                let mut draft = begin(&path);
                draft.write_all(text.as_bytes()).map(|()| draft).unwrap()
            };
            let (first, second) = (draft("first"), draft("second"));
            first.create(&path).unwrap();
            assert_eq!(second.create(&path).unwrap_err().kind(), ErrorKind::AlreadyExists);
            assert_eq!(fs::read(&path).unwrap(), b"first");
            draft("third").replace(&path).unwrap();
            assert_eq!(fs::read(&path).unwrap(), b"third");
            assert_eq!(names(folder.path()), [path]);
        }
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn an_unnamed_draft_can_be_copied_whole() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("file");
        let mut draft = Draft::beside(&path).unwrap();
        draft.write_all(b"words").unwrap();
        draft.copy_into(folder.path()).unwrap().create(&path).unwrap();
        assert_eq!(fs::read(&path).unwrap(), b"words");
    }

    /// Bug XU5.
    #[test]
    fn without_links_one_of_many_rivals_gets_the_name() {
        let folder = tempfile::tempdir().unwrap();
        let path = &folder.path().join("key");
        let compete = |number: u8| {
            let name = path.with_extension(number.to_string());
            fs::write(&name, [number]).unwrap();
            naming::rename_under_lock(&name, path).ok().map(|()| number)
        };
        let winners = std::thread::scope(|scope| {
            let rivals = Vec::from_iter((0..8).map(|it| scope.spawn(move || compete(it))));
            Vec::from_iter(rivals.into_iter().filter_map(|it| it.join().unwrap()))
        });
        assert_eq!(winners, fs::read(path).unwrap());
    }

    #[test]
    fn a_named_draft_is_deleted_by_a_later_one_only_once_its_writer_has_gone() {
        let folder = tempfile::tempdir().unwrap();
        let age = |file: &File| file.set_modified(SystemTime::now() - 2 * STALE).unwrap();
        let waiting = Draft::named_in(folder.path()).unwrap();
        age(&waiting.file);
        age(&File::create(folder.path().join("hawser-draft-notes")).unwrap());
        let kept = names(folder.path());
        age(&File::create(random_name(folder.path())).unwrap());
        drop(Draft::named_in(folder.path()).unwrap());
        assert_eq!(names(folder.path()), kept);
    }
}
