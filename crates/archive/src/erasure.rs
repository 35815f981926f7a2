//! Reed-Solomon coding of a segment, laid out as rows of equal width.
//!
//! The first `needed` rows are the segment itself, cut in order and padded with zeros, so most runs
//! lie within one of them. The other rows are parity. Every [`COLUMN`] bytes across the rows are
//! coded on their own, so a range decodes from the same range of any `needed` rows. When `needed`
//! is one, every row is a plain copy.

use std::{collections::BTreeMap, ops::Range};

use bytes::Bytes;
use reed_solomon_simd::{
    ReedSolomonEncoder,
    engine::{DefaultEngine, Engine},
    rate::{DefaultRateDecoder, RateDecoder},
};
use serde::{Deserialize, Serialize};

use crate::locator::{self, SmallEngine};

pub(crate) const COLUMN: usize = 64;

/// Rows are coded this many bytes at a time, so that the work stays in the processor's cache.
const STRIDE: usize = 4096;

/// Any `needed` of `total` rows give the segment back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Shape {
    pub needed: u16,
    pub total: u16,
}

impl Shape {
    pub(crate) fn is_valid(self) -> bool {
        (self.needed == 1 && self.total >= 1)
            || (self.needed < self.total
                && ReedSolomonEncoder::supports(self.needed.into(), self.parity()))
    }

    /// The width of each row, for a segment of this length.
    pub(crate) fn width(self, length: usize) -> usize {
        match self.needed {
            1 => length,
            needed => length.div_ceil(needed.into()).next_multiple_of(COLUMN),
        }
    }

    fn parity(self) -> usize {
        (self.total - self.needed).into()
    }
}

/// The rows at `positions`.
pub(crate) fn encode(segment: &Bytes, shape: Shape, positions: Range<u16>) -> Vec<Bytes> {
    if shape.needed == 1 {
        return vec![segment.clone(); positions.len()];
    }
    let width = shape.width(segment.len());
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
    let mut rows: Vec<Bytes> =
        (positions.start..positions.end.min(shape.needed)).map(plain).collect();
    if positions.end > shape.needed {
        let originals: Vec<Bytes> = (0..shape.needed).map(plain).collect();
        let wanted = positions.start.saturating_sub(shape.needed)..positions.end - shape.needed;
        rows.extend(parity(&originals, shape, wanted).expect("the shape is valid"));
    }
    rows
}

fn parity(
    originals: &[Bytes],
    shape: Shape,
    wanted: Range<u16>,
) -> Result<Vec<Bytes>, reed_solomon_simd::Error> {
    let width = originals[0].len();
    let mut rows: Vec<Vec<u8>> = wanted.clone().map(|_| Vec::with_capacity(width)).collect();
    let mut encoder = ReedSolomonEncoder::new(originals.len(), shape.parity(), COLUMN)?;
    for start in (0..width).step_by(STRIDE) {
        let columns = start..width.min(start + STRIDE);
        encoder.reset(originals.len(), shape.parity(), columns.len())?;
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
pub(crate) fn restore(rows: &mut BTreeMap<u16, Bytes>, shape: Shape) -> Option<()> {
    if shape.needed == 1 {
        rows.insert(0, rows.values().next()?.clone());
        Some(())
    } else if shape.total <= locator::MAX_ROWS {
        decode(rows, shape, SmallEngine::default())
    } else {
        decode(rows, shape, DefaultEngine::new())
    }
}

fn decode(rows: &mut BTreeMap<u16, Bytes>, shape: Shape, engine: impl Engine) -> Option<()> {
    let (needed, width) = (usize::from(shape.needed), rows.values().next()?.len());
    let mut decoder = DefaultRateDecoder::new(needed, shape.parity(), width, engine, None).ok()?;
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
                let shape = Shape { needed, total };
                let mut segment = vec![0; 2 * COLUMN * usize::from(needed) - 1];
                rng.fill(&mut segment);
                let coded = encode(&segment.into(), shape, 0..total);
                let columns =
                    |position: u16| (position, coded[usize::from(position)].slice(COLUMN..));
                let chosen = rng.choose_multiple(0..total, needed.into());
                let mut rows = chosen.into_iter().map(columns).collect();
                restore(&mut rows, shape).unwrap();
                assert!((0..needed).map(columns).all(|(at, row)| rows[&at] == row), "{shape:?}");
            }
        }
    }
}
