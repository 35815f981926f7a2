//! One node's settings. None affects replicated state, so nodes may differ in any of them.

use std::time::Duration;

/// Sizes, rates and timeouts. The defaults suit 40 nodes at 150,000 records a second.
#[derive(Clone, Debug)]
pub struct Config {
    /// A leader seals a shard's tail when it holds this many bytes. Each node needs memory for
    /// about this much for every shard.
    pub seal_bytes: usize,
    /// A leader seals a shard's tail when its oldest record has waited this long. The log keeps
    /// it safe until then, and a small segment wastes most of its fragments' disk blocks.
    pub seal_age: Duration,
    /// Memory for the segments stored most recently, over all shards.
    pub recent_bytes: usize,
    /// Memory for runs and index pages that were fetched, over all shards. The reader has three
    /// quarters of this, and uses up to two of those to read ahead.
    pub cache_bytes: usize,
    /// Memory for the blobs that were read last.
    pub blob_cache_bytes: usize,
    /// The most disk for the whole segments that this node keeps for its region. Zero turns keepers off.
    pub keeper_bytes: u64,
    /// How far back those go, from the latest segment's time.
    pub keeper_age: Duration,
    /// Whether it also keeps all the segments of its region's own shards that it has room for.
    pub keeps_home_copies: bool,
    /// The first so many shards have their home in region 0, and so on. With zero, none has a home.
    pub shards_per_region: u16,
    /// The most bytes being fetched at once, however fast the links are.
    pub fetch_bytes: usize,
    /// How long a peer may be silent before it is probed. Well above the longest round trip.
    pub peer_timeout: Duration,
    /// A change of the node list waits this long for a node that is down. After that it goes on
    /// if it takes away no running node's fragments. New history allows for the node's return
    /// for as long as it is listed.
    pub presume_lost_after: Duration,
    /// Segment bytes a second that this node reads, to rebuild other nodes' fragments or to recode.
    /// It refills the segments that it keeps at half this rate.
    pub repair_bytes_per_s: u64,
    /// Fragment bytes a second that this node reads back to check.
    pub scrub_bytes_per_s: u64,
    /// The rest between one pass over all fragments and the next. The first begins at start.
    pub scrub_rest: Duration,
    /// Whether other files on this disk have been found damaged, so that a sample will not do at the start.
    pub is_disk_suspect: bool,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            seal_bytes: 16 << 20,
            seal_age: Duration::from_secs(3600),
            recent_bytes: 256 << 20,
            cache_bytes: 128 << 20,
            blob_cache_bytes: 128 << 20,
            keeper_bytes: 1 << 40,
            keeper_age: Duration::from_secs(16 * 3600),
            keeps_home_copies: true,
            shards_per_region: 0,
            fetch_bytes: 64 << 20,
            peer_timeout: Duration::from_millis(500),
            presume_lost_after: Duration::from_secs(60),
            repair_bytes_per_s: 32 << 20,
            scrub_bytes_per_s: 8 << 20,
            scrub_rest: Duration::from_secs(24 * 3600),
            is_disk_suspect: false,
        }
    }
}
