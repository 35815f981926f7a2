//! What is waiting to be sent to one device.
//!
//! An outbox holds references to bytes that many sessions share, and copies them only as its
//! socket can take them, one [`Fragment`] at a time.

use std::collections::VecDeque;

use bytes::{Buf, Bytes};
use hawser_protocol::limits::FRAME_BYTES;
use hawser_protocol::packed::{Delivery, Recipient};
use hawser_protocol::wire::{Entry, Message, Notice, notice, put_record_prefix};
use prost::encoding::{WireType, encode_key, encode_varint};

use super::chunks::Chunker;

/// The most bytes in a [`Fragment`]. With its WebSocket header, one fits in a TLS record.
pub const FRAGMENT_BYTES: usize = (16 << 10) - 4;

/// More than any prefix that makes a record into a frame.
const PREFIX_BYTES: usize = 12;

/// A record of more than this is large.
const SMALL_BYTES: usize = 16 << 10;

/// Some bytes of a RelayFrame. A frame is split only if it is a single large notice.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Fragment {
    /// It begins a frame.
    pub first: bool,
    /// It ends a frame.
    pub last: bool,
}

#[derive(Debug)]
struct Piece {
    bytes: Bytes,
    /// If not 0, it is a message's Record that goes packed, under this alias.
    alias: u16,
    /// The notice goes on in the next piece.
    continued: bool,
    kind: Kind,
    /// Its memory, which is held until all of it has gone.
    held: u32,
}

#[derive(Debug, Clone, Copy)]
enum Kind {
    /// Encoded for this session alone.
    Notice,
    /// A tree or a Welcome, which those who join together share.
    Entry,
    SmallRecord,
    LargeRecord,
}

#[derive(Debug, Default)]
pub(super) struct Outbox {
    pieces: VecDeque<Piece>,
    bytes: usize,
    /// The pieces' memory, by [`Kind`].
    held: [usize; 4],
    mid_frame: bool,
    pub(super) recipient: Recipient,
    /// What has yet to be queued, as it goes in chunks.
    pub(super) chunker: Chunker,
}

impl Outbox {
    pub(super) fn is_empty(&self) -> bool {
        self.pieces.is_empty()
    }

    pub(super) fn prefetch(&self) {
        self.pieces.front().into_iter().for_each(hawser_net::prefetch);
    }

    /// Whether the device has left more unread than any honest one would.
    pub(super) fn is_overflowing(&self) -> bool {
        self.pieces.len() > 1 << 15 || self.bytes > 2 * FRAME_BYTES
    }

    /// What the queue would cost if nothing in it were shared.
    pub(super) fn weight(&self) -> usize {
        self.bytes + self.pieces.len() * size_of::<Piece>()
    }

    /// The memory of the notices that no other session shares.
    pub(super) fn notice_bytes(&self) -> usize {
        self.held[Kind::Notice as usize]
    }

    /// That of the trees and Welcomes, which others may.
    pub(super) fn entry_bytes(&self) -> usize {
        self.held[Kind::Entry as usize] + self.chunker.held_bytes(true)
    }

    pub(super) fn small_record_bytes(&self) -> usize {
        self.held[Kind::SmallRecord as usize]
    }

    pub(super) fn large_record_bytes(&self) -> usize {
        self.held[Kind::LargeRecord as usize] + self.chunker.held_bytes(false)
    }

    /// The memory of the large records, the trees and the Welcomes.
    pub(super) fn large_bytes(&self) -> usize {
        self.large_record_bytes() + self.entry_bytes()
    }

    /// Each of those, as the address of its end, which is the same for all who share it, and its memory.
    pub(super) fn large_pieces(&self) -> impl Iterator<Item = (usize, usize)> {
        let is_large = |it: &&Piece| matches!(it.kind, Kind::LargeRecord | Kind::Entry);
        let end = |it: &Piece| it.bytes.as_ptr_range().end.addr();
        self.pieces
            .iter()
            .filter(is_large)
            .map(move |it| (end(it), it.held as usize))
            .chain(self.chunker.pieces())
    }

    /// Queues an encoded Record, and returns its size in a frame.
    pub(super) fn push_record(&mut self, record: Bytes, alias: u16) -> usize {
        let packed_len = Delivery::new(&record, alias, self.recipient).map(|it| it.frame_len());
        let packed_len = packed_len.filter(|len| *len <= FRAGMENT_BYTES);
        let notice_len = 1 + prost::length_delimiter_len(record.len()) + record.len();
        let kind = if record.len() > SMALL_BYTES { Kind::LargeRecord } else { Kind::SmallRecord };
        self.push(record, kind, false).alias = packed_len.map_or(0, |_| alias);
        packed_len.unwrap_or(1 + prost::length_delimiter_len(notice_len) + notice_len)
    }

    /// Queues a notice, and returns its size in a frame.
    pub(super) fn push_notice(&mut self, notice: Notice) -> usize {
        let before = self.bytes;
        let mut head = Vec::new();
        put_field(1, notice.encoded_len(), &mut head);
        match notice.kind {
            Some(notice::Kind::Entry(entry)) => self.push_entry(entry, head),
            _ => {
                head.reserve_exact(notice.encoded_len());
                notice.encode_raw(&mut head);
                self.push(head.into(), Kind::Notice, false);
            }
        }
        self.bytes - before
    }

    /// An Entry's tree and Welcome run to megabytes, and are the same for all who join together.
    /// Protobuf lets fields come in any order, so they are sent last, from where they lie.
    fn push_entry(&mut self, mut entry: Entry, mut head: Vec<u8>) {
        put_field(8, entry.encoded_len(), &mut head);
        let shared =
            [(5, std::mem::take(&mut entry.tree)), (6, std::mem::take(&mut entry.welcome))];
        entry.encode_raw(&mut head);
        for (tag, bytes) in shared.into_iter().filter(|(_, bytes)| !bytes.is_empty()) {
            put_field(tag, bytes.len(), &mut head);
            self.push(std::mem::take(&mut head).into(), Kind::Notice, true);
            self.push(bytes, Kind::Entry, true);
        }
        self.push(head.into(), Kind::Notice, false);
    }

    fn push(&mut self, bytes: Bytes, kind: Kind, continued: bool) -> &mut Piece {
        // An allocation of its own, and its place in the queue.
        let held = (bytes.len() + 2 * size_of::<Piece>()) as u32;
        self.bytes += bytes.len();
        self.held[kind as usize] += held as usize;
        self.pieces.push_back(Piece { bytes, alias: 0, continued, kind, held });
        self.pieces.back_mut().expect("it has just been pushed")
    }

    /// Drops all that has not begun to be sent.
    pub(super) fn discard(&mut self) {
        self.chunker = Chunker::default();
        let end = self.pieces.iter().position(|piece| !piece.continued);
        self.pieces.truncate(end.filter(|_| self.mid_frame).map_or(0, |end| end + 1));
        self.bytes = self.pieces.iter().map(|piece| piece.bytes.len()).sum();
        self.pieces.shrink_to(8);
        self.held = <_>::default();
        self.pieces.iter().for_each(|it| self.held[it.kind as usize] += it.held as usize);
    }

    /// Appends the next fragment to `out`.
    pub(super) fn pop(&mut self, out: &mut Vec<u8>) -> Option<Fragment> {
        if self.is_empty() {
            return None;
        }
        let (first, start) = (!self.mid_frame, out.len());
        while let Some(piece) = self.pieces.front_mut() {
            let room = start + FRAGMENT_BYTES - out.len();
            let fits = !piece.continued && piece.bytes.len() + PREFIX_BYTES <= room;
            if out.len() > start && !self.mid_frame && !(first && fits) {
                break;
            }
            let is_record = matches!(piece.kind, Kind::SmallRecord | Kind::LargeRecord);
            if let Some(delivery) = Delivery::new(&piece.bytes, piece.alias, self.recipient) {
                delivery.encode(out);
                self.bytes -= std::mem::take(&mut piece.bytes).len();
            } else if is_record && !self.mid_frame {
                put_record_prefix(piece.bytes.len(), out);
            }
            let taken = piece.bytes.len().min(start + FRAGMENT_BYTES - out.len());
            out.extend_from_slice(&piece.bytes[..taken]);
            self.bytes -= taken;
            if taken < piece.bytes.len() {
                piece.bytes.advance(taken);
                self.mid_frame = true;
                break;
            }
            self.mid_frame = piece.continued;
            self.held[piece.kind as usize] -= piece.held as usize;
            self.pieces.pop_front();
        }
        if self.is_empty() {
            self.pieces.shrink_to(8);
        }
        Some(Fragment { first, last: !self.mid_frame })
    }
}

fn put_field(tag: u32, len: usize, out: &mut Vec<u8>) {
    encode_key(tag, WireType::LengthDelimited, out);
    encode_varint(len as u64, out);
}

#[cfg(test)]
mod tests {
    use hawser_protocol::wire::{MessageBody, Pong, Record, RelayFrame, record};

    use super::*;

    fn record(len: usize) -> Record {
        let message = MessageBody { ciphertext: vec![7; len].into(), ..Default::default() };
        Record { body: Some(record::Body::Message(message)), ..Default::default() }
    }

    fn entry(tree: usize, welcome: usize) -> Notice {
        let (tree, welcome) = (vec![1; tree].into(), vec![2; welcome].into());
        Entry { epoch: 3, tree, welcome, group_info: vec![4].into(), ..Default::default() }.into()
    }

    fn drain(outbox: &mut Outbox, mut frame: Vec<u8>) -> (Vec<Notice>, usize) {
        let (mut notices, mut total) = (Vec::new(), 0);
        loop {
            let before = frame.len();
            let Some(fragment) = outbox.pop(&mut frame) else { return (notices, total) };
            assert_eq!(fragment.first, before == 0);
            assert!(frame.len() - before <= FRAGMENT_BYTES);
            if fragment.last {
                let decoded = RelayFrame::decode(frame.as_slice()).unwrap().notices;
                assert!(fragment.first || decoded.len() == 1);
                notices.extend(decoded);
                total += std::mem::take(&mut frame).len();
            }
        }
    }

    #[test]
    fn notices_of_every_size_come_out_whole_and_cost_what_they_were_charged() {
        let (mut outbox, mut expected, mut charged) = (Outbox::default(), Vec::new(), 0);
        for len in (0..40).chain(FRAGMENT_BYTES - 60..FRAGMENT_BYTES + 5).chain([100_000]) {
            charged += outbox.push_record(record(len).encode_to_vec().into(), 1);
            expected.push(record(len).into());
            for notice in [entry(len, len % 3), Pong {}.into()] {
                charged += outbox.push_notice(notice.clone());
                expected.push(notice);
            }
        }
        assert_eq!(drain(&mut outbox, Vec::new()), (expected, charged));
        assert_eq!((outbox.weight(), outbox.held), (0, [0; 4]));
    }

    #[test]
    fn discarding_finishes_the_frame_that_has_begun() {
        let (mut outbox, mut frame) = (Outbox::default(), Vec::new());
        outbox.push_notice(entry(50_000, 50_000));
        outbox.push_notice(Pong {}.into());
        outbox.pop(&mut frame);
        outbox.discard();
        assert_eq!(drain(&mut outbox, frame).0, [entry(50_000, 50_000)]);
    }
}
