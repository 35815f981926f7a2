//! Which of a device's groups need its attention, so that no call has to visit them all.

use std::collections::BTreeSet;

use hawser_protocol::GroupId;

#[derive(Default)]
pub(super) struct Worklist {
    /// The groups that the current call has changed.
    stirred: Vec<GroupId>,
    unsettled: BTreeSet<GroupId>,
    operations: BTreeSet<GroupId>,
    /// The latest revocation that every group has been advanced for.
    revocations_seen: u64,
    awaits_commits: bool,
    /// The group that the user is looking at.
    opened: Option<GroupId>,
}

impl Worklist {
    /// Has a group advanced when the current call ends.
    pub(super) fn stir(&mut self, id: GroupId) {
        if self.stirred.last() != Some(&id) {
            self.stirred.push(id);
        }
    }

    pub(super) fn stir_all(&mut self, ids: impl IntoIterator<Item = GroupId>) {
        self.stirred.extend(ids);
    }

    pub(super) fn stir_unsettled(&mut self) {
        self.stirred.extend(&self.unsettled);
    }

    /// Puts the stirred groups in order, each once. Returns whether there are any.
    pub(super) fn begin_pass(&mut self) -> bool {
        self.stirred.sort_unstable();
        self.stirred.dedup();
        !self.stirred.is_empty()
    }

    pub(super) fn next_stirred(&mut self) -> Option<GroupId> {
        self.stirred.pop()
    }

    /// A group has been advanced.
    pub(super) fn note(&mut self, id: GroupId, is_settled: bool, has_operations: bool) {
        let list =
            |set: &mut BTreeSet<_>, listed| if listed { set.insert(id) } else { set.remove(&id) };
        list(&mut self.unsettled, !is_settled);
        list(&mut self.operations, has_operations);
    }

    /// The groups that need something from the relay.
    pub(super) fn unsettled(&self) -> &BTreeSet<GroupId> {
        &self.unsettled
    }

    /// Those in which the user is waiting.
    pub(super) fn operations(&self) -> &BTreeSet<GroupId> {
        &self.operations
    }

    pub(super) fn set_opened(&mut self, id: Option<GroupId>) {
        self.opened = id;
    }

    pub(super) fn opened(&self) -> Option<GroupId> {
        self.opened
    }

    /// Those, and before them the one that the user is looking at.
    pub(super) fn open(&self) -> impl Iterator<Item = GroupId> {
        let busy = self.operations.iter().copied().filter(|id| Some(*id) != self.opened);
        self.opened.into_iter().chain(busy)
    }

    /// Takes the number of the latest revocation, and returns whether that is news.
    pub(super) fn note_revocations(&mut self, latest: u64) -> bool {
        std::mem::replace(&mut self.revocations_seen, latest) != latest
    }

    /// Whether a suspended group, or one that is looking ahead, may be waiting for commits.
    pub(super) fn awaits_commits(&self) -> bool {
        self.awaits_commits
    }

    pub(super) fn await_commits_if(&mut self, may_wait: bool) {
        self.awaits_commits |= may_wait;
    }

    pub(super) fn set_awaits_commits(&mut self, may_wait: bool) {
        self.awaits_commits = may_wait;
    }
}
