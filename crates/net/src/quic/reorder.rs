//! Putting a stream's pieces in order.
//!
//! `quinn-proto` can do that, but does not say how much it holds meanwhile. A relay must count it.

use std::collections::BTreeMap;

/// What it takes to keep a piece here, and its range in the library, besides its bytes.
const PIECE_BYTES: usize = 128;

/// The pieces of one stream that have come ahead of a gap.
#[derive(Default)]
pub struct Reorder {
    next: u64,
    early: BTreeMap<u64, Box<[u8]>>,
    held_bytes: usize,
}

impl Reorder {
    /// Takes a piece, which overlaps no other, and hands over all that is then in order.
    pub fn put(&mut self, offset: u64, piece: &[u8], mut take: impl FnMut(&[u8])) {
        if offset != self.next {
            self.held_bytes += PIECE_BYTES + piece.len();
            self.early.insert(offset, piece.into());
            return;
        }
        self.next += piece.len() as u64;
        take(piece);
        while let Some(piece) = self.early.remove(&self.next) {
            self.held_bytes -= PIECE_BYTES + piece.len();
            self.next += piece.len() as u64;
            take(&piece);
        }
    }

    /// The memory that waits for gaps to be filled.
    pub fn held_bytes(&self) -> usize {
        self.held_bytes
    }
}
