//! This node as a holder: it syncs the fragments that a leader asks for.
//!
//! A fragment is computed from the segment in memory if possible, and pulled from the leader if
//! not. `Held` is sent only after this process has synced the file.

use std::{collections::BTreeMap, io};

use bytes::Bytes;
use lru::LruCache;

use crate::{
    context::Context,
    job::{Source, Work},
    model::fragment::Fragment,
    model::ids::{NodeId, SegmentId, ShardId},
    model::message::{Message, Piece},
    model::stamp::Stamp,
    output::{Fault, Output},
    transfer::{Priority, Request, is_large},
};

/// Each queue here is this long at most. A request beyond it is dropped, and comes again.
const MAX_QUEUED: usize = 4096;

/// While this much waits for the disk, no new segment's fragment is pulled, and repair makes it good
/// later. Repair itself stops sooner, so that a fragment which a majority needs waits behind little.
const MAX_UNWRITTEN_BYTES: usize = 64 << 20;
const MAX_UNWRITTEN_BYTES_FOR_REPAIR: usize = 16 << 20;

/// The largest fragment that is asked for all at once. No part of a file is larger.
const PERISHABLE_BYTES: usize = (1 << 20) + (64 << 10);

/// A leader, and the stamp on its latest request.
type Asker = (NodeId, Stamp);

pub(crate) struct Holder {
    /// Being pulled or written, with the leader to tell.
    busy: BTreeMap<Fragment, Option<Asker>>,
    pulls: BTreeMap<u64, Fragment>,
    /// The latest that were pulled. A request that crossed its answer, or that a new placement
    /// repeats, is answered from the disk. `true` while the disk is being asked.
    pulled: LruCache<Fragment, bool>,
    /// Requests that came before the segment was built here, as most do: a leader applies first.
    early: BTreeMap<SegmentId, (Asker, Fragment)>,
    /// The size of the fragments that have been given to the disk, and are not written yet.
    unwritten_bytes: usize,
}

impl Holder {
    pub(crate) fn new() -> Self {
        let (busy, pulls, early) = Default::default();
        let pulled = LruCache::new(MAX_QUEUED.try_into().expect("it is not zero"));
        Self { busy, pulls, pulled, early, unwritten_bytes: 0 }
    }

    pub(crate) fn is_busy_with(&self, fragment: &Fragment) -> bool {
        self.busy.contains_key(fragment)
    }

    pub(crate) fn awaits(&self, transfer: u64) -> bool {
        self.pulls.contains_key(&transfer)
    }

    pub(crate) fn hold(
        &mut self,
        leader: Asker,
        fragment: Fragment,
        supplied: bool,
        context: &mut Context,
    ) {
        if self.busy.len() >= MAX_QUEUED || context.is_obsolete(&fragment) {
            return;
        }
        self.rebuild(fragment, context);
        let is_repair = context.own_fragment(fragment.segment) == Some(fragment);
        // Every helper may offer several at once, which a thin link could not carry in time.
        let background = is_repair && is_large(&fragment);
        if let Some(asker) = self.busy.get_mut(&fragment) {
            *asker = Some(leader);
            if background && self.pulls.values().any(|it| *it == fragment) {
                context.outbox.send(leader.0, &Message::Pulling(fragment));
            }
        } else if let Some(is_confirming) = self.pulled.get_mut(&fragment).filter(|_| supplied) {
            *is_confirming = true;
            self.write(fragment, Source::Disk, context);
            self.busy.insert(fragment, Some(leader));
        } else if supplied {
            let range = 0..fragment.width() as u32;
            let most = if is_repair { MAX_UNWRITTEN_BYTES_FOR_REPAIR } else { MAX_UNWRITTEN_BYTES };
            if self.unwritten_bytes >= most {
                return;
            }
            let is_deposit = !is_repair && fragment.generation == 1;
            // A leader may be storing any number of blobs, so even small ones can fill its link.
            let is_bulk = is_deposit || is_large(&fragment);
            let priority = match is_repair {
                false if fragment.width() <= PERISHABLE_BYTES => Priority::Perishable,
                _ if background => Priority::Background,
                _ => Priority::Normal,
            };
            let request = Request { node: leader.0, fragment, range, priority, is_bulk };
            self.pulls.insert(context.transfers.start(request), fragment);
            self.busy.insert(fragment, Some(leader));
        } else if self.early.len() < MAX_QUEUED {
            self.early.insert(fragment.segment, (leader, fragment));
        }
    }

    /// Writes a fragment, if its segment is in memory.
    pub(crate) fn rebuild(&mut self, fragment: Fragment, context: &mut Context) {
        if !self.is_busy_with(&fragment)
            && let Some((content, bytes)) = context.segment(fragment.segment)
            && content == fragment.content
        {
            let source = Source::Segment(bytes.clone());
            self.write(fragment, source, context);
            self.busy.insert(fragment, None);
        }
    }

    fn write(&mut self, fragment: Fragment, source: Source, context: &mut Context) {
        self.unwritten_bytes += fragment.width();
        context.outbox.run(Work::Write { fragment, source });
    }

    /// Takes up the early requests of a shard whose segments have since been built, or passed by.
    pub(crate) fn resume(&mut self, shard: ShardId, context: &mut Context) {
        let unbuilt = context.shards[shard.index()].first_unbuilt();
        let passed = SegmentId { shard, number: 0 }..SegmentId { shard, number: unbuilt };
        let requests: Vec<_> = self.early.extract_if(passed, |_, _| true).collect();
        for (segment, (leader, fragment)) in requests {
            if context.segment(segment).is_some() {
                self.hold(leader, fragment, false, context);
            }
        }
    }

    /// Tells whoever supplies a fragment that a piece of it has come. If that node was asked for all
    /// the pieces at once, it cannot otherwise tell a thin link from a node that is stuck.
    pub(crate) fn report_progress(&self, leader: NodeId, piece: &Piece, context: &mut Context) {
        let Piece { transfer, fragment, .. } = *piece;
        if self.awaits(transfer) && piece.range().end < fragment.width() {
            context.outbox.send(leader, &Message::Pulling(fragment));
        }
    }

    pub(crate) fn pulled(
        &mut self,
        transfer: u64,
        pieces: Option<Vec<Bytes>>,
        context: &mut Context,
    ) {
        let Some(fragment) = self.pulls.remove(&transfer) else { return };
        match pieces {
            Some(pieces) => {
                self.pulled.put(fragment, false);
                self.write(fragment, Source::Pieces(pieces), context);
            }
            None => drop(self.busy.remove(&fragment)),
        }
    }

    pub(crate) fn written(
        &mut self,
        fragment: Fragment,
        result: io::Result<()>,
        context: &mut Context,
    ) {
        let leader = self.busy.remove(&fragment);
        self.unwritten_bytes -= leader.map_or(0, |_| fragment.width());
        let was_confirming = self.pulled.peek_mut(&fragment).is_some_and(std::mem::take);
        if let Err(error) = result {
            self.pulled.pop(&fragment);
            // Expiry may remove a bucket from under a write.
            if !was_confirming && !context.is_expired(fragment.segment) {
                context.outbox.push(Output::Fault(Fault::Disk(error)));
            }
            return;
        }
        context.stats.fragments_written += u64::from(!was_confirming);
        if let Some((leader, asked)) = leader.flatten() {
            context.outbox.send(leader, &Message::Held { fragment, asked });
        }
    }
}
