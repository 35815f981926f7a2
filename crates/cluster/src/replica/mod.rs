//! This node's replica of one shard: a Raft node, and the rules around it.
//!
//! Raft's own timers are never ticked, and its configuration is only ever set to match a
//! [`Membership`] from the log. The parts:
//!
//! - `ready`: what Raft has decided becomes writes, messages and events, in a safe order;
//! - `delayed_ack`: how long a write or an acknowledgement can wait;
//! - `election`: giving up on a leader, and standing in turn;
//! - `cold_start`: resuming when no election can be won;
//! - `leader`, `replication`, `reconfiguration`: leading, feeding followers, and changing who votes
//!   and who leads;
//! - `dissemination`, `reassembly`: how large entries reach a region through one of its nodes;
//! - `lease`: for how long a leader can rule out a successor;
//! - `snapshot`: saving, sending and installing snapshots, and trimming;
//! - `health`: how up to date this replica is;
//! - `adapter`: all that touches the `raft` crate's state.

mod adapter;
mod cold_start;
mod delayed_ack;
mod dissemination;
mod election;
mod health;
mod leader;
mod lease;
mod ready;
mod reassembly;
mod reconfiguration;
mod replication;
mod snapshot;
#[cfg(test)]
mod tests;

use std::sync::Arc;
use std::time::Instant;

use raft::eraftpb::{Message, MessageType};

use self::adapter::{HeartbeatFields, HeartbeatResponseFields, RaftNode};
use self::cold_start::Ballot;
use self::delayed_ack::DelayedAck;
use self::dissemination::send_payload;
use self::election::Election;
use self::health::Freshness;
use self::leader::Leadership;
pub use self::leader::{MAX_ENTRY_BYTES, ProposeError};
use self::ready::Writes;
use self::reassembly::Reassembly;
use self::snapshot::Snapshots;
use crate::context::Context;
use crate::event::Event;
use crate::ids::{NodeId, ReplicaId, ShardId};
use crate::log::Log;
use crate::membership::Membership;
use crate::payload::{Payload, PayloadId, Reference};
use crate::storage::{DiskError, LogReader, ShardState, StoredShard};
use crate::wire::{Position, ShardItem};

pub(crate) struct Replica {
    shard: ShardId,
    node: RaftNode,
    /// The id that it took over from an earlier process, if any.
    kept: Option<ReplicaId>,
    /// As of the last `Ready`, so never ahead of the entries given to `writes`.
    state: ShardState,
    /// How far Raft has applied, which is never beyond what is durable here.
    applied: u64,
    /// How far the application has been given entries, which may be further, or less far if it
    /// has no room for them.
    delivered: u64,
    /// How many more bytes of entries it will take. The last entry may overdraw this.
    pub(crate) delivery_credit: usize,
    /// The membership that Raft is going by.
    membership: Arc<Membership>,
    /// Whether there has been input since the last `advance`.
    dirty: bool,
    writes: Writes,
    delayed_ack: DelayedAck,
    reassembly: Reassembly,
    snapshots: Snapshots,
    election: Election,
    ballot: Option<Ballot>,
    leadership: Option<Leadership>,
    /// How many `Leading` events the application has yet to poll.
    unpolled_leadings: usize,
    /// The leader that the application was last told of.
    leader: Option<NodeId>,
    freshness: Freshness,
    /// The term and the stamp of the last heartbeat, for the answer to repeat.
    echo: (u64, u64),
}

impl Replica {
    /// Starts from what the disk holds, under a new id that has no vote, unless a restart marker
    /// vouches for a `former` one that has.
    pub(crate) fn recover(
        shard: ShardId,
        stored: StoredShard,
        former: Option<ReplicaId>,
        reader: Arc<dyn LogReader>,
        context: &mut Context,
    ) -> Result<Self, DiskError> {
        let StoredShard { mut state, snapshot, last_index } = stored;
        let mut log = Log::empty(shard, reader);
        let snapshot = snapshot.map(|(meta, snapshot)| {
            log.install(&meta);
            context.events.push_back(Event::Restore { shard, index: meta.index, snapshot });
            meta
        });
        log.scan(last_index)?;
        let applied = log.base();
        if state.commit > last_index.max(applied) {
            return Err(DiskError::Damaged(format!("shard {shard} lacks committed entries")));
        }
        state.commit = state.commit.max(applied);
        context.learn(&log.membership_at(state.commit).node_list);
        let founded_at = log.memberships_from(state.commit).map(|it| it.founded_at);
        context.expiry.founded_at = founded_at.fold(context.expiry.founded_at, Ord::max);

        // A learner has nothing to keep, and must show afresh that it is complete.
        let votes = |id: &ReplicaId| log.memberships_from(state.commit).any(|it| it.contains(*id));
        let kept = former.filter(|id| id.node() == context.config.id).filter(votes);
        let id = kept.unwrap_or_else(|| ReplicaId::fresh(context.config.id, &mut context.rng));
        let membership = log.membership_at(applied).clone();
        let mut recovered = Self {
            shard,
            kept,
            node: RaftNode::start(id, log, state, applied, &membership),
            state,
            applied,
            delivered: applied,
            delivery_credit: usize::MAX,
            membership,
            dirty: true,
            writes: Writes::new(state),
            delayed_ack: DelayedAck::default(),
            reassembly: Reassembly::new(shard),
            snapshots: Snapshots::new(snapshot, context),
            election: Election::default(),
            ballot: None,
            leadership: None,
            unpolled_leadings: 0,
            leader: None,
            freshness: Freshness::default(),
            echo: (0, 0),
        };
        if kept.is_some() {
            // It may have voted in this term, and votes are not written down.
            recovered.node.abstain();
            recovered.follow_membership(context);
        }
        Ok(recovered)
    }

    pub(crate) fn leader(&self) -> Option<NodeId> {
        self.leader
    }

    pub(crate) fn handle(&mut self, from: NodeId, item: ShardItem, context: &mut Context) {
        match item {
            ShardItem::Raft(append) if append.msg_type == MessageType::MsgAppend => {
                self.receive_append(append, Vec::new(), context);
            }
            ShardItem::Raft(message) => self.step(message, context),
            ShardItem::AbridgedAppend(append, references) => {
                self.receive_append(append, references, context);
            }
            ShardItem::Payload(payload) => self.receive_payload(from, payload, context),
            ShardItem::PayloadRequest(id) => self.receive_payload_request(from, id, context),
            ShardItem::Commit(position) => {
                if self.leader == Some(from) {
                    self.dirty |= self.node.commit(position);
                    self.reassembly.note_commit(position);
                }
            }
            ShardItem::PayloadProbe(id) => self.reassembly.send_pending(from, id, context),
            ShardItem::PayloadPending(id) => self.reassembly.note_pending(id, context.now),
            ShardItem::Report(report) => {
                self.take_on(&report, context);
                self.hear_report(report, context);
            }
            ShardItem::RecoveryVoteRequest { envelope, founding } => {
                self.handle_recovery_vote_request(envelope, founding, context)
            }
            ShardItem::Snapshot(envelope, meta, data) => {
                self.receive_snapshot(envelope, meta, data, context);
            }
        }
    }

    /// Does whatever goes by the clock.
    pub(crate) fn beat(&mut self, context: &mut Context) {
        self.reassembly.expire(context.now);
        self.step_appends(context);
        self.advance(context);
        self.trim(context);
        if context.disk_is_full {
            // No election has been tried meanwhile, so none has failed.
            return self.election.lack_quorum(context);
        }
        if self.leadership.is_some() {
            self.lead(context);
        } else {
            self.watch_leader(context);
        }
        if self.leader.is_none() {
            self.stand_in_turn(context);
            self.start_cold(context);
            self.broadcast_report(context);
        }
    }

    /// When next to call [`request_overdue_payloads`](Self::request_overdue_payloads).
    pub(crate) fn payload_due(&self) -> Option<Instant> {
        self.reassembly.poll_timeout()
    }

    pub(crate) fn request_overdue_payloads(&mut self, context: &mut Context) {
        self.reassembly.handle_timeout(context);
    }

    fn receive_append(
        &mut self,
        append: Message,
        references: Vec<Reference>,
        context: &mut Context,
    ) {
        self.reassembly.note_resend(&append);
        let is_next = !self.reassembly.is_waiting() || self.leader.is_none();
        if references.is_empty() && is_next {
            return self.step(append, context);
        }
        if append.to == self.id().0 {
            let leader = ReplicaId(append.from);
            let commit = Position { term: append.term, index: append.commit };
            let slack = self.append_due(leader.node(), context) - context.now;
            self.reassembly.push_append(append, references, slack, context);
            if self.node.leader() == Some(leader) {
                self.reassembly.note_commit(commit);
            }
            self.step_appends(context);
        }
    }

    fn receive_payload(&mut self, from: NodeId, payload: Payload, context: &mut Context) {
        let Payload { id, forward_to, data } = payload;
        let due = self.append_due(id.leader.node(), context);
        send_payload(self.shard, Payload::new(id, data.clone()), forward_to, due, context);
        let position = Position { term: id.term, index: id.index };
        let is_logged = self.is_from_leader(id) && self.end() >= position;
        self.reassembly.note_arrival(from, id, context.now);
        if !is_logged || self.reassembly.is_waiting() {
            self.reassembly.push_payload(from, id, data, context);
            self.step_appends(context);
        }
    }

    fn receive_payload_request(&mut self, from: NodeId, id: PayloadId, context: &mut Context) {
        self.advance(context);
        let entry =
            self.log().cached(id.index).filter(|it| it.term == id.term && self.is_from_leader(id));
        self.reassembly.answer(from, id, entry.map(|it| it.data.clone()), context);
        if let Some(leadership) = self.leadership.as_ref().filter(|_| self.is_from_leader(id)) {
            leadership.dissemination.note_request(from, id.index, context);
        }
    }

    fn is_from_leader(&self, id: PayloadId) -> bool {
        (self.node.leader(), self.node.term()) == (Some(id.leader), id.term)
    }

    /// Gives Raft the appends that need wait no longer, and what has been committed meanwhile.
    fn step_appends(&mut self, context: &mut Context) {
        // An old append must not pass for a sign of life from a leader that has been given up.
        if self.leader.is_none() {
            return;
        }
        while let Some(append) = self.reassembly.pop_append(self.node.last_index()) {
            self.step(append, context);
        }
        if let Some(Position { term, index }) = self.reassembly.take_commit() {
            let index = index.min(self.node.last_index());
            self.dirty |= self.node.commit(Position { term, index });
        }
    }

    fn step(&mut self, message: Message, context: &mut Context) {
        // This is what keeps a restarted node from voting or answering for its former self.
        if message.to != self.id().0 {
            return;
        }
        let (kind, from) = (message.msg_type, ReplicaId(message.from));
        if kind == MessageType::MsgTimeoutNow && self.node.cannot_campaign() {
            return;
        }
        // Only a machine that was put back with its memory can come to this. Halting ends the
        // restart marker.
        let forgot = kind == MessageType::MsgHeartbeat
            && message.term >= self.node.term()
            && message.commit > self.node.last_index();
        if forgot && self.kept == Some(self.id()) {
            let error = format!("shard {} lacks entries that it acknowledged", self.shard);
            return self.halt(DiskError::Damaged(error), context);
        }
        let (term, heartbeat) = (message.term, HeartbeatFields::read(&message));
        let response = HeartbeatResponseFields::read(&message);
        self.node.step(message);
        self.dirty = true;
        self.observe_role(context);
        if term == self.node.term() {
            self.hear_follower(from, context);
            if let Some(response) = response {
                self.note_answer(from, response.complete, response.lease_stamp);
            }
            if self.node.leader() == Some(from) {
                self.election.hear_leader(context);
                if let Some(heartbeat) = heartbeat {
                    self.echo = (term, heartbeat.lease_stamp);
                    self.freshness.hear_commit(from.node(), heartbeat.leader_commit, context);
                    if heartbeat.caught_up {
                        self.become_whole();
                    }
                }
            }
        }
    }

    /// Catches up with a change in who leads. Must follow anything that could cause one, so that
    /// `NotLeading` comes before any other leader's entries.
    fn observe_role(&mut self, context: &mut Context) {
        let leads_in = (self.node.leader() == Some(self.id())).then_some(self.node.term());
        if self.leadership.as_ref().map(Leadership::term) != leads_in {
            self.end_leadership(context);
            if leads_in.is_some() {
                self.begin_leadership(context);
            }
        }
        let node = self.node.leader().map(ReplicaId::node);
        if node != self.leader {
            if node.is_none() {
                self.election.lose_leader(context);
            }
            self.leader = node;
            if let Some(leader) = self.node.leader() {
                self.reassembly.follow(leader);
            }
            context.events.push_back(Event::LeaderChanged { shard: self.shard, node });
        }
    }

    pub(crate) fn id(&self) -> ReplicaId {
        self.node.id()
    }

    fn log(&self) -> &Log {
        self.node.log()
    }

    fn end(&self) -> Position {
        self.node.end()
    }
}
