//! Reading a message's log entry where it lies, with no copy and no allocation.
//!
//! Nearly every entry is a message. This reads one only as a leader writes it: with the record's
//! fields in order, once each, and no others. Anything else is left to the general decoders, which
//! define what an entry means. The fuzzer holds the two to the same result.

use hawser_protocol::{DeviceId, GroupId};

use crate::entry::Alert;
use crate::format;

/// The places of `Record` and `AlertingMessage` among the variants of [`Action`](crate::entry::Action).
const RECORD: u8 = 0;
const ALERTING_MESSAGE: u8 = 14;

/// Protobuf's wire types.
const VARINT: u8 = 0;
const FIXED: u8 = 1;
const DELIMITED: u8 = 2;

/// What the gate needs of a message.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct MessageHeader {
    pub(crate) sender: DeviceId,
    pub(crate) sequence: u64,
    pub(crate) epoch: u64,
    /// The time in its record.
    pub(crate) time_ms: u64,
}

/// A [`LogEntry`](crate::entry::LogEntry) that holds a message.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct MessageEntry<'a> {
    pub(crate) time_ms: u64,
    pub(crate) delayed_ms: Option<u64>,
    pub(crate) group: GroupId,
    pub(crate) number: u64,
    pub(crate) header: MessageHeader,
    /// The encoded `Record`.
    pub(crate) record: &'a [u8],
    pub(crate) alert: Option<Alert>,
}

impl<'a> MessageEntry<'a> {
    #[inline]
    pub(crate) fn parse(entry: &'a [u8]) -> Option<Self> {
        let ((time_ms, delayed_ms, action, record), rest) =
            postcard::take_from_bytes(format::body(entry).ok()?).ok()?;
        let alert = match (action, rest) {
            // It has no transition.
            (RECORD, [0]) => None,
            (ALERTING_MESSAGE, alert) => Some(postcard::from_bytes(alert).ok()?),
            _ => return None,
        };

        let mut fields = Fields(record);
        let group = fields.id(1).map(|(high, low)| GroupId { high, low })?;
        let (number, dated_ms) = (fields.number(2)?, fields.number(3)?);
        let mut body = fields.delimited(4)?;
        let _time_tag = fields.fixed(8)?;

        let sender = body.id(1).map(|(high, low)| DeviceId { high, low })?;
        let (sequence, epoch) = (body.number(2)?, body.number(3)?);
        if !body.0.is_empty() {
            let _ciphertext = body.delimited(4)?;
        }

        let header = MessageHeader { sender, sequence, epoch, time_ms: dated_ms };
        let entry = Self { time_ms, delayed_ms, group, number, header, record, alert };
        (fields.0.is_empty() && body.0.is_empty()).then_some(entry)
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
