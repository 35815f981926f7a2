//! The copies that a node keeps of its region's own shards, although it is not their keeper.
//!
//! Most of what a region's devices read is in those shards, and each node has every segment in memory
//! as it is stored. So such a *home copy* costs only disk, and spares two links at every read.
//! It is the first thing to give way: it is written only if the disk has room and time, evicted
//! before any keeper's copy, and never refilled. See journal/decisions/history-crosses-once.md.

use std::collections::{BTreeSet, VecDeque};

use bytes::Bytes;

use crate::{context::Context, job::Work, model::fragment::Fragment, model::ids::SegmentId};

/// A region's shards fill together, so up to this many full segments may wait to be written.
const MOST_WAITING: usize = 16;

#[derive(Default)]
pub(super) struct HomeCopies {
    /// Those that are on the disk.
    pub(super) written: BTreeSet<SegmentId>,
    /// They are written one at a time, so that fragments never wait for a thread behind them.
    writing: Option<SegmentId>,
    waiting: VecDeque<(Fragment, Bytes)>,
    waiting_bytes: usize,
}

impl HomeCopies {
    pub(super) fn is_writing(&self, segment: SegmentId) -> bool {
        self.writing == Some(segment)
    }

    pub(super) fn offer(&mut self, copy: Fragment, bytes: &Bytes, context: &mut Context) {
        if self.waiting_bytes < MOST_WAITING * context.config.seal_bytes {
            self.waiting_bytes += bytes.len();
            self.waiting.push_back((copy, bytes.clone()));
            self.write_next(context);
        }
    }

    /// Takes the end of any copy's write. A disk that has failed one is spared those that wait.
    pub(super) fn end_write(&mut self, segment: SegmentId, is_ok: bool, context: &mut Context) {
        if self.writing.take_if(|it| *it == segment).is_some() {
            if !is_ok && !self.waiting.is_empty() {
                context.outbox.discard(std::mem::take(&mut self.waiting));
                self.waiting_bytes = 0;
            }
            self.write_next(context);
        }
    }

    fn write_next(&mut self, context: &mut Context) {
        if self.writing.is_none()
            && let Some((copy, segment)) = self.waiting.pop_front()
        {
            self.waiting_bytes -= segment.len();
            self.writing = Some(copy.segment);
            context.outbox.run(Work::WriteHomeCopy { copy, segment });
        }
    }
}
