//! A bottleneck that some links share.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use crate::ids::NodeId;

/// A connection whose last frame will wait longer than this takes no more until that has gone.
pub(super) const BUFFERED: Duration = Duration::from_millis(20);

/// Carries frames one after another, at a fixed rate.
pub(super) struct Pipe {
    pub(super) routes: BTreeSet<(NodeId, NodeId)>,
    pub(super) bytes_per_s: u32,
    pub(super) free_at: Instant,
}

impl Pipe {
    /// When a frame that enters now has left.
    pub(super) fn carry(&mut self, bytes: usize, now: Instant) -> Instant {
        self.free_at = self.free_at.max(now) + Duration::from_secs(bytes as u64) / self.bytes_per_s;
        self.free_at
    }
}
