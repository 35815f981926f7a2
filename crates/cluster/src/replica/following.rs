//! Handing what comes of a leader's log to its [`Feed`], and answering others' fetches.

use std::time::Instant;

use raft::eraftpb::{Entry, Message};

use super::Replica;
use super::adapter::RaftNode;
use super::catch_up::LONG_LAG_BEATS;
use super::dissemination::send_payload;
use super::feed::Feed;
use super::replication::LAG_BEATS;
use crate::context::Context;
use crate::fetch_windows::MAX_FETCH_BYTES;
use crate::ids::{NodeId, ReplicaId};
use crate::log::FOLLOWER_CACHE_BYTES;
use crate::log::wire_bytes;
use crate::payload::{Leader, Payload, PayloadId, Reference};
use crate::storage::{Asker, DiskError, Job, Read};
use crate::wire::fetch::{FetchAnswer, FetchItem, FetchRequest};
use crate::wire::{Position, ShardItem};

impl Replica {
    /// The feed from the leader that Raft now has, if any.
    pub(super) fn feed(&self) -> Option<&Feed> {
        self.feed.as_ref().filter(|feed| self.node.is_led_by(feed.leader))
    }

    /// The feed from a leader of this term, even one that has been given up and may yet be heard.
    pub(super) fn feed_from(&mut self, leader: Leader) -> Option<(&mut Feed, &mut RaftNode)> {
        let feed = self.feed.as_mut().filter(|it| it.leader == leader)?;
        (leader.term == self.node.term()).then_some((feed, &mut self.node))
    }

    pub(super) fn feed_mut(&mut self) -> Option<(&mut Feed, &mut RaftNode)> {
        self.feed_from(self.feed()?.leader)
    }

    /// An old entry must not pass for a sign of life from a leader that has been given up.
    pub(super) fn step_feed(&mut self, context: &mut Context) {
        if self.leadership.is_none()
            && !self.is_installing_snapshot()
            && let Some((feed, raft)) = self.feed_mut()
        {
            let has_stepped = feed.step(raft);
            feed.look_for_gap(raft, context);
            self.dirty |= has_stepped;
        }
    }

    /// Raft rejects a whole append that leaves a gap which the leader does not know of.
    pub(super) fn receive_append(
        &mut self,
        append: Message,
        references: Option<Vec<Reference>>,
        context: &mut Context,
    ) {
        let leader = Leader { id: ReplicaId(append.from), term: append.term };
        let slack = self.append_due(leader.id.node(), context) - context.now;
        match self.feed_from(leader).filter(|(_, raft)| append.to == raft.id().0) {
            Some((feed, raft)) if references.is_some() || feed.is_early(&append, raft) => {
                feed.push_append(append, (references.unwrap_or_default(), slack), raft, context);
                self.election.hear_leader(context);
            }
            _ if references.is_none() => self.step(append, context),
            _ => {}
        }
    }

    pub(super) fn receive_payload(
        &mut self,
        from: NodeId,
        payload: Payload,
        context: &mut Context,
    ) {
        let due = self.append_due(payload.id.leader.id.node(), context);
        match self.feed_from(payload.id.leader) {
            Some((feed, _)) => feed.pass_on(from, payload, due, context),
            None => send_payload(self.shard, payload.alone(), payload.forward_to, due, context),
        }
    }

    pub(super) fn answer_for_payload(&mut self, to: NodeId, id: PayloadId, context: &mut Context) {
        self.advance(context);
        if !self.withholds_entries_from(to)
            && let Some((feed, raft)) = self.feed_from(id.leader)
        {
            feed.answer(to, id.index, raft, context);
        }
    }

    pub(super) fn receive_commit(&mut self, from: NodeId, commit: Position) {
        if self.leader == Some(from) {
            self.dirty |= self.node.commit(commit);
            if let Some((feed, _)) = self.feed_mut().filter(|it| it.0.leader.term == commit.term) {
                feed.reassembly.note_commit(commit.index);
            }
        }
    }

    /// When next to call [`request_overdue_payloads`](Self::request_overdue_payloads).
    pub(crate) fn payload_due(&self, context: &Context) -> Option<Instant> {
        self.feed()?.overdue.poll_timeout(context)
    }

    pub(crate) fn request_overdue_payloads(&mut self, context: &mut Context) {
        let shard = self.shard;
        if let Some((feed, _)) = self.feed_mut() {
            feed.overdue.handle_timeout(shard, context);
        }
    }

    /// Its place in the order in which replicas [fetch](Self::fetch), if it has anything to.
    pub(crate) fn fetching_turn(&self) -> Option<impl Ord + use<>> {
        // The cache keeps whatever is not yet durable.
        let has_room =
            self.log().cache_bytes() <= 2 * FOLLOWER_CACHE_BYTES || self.writes.is_idle();
        self.feed()?.fetching_turn().filter(|_| has_room && !self.is_installing_snapshot())
    }

    /// Whether it is so far behind that its node should fetch every shard, or go on doing so.
    pub(crate) fn is_catching_up(&self, node_was: bool) -> bool {
        match node_was {
            true => self.feed.as_ref().is_some_and(|it| it.lags_by(LAG_BEATS, &self.node)),
            false => self.feed().is_some_and(|it| it.lags_by(LONG_LAG_BEATS, &self.node)),
        }
    }

    pub(crate) fn fetch(&mut self, context: &mut Context) {
        if let Some((feed, raft)) = self.feed_mut() {
            feed.fetch(raft, context);
        }
    }

    pub(super) fn handle_fetch(
        &mut self,
        from: NodeId,
        leader: Leader,
        item: FetchItem,
        context: &mut Context,
    ) {
        match item {
            FetchItem::Holding(holding) => {
                if let Some((feed, raft)) = self.feed_from(leader) {
                    feed.hear_holding(from, holding, raft, context);
                }
            }
            FetchItem::Request(request) => self.answer_fetch(from, leader, request, context),
            FetchItem::Answer(number, it) => self.receive_answer(from, leader, number, it, context),
        }
    }

    fn receive_answer(
        &mut self,
        from: NodeId,
        leader: Leader,
        number: u64,
        answer: FetchAnswer,
        context: &mut Context,
    ) {
        if !matches!(answer, FetchAnswer::Refusal) {
            self.feed.iter_mut().for_each(|feed| feed.catch_up.note_progress(context.now));
        }
        let last = match &answer {
            FetchAnswer::Entries(_, entries) => entries.last().map(|entry| entry.index),
            _ => None,
        };
        self.feed.iter_mut().for_each(|feed| feed.catch_up.note_answer(last));
        if !matches!(answer, FetchAnswer::SnapshotPart(_)) {
            self.feed.iter_mut().for_each(|feed| feed.download.abandon(from));
        }
        match answer {
            FetchAnswer::Entries(previous, entries) => {
                context.note_fetched(from, number, size(&entries));
                if let Some((feed, raft)) = self.feed_from(leader) {
                    feed.reassembly.verify(previous, raft);
                    entries.into_iter().for_each(|entry| feed.reassembly.insert(entry));
                }
            }
            FetchAnswer::SnapshotPart(part) => {
                context.note_fetched(from, number, part.data.len());
                if let Some((feed, _)) = self.feed_from(leader)
                    && let Some((meta, data)) = feed.download.push(from, part)
                {
                    self.receive_snapshot(leader, meta, data, context);
                }
            }
            FetchAnswer::Refusal => {
                context.note_fetched(from, number, 0);
                self.feed.iter_mut().for_each(|feed| feed.catch_up.forget(from));
            }
        }
    }

    fn answer_fetch(
        &mut self,
        to: NodeId,
        leader: Leader,
        mut request: FetchRequest,
        context: &mut Context,
    ) {
        self.advance(context);
        let matched = self.feed_from(leader).map_or(0, |(it, raft)| it.reassembly.matched(raft));
        request.max_bytes = request.max_bytes.clamp(1, MAX_FETCH_BYTES);
        let (range, max_bytes) =
            (request.first..request.last.min(matched) + 1, request.max_bytes as usize);
        let asker = Asker { node: to, leader, number: request.number, end: range.end };
        let needs_snapshot = range.start <= self.log().base();
        if range.is_empty()
            || self.withholds_entries_from(to)
            || needs_snapshot && self.snapshots.is_damaged
        {
            self.send_answer(asker, FetchAnswer::Refusal, context);
        } else if needs_snapshot {
            self.send_snapshot(to, leader, request, context);
        } else if let Some(evicted) = self.log().evicted(range.clone()) {
            let (shard, range, asker) = (self.shard, evicted, Some(asker));
            context.jobs.push_back(Job::Read(Read { shard, range, max_bytes, asker }));
        } else {
            self.send_entries(asker, self.log().cached_range(range, max_bytes), context);
        }
    }

    fn send_entries(&self, to: Asker, entries: Vec<Entry>, context: &mut Context) {
        let answer = FetchAnswer::Entries(self.node.position(entries[0].index - 1), entries);
        self.send_answer(to, answer, context);
    }

    fn send_answer(&self, to: Asker, answer: FetchAnswer, context: &mut Context) {
        let item = ShardItem::Fetch(to.leader, FetchItem::Answer(to.number, answer));
        context.send(to.node, self.shard, item);
    }

    /// Takes the disk's answer. Entries that have left the cache are committed, so they cannot have
    /// been replaced meanwhile, but they may have been trimmed.
    pub(crate) fn entries_read(
        &mut self,
        read: Read,
        entries: Result<Vec<Entry>, DiskError>,
        context: &mut Context,
    ) {
        let is_trimmed = read.range.start <= self.log().base();
        match (read.asker, entries) {
            (Some(asker), _) if is_trimmed || self.feed_from(asker.leader).is_none() => {
                self.send_answer(asker, FetchAnswer::Refusal, context);
            }
            (_, Err(error)) if !is_trimmed => self.halt(error, context),
            (Some(asker), entries) => {
                let mut entries = entries.unwrap_or_default();
                // Otherwise the asker would never get past the oldest entry in the cache.
                let (next, left) = (
                    read.range.start + entries.len() as u64,
                    read.max_bytes.saturating_sub(size(&entries)),
                );
                entries.extend(self.log().cached_range(next..asker.end, left));
                self.send_entries(asker, entries, context);
            }
            (None, entries) => {
                self.read_ahead.push(entries.unwrap_or_default());
                self.dirty = true;
            }
        }
    }
}

fn size(entries: &[Entry]) -> usize {
    entries.iter().map(wire_bytes).sum()
}
