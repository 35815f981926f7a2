//! Answering what gateways, devices and the sequencer ask about the past.
//!
//! For gateways and devices, the node only checks access and reads what is not sealed yet. The rest
//! is left to its [`History`].

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;
use std::time::Duration;

use bytes::Bytes;
use hawser_archive::{Page, PreparedRead, Read, ReadHint, Reader, ShardId, Ticket, Unavailable};
use hawser_protocol::GroupId;
use hawser_protocol::wire::{Follow, ReadRange, Request};
use hawser_sequencer::{Origin, RangeRead, Span, StampVerdict, Stream};

use super::range_limit::RangeLimit;
use super::{Node, archive_id};
use crate::history::{Asker, Finding, History, Order, Task, content};
use crate::link::{self, Access, Caller, PAGE_BYTES, Position, SessionId, Update, has_entered};
use crate::overload::Overload;

/// The size of a page for the sequencer when it replays commits.
const REPLAY_BYTES: usize = 1 << 20;
/// How long a device is told to wait when there is no room for its ranged read.
const RANGE_RETRY: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct Reads {
    /// The sequencer's reads that wait for the archive.
    tickets: BTreeMap<Ticket, hawser_sequencer::Ticket>,
    pub(super) orders: VecDeque<Order>,
    pub(super) range_limit: RangeLimit,
}

impl Reads {
    fn order(&mut self, prepared: PreparedRead, hint: ReadHint, asker: Asker) {
        self.orders.push_back(Order(Task::Read(Box::new((prepared, hint, asker)))));
    }
}

impl Node {
    /// Makes the core that takes this node's [orders](Self::poll_order). `seed` must differ on
    /// every start.
    pub fn history(&self, seed: u64) -> History {
        let (me, shards) = (archive_id(self.cluster.id()), self.settings.layout.shards());
        let reader = Reader::new(self.settings.archive.clone(), me, shards, seed);
        History::new(reader, self.cluster.versions(), self.started)
    }

    /// The next order for the node's [`History`]. Drain these after passing on the updates.
    pub fn poll_order(&mut self) -> Option<Order> {
        let publication = self.archive.poll_publication();
        publication.map(|it| Order(Task::Publish(it))).or_else(|| self.reads.orders.pop_front())
    }

    pub(super) fn handle_finding(&mut self, finding: Finding) {
        match finding {
            Finding::Archive(done) => self.archive.handle_done(*done),
            Finding::RangeRead(permit, bytes) => {
                self.reads.range_limit.finish(permit, bytes, self.now.instant);
            }
        }
    }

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

    pub(super) fn read_page(
        &mut self,
        gateway: u8,
        group: GroupId,
        from: u64,
        bytes: usize,
        hint: ReadHint,
    ) {
        let shard = ShardId(self.settings.layout.group_shard(group));
        let stream = archived(Stream::Records(group));
        let mut prepared = self.archive.prepare_read(shard, stream, from..=u64::MAX, bytes);
        if let Some(page) = prepared.take_unsealed() {
            let page = link::Page { group, from, content: content(from, page) };
            return self.updates.push_back(Update::Page(gateway, page));
        }
        self.reads.order(prepared, hint, Asker::Gateway { gateway, group, from });
    }

    pub(super) fn peek(&mut self, gateway: u8, group: GroupId, from: u64, bytes: usize) {
        let shard = ShardId(self.settings.layout.group_shard(group));
        let stream = archived(Stream::Records(group));
        let page = self.archive.prepare_read(shard, stream, from..=u64::MAX, bytes).take_unsealed();
        let content = page.map_or(link::Content::NotInMemory, |page| content(from, page));
        self.updates.push_back(Update::Page(gateway, link::Page { group, from, content }));
    }

    /// Devices read commits and their newest messages this way, so it goes ahead of backlogs.
    pub(super) fn read_range(&mut self, origin: Origin, request: ReadRange) {
        let about = Request::from(request).about();
        let checked = RangeRead::check(&self.sequencer, origin.device, request)
            .and_then(|read| Ok((read, self.sequencer.owner(origin.device)?)));
        let (read, person) = match checked {
            Ok(checked) => checked,
            Err(denial) => return self.notify(origin, about.refuse(denial)),
        };
        let (stream, max_bytes) = (archived(read.stream()), read.max_bytes());
        let Some(permit) = self.reads.range_limit.admit(person, max_bytes, self.now.instant) else {
            let refusal = self.stats.refusals.refuse(about, Overload::RangeReads, RANGE_RETRY);
            return self.notify(origin, refusal.into());
        };
        let shard = ShardId(self.settings.layout.group_shard(request.group));
        let prepared =
            self.archive.prepare_read(shard, stream, request.first..=request.last, max_bytes);
        let caller = Caller { session: SessionId(origin.session), device: origin.device };
        let hint = ReadHint { ahead_bytes: max_bytes, is_urgent: true };
        self.reads.order(prepared, hint, Asker::Device { caller, permit, about, read });
    }

    /// Reads for the sequencer.
    pub(super) fn read(
        &mut self,
        shard: u16,
        stream: Stream,
        numbers: RangeInclusive<u64>,
        ticket: hawser_sequencer::Ticket,
    ) {
        let (archive, shard, name) = (&mut self.archive, ShardId(shard), archived(stream));
        let read = match stream {
            Stream::Records(_) => archive.read_through(shard, name, numbers, PAGE_BYTES),
            Stream::Epochs(_) => archive.read_through(shard, name, numbers, REPLAY_BYTES),
            Stream::Trees(_) => archive.read_last(shard, name, *numbers.end()),
            Stream::Welcomes(_) | Stream::Checkpoints(_) | Stream::KeyPackages(_) => {
                archive.read_through(shard, name, numbers, 1)
            }
        };
        match read {
            Read::Ready(page) => self.answer_sequencer(ticket, page),
            Read::Pending(pending) => drop(self.reads.tickets.insert(pending, ticket)),
        }
    }

    pub(super) fn answer_read(&mut self, pending: Ticket, result: Result<Page, Unavailable>) {
        if let Some(ticket) = self.reads.tickets.remove(&pending) {
            match result {
                Ok(page) => self.answer_sequencer(ticket, page),
                Err(Unavailable) => self.sequencer.handle_failed_read(self.now, ticket),
            }
            self.drain_sequencer();
        }
    }

    fn answer_sequencer(&mut self, ticket: hawser_sequencer::Ticket, page: Page) {
        // Copied, as the sequencer keeps some for long and each may be part of a segment.
        let items =
            page.records.into_iter().map(|it| (it.number, Bytes::copy_from_slice(&it.data)));
        self.sequencer.handle_read(self.now, ticket, items.collect());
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
