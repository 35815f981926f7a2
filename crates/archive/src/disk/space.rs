//! How large a node's disk is, and how much of it is free.

use serde::{Deserialize, Serialize};

/// The file system that holds a node's data, as that node last measured it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskSpace {
    /// Its size.
    pub capacity_bytes: u64,
    /// What the node may still write, whoever uses the rest.
    pub free_bytes: u64,
    /// The last free bytes, which are kept for the log, removals, revocations and repair.
    pub reserve_bytes: u64,
}

impl DiskSpace {
    /// How much history may still grow before it reaches the reserve.
    pub fn room_bytes(&self) -> u64 {
        self.free_bytes.saturating_sub(self.reserve_bytes)
    }
}
