//! Logging the proof that a shard has lost entries, and the operator's acknowledgement of it.

use hawser_protocol::wire::Follow;

use super::Sequencer;
use crate::continuity::{Rollback, StampVerdict};
use crate::decree::Decree;
use crate::entry::Action;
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

    /// Whether the record before a cursor can be in its group's log. If the verdict is
    /// [`StampVerdict::ProvesRollback`], the node should bring the Follow to the shard's leader.
    pub fn judge_cursor(&self, cursor: &Follow) -> StampVerdict {
        let shard = self.state.layout.group_shard(cursor.group);
        self.state.shard(shard).continuity.judge(cursor.last)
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
        if self.judge_cursor(cursor) == StampVerdict::ProvesRollback {
            let shard = self.state.layout.group_shard(cursor.group);
            self.propose(shard, Action::Rollback { lost_ms: cursor.last.time_ms });
        }
    }
}
