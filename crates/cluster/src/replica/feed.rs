//! How one leader's log reaches a replica, by whatever way, and how the replica passes it on.
//!
//! The leader sends only the head of its log. `reassembly` puts what comes in order, `overdue` asks
//! for payloads that are late, and `catch_up` fetches the rest. Raft sees only ordinary appends, each
//! of which the leader could have sent.

use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use raft::eraftpb::{Message, MessageType};

use super::adapter::RaftNode;
use super::catch_up::{CatchUp, Need};
use super::collector::Collector;
use super::dissemination::send_payload;
use super::overdue::Overdue;
use super::reassembly::Reassembly;
use super::replication::LAG_BEATS;
use super::snapshot_transfer::Download;
use crate::context::Context;
use crate::ids::{NodeId, ShardId};
use crate::lane::Lane;
use crate::payload::{Leader, Payload, PayloadId, Reference};
use crate::wire::fetch::{FetchItem, FetchRequest, Holding};
use crate::wire::{Item, Position, ShardItem};

/// The order in which a node's shards may fetch.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Turn {
    /// It goes first, as its source soon forgets a snapshot that nobody asks for.
    MidSnapshot,
    LastAsked(Option<Instant>),
}

/// Every method's `raft` must be following this leader, or be it.
pub(super) struct Feed {
    shard: ShardId,
    pub(super) leader: Leader,
    pub(super) reassembly: Reassembly,
    pub(super) overdue: Overdue,
    pub(super) catch_up: CatchUp,
    pub(super) download: Download,
    pub(super) collector: Collector,
    /// The last index that is known to have been offered to one region alone.
    pub(super) head_start: u64,
}

impl Feed {
    pub(super) fn new(shard: ShardId, leader: Leader, previous: Option<&Self>) -> Self {
        let (reassembly, download, collector, head_start) = Default::default();
        let catch_up = previous.map(|it| it.catch_up.for_next_leader()).unwrap_or_default();
        let overdue = Overdue::new(leader);
        Self { shard, leader, reassembly, overdue, catch_up, download, collector, head_start }
    }

    /// Whether an append must wait for entries that the leader has already announced.
    pub(super) fn is_early(&self, append: &Message, raft: &RaftNode) -> bool {
        append.index <= self.reassembly.announced && append.index > self.reassembly.received(raft)
    }

    /// Keeps an append's entries. Its forwarders may take `slack` to pass their payloads on.
    pub(super) fn push_append(
        &mut self,
        append: Message,
        (references, slack): (Vec<Reference>, Duration),
        raft: &RaftNode,
        context: &Context,
    ) {
        let reassembly = &mut self.reassembly;
        self.overdue.note_append(context);
        reassembly.note_commit(append.commit);
        reassembly.verify(Position { term: append.log_term, index: append.index }, raft);
        let last = append.entries.last().map_or(append.index, |entry| entry.index);
        reassembly.announced = reassembly.announced.max(last);
        let (received, mut references) =
            (reassembly.received(raft), references.into_iter().peekable());
        for (offset, entry) in append.entries.into_iter().enumerate() {
            match references.next_if(|it| it.offset == offset) {
                None => reassembly.insert(entry),
                Some(_) if entry.index <= received || reassembly.get(entry.index).is_some() => {
                    self.overdue.note_wait(Duration::ZERO);
                }
                Some(reference) => self.overdue.expect(entry.index, reference, slack, context),
            }
        }
    }

    /// Keeps a payload, and passes it on by `due`.
    pub(super) fn pass_on(
        &mut self,
        from: NodeId,
        payload: Payload,
        due: Instant,
        context: &mut Context,
    ) {
        let askers = self.overdue.note_arrival(from, payload.id.index, context.now);
        send_payload(self.shard, payload.alone(), askers, context.now, context);
        self.reassembly.insert(payload.to_entry());
        send_payload(self.shard, payload.alone(), payload.forward_to, due, context);
    }

    /// Answers a request for a payload now, or else when the payload comes.
    pub(super) fn answer(
        &mut self,
        to: NodeId,
        index: u64,
        raft: &RaftNode,
        context: &mut Context,
    ) {
        let id = PayloadId { leader: self.leader, index };
        let logged = raft.log().cached(index).filter(|it| it.term == self.leader.term);
        if let Some(entry) = logged.or(self.reassembly.get(index)) {
            let payload = Payload::new(id, entry);
            send_payload(self.shard, payload, [to], context.now, context);
        } else {
            self.overdue.note_asker(to, index, context.now);
            context.send(to, self.shard, ShardItem::PayloadPending(id));
        }
    }

    /// Gives Raft the entries that follow its log, and what has been committed. Says if it gave any.
    pub(super) fn step(&mut self, raft: &mut RaftNode) -> bool {
        let entries = self.reassembly.take_next(raft);
        let last = entries.last().map(|it| Position { term: it.term, index: it.index });
        if let Some(last) = last {
            let previous = raft.position(entries[0].index - 1);
            raft.step(Message {
                msg_type: MessageType::MsgAppend,
                from: self.leader.id.0,
                to: raft.id().0,
                term: self.leader.term,
                index: previous.index,
                log_term: previous.term,
                entries: entries.into(),
                ..Message::default()
            });
            self.reassembly.verify(last, raft);
        }
        self.overdue.forget_up_to(self.reassembly.received(raft));
        let commit = self.reassembly.commit.min(self.reassembly.matched(raft));
        commit > raft.committed() && raft.commit(raft.position(commit)) || last.is_some()
    }

    /// The next entries, if nobody is going to send them unasked.
    pub(super) fn gap(&self, raft: &RaftNode) -> Option<RangeInclusive<u64>> {
        let (next, expected) = (self.reassembly.received(raft) + 1, self.overdue.first_index());
        let coming = [expected, self.reassembly.first_index()].into_iter().flatten();
        let last = coming.map(|index| index - 1).fold(self.reassembly.announced, u64::min);
        (next <= self.reassembly.announced && expected != Some(next)).then(|| next..=last.max(next))
    }

    /// Whether it lacks what it knew of this many heartbeats ago, and more than one fetch brings.
    pub(super) fn lags_by(&self, beats: usize, raft: &RaftNode) -> bool {
        self.reassembly.received(raft) < self.catch_up.past_end(beats)
            && !self.catch_up.is_within_one_fetch()
    }

    /// Asks a peer for the start of the gap, unless one has yet to answer or none has room.
    pub(super) fn fetch(&mut self, raft: &RaftNode, context: &mut Context) {
        let Some((first, last)) = self.gap(raft).map(RangeInclusive::into_inner) else { return };
        let awaits = |(_, node)| context.fetch_windows.awaits(node, self.shard);
        let (announced, begun_from) = (self.reassembly.announced, self.download.source());
        let need = Need { shard: self.shard, next: first, announced, begun_from };
        if !self.catch_up.asked().is_some_and(awaits)
            && let Some(node) = self.catch_up.choose(need, context)
            && let Some(max_bytes) = context.fetch_windows.room(node)
        {
            let number = context.fetch_windows.note_request(node, self.shard, context.now);
            self.catch_up.note_request(last);
            let request =
                FetchRequest { number, first, last, max_bytes, resume: self.download.resume(node) };
            let request = ShardItem::Fetch(self.leader, FetchItem::Request(request));
            // The answer is timed, so the request must not wait behind this node's own answers.
            if let Some(outbox) = context.outbox(node, Lane::Log) {
                outbox.push_express(&Item::Replica(self.shard, request));
                outbox.want();
            }
        }
    }

    /// Its turn, if it is fetching.
    pub(super) fn fetching_turn(&self) -> Option<Turn> {
        self.catch_up.is_fetching().then(|| match self.download.source() {
            Some(_) => Turn::MidSnapshot,
            None => Turn::LastAsked(self.catch_up.asked().map(|(at, _)| at)),
        })
    }

    /// Begins to fetch, if there is a gap.
    pub(super) fn look_for_gap(&mut self, raft: &RaftNode, context: &mut Context) {
        if self.gap(raft).is_some() && self.catch_up.note_gap() {
            self.catch_up.note_progress(context.now);
            self.tell_holding(|_| true, true, raft, context);
        }
    }

    pub(super) fn beat(&mut self, raft: &RaftNode, context: &mut Context) {
        self.overdue.expire(context.now);
        // Fetching stops short of a payload that is expected, and one this old may never come.
        self.overdue.forget_up_to(self.catch_up.past_end(LAG_BEATS));
        self.catch_up.beat(self.reassembly.announced, self.reassembly.commit, context);
        match self.catch_up.is_fetching() {
            true => self.tell_holding(|_| true, false, raft, context),
            false => self.download = Download::default(),
        }
    }

    pub(super) fn hear_holding(
        &mut self,
        from: NodeId,
        holding: Holding,
        raft: &RaftNode,
        context: &mut Context,
    ) {
        let is_news = !self.catch_up.hear(from, holding, context.now);
        if holding.is_fetching && (is_news || !self.catch_up.is_fetching()) {
            self.tell_holding(|node| node == from, is_news, raft, context);
        }
    }

    fn tell_holding(
        &self,
        is_told: impl Fn(NodeId) -> bool,
        at_once: bool,
        raft: &RaftNode,
        context: &mut Context,
    ) {
        let holding = FetchItem::Holding(Holding {
            base: raft.log().base(),
            last: self.reassembly.matched(raft),
            is_fetching: self.catch_up.is_fetching(),
            can_import: self.catch_up.can_import(context),
        });
        let item = Item::Replica(self.shard, ShardItem::Fetch(self.leader, holding));
        for (_, peer) in context.peers.iter_mut().filter(|(node, _)| is_told(**node)) {
            peer.outbox(Lane::Log).push_express(&item);
            if at_once {
                peer.outbox(Lane::Log).want();
            }
        }
    }
}
