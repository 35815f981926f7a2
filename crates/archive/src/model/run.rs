//! A run: consecutive records of one stream, as they lie in a segment.
//!
//! Each record is its number and time, as differences from the record before, then its length and
//! its data. That costs about five bytes a record.

use bytes::Bytes;

use crate::{model::format, model::page::Record};

const CACHE_LINE: usize = 64;

/// A [`Record`] whose data is borrowed.
pub(crate) struct RecordRef<'a> {
    pub number: u64,
    pub time_ms: u64,
    pub data: &'a [u8],
}

/// Records are scattered over a tail. Reading a byte of each cache line first lets the misses overlap,
/// which those of one copy after another do not.
pub(crate) fn prefetch(data: &[u8]) {
    let lines = data.iter().step_by(CACHE_LINE).chain(data.last());
    std::hint::black_box(lines.fold(0, |sum, byte| sum ^ byte));
}

pub(crate) fn write(out: &mut Vec<u8>, records: &[RecordRef<'_>]) {
    records.iter().for_each(|record| prefetch(record.data));
    let (mut number, mut time_ms) = (0, 0u64);
    for record in records {
        let elapsed = record.time_ms.wrapping_sub(time_ms);
        format::put(out, &(record.number - number, elapsed, record.data.len()));
        out.extend_from_slice(record.data);
        (number, time_ms) = (record.number, record.time_ms);
    }
}

/// The records of a run whose checksum has been verified.
pub(crate) fn read(run: &Bytes) -> impl Iterator<Item = Record> {
    // Each header gives the place of the next, so a cold run would cost one cache miss after another.
    // These loads are independent, and the processor overlaps them.
    std::hint::black_box(run.iter().step_by(CACHE_LINE).fold(0, |sum, byte| sum ^ byte));
    let mut rest = &run[..];
    let (mut number, mut time_ms) = (0u64, 0u64);
    std::iter::from_fn(move || {
        let (step, elapsed, length): (u64, u64, usize) = format::take(&mut rest)?;
        let data = rest.split_off(..length)?;
        (number, time_ms) = (number.checked_add(step)?, time_ms.wrapping_add(elapsed));
        Some(Record { number, time_ms, data: run.slice_ref(data) })
    })
}
