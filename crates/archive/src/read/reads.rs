//! Reads that wait for fetches, and the cache of what was fetched.

use std::collections::BTreeMap;

use bytes::Bytes;

use crate::{
    cache::Cache,
    context::Context,
    model::ids::Extent,
    model::page::{Page, Read, Ticket, Unavailable},
    output::Output,
    read::ahead::ReadAhead,
    read::fetch::{Fetches, Operation},
    read::plan::{Use, plan},
    read::walk::{self, Query},
};

/// A read that needs no more fetches than this is a short one.
const FEW: usize = 8;
/// An urgent read is pressing if its records come to less than this, with any that it would read ahead.
const LITTLE_BYTES: u64 = 32 << 10;

/// How a [`Reader`](crate::Reader) should go about a read.
#[derive(Clone, Copy, Debug, Default)]
pub struct ReadHint {
    /// How much more will probably be asked for after this page. It is fetched if there is room.
    pub ahead_bytes: usize,
    /// Whether its fetches should not queue behind those of backlogs.
    pub is_urgent: bool,
}

pub(crate) struct Reads {
    cache: Cache<Extent>,
    ahead: ReadAhead,
    /// For those two together.
    limit_bytes: usize,
    next_ticket: u64,
    pending: BTreeMap<Ticket, Pending>,
    waiters: BTreeMap<Extent, Vec<Ticket>>,
}

struct Pending {
    query: Query,
    /// With a hint, the read waits for a full page. Without, it ends with any records at hand.
    hint: Option<ReadHint>,
    /// All that the read has used or been brought, so that no eviction can set it back.
    pinned: BTreeMap<Extent, Bytes>,
    /// What it lacked when it began to wait, and how many of those have yet to end.
    needs: Vec<Extent>,
    awaited: usize,
    failed: Vec<Extent>,
    /// About the size of the page's sealed records, with those that may be read ahead.
    wanted_bytes: u64,
}

impl Reads {
    pub(crate) fn new(cache_bytes: usize, ahead_bytes: usize, first_ticket: u64) -> Self {
        Self {
            cache: Cache::new(cache_bytes),
            ahead: ReadAhead::new(ahead_bytes),
            limit_bytes: cache_bytes,
            next_ticket: first_ticket,
            pending: BTreeMap::new(),
            waiters: BTreeMap::new(),
        }
    }

    pub(crate) fn cache_bytes(&self) -> usize {
        self.cache.bytes() + self.ahead.bytes()
    }

    pub(crate) fn has_read_ahead(&self) -> bool {
        self.ahead.bytes() > 0
    }

    pub(crate) fn tick(&mut self, fetches: &mut Fetches, context: &mut Context) {
        while let Some(extent) = self.ahead.expire(context.now) {
            if !self.waiters.contains_key(&extent) {
                fetches.withdraw(&extent, context);
            }
        }
    }

    pub(crate) fn withdraw(
        &mut self,
        ticket: Ticket,
        fetches: &mut Fetches,
        context: &mut Context,
    ) {
        for extent in self.pending.remove(&ticket).into_iter().flat_map(|read| read.needs) {
            if let Some(tickets) = self.waiters.get_mut(&extent) {
                tickets.retain(|it| *it != ticket);
                if tickets.is_empty() {
                    self.waiters.remove(&extent);
                    self.ahead.take(&extent);
                    fetches.withdraw(&extent, context);
                }
            }
        }
    }

    pub(crate) fn hasten(&mut self, ticket: Ticket, fetches: &mut Fetches) {
        let Some(read) = self.pending.get_mut(&ticket) else { return };
        read.hint.iter_mut().for_each(|hint| hint.is_urgent = true);
        let operation = read.operation(&read.needs);
        let awaited = read.needs.iter().filter(|extent| self.waiters.contains_key(extent));
        awaited.for_each(|extent| fetches.want(*extent, operation));
    }

    pub(crate) fn pending_count(&self) -> u64 {
        self.pending.len() as u64
    }

    pub(crate) fn start(
        &mut self,
        query: Query,
        hint: Option<ReadHint>,
        fetches: &mut Fetches,
        context: &mut Context,
    ) -> Read {
        let mut read = Pending::new(query, hint);
        match self.attempt(&mut read, fetches, context) {
            Ok(page) => {
                context.stats.reads_ready += 1;
                Read::Ready(page)
            }
            Err(needs) => {
                context.stats.reads_waited += 1;
                self.next_ticket += 1;
                let ticket = Ticket(self.next_ticket);
                self.wait(ticket, read, needs, fetches);
                Read::Pending(ticket)
            }
        }
    }

    pub(crate) fn peek(&mut self, query: Query, context: &mut Context) -> Option<Page> {
        let page = self.walk(&mut Pending::new(query, None), context).ok()?;
        context.stats.reads_ready += 1;
        Some(page)
    }

    pub(crate) fn fetched(
        &mut self,
        extent: Extent,
        bytes: Option<Bytes>,
        fetches: &mut Fetches,
        context: &mut Context,
    ) {
        self.ahead.fetched(&extent, &bytes);
        let Some(tickets) = self.waiters.remove(&extent) else { return };
        if let Some(bytes) = &bytes {
            self.cache.insert(extent, bytes.clone());
        }
        for ticket in tickets {
            let read = self.pending.get_mut(&ticket).expect("it waits for this extent");
            match &bytes {
                Some(bytes) => drop(read.pinned.insert(extent, bytes.clone())),
                None => read.failed.push(extent),
            }
            read.awaited -= 1;
            if read.awaited == 0 {
                self.resume(ticket, fetches, context);
            }
        }
    }

    fn resume(&mut self, ticket: Ticket, fetches: &mut Fetches, context: &mut Context) {
        let mut read = self.pending.remove(&ticket).expect("it was waiting");
        let result = match self.attempt(&mut read, fetches, context) {
            Ok(page) => Ok(page),
            Err(needs) if read.failed.contains(&needs[0]) => {
                context.stats.reads_failed += 1;
                Err(Unavailable)
            }
            Err(needs) => return self.wait(ticket, read, needs, fetches),
        };
        context.outbox.push(Output::Read { ticket, result });
    }

    fn attempt(
        &mut self,
        read: &mut Pending,
        fetches: &mut Fetches,
        context: &Context,
    ) -> Result<Page, Vec<Extent>> {
        if let Some(hint) = read.hint.filter(|_| read.failed.is_empty()) {
            let (needs, later) = self.gather(read, hint, context);
            for extent in later {
                if !(fetches.has_spare_room(context) && self.ahead.reserve(extent, context.now)) {
                    break;
                }
                fetches.want(extent, Operation::Ahead);
            }
            self.cache.resize(self.limit_bytes - self.ahead.bytes());
            if !needs.is_empty() {
                return Err(needs);
            }
        }
        self.walk(read, context)
    }

    /// Pins what is at hand of a page. Returns what the page lacks, and what could be read ahead.
    fn gather(
        &mut self,
        read: &mut Pending,
        hint: ReadHint,
        context: &Context,
    ) -> (Vec<Extent>, Vec<Extent>) {
        let (mut needs, mut later) = (Vec::new(), Vec::new());
        let ahead_bytes = hint.ahead_bytes.min(self.ahead.window_bytes());
        let shard = &context.shards[read.query.shard.index()];
        read.wanted_bytes =
            plan(&read.query, shard, ahead_bytes, &mut |extent, Use { is_needed, is_ahead }| {
                if let Some(bytes) = in_memory(&extent, context) {
                    return Some(bytes);
                }
                let held = match is_ahead {
                    true => self.ahead.touch(&extent, context.now),
                    false => self
                        .ahead
                        .take(&extent)
                        .inspect(|it| drop(self.cache.insert(extent, it.clone())))
                        .map(Some),
                };
                let should_hold = is_ahead && ahead_bytes > 0 && held.is_none();
                let found = held.flatten().or_else(|| {
                    read.pinned.get(&extent).or_else(|| self.cache.get(&extent)).cloned()
                });
                match &found {
                    Some(bytes) if is_needed => {
                        if should_hold && self.ahead.reserve(extent, context.now) {
                            self.ahead.fetched(&extent, &found);
                        }
                        read.pinned.insert(extent, bytes.clone());
                    }
                    None if is_needed => needs.push(extent),
                    None if should_hold => later.push(extent),
                    _ => {}
                }
                found
            });
        (needs, later)
    }

    fn walk(&mut self, read: &mut Pending, context: &Context) -> Result<Page, Vec<Extent>> {
        let mut used = Vec::new();
        let mut load = |extent: &Extent| {
            read.pinned.get(extent).cloned().or_else(|| in_memory(extent, context)).or_else(|| {
                let bytes = self.cache.get(extent)?;
                used.push((*extent, bytes.clone()));
                Some(bytes.clone())
            })
        };
        let shard = &context.shards[read.query.shard.index()];
        walk::walk(&read.query, shard, &mut load).inspect_err(|_| read.pinned.extend(used))
    }

    fn wait(
        &mut self,
        ticket: Ticket,
        mut read: Pending,
        needs: Vec<Extent>,
        fetches: &mut Fetches,
    ) {
        read.awaited = needs.len();
        let operation = read.operation(&needs);
        for &extent in &needs {
            self.waiters.entry(extent).or_default().push(ticket);
            fetches.want(extent, operation);
        }
        self.pending.insert(ticket, Pending { needs, ..read });
    }
}

impl Pending {
    fn new(query: Query, hint: Option<ReadHint>) -> Self {
        let (pinned, needs, failed) = Default::default();
        Self { query, hint, pinned, needs, awaited: 0, failed, wanted_bytes: 0 }
    }

    fn operation(&self, needs: &[Extent]) -> Operation {
        match self.hint {
            Some(hint) if hint.is_urgent && self.wanted_bytes < LITTLE_BYTES => Operation::Pressing,
            Some(hint) if hint.is_urgent => Operation::Urgent,
            _ if needs.len() <= FEW => Operation::Short,
            _ => Operation::Long,
        }
    }
}

fn in_memory(extent: &Extent, context: &Context) -> Option<Bytes> {
    let (_, segment) = context.segment(extent.segment)?;
    segment.get(extent.range()).map(|bytes| segment.slice_ref(bytes))
}
