//! Serving sealed history to gateways and devices, apart from the node's thread.
//!
//! The node checks access and reads what is not sealed yet. It leaves the rest here as an [`Order`],
//! and the answer goes straight to the gateway. Other nodes' disks are reached on the direct lane.

use std::collections::{BTreeMap, VecDeque};
use std::time::Instant;

use bytes::Bytes;
use hawser_archive::{
    PreparedRead, Publication, Read, ReadHint, Reader, ReaderOutput, Ticket, Unavailable,
};
use hawser_cluster::NodeId;
use hawser_protocol::wire::{Notice, Reason};
use hawser_protocol::{About, AccountId, GroupId, Versions, stand_in};
use hawser_sequencer::{RangeRead, Stream};

use crate::link::{Caller, Content, Page, Update};
use crate::{ArchiveJob, stored_messages};

/// From a node to its [`History`]. Orders must keep their order, and follow the node's earlier updates.
pub struct Order(pub(crate) Task);

pub(crate) enum Task {
    Publish(Publication),
    Version(u32),
    /// A gateway's read that is already pending is not made twice, and has one answer.
    Read(Box<(PreparedRead, ReadHint, Asker)>),
    /// A gateway's read that is answered at once, from memory or not at all.
    Peek {
        gateway: u8,
        group: GroupId,
        from: u64,
        prepared: Box<PreparedRead>,
    },
    /// Gives up a gateway's read. It is not answered, unless the answer is already on its way.
    Withdraw {
        gateway: u8,
        group: GroupId,
        from: u64,
    },
}

pub(crate) enum Asker {
    Gateway { gateway: u8, group: GroupId, from: u64 },
    Device { caller: Caller, permit: RangePermit, about: About, read: RangeRead },
}

impl Asker {
    fn page(&self) -> Option<(u8, GroupId, u64)> {
        let Self::Gateway { gateway, group, from } = *self else { return None };
        Some((gateway, group, from))
    }
}

/// The room that a ranged read takes until it ends.
pub(crate) struct RangePermit {
    pub(crate) person: AccountId,
    pub(crate) bytes: usize,
}

/// From a [`History`] to its node.
pub struct Report(pub(crate) Finding);

pub(crate) enum Finding {
    Archive(Box<hawser_archive::Done>),
    /// A ranged read has ended, having taken so many bytes.
    RangeRead(RangePermit, usize),
}

/// What reaches a [`History`].
pub enum Input {
    /// From its node.
    Order(Order),
    /// From another node, on the direct lane.
    Datagram(NodeId, Bytes),
    /// The result of one of its jobs.
    Done(hawser_archive::Done),
}

/// What a [`History`] asks of its host.
pub enum Output {
    /// For [one gateway](Update::gateway).
    Update(Update),
    /// For another node, on the direct lane. It may be lost.
    Send(NodeId, Bytes),
    /// The same, but a request, which should pass any of those that are waiting.
    Ask(NodeId, Bytes),
    /// To run on any thread. Its result must be handed back.
    Job(ArchiveJob),
    /// For the node, which should get it before a gateway gets any later update.
    Report(Report),
}

/// A node's reader of history. It does no I/O and reads no clock.
///
/// # Calling contract
///
/// On every wake-up, and by the [`deadline`](Self::deadline) at the latest, call
/// [`handle_time`](Self::handle_time), pass on the [input](Self::handle_input), and drain
/// [`poll`](Self::poll).
pub struct History {
    reader: Reader,
    versions: Versions,
    started: Instant,
    askers: BTreeMap<Ticket, Asker>,
    /// Those of the askers that are gateways.
    pages: BTreeMap<(u8, GroupId, u64), Ticket>,
    outputs: VecDeque<Output>,
}

impl History {
    pub(crate) fn new(reader: Reader, versions: Versions, started: Instant) -> Self {
        let (askers, pages, outputs) = Default::default();
        Self { reader, versions, started, askers, pages, outputs }
    }

    /// Gives the time.
    pub fn handle_time(&mut self, now: Instant) {
        self.reader.tick(now - self.started);
    }

    /// Takes one input.
    pub fn handle_input(&mut self, input: Input) {
        match input {
            Input::Order(Order(Task::Publish(news))) => self.reader.handle_publication(news),
            Input::Order(Order(Task::Version(it))) => self.versions = self.versions.following(it),
            Input::Order(Order(Task::Read(read))) => {
                let (prepared, hint, asker) = *read;
                self.read(prepared, hint, asker);
            }
            Input::Order(Order(Task::Peek { gateway, group, from, prepared })) => {
                let page = self.reader.peek(*prepared);
                let content = page.map_or(Content::NotInMemory, |page| {
                    content(from, stored_messages::unpack(group, page))
                });
                let update = Update::Page(gateway, Page { group, from, content });
                self.outputs.push_back(Output::Update(update));
            }
            Input::Order(Order(Task::Withdraw { gateway, group, from })) => {
                if let Some(ticket) = self.pages.remove(&(gateway, group, from)) {
                    self.askers.remove(&ticket);
                    self.reader.withdraw(ticket);
                }
            }
            Input::Datagram(from, bytes) => {
                let sender = hawser_archive::NodeId(from.0.into());
                let bytes = stand_in::decode(self.versions, bytes);
                if let Err(error) = self.reader.handle_datagram(sender, bytes) {
                    tracing::warn!(peer = from.0, %error);
                }
            }
            Input::Done(done) => self.reader.handle_done(done),
        }
    }

    /// The next thing for the host to do.
    pub fn poll(&mut self) -> Option<Output> {
        while self.outputs.is_empty() {
            let output = match self.reader.poll()? {
                ReaderOutput::Send(to, bytes) => {
                    Output::Send(NodeId(to.0 as u16), stand_in::encode(self.versions, bytes))
                }
                ReaderOutput::Ask(to, bytes) => {
                    Output::Ask(NodeId(to.0 as u16), stand_in::encode(self.versions, bytes))
                }
                ReaderOutput::Job(job) => Output::Job(ArchiveJob(job, self.versions)),
                ReaderOutput::Report(done) => Output::Report(Report(Finding::Archive(done.into()))),
                ReaderOutput::Read(ticket, result) => {
                    let asker = self.askers.remove(&ticket).expect("each read is answered once");
                    asker.page().and_then(|page| self.pages.remove(&page));
                    self.answer(asker, result);
                    continue;
                }
            };
            return Some(output);
        }
        self.outputs.pop_front()
    }

    /// When it must next be woken, unless it is idle.
    pub fn deadline(&self) -> Option<Instant> {
        self.reader.deadline().map(|due| self.started + due)
    }

    /// Its figures, to be [added](hawser_archive::Stats::add_reader) to the archive's.
    pub fn stats(&self) -> hawser_archive::Stats {
        self.reader.stats()
    }

    fn read(&mut self, prepared: PreparedRead, hint: ReadHint, asker: Asker) {
        match asker.page().and_then(|page| self.pages.get(&page)) {
            Some(ticket) if hint.is_urgent => self.reader.hasten(*ticket),
            Some(_) => {}
            None => match self.reader.read(prepared, hint) {
                Read::Ready(page) => self.answer(asker, Ok(page)),
                Read::Pending(ticket) => {
                    self.pages.extend(asker.page().map(|page| (page, ticket)));
                    self.askers.insert(ticket, asker);
                }
            },
        }
    }

    fn answer(&mut self, asker: Asker, result: Result<hawser_archive::Page, Unavailable>) {
        let update = match asker {
            Asker::Gateway { gateway, group, from } => {
                let content = result.map_or(Content::Unavailable, |page| {
                    content(from, stored_messages::unpack(group, page))
                });
                Update::Page(gateway, Page { group, from, content })
            }
            Asker::Device { caller, permit, about, read } => {
                let bytes = result.iter().flat_map(|page| &page.records).map(|it| it.data.len());
                let finding = Finding::RangeRead(permit, bytes.sum());
                self.outputs.push_back(Output::Report(Report(finding)));
                let page = result.map_err(|error| Reason::Unavailable.because(error));
                let range = page.and_then(|page| {
                    let page = match read.stream() {
                        Stream::Records(group) => stored_messages::unpack(group, page),
                        _ => page,
                    };
                    let items = page.records.into_iter().map(|it| (it.number, it.data));
                    read.answer(items, page.more, page.expired_through)
                });
                let notice = range.map_or_else(|denial| about.refuse(denial), Notice::from);
                Update::Notify(caller, Box::new(notice))
            }
        };
        self.outputs.push_back(Output::Update(update));
    }
}

/// What a gateway is given of a page that it asked for at `from`.
pub(crate) fn content(from: u64, page: hawser_archive::Page) -> Content {
    if let Some(last) = page.expired_through {
        return Content::Expired(last + 1);
    }
    let consecutive =
        (from..=u64::MAX).zip(page.records).take_while(|(number, it)| it.number == *number);
    let mut records: Vec<Bytes> = consecutive.map(|(_, record)| record.data).collect();
    // A slow reader must not keep a whole segment alive. The gateway copies the records of a page
    // that has several, and this may be too large for it to.
    if let [only] = &mut records[..] {
        *only = Bytes::copy_from_slice(only);
    }
    Content::Records(records)
}
