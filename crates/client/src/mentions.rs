//! Settling whom a message mentions. Its sender does, as a reader may not know who the members were.
//! Where the sender has not, the reader goes by the members that it knows when the message arrives.

use bytes::Bytes;
use hawser_protocol::text::Mentions;
use hawser_protocol::wire::{Message, Payload};

use crate::group::GroupView;

/// The payload with [`Payload::not_mentioned`] filled in, if it needs that and still fits in `limit`
/// bytes. Any other comes back as it is.
pub(crate) fn disambiguate(bytes: Bytes, group: Option<GroupView>, limit: usize) -> Bytes {
    let payload = Payload::parse(&bytes).filter(|it| it.not_mentioned.is_empty());
    let mentions = Mentions::of(payload.as_ref().and_then(Payload::words).unwrap_or_default());
    let Some(group) = group.filter(|_| !mentions.is_empty()) else { return bytes };
    let not_mentioned = mentions.outmatched(group.members().into_iter().map(|it| it.person));
    // Protobuf merges messages that are joined, so fields that this version does not know stay.
    let field = Payload { not_mentioned, ..Payload::default() }.encode_to_vec();
    if bytes.len() + field.len() > limit { bytes } else { [&bytes[..], &field].concat().into() }
}
