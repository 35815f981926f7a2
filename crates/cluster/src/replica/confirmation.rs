//! How a leader learns, without a clock, that it had no successor at some moment.
//!
//! This is the round of Raft's ReadIndex (Ongaro's dissertation, section 6.4). A follower that
//! answers in the leader's term has voted in no later one. So once a quorum has answered a round,
//! no successor had been elected when that round began.

use std::time::{Duration, Instant};

use super::Replica;
use crate::context::Context;
use crate::ids::ReplicaId;
use crate::lane::Lane;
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

    fn has_answered(&self, id: ReplicaId, number: u64) -> bool {
        id == self.id() || self.follower(id).map_or(0, |it| it.round) >= number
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
            self.ask(self.membership.replicas().collect(), Duration::ZERO, context);
        }
    }

    /// An answer to the latest round serves for all earlier ones.
    fn ask(&mut self, voters: Vec<ReplicaId>, rest: Duration, context: &mut Context) {
        let Some(leadership) = &mut self.leadership else { return };
        let (term, number) = (leadership.term(), leadership.rounds.begun);
        (leadership.rounds.asked, leadership.rounds.rest_until) =
            (number, Some(context.now + rest));
        for to in voters.into_iter().filter(|id| !self.has_answered(*id, number)) {
            let envelope = Envelope { from: self.id(), to, term };
            self.send_express(to, ShardItem::Confirm(envelope, number), context);
        }
    }

    pub(super) fn answer_round(&self, asked: Envelope, number: u64, context: &mut Context) {
        if (asked.to, asked.term) == (self.id(), self.node.term()) {
            let envelope = Envelope { from: asked.to, to: asked.from, ..asked };
            self.send_express(asked.from, ShardItem::Confirmed(envelope, number), context);
        }
    }

    pub(super) fn note_confirmation(&mut self, answer: Envelope, number: u64) {
        if (answer.to, answer.term) == (self.id(), self.node.term())
            && let Some(follower) = self.follower_mut(answer.from)
        {
            follower.round = follower.round.max(number);
            self.review_new_links();
        }
    }

    fn send_express(&self, to: ReplicaId, item: ShardItem, context: &mut Context) {
        if let Some(outbox) = context.outbox(to.node(), Lane::Log) {
            outbox.push_express(&Item::Replica(self.shard, item));
            outbox.want();
        }
    }
}
