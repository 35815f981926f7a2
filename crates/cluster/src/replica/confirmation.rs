//! How a leader learns, without a clock, that it had no successor at some moment.
//!
//! This is the round of Raft's ReadIndex (Ongaro's dissertation, section 6.4). A follower that
//! answers in the leader's term has voted in no later one. So once a quorum has answered a round,
//! no successor had been elected when that round began.
//!
//! Each round also names the leader's [reservations](super::reservations), and a voter that confirms
//! those makes a [promise](crate::promise). Answers count by what they promise, as a leader that is
//! put back with its memory repeats the numbers of its rounds. Voters also witness to the
//! [collectors](super::collector) that a question names.

use std::time::{Duration, Instant};

use super::Replica;
use crate::context::Context;
use crate::ids::{NodeId, ReplicaId};
use crate::lane::Lane;
use crate::offer::OfferId;
use crate::payload::Leader;
use crate::promise::{Answer, Promise, Question};
use crate::storage::DiskError;
use crate::wire::{Envelope, Item, ShardItem};

/// With this much queueing on the way to the nearest quorum, nobody can tell who will answer first.
/// All voters are then asked, but no more often than this.
const QUEUEING: Duration = Duration::from_millis(9);

/// One more voter than a quorum needs is asked for every so many, so that a late one delays nothing.
const VOTERS_PER_SPARE: usize = 16;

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
    /// Nobody is asked before this time, unless about an offer.
    rest_until: Option<Instant>,
    /// `begun` at the last heartbeats, the latest first.
    at_beats: [u64; 2],
    /// Those of the offers since anyone was last asked. They are asked too.
    pub(super) collectors: Vec<NodeId>,
}

/// How far a leader has got with having one voter confirm it.
#[derive(Clone, Copy, Default)]
pub(super) struct Confirmations {
    /// The latest round that the voter has answered, and the last index that it has confirmed.
    round: u64,
    pub(super) index: u64,
    /// What it will have promised once it has had every question. Zero if one may have been lost.
    asked_index: u64,
    /// The last index that it has been asked about at all. It witnesses to each offer only once.
    shown_index: u64,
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
        let rest_until = rounds.rest_until.filter(|_| rounds.collectors.is_empty());
        (rounds.asked < rounds.begun).then(|| rest_until.unwrap_or(context.now))
    }

    pub(crate) fn ask_if_due(&mut self, context: &mut Context) {
        if self.round_due(context).is_some_and(|due| due <= context.now) {
            let (nearest, spares) = self.nearest_quorum(context);
            let queued = |id: &ReplicaId| context.peers.get(&id.node())?.round_trip_queued();
            match nearest.iter().filter(|id| queued(id) > Some(QUEUEING)).count() > spares {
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

    /// How long a voter may well take to answer. None if it is silent.
    fn lateness(&self, id: ReplicaId, context: &Context) -> Option<Duration> {
        match context.peers.get(&id.node()) {
            _ if id == self.id() => Some(Duration::ZERO),
            Some(peer) if peer.live && self.is_present(id, context) => {
                peer.lateness(context.now, &context.config.timing)
            }
            _ => None,
        }
    }

    pub(super) fn review_quorum_regions(&mut self, context: &Context) {
        let answers = |id: &ReplicaId| self.lateness(*id, context).is_some();
        let answering = Vec::from_iter(self.membership.replicas().filter(answers));
        if let Some(leadership) = &mut self.leadership {
            leadership.quorum_regions.review(&self.membership, answering.into_iter(), context);
        }
    }

    /// The voters that should answer soonest, this one included. For an offer they are of the regions
    /// that are counted on, if possible, and there are some spares, whose number is returned too.
    fn nearest_quorum(&self, context: &Context) -> (Vec<ReplicaId>, usize) {
        let offering = self.leadership.as_ref().filter(|it| !it.rounds.collectors.is_empty());
        let regions = offering.map(|it| &it.quorum_regions);
        let rank = |id: ReplicaId| {
            let lateness = self.lateness(id, context);
            let is_counted = regions.is_none_or(|it| it.counts_on(id.node(), context));
            (lateness.is_none() || !is_counted, lateness.unwrap_or(Duration::MAX), id)
        };
        let mut voters = Vec::from_iter(self.membership.replicas().map(rank));
        voters.sort_unstable();
        voters.dedup();
        let count = self.membership.first_quorum(voters.iter().map(|it| it.2)).unwrap_or(0);
        let wanted = regions.map_or(0, |_| voters.len().div_ceil(VOTERS_PER_SPARE));
        let spares = voters[count..].iter().take(wanted).filter(|it| !it.0).count();
        (voters[..count + spares].iter().map(|it| it.2).collect(), spares)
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
    fn ask(&mut self, mut voters: Vec<ReplicaId>, rest: Duration, context: &mut Context) {
        let Some(leadership) = &mut self.leadership else { return };
        let (term, number) = (leadership.term(), leadership.rounds.begun);
        (leadership.rounds.asked, leadership.rounds.rest_until) =
            (number, Some(context.now + rest));
        for node in leadership.rounds.collectors.drain(..) {
            voters.extend(
                leadership.followers.get(&node).map(|it| it.id).filter(|id| !voters.contains(id)),
            );
        }
        let (logged, end) = (self.node.last_index(), self.reserved_end());
        for to in voters {
            if self.has_answered(to, number) {
                continue;
            }
            let Confirmations { index, asked_index, shown_index, .. } = self.confirmations(to);
            let Some(leadership) = &self.leadership else { return };
            let is_counted = leadership.quorum_regions.counts_on(to.node(), context);
            let witnessed = if is_counted { shown_index.max(index) } else { end };
            let question =
                leadership.reservations.question(number, logged, index.max(asked_index), witnessed);
            if let Some(follower) = self.follower_mut(to) {
                follower.confirmations.asked_index = end;
                follower.confirmations.shown_index = end;
            }
            let envelope = Envelope { from: self.id(), to, term };
            self.send_express(to.node(), ShardItem::Confirm(envelope, question), context);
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
            answer.logged = if self.end().term == term { self.end().index } else { 0 };
            let is_shown = self.is_log_shown(question, answer.logged, context);
            answer.is_contradicted = is_shown == Some(false);
            context.has_new_promise = true;
            if answer.is_contradicted || !self.promise.extend(question) {
                answer.round = 0;
            } else if is_shown.is_some() {
                self.witness(Leader { id: asked.from, term }, question, context);
            }
            answer.prefix = self.promise.prefix;
        }
        let envelope = Envelope { from: id, to: asked.from, term };
        let due = match answer.round {
            0 => context.now,
            _ => Self::answer_due(asked.from.node(), question, context),
        };
        if let Some(outbox) = context.outbox(asked.from.node(), Lane::Log) {
            outbox.push_express(&Item::Replica(self.shard, ShardItem::Confirmed(envelope, answer)));
            outbox.want_by(due);
        }
    }

    /// Whether a question shows the entries up to `end` that this replica has had from a collector,
    /// and not promised. False if they are others, which their leader has forgotten. None if unsure.
    fn is_log_shown(
        &mut self,
        question: &Question,
        end: u64,
        context: &mut Context,
    ) -> Option<bool> {
        for index in question.logged.max(self.promise.prefix.index) + 1..=end {
            if index > self.logged() {
                self.advance(context);
            }
            if !question.shows(self.log().cached(index)?)? {
                return Some(false);
            }
        }
        Some(true)
    }

    fn witness(&mut self, leader: Leader, question: &Question, context: &mut Context) {
        for offers in question.collectors.chunk_by(|a, b| a.0 == b.0) {
            let id = OfferId { leader, prefix: question.prefix(offers[0].0) };
            if offers.len() == 1 {
                self.note_head_start(id.prefix.index, context);
            }
            for &(_, collector) in offers {
                match collector == context.config.id {
                    true => self.receive_witness(id, self.id(), context),
                    false => {
                        self.send_express(collector, ShardItem::Witness(id, self.id()), context)
                    }
                }
            }
        }
    }

    pub(super) fn note_confirmation(
        &mut self,
        sent: Envelope,
        answer: Answer,
        context: &mut Context,
    ) {
        let is_current = (sent.to, sent.term) == (self.id(), self.node.term());
        let Some(leadership) = self.leadership.as_ref().filter(|_| is_current) else { return };
        let Answer { round, prefix, logged, is_contradicted } = answer;
        let end = self.node.last_index();
        // The voter knows of an entry that this leader has made, and forgotten.
        if is_contradicted
            || logged > self.offered_end()
            || prefix.index > end && !leadership.reservations.contains(prefix)
        {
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

    fn send_express(&self, to: NodeId, item: ShardItem, context: &mut Context) {
        if let Some(outbox) = context.outbox(to, Lane::Log) {
            outbox.push_express(&Item::Replica(self.shard, item));
            outbox.want();
        }
    }
}
