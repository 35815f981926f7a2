//! Messages as history holds them from version 7 on: [packed](Series), each by itself.
//!
//! The archive knows a record's group, number and time already. A packed message shows in its first
//! byte that it is one, so a stream may mix them with the Records that earlier versions stored.

use bytes::Bytes;
use hawser_archive::{NewRecord, Page};
use hawser_protocol::GroupId;
use hawser_protocol::packed::{Series, Unpacked};
use hawser_sequencer::MessageRun;

/// Packs a run into a buffer of its own, and points its `records` there. A restart does this again,
/// and the archive compares the result with what it stored, so no release may change these bytes.
pub(crate) fn pack(run: &MessageRun, records: &mut [NewRecord]) -> Bytes {
    let mut packed = Vec::with_capacity(run.records.len());
    for (message, record) in run.messages.iter().zip(records) {
        let (place, start) = ((message.group, message.number), packed.len());
        Series::near(record.time_ms).pack(place, &run.records[message.range()], &mut packed);
        record.range = start..packed.len();
    }
    packed.into_boxed_slice().into()
}

/// Gives a page of a group's log as encoded Records. It ends before any that cannot be read.
pub(crate) fn unpack(group: GroupId, mut page: Page) -> Page {
    let (mut encoded, mut ranges) = (Vec::new(), Vec::with_capacity(page.records.len()));
    for (at, record) in page.records.iter().enumerate() {
        match Series::near(record.time_ms).unpack((group, record.number), &record.data) {
            Some(Unpacked::Whole(_)) => {}
            Some(Unpacked::Message(message)) => {
                let start = encoded.len();
                message.encode(&mut encoded);
                ranges.push((at, start..encoded.len()));
            }
            None => {
                tracing::error!(%group, record.number, "a stored message is cut short");
                page.records.truncate(at);
                page.more = true;
                break;
            }
        }
    }
    let encoded = Bytes::from(encoded);
    ranges.into_iter().for_each(|(at, range)| page.records[at].data = encoded.slice(range));
    page
}
