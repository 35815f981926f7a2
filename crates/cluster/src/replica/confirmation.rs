//! How a leader learns, without a clock, that it had no successor at some moment.
//!
//! This is the round of Raft's ReadIndex (Ongaro's dissertation, section 6.4). A follower that
//! answers in the leader's term has voted in no later one. So once a quorum has answered a round,
//! no successor had been elected when that round began.
//!
//! Each round also names the leader's [reservations](super::reservations), and a voter that confirms
//! those makes a [promise](crate::promise). Answers count by what they promise, as a leader that is
//! put back with its memory repeats the numbers of its rounds.

use std::time::{Duration, Instant};

use super::Replica;
use crate::context::Context;
use crate::ids::ReplicaId;
use crate::lane::Lane;
use crate::promise::{Answer, Promise, Question};
use crate::storage::DiskError;
use crate::wire::{Envelope, Item, ShardItem};

/// With this much queueing on the way to the nearest quorum, nobody can tell who will answer first.
/// All voters are then asked, but no more often than this.
const QUEUEING: Duration = Duration::from_millis(9);

/// One round in which a leader [asks](crate::Cluster::confirm_leadership) whether it still leads.
#[derive(Clone, Copy, Debug, Default)]
pub struct Round {
    term: u64,
    number: u64,
}

/// One leadership's rounds, by number.
#[derive(Default)]
pub(super) struct Rounds {
    begun: u64,
    asked: u64,
    /// Nobody is asked before this time.
    rest_until: Option<Instant>,
    /// `begun` at the last heartbeats, the latest first.
    at_beats: [u64; 2],
}

/// How far a leader has got with having one voter confirm it.
#[derive(Clone, Copy, Default)]
pub(super) struct Confirmations {
    /// The latest round that the voter has answered, and the last index that it has confirmed.
    round: u64,
    index: u64,
    /// What it will have promised once it has had every question. Zero if one may have been lost.
    asked_index: u64,
}

impl Replica {
    pub(crate) fn begin_round(&mut self, context: &mut Context) -> Round {
        let Some(leadership) = &mut self.leadership else { return Round::default() };
        leadership.rounds.begun += 1;
        let round = Round { term: leadership.term(), number: leadership.rounds.begun };
        self.ask_if_due(context);
        round
    }

    /// When next to call [`ask_if_due`](Self::ask_if_due).
    pub(crate) fn round_due(&self, context: &Context) -> Option<Instant> {
        let rounds = &self.leadership.as_ref()?.rounds;
        (rounds.asked < rounds.begun).then(|| rounds.rest_until.unwrap_or(context.now))
    }

    pub(crate) fn ask_if_due(&mut self, context: &mut Context) {
        if self.round_due(context).is_some_and(|due| due <= context.now) {
            let nearest = self.nearest_quorum(context);
            let queued = |id: &ReplicaId| context.peers.get(&id.node())?.round_trip_queued();
            match nearest.iter().any(|id| queued(id) > Some(QUEUEING)) {
                true => self.ask(self.membership.replicas().collect(), QUEUEING, context),
                false => self.ask(nearest, Duration::ZERO, context),
            }
        }
    }

    pub(crate) fn is_confirmed(&self, round: Round) -> bool {
        self.leadership.as_ref().is_some_and(|it| it.term() == round.term)
            && self.membership.has_quorum(|id| self.has_answered(id, round.number))
    }

    pub(super) fn is_entry_confirmed(&self, index: u64) -> bool {
        self.membership.has_quorum(|id| id == self.id() || self.confirmations(id).index >= index)
    }

    fn confirmations(&self, id: ReplicaId) -> Confirmations {
        self.follower(id).map(|it| it.confirmations).unwrap_or_default()
    }

    fn has_answered(&self, id: ReplicaId, number: u64) -> bool {
        id == self.id() || self.confirmations(id).round >= number
    }

    /// The voters that should answer soonest, this one included.
    fn nearest_quorum(&self, context: &Context) -> Vec<ReplicaId> {
        let lateness = |id: &ReplicaId| match context.peers.get(&id.node()) {
            _ if *id == self.id() => Some(Duration::ZERO),
            Some(peer) if self.is_present(*id, context) => {
                peer.lateness(context.now, &context.config.timing)
            }
            _ => None,
        };
        let mut voters = Vec::from_iter(self.membership.replicas());
        voters.sort_by_cached_key(|id| (lateness(id).unwrap_or(Duration::MAX), *id));
        voters.dedup();
        let is_short =
            |count: &usize| !self.membership.has_quorum(|id| voters[..*count].contains(&id));
        let count = Vec::from_iter(0..voters.len()).partition_point(is_short);
        voters.truncate(count);
        voters
    }

    /// Asks every voter, if a round is overdue. For each heartbeat.
    pub(super) fn repeat_round(&mut self, context: &mut Context) {
        let Some(leadership) = &mut self.leadership else { return };
        let (term, [last, overdue]) = (leadership.term(), leadership.rounds.at_beats);
        leadership.rounds.at_beats = [leadership.rounds.begun, last];
        if !self.is_confirmed(Round { term, number: overdue }) {
            let followers = self.leadership.iter_mut().flat_map(|it| it.followers.values_mut());
            followers.for_each(|it| it.confirmations.asked_index = 0);
            self.ask(self.membership.replicas().collect(), Duration::ZERO, context);
        }
    }

    /// An answer to the latest round serves for all earlier ones.
    fn ask(&mut self, voters: Vec<ReplicaId>, rest: Duration, context: &mut Context) {
        let Some(leadership) = &mut self.leadership else { return };
        let (term, number) = (leadership.term(), leadership.rounds.begun);
        (leadership.rounds.asked, leadership.rounds.rest_until) =
            (number, Some(context.now + rest));
        let (logged, end) = (self.node.last_index(), self.reserved_end());
        for to in voters {
            if self.has_answered(to, number) {
                continue;
            }
            // The voter must be shown the prefix that it has promised.
            let Confirmations { index, asked_index, .. } = self.confirmations(to);
            let skipped = index.max(asked_index).saturating_sub(logged + 1);
            let reservations = self.leadership.as_ref().map(|it| &it.reservations);
            let checksums = reservations.map(|it| it.checksums(skipped)).unwrap_or_default();
            if let Some(follower) = self.follower_mut(to) {
                follower.confirmations.asked_index = end;
            }
            let question = Question { round: number, logged, skipped, checksums };
            let envelope = Envelope { from: self.id(), to, term };
            self.send_express(to, ShardItem::Confirm(envelope, question), context);
        }
    }

    pub(super) fn answer_round(
        &mut self,
        asked: Envelope,
        question: &Question,
        context: &mut Context,
    ) {
        let (id, term) = (self.id(), self.node.term());
        // A restart may have lost a later term from the disk, and with it this one's promise.
        if (asked.to, asked.term) != (id, term) || self.promise.term > term {
            return;
        }
        let mut answer = Answer { round: question.round, ..Answer::default() };
        if !question.checksums.is_empty() {
            if self.promise.term < term {
                self.promise = Promise::none(id, term);
            }
            if !self.promise.extend(question) {
                answer.round = 0;
            }
            context.has_new_promise = true;
            answer.prefix = self.promise.prefix;
            answer.logged = if self.end().term == term { self.end().index } else { 0 };
        }
        let envelope = Envelope { from: id, to: asked.from, term };
        self.send_express(asked.from, ShardItem::Confirmed(envelope, answer), context);
    }

    pub(super) fn note_confirmation(
        &mut self,
        sent: Envelope,
        answer: Answer,
        context: &mut Context,
    ) {
        let is_current = (sent.to, sent.term) == (self.id(), self.node.term());
        let Some(leadership) = self.leadership.as_ref().filter(|_| is_current) else { return };
        let (Answer { round, prefix, logged }, end) = (answer, self.node.last_index());
        // The voter knows of an entry that this leader has made, and forgotten.
        if logged > end || prefix.index > end && !leadership.reservations.contains(prefix) {
            return self.halt(DiskError::Resumed, context);
        }
        if let Some(it) = self.follower_mut(sent.from).map(|it| &mut it.confirmations) {
            (it.round, it.index) = (it.round.max(round), it.index.max(prefix.index));
            if round == 0 {
                it.asked_index = 0;
            }
        }
        self.review_new_links();
        self.log_confirmed(context);
    }

    fn send_express(&self, to: ReplicaId, item: ShardItem, context: &mut Context) {
        if let Some(outbox) = context.outbox(to.node(), Lane::Log) {
            outbox.push_express(&Item::Replica(self.shard, item));
            outbox.want();
        }
    }
}
