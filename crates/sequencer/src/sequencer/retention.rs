//! Changing how long records are kept, in every shard alike.
//!
//! Shard 0's log orders the changes. Each other shard's leader copies the latest into its own log,
//! since what a sweep drops may depend on nothing but that log.

use hawser_protocol::wire::Retention;

use super::Sequencer;
use crate::entry::Action;
use crate::layout::ShardId;
use crate::origin::Now;

impl Sequencer {
    /// The latest change that this node has applied in any shard.
    pub fn retention(&self) -> &Retention {
        let all = (0..self.state.layout.shards()).map(|shard| self.shard_retention(shard));
        all.max_by_key(|retention| retention.serial).expect("there is a shard")
    }

    /// The change that one shard goes by.
    pub fn shard_retention(&self, shard: ShardId) -> &Retention {
        &self.state.shard(shard).retention.setting
    }

    /// Logs a change whose signature has been checked, if this node leads shard 0 and the change
    /// follows the last.
    pub fn change_retention(&mut self, now: Now, retention: Retention) {
        self.now = now;
        if retention.serial == self.shard_retention(0).serial + 1 {
            self.propose(0, Action::Retain(retention));
        }
    }

    /// Says whether a majority of clocks are near the time. What is logged while they are not is
    /// kept longer, by as much as the time turns out to have been behind.
    pub fn set_clocks_agree(&mut self, clocks_agree: bool) {
        self.clocks_agree = clocks_agree;
    }

    /// Logs the beginning or end of a doubt about the time, in a shard that this node leads.
    pub(super) fn log_clock_doubt(&mut self, shard: ShardId) {
        if self.state.shard(shard).clock_doubts.is_open() == self.clocks_agree {
            self.propose(shard, Action::DoubtClocks(!self.clocks_agree));
        }
    }

    /// Brings a shard that this node leads up to the latest change.
    pub(super) fn copy_retention(&mut self, shard: ShardId) {
        if self.shard_retention(shard).serial < self.retention().serial {
            self.propose(shard, Action::Retain(self.retention().clone()));
        }
    }
}
