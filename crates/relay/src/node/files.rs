//! Files, which a node knows only as sealed *parts* of at most a mebibyte, each named by its hash.
//!
//! A part is uploaded to the leader of its group's shard, and becomes a blob of that shard's
//! archive. Any node serves it. All that is here is soft state: losing it costs a repeat.

mod downloads;
pub(super) mod limiter;
mod uploads;

use std::collections::BTreeMap;
use std::time::Duration;

use hawser_archive::{BlobName, ShardId};
use hawser_protocol::wire::{Fetch, Reason};
use hawser_protocol::{Denial, GroupId};
use hawser_sequencer::Origin;
use serde::Deserialize;

use self::limiter::FileLimiter;
use self::uploads::Uploads;
use super::Node;

const HOUR_MS: u64 = 60 * 60 * 1000;
/// A part expires this long after a message of the same time does.
const LAG_MS: u64 = 24 * HOUR_MS;
/// So a message may follow its part by this long: history may outlive its due by an hour.
const GRACE_MS: u64 = LAG_MS - HOUR_MS;
/// A part older than this is stored afresh for a device that has yet to send its message.
const FRESH_MS: u64 = 12 * HOUR_MS;
/// How long a device is told to wait when there is no room.
const BUSY: Duration = Duration::from_secs(1);

/// An operator's limits on files: the `[files]` table of the config.
#[derive(Debug, Clone, PartialEq, Eq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct FileLimits {
    /// Gibibytes of files in the whole cluster, before coding. Zero refuses all.
    pub total_gib: u32,
    /// Mebibytes that one person may store through one node in a day.
    pub person_mib_per_day: u32,
    /// Mebibytes of memory for parts that are being uploaded.
    pub upload_mib: u32,
}

impl Default for FileLimits {
    fn default() -> Self {
        Self { total_gib: 100, person_mib_per_day: 1024, upload_mib: 128 }
    }
}

#[derive(Default)]
pub(super) struct Files {
    uploads: Uploads,
    /// Who waits for each part that is being read from the archive.
    readers: BTreeMap<BlobName, Vec<(Origin, Fetch)>>,
    /// What each person has stored, and has had read from the archive.
    stored: FileLimiter,
    read: FileLimiter,
}

impl Node {
    pub(super) fn expire_files(&mut self, shard: u16, messages_before_ms: u64) {
        self.archive.expire_blobs(ShardId(shard), messages_before_ms.saturating_sub(LAG_MS));
    }

    pub(super) fn forget_idle_transfers(&mut self) {
        let (now, shards) = (self.now.instant, &self.shards);
        self.files.uploads.forget_idle(now, |shard| shards[usize::from(shard.0)].role.is_leading());
        self.files.stored.forget_rested(now);
        self.files.read.forget_rested(now);
    }

    /// Where a part is kept. No group can name another's.
    fn locate_part(&self, group: GroupId, digest: &[u8]) -> Result<(ShardId, BlobName), Denial> {
        if digest.len() != size_of::<BlobName>() {
            return Err(Reason::Malformed.because("a digest is 32 bytes"));
        }
        let name = hawser_mls::hash(&[&group.to_bytes(), digest]);
        Ok((ShardId(self.settings.layout.group_shard(group)), name))
    }
}
