//! Records that are not yet in a segment, by stream.
//!
//! They stay in the buffers in which they came, many to a buffer. So a record costs no allocation
//! and no reference count, either to add or to free.

use std::{hash::BuildHasher, hint::black_box, ops::Range};

use bytes::Bytes;
use foldhash::fast::RandomState;
use hashbrown::HashTable;

use crate::{model::ids::Stream, model::page::Record};

/// A tail is cut without waiting for a seal rather than span more log time than this, so that a
/// jump of the clock cannot tie old records to new ones. It is part of the replicated rules.
const MAX_SPAN_MS: u64 = 3_600_000;

/// It is also cut at this size, which keeps offsets within 32 bits whatever the leader does.
const MAX_BYTES: usize = 256 << 20;

/// What a record costs in memory beyond its data. Fixed, because cuts depend on it.
const RECORD_OVERHEAD: usize = 48;

/// A record to [append](crate::Archive::append_all), whose data is part of a buffer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NewRecord {
    /// The stream that it continues.
    pub stream: Stream,
    /// Its place in the stream.
    pub number: u64,
    /// The log's time.
    pub time_ms: u64,
    /// Where its data is in the buffer.
    pub range: Range<usize>,
}

/// Appends the form in which a segment is to hold a record of a stream, given its number, time and data.
/// It must give the same bytes on every node, and in every release.
pub type Packer = fn(Stream, u64, u64, &[u8], &mut Vec<u8>);

/// A record in a tail.
#[derive(Clone, Copy)]
pub(crate) struct Slot {
    pub number: u64,
    pub time_ms: u64,
    buffer: u32,
    start: u32,
    end: u32,
}

/// It fills one cache line.
#[derive(Clone)]
#[repr(align(64))]
struct StreamSlots {
    stream: Stream,
    /// The number of its last record, which spares an append the cache miss of reading that.
    last: u64,
    /// The places of its records in [`Tail::slots`].
    places: Vec<u32>,
}

#[derive(Clone, Default)]
pub(crate) struct Tail {
    buffers: Vec<(Bytes, Option<Packer>)>,
    /// In order of arrival.
    slots: Vec<Slot>,
    streams: HashTable<StreamSlots>,
    hasher: RandomState,
    bytes: usize,
    first_time_ms: u64,
    latest_time_ms: u64,
}

impl Tail {
    /// An empty tail with room for about as many records as `self` has.
    pub(crate) fn successor(&self) -> Self {
        let streams = HashTable::with_capacity(self.streams.len());
        Self { slots: Vec::with_capacity(self.slots.len() * 9 / 8), streams, ..Self::default() }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.bytes == 0
    }

    pub(crate) fn bytes(&self) -> usize {
        self.bytes
    }

    pub(crate) fn latest_time_ms(&self) -> u64 {
        self.latest_time_ms
    }

    /// Whether a record of this time belongs in a new tail.
    pub(crate) fn is_closed_to(&self, time_ms: u64) -> bool {
        self.bytes >= MAX_BYTES
            || (!self.is_empty() && time_ms.saturating_sub(self.first_time_ms) > MAX_SPAN_MS)
    }

    /// Adds records until it is [closed](Self::is_closed_to) to one. Returns the rest.
    pub(crate) fn extend<'a>(
        &mut self,
        data: &Bytes,
        records: &'a [NewRecord],
        packer: Option<Packer>,
    ) -> &'a [NewRecord] {
        // Most streams are where their searches begin. In a loop this short, the cache misses overlap.
        for record in records {
            let home =
                hash(&self.hasher, &record.stream) as usize & (self.streams.num_buckets() - 1);
            black_box(self.streams.get_bucket(home).map(|it| it.last));
        }
        let buffer = self.buffers.len();
        for (at, &NewRecord { stream, number, time_ms, ref range }) in records.iter().enumerate() {
            if self.is_closed_to(time_ms) {
                return &records[at..];
            }
            let hash = |stream: &Stream| hash(&self.hasher, stream);
            let entry =
                self.streams.entry(hash(&stream), |it| it.stream == stream, |it| hash(&it.stream));
            let new = || StreamSlots { stream, last: 0, places: Vec::with_capacity(16) };
            let known = entry.or_insert_with(new).into_mut();
            if !known.places.is_empty() && known.last >= number {
                tracing::error!(?stream, number, "dropped a record whose number did not rise");
                continue;
            }
            known.last = number;
            known.places.push(self.slots.len() as u32);
            if self.buffers.len() == buffer {
                self.buffers.push((data.clone(), packer));
            }
            let (buffer, start, end) = (buffer as u32, range.start as u32, range.end as u32);
            self.slots.push(Slot { number, time_ms, buffer, start, end });
            if self.bytes == 0 {
                self.first_time_ms = time_ms;
            }
            self.latest_time_ms = self.latest_time_ms.max(time_ms);
            self.bytes += data[range.clone()].len() + RECORD_OVERHEAD;
        }
        &[]
    }

    /// A stream's records whose numbers are from `first` to `last`.
    pub(crate) fn find(
        &self,
        stream: &Stream,
        first: u64,
        last: u64,
    ) -> impl DoubleEndedIterator<Item = Slot> + Clone + use<'_> {
        let known = self.streams.find(hash(&self.hasher, stream), |it| it.stream == *stream);
        let places = known.map_or(&[][..], |it| &it.places);
        let number = |place: &u32| self.slots[*place as usize].number;
        let places = &places[places.partition_point(|it| number(it) < first)..];
        self.slots_at(&places[..places.partition_point(|it| number(it) <= last)])
    }

    /// Every stream with its records, in the same order on every node.
    pub(crate) fn sorted(&self) -> impl Iterator<Item = (Stream, impl Iterator<Item = Slot>)> {
        let mut streams = Vec::from_iter(self.streams.iter().map(|it| (it.stream, &it.places[..])));
        streams.sort_unstable_by_key(|(stream, _)| stream.sort_key());
        streams.into_iter().map(|(stream, places)| (stream, self.slots_at(places)))
    }

    /// Every record in order of arrival. Adding them to an empty tail gives the same one again.
    pub(crate) fn in_order(&self) -> impl Iterator<Item = (Stream, Slot)> {
        let places = self.streams.iter().flat_map(|it| it.places.iter().map(|at| (*at, it.stream)));
        let mut places = Vec::from_iter(places);
        places.sort_unstable();
        places.into_iter().map(|(place, stream)| (stream, self.slots[place as usize]))
    }

    pub(crate) fn data(&self, slot: Slot) -> &[u8] {
        &self.buffers[slot.buffer as usize].0[slot.start as usize..slot.end as usize]
    }

    pub(crate) fn packer(&self, slot: Slot) -> Option<Packer> {
        self.buffers[slot.buffer as usize].1
    }

    pub(crate) fn record(&self, slot: Slot) -> Record {
        let data = self.buffers[slot.buffer as usize].0.slice_ref(self.data(slot));
        Record { number: slot.number, time_ms: slot.time_ms, data }
    }

    fn slots_at(&self, places: &[u32]) -> impl DoubleEndedIterator<Item = Slot> + Clone {
        places.iter().map(|place| self.slots[*place as usize])
    }
}

fn hash(hasher: &RandomState, stream: &Stream) -> u64 {
    hasher.hash_one(stream.sort_key())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tail_drops_a_repeat_and_closes_in_the_middle_of_a_buffer() {
        let stream = Stream { kind: 0, id: [1; 16] };
        let records = [(0, 1, 5), (1, 1, 5), (2, 2, 5 + MAX_SPAN_MS), (3, 3, 6 + MAX_SPAN_MS)]
            .map(|(at, number, time_ms)| NewRecord { stream, number, time_ms, range: at..at + 1 });
        let mut tail = Tail::default();
        assert_eq!(tail.extend(&"abcd".into(), &records, None), &records[3..]);
        let kept = Vec::from_iter(tail.find(&stream, 0, u64::MAX).map(|it| tail.record(it).data));
        assert_eq!(kept, ["a", "c"]);
        assert_eq!(tail.bytes(), 2 * (1 + RECORD_OVERHEAD));
    }
}
