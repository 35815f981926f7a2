//! Logging a shard's branches, the proof that it has lost entries, and the operator's acknowledgement of that.

use hawser_protocol::V7;
use hawser_protocol::wire::Follow;

use super::Sequencer;
use crate::continuity::{Rollback, StampVerdict};
use crate::decree::Decree;
use crate::entry::Action;
use crate::generations::share_slot;
use crate::layout::ShardId;
use crate::origin::Now;

impl Sequencer {
    /// The time of the latest voiding that this node knows to hold in a shard, or zero.
    pub(super) fn voided_ms(&self, shard: ShardId) -> u64 {
        let logged = [0, shard].map(|it| self.state.decrees(it).invitations_voided_ms);
        logged.into_iter().fold(0, u64::max)
    }

    /// Logs that in the shard itself, since a later leader may be behind with shard 0.
    pub(super) fn log_voiding(&mut self, shard: ShardId) {
        let decree = Decree::VoidInvitations(self.voided_ms(shard));
        if !self.state.decrees(shard).include(&decree) {
            self.propose(shard, Action::Decree(decree));
        }
    }

    /// Says what the cluster drew for a shard's last cold start. Call it before [`lead`](Self::lead).
    pub fn set_mark(&mut self, shard: ShardId, mark: u64) {
        self.marks[usize::from(shard)] = mark;
    }

    /// Has a leader begin a branch, unless the log has one for the last cold start. Says whether it did.
    pub(super) fn begin_branch(&mut self, shard: ShardId) -> bool {
        let (mark, key) = (self.marks[usize::from(shard)], self.stamp_key(shard));
        let continuity = &self.state.shard(shard).continuity;
        let Some(leadership) = &mut self.leaderships[usize::from(shard)] else { return false };
        // A branch in the log shows that the version is in force, though this node may have yet to hear so.
        let is_due = leadership.branch.map_or(self.versions.in_force >= V7, |(_, it)| it != mark);
        if is_due {
            let parent = leadership.branch.map(|(id, _)| id);
            let id = key.branch_ids(mark).find(|id| {
                !continuity.has_used(*id) && !parent.is_some_and(|it| share_slot(it, *id))
            });
            let id = id.expect("a log keeps only a few of all ids");
            (leadership.branch, leadership.time_tag) = (Some((id, mark)), None);
            // No two branches share a time.
            leadership.time_ms += 1;
            self.propose(shard, Action::Branch { key, id, mark });
        }
        is_due
    }

    /// Whether the record before a cursor can be in its group's log. If the verdict is
    /// [`StampVerdict::ProvesRollback`] or [`StampVerdict::Undecided`], the node should bring the Follow
    /// to the shard's leader.
    pub fn judge_cursor(&self, cursor: &Follow) -> StampVerdict {
        let Follow { group, last, .. } = *cursor;
        let shard = self.state.layout.group_shard(group);
        let is_lost_clusters = || {
            self.state.restoration(shard).follows(last.time_ms)
                || self.state.frozen_group(group).is_some()
        };
        match self.state.shard(shard).continuity.judge(last) {
            // It may have no tag, by which to see that it is another cluster's.
            StampVerdict::Consistent if last.time_ms != 0 && is_lost_clusters() => {
                StampVerdict::Lost
            }
            verdict => verdict,
        }
    }

    /// The latest loss of a shard's entries that the operator has not acknowledged.
    pub fn rollback(&self, shard: ShardId) -> Option<Rollback> {
        self.state.shard(shard).continuity.rollback()
    }

    /// Ends the report of the rollbacks up to this time, in the shards that this node leads.
    pub fn acknowledge_rollbacks(&mut self, now: Now, until_ms: u64) {
        self.now = now;
        for shard in 0..self.state.layout.shards() {
            if self.rollback(shard).is_some() {
                self.propose(shard, Action::AcknowledgeRollbacks { until_ms });
            }
        }
    }

    pub(super) fn report_rollback(&mut self, cursor: &Follow) {
        let shard = self.state.layout.group_shard(cursor.group);
        let continuity = &self.state.shard(shard).continuity;
        let action = match self.judge_cursor(cursor) {
            StampVerdict::Consistent | StampVerdict::Lost => return,
            _ if continuity.is_off_its_branches(cursor.last) => Action::StampShown(cursor.last),
            StampVerdict::ProvesRollback => Action::Rollback { lost_ms: cursor.last.time_ms },
            // The disks are from before the upgrade was finished. The device waits until it is again.
            StampVerdict::Undecided => return,
        };
        self.propose(shard, action);
    }
}
