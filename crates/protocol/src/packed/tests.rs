//! Whatever is packed must unpack to the same bytes.

use hawser_mls::{ContentType, Epoch, PrivateMessage};

use super::*;
use crate::wire::notice::Kind;
use crate::wire::record::Body;
use crate::wire::{Follow, Message, MessageBody, Post, Record, RelayFrame, Request};
use crate::{DeviceId, GroupId, tagged_data};

const GROUP: GroupId = GroupId::from_bytes([3; 16]);
const SENDER: DeviceId = DeviceId { high: 0x0102_0304_0506_0708, low: 9 };
const READER: Recipient = Recipient { device: DeviceId { high: 1, low: 1 }, ready_ms: 1 << 40 };

fn body(number: u64, content_len: usize) -> MessageBody {
    let message = PrivateMessage {
        group_id: &GROUP.to_bytes(),
        epoch: Epoch(number / 2),
        content_type: ContentType::Application,
        authenticated_data: &tagged_data(number, 77, SENDER),
        encrypted_sender_data: &[5; 28],
        ciphertext: &vec![6; content_len],
    };
    let ciphertext = message.to_bytes().into();
    MessageBody { sender: SENDER, sequence: number, epoch: number / 2, ciphertext }
}

fn record(number: u64, time_ms: u64, content_len: usize) -> Record {
    let body = Some(Body::Message(body(number, content_len)));
    Record { group: GROUP, number, time_ms, time_tag: number, body }
}

fn aliases() -> Aliases {
    let mut aliases = Aliases::default();
    aliases.pack(Follow { group: GROUP, ..Follow::default() }.into());
    aliases
}

/// The notice that a record is packed into, and its size in a frame.
fn packed(record: &[u8], to: Recipient) -> Option<(Kind, usize)> {
    let (delivery, mut frame) = (Delivery::new(record, 1, to)?, Vec::new());
    delivery.encode(&mut frame);
    assert_eq!(delivery.frame_len(), frame.len());
    Some((RelayFrame::decode(&frame[..]).unwrap().notices.remove(0).kind.unwrap(), frame.len()))
}

#[test]
fn records_and_posts_of_every_size_come_back_exactly() {
    for number in [0, 1, 127, 128, 1 << 40, u64::MAX >> 1] {
        for content_len in [17, 63, 64, 224, 16_383, 16_384, 70_000] {
            let record = record(number, number, content_len);
            let (encoded, mut short, mut again) = (record.encode_to_vec(), Vec::new(), Vec::new());
            let parsed = MessageRecord::parse(&encoded).unwrap();
            parsed.pack(&mut short);
            assert_eq!(parsed.packed_len(), short.len());
            MessageRecord::unpack(GROUP, parsed.stamp, &short).unwrap().encode(&mut again);
            assert_eq!(again, encoded);

            let (notice, _) = packed(&encoded, READER).unwrap();
            assert_eq!(aliases().unpack(notice, READER), Some(Kind::Record(record)));

            let (ciphertext, alert) = (body(number, content_len).ciphertext, number == 1);
            let post = Request::from(Post { group: GROUP, ciphertext, alert, mentions: vec![] });
            assert!(post.clone().packed().encoded_len() < post.encoded_len());
            assert_eq!(post.clone().packed().unpacked(), Some(post));
        }
    }
}

#[test]
fn a_record_with_any_bit_changed_is_not_packed_or_keeps_that_change() {
    let encoded = record(5, 1 << 40, 96).encode_to_vec();
    for bit in 0..8 * encoded.len() {
        let mut changed = encoded.clone();
        changed[bit / 8] ^= 1 << (bit % 8);
        if let Some((notice, _)) = packed(&changed, READER) {
            let expected = Kind::Record(Record::decode(&changed[..]).unwrap());
            assert_eq!(aliases().unpack(notice, READER), Some(expected), "bit {bit}");
        }
    }
}

#[test]
fn a_mean_message_takes_under_300_bytes_and_its_sender_gets_only_a_summary() {
    let encoded = record(100, READER.ready_ms + 600_000, 224).encode_to_vec();
    let sender = Recipient { device: SENDER, ..READER };
    let (echo, echo_bytes) = packed(&encoded, sender).unwrap();
    assert_eq!((packed(&encoded, READER).unwrap().1, echo_bytes), (297, 35));

    let Some(Kind::Record(Record { body: Some(Body::Message(echoed)), .. })) =
        aliases().unpack(echo, sender)
    else {
        panic!("an echo is a message's record");
    };
    let sent = body(100, 224);
    assert_eq!(Summary::of(&echoed.ciphertext), Summary::of(&sent.ciphertext));
    assert_ne!(Summary::of(&echoed.ciphertext), Summary::of(&body(100, 256).ciphertext));
    assert_eq!(MessageBody { ciphertext: sent.ciphertext.clone(), ..echoed }, sent);
}

#[test]
fn a_notice_that_is_cut_short_or_has_no_known_alias_is_refused() {
    let (notice, _) = packed(&record(5, 1 << 40, 17).encode_to_vec(), READER).unwrap();
    assert_eq!(Aliases::default().unpack(notice.clone(), READER), None);
    let Kind::PackedMessage(bytes) = notice else { panic!("it is another's message") };
    for len in 0..bytes.len() - 17 {
        assert_eq!(aliases().unpack(Kind::PackedMessage(bytes.slice(..len)), READER), None);
    }
}

#[test]
fn a_series_gives_back_its_records_and_leaves_alone_those_that_it_cannot_pack() {
    let other = Record { body: Some(Body::Departure(<_>::default())), ..record(3, 70, 0) };
    let again = Record { number: 2, ..record(1, 70, 96) };
    let records = [record(0, 0, 17), record(1, 70, 96), again, other, record(4, 5, 70_000)];
    let mut records = Vec::from_iter(records.iter().map(Message::encode_to_vec));
    // One that is not of its place, and one of which only the number is told.
    records.extend([record(9, 5, 96).encode_to_vec(), Vec::new()]);
    let (mut writer, mut reader) = (Series::near(70), Series::near(70));
    let saved = (0..).zip(&records).map(|(number, record)| {
        let mut item = Vec::new();
        writer.pack((GROUP, number), record, &mut item);
        assert_eq!(reader.unpack((GROUP, number), &item).unwrap().to_bytes(), record);
        item.len() < record.len()
    });
    assert_eq!(Vec::from_iter(saved), [true, true, true, false, true, false, false]);
}

#[test]
fn a_series_keeps_any_changed_bit_and_refuses_an_item_that_is_cut_short() {
    let through = |record: &[u8]| {
        let mut item = Vec::new();
        Series::default().pack((GROUP, 5), record, &mut item);
        item
    };
    let encoded = record(5, 1 << 40, 96).encode_to_vec();
    for bit in 0..8 * encoded.len() {
        let mut changed = encoded.clone();
        changed[bit / 8] ^= 1 << (bit % 8);
        let item = through(&changed);
        let unpacked = Series::default().unpack((GROUP, 5), &item).unwrap().to_bytes();
        // A varint that is longer than it need be comes back short. No leader writes one.
        assert_eq!(Record::decode(unpacked), Record::decode(&changed[..]), "bit {bit}");
    }
    let item = through(&encoded);
    for len in 1..item.len() - 96 {
        assert_eq!(Series::default().unpack((GROUP, 5), &item[..len]), None);
    }
}

/// History holds these bytes, so they must mean the same in every release.
#[test]
fn a_series_has_this_form() {
    let (mut series, mut items) = (Series::near(1 << 40), Vec::new());
    let first = record(6, (1 << 40) - 2, 224);
    series.pack((GROUP, 6), &first.encode_to_vec(), &mut items);
    series.pack((GROUP, 7), &Record { number: 7, ..first }.encode_to_vec(), &mut items);
    let core = [&[3, 6][..], &77_u64.to_be_bytes(), &[5; 28], &[6; 224]].concat();
    let expected = [&[3, 3][..], &6_u64.to_be_bytes(), &SENDER.to_bytes(), &core, &[0], &core];
    assert_eq!(items, expected.concat());
}
