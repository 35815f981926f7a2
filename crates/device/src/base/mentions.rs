//! Settling whom a message mentions. Its sender does, as a reader may not know who the members were.
//!
//! That is done as it is queued, and again as it is first encrypted, since people may have joined.
//! Where the sender has not, the reader goes by the members that it knows when the message arrives.

use bytes::Bytes;
use hawser_protocol::text::Mentions;
use hawser_protocol::wire::{Message, Payload};

/// The payload with [`Payload::not_mentioned`] completed from a group's handles, if it needs that
/// and still fits in `limit` bytes. Any other comes back as it is.
pub fn disambiguate(bytes: Bytes, handles: impl Iterator<Item = String>, limit: usize) -> Bytes {
    let Some(payload) = Payload::parse(&bytes) else { return bytes };
    let mentions = Mentions::of(payload.words().unwrap_or_default());
    if mentions.is_empty() {
        return bytes;
    }
    let mut not_mentioned = mentions.outmatched(handles);
    not_mentioned.retain(|it| !payload.not_mentioned.contains(it));
    // Protobuf merges messages that are joined, so fields that this version does not know stay.
    let field = Payload { not_mentioned, ..Payload::default() }.encode_to_vec();
    let fits = bytes.len() + field.len() <= limit;
    if fits { [&bytes[..], &field].concat().into() } else { bytes }
}
