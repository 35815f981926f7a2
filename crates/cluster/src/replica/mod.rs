//! This node's replica of one shard: a Raft node, and the rules around it.
//!
//! Raft's own timers are never ticked, and its configuration is only ever set to match a
//! [`Membership`] from the log. The parts:
//!
//! - `ready`: what Raft has decided becomes writes, messages and events, in a safe order;
//! - `delayed_ack`: how long a write or an acknowledgement can wait;
//! - `election`: giving up on a leader, and standing in turn;
//! - `cold_start`, `detour`: resuming when no election can be won, even with a link cut;
//! - `divergence`: keeping out a log from a period that a restore has lost;
//! - `leader`, `replication`, `reconfiguration`: leading, feeding followers, and changing who votes
//!   and who leads;
//! - `dissemination`: how large entries reach a region through one of its nodes;
//! - `following`, `feed`: taking in a leader's log from any node, and fetching what does not come;
//! - `reservations`, `confirmation`: how a quorum confirms a leader and its entries, before they are logged;
//! - `quorum_regions`, `offers`, `collector`: how distant regions learn of that without a second round trip;
//! - `equivocation`: what else keeps a leader that is put back with its memory from forking its term;
//! - `snapshot`, `snapshot_transfer`: saving, sending and installing snapshots, and trimming;
//! - `read_index`: linearizable reads;
//! - `health`: how up to date this replica is;
//! - `adapter`: all that touches the `raft` crate's state.

mod adapter;
mod ahead;
mod catch_up;
mod cold_start;
mod collector;
mod confirmation;
mod delayed_ack;
mod detour;
mod dissemination;
mod divergence;
mod election;
mod equivocation;
mod feed;
mod following;
mod health;
mod leader;
mod offers;
mod overdue;
mod quorum_regions;
mod read_ahead;
mod read_index;
mod ready;
mod reassembly;
mod reconfiguration;
mod replication;
mod reservations;
mod restores;
mod snapshot;
mod snapshot_transfer;
#[cfg(test)]
mod tests;

use std::sync::Arc;
use std::time::Instant;

use raft::eraftpb::{Message, MessageType};

use self::adapter::{HeartbeatFields, HeartbeatResponseFields, RaftNode};
use self::cold_start::Ballot;
pub use self::confirmation::Round;
use self::delayed_ack::DelayedAck;
use self::divergence::Dissents;
use self::election::Election;
use self::feed::Feed;
use self::health::Freshness;
use self::leader::Leadership;
pub use self::leader::{MAX_ENTRY_BYTES, ProposeError};
use self::read_ahead::ReadAhead;
use self::read_index::Reads;
use self::ready::Writes;
use self::snapshot::Snapshots;
use crate::context::Context;
use crate::event::Event;
use crate::ids::{NodeId, ReplicaId, ShardId};
use crate::log::Log;
use crate::membership::Membership;
use crate::participation::Origin;
use crate::payload::Leader;
use crate::promise::Promise;
use crate::recovered::StoredShard;
use crate::storage::{DiskError, ShardState};
use crate::wire::{Position, ShardItem};

pub(crate) struct Replica {
    shard: ShardId,
    node: RaftNode,
    origin: Origin,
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
    read_ahead: ReadAhead,
    reads: Reads,
    /// From the last leader that it has had, which may be itself.
    feed: Option<Feed>,
    snapshots: Snapshots,
    election: Election,
    ballot: Option<Ballot>,
    dissents: Dissents,
    leadership: Option<Leadership>,
    /// The last term in which this process has led.
    led_term: Option<u64>,
    pub(crate) promise: Promise,
    /// How many `Leading` events the application has yet to poll.
    unpolled_leadings: usize,
    /// The leader that the application was last told of.
    leader: Option<NodeId>,
    freshness: Freshness,
}

impl Replica {
    /// Starts from what the disk holds, under a new id that has no vote, unless a restart marker
    /// vouches for a `former` one that has. That one is still bound by its `promise`.
    pub(crate) fn recover(
        shard: ShardId,
        stored: StoredShard,
        former: Option<ReplicaId>,
        promise: Option<Promise>,
        context: &mut Context,
    ) -> Self {
        let StoredShard { mut state, snapshot, log } = stored;
        let snapshot = snapshot.map(|(meta, snapshot)| {
            context.events.push_back(Event::Restore { shard, index: meta.index, snapshot });
            meta
        });
        let applied = log.base();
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
            origin: match kept {
                Some(id) => Origin::Process(id),
                None if log.is_empty() => Origin::Empty,
                None => Origin::Disk,
            },
            node: RaftNode::start(id, log, state, applied, &membership),
            state,
            applied,
            delivered: applied,
            delivery_credit: usize::MAX,
            membership,
            dirty: true,
            writes: Writes::new(state),
            delayed_ack: DelayedAck::default(),
            read_ahead: ReadAhead::default(),
            reads: Reads::default(),
            feed: None,
            snapshots: Snapshots::new(shard, snapshot, context),
            election: Election::default(),
            ballot: None,
            dissents: Dissents::default(),
            leadership: None,
            led_term: None,
            promise: promise.filter(|it| it.by == id).unwrap_or(Promise::none(id, 0)),
            unpolled_leadings: 0,
            leader: None,
            freshness: Freshness::default(),
        };
        if kept.is_some() {
            // It may have voted in this term, and votes are not written down.
            recovered.node.abstain();
            recovered.follow_membership(context);
        }
        recovered
    }

    pub(crate) fn leader(&self) -> Option<NodeId> {
        self.leader
    }

    pub(crate) fn leads(&self) -> bool {
        self.leadership.is_some()
    }

    /// The earliest of its timers, apart from that for a write.
    pub(crate) fn timer_due(&self, context: &Context) -> Option<Instant> {
        let timers = [
            self.payload_due(context),
            self.round_due(context),
            self.reservation_due(context),
            self.collector_due(),
        ];
        timers.into_iter().flatten().min()
    }

    /// Whether it has nothing to do before its next input or heartbeat.
    pub(crate) fn is_idle(&self, context: &Context) -> bool {
        self.writes.is_idle() && !self.has_backlog() && self.timer_due(context).is_none()
    }

    pub(crate) fn handle(&mut self, from: NodeId, item: ShardItem, context: &mut Context) {
        match item {
            ShardItem::Raft(append) if append.msg_type == MessageType::MsgAppend => {
                self.receive_append(append, None, context);
            }
            ShardItem::Raft(message) => self.step(message, context),
            ShardItem::AbridgedAppend(append, references) => {
                self.receive_append(append, Some(references), context);
            }
            ShardItem::Payload(payload) => self.receive_payload(from, payload, context),
            ShardItem::PayloadRequest(id) => self.answer_for_payload(from, id, context),
            ShardItem::Commit(position) => self.receive_commit(from, position),
            ShardItem::PayloadProbe(id) => {
                context.send(from, self.shard, ShardItem::PayloadPending(id))
            }
            ShardItem::PayloadPending(id) => {
                if let Some((feed, _)) = self.feed_from(id.leader) {
                    feed.overdue.note_pending(id.index, context.now);
                }
            }
            ShardItem::Diverged(dissent) => self.hear_dissent(*dissent, context),
            ShardItem::Report(report) => {
                if self.compare_branches(&report, context) {
                    self.offer_renewal(&report, context);
                    self.take_on(&report, context);
                    self.hear_report(report, context);
                }
            }
            ShardItem::RecoveryVoteRequest { envelope, founding } => {
                self.handle_recovery_vote_request(envelope, founding, context)
            }
            ShardItem::Confirm(envelope, it) => self.answer_round(envelope, &it, context),
            ShardItem::Confirmed(envelope, it) => self.note_confirmation(envelope, it, context),
            ShardItem::Offer(offer) => self.receive_offer(from, *offer, context),
            ShardItem::Witness(id, by) => self.receive_witness(id, by, context),
            ShardItem::Cleared(id) => self.receive_clearance(id, context),
            ShardItem::Fetch(leader, item) => self.handle_fetch(from, leader, item, context),
            ShardItem::Read(id, urgency) => self.take_read_request(from, (id, urgency), context),
            ShardItem::ReadIndex(id, index) => self.take_read_index(from, id, index),
        }
        self.step_feed(context);
        self.step_reads(context);
    }

    /// Does whatever goes by the clock.
    pub(crate) fn beat(&mut self, context: &mut Context) {
        self.feed.iter_mut().for_each(|feed| feed.collector.expire(context.now));
        if let Some((feed, raft)) = self.feed_mut() {
            feed.beat(raft, context);
        }
        self.step_feed(context);
        self.advance(context);
        self.trim(context);
        self.scrub_snapshot(context);
        self.beat_reads(context);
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

    fn step(&mut self, mut message: Message, context: &mut Context) {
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
        let is_ahead = kind == MessageType::MsgAppendResponse
            && (message.term, message.reject) == (self.node.term(), false)
            && self.leadership.is_some()
            && message.index > self.node.last_index();
        if is_ahead {
            if message.index > self.offered_end() || message.commit > self.node.last_index() {
                return self.halt(DiskError::Resumed, context);
            }
            self.keep_early_ack(&mut message);
        }
        if forgot {
            return self.halt(DiskError::Resumed, context);
        }
        let (term, heartbeat) = (message.term, HeartbeatFields::read(&message));
        let response = HeartbeatResponseFields::read(&message);
        let is_rejection = kind == MessageType::MsgAppendResponse && message.reject;
        let hint = Position { term: message.log_term, index: message.reject_hint };
        self.node.step(message);
        self.dirty = true;
        self.observe_role(context);
        if term == self.node.term() {
            self.hear_follower(from, context);
            if let Some(response) = response {
                self.note_answer(from, response);
            }
            if is_rejection {
                self.skip_probe(from, hint);
                self.review_lag(from.node(), context);
            }
            if self.node.leader() == Some(from) {
                self.election.hear_leader(context);
                if let Some(heartbeat) = heartbeat {
                    self.freshness.hear_commit(from.node(), heartbeat.leader_commit, context);
                    self.feed
                        .iter_mut()
                        .for_each(|it| it.reassembly.note_commit(heartbeat.leader_commit));
                    self.delayed_ack.is_bypassed = heartbeat.bypassed;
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
        if let Some(id) = self.node.leader().filter(|_| self.feed().is_none()) {
            let leader = Leader { id, term: self.node.term() };
            self.feed = Some(Feed::new(self.shard, leader, self.feed.as_ref()));
            self.delayed_ack.is_bypassed = false;
        }
        let node = self.node.leader().map(ReplicaId::node);
        if node != self.leader {
            if node.is_none() {
                self.election.lose_leader(context);
            }
            self.leader = node;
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
