//! The messages of `proto/hawser/v1`.
//!
//! Every kind of request converts into a [`Request`], and every kind of notice into a [`Notice`].

use bytes::BufMut;
pub use prost::{DecodeError, Message};

pub use generated::*;

#[expect(missing_docs, reason = "the schema explains the fields that need it")]
mod generated {
    include!(concat!(env!("OUT_DIR"), "/hawser.v1.rs"));
}

macro_rules! envelope {
    ($envelope:ident, $module:ident: $($variant:ident($payload:ident)),+) => {$(
        impl From<$payload> for $envelope {
            fn from(payload: $payload) -> Self {
                Self { kind: Some($module::Kind::$variant(payload)) }
            }
        }
    )+};
}

envelope!(Request, request: Post(Post), Hello(Hello), Ping(Ping), Credit(Credit), Follow(Follow), Hold(Hold),
    Enter(Enter), Create(Create), Ask(Ask), Propose(Propose), Commit(Commit), Stock(Stock),
    Claim(Claim), Lookup(Lookup), Amend(Amendment), Register(Grant), Upload(Upload), Fetch(Fetch),
    DatedPost(DatedPost), Unfollow(Unfollow), Offers(Offers), BlockList(BlockList), ReadRange(ReadRange),
    PushReport(PushReport), Sleep(Sleep), ChunkCredit(ChunkCredit), Resume(Resume),
    PostGapNote(PostGapNote), ReadGapAnswer(ReadGapAnswer), OfferSeats(OfferSeats), LastKnown(LastKnown));

envelope!(Notice, notice: Record(Record), Challenge(Challenge), Ready(Ready), Pong(Pong), Hold(Hold),
    Head(Head), Gap(Gap), GapAnswer(GapAnswer), Seat(Seat), SeatList(SeatList), Offered(Offered), Entry(Entry), Collect(Collect), TreeWanted(TreeWanted), Turn(Turn), Shelf(Shelf),
    Claimed(Claimed), Found(Found), Attestation(Attestation), Revoked(Revoked), BlockList(BlockList), Retry(Retry), Refusal(Refusal),
    Relays(Relays), Stalled(Stalled), Resumed(Resumed), Queued(Queued), Receipt(Receipt), Slice(Slice),
    Seated(Seated), Awaited(Awaited), Frozen(Frozen),
    Referral(Referral), Busy(Busy), Retention(Retention), DeviceList(DeviceList), Range(Range),
    PushSaved(PushSaved), Chunk(Chunk), Recovery(Recovery));

impl Request {
    /// The cursors from which it asks for records.
    pub fn follows_mut(&mut self) -> &mut [Follow] {
        match &mut self.kind {
            Some(request::Kind::Hello(hello)) => &mut hello.cursors,
            Some(request::Kind::Follow(follow)) => std::slice::from_mut(follow),
            _ => &mut [],
        }
    }
}

/// Writes what must precede an encoded [`Record`] of this length to make it a [`RelayFrame`].
///
/// Frames joined end to end are a frame too, so a record is encoded once for all its readers.
pub fn put_record_prefix(record_len: usize, out: &mut impl BufMut) {
    use prost::encoding::{WireType, encode_key, encode_varint, encoded_len_varint};
    let notice_len = 1 + encoded_len_varint(record_len as u64) + record_len;
    for len in [notice_len, record_len] {
        encode_key(1, WireType::LengthDelimited, out);
        encode_varint(len as u64, out);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn prefixed_records_join_into_a_frame() {
        let records = [0, 100, 70_000].map(|len| Record {
            body: Some(record::Body::Message(MessageBody {
                ciphertext: vec![7; len].into(),
                ..Default::default()
            })),
            ..Default::default()
        });
        let mut frame = Vec::new();
        for record in &records {
            put_record_prefix(record.encoded_len(), &mut frame);
            record.encode(&mut frame).unwrap();
        }
        let expected = RelayFrame { notices: records.map(Notice::from).into() };
        assert_eq!(frame, expected.encode_to_vec());
    }
}
