//! Keeping a log of another [branch](crate::branch) out of the shard.
//!
//! A replica whose log has diverged is neither taken on nor counted in a cold start. It is told so,
//! and once a quorum of its own voters have told it, its node halts, to start again with no log.

use std::collections::BTreeMap;
use std::time::Duration;

use super::Replica;
use crate::branch::Mark;
use crate::context::Context;
use crate::ids::NodeId;
use crate::node_list::NodeList;
use crate::storage::DiskError;
use crate::wire::{Position, Report};

/// When each node was last found to have diverged from this one, on the context's waking clock.
#[derive(Default)]
pub(super) struct Divergences(BTreeMap<NodeId, Duration>);

impl Divergences {
    pub(super) fn contains(&self, node: NodeId, context: &Context) -> bool {
        let timeout = context.config.timing.election_timeout;
        self.0.get(&node).is_some_and(|at| context.awake < *at + timeout)
    }
}

impl Replica {
    /// Raft can replace entries only if they are not committed, and have an earlier term.
    pub(super) fn diverges_from(&self, theirs: &Report) -> bool {
        let (log, end, commit) = (self.log(), self.end(), self.state.commit);
        let own = &log.membership_at(end.index).branch;
        let passes =
            |end: Position, commit: u64, mark: Mark| end.term >= mark.term || commit >= mark.index;
        let we_have_passed =
            own.first_lacked(&theirs.branch).is_some_and(|it| passes(end, commit, it));
        let they_have_passed = (theirs.branch.first_lacked(own))
            .is_some_and(|it| passes(theirs.end, theirs.commit.index, it));
        theirs.lineage != 0
            && theirs.lineage == log.membership_at(commit).lineage
            && (we_have_passed || they_have_passed)
    }

    pub(super) fn note_divergence(&mut self, node: NodeId, context: &mut Context) {
        self.divergences.0.insert(node, context.awake);
        let last = self.log().membership_at(self.end().index);
        let is_outvoted = last.has_quorum(|id| self.divergences.contains(id.node(), context));
        if is_outvoted && self.leader.is_none() {
            self.halt(DiskError::Diverged, context);
        }
    }

    /// Whether a list of nodes was made on another branch. For shard 0 only.
    pub(crate) fn disowns(&self, node_list: &NodeList) -> bool {
        self.log().membership_at(self.state.commit).disowns(node_list, self.id().node())
    }
}
