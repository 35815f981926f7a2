//! Reading a message's encoded Record where it lies, with no copy and no allocation.

use crate::wire::Stamp;
use crate::{DeviceId, GroupId};

/// Protobuf's wire types.
const VARINT: u8 = 0;
const FIXED: u8 = 1;
const DELIMITED: u8 = 2;

/// The fields of a [`Record`](crate::wire::Record) and of its [`MessageBody`](crate::wire::MessageBody).
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[expect(missing_docs, reason = "the schema explains the fields")]
pub struct MessageView<'a> {
    pub group: GroupId,
    pub number: u64,
    pub stamp: Stamp,
    pub sender: DeviceId,
    pub sequence: u64,
    pub epoch: u64,
    pub ciphertext: &'a [u8],
}

impl<'a> MessageView<'a> {
    /// Reads a record only as a leader writes it: with its fields in order, once each, and no others.
    #[inline]
    pub fn parse(record: &'a [u8]) -> Option<Self> {
        let mut fields = Fields(record);
        let group = fields.id(1).map(|(high, low)| GroupId { high, low })?;
        let (number, time_ms) = (fields.number(2)?, fields.number(3)?);
        let mut body = fields.delimited(4)?;
        let stamp = Stamp { time_ms, tag: fields.fixed(8)? };

        let sender = body.id(1).map(|(high, low)| DeviceId { high, low })?;
        let (sequence, epoch) = (body.number(2)?, body.number(3)?);
        let ciphertext = if body.0.is_empty() { &[] } else { body.delimited(4)?.0 };

        let view = Self { group, number, stamp, sender, sequence, epoch, ciphertext };
        (fields.0.is_empty() && body.0.is_empty()).then_some(view)
    }
}

/// The unread fields of a protobuf message. Each method takes the next, which must have the given
/// number. Only a number may be missing, as one is when it is zero.
struct Fields<'a>(&'a [u8]);

impl Fields<'_> {
    #[inline]
    fn id(&mut self, field: u8) -> Option<(u64, u64)> {
        let mut id = self.delimited(field)?;
        let halves = (id.fixed(1)?, id.fixed(2)?);
        id.0.is_empty().then_some(halves)
    }

    #[inline]
    fn number(&mut self, field: u8) -> Option<u64> {
        if self.key(field, VARINT) { self.varint() } else { Some(0) }
    }

    #[inline]
    fn fixed(&mut self, field: u8) -> Option<u64> {
        if !self.key(field, FIXED) {
            return Some(0);
        }
        self.0.split_off(..8)?.try_into().ok().map(u64::from_le_bytes)
    }

    #[inline]
    fn delimited(&mut self, field: u8) -> Option<Self> {
        let length = self.key(field, DELIMITED).then(|| self.varint())??;
        self.0.split_off(..length.try_into().ok()?).map(Self)
    }

    #[inline]
    fn key(&mut self, field: u8, wire_type: u8) -> bool {
        self.0.first() == Some(&(field << 3 | wire_type)) && self.0.split_off_first().is_some()
    }

    /// Up to nine bytes, which cannot overflow.
    #[inline]
    fn varint(&mut self) -> Option<u64> {
        let mut value = 0;
        for place in 0..9 {
            let byte = *self.0.split_off_first()?;
            value |= u64::from(byte & 0x7f) << (7 * place);
            if byte < 0x80 {
                return Some(value);
            }
        }
        None
    }
}
