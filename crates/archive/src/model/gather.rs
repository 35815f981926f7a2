//! Which columns of which rows make up an extent, and putting them back together.

use std::{collections::BTreeMap, ops::Range};

use bytes::Bytes;

use crate::{
    coding::erasure::{self, COLUMN},
    model::format,
    model::fragment::Fragment,
    model::ids::Extent,
};

/// The same columns of some plain rows. Those of any `needed` rows can stand in for them.
pub(crate) struct Band {
    pub positions: Range<u16>,
    pub columns: Range<u32>,
    /// The rows received, each in pieces.
    pub rows: BTreeMap<u16, Vec<Bytes>>,
}

impl Band {
    /// At most three bands: the end of a row, whole rows, and the start of a row.
    pub(crate) fn cover(extent: &Extent, template: &Fragment) -> Vec<Self> {
        let (width, range) = (template.width(), extent.range());
        // A whole segment is one band, so that no row is ever fetched twice.
        let whole = extent.length == template.content.length;
        let mut bands: Vec<Self> = Vec::new();
        for position in range.start / width..range.end.div_ceil(width) {
            let start = range.start.saturating_sub(position * width) / COLUMN * COLUMN;
            let end = (range.end - position * width).next_multiple_of(COLUMN).min(width);
            let columns = start as u32..if whole { width } else { end } as u32;
            let position = position as u16;
            match bands.last_mut() {
                Some(band) if band.columns == columns => band.positions.end += 1,
                _ => {
                    let positions = position..position + 1;
                    bands.push(Self { positions, columns, rows: BTreeMap::new() });
                }
            }
        }
        bands
    }

    pub(crate) fn is_plain(&self) -> bool {
        self.positions.clone().all(|position| self.rows.contains_key(&position))
    }

    pub(crate) fn is_complete(&self, needed: u16) -> bool {
        self.is_plain() || self.rows.len() >= needed.into()
    }
}

/// Complete bands that cover an extent.
pub(crate) struct Gathered {
    pub extent: Extent,
    pub template: Fragment,
    pub bands: Vec<Band>,
}

impl Gathered {
    pub(crate) fn needs_decoding(&self) -> bool {
        self.template.needed > 1 && !self.bands.iter().all(Band::is_plain)
    }

    /// The extent's bytes, in a buffer of their own, if they match its checksum.
    pub(crate) fn assemble(self) -> Option<Bytes> {
        let range = self.extent.range();
        let mut out = Vec::with_capacity(range.len());
        for band in self.bands {
            let plain = band.is_plain();
            let mut rows = band.rows.into_iter().map(|(at, pieces)| (at, join(pieces))).collect();
            if !plain {
                erasure::restore(&mut rows, self.template.needed)?;
            }
            for position in band.positions {
                let row: &Bytes = rows.get(&position)?;
                let start =
                    usize::from(position) * self.template.width() + band.columns.start as usize;
                let wanted = range.start.saturating_sub(start)..row.len().min(range.end - start);
                out.extend_from_slice(row.get(wanted)?);
            }
        }
        (format::checksum(&out) == self.extent.checksum).then(|| out.into())
    }
}

fn join(mut pieces: Vec<Bytes>) -> Bytes {
    if pieces.len() == 1 { pieces.remove(0) } else { pieces.concat().into() }
}
