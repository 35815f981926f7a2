//! Giving up on a leader, and standing in turn.
//!
//! Replicas without a leader tell each other where their logs end. Each can then see whether it
//! would win, and how many preferred replicas might; it waits half a timeout for each of those.
//! So one candidate stands, the best placed, and a node that alone is cut off bothers nobody.
//!
//! Timeouts measure the network, and never a disk. A replica whose vote is waiting for its disk says
//! so, and meanwhile nobody stands, unless a quorum has much faster disks. So an election takes a
//! few syncs, however long a sync is. See journal/decisions/elections-wait-for-disks.md.

use std::collections::BTreeMap;
use std::time::Duration;

use raft::eraftpb::{Message, MessageType};

use super::Replica;
use crate::context::Context;
use crate::ids::{NodeId, ReplicaId};
use crate::lane::Lane;
use crate::node_list::NodeState;
use crate::participation::Origin;
use crate::status::ColdStart;
use crate::wire::{Item, Position, Report, ShardItem};

/// A replica waits for no more than this many others.
const MAX_TURNS: usize = 6;
/// A replica that cannot win still stands this often: its request may bring a voter the news of a
/// committed membership, and the refusal may bring it the same.
const HOPELESS_TIMEOUTS: u32 = 4;
/// A disk is much faster than one that is still syncing, once it has been idle for this many times
/// as long as its own sync took. Until then a new election would probably end no sooner.
const SYNC_SPREAD: u32 = 4;

/// All times are on the context's waking clock.
#[derive(Default)]
pub(super) struct Election {
    heard_leader: Duration,
    leaderless_since: Duration,
    /// When it last heard no voter that has a leader, or lost its own.
    heard_none_led: Duration,
    /// When too few replicas were last heard to elect anyone.
    lacked_quorum: Duration,
    /// When the first replica's turn comes.
    turns_from: Duration,
    /// Tries since there was last a leader. Each makes the next wait longer, for slow disks.
    attempts: u32,
    /// When this replica last stood, waited for a disk or lost its leader.
    stood: Duration,
    /// Whether it would have won, when it last looked.
    hopeful: bool,
    /// Since when the election has been waiting for this replica's disk, if it is.
    syncing_since: Option<Duration>,
    just_synced_until: Duration,
    reports: BTreeMap<NodeId, (Duration, Report)>,
}

impl Election {
    pub(super) fn hear_leader(&mut self, context: &Context) {
        self.heard_leader = context.awake;
    }

    pub(super) fn lose_leader(&mut self, context: &Context) {
        (self.leaderless_since, self.turns_from) = (context.awake, context.awake);
        (self.stood, self.attempts, self.hopeful) = (context.awake, 0, false);
        (self.syncing_since, self.heard_none_led) = (None, context.awake);
    }

    /// For how long some other voter has had a leader, while this replica has had none.
    pub(super) fn others_led_for(&self, context: &Context) -> Duration {
        context.awake - self.heard_none_led
    }

    pub(super) fn leaderless_for(&self, context: &Context) -> Duration {
        context.awake - self.leaderless_since
    }

    pub(super) fn lack_quorum(&mut self, context: &Context) {
        self.lacked_quorum = context.awake;
    }

    /// For how long there have been enough replicas to elect a leader, and yet none has been.
    pub(super) fn failing_for(&self, context: &Context) -> Duration {
        context.awake - self.leaderless_since.max(self.lacked_quorum)
    }

    /// Gives an election that is under way, or has just failed, time to settle.
    pub(super) fn back_off(&mut self, context: &mut Context) {
        let timeout = context.config.timing.election_timeout;
        self.attempts += 1;
        let wait = timeout * self.attempts.min(5) + context.jitter(timeout / 2);
        self.turns_from = context.awake + wait;
    }

    fn time_sync(&mut self, is_syncing: bool, now: Duration) {
        self.syncing_since = is_syncing.then(|| self.syncing_since.unwrap_or(now));
        if let Some(since) = self.syncing_since {
            self.just_synced_until = now + SYNC_SPREAD * (now - since);
        }
    }

    /// Starts every wait for a turn afresh, leaving time for votes to arrive first.
    fn postpone(&mut self, context: &Context) {
        let after = context.awake + context.config.timing.election_timeout;
        (self.turns_from, self.stood) = (self.turns_from.max(after), context.awake);
    }

    pub(super) fn is_backing_off(&self, context: &Context) -> bool {
        context.awake < self.turns_from
    }

    /// A replica that has backed another does not stand against it.
    pub(super) fn note_sent(&mut self, message: &Message, context: &Context) {
        use MessageType::{MsgRequestPreVoteResponse, MsgRequestVoteResponse};
        if matches!(message.msg_type, MsgRequestPreVoteResponse | MsgRequestVoteResponse)
            && !message.reject
        {
            let after = context.awake + context.config.timing.election_timeout;
            self.turns_from = self.turns_from.max(after);
        }
    }

    /// What a node has lately said about having no leader.
    pub(super) fn report(&self, node: NodeId, context: &Context) -> Option<&Report> {
        let (at, report) = self.reports.get(&node)?;
        (context.awake < *at + context.config.timing.election_timeout).then_some(report)
    }

    pub(super) fn reports<'a>(&'a self, context: &'a Context) -> impl Iterator<Item = &'a Report> {
        self.reports.keys().filter_map(|node| self.report(*node, context))
    }
}

impl Replica {
    pub(super) fn watch_leader(&mut self, context: &mut Context) {
        if self.leader.is_none() && self.count_leaderless(context).1 == 0 {
            self.election.heard_none_led = context.awake;
        }
        let silence = context.awake - self.election.heard_leader;
        // A bare majority would otherwise wait for the most stretched of its nodes' timeouts.
        let is_confirmed = || {
            let (leaderless, led) = self.count_leaderless(context);
            leaderless > led
        };
        if silence >= context.config.timing.election_timeout
            || silence >= context.configured_timeout && is_confirmed()
        {
            self.give_up_leader(context);
        }
    }

    /// Of the other voters that have been heard lately, how many have no leader, and how many have
    /// one. A replica without one says so with every node heartbeat.
    pub(super) fn count_leaderless(&self, context: &Context) -> (usize, usize) {
        let voters = self.membership.voters.iter().map(|id| id.node());
        let since = context.now.checked_sub(context.configured_timeout * 2 / 3);
        let heard = voters
            .filter(|node| context.peers.get(node).is_some_and(|it| it.was_heard_after(since)));
        let leaderless = heard.clone().filter_map(|it| self.election.report(it, context)).count();
        (leaderless, heard.count() - leaderless)
    }

    /// The connection to a node has closed, which is how a killed process shows at once.
    pub(crate) fn lose_link(&mut self, node: NodeId, context: &mut Context) {
        if self.leader == Some(node) {
            self.give_up_leader(context);
        }
    }

    /// Stops leading or following, as the log cannot be written. A leader says so once, so that
    /// another is elected at once. After that the replica is silent, and counts towards no quorum.
    pub(crate) fn withdraw(&mut self, context: &mut Context) {
        if self.leadership.is_some() {
            self.step_down(context);
            self.broadcast_report(context);
        } else {
            self.give_up_leader(context);
        }
    }

    /// Frees this replica to vote, and says so at once. The leader's next word undoes it.
    fn give_up_leader(&mut self, context: &mut Context) {
        if self.leader.is_some() {
            self.node.forget_leader();
            self.observe_role(context);
            self.broadcast_report(context);
        }
    }

    pub(super) fn hear_report(&mut self, report: Report, context: &mut Context) {
        let node = report.id.node();
        let restarted = Some(report.id) != self.node.leader();
        if self.leader == Some(node) && (restarted || report.term >= self.node.term()) {
            self.give_up_leader(context);
        }
        context.leavers.extend(&report.leavers);
        let is_news = self.election.report(node, context).is_none();
        self.election.reports.insert(node, (context.awake, report));
        if is_news && self.leadership.is_none() {
            self.watch_leader(context);
        }
        if is_news && self.leader.is_none() {
            self.stand_in_turn(context);
        }
    }

    pub(super) fn own_report(&self, context: &Context) -> Report {
        // A leader that has gone deaf has the best log, and nobody should wait for it.
        let hears_quorum =
            self.membership.has_quorum(|id| id == self.id() || context.was_heard_lately(id.node()));
        let commit = self.state.commit;
        Report {
            id: self.id(),
            term: self.node.term(),
            syncing: self.is_syncing(),
            just_synced: context.awake < self.election.just_synced_until,
            end: self.end(),
            commit: Position { term: self.log().term_at(commit), index: commit },
            lineage: self.log().membership_at(commit).lineage,
            branch: self.log().membership_at(self.end().index).branch.clone(),
            whole: self.state.whole,
            started_empty: self.origin == Origin::Empty,
            vouched_for: context.participation.is_vouched_for(),
            freshness: context.expiry.freshness(&context.node_list),
            // This is judged from the reports, so it is filled in only as one is sent.
            awaits_operator: false,
            used: self.log().is_used(),
            eager: self.node.is_promotable() && hears_quorum && !context.is_reluctant(),
            pledge: self.pledge().filter(|_| self.is_term_durable()),
            dead: context.declared_dead(),
            leavers: context.node_list.removed().filter(|node| self.has_voter_on(*node)).collect(),
        }
    }

    fn is_term_durable(&self) -> bool {
        self.writes.durable().term == self.node.term()
    }

    fn is_syncing(&self) -> bool {
        !self.is_term_durable() || self.writes.holds_votes()
    }

    /// Whether the election is waiting for this replica's disk, or for another's with no quorum of
    /// much faster ones to turn to.
    fn waits_for_disks(&self, context: &Context) -> bool {
        let report =
            |id: ReplicaId| self.election.report(id.node(), context).filter(|it| it.id == id);
        let is_fast = |id: ReplicaId| match report(id) {
            // One that has gone deaf still reports, and will never vote.
            Some(report) => !report.syncing && !report.just_synced && context.is_live(id.node()),
            None => id == self.id() && context.awake >= self.election.just_synced_until,
        };
        self.is_syncing()
            || self.membership.replicas().filter_map(report).any(|it| it.syncing)
                && !self.membership.has_quorum(is_fast)
    }

    pub(super) fn broadcast_report(&self, context: &mut Context) {
        if self.leader.is_none() {
            let awaits_operator = self.cold_start_status(context) == Some(ColdStart::Expired)
                && self.has_best_log(context);
            let report = Report { awaits_operator, ..self.own_report(context) };
            let item = Item::Replica(self.shard, ShardItem::Report(report));
            for outbox in context.peers.values_mut().map(|peer| peer.outbox(Lane::Log)) {
                outbox.push_express(&item);
                outbox.want();
            }
            for node in Vec::from_iter(context.peers.keys().copied()) {
                self.send_by_detour(node, &item, context);
            }
        }
    }

    pub(super) fn stand_in_turn(&mut self, context: &mut Context) {
        self.election.time_sync(self.is_syncing(), context.awake);
        if self.waits_for_disks(context) {
            self.election.postpone(context);
        }
        if !self.node.is_promotable() {
            return;
        }
        let (now, timeout) = (context.awake, context.config.timing.election_timeout);
        let hopeful = self.would_win(self.end(), context);
        // Replicas give up on a leader at different times, but see a quorum at much the same one.
        if hopeful && !self.election.hopeful {
            // After a partition, the first reports to cross it still say that nobody is eager.
            let healing = self.election.leaderless_for(context) > timeout;
            let from = if healing { now + timeout / 2 } else { now };
            self.election.turns_from = self.election.turns_from.max(from);
        }
        self.election.hopeful = hopeful;
        // Only now, so that its wait for a turn runs while a slow disk finishes.
        let has_applied_all = self.node.applied() == self.node.committed();
        if self.dirty || !self.writes.is_idle() || !has_applied_all {
            return;
        }
        if hopeful && now >= self.election.turns_from + timeout / 2 * self.turn(context) as u32 {
            self.election.back_off(context);
        } else if hopeful || now < self.election.stood + HOPELESS_TIMEOUTS * timeout {
            return;
        }
        tracing::debug!(shard = self.shard.0, hopeful, turn = self.turn(context), "standing");
        self.election.stood = now;
        self.node.campaign();
        self.dirty = true;
        self.observe_role(context);
    }

    /// How many replicas this one should let go first.
    fn turn(&self, context: &Context) -> usize {
        let preferred = context.placement.ahead_of(self.shard, context.config.id);
        // Drained and leaving nodes are never eager, and would all stand at once if no other is.
        let standing = context.node_list.standing(context.config.id);
        let is_drained = matches!(standing, Some(NodeState::Draining | NodeState::Leaving));
        let might_win = |node: &&NodeId| match self.election.report(**node, context) {
            Some(report) => {
                (report.eager || is_drained && preferred.contains(node))
                    && self.would_win(report.end, context)
            }
            // Its report may be on the way, unless it is the leader whose silence began all this.
            None => context.is_live(**node) && context.was_heard_lately(**node),
        };
        let ahead = match context.is_reluctant() {
            true => context.placement.order(self.shard),
            false => preferred,
        };
        ahead
            .iter()
            .filter(|node| **node != context.config.id)
            .filter(might_win)
            .take(MAX_TURNS)
            .count()
    }

    /// Whether a quorum is known to be leaderless, with logs no better than `end`. Slow disks'
    /// votes are counted on only if no quorum can do without them.
    fn would_win(&self, end: Position, context: &Context) -> bool {
        // One that has gone deaf still reports. Its log may be the shortest, and it will never vote.
        let is_deaf = |node| {
            let unechoed = context.peers.get(&node).map(|it| it.unechoed_for(context.awake));
            (!context.is_live(node) || unechoed >= Some(context.config.timing.election_timeout))
                && self.election.report(node, context).is_some_and(|it| !it.eager)
        };
        let is_prompt = |id: ReplicaId| {
            self.end_of(id, context).is_some()
                && !is_deaf(id.node())
                && !context.has_slow_disk(id.node())
        };
        // The last prompt replicas' reports may still be on their way.
        let needs_slow_disks = !self.membership.has_quorum(is_prompt)
            && self.election.leaderless_for(context) >= context.config.timing.election_timeout / 2;
        self.membership.has_quorum(|id| {
            self.end_of(id, context).is_some_and(|other| other <= end)
                && !is_deaf(id.node())
                && (needs_slow_disks || !context.has_slow_disk(id.node()))
        })
    }

    /// Where a replica's log ends, if it is known to be running without a leader.
    pub(super) fn end_of(&self, id: ReplicaId, context: &Context) -> Option<Position> {
        if id == self.id() {
            return Some(self.end());
        }
        self.election.report(id.node(), context).filter(|it| it.id == id).map(|it| it.end)
    }
}
