//! Records on their way to an edge of version 7 or later. Those of one item are one [`Series`].
//!
//! Each follows its length, as a varint. In a run, its group's id and its number go before that.

use bytes::Bytes;
use hawser_protocol::GroupId;
use hawser_protocol::fields::{take_delimited, take_number};
use hawser_protocol::packed::{Series, put_number, take_array};
use hawser_sequencer::{LoggedMessage, MessageRun};

use crate::link::Place;

#[derive(Default)]
struct Writer {
    series: Series,
    item: Vec<u8>,
}

impl Writer {
    fn put(&mut self, place: Place, record: &[u8], out: &mut Vec<u8>) {
        self.item.clear();
        self.series.pack(place, record, &mut self.item);
        put_number(self.item.len() as u64, out);
        out.extend_from_slice(&self.item);
    }
}

/// Writes the messages of many groups.
pub(super) fn put_run(messages: &[(GroupId, u64, &[u8])], out: &mut Vec<u8>) {
    let mut writer = Writer::default();
    for &(group, number, record) in messages {
        out.extend_from_slice(&group.to_bytes());
        put_number(number, out);
        writer.put((group, number), record, out);
    }
}

/// Undoes [`put_run`].
pub(super) fn read_run(mut packed: &[u8]) -> Option<MessageRun> {
    let (mut series, mut messages) = (Series::default(), Vec::new());
    let (mut records, rest) = (Vec::with_capacity(packed.len() * 3 / 2), &mut packed);
    while !rest.is_empty() {
        let (group, number) = (GroupId::from_bytes(take_array(rest)?), take_number(rest)?);
        let start = records.len() as u32;
        series.unpack((group, number), take_delimited(rest)?)?.encode(&mut records);
        messages.push(LoggedMessage::undated(group, number, start..records.len() as u32));
    }
    Some(MessageRun { records: records.into(), messages })
}

/// Writes one group's records from this place on.
pub(super) fn put_page((group, from): Place, records: &[Bytes], out: &mut Vec<u8>) {
    let mut writer = Writer::default();
    (from..=u64::MAX).zip(records).for_each(|(at, record)| writer.put((group, at), record, out));
}

/// Undoes [`put_page`].
pub(super) fn read_page((group, from): Place, mut packed: &[u8]) -> Option<Vec<Bytes>> {
    let (mut series, mut numbers, mut records) = (Series::default(), from..=u64::MAX, Vec::new());
    while !packed.is_empty() {
        let record = series.unpack((group, numbers.next()?), take_delimited(&mut packed)?)?;
        records.push(record.to_bytes());
    }
    Some(records)
}
