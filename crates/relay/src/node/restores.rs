//! Installing a snapshot, from this node's disk or from a peer.
//!
//! A worker decodes it, and the node then swaps it in. Meanwhile the shard's later entries wait in
//! a backlog, the other shards go on, and the node neither serves devices nor begins to lead.

use std::collections::VecDeque;

use bytes::Bytes;
use hawser_sequencer::Undone;

use super::job::{Job, Work};
use super::service::Service;
use super::shard_snapshot::ShardSnapshot;
use super::{Node, NodeError};
use crate::link::Update;

/// How much of a backlog is applied in one round. The cluster delivers at most half as much, so a
/// backlog ends.
const ROUND_BYTES: usize = 2 << 20;

/// A shard whose state is behind what the cluster has delivered.
pub(super) struct Restore {
    /// The last entry that the snapshot covers.
    index: u64,
    stage: Stage,
    /// Entries that follow the snapshot, each with its index.
    backlog: VecDeque<(u64, Bytes)>,
    pub(super) backlog_bytes: usize,
}

enum Stage {
    Decoding,
    Decoded(Result<Box<ShardSnapshot>, NodeError>),
    Installed,
}

impl Restore {
    pub(super) fn defer(&mut self, index: u64, entry: Bytes) {
        self.backlog_bytes += entry.len();
        self.backlog.push_back((index, entry));
    }
}

impl Node {
    /// What peers' snapshots have undone here, which must outlast a restart.
    pub fn undone(&self) -> &Undone {
        self.sequencer.undone()
    }

    /// Takes what an earlier process had found.
    pub fn recall_undone(&mut self, undone: Undone) {
        self.sequencer.recall_undone(undone);
    }

    /// Whether a worker is still decoding a snapshot.
    pub fn is_decoding_snapshots(&self) -> bool {
        self.restores().any(|restore| matches!(restore.stage, Stage::Decoding))
    }

    /// Whether a snapshot, or the entries that waited for it, have yet to be applied.
    pub fn is_restoring(&self) -> bool {
        self.restores().next().is_some()
    }

    /// Whether [`Self::advance_restores`] has work to do now.
    pub(super) fn has_restore_work(&self) -> bool {
        self.restores().any(|restore| !matches!(restore.stage, Stage::Decoding))
    }

    fn restores(&self) -> impl Iterator<Item = &Restore> {
        self.shards.iter().filter_map(|shard| shard.restore.as_ref())
    }

    pub(super) fn begin_restore(&mut self, shard: u16, index: u64, bytes: Bytes) {
        tracing::info!(shard, bytes = bytes.len(), "restoring from a snapshot");
        // The records that this skips are never published, and any of them may have ended a seat.
        if std::mem::replace(&mut self.service, Service::Closed) != Service::Closed {
            self.updates.push_back(Update::Serving(false));
        }
        self.forget_captures(shard, bytes.len());
        let restore =
            Restore { index, stage: Stage::Decoding, backlog: VecDeque::new(), backlog_bytes: 0 };
        if let Some(mut superseded) = self.shards[usize::from(shard)].restore.replace(restore) {
            if let Stage::Decoded(capture) =
                std::mem::replace(&mut superseded.stage, Stage::Installed)
            {
                self.shards[usize::from(shard)].overtaken.extend(capture.map(|it| *it));
            }
            self.discard(superseded);
        }
        self.jobs.push_back(Job(Work::Decode { shard, index, bytes }));
    }

    pub(super) fn snapshot_decoded(
        &mut self,
        shard: u16,
        index: u64,
        capture: Result<Box<ShardSnapshot>, NodeError>,
    ) {
        match &mut self.shards[usize::from(shard)].restore {
            Some(Restore { index: wanted, stage: stage @ Stage::Decoding, .. })
                if *wanted == index =>
            {
                *stage = Stage::Decoded(capture);
            }
            _ => self.shards[usize::from(shard)].overtaken.extend(capture.map(|it| *it)),
        }
    }

    /// A peer's snapshot can overtake the one on this node's disk, and must undo nothing in that either.
    fn compare_overtaken(&mut self, shard: u16) {
        while self.shards[usize::from(shard)].restore.is_none()
            && let Some(ShardSnapshot { sequencer, archive, .. }) =
                self.shards[usize::from(shard)].overtaken.pop()
        {
            self.discard(archive);
            self.sequencer.compare_with(shard, sequencer);
            self.drain_sequencer();
        }
    }

    /// Installs the snapshots that have been decoded, and applies some of each backlog.
    pub(super) fn advance_restores(&mut self) -> Result<(), NodeError> {
        for shard in 0..self.settings.layout.shards() {
            self.compare_overtaken(shard);
            let is_ready = |restore: &mut Restore| !matches!(restore.stage, Stage::Decoding);
            let Some(mut restore) = self.shards[usize::from(shard)].restore.take_if(is_ready)
            else {
                continue;
            };
            if let Stage::Decoded(capture) = std::mem::replace(&mut restore.stage, Stage::Installed)
            {
                let ShardSnapshot { sequencer, archive, stored_at, .. } = *capture?;
                self.shards[usize::from(shard)].stored_at = stored_at;
                self.shards[usize::from(shard)].snapshots.applied = Some(restore.index);
                self.archive.restore(hawser_archive::ShardId(shard), archive);
                self.sequencer.restore(self.now, shard, sequencer);
                self.drain_sequencer();
            }
            let mut bytes = 0;
            while let Some((index, entry)) = restore.backlog.pop_front_if(|_| bytes < ROUND_BYTES) {
                bytes += entry.len();
                self.apply(shard, index, entry)?;
                self.drain_archive()?;
            }
            if !restore.backlog.is_empty() {
                restore.backlog_bytes -= bytes;
                self.shards[usize::from(shard)].restore = Some(restore);
            }
        }
        Ok(())
    }
}
