//! A disk in memory, for simulators.
//!
//! Its faults: a power cut damages a scratch file and undoes removals;
//! any file can have a bit flipped or be cut short; reads or writes can be made to fail. Clone it for a backup to roll
//! back to, and take a new one for a wipe. A write is atomic, as on the real disk, so a crash
//! during one is a job that never ran or was never handed back.

use std::{
    collections::BTreeMap,
    io,
    ops::Range,
    sync::{Mutex, MutexGuard, PoisonError},
};

use bytes::Bytes;

use super::{Disk, Durability, space::DiskSpace};

/// A [`Disk`] in memory. Clones share no state, and are cheap.
#[derive(Debug, Default)]
pub struct SimDisk(Mutex<State>);

#[derive(Clone, Debug, Default)]
struct State {
    files: BTreeMap<String, (Bytes, Durability)>,
    /// What has been removed since the last sync.
    removed: Vec<(String, (Bytes, Durability))>,
    last_scratch: String,
    /// Unlimited if `None`.
    capacity_bytes: Option<u64>,
    /// What of that is taken by something else.
    foreign_bytes: u64,
    full: bool,
    starved: bool,
    failing: bool,
}

impl SimDisk {
    /// Does the worst that a power cut may. It zeroes the second half of the scratch file that was
    /// written last, and brings back the files removed since the last sync. Returns how many those are.
    pub fn cut_power(&self) -> usize {
        let State { files, removed, last_scratch, .. } = &mut *self.state();
        if let Some((content, _)) = files.get_mut(&std::mem::take(last_scratch)) {
            let mut torn = content[..content.len() / 2].to_vec();
            torn.resize(content.len(), 0);
            *content = torn.into();
        }
        removed.drain(..).map(|(path, file)| _ = files.entry(path).or_insert(file)).count()
    }

    /// Makes every write fail, or work again.
    pub fn set_full(&self, full: bool) {
        self.state().full = full;
    }

    /// Makes a write fail if the files would then be longer than this in all.
    pub fn set_capacity(&self, bytes: u64) {
        self.state().capacity_bytes = Some(bytes);
    }

    /// Says how much of the capacity is taken by something else, such as the log.
    pub fn set_foreign_bytes(&self, bytes: u64) {
        self.state().foreign_bytes = bytes;
    }

    /// The total length of all files.
    pub fn used_bytes(&self) -> u64 {
        self.state().used_bytes()
    }

    /// Makes every read fail for want of a file descriptor, or work again.
    pub fn set_starved(&self, starved: bool) {
        self.state().starved = starved;
    }

    /// Makes every read fail with an I/O error, or work again.
    pub fn set_failing(&self, failing: bool) {
        self.state().failing = failing;
    }

    /// Flips one bit of one file, both chosen by `draw`. Returns false if there is no file.
    pub fn corrupt(&self, draw: u64) -> bool {
        self.damage(draw, |content, at| content[at] ^= 1 << (draw >> 61))
    }

    /// Cuts one file short, as a disk that lied about a sync would. Otherwise like `corrupt`.
    pub fn tear(&self, draw: u64) -> bool {
        self.damage(draw, Vec::truncate)
    }

    fn damage(&self, draw: u64, harm: impl FnOnce(&mut Vec<u8>, usize)) -> bool {
        let mut state = self.state();
        let chosen = (draw as u32 as usize).checked_rem(state.files.len());
        let Some((content, _)) = chosen.and_then(|n| state.files.values_mut().nth(n)) else {
            return false;
        };
        let Some(at) = ((draw >> 32) as usize).checked_rem(content.len()) else { return false };
        let mut damaged = content.to_vec();
        harm(&mut damaged, at);
        *content = damaged.into();
        true
    }

    /// The total length of the files of one kind.
    pub fn bytes(&self, kind: Durability) -> u64 {
        let state = self.state();
        let files = state.files.values().filter(|(_, durability)| *durability == kind);
        files.map(|(content, _)| content.len() as u64).sum()
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl State {
    fn used_bytes(&self) -> u64 {
        self.files.values().map(|(content, _)| content.len() as u64).sum()
    }

    fn free_bytes(&self) -> Option<u64> {
        Some(self.capacity_bytes?.saturating_sub(self.used_bytes() + self.foreign_bytes))
    }
}

impl Clone for SimDisk {
    fn clone(&self) -> Self {
        Self(Mutex::new(self.state().clone()))
    }
}

/// The paths below a directory: `0` is the character after `/`.
fn below(directory: &str) -> Range<String> {
    format!("{directory}/")..format!("{directory}0")
}

impl Disk for SimDisk {
    fn write(&self, path: &str, content: &[u8], durability: Durability) -> io::Result<()> {
        let mut state = self.state();
        if state.full || state.free_bytes().is_some_and(|free| free < content.len() as u64) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        match durability {
            Durability::Synced => state.removed.clear(),
            Durability::Scratch => state.last_scratch = path.to_owned(),
        }
        state.files.insert(path.to_owned(), (Bytes::copy_from_slice(content), durability));
        Ok(())
    }

    fn sync(&self, _: &str) -> io::Result<()> {
        self.state().removed.clear();
        Ok(())
    }

    fn read(&self, path: &str, range: Range<usize>) -> io::Result<Vec<u8>> {
        let state = self.state();
        if state.starved {
            return Err(io::Error::from_raw_os_error(24));
        } else if state.failing {
            return Err(io::Error::from_raw_os_error(5));
        }
        let (content, _) = state.files.get(path).ok_or(io::ErrorKind::NotFound)?;
        Ok(content.get(range).ok_or(io::ErrorKind::UnexpectedEof)?.to_vec())
    }

    fn list(&self, directory: &str) -> io::Result<Vec<(String, u64)>> {
        let entry = |(path, (content, _)): (&String, &(Bytes, Durability))| {
            let name = &path[directory.len() + 1..];
            match name.split_once('/') {
                Some((subdirectory, _)) => (subdirectory.to_owned(), 0),
                None => (name.to_owned(), content.len() as u64),
            }
        };
        let mut listing: Vec<_> = self.state().files.range(below(directory)).map(entry).collect();
        listing.dedup();
        Ok(listing)
    }

    fn remove(&self, path: &str) -> io::Result<()> {
        let State { files, removed, .. } = &mut *self.state();
        removed.extend(files.remove_entry(path));
        removed.extend(files.extract_if(below(path), |_, _| true));
        Ok(())
    }

    fn space(&self) -> Option<DiskSpace> {
        let state = self.state();
        let (capacity_bytes, free_bytes) = state.capacity_bytes.zip(state.free_bytes())?;
        let reserve_bytes = DiskSpace::default_reserve(capacity_bytes);
        Some(DiskSpace { capacity_bytes, free_bytes, reserve_bytes, ..DiskSpace::default() })
    }
}
