//! Letting old history go, without losing the tree of a group that has been silent all along.
//!
//! Such a tree is checkpointed again, and is then on the disks twice until the old copy expires.
//! With room to spare that is done ahead of time. Without, it is done only for trees that hold
//! history back already, oldest first and a batch at a time. A sweep after each batch frees the old
//! copies, so the reserve need only take a batch and a segment. If a tree cannot be read, the others
//! are tried too but not logged, so that all that are lost are given up in the same few hours.

use std::time::Duration;

use bytes::Bytes;
use hawser_protocol::GroupId;

use super::Sequencer;
use super::loading::Operation;
use crate::entry::Action;
use crate::layout::ShardId;
use crate::state::Swept;

const UPKEEP: Duration = Duration::from_secs(1);
const SWEEP_MS: u64 = 60 * 60 * 1000;
/// How many silent groups of a shard are checkpointed again in one round of upkeep.
const REFRESHES: usize = 64;
/// A round begins no more of them once their trees have this many bytes.
const REFRESH_BYTES: u64 = 512 << 10;

impl Sequencer {
    /// Says whether the cluster's disks are nearly full, so that expiry must take little room.
    pub fn set_short_of_room(&mut self, short: bool) {
        self.short_of_room = short;
    }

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
            self.log_clock_doubt(shard);
            self.log_skipped_time(shard);
            self.end_overdue_grace(shard);
            let stale = self.next_to_refresh(shard);
            let Some(leadership) = &self.leaderships[usize::from(shard)] else { continue };
            let overdue = self.now.wall_ms >= next_sweep_ms(leadership.swept_ms, shard, shards);
            // Nothing is freed while the oldest is left, as it is if it cannot be read.
            let would_free_more = leadership.refreshed
                && !self.state.shard(shard).sweep.is_under_way()
                && !leadership.batch.first().is_some_and(|group| self.is_stale(*group));
            if stale.is_empty()
                && (overdue || would_free_more)
                && let Some(leadership) = &mut self.leaderships[usize::from(shard)]
            {
                (leadership.swept_ms, leadership.refreshed, leadership.has_failed) =
                    (self.now.wall_ms, false, false);
                // This sweep will find the rest again.
                if !std::mem::take(&mut leadership.batch).is_empty() {
                    leadership.stale.clear();
                }
                self.propose_sweep(shard);
            }
            if !self.time_in_doubt {
                self.expire_devices(shard);
            }
            for group in stale {
                if let Some(epoch) = self.state.group(group).map(|group| group.epoch()) {
                    self.with_tree(group, epoch, Operation::Checkpoint);
                }
            }
        }
    }

    /// Takes this round's batch of the groups that sweeps have found stale.
    fn next_to_refresh(&mut self, shard: ShardId) -> Vec<GroupId> {
        let (state, short) = (self.state.shard(shard), self.short_of_room);
        let (mut batch, mut bytes) = (Vec::new(), 0);
        let Some(leadership) = &mut self.leaderships[usize::from(shard)] else { return batch };
        // Which is the oldest is known only once the sweep is over.
        let waits =
            state.sweep.is_under_way() || !leadership.batch.is_empty() && !leadership.has_failed;
        if leadership.stale.is_empty() || short && waits {
            return batch;
        }
        let cutoff_ms = state.retention.setting.cutoff_ms(state.time_ms);
        while batch.len() < REFRESHES
            && bytes < REFRESH_BYTES
            && let Some((time_ms, id)) = leadership.stale.pop_first()
        {
            let Some(group) = self.state.group(id) else { continue };
            if !short || time_ms < cutoff_ms && !group.checkpoints.is_lost() {
                bytes += group.checkpoints.tree_bytes();
                batch.push(id);
            }
        }
        if short && leadership.batch.is_empty() {
            leadership.batch.clone_from(&batch);
        }
        batch
    }

    fn is_stale(&self, group: GroupId) -> bool {
        let state = self.state.shard(self.state.layout.group_shard(group));
        let checkpoints = self.state.group(group).map(|group| &group.checkpoints);
        checkpoints.is_some_and(|it| it.is_stale(state.time_ms, &state.retention.setting))
    }

    /// A stale group's tree is ready to be logged, unless another has been meanwhile or there is no
    /// room for it yet.
    pub(super) fn exported(&mut self, group: GroupId, epoch: u64, checkpoint: Bytes) {
        let shard = self.state.layout.group_shard(group);
        let leadership = self.leaderships[usize::from(shard)].as_ref();
        let has_room =
            !self.short_of_room || leadership.is_some_and(|it| it.batch.contains(&group));
        if has_room && self.is_stale(group) {
            self.propose(shard, Action::Checkpoint { group, epoch, checkpoint });
        }
    }

    /// A slice of a sweep has been applied. The leader proposes the next only now, so that other
    /// entries come between them.
    pub(super) fn note_swept(&mut self, shard: ShardId, swept: Swept) {
        let Some(leadership) = &mut self.leaderships[usize::from(shard)] else { return };
        let state = self.state.shard(shard);
        for id in swept.groups {
            let Some(group) = self.state.group(id) else { continue };
            if group.checkpoints.is_stale(state.time_ms, &state.retention.setting) {
                leadership.stale.extend(group.checkpoints.newest().map(|mark| (mark.time_ms, id)));
            }
            if let Some(scheduler) = leadership.schedulers.get_mut(&id) {
                match group.is_disbanded() {
                    true => drop(scheduler.tip.disband()),
                    false => scheduler.tip.checkpoints.expire(swept.retained_ms),
                }
            }
        }
        match state.sweep.is_under_way() {
            true => self.propose_sweep(shard),
            false => leadership.swept_ms = state.sweep.finished_as_of_ms(),
        }
    }

    pub(super) fn note_refreshed(&mut self, shard: ShardId) {
        if let Some(leadership) = &mut self.leaderships[usize::from(shard)] {
            leadership.refreshed = true;
        }
    }
}

/// Each shard sweeps at its own time in the hour, so that sweeps, and the snapshots that follow
/// them, do not coincide.
fn next_sweep_ms(swept_ms: u64, shard: ShardId, shards: u16) -> u64 {
    let phase_ms = SWEEP_MS * u64::from(shard) / u64::from(shards);
    (swept_ms + 1).saturating_sub(phase_ms).next_multiple_of(SWEEP_MS) + phase_ms
}
