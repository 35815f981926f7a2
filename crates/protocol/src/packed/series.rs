//! Packing records whose reader knows their group and number, each against the one before it.
//!
//! A packed message has, in order:
//!
//! - a byte of flags, which is less than any that begins a Record;
//! - if it is [`STAMPED`], its time less the last message's as a zigzag varint, and that time's tag;
//! - if it is [`NAMED`], its sender;
//! - its [ciphertext](Ciphertext::pack), to the end.
//!
//! Any other record is left as it is. History is stored in this form, so no release may change it.

use super::{Ciphertext, MessageRecord, offset_from, put_number, take_array, time_at};
use crate::fields::take_number;
use crate::post::mark;
use crate::wire::Stamp;
use crate::{DeviceId, GroupId};

/// Without this, its stamp is that of the message before it.
const STAMPED: u8 = 1;
/// Without this, so is its sender.
const NAMED: u8 = 2;
/// Goes before bytes that are no Record, if they would otherwise be taken for a packed one.
const ESCAPE: u8 = 4;

/// What a writer or a reader remembers of the last message. Both must begin alike.
#[derive(Debug, Clone, Copy, Default)]
pub struct Series {
    stamp: Stamp,
    sender: DeviceId,
}

impl Series {
    /// One whose first record is of about this time.
    pub fn near(time_ms: u64) -> Self {
        Self { stamp: Stamp { time_ms, tag: 0 }, ..Self::default() }
    }

    /// Appends the encoded Record that has this place. The reader must be told where it ends.
    #[inline]
    pub fn pack(&mut self, place: (GroupId, u64), record: &[u8], out: &mut Vec<u8>) {
        let message = MessageRecord::parse(record).filter(|it| (it.group(), it.number) == place);
        let Some(MessageRecord { stamp, sender, ciphertext, .. }) = message else {
            out.extend(record.first().is_some_and(|it| *it <= ESCAPE).then_some(ESCAPE));
            return out.extend_from_slice(record);
        };
        let flags = out.len();
        out.push(0);
        if stamp != self.stamp {
            out[flags] |= STAMPED;
            put_number(offset_from(self.stamp.time_ms, stamp.time_ms), out);
            out.extend_from_slice(&stamp.tag.to_be_bytes());
        }
        if sender != self.sender {
            out[flags] |= NAMED;
            out.extend_from_slice(&sender.to_bytes());
        }
        ciphertext.pack(out);
        *self = Self { stamp, sender };
    }

    /// Undoes [`Self::pack`]. `None` if the message is cut short.
    #[inline]
    pub fn unpack<'a>(&mut self, place: (GroupId, u64), item: &'a [u8]) -> Option<Unpacked<'a>> {
        let (flags, mut rest) = match item {
            [flags @ ..ESCAPE, rest @ ..] => (flags, rest),
            [ESCAPE, whole @ ..] | whole => return Some(Unpacked::Whole(whole)),
        };
        if flags & STAMPED != 0 {
            let time_ms = time_at(self.stamp.time_ms, take_number(&mut rest)?);
            self.stamp = Stamp { time_ms, tag: u64::from_be_bytes(take_array(&mut rest)?) };
        }
        if flags & NAMED != 0 {
            self.sender = DeviceId::from_bytes(take_array(&mut rest)?);
        }
        let (Self { stamp, sender }, (group, number)) = (*self, place);
        let ciphertext = Ciphertext::unpack(group, mark(sender), rest)?;
        Some(Unpacked::Message(MessageRecord { number, stamp, sender, ciphertext }))
    }
}

/// An item of a [`Series`].
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Unpacked<'a> {
    /// An encoded Record that was left as it was.
    Whole(&'a [u8]),
    /// One that was packed.
    Message(MessageRecord<'a>),
}

impl Unpacked<'_> {
    /// Appends the encoded Record.
    #[inline]
    pub fn encode(&self, out: &mut Vec<u8>) {
        match self {
            Self::Whole(record) => out.extend_from_slice(record),
            Self::Message(message) => message.encode(out),
        }
    }

    /// The encoded Record, in memory of its own.
    pub fn to_bytes(self) -> bytes::Bytes {
        let mut record = Vec::with_capacity(match self {
            Self::Whole(record) => record.len(),
            Self::Message(message) => message.encoded_len(),
        });
        self.encode(&mut record);
        record.into()
    }
}
