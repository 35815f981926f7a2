//! Letting old history go, without losing the tree of a group that has been silent all along.

use std::time::Duration;

use super::Sequencer;
use super::loading::Errand;
use crate::entry::Action;
use crate::layout::ShardId;

const UPKEEP: Duration = Duration::from_secs(1);
const SWEEP_MS: u64 = 60 * 60 * 1000;
/// How many silent groups of a shard are checkpointed again in one round of upkeep.
const REFRESHES: usize = 64;

impl Sequencer {
    pub(super) fn upkeep(&mut self) {
        self.upkeep_at = self.now.instant + UPKEEP;
        self.trees.evict(self.now.instant);
        self.quota.forget_rested(self.now.wall_ms);
        for shard in 0..self.state.layout.shards() {
            let Some(reign) = &mut self.reigns[usize::from(shard)] else { continue };
            let stale = reign.stale.split_off(reign.stale.len().saturating_sub(REFRESHES));
            let overdue = self.now.wall_ms >= reign.swept_ms + SWEEP_MS;
            if stale.is_empty() && (overdue || reign.refreshed) {
                (reign.swept_ms, reign.refreshed) = (self.now.wall_ms, false);
                self.propose(shard, Action::Sweep);
            }
            for group in stale {
                if let Some(epoch) = self.state.group(group).map(|group| group.epoch()) {
                    self.with_tree(group, epoch, Errand::Checkpoint);
                }
            }
        }
    }

    pub(super) fn note_swept(&mut self, shard: ShardId) {
        if let Some(reign) = &mut self.reigns[usize::from(shard)] {
            let state = self.state.shard(shard);
            for (id, desk) in &mut reign.desks {
                if self.state.group(*id).is_some_and(|group| group.is_disbanded()) {
                    desk.tip.disband();
                }
            }
            reign.stale = state.groups_where(|group| group.checkpoints.is_stale(state.time_ms));
        }
    }

    pub(super) fn note_refreshed(&mut self, shard: ShardId) {
        if let Some(reign) = &mut self.reigns[usize::from(shard)] {
            reign.refreshed = true;
        }
    }
}
