//! How a follower puts payloads back into the appends that refer to them.
//!
//! Raft sees only whole appends, in the order in which they came. To it, one that waits here is
//! delayed, and one that is given up is lost. Heartbeats and commits do not wait.
//!
//! When a payload is overdue, the follower asks the region's standby, then the leader, and in the
//! end gives the append up. A standby that lacks the payload too fetches it once for all who ask.
//!
//! A payload may also be late because the leader's link is full, and asking would then fill it more.
//! So the standby first probes the forwarder. If that answers, the payload is given the time that a
//! node heartbeat takes to come back through the same queues.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use bytes::Bytes;
use raft::eraftpb::Message;

use super::dissemination::{REFERENCE_LIFETIME, send_payload};
use crate::context::Context;
use crate::ids::{NodeId, ReplicaId, ShardId};
use crate::lane::Lane;
use crate::payload::{Payload, PayloadId, Reference, Sources};
use crate::peer::Peer;
use crate::wire::{Item, Position, ShardItem};

/// A payload is overdue after twice the usual wait, plus this, plus its own time at the rate below.
const OVERDUE_MARGIN: Duration = Duration::from_millis(5);
const SLOW_BYTES_PER_S: u32 = 10 << 20;
/// How long a payload waits for its append, and a request for its payload.
const RETENTION: Duration = REFERENCE_LIFETIME.saturating_mul(2);
/// Beyond this much, a payload is kept only if the first append is waiting for it.
const MAX_PAYLOAD_BYTES: usize = 32 << 20;
/// Twice what Raft has in flight.
const MAX_APPENDS: usize = 1024;

pub(super) struct Reassembly {
    shard: ShardId,
    /// All from one leader in one term.
    appends: VecDeque<(Message, Vec<Reference>)>,
    /// What those still lack.
    missing: BTreeMap<PayloadId, Missing>,
    /// Payloads that are not yet in the log, and when each came.
    payloads: BTreeMap<PayloadId, (Instant, Bytes)>,
    payload_bytes: usize,
    /// Who has asked for what this node lacks too, and since when.
    requests: BTreeMap<PayloadId, (Instant, Vec<NodeId>)>,
    /// Since when each payload has been awaited from its forwarder, even if another has sent it.
    awaited: BTreeMap<(PayloadId, NodeId), Instant>,
    /// How long the forwarders' latest payloads came after their appends, the latest first.
    waits: [Duration; 15],
    /// The highest commit that the leader has announced while appends were waiting.
    commit: Option<Position>,
}

enum Missing {
    /// At `due` a neighbour is to be asked, and is given `timeout`.
    AskNeighbour { due: Instant, sources: Sources, timeout: Duration },
    /// At `due` that neighbour has had its time.
    AskLeader { due: Instant, timeout: Duration },
    /// At this time the neighbour said that the payload is on its way.
    Pending { since: Instant, timeout: Duration },
    /// The leader was asked at this time.
    Asked(Instant),
    /// An append has come that its answer would have been ahead of, however slow the link.
    Unanswered,
}

impl Reassembly {
    pub(super) fn new(shard: ShardId) -> Self {
        let (appends, missing, payloads, requests, awaited, waits) = Default::default();
        Self {
            shard,
            appends,
            missing,
            payloads,
            payload_bytes: 0,
            requests,
            awaited,
            waits,
            commit: None,
        }
    }

    pub(super) fn is_waiting(&self) -> bool {
        !self.appends.is_empty()
    }

    /// Drops the waiting appends if this one shows that their leader is sending them again.
    pub(super) fn note_resend(&mut self, append: &Message) {
        let is_resent = |first: &Message| first.term == append.term && append.index <= first.index;
        if !append.entries.is_empty() && self.appends.front().is_some_and(|it| is_resent(&it.0)) {
            self.drop_appends();
        }
    }

    /// Queues an append. Its forwarder may take `slack` to pass a payload on.
    pub(super) fn push_append(
        &mut self,
        append: Message,
        references: Vec<Reference>,
        slack: Duration,
        context: &Context,
    ) {
        if let Some((first, _)) = self.appends.front() {
            if append.term < first.term {
                return;
            } else if (append.term, append.from) != (first.term, first.from) {
                self.drop_appends();
            }
        }
        let leader = context.peers.get(&ReplicaId(append.from).node());
        for missing in self.missing.values_mut() {
            let has_echoed = |time| leader.is_some_and(|it| it.has_echoed_after(time));
            *missing = match *missing {
                Missing::Pending { since, timeout } if has_echoed(since) => {
                    Missing::AskLeader { due: context.now + timeout, timeout }
                }
                Missing::Asked(at) if has_echoed(at) => Missing::Unanswered,
                _ => continue,
            };
        }
        if self.appends.len() >= MAX_APPENDS {
            return;
        }
        for reference in &references {
            let id = payload_id(&append, reference);
            if self.payloads.contains_key(&id) {
                self.note_wait(Duration::ZERO);
                continue;
            }
            self.awaited.insert((id, reference.sources.forwarder), context.now);
            let transfer = Duration::from_secs(reference.len.into()) / SLOW_BYTES_PER_S;
            let timeout = slack.max(2 * self.usual_wait()) + OVERDUE_MARGIN + transfer;
            self.missing.insert(id, Missing::new(id, reference.sources, timeout, context));
        }
        self.appends.push_back((append, references));
    }

    /// The next append for a log that ends at `last_index`, if it need wait no longer.
    pub(super) fn pop_append(&mut self, last_index: u64) -> Option<Message> {
        let (mut append, references) = self.appends.pop_front_if(|(append, references)| {
            let is_awaited = |it| self.missing.contains_key(&payload_id(append, it));
            // Raft rejects one that leaves a gap, whatever is in it.
            append.index > last_index || !references.iter().any(is_awaited)
        })?;
        let mut whole = append.entries.len();
        for reference in &references {
            let id = payload_id(&append, reference);
            self.missing.remove(&id);
            match self.payloads.remove(&id) {
                Some((_, data)) => {
                    self.payload_bytes -= data.len();
                    append.entries[reference.offset].data = data;
                }
                None => whole = whole.min(reference.offset),
            }
        }
        // The leader could have sent just these, and lost the rest.
        append.entries.truncate(whole);
        Some(append)
    }

    /// Only a forwarder's copy is timed. One that was asked for would measure the timeout itself.
    pub(super) fn note_arrival(&mut self, from: NodeId, id: PayloadId, now: Instant) {
        if let Some(since) = self.awaited.remove(&(id, from)) {
            self.note_wait(RETENTION.min(now - since));
        }
    }

    /// Keeps a payload until its append is ready.
    pub(super) fn push_payload(
        &mut self,
        from: NodeId,
        id: PayloadId,
        data: Bytes,
        context: &mut Context,
    ) {
        // A forwarder has sent it to those who asked, too.
        if let Some((_, askers)) = self.requests.remove(&id).filter(|_| from == id.leader.node()) {
            send_payload(self.shard, Payload::new(id, data.clone()), askers, context.now, context);
        }
        let is_next = self.missing.first_key_value().is_some_and(|(first, _)| *first == id);
        if self.payloads.contains_key(&id) || self.payload_bytes >= MAX_PAYLOAD_BYTES && !is_next {
            return;
        }
        self.missing.remove(&id);
        self.payload_bytes += data.len();
        self.payloads.insert(id, (context.now, data));
    }

    /// Answers a request from here or from the `logged` entry, or else when the payload comes.
    pub(super) fn answer(
        &mut self,
        from: NodeId,
        id: PayloadId,
        logged: Option<Bytes>,
        context: &mut Context,
    ) {
        match logged.or_else(|| self.payloads.get(&id).map(|(_, data)| data.clone())) {
            Some(data) => {
                send_payload(self.shard, Payload::new(id, data), [from], context.now, context)
            }
            None => {
                self.requests.entry(id).or_insert((context.now, Vec::new())).1.push(from);
                self.send_pending(from, id, context);
            }
        }
    }

    pub(super) fn send_pending(&self, to: NodeId, id: PayloadId, context: &mut Context) {
        send(self.shard, to, ShardItem::PayloadPending(id), context);
    }

    pub(super) fn note_pending(&mut self, id: PayloadId, now: Instant) {
        if let Some(missing) = self.missing.get_mut(&id)
            && let Missing::AskLeader { timeout, .. } = *missing
        {
            *missing = Missing::Pending { since: now, timeout };
        }
    }

    /// Notes a commit that may cover entries which are waiting here.
    pub(super) fn note_commit(&mut self, commit: Position) {
        if !self.appends.is_empty() {
            self.commit = self.commit.max(Some(commit));
        }
    }

    /// That commit, until it has been taken with no append left waiting.
    pub(super) fn take_commit(&mut self) -> Option<Position> {
        if self.appends.is_empty() { self.commit.take() } else { self.commit }
    }

    /// Drops any other leader's appends.
    pub(super) fn follow(&mut self, leader: ReplicaId) {
        if self.appends.front().is_some_and(|(append, _)| append.from != leader.0) {
            self.drop_appends();
        }
    }

    pub(super) fn poll_timeout(&self) -> Option<Instant> {
        self.missing.values().filter_map(Missing::due).min()
    }

    /// Asks for what is overdue.
    pub(super) fn handle_timeout(&mut self, context: &mut Context) {
        for (id, missing) in &mut self.missing {
            if let Some((node, question)) = missing.poll_question(*id, context) {
                send(self.shard, node, question, context);
            }
        }
    }

    /// Gives up what will not come, and drops what will not be needed.
    pub(super) fn expire(&mut self, now: Instant) {
        let first = self.missing.first_key_value().map(|(id, _)| (id.leader, id.term));
        let start = self.appends.front().map_or(0, |(append, _)| append.index);
        let may_be_needed =
            |id: &PayloadId| first == Some((id.leader, id.term)) && id.index > start;
        self.payloads.retain(|id, (at, _)| now < *at + RETENTION || may_be_needed(id));
        self.payload_bytes = self.payloads.values().map(|(_, data)| data.len()).sum();
        self.missing.retain(|_, missing| !matches!(missing, Missing::Unanswered));
        self.awaited.retain(|_, since| now < *since + RETENTION);
        self.requests.retain(|_, (at, _)| now < *at + RETENTION);
    }

    fn drop_appends(&mut self) {
        (self.appends, self.missing, self.commit) = Default::default();
    }

    fn note_wait(&mut self, wait: Duration) {
        self.waits.rotate_right(1);
        self.waits[0] = wait;
    }

    /// The third longest, which one slow forwarder does not move. When many are slow it grows, so that an
    /// overloaded region does not ask for everything twice.
    fn usual_wait(&self) -> Duration {
        *self.waits.clone().select_nth_unstable(self.waits.len() * 4 / 5).1
    }
}

impl Missing {
    fn new(id: PayloadId, sources: Sources, wait: Duration, context: &Context) -> Self {
        let leader = context.peers.get(&id.leader.node());
        // The latest round trip may be as long as a pause of this node's own.
        let round_trip = leader.and_then(Peer::distance).unwrap_or_default();
        let timeout = match has_standby(id, sources, context) {
            // It may have to ask the leader itself.
            true => wait + round_trip + context.config.timing.heartbeat / 2,
            // A shorter stall is over long before the leader could help.
            false => OVERDUE_MARGIN.max(round_trip / 4),
        };
        Self::AskNeighbour { due: context.now + wait, sources, timeout }
    }

    fn due(&self) -> Option<Instant> {
        match self {
            Self::AskNeighbour { due, .. } | Self::AskLeader { due, .. } => Some(*due),
            _ => None,
        }
    }

    /// Whom to ask now, and what, if anyone.
    fn poll_question(&mut self, id: PayloadId, context: &Context) -> Option<(NodeId, ShardItem)> {
        self.due().filter(|due| *due <= context.now)?;
        if let Self::AskNeighbour { sources, timeout, .. } = *self {
            let (neighbour, question) = match has_standby(id, sources, context) {
                true => (sources.standby, ShardItem::PayloadRequest(id)),
                false => (sources.forwarder, ShardItem::PayloadProbe(id)),
            };
            if context.is_live(neighbour) {
                *self = Self::AskLeader { due: context.now + timeout, timeout };
                return Some((neighbour, question));
            }
        }
        *self = Self::Asked(context.now);
        Some((id.leader.node(), ShardItem::PayloadRequest(id)))
    }
}

/// Whether the standby is neither this node nor the leader.
fn has_standby(id: PayloadId, sources: Sources, context: &Context) -> bool {
    ![context.config.id, id.leader.node()].contains(&sources.standby)
}

fn send(shard: ShardId, to: NodeId, item: ShardItem, context: &mut Context) {
    if let Some(outbox) = context.outbox(to, Lane::Log) {
        outbox.push(&Item::Replica(shard, item));
    }
}

fn payload_id(append: &Message, reference: &Reference) -> PayloadId {
    let index = append.entries[reference.offset].index;
    PayloadId { leader: ReplicaId(append.from), term: append.term, index }
}
