//! Leading a shard: taking proposals, and knowing when to stop.
//!
//! A leader is *open* between its `Leading` and `NotLeading` events. It opens only once its whole
//! log has been applied, and closes before anything but its own proposals could extend that log.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use raft::eraftpb::Entry;

use super::Replica;
use super::confirmation::{Round, Rounds};
use super::dissemination::Dissemination;
use super::offers::Unanswered;
use super::quorum_regions::QuorumRegions;
use super::replication::{Follower, LAG_BEATS};
use super::reservations::Reservations;
use crate::context::Context;
use crate::event::Event;
use crate::ids::{NodeId, ReplicaId};
use crate::storage::DiskError;

/// The largest entry that can be proposed: 32 MiB, and room for the application's envelope.
pub const MAX_ENTRY_BYTES: usize = 33 << 20;

/// Why a proposal was not taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProposeError {
    /// This node is not between a `Leading` and a `NotLeading` for the shard.
    #[error("this node is not leading the shard")]
    NotLeading,
    /// An empty entry could not be told from Raft's own.
    #[error("the entry is empty")]
    Empty,
    /// It is over [`MAX_ENTRY_BYTES`].
    #[error("the entry is too large")]
    TooLarge,
}

pub(super) struct Leadership {
    term: u64,
    pub(super) phase: Phase,
    /// On the context's waking clock.
    pub(super) elected: Duration,
    pub(super) rounds: Rounds,
    pub(super) reservations: Reservations,
    pub(super) quorum_regions: QuorumRegions,
    /// The nodes that have connected anew, and get no entries until these rounds are confirmed.
    pub(super) new_links: BTreeMap<NodeId, Round>,
    /// The one replica on each other node that is worth sending to.
    pub(super) followers: BTreeMap<NodeId, Follower>,
    pub(super) dissemination: Dissemination,
    pub(super) unanswered: Unanswered,
    /// Where the log ended at the last heartbeats, the latest first.
    pub(super) ends: [u64; LAG_BEATS],
}

#[derive(Clone, Copy)]
pub(super) enum Phase {
    /// Opens once this index has been applied.
    Opening(u64),
    Open {
        uncommitted_bytes: usize,
    },
    /// Closed while it commits its backlog, and then changes the voters.
    Reconfiguring,
    /// Logging its reservations, to hand over to this heir, and giving up on that at this time.
    Draining(ReplicaId, Duration),
    /// Handing over, and giving up on that at this time.
    Transferring(ReplicaId, Duration),
}

impl Leadership {
    pub(super) fn term(&self) -> u64 {
        self.term
    }

    /// Whether a node will soon be sent an entry that is proposed now.
    pub(super) fn feeds(&self, node: NodeId, context: &Context) -> bool {
        self.followers.get(&node).is_some_and(|it| it.awaits_new_entries(context))
            && !self.new_links.contains_key(&node)
    }

    pub(super) fn note_applied(&mut self, bytes: usize) {
        if let Phase::Open { uncommitted_bytes } = &mut self.phase {
            *uncommitted_bytes -= bytes;
        }
    }
}

impl Replica {
    pub(crate) fn propose(
        &mut self,
        data: Bytes,
        is_fenced: bool,
        context: &mut Context,
    ) -> Result<u64, ProposeError> {
        let phase = self.leadership.as_mut().map(|leadership| &mut leadership.phase);
        let (Some(Phase::Open { uncommitted_bytes }), 0) = (phase, self.unpolled_leadings) else {
            return Err(ProposeError::NotLeading);
        };
        match data.len() {
            0 => return Err(ProposeError::Empty),
            1..=MAX_ENTRY_BYTES => *uncommitted_bytes += data.len(),
            _ => return Err(ProposeError::TooLarge),
        }
        Ok(self.reserve(Entry { data, ..Entry::default() }, is_fenced, context))
    }

    pub(crate) fn uncommitted_bytes(&self) -> usize {
        match self.phase() {
            Some(Phase::Open { uncommitted_bytes }) => uncommitted_bytes,
            _ => 0,
        }
    }

    pub(crate) fn leading_was_polled(&mut self) {
        self.unpolled_leadings -= 1;
    }

    pub(super) fn phase(&self) -> Option<Phase> {
        self.leadership.as_ref().map(|leadership| leadership.phase)
    }

    /// Tells the application if this opens or closes the leader.
    pub(super) fn set_phase(&mut self, phase: Phase, context: &mut Context) {
        let Some(leadership) = &mut self.leadership else { return };
        if let Phase::Open { .. } = std::mem::replace(&mut leadership.phase, phase) {
            context.events.push_back(Event::NotLeading(self.shard));
        }
        if let Phase::Open { .. } = phase {
            self.unpolled_leadings += 1;
            context.events.push_back(Event::Leading(self.shard));
        }
    }

    pub(super) fn open_if_applied(&mut self, context: &mut Context) {
        if matches!(self.phase(), Some(Phase::Opening(index)) if index <= self.applied.min(self.delivered))
        {
            self.set_phase(Phase::Open { uncommitted_bytes: 0 }, context);
        }
    }

    pub(super) fn begin_leadership(&mut self, context: &mut Context) {
        let (term, phase) = (self.node.term(), Phase::Opening(self.end().index));
        tracing::info!(shard = self.shard.0, term, "elected");
        let elected = context.awake;
        self.led_term = Some(term);
        let (rounds, reservations, new_links, followers, dissemination) = Default::default();
        let ends = [self.node.committed(); LAG_BEATS];
        self.leadership = Some(Leadership {
            term,
            phase,
            elected,
            rounds,
            reservations,
            quorum_regions: QuorumRegions::default(),
            new_links,
            followers,
            dissemination,
            unanswered: Unanswered::default(),
            ends,
        });
        self.enlist_voters(context);
        self.skip_probes(context);
        self.review_quorum_regions(context);
    }

    /// Raft sends a follower nothing more until it has synced the term's first entry, which with a
    /// slow disk would keep new records from its devices. Most logs' ends are known from the election.
    fn skip_probes(&mut self, context: &Context) {
        let (inherited, me) = (self.end().index - 1, self.id());
        for id in self.membership.replicas().filter(|id| *id != me && context.is_live(id.node())) {
            let end = self.end_of(id, context).map_or(inherited, |end| end.index.min(inherited));
            if end >= self.log().base() {
                self.node.presume_match(id, end);
            }
        }
    }

    pub(super) fn end_leadership(&mut self, context: &mut Context) {
        self.set_phase(Phase::Opening(u64::MAX), context);
        self.leadership = None;
    }

    /// Ends this node's leadership, if any, along with the node.
    pub(crate) fn halt(&mut self, error: DiskError, context: &mut Context) {
        self.end_leadership(context);
        context.fail(error);
    }

    pub(super) fn step_down(&mut self, context: &mut Context) {
        let term = self.node.term();
        tracing::info!(shard = self.shard.0, term, "stepping down");
        self.node.step_down();
        self.dirty = true;
        self.observe_role(context);
    }

    /// A leader's heartbeat.
    pub(super) fn lead(&mut self, context: &mut Context) {
        if !self.membership.has_quorum(|id| self.is_present(id, context))
            && !self.awaits_stragglers(context)
        {
            return self.step_down(context);
        }
        self.node.ping();
        self.review_quorum_regions(context);
        self.repeat_round(context);
        self.dirty = true;
        self.review_followers(context);
        self.drop_lost_learners();
        if self.node.has_committed_in_term() {
            self.freshness.aim(self.node.committed(), context.now);
        }
        self.change_voters(None, context);
        self.make_way_for_votes(context);
        self.pass_on(context);
    }

    /// Whether the quorum lacks only a few followers that have just gone quiet. With a bare majority
    /// any hiccup does that, to every leader at once, and no successor would have a quorum either.
    fn awaits_stragglers(&self, context: &Context) -> bool {
        let present = |id| self.is_present(id, context);
        let straggling = |id| self.follower(id).is_some_and(|it| it.is_straggling(context));
        let count = |test: &dyn Fn(ReplicaId) -> bool| {
            self.membership.replicas().filter(|id| test(*id)).count()
        };
        count(&straggling) < count(&present)
            && self.membership.has_quorum(|id| present(id) || straggling(id))
    }

    fn drop_lost_learners(&mut self) {
        let Some(leadership) = self.leadership.as_ref().filter(|_| !self.membership.is_joint())
        else {
            return;
        };
        for id in self.node.learners() {
            if leadership.followers.get(&id.node()).is_none_or(|follower| follower.id != id) {
                self.node.drop_learner(id);
            }
        }
    }
}
