//! Messages without the bytes that their reader can work out.
//!
//! A Record names its group and epoch twice and its sender's number twice, inside three layers of
//! framing. The packed forms have each once, and unpack to exactly the bytes that MLS made. A message
//! that is not in [the usual form](Ciphertext) is never packed.

mod ciphertext;
mod connection;
mod record;
mod series;
#[cfg(test)]
mod tests;

use prost::encoding::{WireType, encode_key, encoded_len_varint};

pub use ciphertext::{Ciphertext, Summary};
pub use connection::{Aliases, Delivery, Recipient, alias_of};
pub use prost::encoding::encode_varint as put_number;
pub use record::MessageRecord;
pub use series::{Series, Unpacked};

/// Takes so many bytes.
pub fn take_array<const N: usize>(bytes: &mut &[u8]) -> Option<[u8; N]> {
    bytes.split_off(..N)?.try_into().ok()
}

/// One time less another, in protobuf's zigzag form.
#[inline]
fn offset_from(base_ms: u64, time_ms: u64) -> u64 {
    let later_ms = time_ms.wrapping_sub(base_ms).cast_signed();
    (later_ms << 1 ^ later_ms >> 63).cast_unsigned()
}

/// Undoes [`offset_from`].
#[inline]
fn time_at(base_ms: u64, offset: u64) -> u64 {
    base_ms.wrapping_add(offset >> 1 ^ (offset & 1).wrapping_neg())
}

/// The size of a field of so many bytes, with its key and its length.
#[inline]
fn field_len(len: usize) -> usize {
    1 + encoded_len_varint(len as u64) + len
}

/// Writes the key and the length of such a field.
#[inline]
fn put_field(field: u32, len: usize, out: &mut Vec<u8>) {
    encode_key(field, WireType::LengthDelimited, out);
    put_number(len as u64, out);
}
