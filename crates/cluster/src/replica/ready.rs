//! Turning what Raft has decided into writes, messages and events.
//!
//! The rule: a vote or an acknowledgement leaves only once every earlier write is durable. A
//! leader's appends need only its term to be, so they overlap with its own write. A pre-vote and the
//! rejection of an append count towards no election and no commit, and wait for nothing.

use std::time::Instant;

use bytes::Bytes;
use raft::Storage;
use raft::eraftpb::{Entry, EntryType, Message, MessageType};

use super::Replica;
use super::adapter::{HeartbeatFields, HeartbeatResponseFields};
use super::replication::LAG_BEATS;
use crate::context::Context;
use crate::event::Event;
use crate::ids::ReplicaId;
use crate::lane::Lane;
use crate::log::{FOLLOWER_CACHE_BYTES, is_proposal};
use crate::storage::{ShardState, ShardWrite, SnapshotMeta};
use crate::wire::{Item, ShardItem};

/// Enough for a leader to feed the followers that are not far behind.
const LEADER_CACHE_BYTES: usize = 8 << 20;

/// What has been decided and is not yet durable.
pub(super) struct Writes {
    /// Waiting for the disk to be free.
    gathering: Option<(ShardWrite, Waiting)>,
    /// When that should begin, if it is only entries. Anything else is due at once.
    due: Option<Instant>,
    syncing: Option<Waiting>,
    durable: ShardState,
}

/// What follows from one write being durable.
#[derive(Default)]
struct Waiting {
    /// The last `Ready` that the write covers.
    ready: u64,
    messages: Vec<Message>,
    state: ShardState,
    snapshot: Option<u64>,
}

impl Writes {
    pub(super) fn new(durable: ShardState) -> Self {
        Self { gathering: None, due: None, syncing: None, durable }
    }

    /// The next write, which will also carry the shard's latest state.
    pub(super) fn next(&mut self) -> &mut ShardWrite {
        self.due = None;
        &mut self.gathering.get_or_insert_default().0
    }

    pub(super) fn is_idle(&self) -> bool {
        self.gathering.is_none() && self.syncing.is_none()
    }

    pub(super) fn durable(&self) -> ShardState {
        self.durable
    }

    /// Whether a request for a vote, or an answer to one, is waiting for a write.
    pub(super) fn holds_votes(&self) -> bool {
        use MessageType::{
            MsgRequestPreVote, MsgRequestPreVoteResponse, MsgRequestVote, MsgRequestVoteResponse,
        };
        let waiting = self.gathering.iter().map(|(_, waiting)| waiting).chain(&self.syncing);
        waiting.flat_map(|it| &it.messages).any(|message| {
            matches!(
                message.msg_type,
                MsgRequestPreVote
                    | MsgRequestPreVoteResponse
                    | MsgRequestVote
                    | MsgRequestVoteResponse
            )
        })
    }

    fn latest(&mut self) -> Option<&mut Waiting> {
        self.gathering.as_mut().map(|(_, waiting)| waiting).or(self.syncing.as_mut())
    }

    fn append(&mut self, entries: Vec<Entry>, due: Instant) {
        let Some(first) = entries.first().map(|entry| entry.index) else { return };
        self.due = if self.gathering.is_some() { self.due.min(Some(due)) } else { Some(due) };
        let gathered = &mut self.gathering.get_or_insert_default().0.entries;
        gathered.truncate(gathered.partition_point(|entry| entry.index < first));
        gathered.extend(entries);
    }
}

impl Replica {
    pub(crate) fn advance(&mut self, context: &mut Context) {
        if std::mem::take(&mut self.dirty) {
            self.take_ready(None, context);
        }
    }

    /// Whether there is more to do at once. A long replay is done a megabyte at a time, with a
    /// return to the driver in between.
    pub(crate) fn has_backlog(&self) -> bool {
        let is_late = self.delivered < self.applied && !self.read_ahead.is_reading();
        self.dirty || self.node.has_ready() || self.may_deliver() && is_late
    }

    pub(crate) fn resume(&mut self) {
        self.dirty = self.has_backlog();
    }

    /// `snapshot` is the one that Raft has just accepted, if any.
    pub(super) fn take_ready(
        &mut self,
        snapshot: Option<(SnapshotMeta, Bytes)>,
        context: &mut Context,
    ) {
        let mut ready = self.node.ready();
        let (entries, committed) = (ready.take_entries(), ready.take_committed_entries());
        let messages = [ready.take_messages(), ready.take_persisted_messages()];
        let mut reconfigured = snapshot.is_some();
        if let Some((meta, snapshot)) = snapshot {
            self.install_snapshot(meta, snapshot, context);
        }
        reconfigured |= entries.first().is_some_and(|entry| entry.index <= self.logged())
            || entries.iter().any(|entry| entry.entry_type != EntryType::EntryNormal);
        self.node.log_mut().append(&entries);
        self.writes.append(entries, self.ack_deadline(context));
        if self.state.term != self.node.term() {
            self.writes.next();
        }
        self.state.term = self.node.term();
        self.state.commit = self.node.committed();
        self.time_commits(context);

        let number = ready.number();
        self.node.finish_ready(ready);
        match self.writes.latest() {
            Some(waiting) => waiting.ready = number,
            None => self.node.on_persist_ready(number),
        }
        for message in messages.into_iter().flatten() {
            self.dispatch(message, context);
        }
        if reconfigured {
            self.follow_membership(context);
        }
        self.deliver_late(context);
        committed.into_iter().for_each(|entry| self.apply(entry, context));
        self.deliver_ahead(context);
        let evicted = self.log().evicted(self.delivered + 1..self.applied + 1);
        context.jobs.extend(evicted.and_then(|range| self.read_ahead.read(self.shard, range)));

        let durable = self.applied.min(self.node.persisted());
        self.node.advance_apply_to(durable);
        let leading = self.leadership.is_some();
        let keep_bytes = if leading { LEADER_CACHE_BYTES } else { FOLLOWER_CACHE_BYTES };
        self.node.log_mut().evict(durable, keep_bytes);
        self.freshness.reach(self.delivered, context.now);
        self.open_if_applied(context);
        self.step_reads(context);
        self.want_frames(context);
    }

    /// The last index that has come out of a `Ready`.
    pub(super) fn logged(&self) -> u64 {
        self.log().last_index().unwrap_or_default()
    }

    fn apply(&mut self, entry: Entry, context: &mut Context) {
        self.applied = entry.index;
        if entry.entry_type != EntryType::EntryNormal {
            // Saving the commit index keeps a cold start from waiting for nodes that have left.
            self.writes.next();
            self.follow_membership(context);
        }
        // Raft has no data for an entry that has left the cache.
        let is_whole = self.log().cached(entry.index).is_some();
        if entry.index == self.delivered + 1 && self.may_deliver() && is_whole {
            self.deliver(entry, context);
        }
    }

    fn may_deliver(&self) -> bool {
        self.delivery_credit > 0
    }

    /// Delivers entries that Raft applied while the application had no room for them.
    fn deliver_late(&mut self, context: &mut Context) {
        while self.may_deliver()
            && let next = self.delivered + 1
            && let cached = self.node.log().cached(next).filter(|_| next <= self.applied)
            && let Some(entry) = self.read_ahead.take(next).or_else(|| cached.cloned())
        {
            self.deliver(entry, context);
        }
    }

    fn deliver(&mut self, entry: Entry, context: &mut Context) {
        self.delivered = entry.index;
        self.delivery_credit = self.delivery_credit.saturating_sub(entry.data.len());
        if is_proposal(&entry) {
            if let Some(leadership) = &mut self.leadership {
                leadership.note_applied(entry.data.len());
            }
            let Entry { index, data, .. } = entry;
            context.events.push_back(Event::Applied { shard: self.shard, index, data });
        }
    }

    /// A committed entry is on a majority of disks, so the application need not wait for this one.
    fn deliver_ahead(&mut self, context: &mut Context) {
        while self.delivered < self.state.commit
            && self.may_deliver()
            && self.delivered >= self.applied
            && self.applied >= self.node.persisted()
            && let Some(entry) = self.log().cached(self.delivered + 1)
        {
            self.deliver(entry.clone(), context);
        }
    }

    /// Has Raft go by the applied membership, or by a later cold start's that names this replica.
    pub(super) fn follow_membership(&mut self, context: &mut Context) {
        let (id, log) = (self.id(), self.node.log());
        let applied = log.membership_at(self.applied);
        let is_disowned = self.shard.0 == 0 && applied.disowns(&context.node_list, id.node());
        context.learn_from_log(&applied.node_list, is_disowned);
        let later = log.memberships_from(self.applied);
        let named = later.clone().any(|membership| membership.contains(id));
        let cold = later.rev().find(|membership| membership.cold && membership.contains(id));
        self.membership = cold.unwrap_or(applied).clone();
        if named {
            self.become_whole();
        }

        if !self.membership.contains(id) && self.leadership.is_some() {
            self.step_down(context);
        }
        self.node.reconfigure(&self.membership);
        self.enlist_voters(context);
    }

    /// Notes that the log holds all that this node ever acknowledged, even if it was emptied since.
    pub(super) fn become_whole(&mut self) {
        if !std::mem::replace(&mut self.state.whole, true) {
            self.writes.next();
        }
    }

    /// Sends a message now, or holds it until the writes that it speaks for are durable.
    pub(super) fn dispatch(&mut self, message: Message, context: &mut Context) {
        use MessageType::{MsgAppend, MsgHeartbeat, MsgHeartbeatResponse, MsgTimeoutNow};
        let promises_nothing = matches!(
            message.msg_type,
            MsgAppend | MsgHeartbeat | MsgHeartbeatResponse | MsgTimeoutNow
        );
        self.election.note_sent(&message, context);
        let is_advice = matches!(
            (message.msg_type, message.reject),
            (MessageType::MsgRequestPreVoteResponse, false)
                | (MessageType::MsgAppendResponse, true)
        );
        let free = is_advice || promises_nothing && message.term <= self.writes.durable.term;
        if !free && message.msg_type != MessageType::MsgAppendResponse {
            self.writes.due = None;
        }
        match self.writes.latest() {
            Some(waiting) if !free => waiting.messages.push(message),
            _ => self.transmit(message, context),
        }
    }

    fn transmit(&mut self, mut message: Message, context: &mut Context) {
        let (kind, accepted) = (message.msg_type, !message.reject);
        let (now, due) = (context.now, self.ack_deadline(context));
        let complete = self.writes.durable.whole;
        let to = ReplicaId(message.to).node();
        let bypassed = kind == MessageType::MsgHeartbeat && self.bypasses(to, context);
        let Some(outbox) = context.outbox(to, Lane::Log) else { return };
        if kind == MessageType::MsgHeartbeat {
            let leader_commit =
                if self.node.has_committed_in_term() { self.node.committed() } else { 0 };
            let caught_up = self.follower(ReplicaId(message.to)).is_some_and(|it| it.caught_up);
            HeartbeatFields { leader_commit, caught_up, bypassed }.write(&mut message);
        } else if kind == MessageType::MsgHeartbeatResponse {
            let feed = self.feed().filter(|it| it.leader.term == message.term);
            let lagging = feed.is_some_and(|it| it.lags_by(LAG_BEATS, &self.node));
            HeartbeatResponseFields { complete, lagging }.write(&mut message);
        }
        let item = match self.leadership.as_mut().filter(|it| it.term() == message.term) {
            Some(it) if kind == MessageType::MsgAppend => it.dissemination.abridge(message, now),
            _ => ShardItem::Raft(message),
        };
        let item = Item::Replica(self.shard, item);
        match kind {
            MessageType::MsgHeartbeat | MessageType::MsgHeartbeatResponse => {
                outbox.push_express(&item);
            }
            MessageType::MsgAppendResponse if accepted => outbox.push_by(&item, due),
            _ => outbox.push(&item),
        }
    }

    /// When this shard would have the next write begin, if it has anything for one.
    pub(crate) fn write_due(&self, context: &Context) -> Option<Instant> {
        self.writes.gathering.as_ref()?;
        Some(self.writes.due.unwrap_or(context.now))
    }

    /// This shard's part of the write that is about to begin.
    pub(crate) fn take_write(&mut self) -> Option<ShardWrite> {
        let (mut write, mut waiting) = self.writes.gathering.take()?;
        write.state = self.state;
        waiting.state = self.state;
        waiting.snapshot = write.snapshot.as_ref().map(|meta| meta.index);
        self.writes.syncing = Some(waiting);
        Some(write)
    }

    /// The write in flight is durable.
    pub(crate) fn written(&mut self, context: &mut Context) {
        let Some(waiting) = self.writes.syncing.take() else { return };
        self.writes.durable = waiting.state;
        self.node.on_persist_ready(waiting.ready);
        self.dirty = true;
        for message in waiting.messages {
            self.transmit(message, context);
        }
        if let Some(index) = waiting.snapshot {
            self.snapshot_is_recorded(index, context);
        }
    }
}
