//! Reads what `shim/shim.c` journals, and undoes the writes that a power cut would have lost.
//!
//! The model is the harshest for file contents: all that no finished sync covered is gone. Names
//! are treated kindly: creating, renaming and deleting take effect at once.

use std::collections::HashMap;
use std::fs::{File, OpenOptions};
use std::io::{self, BufReader, Read, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;

const UNDO: u64 = 1;
const UNDO_ZEROS: u64 = 2;
const SAFE: u64 = 3;
/// Ours alone: the disk was rolled back, and what is left of every file is safe.
const ALL_SAFE: u64 = 4;
const ENTRY_BYTES: u64 = 40;

/// How to take back one change.
struct Undo {
    /// Where the entry is in the journal. The old bytes follow it, unless they were zeros.
    position: u64,
    zeros: bool,
    offset: u64,
    length: u64,
    old_size: u64,
}

/// The changes to take back, for each inode that the journal knows.
pub(super) struct Rollback {
    journal: File,
    /// Where the last whole entry ends. A kill may have torn the one after it.
    end: u64,
    files: HashMap<u64, Vec<Undo>>,
}

impl Rollback {
    /// Finds every change that was not yet safe when the journal was `instant` bytes long.
    pub(super) fn to(journal: &Path, instant: u64) -> io::Result<Self> {
        let journal = OpenOptions::new().read(true).append(true).open(journal)?;
        let size = journal.metadata()?.len();
        let mut reader = BufReader::with_capacity(1 << 16, &journal);
        let mut files = HashMap::<u64, Vec<Undo>>::new();
        let mut position = 0;
        while position + ENTRY_BYTES <= size {
            let [kind, inode, offset, length, old_size] = read_entry(&mut reader)?;
            let payload = if kind == UNDO { length } else { 0 };
            if position + ENTRY_BYTES + payload > size {
                break;
            }
            reader.seek_relative(payload as i64)?;
            let changes = files.entry(inode).or_default();
            match kind {
                UNDO | UNDO_ZEROS => {
                    let zeros = kind == UNDO_ZEROS;
                    changes.push(Undo { position, zeros, offset, length, old_size });
                }
                SAFE | ALL_SAFE if position >= instant => {}
                SAFE => changes.retain(|undo| undo.position >= offset),
                ALL_SAFE => files.values_mut().for_each(Vec::clear),
                _ => return Err(io::Error::other("the shim's journal is corrupt")),
            }
            position += ENTRY_BYTES + payload;
        }
        Ok(Self { journal, end: position, files })
    }

    /// Takes back the changes to `inode` in `path`, which is that file or a copy of it.
    ///
    /// Fails if the file was written without the shim's seeing it, since the fault would be a sham.
    pub(super) fn apply(&self, inode: u64, path: &Path) -> io::Result<()> {
        let file = OpenOptions::new().write(true).open(path)?;
        let Some(changes) = self.files.get(&inode) else {
            return match file.metadata()?.len() {
                0 => Ok(()),
                _ => Err(io::Error::other(format!("{} was written unseen", path.display()))),
            };
        };
        for undo in changes.iter().rev() {
            let mut old = vec![0; undo.length as usize];
            if !undo.zeros {
                self.journal.read_exact_at(&mut old, undo.position + ENTRY_BYTES)?;
            }
            file.write_all_at(&old, undo.offset)?;
        }
        changes.first().map_or(Ok(()), |oldest| file.set_len(oldest.old_size))
    }

    /// Makes the journal fit for the next process to append to.
    pub(super) fn mend(&self) -> io::Result<()> {
        self.journal.set_len(self.end)
    }

    /// Notes that the disk now holds nothing unsynced, and that `new_inodes` are on it.
    pub(super) fn finish(mut self, new_inodes: &[u64]) -> io::Result<()> {
        self.mend()?;
        for &inode in new_inodes.iter().chain(&[0]) {
            self.journal
                .write_all([ALL_SAFE, inode, 0, 0, 0].map(u64::to_ne_bytes).as_flattened())?;
        }
        Ok(())
    }
}

fn read_entry(reader: &mut impl Read) -> io::Result<[u64; 5]> {
    let mut words = [[0; 8]; 5];
    reader.read_exact(words.as_flattened_mut())?;
    Ok(words.map(u64::from_ne_bytes))
}
