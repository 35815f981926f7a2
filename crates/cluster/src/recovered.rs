//! What a node starts from.

use std::collections::BTreeMap;

use bytes::Bytes;

use crate::ids::ShardId;
use crate::log::{FOLLOWER_CACHE_BYTES, Log};
use crate::promise::Promise;
use crate::restart_marker::Votes;
use crate::storage::{DiskError, LogReader, ShardState, SnapshotMeta};

/// What a disk holds when a node starts.
pub struct Recovered {
    pub(crate) shards: BTreeMap<ShardId, StoredShard>,
    /// Empty unless a [restart marker](crate::restart_marker) vouches for the log.
    pub(crate) votes: Votes,
    /// By shard. Each binds only the replica that made it.
    pub(crate) promises: Vec<Promise>,
}

pub(crate) struct StoredShard {
    pub(crate) state: ShardState,
    pub(crate) snapshot: Option<(SnapshotMeta, Bytes)>,
    pub(crate) log: Log,
}

impl StoredShard {
    pub(crate) fn empty() -> Self {
        Self { state: ShardState::default(), snapshot: None, log: Log::empty() }
    }

    /// Reads and checks the entries after the snapshot. `last_index` is zero if there are none.
    pub(crate) fn read(
        shard: ShardId,
        state: ShardState,
        snapshot: Option<(SnapshotMeta, Bytes)>,
        last_index: u64,
        reader: &dyn LogReader,
    ) -> Result<Self, DiskError> {
        let mut log = Log::empty();
        if let Some((meta, _)) = &snapshot {
            log.install(meta);
        }
        while log.scan(shard, last_index, reader)? {
            log.evict(state.commit, FOLLOWER_CACHE_BYTES);
        }
        if state.commit > last_index.max(log.base()) {
            return Err(DiskError::Damaged(format!("shard {shard} lacks committed entries")));
        }
        Ok(Self { state, snapshot, log })
    }
}
