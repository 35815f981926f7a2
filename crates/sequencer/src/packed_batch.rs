//! A batch of entries as it is replicated: without the bytes that every replica can work out.
//!
//! Each item is a varint, which holds its length above four flags, and then so many bytes. With no
//! flag they are an entry as it is. A [`MESSAGE`] has, in order:
//!
//! - if it is [`STAMPED`], its time less the last such message's as a varint, and that time's tag;
//! - if it [`ALERTS`], the six bytes of its [`Alert::sender`] that its device's id does not end with;
//! - its group's id, and then the [packed record](MessageRecord::pack).
//!
//! Unpacking needs no state, and gives back the entries byte for byte.

use std::ops::Range;

use hawser_protocol::GroupId;
use hawser_protocol::fields::take_number;
use hawser_protocol::packed::{MessageRecord, put_number, take_array};
use hawser_protocol::wire::Stamp;

use crate::entry::Alert;
use crate::format;
use crate::message_entry::{ALERTING_MESSAGE, MessageEntry, RECORD};

const MESSAGE: u64 = 1;
/// Without this, its stamp is that of the message before it.
const STAMPED: u64 = 2;
/// The entry's `delayed_ms` is its time. Without this it has none.
const DELAYED: u64 = 4;
const ALERTS: u64 = 8;
const FLAG_BITS: u32 = 4;

/// The entries that a leader has made for one shard since its last append.
#[derive(Debug, Default)]
pub struct PackedBatch {
    bytes: Vec<u8>,
    stamp: Stamp,
}

impl PackedBatch {
    /// An empty batch, whose bytes will follow this one.
    pub fn after(first: u8) -> Self {
        Self { bytes: vec![first], stamp: Stamp::default() }
    }

    /// Its size so far.
    pub fn size_bytes(&self) -> usize {
        self.bytes.len()
    }

    /// Adds an entry from [`Output::Propose`](crate::Output::Propose).
    pub fn push(&mut self, entry: &[u8]) {
        if self.push_message(entry).is_none() {
            put_number((entry.len() as u64) << FLAG_BITS, &mut self.bytes);
            self.bytes.extend_from_slice(entry);
        }
    }

    /// Ends it.
    pub fn into_bytes(self) -> Vec<u8> {
        self.bytes
    }

    /// Changes nothing unless the entry is a message that can be packed.
    fn push_message(&mut self, entry: &[u8]) -> Option<()> {
        let MessageEntry { time_ms, delayed_ms, record, alert, .. } = MessageEntry::parse(entry)?;
        let record = MessageRecord::parse(record)?;
        let is_usual =
            |it: &Alert| it.mentions.is_empty() && it.sender as u16 == record.sender.low as u16;
        if entry[0] != format::V15
            || time_ms != record.stamp.time_ms
            || delayed_ms.is_some_and(|it| it != time_ms)
            || !alert.as_ref().is_none_or(is_usual)
        {
            return None;
        }
        let (mut flags, mut head) = (MESSAGE, Vec::with_capacity(40));
        flags |= delayed_ms.map_or(0, |_| DELAYED);
        if record.stamp != self.stamp {
            flags |= STAMPED;
            put_number(time_ms.wrapping_sub(self.stamp.time_ms), &mut head);
            head.extend_from_slice(&record.stamp.tag.to_be_bytes());
            self.stamp = record.stamp;
        }
        if let Some(alert) = alert {
            flags |= ALERTS;
            head.extend_from_slice(&alert.sender.to_be_bytes()[..6]);
        }
        head.extend_from_slice(&record.group().to_bytes());
        let len = head.len() + record.packed_len();
        put_number((len as u64) << FLAG_BITS | flags, &mut self.bytes);
        self.bytes.extend_from_slice(&head);
        record.pack(&mut self.bytes);
        Some(())
    }
}

/// A buffer for one batch's entries at a time. It is used again, so that it stays in the cache.
#[derive(Debug, Default)]
pub struct UnpackedBatch(Vec<u8>);

enum Item<'a> {
    Whole(&'a [u8]),
    /// Where it is in the buffer.
    Message(Range<usize>),
}

impl UnpackedBatch {
    /// The entries of a [`PackedBatch`], if they are all whole.
    pub fn unpack<'a>(&'a mut self, mut batch: &'a [u8]) -> Option<Vec<&'a [u8]>> {
        self.0.clear();
        let (mut items, mut stamp) = (Vec::with_capacity(128), Stamp::default());
        while !batch.is_empty() {
            let flags = take_number(&mut batch)?;
            let bytes = batch.split_off(..usize::try_from(flags >> FLAG_BITS).ok()?)?;
            items.push(match flags & MESSAGE {
                0 => Item::Whole(bytes),
                _ => Item::Message(self.unpack_message(flags, bytes, &mut stamp)?),
            });
        }
        let entry = |item| match item {
            Item::Whole(bytes) => bytes,
            Item::Message(range) => &self.0[range],
        };
        Some(items.into_iter().map(entry).collect())
    }

    /// Writes a [`LogEntry`](crate::entry::LogEntry) as postcard would, with no value in between.
    fn unpack_message(
        &mut self,
        flags: u64,
        mut packed: &[u8],
        stamp: &mut Stamp,
    ) -> Option<Range<usize>> {
        let (rest, out) = (&mut packed, &mut self.0);
        if flags & STAMPED != 0 {
            let time_ms = stamp.time_ms.wrapping_add(take_number(rest)?);
            *stamp = Stamp { time_ms, tag: u64::from_be_bytes(take_array(rest)?) };
        }
        let account = if flags & ALERTS != 0 { Some(take_array::<6>(rest)?) } else { None };
        let group = GroupId::from_bytes(take_array(rest)?);
        let record = MessageRecord::unpack(group, *stamp, packed)?;

        let start = out.len();
        out.push(format::V15);
        put_number(stamp.time_ms, out);
        out.push((flags & DELAYED != 0).into());
        if flags & DELAYED != 0 {
            put_number(stamp.time_ms, out);
        }
        out.push(account.map_or(RECORD, |_| ALERTING_MESSAGE));
        put_number(record.encoded_len() as u64, out);
        record.encode(out);
        if let Some(account) = account {
            let mut sender = record.sender.low.to_be_bytes();
            sender[..6].copy_from_slice(&account);
            put_number(u64::from_be_bytes(sender), out);
        }
        // It has no mentions, or no transition.
        out.push(0);
        Some(start..out.len())
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use hawser_mls::{ContentType, Epoch, PrivateMessage};
    use hawser_protocol::wire::{Message, MessageBody, Record, record::Body};
    use hawser_protocol::{DeviceId, tagged_data};

    use super::*;
    use crate::entry::{Action, LogEntry};

    const SENDER: DeviceId = DeviceId { high: 0x0102_0304_0506_0708, low: 0x1234_abcd };
    const ACCOUNT: u64 = 0xf1f2_f3f4_f5f6_abcd;
    const NOW_MS: u64 = 1 << 40;

    fn entry(dated_ms: u64, time_ms: u64, delayed_ms: Option<u64>, alert: Option<Alert>) -> Bytes {
        let group = GroupId::from_bytes([3; 16]);
        let message = PrivateMessage {
            group_id: &group.to_bytes(),
            epoch: Epoch(4),
            content_type: ContentType::Application,
            authenticated_data: &tagged_data(9, 77, SENDER),
            encrypted_sender_data: &[5; 28],
            ciphertext: &[6; 224],
        };
        let ciphertext = message.to_bytes().into();
        let body = Body::Message(MessageBody { sender: SENDER, sequence: 9, epoch: 4, ciphertext });
        let record =
            Record { group, number: 300, time_ms: dated_ms, time_tag: !dated_ms, body: Some(body) };
        let action = match (alert, record.encode_to_vec().into()) {
            (Some(alert), record) => Action::AlertingMessage(record, alert),
            (None, record) => Action::Record(record, None),
        };
        format::encode(&LogEntry { time_ms, delayed_ms, action })
    }

    fn pack(entries: &[Bytes]) -> Vec<u8> {
        let mut batch = PackedBatch::default();
        entries.iter().for_each(|entry| batch.push(entry));
        batch.into_bytes()
    }

    #[test]
    fn usual_and_unusual_entries_come_back_exactly() {
        let mut entries = vec![Bytes::new(), "no entry at all".into()];
        let times = [NOW_MS, NOW_MS, NOW_MS + 1, 0];
        for (dated_ms, time_ms) in times.into_iter().flat_map(|a| times.map(|b| (a, b))) {
            for delayed_ms in [None, Some(time_ms), Some(5)] {
                for alert in [None, Some((ACCOUNT, 0)), Some((ACCOUNT, 1)), Some((0, 0))] {
                    let alert =
                        alert.map(|(sender, n)| Alert { sender, mentions: vec![SENDER; n] });
                    entries.push(entry(dated_ms, time_ms, delayed_ms, alert));
                }
            }
        }
        let (packed, mut buffer) = (pack(&entries), UnpackedBatch::default());
        assert_eq!(buffer.unpack(&packed).unwrap(), entries);
        assert_eq!(buffer.unpack(&packed[..packed.len() - 1]), None);
    }

    /// Logs hold these bytes, so they must mean the same in every release.
    #[test]
    fn a_message_is_stored_in_this_form() {
        let alert = Alert { sender: ACCOUNT, mentions: Vec::new() };
        let entry = entry(NOW_MS, NOW_MS, Some(NOW_MS), Some(alert));
        let (stamp, rest) = (
            [&[0x80, 0x80, 0x80, 0x80, 0x80, 0x20][..], &(!NOW_MS).to_be_bytes()].concat(),
            [
                &[0xf1, 0xf2, 0xf3, 0xf4, 0xf5, 0xf6][..],
                &[3; 16],
                &[0xac, 2],
                &SENDER.to_bytes(),
                &[4, 9, 0, 0, 0, 0, 0, 0, 0, 77],
                &[5; 28],
                &[6; 224],
            ]
            .concat(),
        );
        let expected = [&[0xcf, 0x27][..], &stamp, &rest, &[0xed, 0x25], &rest].concat();
        assert_eq!(pack(&[entry.clone(), entry]), expected);
    }
}
