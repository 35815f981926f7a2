//! How up to date a replica is, and what it can tell an operator.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use super::Replica;
use crate::context::Context;
use crate::ids::{NodeId, ReplicaId};
use crate::node_list::NodeList;
use crate::peer::Peer;
use crate::status::ShardStatus;

/// A replica notes a commit index this often, and keeps this many that it has yet to reach.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
const SAMPLES: usize = 256;

/// Measures lag in time: the latest moment as of which everything committed has been applied.
#[derive(Default)]
pub(super) struct Freshness {
    as_of: Option<Instant>,
    /// A commit index not yet reached, and when it was current.
    goal: Option<(u64, Instant)>,
    /// How long the last goal took to reach.
    took: Duration,
    highest_commit: u64,
    /// Like `goal` and `as_of`, but finer. With one goal at a time, `as_of` ages to twice the lag.
    samples: VecDeque<(u64, Instant)>,
    sampled_as_of: Option<Instant>,
}

impl Freshness {
    /// `commit` is zero from a leader that does not know yet.
    pub(super) fn hear_commit(&mut self, leader: NodeId, commit: u64, context: &Context) {
        let peer = context.peers.get(&leader);
        if commit > 0 && peer.is_some_and(|it| it.in_touch(context.now, &context.config.timing)) {
            self.aim(commit, context.now);
        }
    }

    pub(super) fn aim(&mut self, commit: u64, now: Instant) {
        self.goal.get_or_insert((commit, now));
        self.highest_commit = self.highest_commit.max(commit);
        if self.samples.back().is_none_or(|(_, at)| now >= *at + SAMPLE_INTERVAL) {
            if self.samples.len() == SAMPLES {
                self.samples.pop_front();
            }
            self.samples.push_back((commit, now));
        }
    }

    pub(super) fn reach(&mut self, applied: u64, now: Instant) {
        if let Some((_, at)) = self.goal.take_if(|(commit, _)| *commit <= applied) {
            (self.as_of, self.took) = (Some(at), now - at);
        }
        while let Some((_, at)) = self.samples.pop_front_if(|(commit, _)| *commit <= applied) {
            self.sampled_as_of = Some(at);
        }
    }
}

impl Replica {
    /// Whether this replica has its node's only vote, and was level with a leader after `since`. A new
    /// node's does not count while the voters are joint, as the old ones cannot yet be lost.
    pub(crate) fn is_current(&self, since: Option<Instant>) -> bool {
        let id = self.id();
        let sole = self.membership.replicas().all(|other| other == id || other.node() != id.node());
        let votes =
            self.membership.voters.contains(&id) && self.membership.established().contains(&id);
        sole && votes && self.freshness.as_of > since
    }

    /// Whether it has applied all that was committed at some moment after `since`.
    pub(crate) fn is_fresh(&self, since: Option<Instant>) -> bool {
        self.freshness.sampled_as_of > since
    }

    /// How long after the rest of its shard this replica delivers entries. An election delays them all
    /// alike, and does not count.
    pub(crate) fn lag(&self, context: &Context) -> Duration {
        let Freshness { as_of, goal, took, .. } = self.freshness;
        let leader = self.leader.and_then(|node| context.peers.get(&node));
        let is_unheard = leader.is_some_and(|it| !it.in_touch(context.now, &context.config.timing));
        let since = match is_unheard || self.is_left_out(context) {
            true => as_of,
            false if self.leader.is_none() => return Duration::ZERO,
            false => goal.map(|(_, at)| at),
        };
        since.map_or(took, |since| took.max(context.now - since))
    }

    /// Whether this replica has no leader while too few others lack one to elect another. That is
    /// no election: the shard is going on without it. A voter that has been paused goes by its old
    /// leader for up to a timeout more, so others must have had one for longer than that.
    pub(crate) fn is_left_out(&self, context: &Context) -> bool {
        self.leader.is_none()
            && self.election.others_led_for(context) > context.config.timing.election_timeout
            && !self.membership.has_quorum(|id| self.end_of(id, context).is_some())
            && self.count_leaderless(context).1 > 0
    }

    /// Whether the shard has a leader, here or without this replica, or has only just lost one.
    pub(crate) fn is_going_on(&self, context: &Context) -> bool {
        self.leader.is_some()
            || self.election.leaderless_for(context) <= 2 * context.config.timing.election_timeout
            || self.is_left_out(context)
    }

    /// Its leader, or else the live peers that have one.
    pub(crate) fn towards_leader(&self, context: &Context) -> Vec<NodeId> {
        let is_led =
            |it: &NodeId| context.is_live(*it) && self.election.report(*it, context).is_none();
        let led = || context.peers.keys().copied().filter(is_led).collect();
        self.leader.map_or_else(led, |leader| vec![leader])
    }

    pub(crate) fn is_voter(&self) -> bool {
        self.membership.contains(self.id())
    }

    pub(crate) fn is_founded(&self) -> bool {
        self.applied > 0
    }

    /// Whether Raft is going by a membership from before this list.
    pub(crate) fn predates(&self, node_list: &NodeList) -> bool {
        node_list.succeeds(&self.membership.node_list)
    }

    pub(crate) fn has_quorum_on(&self, nodes: impl Fn(NodeId) -> bool) -> bool {
        self.membership.has_quorum(|id| nodes(id.node()))
    }

    /// Whether the node has a vote in a membership that is, or may come to be, in force, even after a
    /// restart: the operator switches a node off when this is false.
    pub(crate) fn has_voter_on(&self, node: NodeId) -> bool {
        self.log().memberships_from(self.writes.durable().commit).any(|it| it.has_voter_on(node))
    }

    /// A peer is no spare unless it is current. But one that only some shard has left out still
    /// votes, and so keeps the figure from being negative.
    pub(crate) fn spare_nodes(&self, context: &Context) -> i32 {
        let spare = |counts: fn(&Peer) -> bool| {
            self.membership.spare(|id: ReplicaId| match id.node() {
                node if node == context.config.id => id == self.id(),
                node => context.peers.get(&node).is_some_and(counts),
            })
        };
        let is_going_on = self.leader.is_some() && spare(Peer::votes) >= 0;
        spare(Peer::is_current).max(if is_going_on { 0 } else { i32::MIN })
    }

    pub(crate) fn status(&self) -> ShardStatus {
        ShardStatus {
            shard: self.shard,
            leader: self.leader,
            term: self.node.term(),
            voter: self.is_voter(),
            first_index: self.log().base() + 1,
            last_index: self.logged(),
            applied: self.delivered,
            lag: self
                .freshness
                .highest_commit
                .max(self.state.commit)
                .saturating_sub(self.delivered),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_steady_lag_of_two_seconds_never_looks_like_three() {
        let (start, mut freshness) = (Instant::now(), Freshness::default());
        for step in 0..1000_u64 {
            let now = start + Duration::from_millis(10 * step);
            freshness.aim(step + 1, now);
            freshness.reach((step + 1).saturating_sub(200), now);
            let age = now - freshness.sampled_as_of.unwrap_or(start);
            assert!(step < 200 || (2000..=2100).contains(&age.as_millis()), "{age:?}");
        }
    }
}
