//! Packing for one connection, which knows its device, the time in its Ready and its groups' aliases.
//!
//! No packed notice depends on another, so they could arrive in any order.

use bytes::Bytes;
use prost::encoding::encoded_len_varint;

use super::{
    MessageRecord, Summary, field_len, offset_from, put_field, put_number, take_array, time_at,
};
use crate::fields::take_number;
use crate::wire::{MessageBody, Record, Request, Stamp, notice, record::Body, request};
use crate::{DeviceId, GroupId, MessageView};

/// The numbers of these fields in a Notice.
const PACKED_MESSAGE: u32 = 14;
const ECHO: u32 = 15;

/// What both ends of a connection know once it is ready.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Recipient {
    /// Whose connection it is.
    pub device: DeviceId,
    /// The `time_ms` of its Ready.
    pub ready_ms: u64,
}

/// A message's record as one connection is sent it.
#[derive(Debug)]
pub struct Delivery<'a> {
    alias: u16,
    /// The record's time less the Ready's, in protobuf's zigzag form.
    offset: u64,
    record: MessageRecord<'a>,
    /// The ciphertext, if the device is its sender and is sent only its [`Summary`].
    own: Option<&'a [u8]>,
}

impl<'a> Delivery<'a> {
    /// `None` if the encoded record must be sent as it is. An alias of 0 is none.
    #[inline]
    pub fn new(record: &'a [u8], alias: u16, to: Recipient) -> Option<Self> {
        let view = (alias != 0).then(|| MessageView::parse(record))??;
        let record = MessageRecord::of(&view)?;
        let offset = offset_from(to.ready_ms, record.stamp.time_ms);
        let own = (record.sender == to.device).then_some(view.ciphertext);
        Some(Self { alias, offset, record, own })
    }

    /// How many bytes [`Self::encode`] appends.
    pub fn frame_len(&self) -> usize {
        field_len(field_len(self.packed_len()))
    }

    /// Appends it to a RelayFrame.
    pub fn encode(&self, out: &mut Vec<u8>) {
        let (len, kind) = (self.packed_len(), self.own.map_or(PACKED_MESSAGE, |_| ECHO));
        put_field(1, field_len(len), out);
        put_field(kind, len, out);
        put_number(self.alias.into(), out);
        put_number(self.offset, out);
        out.extend_from_slice(&self.record.stamp.tag.to_be_bytes());
        match self.own {
            Some(ciphertext) => {
                self.numbers().into_iter().for_each(|number| put_number(number, out));
                Summary::of(ciphertext).encode(out);
            }
            None => self.record.pack(out),
        }
    }

    fn packed_len(&self) -> usize {
        let header = encoded_len_varint(self.alias.into()) + encoded_len_varint(self.offset) + 8;
        match self.own {
            Some(_) => {
                header
                    + self.numbers().map(encoded_len_varint).iter().sum::<usize>()
                    + Summary::BYTES
            }
            None => header + self.record.packed_len(),
        }
    }

    fn numbers(&self) -> [u64; 3] {
        [self.record.number, self.record.ciphertext.epoch, self.record.ciphertext.sequence]
    }
}

/// The alias that a notice begins with, if it is packed.
pub fn alias_of(notice: &notice::Kind) -> Option<u16> {
    let (notice::Kind::PackedMessage(packed) | notice::Kind::Echo(packed)) = notice else {
        return None;
    };
    take_number(&mut &packed[..])?.try_into().ok()
}

/// The device's end: the groups that it has followed since its last Hello. Aliases count them from 1.
#[derive(Debug, Clone, Default)]
pub struct Aliases(Vec<GroupId>);

impl Aliases {
    /// Packs a request that is about to be sent, and gives its Follows their aliases.
    pub fn pack(&mut self, mut request: Request) -> Request {
        match &mut request.kind {
            Some(request::Kind::Hello(hello)) => {
                self.0 = Vec::with_capacity(hello.cursors.len());
                hello.cursors.iter_mut().for_each(|it| it.alias = self.add(it.group).into());
            }
            Some(request::Kind::Follow(it)) => {
                it.alias = self.get(it.group).unwrap_or_else(|| self.add(it.group)).into();
            }
            _ => {}
        }
        request.packed()
    }

    /// A group's alias, if it has one.
    pub fn get(&self, group: GroupId) -> Option<u16> {
        self.0.iter().position(|it| *it == group).map(|index| index as u16 + 1)
    }

    /// A packed notice as its Record, and any other as it is. An echo's Record has a [`Summary`] in
    /// place of its ciphertext. `None` if it is malformed, or its alias was never given.
    pub fn unpack(&self, notice: notice::Kind, to: Recipient) -> Option<notice::Kind> {
        let (notice::Kind::PackedMessage(packed) | notice::Kind::Echo(packed)) = &notice else {
            return Some(notice);
        };
        let rest = &mut &packed[..];
        let group = *self.0.get(usize::try_from(take_number(rest)?).ok()?.checked_sub(1)?)?;
        let time_ms = time_at(to.ready_ms, take_number(rest)?);
        let time_tag = u64::from_be_bytes(take_array(rest)?);
        let (number, body) = if matches!(notice, notice::Kind::Echo(_)) {
            let (number, epoch, sequence) =
                (take_number(rest)?, take_number(rest)?, take_number(rest)?);
            let ciphertext =
                (rest.len() == Summary::BYTES).then(|| Bytes::copy_from_slice(rest))?;
            (number, MessageBody { sender: to.device, sequence, epoch, ciphertext })
        } else {
            let MessageRecord { number, sender, ciphertext, .. } =
                MessageRecord::unpack(group, Stamp::default(), rest)?;
            let (sequence, epoch) = (ciphertext.sequence, ciphertext.epoch);
            (number, MessageBody { sender, sequence, epoch, ciphertext: ciphertext.to_bytes() })
        };
        let body = Some(Body::Message(body));
        Some(notice::Kind::Record(Record { group, number, time_ms, time_tag, body }))
    }

    /// Returns 0 once they have all been given out.
    fn add(&mut self, group: GroupId) -> u16 {
        let alias = u16::try_from(self.0.len() + 1).unwrap_or(0);
        self.0.extend((alias != 0).then_some(group));
        alias
    }
}
