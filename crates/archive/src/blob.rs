//! Blobs, and the replicated list of them.
//!
//! A blob is bytes that never enter a log. It is a whole segment of its shard's *annex*, which has
//! a catalogue of its own, so it is audited, repaired, recoded and expired as any segment is.

use std::collections::{BTreeSet, VecDeque};

use serde::{Deserialize, Serialize};

/// Names a blob. The host must never give one name to different bytes.
pub type BlobName = [u8; 32];

/// What the log says of a blob.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Blob {
    /// Its name.
    pub name: BlobName,
    /// The time by which it expires.
    pub time_ms: u64,
    /// A number of the host's. The archive gives it no meaning.
    pub mark: u64,
}

/// The blob in each retained segment of an annex. One that was stored again is here twice.
#[derive(Default)]
pub(crate) struct Register {
    floor: u64,
    blobs: VecDeque<Blob>,
    /// The start of each name, with its segment.
    by_name: BTreeSet<(u64, u64)>,
}

fn prefix(name: &BlobName) -> u64 {
    u64::from_be_bytes(std::array::from_fn(|index| name[index]))
}

impl Register {
    pub(crate) fn rebuild(floor: u64, blobs: VecDeque<Blob>) -> Self {
        let by_name = blobs.iter().map(|blob| prefix(&blob.name)).zip(floor..).collect();
        Self { floor, blobs, by_name }
    }

    pub(crate) fn blobs(&self) -> &VecDeque<Blob> {
        &self.blobs
    }

    pub(crate) fn bytes(&self) -> usize {
        self.blobs.capacity() * size_of::<Blob>() + self.by_name.len() * 2 * size_of::<(u64, u64)>()
    }

    pub(crate) fn get(&self, segment: u64) -> Option<&Blob> {
        self.blobs.get(segment.checked_sub(self.floor)?.try_into().ok()?)
    }

    /// The segments that hold a blob of this name, oldest first.
    pub(crate) fn named(&self, name: BlobName) -> impl DoubleEndedIterator<Item = (u64, &Blob)> {
        let alike = self.by_name.range((prefix(&name), 0)..=(prefix(&name), u64::MAX));
        let alike = alike.filter_map(|&(_, segment)| Some((segment, self.get(segment)?)));
        alike.filter(move |(_, blob)| blob.name == name)
    }

    /// The latest of those, unless it is older than this.
    pub(crate) fn since(&self, name: BlobName, since_ms: u64) -> Option<u64> {
        self.named(name).rfind(|(_, blob)| blob.time_ms >= since_ms).map(|(segment, _)| segment)
    }

    pub(crate) fn push(&mut self, blob: Blob) {
        self.by_name.insert((prefix(&blob.name), self.floor + self.blobs.len() as u64));
        self.blobs.push_back(blob);
    }

    pub(crate) fn raise_floor(&mut self, floor: u64) {
        while let Some(blob) = self.blobs.pop_front_if(|_| self.floor < floor) {
            self.by_name.remove(&(prefix(&blob.name), self.floor));
            self.floor += 1;
        }
    }
}
