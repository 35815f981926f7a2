//! Snapshots, which let a shard's log be trimmed.
//!
//! One is captured when the archive's tail is empty, as it is right after a seal. It is saved only
//! once the archive holds everything before it safely, since the log is all that does until then.
//!
//! A capture is cheap, but encoding and saving it are not. All nodes see the same seals, so they
//! take turns at that: each waits in proportion to its rank and to the snapshot's size. A node also
//! encodes only one at a time.

use std::time::{Duration, Instant};

use bytes::Bytes;
use hawser_archive::ShardId;

use super::Node;
use super::job::{Job, Work};
use super::shard_snapshot::ShardSnapshot;

/// A node's turn lasts as long as encoding and saving the snapshot would at 128 MiB a second.
const BYTES_PER_MS: usize = (128 << 20) / 1000;
/// No snapshot is encoded while this many are in memory, waiting for the disk.
const MAX_SAVING: usize = 2;
/// A log grows to this many times its snapshot's size, which is Raft's expansion factor.
/// A byte of snapshot costs more to make than a byte of log does to apply.
const EXPANSION: usize = 4;
/// This much of a snapshot costs too little to be worth a longer log.
const CHEAP_BYTES: usize = 1 << 20;
/// All shards' logs together expand no further, as a node that restarts applies them before it votes.
/// This much takes it about 20 s.
const REPLAY_BYTES: usize = 4 << 30;

/// How far one shard is towards its next snapshot.
#[derive(Default)]
pub(super) struct Schedule {
    /// The last entry that was applied, unless a restore is under way.
    pub(super) applied: Option<u64>,
    /// Bytes applied since the last capture.
    log_bytes: usize,
    /// The size of the last snapshot. Saving one for less log than that would not pay.
    snapshot_bytes: usize,
    /// History has expired since the last capture, and the log may still hold some of it.
    pub(super) expired: bool,
    /// The last snapshot cannot be read.
    is_damaged: bool,
    captured: Option<Box<ShardSnapshot>>,
    /// When this node's turn to encode the capture comes. It is set once the capture is safe.
    turn: Option<Instant>,
    encoding: bool,
}

impl Node {
    /// How much log there should be between the shard's last snapshot and its next.
    fn snapshot_interval(&self, shard: u16) -> usize {
        let (least, shards) = (self.settings.snapshot_bytes, self.settings.layout.shards());
        match self.shards[usize::from(shard)].snapshots.snapshot_bytes {
            // Shards that began together would otherwise be sealed together ever after, which takes
            // every storing thread at once.
            0 => least / usize::from(shards) * usize::from(shards - shard),
            last => least.max(expanded(last, shards)),
        }
    }

    fn snapshot_is_due(&self, shard: u16, enough: usize) -> bool {
        let schedule = &self.shards[usize::from(shard)].snapshots;
        (schedule.log_bytes >= enough.max(1) || schedule.expired || schedule.is_damaged)
            && schedule.captured.is_none()
            && !schedule.encoding
            && !self.is_saving_snapshot(shard)
    }

    fn is_saving_snapshot(&self, shard: u16) -> bool {
        self.cluster.is_saving_snapshot(hawser_cluster::ShardId(shard))
    }

    /// Counts an entry whose outputs have all been acted on, and captures the shard if it is time.
    pub(super) fn consider_snapshot(&mut self, shard: u16, index: u64, entry_bytes: usize) {
        let schedule = &mut self.shards[usize::from(shard)].snapshots;
        schedule.applied = Some(index);
        schedule.log_bytes += entry_bytes;
        self.capture_if_due(shard);
    }

    fn capture_if_due(&mut self, shard: u16) {
        // A seal that comes a little early will do. Otherwise one more would soon be needed.
        if self.snapshot_is_due(shard, self.snapshot_interval(shard) / 4 * 3)
            && let Some(index) = self.shards[usize::from(shard)].snapshots.applied
            && let Some(archive) = self.archive.capture(ShardId(shard))
        {
            let (sequencer, stored_at) =
                (self.sequencer.snapshot(shard), self.stored_at(shard).clone());
            let capture = ShardSnapshot { index, sequencer, archive, stored_at };
            let schedule = &mut self.shards[usize::from(shard)].snapshots;
            (schedule.log_bytes, schedule.expired, schedule.is_damaged) = (0, false, false);
            schedule.captured = Some(Box::new(capture));
            self.queue_if_safe(shard);
        }
    }

    /// Captures a shard that fell quiet while its last snapshot was being saved, or brings on the
    /// seal that this must wait for.
    pub(super) fn hasten_snapshot(&mut self, shard: u16) {
        self.capture_if_due(shard);
        if self.snapshot_is_due(shard, self.snapshot_interval(shard)) {
            self.archive.seal_soon(ShardId(shard));
        }
    }

    /// Takes another snapshot, however short the log is.
    pub(super) fn replace_snapshot(&mut self, shard: u16) {
        self.shards[usize::from(shard)].snapshots.is_damaged = true;
        self.hasten_snapshot(shard);
    }

    pub(super) fn queue_if_safe(&mut self, shard: u16) {
        let schedule = &mut self.shards[usize::from(shard)].snapshots;
        let is_safe = |it: &ShardSnapshot| self.archive.is_safe(ShardId(shard), &it.archive);
        if schedule.turn.is_none() && schedule.captured.as_deref().is_some_and(is_safe) {
            let (me, nodes) = (self.cluster.id(), self.cluster.members().count());
            let place = self.cluster.members().take_while(|node| node.id != me).count();
            let delay = turn_delay(place, nodes, shard, schedule.snapshot_bytes);
            schedule.turn = Some(self.now.instant + delay);
        }
    }

    /// Begins to encode the capture whose turn came first, unless this node is busy with others.
    pub(super) fn encode_next_snapshot(&mut self) {
        let shards = 0..self.settings.layout.shards();
        let turns = self.shards.iter().zip(shards.clone());
        let turns = turns.filter_map(|(state, shard)| Some((state.snapshots.turn?, shard)));
        if let Some((_, shard)) = turns.min().filter(|(turn, _)| *turn <= self.now.instant)
            && !self.shards.iter().any(|state| state.snapshots.encoding)
            && shards.filter(|shard| self.is_saving_snapshot(*shard)).count() < MAX_SAVING
            && let schedule = &mut self.shards[usize::from(shard)].snapshots
            && let Some(capture) = schedule.captured.take()
        {
            (schedule.turn, schedule.encoding) = (None, true);
            let last_bytes = schedule.snapshot_bytes;
            self.jobs.push_back(Job(Work::Snapshot { shard, capture, last_bytes }));
        }
    }

    pub(super) fn save_snapshot(&mut self, shard: u16, index: u64, bytes: Bytes) {
        let schedule = &mut self.shards[usize::from(shard)].snapshots;
        (schedule.encoding, schedule.snapshot_bytes) = (false, bytes.len());
        self.stats.snapshots += 1;
        tracing::debug!(shard, index, bytes = bytes.len(), "saving a snapshot");
        self.cluster.save_snapshot(hawser_cluster::ShardId(shard), index, bytes);
    }

    /// Starts afresh with a shard that is being restored from a snapshot of this size.
    pub(super) fn forget_captures(&mut self, shard: u16, snapshot_bytes: usize) {
        let schedule = &mut self.shards[usize::from(shard)].snapshots;
        let fresh = Schedule { snapshot_bytes, encoding: schedule.encoding, ..Schedule::default() };
        if let Some(capture) = std::mem::replace(schedule, fresh).captured {
            self.discard(capture);
        }
    }
}

/// How much log is worth a snapshot of this size.
fn expanded(snapshot_bytes: usize, shards: u16) -> usize {
    let wanted = EXPANSION * snapshot_bytes.saturating_sub(CHEAP_BYTES);
    wanted.min(REPLAY_BYTES / usize::from(shards)).max(snapshot_bytes)
}

/// How long the node at this place in the list waits for its turn. Each shard begins with another
/// node, so that none is always last.
fn turn_delay(place: usize, nodes: usize, shard: u16, snapshot_bytes: usize) -> Duration {
    let rank = (place + usize::from(shard)) % nodes.max(1);
    Duration::from_millis((rank * (snapshot_bytes / BYTES_PER_MS)) as u64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn logs_expand_only_as_far_as_a_restart_can_replay() {
        assert_eq!(expanded(11 << 20, 32), 40 << 20);
        assert_eq!(expanded(60 << 20, 32), 128 << 20);
        assert_eq!(expanded(200 << 20, 32), 200 << 20);
    }

    #[test]
    fn no_two_nodes_take_their_turns_at_a_large_snapshot_together() {
        for shard in 0..42 {
            let mut turns = Vec::from_iter((0..40).map(|at| turn_delay(at, 40, shard, 128 << 20)));
            turns.sort_unstable();
            assert!(turns.windows(2).all(|pair| pair[1] - pair[0] == Duration::from_secs(1)));
        }
    }
}
