//! Reading sealed history apart from the thread that applies the logs.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use bytes::Bytes;

use crate::{
    config::Config,
    context::Context,
    job::{Done, Job, Outcome},
    model::format::FormatError,
    model::fragment::Fragment,
    model::ids::{NodeId, ShardId},
    model::message::Message,
    model::page::{Page, Read, Ticket, Unavailable},
    model::stats::Stats,
    output::Output,
    read::fetch::Fetches,
    read::prepared::PreparedRead,
    read::publication::Publication,
    read::reads::{ReadHint, Reads},
    replica::server::Server,
    transfer::Miss,
};

const TICK: Duration = Duration::from_millis(100);

/// So that no ticket of a reader's equals one of its archive's.
const FIRST_TICKET: u64 = 1 << 63;

/// Finishes the reads that an [`Archive`](crate::Archive) has prepared, and serves this node's disk
/// to the readers of other nodes. It does no I/O and reads no clock.
///
/// # Calling contract
///
/// - Give it the archive's [publications](crate::Archive::poll_publication) in order, and before any
///   read that was prepared after the changes that they tell of.
/// - After a batch of calls, drain [`poll`](Self::poll). Call [`tick`](Self::tick) before the batch,
///   and at the [`deadline`](Self::deadline).
pub struct Reader {
    /// Its shards have no tails.
    context: Context,
    next_tick: Duration,
    reads: Reads,
    fetches: Fetches,
    server: Server,
    prepared: BTreeMap<Ticket, PreparedRead>,
    /// The files found unreadable since the last tick, and the reports of them that are still to be polled.
    unreadable: BTreeSet<Fragment>,
    reports: VecDeque<Done>,
}

/// One thing for a [`Reader`]'s host to do.
#[derive(Debug)]
pub enum ReaderOutput {
    /// Send a datagram to another node's reader. It may be lost, reordered or repeated.
    Send(NodeId, Bytes),
    /// The same for a request, which is small. It should not wait behind answers.
    Ask(NodeId, Bytes),
    /// Run a job, and hand its result back to the reader.
    Job(Job),
    /// The answer to a pending read.
    Read(Ticket, Result<Page, Unavailable>),
    /// A file could not be read. Give this to [the archive](crate::Archive::handle_done), which
    /// will replace it.
    Report(Done),
}

impl Reader {
    /// The reader for an archive that was [made](crate::Archive::new) with these arguments.
    pub fn new(config: Config, me: NodeId, shards: u16, seed: u64) -> Self {
        Self {
            reads: Reads::new(config.cache_bytes / 4 * 3, config.cache_bytes / 2, FIRST_TICKET),
            context: Context::new(config, me, ShardId::TIERS * shards, seed),
            next_tick: Duration::ZERO,
            fetches: Fetches::default(),
            server: Server::default(),
            prepared: BTreeMap::new(),
            unreadable: BTreeSet::new(),
            reports: VecDeque::new(),
        }
    }

    /// Takes the archive's next publication.
    pub fn handle_publication(&mut self, publication: Publication) {
        publication.apply(&mut self.context);
    }

    /// Begins to finish a read.
    pub fn read(&mut self, mut prepared: PreparedRead, hint: ReadHint) -> Read {
        if let Some(page) = prepared.take_unsealed() {
            return Read::Ready(page);
        }
        match self.reads.start(prepared.query, Some(hint), &mut self.fetches, &mut self.context) {
            Read::Ready(page) => Read::Ready(prepared.finish(page)),
            Read::Pending(ticket) => {
                self.prepared.insert(ticket, prepared);
                Read::Pending(ticket)
            }
        }
    }

    /// The page, if it begins with records that are in memory. Nothing is fetched.
    pub fn peek(&mut self, mut prepared: PreparedRead) -> Option<Page> {
        let page = prepared.take_unsealed();
        page.or_else(|| {
            let page = self.reads.peek(prepared.query, &mut self.context)?;
            Some(prepared.finish(page))
        })
    }

    /// Gives up a pending read, which is then never answered. What only it wanted is not fetched.
    pub fn withdraw(&mut self, ticket: Ticket) {
        self.prepared.remove(&ticket);
        let is_its_answer =
            |it: &Output| matches!(it, Output::Read { ticket: its, .. } if *its == ticket);
        self.context.outbox.outputs.retain(|it| !is_its_answer(it));
        self.reads.withdraw(ticket, &mut self.fetches, &mut self.context);
    }

    /// Makes a pending read [urgent](ReadHint::is_urgent).
    pub fn hasten(&mut self, ticket: Ticket) {
        self.reads.hasten(ticket, &mut self.fetches);
    }

    /// Takes a datagram from another node's reader.
    pub fn handle_datagram(&mut self, from: NodeId, datagram: Bytes) -> Result<(), FormatError> {
        let context = &mut self.context;
        match Message::decode(datagram, context.shards.len())? {
            (Message::Get(piece), payload) => self.server.request(from, piece, &payload, context),
            (Message::Got(piece), payload) => context.transfers.answered(from, &piece, Ok(payload)),
            (Message::Absent(piece), _) => {
                context.transfers.answered(from, &piece, Err(Miss::Absent));
            }
            (Message::Unreadable(piece), payload) => {
                context.transfers.answered(from, &piece, Err(Miss::of_unreadable(&payload)));
            }
            _ => return Err(FormatError::Malformed("datagram")),
        }
        Ok(())
    }

    /// Takes the result of a job that this reader gave out.
    pub fn handle_done(&mut self, done: Done) {
        match done.0 {
            Outcome::Served { to, datagram, unreadable } => {
                self.server.served(to, datagram, &mut self.context);
                if let Some((fragment, flaw)) = unreadable.filter(|it| self.unreadable.insert(it.0))
                {
                    self.reports.push_back(Done(Outcome::Unreadable(fragment, flaw)));
                }
            }
            Outcome::Assembled { extent, bytes } => {
                self.fetches.assembled(extent, bytes, &mut self.context);
            }
            _ => unreachable!("a reader only serves and assembles"),
        }
    }

    /// When [`tick`](Self::tick) is next due, unless the reader is idle.
    pub fn deadline(&self) -> Option<Duration> {
        let Context { transfers, pace, .. } = &self.context;
        let is_idle = self.fetches.is_idle() && transfers.is_idle() && self.server.is_idle();
        (!is_idle || self.reads.has_read_ahead() || pace.is_limited()).then_some(self.next_tick)
    }

    /// Gives the time, on a monotonic clock with any origin. Calling early is cheap.
    pub fn tick(&mut self, now: Duration) {
        let context = &mut self.context;
        context.set_time(now);
        self.server.advance(context);
        if now >= self.next_tick {
            self.next_tick = now + TICK;
            context.tick();
            self.fetches.tick(context);
            self.reads.tick(&mut self.fetches, context);
            self.unreadable.clear();
        }
    }

    /// The next thing for the host to do.
    pub fn poll(&mut self) -> Option<ReaderOutput> {
        while self.context.outbox.outputs.is_empty() && self.step() {}
        Some(match self.context.outbox.outputs.pop_front() {
            Some(Output::Send { to, datagram }) => {
                self.count_sent(to, datagram.len() as u64);
                match Message::is_get(&datagram) {
                    true => ReaderOutput::Ask(to, datagram),
                    false => ReaderOutput::Send(to, datagram),
                }
            }
            Some(Output::Job(job)) => ReaderOutput::Job(job),
            Some(Output::Read { ticket, result }) => {
                let prepared = self.prepared.remove(&ticket).expect("each read is answered once");
                ReaderOutput::Read(ticket, result.map(|page| prepared.finish(page)))
            }
            Some(other) => unreachable!("a reader changes no state, and put out {other:?}"),
            None => ReaderOutput::Report(self.reports.pop_front()?),
        })
    }

    /// Its figures, to be [added](Stats::add_reader) to the archive's.
    pub fn stats(&self) -> Stats {
        let (cache_bytes, pending_reads) =
            (self.reads.cache_bytes() as u64, self.reads.pending_count());
        Stats { cache_bytes, pending_reads, ..self.context.stats }
    }

    fn count_sent(&mut self, to: NodeId, bytes: u64) {
        let Context { stats, node_list, me, .. } = &mut self.context;
        stats.reader_sent_bytes += bytes;
        stats.reader_wide_area_bytes += if node_list.is_near(*me, to) { 0 } else { bytes };
    }

    /// Passes one event from one part to another, if any waits.
    fn step(&mut self) -> bool {
        let context = &mut self.context;
        if let Some(datagram) = context.outbox.loopback.pop_front() {
            let me = context.me;
            self.handle_datagram(me, datagram).expect("our own datagrams are well formed");
        } else if let Some((transfer, pieces)) = context.transfers.poll() {
            self.fetches.transferred(transfer, pieces, context);
        } else if let Some((extent, bytes)) = self.fetches.poll(context) {
            self.reads.fetched(extent, bytes.ok(), &mut self.fetches, context);
        } else {
            return context.ask();
        }
        true
    }
}
