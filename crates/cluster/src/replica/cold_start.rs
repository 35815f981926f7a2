//! Resuming a shard in which too few replica ids survive to elect a leader, or founding one.
//!
//! It is an election that must be unanimous, among ids drawn for the purpose:
//!
//! 1. Every node that might hold a committed entry, and is not declared dead, reports that it has
//!    no leader. The one with the best log asks for the votes of the rest to a term above all of
//!    theirs.
//! 2. Each gives up its id, so that no older membership can ever again find a quorum. It syncs the
//!    term, and reports its new id, its pledge and where its log now ends.
//! 3. With a pledge from all, and no log better than its own, the recovery candidate leads. Its
//!    first entry makes the new ids the voters. A node that has been emptied keeps its
//!    retired id there, or a placeholder, unless too few others are left, and gets its vote as
//!    after any restart.
//!
//! A committed entry was on a majority of disks, so it is in the best log unless a majority has
//! been emptied, rolled back or declared dead. That is a majority of the newest list, so no node
//! summons or pledges until others have had time to introduce a newer one than its own. None may be able
//! to, and nothing on a disk tells a restore from a restart. So no ballot begins unless the list
//! [may start unaided](crate::expiry) by every node's judgement, or else every node that has restarted
//! has caught up with a leader since, or has [an operator's word](crate::Cluster::resume).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use super::Replica;
use super::adapter::RaftNode;
use super::leader::Phase;
use crate::branch::Mark;
use crate::context::Context;
use crate::expiry::Freshness;
use crate::ids::{NodeId, ReplicaId};
use crate::lane::Lane;
use crate::membership::{Membership, majority};
use crate::node_list::NodeState;
use crate::peer::Peer;
use crate::status::ColdStart;
use crate::wire::{Envelope, Item, Report, ShardItem};

/// A shard that looks able to elect a leader, and has not in this many timeouts, starts cold.
const TIMEOUT: u32 = 12;
/// How many timeouts a ballot is given.
const BALLOT_TIMEOUTS: u32 = 4;

/// A cold start that this replica has pledged to. It is void once the term has passed.
pub(super) struct Ballot {
    term: u64,
    recovery_candidate: ReplicaId,
    /// No other is to be begun from here until this time.
    until: Duration,
    /// Whom the recovery candidate waits for, by the ids that they had.
    asked_to_vote: Vec<ReplicaId>,
    founding: bool,
}

impl Replica {
    pub(super) fn pledge(&self) -> Option<ReplicaId> {
        self.ballot
            .as_ref()
            .filter(|it| it.term == self.node.term())
            .map(|it| it.recovery_candidate)
    }

    pub(crate) fn cold_start_status(&self, context: &Context) -> Option<ColdStart> {
        let cold =
            self.leader.is_none() && !context.disk_is_full && self.is_beyond_election(context);
        let status = cold.then(|| self.muster(context).err().unwrap_or(ColdStart::Resuming))?;
        let is_told = || self.election.reports(context).any(|it| it.awaits_operator);
        if status == ColdStart::Expired && !self.has_best_log(context) && !is_told() {
            return None;
        }
        // Peers report only once they lack a leader too, which in a handover they never do.
        let is_early =
            self.election.leaderless_for(context) <= 2 * context.config.timing.election_timeout;
        let may_have_leader = is_early || context.peers.values().any(Peer::is_current);
        (!may_have_leader || !matches!(status, ColdStart::Missing(_))).then_some(status)
    }

    /// Whether no node that a cold start waits for reports a better log. An old log names ids that
    /// have since been replaced, so only the best can tell that no election will succeed.
    pub(super) fn has_best_log(&self, context: &Context) -> bool {
        let (awaited, dead) = (self.awaited(context), self.dead(context));
        let mut reports =
            awaited.difference(&dead).flat_map(|it| self.election.report(*it, context));
        reports.all(|it| it.end <= self.end())
    }

    /// Whether a cold start lacks nothing but an operator's word. Only its candidate must hear every
    /// node, so one that has a link down goes by a peer that does.
    pub(crate) fn awaits_operator(&self, context: &Context) -> bool {
        match self.cold_start_status(context) {
            Some(ColdStart::Expired) => true,
            Some(ColdStart::Missing(_)) => {
                self.election.reports(context).any(|it| it.awaits_operator)
            }
            _ => false,
        }
    }

    pub(super) fn start_cold(&mut self, context: &mut Context) {
        if self.leader.is_some() || !self.is_at_rest() {
            return;
        }
        if self.is_stranded(context) {
            self.election.lack_quorum(context);
        }
        // Pledges that come late are as good as any, and a slow disk's always do.
        self.pursue_ballot(context);
        if self.leader.is_some() || self.ballot.as_ref().is_some_and(|it| context.awake < it.until)
        {
            return;
        }
        if !context.participation.has_listened() || !self.is_beyond_election(context) {
            return;
        }
        let Ok(reports) = self.muster(context) else { return };
        // A ballot needs every disk, so like an election it is not begun while one of those is busy.
        if reports.values().any(|report| report.syncing) {
            return;
        }
        let rank = |node| context.placement.ahead_of(self.shard, node).len();
        let best = reports.values().max_by_key(|report| {
            (report.end, std::cmp::Reverse((rank(report.id.node()), report.id)))
        });
        if best.is_some_and(|report| report.id == self.id()) {
            let term = reports.values().map(|report| report.term).max().unwrap_or(0) + 1;
            let others = reports.values().map(|report| report.id).filter(|id| *id != self.id());
            let asked_to_vote = others.collect();
            tracing::info!(shard = self.shard.0, term, "starting cold");
            let founding = !reports.values().any(|report| report.used);
            self.retire(term, None, asked_to_vote, founding, context);
            self.pursue_ballot(context);
        }
    }

    pub(super) fn is_beyond_election(&self, context: &Context) -> bool {
        let timeout = TIMEOUT * context.config.timing.election_timeout;
        self.is_stranded(context)
            || self.is_stuck_behind_commit(context)
            || self.election.failing_for(context) >= timeout && !self.can_elect(context)
    }

    /// Whether the ids still running make a quorum of every membership that they may be going by.
    /// Only a passing fault then keeps them from electing, and a pledge would give up a vote for good.
    fn can_elect(&self, context: &Context) -> bool {
        let running = |id| self.end_of(id, context).is_some();
        let voters = self.election.reports(context).filter(|it| self.membership.contains(it.id));
        let commit = voters.map(|it| it.commit.index).fold(self.state.commit, u64::min);
        self.log().memberships_from(commit).all(|it| it.has_quorum(running))
    }

    /// Whether the ids still running make no quorum of any membership that could be in force.
    fn is_stranded(&self, context: &Context) -> bool {
        let running = |id| self.end_of(id, context).is_some();
        !self.log().memberships_from(self.state.commit).any(|it| it.has_quorum(running))
    }

    /// Whether the ids still running make a quorum only of memberships that nobody can come to go by.
    /// That takes a commit, and with every node heard from, none is known or can be made.
    fn is_stuck_behind_commit(&self, context: &Context) -> bool {
        let running = |id| self.end_of(id, context).is_some();
        let is_heard =
            |node| node == context.config.id || self.election.report(node, context).is_some();
        let commit = self.known_commit(context);
        let (log, committed) = (self.log(), self.log().membership_at(commit));
        self.election.reports(context).all(|it| it.commit.index <= commit)
            && log.memberships_from(commit).all(|it| it.replicas().all(|id| is_heard(id.node())))
            && !committed.has_quorum(running)
            && !log.memberships_from(commit).any(|it| it.cold && it.has_quorum(running))
    }

    /// Whether Raft could be restarted from the log without losing anything.
    fn is_at_rest(&self) -> bool {
        !self.dirty && self.writes.is_idle()
    }

    /// How much of this log anyone knows to be committed. A node that was removed by its last
    /// entries may have been switched off on another's word.
    fn known_commit(&self, context: &Context) -> u64 {
        let (log, own) = (self.log(), self.state.commit);
        let shares = |Report { commit, lineage, .. }: &&Report| {
            (own..=self.end().index).contains(&commit.index)
                && log.term_at(commit.index) == commit.term
                && log.membership_at(commit.index).lineage == *lineage
        };
        self.election.reports(context).filter(shares).map(|it| it.commit.index).fold(own, u64::max)
    }

    /// The nodes that an operator has declared dead, whether or not the list shows it yet.
    fn dead(&self, context: &Context) -> BTreeSet<NodeId> {
        let node_list = &context.node_list;
        let mut dead = BTreeSet::from_iter(context.declared_dead());
        dead.extend(self.election.reports(context).flat_map(|report| &report.dead));
        dead.extend(
            node_list.nodes.keys().filter(|id| node_list.standing(**id) == Some(NodeState::Dead)),
        );
        dead
    }

    /// The nodes that a cold start waits for, unless they are dead. The configured ones count too, in
    /// case all that this log knows of were rolled back.
    fn awaited(&self, context: &Context) -> BTreeSet<NodeId> {
        let memberships = self.log().memberships_from(self.known_commit(context));
        let voters = memberships.flat_map(|it| it.replicas().map(ReplicaId::node));
        let listed = context.node_list.members().chain(context.possible_members()).map(|it| it.id);
        voters.chain(listed).chain(context.claimants()).chain([context.config.id]).collect()
    }

    /// The reports of every node that a cold start must wait for, this one included.
    fn muster(&self, context: &Context) -> Result<BTreeMap<NodeId, Report>, ColdStart> {
        if context.is_outnumbered() {
            return Err(ColdStart::Foreign(context.rivals()));
        }
        let (own, awaited, dead) =
            (self.own_report(context), self.awaited(context), self.dead(context));
        let memberships = self.log().memberships_from(self.known_commit(context));

        let (mut reports, mut missing) = (BTreeMap::new(), Vec::new());
        for &node in awaited.difference(&dead) {
            let is_own = node == context.config.id;
            match if is_own { Some(&own) } else { self.election.report(node, context) } {
                Some(report) => drop(reports.insert(node, report.clone())),
                None => missing.push(node),
            }
        }
        let is_awaited = |node: &NodeId| awaited.contains(node) && !dead.contains(node);
        let diverged = Vec::from_iter(context.diverged().filter(is_awaited));
        if !diverged.is_empty() {
            return Err(ColdStart::Diverged(diverged));
        }
        if !missing.is_empty() {
            return Err(ColdStart::Missing(missing));
        }

        let lineages = || reports.values().map(|it| it.lineage).filter(|lineage| *lineage != 0);
        let lineage = if own.lineage != 0 { Some(own.lineage) } else { lineages().next() };
        let foreign =
            reports.iter().filter(|(_, it)| it.lineage != 0 && Some(it.lineage) != lineage);
        let foreign: Vec<_> = foreign.map(|(node, _)| *node).collect();
        if !foreign.is_empty() {
            return Err(ColdStart::Foreign(foreign));
        }
        if !context.config.may_found && reports.values().all(|report| report.end.index == 0) {
            return Err(ColdStart::Unfounded);
        }

        // Every founder's disk was marked as whole before the first entry was made.
        if reports.values().any(|report| report.end.index > 0) {
            let voters = memberships.clone().map(|it| it.established()).find(|it| !it.is_empty());
            let holders = voters.map_or(awaited, |all| all.iter().map(|id| id.node()).collect());
            let nodes = || holders.iter().copied();
            let is_empty = |node: &NodeId| reports.get(node).is_some_and(|report| !report.whole);
            // A node that has only had a placeholder has acknowledged nothing that it could lose.
            let has_voted = |node: &NodeId| {
                let mut ids = memberships.clone().flat_map(|it| it.replicas());
                voters.is_none()
                    || ids.any(|id| id.node() == *node && id != ReplicaId::placeholder(*node))
            };
            let emptied: Vec<_> = nodes().filter(is_empty).filter(has_voted).collect();
            let lost = emptied.len() + nodes().filter(|node| dead.contains(node)).count();
            if !emptied.is_empty() && lost >= majority(holders.len()) {
                return Err(ColdStart::Emptied(emptied));
            }
        }
        if !Freshness::allows_unaided_start(reports.values().map(|it| it.freshness))
            && !reports.values().all(|it| it.started_empty || it.vouched_for)
        {
            return Err(ColdStart::Expired);
        }
        Ok(reports)
    }

    pub(super) fn handle_recovery_vote_request(
        &mut self,
        vote_request: Envelope,
        founding: bool,
        context: &mut Context,
    ) {
        self.advance(context);
        let current = vote_request.to == self.id() && vote_request.term > self.node.term();
        let dead = self.dead(context);
        // The candidate's configuration may be older than this node's.
        let is_accounted_for = |node: NodeId| {
            [context.config.id, vote_request.from.node()].contains(&node)
                || dead.contains(&node)
                || self.election.report(node, context).is_some()
        };
        let is_free = context.participation.has_listened()
            && context.possible_members().all(|it| is_accounted_for(it.id))
            && !context.is_outnumbered()
            && context.claimants().all(|node| dead.contains(&node));
        if current && is_free && self.leader.is_none() && self.is_at_rest() {
            self.retire(vote_request.term, Some(vote_request.from), Vec::new(), founding, context);
        }
    }

    /// Gives up this replica's id for a new one, pledged to `recovery_candidate` or else to itself.
    fn retire(
        &mut self,
        term: u64,
        recovery_candidate: Option<ReplicaId>,
        asked_to_vote: Vec<ReplicaId>,
        founding: bool,
        context: &mut Context,
    ) {
        let id = ReplicaId::fresh(context.config.id, &mut context.rng);
        self.state.term = term;
        self.state.whole |= founding;
        self.writes.next();
        self.restart(id, self.log().membership_at(self.applied).clone());
        let timeout = context.config.timing.election_timeout;
        let until = context.awake + BALLOT_TIMEOUTS * timeout + context.jitter(timeout);
        self.ballot = Some(Ballot {
            term,
            recovery_candidate: recovery_candidate.unwrap_or(id),
            until,
            asked_to_vote,
            founding,
        });
    }

    fn restart(&mut self, id: ReplicaId, membership: Arc<Membership>) {
        let log = self.node.log_mut().take();
        self.node = RaftNode::start(id, log, self.state, self.applied, &membership);
        self.membership = membership;
        self.dirty = true;
    }

    /// A planted bug: takes the id that this replica had before its node restarted.
    #[cfg(feature = "sim")]
    pub(crate) fn impersonate(&mut self, former: &Self) {
        self.restart(former.id(), self.membership.clone());
    }

    /// Asks for the votes of those who have not pledged, or takes over if all have.
    fn pursue_ballot(&mut self, context: &mut Context) {
        let Some(ballot) = self.ballot.as_ref().filter(|_| self.pledge() == Some(self.id())) else {
            return;
        };
        let (mut pledged, mut sound) = (BTreeSet::from([self.id()]), BTreeSet::from([self.id()]));
        for &to in &ballot.asked_to_vote {
            let report = self.election.report(to.node(), context);
            match report.filter(|it| it.pledge == Some(self.id()) && it.term == ballot.term) {
                Some(report) if report.end > self.end() => return,
                Some(report) => {
                    pledged.insert(report.id);
                    sound.extend(report.whole.then_some(report.id));
                }
                None => {
                    let envelope = Envelope { from: self.id(), to, term: ballot.term };
                    let vote_request =
                        ShardItem::RecoveryVoteRequest { envelope, founding: ballot.founding };
                    let item = Item::Replica(self.shard, vote_request);
                    if let Some(outbox) = context.outbox(to.node(), Lane::Log) {
                        outbox.push(&item);
                    }
                    self.send_by_detour(to.node(), &item, context);
                }
            }
        }
        // A newer list may have come since the ballot began.
        let dead = self.dead(context);
        let is_counted = |node| dead.contains(&node) || pledged.iter().any(|id| id.node() == node);
        let unanimous = pledged.len() > ballot.asked_to_vote.len()
            && context.node_list.members().all(|node| is_counted(node.id));
        if unanimous && self.is_at_rest() {
            self.take_over(pledged, sound, context);
        }
    }

    /// `sound` is `pledged`, but without the nodes that had better not vote yet.
    fn take_over(
        &mut self,
        pledged: BTreeSet<ReplicaId>,
        sound: BTreeSet<ReplicaId>,
        context: &mut Context,
    ) {
        let last = self.log().membership_at(self.end().index);
        let (mut node_list, mut lineage) = (last.node_list.clone(), last.lineage);
        if lineage == 0 {
            (node_list, lineage) = (context.node_list.clone(), context.rng.u64(1..));
            // Only shard 0 makes versions of the list. The others will take up its first.
            if self.shard.0 == 0 && node_list.version == 0 {
                (node_list.version, node_list.lineage) = (1, lineage);
                node_list.cluster_version = context.founding_version();
                context.expiry.renew(&mut node_list);
            }
        }
        let newest =
            if context.node_list.succeeds(&node_list) { &context.node_list } else { &node_list };
        let dead = self.dead(context);
        let listed = BTreeSet::from_iter(newest.voters().filter(|node| !dead.contains(node)));
        let with_self = &listed | &[context.config.id].into();
        let [incoming, outgoing] = [&last.voters, &last.outgoing]
            .map(|voters| BTreeSet::from_iter(voters.iter().map(|id| id.node())));
        let voters_on = |nodes: &BTreeSet<NodeId>, ids: &BTreeSet<ReplicaId>| {
            let voter = |node: &NodeId| ids.iter().copied().find(|id| id.node() == *node);
            let voter = |node| voter(node).unwrap_or_else(|| last.voter_or_placeholder(*node));
            BTreeSet::from_iter(nodes.iter().map(voter))
        };
        // The voters are the nodes of one list, the newest that can do without unsound ones.
        // A pledge that came by a detour is no help in committing anything.
        let is_linked =
            |id: &&ReplicaId| context.is_live(id.node()) || context.was_heard_lately(id.node());
        let lists = [&listed, &incoming, &outgoing, &with_self];
        let voters = lists.into_iter().map(|nodes| voters_on(nodes, &sound)).find(|voters| {
            voters.contains(&self.id())
                && voters.intersection(&sound).filter(is_linked).count() >= majority(voters.len())
        });
        let voters = voters.unwrap_or_else(|| voters_on(&with_self, &pledged));
        // Neither a founding nor the first start after an upgrade from format 6 is suspected.
        let suspects = context.config.timing.suspects_disks() && last.lineage != 0;
        let is_suspect = suspects && last.last_cold_start.is_some();
        let last_cold_start = is_suspect.then(|| context.expiry.now()).or(last.last_cold_start);
        let hold = if suspects { context.expiry.latest().max(last.hold) } else { Duration::ZERO };
        let is_dated = context.expiry.is_on() && last.lineage == 0;
        let founded_at = if is_dated { context.expiry.now() } else { last.founded_at };
        let mut branch = last.branch.clone();
        if last.lineage != 0 {
            let (term, index) = (self.node.term(), self.end().index + 1);
            branch.push(Mark { id: self.id().0, term, index, list_version: newest.version });
        }
        let membership = Membership {
            voters,
            node_list,
            lineage,
            branch,
            cold: true,
            last_cold_start,
            hold,
            founded_at,
            ..Default::default()
        };
        let entry = membership.to_entry();

        // The pledges were this term's election, so Raft is only walked through the motions.
        self.ballot = None;
        self.restart(self.id(), Arc::new(membership));
        self.node.lead_by_pledges();
        self.observe_role(context);
        // This needs no confirmation, as no log may have the term's first entry without it.
        let index = self.node.append(entry);
        self.set_phase(Phase::Opening(index), context);
    }
}
