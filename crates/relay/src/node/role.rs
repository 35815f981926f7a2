//! Whether this node leads a shard, and what it keeps while it does.

use std::collections::VecDeque;
use std::time::Instant;

use bytes::Bytes;

use super::batch_timer::Batch;
use crate::consensus::Fence;

#[derive(Default)]
pub(super) enum Role {
    #[default]
    Following,
    /// This node leads, but the log refused an entry, the time was in doubt, or a snapshot was
    /// being restored. A new leadership begins once all is applied and the time is known.
    Resuming,
    /// The sequencer leads here.
    Leading(Batches),
}

/// One leadership's batches, until they are applied.
#[derive(Default)]
pub(super) struct Batches {
    open: Batch,
    fence: Fence,
    /// When the open batch's first entry came.
    opened_at: Option<Instant>,
    /// When each batch that is yet to be applied was closed.
    closed_at: VecDeque<Instant>,
}

impl Role {
    pub(super) fn is_leading(&self) -> bool {
        matches!(self, Self::Leading(_))
    }

    /// The size of the batch that awaits the pulse.
    pub(super) fn batched_bytes(&self) -> usize {
        if let Self::Leading(batches) = self { batches.open.len() } else { 0 }
    }

    pub(super) fn has_batch(&self) -> bool {
        matches!(self, Self::Leading(batches) if !batches.open.is_empty())
    }

    /// Adds an entry to the open batch, if this node leads.
    pub(super) fn push(&mut self, tag: u8, entry: &[u8], fence: Fence, now: Instant) {
        if let Self::Leading(batches) = self {
            batches.opened_at.get_or_insert(now);
            batches.open.push(tag, entry);
            batches.fence = batches.fence.max(fence);
        }
    }

    /// Closes the open batch, if there is one. Also returns when it was opened.
    pub(super) fn close_batch(&mut self, now: Instant) -> Option<(Bytes, Fence, Instant)> {
        let Self::Leading(batches) = self else { return None };
        let opened_at = batches.opened_at.take()?;
        batches.closed_at.push_back(now);
        Some((batches.open.take(), std::mem::take(&mut batches.fence), opened_at))
    }

    /// A batch has been applied. Returns when it was closed, if it is this leadership's.
    pub(super) fn note_applied(&mut self) -> Option<Instant> {
        let Self::Leading(batches) = self else { return None };
        batches.closed_at.pop_front()
    }
}
