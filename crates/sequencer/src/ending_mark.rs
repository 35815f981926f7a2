//! The order of one shard's revocations and expiries.

use serde::{Deserialize, Serialize};

/// The place of an ending in its shard's order. The time comes first, so that places still rise
/// after a rollback has undone some of them.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct EndingMark {
    pub(crate) time_ms: u64,
    serial: u64,
}

impl EndingMark {
    pub(crate) fn next(self, time_ms: u64) -> Self {
        Self { time_ms, serial: self.serial + 1 }
    }
}
