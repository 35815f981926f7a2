//! Blobs, and the replicated list of them.
//!
//! A blob is bytes that never enter a log. It is a whole segment of its shard's *annex*, which has
//! a catalogue of its own, so it is audited, repaired, recoded and expired as any segment is.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};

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
    /// A [number](Self::number) of the host's, below any [charge](Self::charged_to).
    pub mark: u64,
}

/// From its lowest bit, a mark has the host's number, the blob's size in units less one, and its payer.
const NUMBER_BITS: u32 = 38;
const SIZE_BITS: u32 = 4;
const PAYER_BITS: u32 = u64::BITS - SIZE_BITS - NUMBER_BITS;
const UNIT_BYTES: u64 = 64 << 10;

impl Blob {
    /// The same blob, counted against a payer as so many bytes, up to a mebibyte. About one pair of
    /// payers in four million is counted together.
    #[must_use]
    pub fn charged_to(self, payer: u64, bytes: u64) -> Self {
        let units = bytes.div_ceil(UNIT_BYTES).clamp(1, 1 << SIZE_BITS);
        let charge = (payer_tag(payer) << SIZE_BITS) | (units - 1);
        Self { mark: (charge << NUMBER_BITS) | self.number(), ..self }
    }

    /// The host's number. The archive gives it no meaning.
    pub fn number(&self) -> u64 {
        self.mark % (1 << NUMBER_BITS)
    }

    /// Its payer's tag, which is 0 if it has none, and its bytes.
    fn charge(&self) -> (u64, u64) {
        let charge = self.mark >> NUMBER_BITS;
        (charge >> SIZE_BITS, (charge % (1 << SIZE_BITS) + 1) * UNIT_BYTES)
    }
}

fn payer_tag(payer: u64) -> u64 {
    payer % ((1 << PAYER_BITS) - 1) + 1
}

/// How many blobs share one pointer in a snapshot.
const CHUNK: usize = 1024;

/// A queue of blobs in shared chunks, so that a snapshot copies only a pointer for each chunk.
#[derive(Clone, Default)]
pub(crate) struct BlobQueue {
    chunks: VecDeque<Arc<Vec<Blob>>>,
    /// How many of the first chunk's have been popped.
    popped: usize,
    len: usize,
}

impl BlobQueue {
    pub(crate) fn iter(&self) -> impl Iterator<Item = &Blob> {
        self.chunks.iter().flat_map(|chunk| chunk.iter()).skip(self.popped)
    }

    fn get(&self, place: usize) -> Option<&Blob> {
        let place = place.checked_add(self.popped)?;
        self.chunks.get(place / CHUNK)?.get(place % CHUNK)
    }

    fn push(&mut self, blob: Blob) {
        match self.chunks.back_mut() {
            Some(chunk) if chunk.len() < CHUNK => Arc::make_mut(chunk).push(blob),
            _ => self.chunks.push_back(Arc::new(vec![blob])),
        }
        self.len += 1;
    }

    fn pop(&mut self) -> Option<Blob> {
        let blob = *self.get(0)?;
        (self.popped, self.len) = (self.popped + 1, self.len - 1);
        if self.popped == CHUNK {
            self.chunks.pop_front();
            self.popped = 0;
        }
        Some(blob)
    }
}

/// The blob in each retained segment of an annex. One that was stored again is here twice.
#[derive(Clone, Default)]
pub(crate) struct Register {
    floor: u64,
    blobs: BlobQueue,
    /// The start of each name, with its segment.
    by_name: BTreeSet<(u64, u64)>,
    /// The bytes that are charged to each payer's tag.
    by_payer: BTreeMap<u64, u64>,
}

fn prefix(name: &BlobName) -> u64 {
    u64::from_be_bytes(std::array::from_fn(|index| name[index]))
}

impl Register {
    pub(crate) fn rebuild(floor: u64, blobs: Vec<Blob>) -> Self {
        let mut register = Self { floor, ..Self::default() };
        blobs.into_iter().for_each(|blob| register.push(blob));
        register
    }

    /// A quick copy that can only be encoded, as it lacks the index of names.
    pub(crate) fn capture(&self) -> Self {
        Self { floor: self.floor, blobs: self.blobs.clone(), ..Self::default() }
    }

    pub(crate) fn blobs(&self) -> &BlobQueue {
        &self.blobs
    }

    pub(crate) fn bytes(&self) -> usize {
        self.blobs.len * size_of::<Blob>() + self.by_name.len() * 2 * size_of::<(u64, u64)>()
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

    pub(crate) fn bytes_of(&self, payer: u64) -> u64 {
        self.by_payer.get(&payer_tag(payer)).copied().unwrap_or(0)
    }

    pub(crate) fn push(&mut self, blob: Blob) {
        let (tag, bytes) = blob.charge();
        *self.by_payer.entry(tag).or_default() += bytes;
        self.by_name.insert((prefix(&blob.name), self.floor + self.blobs.len as u64));
        self.blobs.push(blob);
    }

    pub(crate) fn raise_floor(&mut self, floor: u64) {
        while self.floor < floor
            && let Some(blob) = self.blobs.pop()
        {
            self.by_name.remove(&(prefix(&blob.name), self.floor));
            let (tag, bytes) = blob.charge();
            let left = self.by_payer.remove(&tag).unwrap_or(0) - bytes;
            self.by_payer.extend((left > 0).then_some((tag, left)));
            self.floor += 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_capture_keeps_its_blobs_while_the_register_moves_on_through_several_chunks() {
        let blob = |mark: u64| Blob { name: [mark as u8; 32], time_ms: 0, mark };
        let mut register = Register::rebuild(5, (5..2500).map(blob).collect());
        register.raise_floor(1100);
        let capture = register.capture();
        (2500..4000).for_each(|mark| register.push(blob(mark)));
        register.raise_floor(3900);

        assert!(capture.blobs().iter().map(|blob| blob.mark).eq(1100..2500));
        assert!(register.blobs().iter().map(|blob| blob.mark).eq(3900..4000));
        assert_eq!([3899, 3900, 4000].map(|at| register.get(at)), [None, Some(&blob(3900)), None]);
        assert_eq!(register.since(blob(3999).name, 0), Some(3999));
    }
}
