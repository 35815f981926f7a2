//! Reed-Solomon coding of a segment, laid out as rows of equal width.
//!
//! The first `needed` rows are the segment itself, cut in order and padded with zeros, so most runs
//! lie within one of them. The other rows are parity. Every [`COLUMN`] bytes across the rows are
//! coded on their own, so a range decodes from the same range of any `needed` rows. When `needed`
//! is one, every row is a plain copy.
//!
//! The code is extensible: a parity row does not depend on how many others there are. So a node that
//! joins is given one more row, and no other node's row changes. The library's low-rate code has
//! that property, as it evaluates one polynomial at successive points. Its high-rate code does not.

use std::{collections::BTreeMap, ops::Range};

use bytes::Bytes;
use reed_solomon_simd::{
    engine::{DefaultEngine, Engine},
    rate::{LowRateDecoder, LowRateEncoder, RateDecoder, RateEncoder},
};

use crate::coding::locator::{self, SmallEngine};

pub(crate) const COLUMN: usize = 64;

/// Rows are coded this many bytes at a time, so that the work stays in the processor's cache.
const STRIDE: usize = 4096;

/// The most rows that a segment may have.
pub(crate) const MAX_ROWS: u16 = 4096;

/// The width of each row, for a segment of this length that any `needed` rows give back.
pub(crate) fn width(length: usize, needed: u16) -> usize {
    match needed {
        1 => length,
        needed => length.div_ceil(needed.into()).next_multiple_of(COLUMN),
    }
}

/// The rows at `positions`.
pub(crate) fn encode(segment: &Bytes, needed: u16, positions: Range<u16>) -> Vec<Bytes> {
    if needed == 1 {
        return vec![segment.clone(); positions.len()];
    }
    let width = width(segment.len(), needed);
    let plain = |position: u16| {
        let start = segment.len().min(usize::from(position) * width);
        let row = segment.slice(start..segment.len().min(start + width));
        if row.len() == width {
            return row;
        }
        let mut padded = Vec::with_capacity(width);
        padded.extend_from_slice(&row);
        padded.resize(width, 0);
        padded.into()
    };
    let mut rows: Vec<Bytes> = (positions.start..positions.end.min(needed)).map(plain).collect();
    if positions.end > needed {
        let originals: Vec<Bytes> = (0..needed).map(plain).collect();
        let wanted = positions.start.saturating_sub(needed)..positions.end - needed;
        rows.extend(parity(&originals, wanted).expect("there are at most `MAX_ROWS`"));
    }
    rows
}

fn parity(originals: &[Bytes], wanted: Range<u16>) -> Result<Vec<Bytes>, reed_solomon_simd::Error> {
    let width = originals[0].len();
    let mut rows: Vec<Vec<u8>> = wanted.clone().map(|_| Vec::with_capacity(width)).collect();
    let (plain, parity) = (originals.len(), usize::from(wanted.end));
    let mut encoder = LowRateEncoder::new(plain, parity, COLUMN, DefaultEngine::new(), None)?;
    for start in (0..width).step_by(STRIDE) {
        let columns = start..width.min(start + STRIDE);
        encoder.reset(plain, parity, columns.len())?;
        for original in originals {
            encoder.add_original_shard(&original[columns.clone()])?;
        }
        let coded = encoder.encode()?;
        for (row, stride) in rows.iter_mut().zip(coded.recovery_iter().skip(wanted.start.into())) {
            row.extend_from_slice(stride);
        }
    }
    Ok(rows.into_iter().map(Bytes::from).collect())
}

/// Given the same whole columns of at least `needed` rows, adds the plain rows that are missing.
pub(crate) fn restore(rows: &mut BTreeMap<u16, Bytes>, needed: u16) -> Option<()> {
    let (last, row) = rows.last_key_value()?;
    let parity = (last + 1).saturating_sub(needed).max(1);
    if needed == 1 {
        rows.insert(0, row.clone());
        Some(())
    } else if needed + parity <= locator::MAX_ROWS {
        decode(rows, needed.into(), parity.into(), SmallEngine::default())
    } else {
        decode(rows, needed.into(), parity.into(), DefaultEngine::new())
    }
}

fn decode(
    rows: &mut BTreeMap<u16, Bytes>,
    needed: usize,
    parity: usize,
    engine: impl Engine,
) -> Option<()> {
    let width = rows.values().next()?.len();
    let mut decoder = LowRateDecoder::new(needed, parity, width, engine, None).ok()?;
    for (&position, row) in rows.iter() {
        match usize::from(position).checked_sub(needed) {
            None => decoder.add_original_shard(position.into(), row).ok()?,
            Some(index) => decoder.add_recovery_shard(index, row).ok()?,
        }
    }
    for (position, row) in decoder.decode().ok()?.restored_original_iter() {
        rows.insert(position as u16, Bytes::copy_from_slice(row));
    }
    Some(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_needed_rows_of_every_shape_give_the_same_columns_back() {
        let mut rng = fastrand::Rng::with_seed(1);
        for total in 1..=locator::MAX_ROWS + 1 {
            for needed in 1..total.max(2) {
                let mut segment = vec![0; 2 * COLUMN * usize::from(needed) - 1];
                rng.fill(&mut segment);
                let coded = encode(&segment.into(), needed, 0..total);
                let columns =
                    |position: u16| (position, coded[usize::from(position)].slice(COLUMN..));
                let chosen = rng.choose_multiple(0..total, needed.into());
                let mut rows = chosen.into_iter().map(columns).collect();
                restore(&mut rows, needed).unwrap();
                assert!(
                    (0..needed).map(columns).all(|(at, row)| rows[&at] == row),
                    "{needed} of {total}"
                );
            }
        }
    }

    /// Rows that different releases coded are decoded together, so `reed-solomon-simd` must keep
    /// giving the parity that it gave release 0.1.0, on every processor.
    #[test]
    fn parity_is_that_of_the_first_release() {
        let digest = |needed: u16| {
            let length = usize::from(needed) * (STRIDE + COLUMN) - 5;
            let segment = (0..length as u64).map(|at| (at * at % 251) as u8).collect();
            crate::model::format::checksum(&encode(&segment, needed, needed..100).concat())
        };
        let released = [396_757_024, 4_007_848_845, 3_600_105_822, 4_283_260_556, 1_752_968_849];
        assert_eq!([2, 3, 5, 16, 33].map(digest), released);
    }

    #[test]
    fn a_row_is_the_same_however_many_rows_are_coded_with_it() {
        let mut rng = fastrand::Rng::with_seed(2);
        for needed in 1..=33 {
            let mut segment = vec![0; 3 * COLUMN * usize::from(needed) - 5];
            rng.fill(&mut segment);
            let segment = Bytes::from(segment);
            let alone = |position| encode(&segment, needed, position..position + 1).remove(0);
            assert!((0..150).map(alone).eq(encode(&segment, needed, 0..150)), "{needed}");
        }
    }
}
