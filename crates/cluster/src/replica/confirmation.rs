//! How a leader learns, without a clock, that it had no successor at some moment.
//!
//! This is the round of Raft's ReadIndex (Ongaro's dissertation, section 6.4). A follower that
//! answers in the leader's term has voted in no later one. So once a quorum has answered a round,
//! no successor had been elected when that round began.

use super::Replica;
use crate::context::Context;
use crate::ids::ReplicaId;
use crate::lane::Lane;
use crate::wire::{Envelope, Item, ShardItem};

/// One round in which a leader [asks](crate::Cluster::confirm_leadership) whether it still leads.
#[derive(Clone, Copy, Debug, Default)]
pub struct Round {
    term: u64,
    number: u64,
}

impl Replica {
    pub(crate) fn begin_round(&mut self, context: &mut Context) -> Round {
        let Some(leadership) = &mut self.leadership else { return Round::default() };
        leadership.rounds += 1;
        let round = Round { term: leadership.term(), number: leadership.rounds };
        self.ask_for_confirmation(context);
        round
    }

    pub(crate) fn is_confirmed(&self, round: Round) -> bool {
        self.leadership.as_ref().is_some_and(|it| it.term() == round.term)
            && self.membership.has_quorum(|id| self.has_answered(id, round.number))
    }

    fn has_answered(&self, id: ReplicaId, number: u64) -> bool {
        id == self.id() || self.follower(id).map_or(0, |it| it.round) >= number
    }

    /// Asks those who have yet to answer the latest round, unless a quorum has. An answer to it
    /// serves for all earlier ones.
    pub(super) fn ask_for_confirmation(&self, context: &mut Context) {
        let Some(leadership) = &self.leadership else { return };
        let (term, number) = (leadership.term(), leadership.rounds);
        if !self.is_confirmed(Round { term, number }) {
            for to in self.membership.replicas().filter(|id| !self.has_answered(*id, number)) {
                let envelope = Envelope { from: self.id(), to, term };
                self.send_express(to, ShardItem::Confirm(envelope, number), context);
            }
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
        }
    }

    fn send_express(&self, to: ReplicaId, item: ShardItem, context: &mut Context) {
        if let Some(outbox) = context.outbox(to.node(), Lane::Log) {
            outbox.push_express(&Item::Replica(self.shard, item));
            outbox.want();
        }
    }
}
