//! Reads that wait for fetches, and the cache of what was fetched.

use std::collections::BTreeMap;

use bytes::Bytes;

use crate::{
    cache::Cache,
    config::Config,
    context::Context,
    model::ids::Extent,
    model::page::{Page, Read, Ticket, Unavailable},
    output::Output,
    read::fetch::{Fetches, Operation},
    read::walk::{self, Query},
};

/// A read that needs no more fetches than this is a short one.
const FEW: usize = 8;

pub(crate) struct Reads {
    cache: Cache<Extent>,
    next_ticket: u64,
    pending: BTreeMap<Ticket, Pending>,
    waiters: BTreeMap<Extent, Vec<Ticket>>,
}

struct Pending {
    query: Query,
    /// All that the read has used or been brought, so that no eviction can set it back.
    pinned: BTreeMap<Extent, Bytes>,
    awaited: usize,
    failed: Vec<Extent>,
}

impl Reads {
    pub(crate) fn new(config: &Config) -> Self {
        Self {
            cache: Cache::new(config.cache_bytes),
            next_ticket: 0,
            pending: BTreeMap::new(),
            waiters: BTreeMap::new(),
        }
    }

    pub(crate) fn cache_bytes(&self) -> usize {
        self.cache.bytes()
    }

    pub(crate) fn pending_count(&self) -> u64 {
        self.pending.len() as u64
    }

    pub(crate) fn start(
        &mut self,
        query: Query,
        fetches: &mut Fetches,
        context: &mut Context,
    ) -> Read {
        let mut read = Pending { query, pinned: BTreeMap::new(), awaited: 0, failed: Vec::new() };
        match self.walk(&mut read, context) {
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

    pub(crate) fn fetched(
        &mut self,
        extent: Extent,
        bytes: Option<Bytes>,
        fetches: &mut Fetches,
        context: &mut Context,
    ) {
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
        let result = match self.walk(&mut read, context) {
            Ok(page) => Ok(page),
            Err(needs) if read.failed.contains(&needs[0]) => {
                context.stats.reads_failed += 1;
                Err(Unavailable)
            }
            Err(needs) => return self.wait(ticket, read, needs, fetches),
        };
        context.outbox.push(Output::Read { ticket, result });
    }

    fn walk(&mut self, read: &mut Pending, context: &Context) -> Result<Page, Vec<Extent>> {
        let mut used = Vec::new();
        let mut load = |extent: &Extent| {
            if let Some((_, segment)) = context.segment(extent.segment) {
                return segment.get(extent.range()).map(|bytes| segment.slice_ref(bytes));
            }
            read.pinned.get(extent).cloned().or_else(|| {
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
        let operation = if needs.len() <= FEW { Operation::Short } else { Operation::Long };
        self.pending.insert(ticket, read);
        for extent in needs {
            self.waiters.entry(extent).or_default().push(ticket);
            fetches.want(extent, operation);
        }
    }
}
