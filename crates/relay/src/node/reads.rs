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
use hawser_protocol::wire::{ReadRange, Request};
use hawser_sequencer::{Origin, RangeRead, StampVerdict, Stream};

use super::range_limit::RangeLimit;
use super::{Node, archive_id};
use crate::history::{Asker, Finding, History, Order, Task, content};
use crate::link::{self, Caller, PAGE_BYTES, SessionId, Update};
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

    pub(super) fn read_page(
        &mut self,
        gateway: u8,
        group: GroupId,
        from: u64,
        bytes: usize,
        hint: ReadHint,
    ) {
        if let Some(prepared) = self.prepare_page(gateway, group, from, bytes) {
            self.reads.order(prepared, hint, Asker::Gateway { gateway, group, from });
        }
    }

    pub(super) fn peek(&mut self, gateway: u8, group: GroupId, from: u64, bytes: usize) {
        if let Some(prepared) = self.prepare_page(gateway, group, from, bytes).map(Box::new) {
            self.reads.orders.push_back(Order(Task::Peek { gateway, group, from, prepared }));
        }
    }

    /// Answers a gateway if none of its page is sealed, and otherwise returns what is left to do.
    fn prepare_page(
        &mut self,
        gateway: u8,
        group: GroupId,
        from: u64,
        bytes: usize,
    ) -> Option<PreparedRead> {
        let shard = ShardId(self.settings.layout.group_shard(group));
        let stream = archived(Stream::Records(group));
        let mut prepared = self.archive.prepare_read(shard, stream, from..=u64::MAX, bytes);
        let Some(page) = prepared.take_unsealed() else { return Some(prepared) };
        let page = link::Page { group, from, content: content(from, page) };
        self.updates.push_back(Update::Page(gateway, page));
        None
    }

    pub(super) fn withdraw(&mut self, gateway: u8, group: GroupId, from: u64) {
        self.reads.orders.push_back(Order(Task::Withdraw { gateway, group, from }));
    }

    /// Devices read commits and their newest messages this way, so it goes ahead of backlogs.
    pub(super) fn read_range(&mut self, origin: Origin, request: ReadRange) {
        let (about, cursor) = (Request::from(request).about(), RangeRead::cursor_of(request));
        // Only the leader can settle that, and no Follow bears the stamp of a commit that is only saved.
        if self.sequencer.judge_cursor(&cursor) == StampVerdict::Undecided {
            self.route(origin, cursor.into());
        }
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

    /// Reads for the sequencer. Of a group's log it reads only notes, which are never stored packed.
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
