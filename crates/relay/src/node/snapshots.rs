//! Snapshots, which let a shard's log be trimmed.
//!
//! One is captured when the archive's tail is empty, as it is right after a seal. It is saved only
//! once the archive holds everything before it safely, since the log is all that does until then.

use bytes::Bytes;
use hawser_archive::ShardId;

use super::capture::Capture;
use super::job::{Job, Work};
use super::service::Service;
use super::{Node, NodeError};
use crate::link::Update;

/// How far one shard is towards its next snapshot.
#[derive(Default)]
pub(super) struct Schedule {
    /// The last entry that was applied since a restore.
    applied: Option<u64>,
    /// Bytes applied since the last capture.
    log_bytes: usize,
    /// The size of the last snapshot. Saving one for less log than that would not pay.
    snapshot_bytes: usize,
    /// History has expired since the last capture, and the log may still hold some of it.
    pub(super) expired: bool,
    /// Waiting to become safe.
    captured: Option<Box<Capture>>,
    encoding: bool,
}

impl Node {
    fn snapshot_is_due(&self, shard: u16) -> bool {
        let schedule = &self.shards[usize::from(shard)].snapshots;
        let enough = schedule.snapshot_bytes.max(self.settings.snapshot_bytes);
        (schedule.log_bytes >= enough || schedule.expired)
            && schedule.captured.is_none()
            && !schedule.encoding
            && !self.cluster.is_saving_snapshot(hawser_cluster::ShardId(shard))
    }

    /// Counts an entry whose outputs have all been acted on, and captures the shard if it is time.
    pub(super) fn consider_snapshot(&mut self, shard: u16, index: u64, entry_bytes: usize) {
        let schedule = &mut self.shards[usize::from(shard)].snapshots;
        schedule.applied = Some(index);
        schedule.log_bytes += entry_bytes;
        self.capture_if_due(shard);
    }

    fn capture_if_due(&mut self, shard: u16) {
        if self.snapshot_is_due(shard)
            && let Some(index) = self.shards[usize::from(shard)].snapshots.applied
            && let Some(archive) = self.archive.capture(ShardId(shard))
        {
            let capture = Capture { index, sequencer: self.sequencer.snapshot(shard), archive };
            let schedule = &mut self.shards[usize::from(shard)].snapshots;
            (schedule.log_bytes, schedule.expired) = (0, false);
            schedule.captured = Some(Box::new(capture));
            self.encode_if_safe(shard);
        }
    }

    /// Captures a shard that fell quiet while its last snapshot was being saved, or brings on the
    /// seal that this must wait for.
    pub(super) fn hasten_snapshot(&mut self, shard: u16) {
        self.capture_if_due(shard);
        if self.snapshot_is_due(shard) {
            self.archive.seal_soon(ShardId(shard));
        }
    }

    pub(super) fn encode_if_safe(&mut self, shard: u16) {
        let schedule = &mut self.shards[usize::from(shard)].snapshots;
        let safe = |it: &mut Box<Capture>| self.archive.is_safe(ShardId(shard), &it.archive);
        if let Some(capture) = schedule.captured.take_if(safe) {
            schedule.encoding = true;
            self.jobs.push_back(Job(Work::Snapshot(shard, capture)));
        }
    }

    pub(super) fn save_snapshot(&mut self, shard: u16, index: u64, bytes: Bytes) {
        let schedule = &mut self.shards[usize::from(shard)].snapshots;
        (schedule.encoding, schedule.snapshot_bytes) = (false, bytes.len());
        self.stats.snapshots += 1;
        tracing::debug!(shard, index, bytes = bytes.len(), "saving a snapshot");
        self.cluster.save_snapshot(hawser_cluster::ShardId(shard), index, bytes);
    }

    pub(super) fn restore(&mut self, shard: u16, bytes: Bytes) -> Result<(), NodeError> {
        tracing::info!(shard, bytes = bytes.len(), "restoring from a snapshot");
        // The records that this skips are never published, and any of them may have ended a seat.
        if std::mem::replace(&mut self.service, Service::Closed) != Service::Closed {
            self.updates.push_back(Update::Serving(false));
        }
        let state = &mut self.shards[usize::from(shard)];
        let (snapshot_bytes, encoding) = (bytes.len(), state.snapshots.encoding);
        state.snapshots = Schedule { snapshot_bytes, encoding, ..Schedule::default() };

        let unknown = || NodeError::unreadable(shard, "a snapshot is of an unknown version");
        let (sequencer, archive) = Capture::split(&bytes).ok_or_else(unknown)?;
        let archive = hawser_archive::Snapshot::decode(archive);
        self.archive.restore(ShardId(shard), archive.map_err(|e| NodeError::unreadable(shard, e))?);
        let restored = self.sequencer.restore(self.now, shard, sequencer);
        restored.map_err(|error| NodeError::unreadable(shard, error))
    }
}
