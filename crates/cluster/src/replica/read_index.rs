//! Linearizable reads on any replica, with no entry in the log: Raft's ReadIndex (Ongaro's dissertation,
//! section 6.4).
//!
//! The reader asks its leader, which notes where its log ends, has a quorum [confirm](super::confirmation)
//! it, and answers. The read may be made once that index has been delivered.
//!
//! The reader also waits for all that its own log had when the read began. So even a leader that lies
//! cannot hide an entry from a replica that has logged it. A tail that is never committed is cut off by
//! the next leader's first entry, and is then no longer waited for.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use super::Replica;
use super::confirmation::Round;
use crate::context::Context;
use crate::event::Event;
use crate::ids::NodeId;
use crate::lane::Lane;
use crate::urgency::Urgency;
use crate::wire::{Item, ShardItem};

/// How long an answer is waited for, before the leader is asked again.
const RETRY: Duration = Duration::from_millis(500);
/// The most requests that a leader keeps.
const REQUESTS: usize = 8192;

#[derive(Default)]
pub(super) struct Reads {
    /// The term to which all indexes and requests here belong.
    term: u64,
    /// This replica's, in the order in which they began.
    own: VecDeque<Read>,
    /// When the leader was asked about the last of those.
    asked: Option<Instant>,
    /// A leader's, in the order in which they came.
    requests: VecDeque<Request>,
    /// Whether it has begun a round for them since the last heartbeat.
    has_begun_round: bool,
}

struct Read {
    id: u64,
    urgency: Urgency,
    own_end: u64,
    leaders_end: Option<u64>,
}

struct Request {
    from: NodeId,
    id: u64,
    urgency: Urgency,
    index: u64,
    /// The last index that had been given out. A quorum for any later entry is as good as a round.
    reserved: u64,
    round: Option<Round>,
}

impl Replica {
    pub(crate) fn begin_read(&mut self, id: u64, urgency: Urgency, context: &mut Context) {
        let own_end = self.node.last_index();
        self.reads.own.push_back(Read { id, urgency, own_end, leaders_end: None });
        self.reads.asked = None;
        self.step_reads(context);
    }

    pub(super) fn take_read_request(
        &mut self,
        from: NodeId,
        (id, urgency): (u64, Urgency),
        context: &mut Context,
    ) {
        self.forget_earlier_term();
        if self.leadership.is_none() || self.reads.requests.len() >= REQUESTS {
            return;
        }
        let (index, reserved) = (self.node.last_index(), self.reserved_end());
        self.reads.requests.push_back(Request { from, id, urgency, index, reserved, round: None });
        // A busy shard has an entry on its way, and is about to have another.
        if urgency == Urgency::Prompt
            || !self.reads.has_begun_round && reserved == self.node.committed()
        {
            self.begin_round_for_reads(context);
        }
    }

    /// An answer serves for all earlier reads too.
    pub(super) fn take_read_index(&mut self, from: NodeId, id: u64, index: u64) {
        self.forget_earlier_term();
        let own = &mut self.reads.own;
        if let Some(at) =
            own.iter().position(|it| it.id == id).filter(|_| self.leader == Some(from))
        {
            own.range_mut(..=at).for_each(|it| _ = it.leaders_end.get_or_insert(index));
        }
    }

    /// For each heartbeat.
    pub(super) fn beat_reads(&mut self, context: &mut Context) {
        self.reads.has_begun_round = false;
        self.reads.asked.take_if(|at| *at + RETRY <= context.now);
        let mut waiting = self.reads.requests.iter().filter(|it| it.round.is_none());
        if waiting.next_back().is_some_and(|it| it.reserved == self.reserved_end()) {
            self.begin_round_for_reads(context);
        }
        self.step_reads(context);
    }

    /// Asks, answers, and ends the reads that need wait no longer.
    pub(super) fn step_reads(&mut self, context: &mut Context) {
        if self.reads.own.is_empty() && self.reads.requests.is_empty() {
            return;
        }
        self.forget_earlier_term();
        self.ask_for_read_index(context);
        while let Some(first) = self.reads.requests.front()
            && (first.reserved < self.node.committed()
                || first.round.is_some_and(|it| self.is_confirmed(it)))
            && let Some(Request { from, id, urgency, index, .. }) = self.reads.requests.pop_front()
        {
            match from == context.config.id {
                true => self.take_read_index(from, id, index),
                false => {
                    self.send_for_read(from, ShardItem::ReadIndex(id, index), urgency, context)
                }
            }
        }
        let (delivered, end) = (self.delivered, self.node.last_index());
        let is_over = |it: &mut Read| {
            it.leaders_end.is_some_and(|index| index.max(it.own_end.min(end)) <= delivered)
        };
        while let Some(Read { id, .. }) = self.reads.own.pop_front_if(is_over) {
            context.events.push_back(Event::Readable { shard: self.shard, id });
        }
    }

    /// A leader that has lied, or whose log a cold start has lost, may have named an index that never comes.
    fn forget_earlier_term(&mut self) {
        let (reads, term) = (&mut self.reads, self.node.term());
        if std::mem::replace(&mut reads.term, term) != term {
            reads.own.iter_mut().for_each(|it| it.leaders_end = None);
            reads.asked = None;
            reads.requests.clear();
        } else if self.leadership.is_none() {
            reads.requests.clear();
        }
    }

    fn ask_for_read_index(&mut self, context: &mut Context) {
        let last = self
            .reads
            .own
            .back()
            .filter(|it| it.leaders_end.is_none() && self.reads.asked.is_none());
        let Some((&Read { id, urgency, .. }, leader)) = last.zip(self.leader) else { return };
        self.reads.asked = Some(context.now);
        match leader == context.config.id {
            true => self.take_read_request(leader, (id, urgency), context),
            false => self.send_for_read(leader, ShardItem::Read(id, urgency), urgency, context),
        }
    }

    fn begin_round_for_reads(&mut self, context: &mut Context) {
        let round = self.begin_round(context);
        let waiting = self.reads.requests.iter_mut().rev().take_while(|it| it.round.is_none());
        waiting.for_each(|it| it.round = Some(round));
        self.reads.has_begun_round = true;
    }

    fn send_for_read(&self, to: NodeId, item: ShardItem, urgency: Urgency, context: &mut Context) {
        let (item, next_beat) =
            (Item::Replica(self.shard, item), context.now + context.config.timing.heartbeat);
        match (context.outbox(to, Lane::Log), urgency) {
            (Some(outbox), Urgency::Prompt) => outbox.push(&item),
            (Some(outbox), Urgency::Lazy) => outbox.push_by(&item, next_beat),
            (None, _) => {}
        }
    }
}
