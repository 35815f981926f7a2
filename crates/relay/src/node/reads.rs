//! Answering what gateways, devices and the sequencer ask about the past.

use std::ops::RangeInclusive;
use std::time::Duration;

use bytes::Bytes;
use hawser_archive::{Read, ShardId, Unavailable};
use hawser_protocol::wire::{Follow, Notice, ReadRange, Reason, Request};
use hawser_protocol::{AccountId, GroupId};
use hawser_sequencer::{Origin, RangeRead, Span, StampVerdict, Stream};

use super::Node;
use crate::link::{Access, Caller, Content, Page, Position, Update, has_entered};
use crate::overload::Overload;

/// The size of a page for a gateway, and for the sequencer when it replays commits.
const PAGE_BYTES: usize = 128 << 10;
const REPLAY_BYTES: usize = 1 << 20;
/// How long a device is told to wait when there is no room for its ranged read.
const RANGE_RETRY: Duration = Duration::from_millis(250);

/// Who is waiting for a read.
pub(super) enum Reader {
    Gateway { gateway: u8, group: GroupId, from: u64 },
    Device { origin: Origin, person: AccountId, request: ReadRange },
    Sequencer(hawser_sequencer::Ticket),
}

impl Node {
    pub(super) fn locate(&mut self, caller: Caller, cursors: &[Follow]) {
        for cursor in cursors {
            let read = cursor.next.saturating_sub(1);
            let seat = self.sequencer.seat_as_of(caller.device, cursor.group, read);
            let head = self.sequencer.head(cursor.group).unwrap_or(0);
            let verdict = self.sequencer.judge_cursor(cursor);
            let access = match verdict {
                StampVerdict::Consistent => access(seat.as_slice(), *cursor),
                StampVerdict::Lost | StampVerdict::ProvesRollback => Access::RolledBack,
            };
            let epoch = self.sequencer.epoch(cursor.group).unwrap_or(0);
            let sequence = self.sequencer.next_sequence(caller.device, cursor.group);
            let position = Position { cursor: *cursor, head, epoch, sequence, access };
            self.updates.push_back(Update::Position(caller.session, position));
            self.stats.lost_cursors += u64::from(access == Access::RolledBack);
            if verdict == StampVerdict::ProvesRollback {
                tracing::error!(group = %cursor.group, "a device has read a record that the log has lost");
                self.submit(caller, (*cursor).into());
            }
        }
    }

    pub(super) fn read(
        &mut self,
        shard: u16,
        stream: Stream,
        numbers: RangeInclusive<u64>,
        reader: Reader,
    ) {
        let max_bytes = match stream {
            Stream::Records(_) => PAGE_BYTES,
            Stream::Epochs(_) => REPLAY_BYTES,
            Stream::Welcomes(_) | Stream::Checkpoints(_) | Stream::KeyPackages(_) => 1,
        };
        self.read_page(shard, stream, numbers, max_bytes, reader);
    }

    pub(super) fn read_range(&mut self, origin: Origin, request: ReadRange) {
        let about = Request::from(request).about();
        let checked = RangeRead::check(&self.sequencer, origin.device, request)
            .and_then(|read| Ok((read, self.sequencer.owner(origin.device)?)));
        match checked {
            Err(denial) => self.notify(origin, about.refuse(denial)),
            Ok((read, person)) if self.range_limit.admit(person, self.now.instant) => {
                let shard = self.settings.layout.group_shard(request.group);
                let reader = Reader::Device { origin, person, request };
                let numbers = request.first..=request.last;
                self.read_page(shard, read.stream(), numbers, read.max_bytes(), reader);
            }
            Ok(_) => {
                let refusal = self.stats.refusals.refuse(about, Overload::RangeReads, RANGE_RETRY);
                self.notify(origin, refusal.into());
            }
        }
    }

    fn read_page(
        &mut self,
        shard: u16,
        stream: Stream,
        numbers: RangeInclusive<u64>,
        max_bytes: usize,
        reader: Reader,
    ) {
        match self.archive.read_through(ShardId(shard), archived(stream), numbers, max_bytes) {
            Read::Ready(page) => self.answer_read(reader, Ok(page)),
            Read::Pending(ticket) => drop(self.readers.insert(ticket, reader)),
        }
    }

    pub(super) fn answer_read(
        &mut self,
        reader: Reader,
        result: Result<hawser_archive::Page, Unavailable>,
    ) {
        match reader {
            Reader::Gateway { gateway, group, from } => {
                let content = result.map_or(Content::Unavailable, |page| content(from, page));
                self.updates.push_back(Update::Page(gateway, Page { group, from, content }));
            }
            Reader::Device { origin, person, request } => {
                let bytes = result.iter().flat_map(|page| &page.records).map(|it| it.data.len());
                self.range_limit.finish(person, bytes.sum(), self.now.instant);
                let page = result.map_err(|error| Reason::Unavailable.because(error));
                let range = page.and_then(|page| {
                    let read = RangeRead::check(&self.sequencer, origin.device, request)?;
                    let items = page.records.into_iter().map(|it| (it.number, it.data));
                    read.answer(items, page.more, page.expired_through)
                });
                let refuse = |denial| Request::from(request).about().refuse(denial);
                self.notify(origin, range.map_or_else(refuse, Notice::from));
            }
            Reader::Sequencer(ticket) => {
                // Copied, as the sequencer keeps some for long and each may be part of a segment.
                let records = result.unwrap_or_default().records.into_iter();
                let items = records.map(|it| (it.number, Bytes::copy_from_slice(&it.data)));
                self.sequencer.handle_read(self.now, ticket, items.collect());
            }
        }
    }
}

/// The archive's name for one of the sequencer's streams.
pub(super) fn archived(stream: Stream) -> hawser_archive::Stream {
    let [kind, id @ ..] = stream.key();
    hawser_archive::Stream { kind, id }
}

/// What a device with these seats, in order, may read from a cursor on.
fn access(seats: &[Span], cursor: Follow) -> Access {
    let entered = |seat: &Span| (seat.group, !has_entered(cursor.next, seat.record));
    let latest =
        seats[..seats.partition_point(|seat| entered(seat) <= (cursor.group, false))].last();
    match latest.filter(|seat| seat.group == cursor.group).map(|seat| seat.last_record) {
        Some(None) => Access::Open,
        Some(Some(last)) => Access::Until(last + 1),
        None => Access::None,
    }
}

fn content(from: u64, page: hawser_archive::Page) -> Content {
    if let Some(last) = page.expired_through {
        return Content::Expired(last + 1);
    }
    let consecutive = (from..).zip(page.records).take_while(|(number, it)| it.number == *number);
    let records: Vec<Bytes> = consecutive.map(|(_, record)| record.data).collect();
    // A slow reader would otherwise keep alive the whole segment that each record lies in.
    let mut copy = Bytes::from(records.concat());
    Content::Records(records.iter().map(|record| copy.split_to(record.len())).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cursor_reads_only_within_the_seat_that_holds_it() {
        let group = GroupId::from_bytes([1; 16]);
        let seat = |record, last_record| Span { group, record, epoch: 0, last_record };
        let seats = [seat(3, Some(6)), seat(10, None)];
        let at = |next| access(&seats, Follow { group, next, ..Follow::default() });
        assert_eq!([at(0), at(3)], [Access::None; 2]);
        assert_eq!([at(4), at(6), at(7), at(9), at(10)], [Access::Until(7); 5]);
        assert_eq!(at(11), Access::Open);
        assert_eq!(
            access(&[seat(0, None)], Follow { group, next: 0, ..Follow::default() }),
            Access::Open
        );
        assert_eq!(
            access(&seats, Follow { group: GroupId::default(), next: 11, ..Follow::default() }),
            Access::None
        );
    }
}
