//! Keeping a log of another [branch](crate::branch) out of the shard.
//!
//! A replica whose log has diverged is not taken on, and is told so. No shard starts cold while any
//! has found that, as the shards must all keep the same history. A node halts, to start again with
//! no log, only if those that differ from it [agree with each other, and outvote it](Dissents::prevail).

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::Replica;
use crate::branch::Mark;
use crate::context::Context;
use crate::ids::NodeId;
use crate::membership::majority;
use crate::node_list::NodeList;
use crate::storage::DiskError;
use crate::wire::{Dissent, Report, ShardItem};

/// The latest from each node, and when it came, on the context's waking clock.
#[derive(Default)]
pub(super) struct Dissents(BTreeMap<NodeId, (Duration, Dissent)>);

impl Dissents {
    /// Whether the nodes of any one history outvote a log that has these voters.
    ///
    /// The list of nodes may have changed on either branch, so each side may be a majority of its own
    /// list. That is enough only for a side that has a leader.
    fn prevail(&self, ours: &BTreeSet<NodeId>) -> bool {
        let all = || self.0.values().map(|(_, dissent)| dissent);
        all().any(|best| {
            let agrees = |it: &&Dissent| {
                best.voters.contains(&it.report.id.node())
                    && it.report.end <= best.report.end
                    && !have_diverged(&it.report, &best.report)
            };
            let is_majority = |of: &BTreeSet<NodeId>| {
                let side = all().filter(agrees).filter(|it| of.contains(&it.report.id.node()));
                side.count() >= majority(of.len())
            };
            is_majority(ours)
                || is_majority(&(ours | &best.voters))
                || best.has_leader && is_majority(&best.voters)
        })
    }
}

/// Raft can replace entries only if they are not committed, and have an earlier term.
fn have_diverged(one: &Report, other: &Report) -> bool {
    [(one, other), (other, one)].into_iter().any(|(log, other)| {
        let passes = |mark: Mark| log.end.term >= mark.term || log.commit.index >= mark.index;
        let lacked = log.branch.first_lacked(&other.branch);
        lacked.is_some_and(|mark| passes(mark) && !replaces(log, other, mark))
    })
}

/// Whether a cold start of `log` has taken the place of `other`'s `mark`, and of all that follows it.
/// Their terms differ from there on, so Raft can tell them apart. [`overlooks`] still applies.
fn replaces(log: &Report, other: &Report, mark: Mark) -> bool {
    let own = other.branch.first_lacked(&log.branch);
    own.is_some_and(|own| own.term > other.end.term && own.index <= mark.index)
}

/// The cold start of `other` that would replace entries of `log` without having seen them. They may
/// have been acknowledged, as a saved commit index lags. Every log that it saw has its term.
fn overlooks(log: &Report, other: &Report) -> Option<Mark> {
    let mark = log.branch.first_lacked(&other.branch)?;
    (log.end.index >= mark.index && log.term < mark.term).then_some(mark)
}

impl Replica {
    /// Compares another's log with this one, and says whether Raft could make them one.
    pub(super) fn compare_branches(&mut self, theirs: &Report, context: &mut Context) -> bool {
        let (log, node) = (self.log(), theirs.id.node());
        if theirs.lineage == 0
            || theirs.lineage != log.membership_at(self.state.commit).lineage
            || theirs.branch == log.membership_at(self.end().index).branch
        {
            return true;
        }
        let (own, voters) = (self.own_report(context), self.last_voters());
        if have_diverged(&own, theirs) {
            let has_leader = self.leader.is_some() && context.node_list.is_member(node);
            let dissent = Dissent { report: own, voters, has_leader };
            context.send(node, self.shard, ShardItem::Diverged(Box::new(dissent)));
            context.diverged_at.insert(node, context.awake);
            return false;
        }
        let mark = overlooks(&own, theirs).or_else(|| overlooks(theirs, &own));
        if self.leader.is_none() && mark.is_some_and(|it| !self.stands(it, [&own, theirs], context))
        {
            self.hear_dissent(
                Dissent { report: theirs.clone(), voters, has_leader: false },
                context,
            );
        }
        true
    }

    /// Whether most of the logs that have reported, `known` among them, took part in a cold start.
    fn stands(&self, mark: Mark, known: [&Report; 2], context: &Context) -> bool {
        let is_other = |report: &&Report| known.iter().all(|it| it.id.node() != report.id.node());
        let logs = self.election.reports(context).filter(is_other).chain(known);
        let (pledged, others): (Vec<_>, Vec<_>) =
            logs.filter(|it| it.end.index > 0).partition(|it| it.term >= mark.term);
        pledged.len() > others.len()
    }

    pub(super) fn hear_dissent(&mut self, dissent: Dissent, context: &mut Context) {
        let (node, now) = (dissent.report.id.node(), context.awake);
        context.diverged_at.insert(node, now);
        self.dissents.0.retain(|_, (at, _)| now < *at + context.config.timing.election_timeout);
        self.dissents.0.insert(node, (now, dissent));
        if self.leader.is_none() && self.dissents.prevail(&self.last_voters()) {
            self.halt(DiskError::Diverged, context);
        }
    }

    fn last_voters(&self) -> BTreeSet<NodeId> {
        self.log().membership_at(self.end().index).replicas().map(|id| id.node()).collect()
    }

    /// Whether a list of nodes was made on another branch. For shard 0 only.
    pub(crate) fn disowns(&self, node_list: &NodeList) -> bool {
        self.log().membership_at(self.state.commit).disowns(node_list, self.id().node())
    }
}
