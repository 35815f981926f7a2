//! Where each stream's runs are.
//!
//! A stream's runs are the leaves of a tree that grows only at its right edge. Memory holds just
//! that edge, the *spine*: fewer than [`FANOUT`] pointers of each height. When a height fills, its
//! pointers are written into the segment being built, as an index page, and one pointer to the page
//! replaces them. So a stream's memory is logarithmic in its runs, a read never touches a segment in
//! which the stream has nothing, and a page always outlives the runs below it.

use serde::{Deserialize, Serialize};

use crate::{
    model::format,
    model::ids::{Extent, SegmentId, ShardId, Stream},
};

pub(crate) const FANOUT: usize = 16;

/// The place of a run (height zero) or of an index page, and the record numbers under it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Pointer {
    pub height: u8,
    pub first: u64,
    pub last: u64,
    pub segment: u64,
    pub offset: u32,
    pub length: u32,
    #[serde(with = "postcard::fixint::le")]
    pub checksum: u32,
}

impl Pointer {
    pub(crate) fn extent(&self, shard: ShardId) -> Extent {
        let Self { offset, length, checksum, .. } = *self;
        Extent { segment: SegmentId { shard, number: self.segment }, offset, length, checksum }
    }
}

/// The pointers of a spine or of a verified page, oldest first.
pub(crate) fn pointers(mut bytes: &[u8]) -> impl Iterator<Item = Pointer> {
    std::iter::from_fn(move || format::take(&mut bytes))
}

/// A spine without its expired pointers, but for the last, which says how far expiry has come.
pub(crate) fn pruned(spine: &[u8], floor: u64) -> &[u8] {
    let (mut kept, mut rest) = (spine, spine);
    loop {
        let here = rest;
        match format::take::<Pointer>(&mut rest) {
            Some(pointer) if pointer.segment < floor => kept = here,
            _ => return kept,
        }
    }
}

/// Every stream's spine, in order of stream. It is immutable: building a segment makes a new one.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Index {
    /// Each stream with the end of its spine.
    streams: Vec<(Stream, u32)>,
    spines: Vec<u8>,
}

impl Index {
    /// An empty index with room for a little more than `self`.
    pub(crate) fn successor(&self) -> Self {
        Self {
            streams: Vec::with_capacity(self.streams.len() * 17 / 16),
            spines: Vec::with_capacity(self.spines.len() * 17 / 16),
        }
    }

    /// Adds a stream that sorts after all the others.
    pub(crate) fn push(&mut self, stream: Stream, spine: &[u8]) {
        self.spines.extend_from_slice(spine);
        self.streams.push((stream, self.spines.len() as u32));
    }

    pub(crate) fn spine(&self, stream: &Stream) -> &[u8] {
        let found = self.streams.binary_search_by_key(&stream, |(stream, _)| stream);
        found.map_or(&[], |place| self.spine_at(place))
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = (Stream, &[u8])> {
        self.streams.iter().enumerate().map(|(place, (stream, _))| (*stream, self.spine_at(place)))
    }

    pub(crate) fn bytes(&self) -> usize {
        self.streams.capacity() * size_of::<(Stream, u32)>() + self.spines.capacity()
    }

    fn spine_at(&self, place: usize) -> &[u8] {
        let start = place.checked_sub(1).map_or(0, |before| self.streams[before].1);
        &self.spines[start as usize..self.streams[place].1 as usize]
    }
}
