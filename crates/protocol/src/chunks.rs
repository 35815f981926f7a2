//! Trees and large commits, which have a flow control of their own so that they hold up no message.
//!
//! One goes whole if the device's chunk credit covers it, and otherwise in [`Chunk`](crate::wire::Chunk)s.

use bytes::Bytes;

use crate::Denial;
use crate::fields::decode_record;
use crate::wire::{Entry, Message, Range, Record, chunk::Rest, notice::Kind, record::Body};

/// How many downloads a connection may have at once.
pub const SLOTS: usize = 8;
const SMALL_BYTES: usize = 4 << 10;

/// Whether something of this size needs chunk credit, on a connection whose Hello gave so much.
pub fn needs_credit(bytes: usize, first_credit: u32) -> bool {
    first_credit > 0 && bytes > SMALL_BYTES.min(first_credit as usize)
}

/// The size of the part of a notice that may go in chunks: an Entry's tree, or a record that is no
/// message and is alone in its notice.
pub fn divisible_bytes(notice: &Kind) -> usize {
    let record: &Record = match notice {
        Kind::Entry(entry) => return entry.tree.len(),
        Kind::Record(record) => record,
        Kind::Range(range) if range.records.len() == 1 => &range.records[0],
        _ => return 0,
    };
    if matches!(record.body, Some(Body::Message(_))) { 0 } else { record.encoded_len() }
}

/// The bytes of a notice that are not charged against a device's credit. It paces chunks and slices
/// of files by other means, and they must not use up what its messages need.
pub fn uncharged_bytes(notice: &Kind) -> usize {
    match notice {
        Kind::Chunk(chunk) => chunk.bytes.len(),
        Kind::Slice(slice) => slice.bytes.len(),
        _ => 0,
    }
}

/// Splits an Entry or a Range into that part and the rest. Any other notice is given back.
pub fn split(notice: Kind) -> Result<(Bytes, Rest), Box<Kind>> {
    match notice {
        Kind::Entry(mut entry) => Ok((std::mem::take(&mut entry.tree), Rest::Entry(entry.into()))),
        Kind::Range(mut range) if range.records.len() == 1 => {
            Ok((range.records.remove(0).encode_to_vec().into(), Rest::Range(range.into())))
        }
        other => Err(other.into()),
    }
}

/// The notice that a finished download makes.
pub fn join(bytes: Bytes, rest: Option<Rest>) -> Result<Kind, Denial> {
    Ok(match rest {
        Some(Rest::Entry(entry)) => Kind::Entry(Entry { tree: bytes, ..*entry }),
        Some(Rest::Range(range)) => {
            Kind::Range(Range { records: vec![decode_record(bytes)?], ..*range })
        }
        None => Kind::Record(decode_record(bytes)?),
    })
}
