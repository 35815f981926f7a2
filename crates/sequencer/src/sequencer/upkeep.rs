//! Letting old history go, without losing the tree of a group that has been silent all along.

use std::time::Duration;

use super::Sequencer;
use super::loading::Errand;
use crate::entry::Action;
use crate::layout::ShardId;
use crate::state::Swept;

const UPKEEP: Duration = Duration::from_secs(1);
const SWEEP_MS: u64 = 60 * 60 * 1000;
/// How many silent groups of a shard are checkpointed again in one round of upkeep.
const REFRESHES: usize = 64;

impl Sequencer {
    pub(super) fn upkeep(&mut self) {
        self.upkeep_at = self.now.instant + UPKEEP;
        let evicted = self.trees.evict(self.now.instant);
        if !evicted.is_empty() {
            self.discard(evicted);
        }
        self.quota.forget_rested(self.now.wall_ms);
        let shards = self.state.layout.shards();
        for shard in 0..shards {
            // This comes first, so that no sweep goes by a period that has since been lengthened.
            self.copy_retention(shard);
            let Some(reign) = &mut self.reigns[usize::from(shard)] else { continue };
            let stale = reign.stale.split_off(reign.stale.len().saturating_sub(REFRESHES));
            let overdue = self.now.wall_ms >= next_sweep_ms(reign.swept_ms, shard, shards);
            let would_free_more = reign.refreshed && !self.state.shard(shard).sweep.is_under_way();
            if stale.is_empty() && (overdue || would_free_more) {
                (reign.swept_ms, reign.refreshed) = (self.now.wall_ms, false);
                self.propose(shard, Action::Sweep);
            }
            if !self.time_in_doubt {
                self.expire_devices(shard);
            }
            for group in stale {
                if let Some(epoch) = self.state.group(group).map(|group| group.epoch()) {
                    self.with_tree(group, epoch, Errand::Checkpoint);
                }
            }
        }
    }

    /// A slice of a sweep has been applied. The leader proposes the next only now, so that other
    /// entries come between them.
    pub(super) fn note_swept(&mut self, shard: ShardId, swept: Swept) {
        let Some(reign) = &mut self.reigns[usize::from(shard)] else { return };
        let state = self.state.shard(shard);
        for id in swept.groups {
            let Some(group) = self.state.group(id) else { continue };
            if group.checkpoints.is_stale(state.time_ms, &state.retention.setting) {
                reign.stale.push(id);
            }
            if let Some(desk) = reign.desks.get_mut(&id) {
                match group.is_disbanded() {
                    true => drop(desk.tip.disband()),
                    false => desk.tip.checkpoints.expire(swept.retained_ms),
                }
            }
        }
        match state.sweep.is_under_way() {
            true => self.propose(shard, Action::Sweep),
            false => reign.swept_ms = state.sweep.finished_as_of_ms(),
        }
    }

    pub(super) fn note_refreshed(&mut self, shard: ShardId) {
        if let Some(reign) = &mut self.reigns[usize::from(shard)] {
            reign.refreshed = true;
        }
    }
}

/// Each shard sweeps at its own time in the hour, so that sweeps, and the snapshots that follow
/// them, do not coincide.
fn next_sweep_ms(swept_ms: u64, shard: ShardId, shards: u16) -> u64 {
    let phase_ms = SWEEP_MS * u64::from(shard) / u64::from(shards);
    (swept_ms + 1).saturating_sub(phase_ms).next_multiple_of(SWEEP_MS) + phase_ms
}
