//! What writer and reader agree on.
//!
//! A block is its shard (one byte), its length (four, little-endian) and then items in `postcard`:
//! nanoseconds since the block's previous item or since the origin, device, group and event.

use std::path::{Path, PathBuf};

use hawser_workload::{GroupId, Time};
use serde::{Deserialize, Serialize};

/// A group's shard is the low byte of its number.
pub(crate) const SHARDS: usize = 256;
pub(super) const HEADER_BYTES: usize = 5;

/// The last file that a process writes.
#[derive(Serialize, Deserialize)]
pub(super) struct Clock {
    /// The instant that the process counted from.
    pub(super) origin: Time,
    /// When the run was found to be over.
    pub(super) ended: Time,
    /// The named groups.
    pub(super) names: Vec<(GroupId, String)>,
}

pub(super) fn folder(dir: &Path) -> PathBuf {
    dir.join("record")
}
