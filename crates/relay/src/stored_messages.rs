//! Messages as segments hold them from version 7 on: [packed](Series), each by itself.
//!
//! The archive knows a record's group, number and time already. A packed message shows in its first
//! byte that it is one, so a stream may mix them with the Records that earlier versions stored.
//! Neither packing nor unpacking is done on the node's thread, which reads only what is not sealed yet.

use bytes::Bytes;
use hawser_archive::{Page, Stream};
use hawser_protocol::GroupId;
use hawser_protocol::packed::{Series, Unpacked};

/// The [`Packer`](hawser_archive::Packer) for a group's log. A restart packs again, and the archive
/// compares the result with what it stored, so no release may change these bytes.
pub(crate) fn pack(stream: Stream, number: u64, time_ms: u64, record: &[u8], out: &mut Vec<u8>) {
    Series::near(time_ms).pack((GroupId::from_bytes(stream.id), number), record, out);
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

#[cfg(test)]
mod tests {
    use hawser_archive::Record;
    use hawser_protocol::packed::MessageRecord;
    use hawser_protocol::wire::Stamp;

    use super::*;

    const GROUP: GroupId = GroupId::from_bytes([3; 16]);
    const NOW_MS: u64 = 1 << 40;

    /// Segments hold these bytes, so they must mean the same in every release.
    #[test]
    fn a_message_is_stored_in_this_form_and_is_read_among_whole_records() {
        let (sender, core) = ([8; 16], [&[4, 9][..], &[7; 8], &[5; 28], &[6; 224]].concat());
        let (stamp, mut whole) = (Stamp { time_ms: NOW_MS, tag: 11 }, Vec::new());
        let logged = [&[2][..], &sender, &core].concat();
        MessageRecord::unpack(GROUP, stamp, &logged).unwrap().encode(&mut whole);
        let (stream, mut stored) = (Stream { kind: 0, id: GROUP.to_bytes() }, Vec::new());
        pack(stream, 2, NOW_MS + 1, &whole, &mut stored);
        let (whole, stored) = (Bytes::from(whole), Bytes::from(stored));
        assert_eq!(stored, [&[3, 1][..], &11_u64.to_be_bytes(), &sender, &core].concat());

        let item =
            |number, data: &Bytes| Record { number, time_ms: NOW_MS + 1, data: data.clone() };
        let page = |records, more| Page { expired_through: None, records, more };
        let items = vec![item(1, &whole), item(2, &stored), item(3, &stored.slice(..30))];
        let read = vec![item(1, &whole), item(2, &whole)];
        assert_eq!(unpack(GROUP, page(items, false)), page(read, true));
    }
}
