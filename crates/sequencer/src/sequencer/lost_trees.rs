//! Carrying on when a group's tree cannot be read from history.
//!
//! That takes damage to more than a minority of the nodes. Members hold the same public tree, and
//! the replicated state holds its hash, so the leader asks one of them for it and checkpoints it
//! again. Meanwhile a removal still takes effect, by halting the group.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use hawser_protocol::wire::{Create, TreeWanted};
use hawser_protocol::{About, GroupId};

use super::Sequencer;
use crate::entry::Action;
use crate::job::Work;
use crate::origin::Origin;
use crate::output::Output;
use crate::scheduler::TreeSearch;
use crate::trees::Tree;

/// How soon a leader tries again to load a tree, at the earliest.
const RETRY: Duration = Duration::from_secs(1);

impl Sequencer {
    /// The leader needed the group's current tree, and could not load it.
    pub(super) fn tree_failed(&mut self, group: GroupId) {
        let now = self.now.instant;
        let Ok(scheduler) = self.scheduler(group) else { return };
        let search = scheduler.tree_search.get_or_insert_with(|| TreeSearch::new(now));
        let had_begun = search.has_begun();
        let presence_query = search.note_failure(scheduler.tip.members().len(), now);
        // A removal that is waiting must soon be logged.
        let retry = search.next_presence_query().filter(|_| scheduler.removals.is_empty());
        self.set_alarm(group, retry.max(Some(now + RETRY)));
        if presence_query {
            self.out.extend((!had_begun).then_some(Output::TreeUnreadable(group)));
            self.out.push_back(Output::PresenceQuery { group, is_repeat: true });
        }
        self.log_overdue_removals(group);
    }

    /// A silent group's checkpoint could not be renewed. After enough of these entries it no longer
    /// holds back the expiry of its shard's history.
    pub(super) fn refresh_failed(&mut self, group: GroupId) {
        let checkpoints = self.state.group(group).map(|group| &group.checkpoints);
        if let Some(mark) = checkpoints.filter(|it| !it.is_lost()).and_then(|it| it.newest()) {
            let action = Action::RefreshFailed { group, checkpoint: mark.number };
            let shard = self.state.layout.group_shard(group);
            self.propose(shard, action);
            if let Some(leadership) = &mut self.leaderships[usize::from(shard)] {
                leadership.has_failed |= leadership.batch.contains(&group);
            }
        }
        self.tree_failed(group);
    }

    /// Asks one of these online members for the tree, if it is wanted.
    pub(super) fn ask_for_tree(&mut self, group: GroupId, present: &[Origin]) {
        let Ok(scheduler) = self.scheduler(group) else { return };
        let epoch = scheduler.tip.epoch();
        if let Some(member) =
            scheduler.tree_search.as_mut().and_then(|search| search.choose(present))
        {
            self.notify(member, TreeWanted { group, epoch });
        }
    }

    /// Whether this device's Create is an answer to a `TreeWanted`.
    pub(super) fn wants_tree_from(&mut self, origin: Origin, group: GroupId) -> bool {
        self.scheduler(group).is_ok_and(|scheduler| {
            scheduler.tree_search.as_ref().is_some_and(TreeSearch::has_begun)
                && scheduler.tip.seat(origin.device).is_ok()
        })
    }

    pub(super) fn check_supplied_tree(&mut self, origin: Origin, about: About, create: Create) {
        if let Some(expected) = self.state.group(create.group).map(|group| group.epoch_digest) {
            self.start(Work::Supplied { origin, about, create, expected });
        }
    }

    /// A member's tree has been found to be the one that the log describes.
    pub(super) fn tree_supplied(&mut self, group: GroupId, tree: Arc<Tree>, checkpoint: Bytes) {
        if self.scheduler(group).is_ok_and(|scheduler| scheduler.tree_search.take().is_some()) {
            let action = Action::Checkpoint { group, epoch: tree.epoch(), checkpoint };
            self.propose(self.state.layout.group_shard(group), action);
            self.trees.keep(group, tree, self.now.instant);
            self.schedule(group);
        }
    }
}
