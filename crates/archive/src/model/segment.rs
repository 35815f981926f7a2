//! Building a segment from a sealed tail.
//!
//! A segment is a version byte, then each stream's runs and index pages, in order of stream. The
//! result depends on nothing but replicated state, so every node builds the same bytes.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;

use crate::{
    model::format,
    model::fragment::Content,
    model::ids::Stream,
    model::index::{self, FANOUT, Index, Pointer},
    model::run::{self, RecordRef},
    model::tail::{Slot, Tail},
};

/// A run is the unit of fetching and caching. It is no larger than this, unless one record is.
const RUN_BYTES: usize = 64 << 10;

/// So many records fit in the first-level cache.
const PREFETCHED: usize = 64;

#[derive(Clone)]
pub(crate) struct Segment {
    pub bytes: Bytes,
    pub content: Content,
}

/// All that a build needs.
pub(crate) struct Build {
    /// Tells the builds begun before a restore from those after.
    pub incarnation: u64,
    pub number: u64,
    /// The first segment that had not expired at the seal.
    pub floor: u64,
    pub tail: Arc<Tail>,
    /// The index of all earlier segments.
    pub index: Arc<Index>,
}

pub(crate) struct Built {
    pub incarnation: u64,
    pub segment: Segment,
    pub index: Arc<Index>,
}

impl Build {
    pub(crate) fn run(self) -> Built {
        let out = Vec::with_capacity(self.tail.bytes());
        let mut writer = Writer { number: self.number, floor: self.floor, out };
        writer.out.push(format::VERSION);
        let mut index = self.index.successor();
        let spines =
            self.index.iter().map(|(stream, spine)| (stream, index::pruned(spine, self.floor)));
        let mut spines = spines.peekable();
        let mut packed = Vec::new();
        for (stream, slots) in self.tail.sorted() {
            let records = pack(&self.tail, stream, &Vec::from_iter(slots), &mut packed);
            while let Some((idle, spine)) = spines.next_if(|it| it.0.sort_key() < stream.sort_key())
            {
                index.push(idle, spine);
            }
            let spine = spines.next_if(|(other, _)| *other == stream).map_or(&[][..], |(_, s)| s);
            index.push(stream, &writer.write_stream(spine, &records));
        }
        spines.for_each(|(idle, spine)| index.push(idle, spine));

        let mut bytes = writer.out;
        bytes.shrink_to_fit();
        let content = Content { length: bytes.len() as u32, checksum: format::checksum(&bytes) };
        let segment = Segment { bytes: bytes.into(), content };
        Built { incarnation: self.incarnation, segment, index: Arc::new(index) }
    }
}

/// A stream's records as the segment is to hold them. Those that have a packer are put in `packed`.
fn pack<'a>(
    tail: &'a Tail,
    stream: Stream,
    slots: &[Slot],
    packed: &'a mut Vec<u8>,
) -> Vec<RecordRef<'a>> {
    packed.clear();
    let mut ranges = Vec::with_capacity(slots.len());
    for slots in slots.chunks(PREFETCHED) {
        let to_pack = slots.iter().filter(|it| tail.packer(**it).is_some());
        to_pack.for_each(|it| run::prefetch(tail.data(*it)));
        ranges.extend(slots.iter().map(|&slot| {
            let start = packed.len();
            tail.packer(slot)?(stream, slot.number, slot.time_ms, tail.data(slot), packed);
            Some(start..packed.len())
        }));
    }
    let packed: &'a [u8] = packed;
    let record = |(&slot, range): (&Slot, Option<Range<usize>>)| RecordRef {
        number: slot.number,
        time_ms: slot.time_ms,
        data: range.map_or_else(|| tail.data(slot), |range| &packed[range]),
    };
    slots.iter().zip(ranges).map(record).collect()
}

struct Writer {
    number: u64,
    floor: u64,
    out: Vec<u8>,
}

impl Writer {
    /// Writes a stream's new runs and the pages that they fill. Returns its new spine.
    fn write_stream(&mut self, spine: &[u8], records: &[RecordRef<'_>]) -> Vec<u8> {
        let mut spine: Vec<Pointer> = index::pointers(spine).collect();
        // What was pruned before an expired pointer must still show once that is inside a page.
        if let Some(expired) = spine.first_mut().filter(|pointer| pointer.segment < self.floor) {
            expired.first = 0;
        }
        let known = spine.last().map(|pointer| pointer.last);
        let (stale, mut records) =
            records.split_at(records.partition_point(|record| Some(record.number) <= known));
        if !stale.is_empty() {
            tracing::error!(count = stale.len(), "dropped records whose numbers did not rise");
        }
        while !records.is_empty() {
            let (run, rest) = records.split_at(run_length(records));
            let start = self.out.len();
            run::write(&mut self.out, run);
            spine.push(self.pointer(start, 0, run[0].number, run[run.len() - 1].number));
            self.fold(&mut spine);
            records = rest;
        }
        let mut encoded = Vec::new();
        spine.iter().for_each(|pointer| format::put(&mut encoded, pointer));
        encoded
    }

    /// Turns each full height at the end of a spine into a page. Heights never rise along a spine.
    fn fold(&mut self, spine: &mut Vec<Pointer>) {
        while let Some(&[first, .., last]) = spine.last_chunk::<FANOUT>()
            && first.height == last.height
        {
            let start = self.out.len();
            for pointer in spine.drain(spine.len() - FANOUT..) {
                format::put(&mut self.out, &pointer);
            }
            spine.push(self.pointer(start, last.height + 1, first.first, last.last));
        }
    }

    /// A pointer to all that was written from `start` on.
    fn pointer(&self, start: usize, height: u8, first: u64, last: u64) -> Pointer {
        let bytes = &self.out[start..];
        let (offset, length, checksum) =
            (start as u32, bytes.len() as u32, format::checksum(bytes));
        Pointer { height, first, last, segment: self.number, offset, length, checksum }
    }
}

/// How many of these records make the next run. A large record gets one to itself.
fn run_length(records: &[RecordRef<'_>]) -> usize {
    let mut bytes = 0;
    let fits = |record: &&RecordRef<'_>| {
        bytes += record.data.len() + 8;
        bytes <= RUN_BYTES
    };
    records.iter().take_while(fits).count().max(1)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::model::tail::{NewRecord, Packer};

    #[test]
    fn only_the_records_that_came_with_a_packer_are_packed_and_not_in_the_tail() {
        let (stream, mut tail) = (Stream { kind: 0, id: [1; 16] }, Tail::default());
        let packer: Packer = |_, number, _, data, out| out.extend([number as u8, data[0]]);
        for number in 0..200 {
            let record = [NewRecord { stream, number, time_ms: 5, range: 1..4 }];
            tail.extend(&"abcd".into(), &record, (number % 3 != 0).then_some(packer));
        }
        let (slots, mut buffer) = (Vec::from_iter(tail.find(&stream, 0, u64::MAX)), Vec::new());
        assert!(slots.iter().all(|slot| tail.data(*slot) == b"bcd"));
        let expected =
            (0..200).map(|it| if it % 3 == 0 { b"bcd".to_vec() } else { vec![it, b'b'] });
        assert!(pack(&tail, stream, &slots, &mut buffer).iter().map(|it| it.data).eq(expected));
    }
}
