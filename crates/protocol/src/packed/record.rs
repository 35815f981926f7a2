//! A message's Record, taken apart and put together again.

use prost::encoding::{encoded_len_varint, fixed64, message, uint64};

use super::{Ciphertext, field_len, put_field, put_number, take_array};
use crate::fields::take_number;
use crate::post::mark;
use crate::wire::Stamp;
use crate::{DeviceId, GroupId, MessageView};

/// The Record of a message in the usual form, which agrees with all that its ciphertext says.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct MessageRecord<'a> {
    pub(super) number: u64,
    /// Its time, and the tag of that.
    pub stamp: Stamp,
    /// Who posted it.
    pub sender: DeviceId,
    pub(super) ciphertext: Ciphertext<'a>,
}

impl<'a> MessageRecord<'a> {
    /// Reads an encoded Record, if it is of this kind.
    pub fn parse(record: &'a [u8]) -> Option<Self> {
        Self::of(&MessageView::parse(record)?)
    }

    #[inline]
    pub(super) fn of(view: &MessageView<'a>) -> Option<Self> {
        let MessageView { group, number, stamp, sender, sequence, epoch, .. } = *view;
        let ciphertext = Ciphertext::parse(view.ciphertext)?;
        let said = (ciphertext.group, ciphertext.epoch, ciphertext.sequence, ciphertext.mark);
        let record = Self { number, stamp, sender, ciphertext };
        (said == (group, epoch, sequence, mark(sender))).then_some(record)
    }

    /// The group whose log it is in.
    pub fn group(&self) -> GroupId {
        self.ciphertext.group
    }

    /// How many bytes [`Self::encode`] appends.
    #[inline]
    pub fn encoded_len(&self) -> usize {
        let numbers = numbers_len([self.number, self.stamp.time_ms]);
        let tag = if self.stamp.tag == 0 { 0 } else { fixed64::encoded_len(8, &self.stamp.tag) };
        message::encoded_len(1, &self.group()) + numbers + field_len(self.body_len()) + tag
    }

    /// Appends the encoded Record. Relays derive history so, and no release may change these bytes.
    #[inline]
    pub fn encode(&self, out: &mut Vec<u8>) {
        message::encode(1, &self.group(), out);
        put_numbers([self.number, self.stamp.time_ms], out);
        put_field(4, self.body_len(), out);
        message::encode(1, &self.sender, out);
        put_numbers([self.ciphertext.sequence, self.ciphertext.epoch], out);
        put_field(4, self.ciphertext.encoded_len(), out);
        self.ciphertext.encode(out);
        if self.stamp.tag != 0 {
            fixed64::encode(8, &self.stamp.tag, out);
        }
    }

    #[inline]
    fn body_len(&self) -> usize {
        let numbers = numbers_len([self.ciphertext.sequence, self.ciphertext.epoch]);
        message::encoded_len(1, &self.sender) + numbers + field_len(self.ciphertext.encoded_len())
    }

    /// How many bytes [`Self::pack`] appends.
    pub fn packed_len(&self) -> usize {
        encoded_len_varint(self.number) + size_of::<DeviceId>() + self.ciphertext.packed_len()
    }

    /// Appends all but the group and the stamp. The reader must be told where that ends.
    #[inline]
    pub fn pack(&self, out: &mut Vec<u8>) {
        put_number(self.number, out);
        out.extend_from_slice(&self.sender.to_bytes());
        self.ciphertext.pack(out);
    }

    /// Undoes [`Self::pack`].
    #[inline]
    pub fn unpack(group: GroupId, stamp: Stamp, mut packed: &'a [u8]) -> Option<Self> {
        let rest = &mut packed;
        let (number, sender) = (take_number(rest)?, DeviceId::from_bytes(take_array(rest)?));
        let ciphertext = Ciphertext::unpack(group, mark(sender), packed)?;
        Some(Self { number, stamp, sender, ciphertext })
    }
}

/// Writes fields 2 and 3, which are numbers in a Record and in its body. Protobuf leaves out a zero.
#[inline]
fn put_numbers(numbers: [u64; 2], out: &mut Vec<u8>) {
    for (field, number) in (2..).zip(numbers).filter(|(_, number)| *number != 0) {
        uint64::encode(field, &number, out);
    }
}

#[inline]
fn numbers_len(numbers: [u64; 2]) -> usize {
    numbers.iter().filter(|it| **it != 0).map(|it| 1 + encoded_len_varint(*it)).sum()
}
