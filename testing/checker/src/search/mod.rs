//! P8: the search of relay disks and logs for plaintexts and secrets.
//!
//! Every offset of every file is tried as it is, and every run of text is also decoded in each of
//! the ways that a program might have printed bytes. This finds leaks; it cannot prove that there
//! are none, and does not see through compression.

mod text;

use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom};
use std::path::{Path, PathBuf};

use hawser_workload::Mark;
use rayon::prelude::*;
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};

use crate::error::Error;

const CHUNK_BYTES: u64 = 4 << 20;
/// Chunks overlap by more than the longest spelling of what is sought.
const OVERLAP_BYTES: u64 = 256;
const MOST_LEAKS: usize = 20;

/// What to look for.
pub struct Search {
    mark: Mark,
    /// The first 16 bytes of each secret.
    secrets: FxHashSet<[u8; 16]>,
    /// One bit for each secret, by its first bytes, which spares nearly every lookup in `secrets`.
    filter: Vec<u64>,
}

/// What a search covered and found.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Searched {
    /// How many files were read.
    pub files: u64,
    /// Their size.
    pub bytes: u64,
    /// How many secrets were sought.
    pub secrets: u64,
    /// The first few finds: what, in which encoding, and where.
    pub leaks: Vec<String>,
}

impl Searched {
    pub(crate) fn merge(&mut self, other: Self) {
        self.files += other.files;
        self.bytes += other.bytes;
        self.secrets += other.secrets;
        self.leaks.extend(other.leaks);
        self.leaks.truncate(MOST_LEAKS);
    }
}

impl Search {
    /// Seeks any plaintext that bears `mark`, and those of `secrets` that have 16 bytes or more.
    pub fn new<S: AsRef<[u8]>>(mark: Mark, secrets: impl IntoIterator<Item = S>) -> Self {
        let secrets: FxHashSet<[u8; 16]> = secrets
            .into_iter()
            .filter_map(|secret| secret.as_ref().first_chunk().copied())
            .collect();
        let mut filter = vec![0; secrets.len().next_power_of_two().max(1024)];
        for secret in &secrets {
            let (word, bit) = place(secret, filter.len());
            filter[word] |= bit;
        }
        Self { mark, secrets, filter }
    }

    /// Searches these files, and everything under these directories, on all cores.
    pub fn run(&self, roots: &[impl AsRef<Path>]) -> Result<Searched, Error> {
        let mut files = Vec::new();
        for root in roots {
            list(root.as_ref(), &mut files).map_err(Error::at(root.as_ref()))?;
        }
        let chunks: Vec<(&PathBuf, u64)> = (files.iter())
            .flat_map(|(path, size)| {
                (0..*size).step_by(CHUNK_BYTES as usize).map(move |at| (path, at))
            })
            .collect();
        let found = chunks.into_par_iter().map_init(Vec::new, |buffer, (path, offset)| {
            unless_gone(read(path, offset, buffer)).map_err(Error::at(path))?;
            let place = |find| format!("{find} in {}, after byte {offset}", path.display());
            Ok(self.chunk(buffer).map(place))
        });
        let found: Vec<Option<String>> = found.collect::<Result<_, Error>>()?;
        Ok(Searched {
            files: files.len() as u64,
            bytes: files.iter().map(|(_, size)| size).sum(),
            secrets: self.secrets.len() as u64,
            leaks: found.into_iter().flatten().take(MOST_LEAKS).collect(),
        })
    }

    fn chunk(&self, bytes: &[u8]) -> Option<String> {
        let raw = self.scan(bytes).map(|what| format!("{what}, raw,"));
        raw.or_else(|| {
            text::find(bytes, &|decoded| self.scan(decoded))
                .map(|(what, encoding)| format!("{what}, {encoding},"))
        })
    }

    fn scan(&self, bytes: &[u8]) -> Option<&'static str> {
        bytes.array_windows().find_map(|window| {
            let (word, bit) = place(window, self.filter.len());
            if self.mark.is_on(window) {
                Some("a plaintext")
            } else {
                (self.filter[word] & bit != 0 && self.secrets.contains(window))
                    .then_some("a secret")
            }
        })
    }
}

/// The word and bit that stand for these bytes in a filter of `words`, a power of two.
#[inline]
fn place(bytes: &[u8; 16], words: usize) -> (usize, u64) {
    let start = u128::from_le_bytes(*bytes) as u64;
    ((start >> 6) as usize & (words - 1), 1 << (start & 63))
}

fn list(path: &Path, files: &mut Vec<(PathBuf, u64)>) -> io::Result<()> {
    let metadata = fs::metadata(path)?;
    if metadata.is_dir() {
        for entry in fs::read_dir(path)? {
            unless_gone(list(&entry?.path(), files))?;
        }
    } else if metadata.is_file() {
        files.push((path.into(), metadata.len()));
    }
    Ok(())
}

fn read(path: &Path, offset: u64, buffer: &mut Vec<u8>) -> io::Result<()> {
    buffer.clear();
    let mut file = File::open(path)?;
    file.seek(SeekFrom::Start(offset))?;
    file.take(CHUNK_BYTES + OVERLAP_BYTES).read_to_end(buffer).map(drop)
}

/// A relay that is still running may delete a file while it is being searched.
fn unless_gone(result: io::Result<()>) -> io::Result<()> {
    result
        .or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
}
