//! A fragment's name and its file.
//!
//! The name fixes every byte of the content, so writing a fragment twice is harmless, and two
//! leaders with different plans cannot overwrite each other's work. In the file, each block is
//! followed by a checksum that also covers the name and the block's place.

use std::{io, ops::Range};

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{
    coding::erasure::{self, MAX_ROWS},
    model::format,
    model::ids::{Extent, SegmentId, ShardId},
};

const BLOCK: usize = 4092;
const FRAMED_BLOCK: usize = BLOCK + 4;

/// This many consecutive segments share a directory, which is audited as one.
pub(crate) const BUCKET: u64 = 256;

/// What a segment's bytes are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct Content {
    pub length: u32,
    pub checksum: u32,
}

impl Content {
    pub(crate) fn whole(self, segment: SegmentId) -> Extent {
        Extent { segment, offset: 0, length: self.length, checksum: self.checksum }
    }
}

/// One row of one coding of a segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct Fragment {
    pub segment: SegmentId,
    /// One for the first coding, and one more for each after it. Zero is a keeper's copy.
    pub generation: u32,
    /// How many rows of this coding give the segment back.
    pub needed: u16,
    pub position: u16,
    pub content: Content,
}

/// Why a fragment could not be read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Flaw {
    /// It could not be opened. Listing its bucket will tell whether it exists.
    Missing,
    /// It is cut short, or fails a checksum.
    Damaged,
    /// The disk gave an error, which may pass.
    Failing,
    /// The process ran out of descriptors or memory, which says nothing against the file.
    Starved,
}

impl From<io::Error> for Flaw {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::NotFound => Self::Missing,
            io::ErrorKind::OutOfMemory => Self::Starved,
            // ENFILE and EMFILE.
            _ if matches!(error.raw_os_error(), Some(23 | 24)) => Self::Starved,
            io::ErrorKind::UnexpectedEof => Self::Damaged,
            _ => Self::Failing,
        }
    }
}

pub(crate) const KEPT_DIRECTORY: &str = "kept";

pub(crate) fn shard_directory(shard: ShardId) -> String {
    format!("fragments/{}", shard.0)
}

pub(crate) fn bucket_directory(shard: ShardId, bucket: u64) -> String {
    format!("{}/{bucket}", shard_directory(shard))
}

impl Fragment {
    /// The whole segment, as a keeper holds it.
    pub(crate) fn kept(segment: SegmentId, content: Content) -> Self {
        Self { segment, generation: 0, needed: 1, position: 0, content }
    }

    pub(crate) fn is_kept(&self) -> bool {
        self.generation == 0
    }

    pub(crate) fn is_valid(&self) -> bool {
        (1..MAX_ROWS).contains(&self.needed) && self.position < MAX_ROWS && self.content.length > 0
    }

    pub(crate) fn at(self, position: u16) -> Self {
        Self { position, ..self }
    }

    pub(crate) fn width(&self) -> usize {
        erasure::width(self.content.length as usize, self.needed)
    }

    pub(crate) fn file_length(&self) -> usize {
        self.width() + 4 * self.width().div_ceil(BLOCK)
    }

    pub(crate) fn path(&self) -> String {
        let Self { segment: SegmentId { shard, number }, generation, needed, position, .. } = *self;
        let Content { length, checksum } = self.content;
        let name = format!("{number}-{generation}-{needed}-{position}-{length}-{checksum}");
        if self.is_kept() {
            format!("{KEPT_DIRECTORY}/{}-{name}", shard.0)
        } else {
            format!("{}/{name}", bucket_directory(shard, number / BUCKET))
        }
    }

    /// The fragment that a file in one of the shard's buckets is named for.
    pub(crate) fn parse(shard: ShardId, name: &str) -> Option<Self> {
        fn next<T: std::str::FromStr>(fields: &mut std::str::Split<'_, char>) -> Option<T> {
            fields.next()?.parse().ok()
        }
        let fields = &mut name.split('-');
        let fragment = Self {
            segment: SegmentId { shard, number: next(fields)? },
            generation: next(fields)?,
            needed: next(fields)?,
            position: next(fields)?,
            content: Content { length: next(fields)?, checksum: next(fields)? },
        };
        (fields.next().is_none() && fragment.is_valid()).then_some(fragment)
    }

    /// The keeper's copy that has this path.
    pub(crate) fn parse_kept(path: &str) -> Option<Self> {
        let (shard, name) = path.split_once('/')?.1.split_once('-')?;
        let Self { segment, content, .. } = Self::parse(ShardId(shard.parse().ok()?), name)?;
        Some(Self::kept(segment, content)).filter(|copy| copy.path() == path)
    }

    /// The file for this row.
    pub(crate) fn frame(&self, row: &[u8]) -> Vec<u8> {
        let seed = format::stable_hash(self);
        let mut file = Vec::with_capacity(self.file_length());
        for (index, block) in row.chunks(BLOCK).enumerate() {
            file.extend_from_slice(block);
            file.extend_from_slice(&block_checksum(seed, index, block));
        }
        file
    }

    /// The part of the file that holds these bytes of the row.
    pub(crate) fn framed_range(&self, range: &Range<usize>) -> Range<usize> {
        let end = range.end.div_ceil(BLOCK) * FRAMED_BLOCK;
        range.start / BLOCK * FRAMED_BLOCK..end.min(self.file_length())
    }

    /// Checks what was read from [`Self::framed_range`], and gives the bytes of `range`.
    pub(crate) fn unframe(&self, range: &Range<usize>, framed: &[u8]) -> Result<Vec<u8>, Flaw> {
        let seed = format::stable_hash(self);
        let mut row = Vec::with_capacity(range.len());
        for (index, framed) in (range.start / BLOCK..).zip(framed.chunks(FRAMED_BLOCK)) {
            let (block, sum) = framed.split_last_chunk().ok_or(Flaw::Damaged)?;
            if *sum != block_checksum(seed, index, block) {
                return Err(Flaw::Damaged);
            }
            let start = index * BLOCK;
            let wanted = range.start.saturating_sub(start)..block.len().min(range.end - start);
            row.extend_from_slice(block.get(wanted).ok_or(Flaw::Damaged)?);
        }
        if row.len() == range.len() { Ok(row) } else { Err(Flaw::Damaged) }
    }
}

fn block_checksum(seed: u64, index: usize, block: &[u8]) -> [u8; 4] {
    (xxh3_64_with_seed(block, seed.wrapping_add(index as u64)) as u32).to_le_bytes()
}
