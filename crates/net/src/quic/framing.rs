//! Frames on a stream, as chunks. A chunk's header is two bytes, big-endian: a bit that is set if
//! it ends its frame, a bit that is set for [`Ack::Delayed`], and 14 bits of length.

use std::fmt;

use super::acks::Ack;

const HEADER_BYTES: usize = 2;
const LAST: u16 = 1 << 15;
const DELAYED: u16 = 1 << 14;
/// The most bytes in a chunk.
pub(super) const CHUNK_BYTES: usize = DELAYED as usize - 1;

/// Makes a chunk of whatever `fill` appends to `out`, which must be under 16 KiB. It says whether
/// that ends a frame, or else that it has nothing. Returns whether there was a chunk.
pub fn put_chunk(
    out: &mut Vec<u8>,
    ack: Ack,
    fill: impl FnOnce(&mut Vec<u8>) -> Option<bool>,
) -> bool {
    let start = out.len();
    out.extend([0; HEADER_BYTES]);
    let Some(is_last) = fill(out) else {
        out.truncate(start);
        return false;
    };
    let len = out.len() - start - HEADER_BYTES;
    assert!(len <= CHUNK_BYTES);
    let flags = if is_last { LAST } else { 0 } | if ack == Ack::Delayed { DELAYED } else { 0 };
    out[start..][..HEADER_BYTES].copy_from_slice(&(flags | len as u16).to_be_bytes());
    true
}

/// The other end has begun a frame that is over the limit.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct TooLarge;

impl fmt::Display for TooLarge {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a frame is too large")
    }
}

impl std::error::Error for TooLarge {}

/// Puts frames together, from bytes however they are cut. It holds no buffer between frames.
#[derive(Debug, Default)]
pub struct Reassembler {
    header: u16,
    /// How many bytes of that have come, and how many of its chunk have not.
    header_len: usize,
    left: usize,
    ack: Ack,
    frame: Vec<u8>,
}

impl Reassembler {
    /// Memory held for a frame that is not whole yet.
    pub fn held_bytes(&self) -> usize {
        self.frame.len()
    }

    /// What the latest chunk asked for.
    pub(super) fn ack(&self) -> Ack {
        self.ack
    }

    /// Consumes `input` up to the end of the next frame, which may have `limit` bytes.
    /// After an error it consumes nothing more.
    pub fn read(&mut self, input: &mut &[u8], limit: usize) -> Result<Option<Vec<u8>>, TooLarge> {
        loop {
            while self.header_len < HEADER_BYTES {
                let Some(byte) = input.split_off_first() else { return Ok(None) };
                self.header = self.header << 8 | u16::from(*byte);
                self.header_len += 1;
                self.left = usize::from(self.header) & CHUNK_BYTES;
            }
            if self.frame.len() + self.left > limit {
                return Err(TooLarge);
            }
            self.ack = if self.header & DELAYED == 0 { Ack::Prompt } else { Ack::Delayed };
            let (taken, rest) = input.split_at(self.left.min(input.len()));
            self.frame.extend_from_slice(taken);
            (self.left, *input) = (self.left - taken.len(), rest);
            if self.left > 0 {
                return Ok(None);
            }
            self.header_len = 0;
            if self.header & LAST != 0 {
                return Ok(Some(std::mem::take(&mut self.frame)));
            }
        }
    }
}

/// A whole frame, as chunks.
pub(super) fn chunks(mut frame: &[u8]) -> Vec<u8> {
    let mut out = Vec::with_capacity(frame.len() + HEADER_BYTES * (1 + frame.len() / CHUNK_BYTES));
    while out.is_empty() || !frame.is_empty() {
        put_chunk(&mut out, Ack::Prompt, |out| {
            out.extend_from_slice(frame.split_off(..frame.len().min(CHUNK_BYTES))?);
            Some(frame.is_empty())
        });
    }
    out
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read_all(bytes: &[u8], cut: usize, limit: usize) -> Result<Vec<Vec<u8>>, TooLarge> {
        let (mut reassembler, mut frames) = (Reassembler::default(), Vec::new());
        for mut input in bytes.chunks(cut) {
            while let Some(frame) = reassembler.read(&mut input, limit)? {
                frames.push(frame);
            }
            assert!(input.is_empty() && reassembler.held_bytes() <= limit);
        }
        Ok(frames)
    }

    #[test]
    fn frames_come_out_the_same_however_the_bytes_are_cut() {
        let frame = |len| Vec::from_iter((0..len).map(|at| (at % 251) as u8));
        let frames = [1, 0, CHUNK_BYTES, CHUNK_BYTES + 1, 70_000, 0].map(frame).to_vec();
        let bytes = Vec::from_iter(frames.iter().flat_map(|it| chunks(it)));
        for cut in [1, 2, 3, 7, 4096, bytes.len()] {
            assert_eq!(read_all(&bytes, cut, 70_000).as_ref(), Ok(&frames));
            assert_eq!(read_all(&bytes, cut, 69_999), Err(TooLarge));
        }
    }
}
