//! Figures for operators.

use serde::{Deserialize, Serialize};

/// How safe a shard's stored history is, as its leader last reckoned it.
///
/// The reckoning is cautious: a node that is silent, still auditing or lacking any fragment of the
/// shard counts as holding none.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Health {
    /// How many more nodes may be lost with every stored segment still readable.
    pub spare_nodes: u32,
    /// Whether every segment would outlast any minority, of the node list both as it is and as it
    /// will be when the joining nodes have joined and the leaving ones have left.
    pub settled: bool,
    /// Whether the joining nodes may now be given their votes, and the leaving ones lose theirs.
    /// Unlike `settled`, this also holds if the change takes nothing away but nodes that are
    /// presumed lost.
    pub allows_change: bool,
    /// Whether it can all be read now.
    pub readability: Readability,
}

/// Whether the nodes that are up hold enough fragments of every segment, from worst to best.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Readability {
    /// Of some segment they hold too few. It is lost, unless a node that is down has the rest.
    Unreadable,
    /// That depends on nodes that are joining, have not reported, or lack too much to list it.
    Unknown,
    /// The voters among them hold enough of every segment.
    Readable,
}

impl Health {
    /// The health of two parts of history together.
    pub fn and(self, other: Self) -> Self {
        Self {
            spare_nodes: self.spare_nodes.min(other.spare_nodes),
            settled: self.settled && other.settled,
            allows_change: self.allows_change && other.allows_change,
            readability: self.readability.min(other.readability),
        }
    }
}

/// One node's gauges and counters, over all shards. Counters run from the start of the process.
#[derive(Clone, Debug, Default)]
pub struct Stats {
    /// Gauge: bytes in memory that only the log keeps safe. It grows while archiving is stalled.
    pub unstored_bytes: u64,
    /// Gauge: memory for recent segments, and fetched runs and blobs.
    pub cache_bytes: u64,
    /// Gauge: memory for the catalogues of segments and the indexes of streams.
    pub index_bytes: u64,
    /// Gauge: segments retained.
    pub segments: u64,
    /// Gauge: the size of the stored segments before coding. It is the same on every node.
    pub stored_bytes: u64,
    /// Gauge: blobs retained.
    pub blobs: u64,
    /// Gauge: their size before coding.
    pub blob_bytes: u64,
    /// Gauge: disk for the segments that this node keeps for its region.
    pub keeper_bytes: u64,
    /// Gauge: fragments that this node should hold and does not.
    pub lacking_fragments: u64,
    /// Gauge: whether that allows for every manifest that it has applied.
    pub audited: bool,
    /// Gauge: those of the lacking that too few other fragments are left to rebuild.
    pub lost_fragments: u64,
    /// Gauge: shards with history or blobs of which the nodes that are up hold too few fragments.
    /// A node that is out of touch with a majority counts none.
    pub unreadable_shards: u64,
    /// Gauge: whether the disks are too small for all history to outlast a minority of the list on
    /// top of the nodes that are down.
    pub short_of_space: bool,
    /// Gauge: reads that wait for a fetch.
    pub pending_reads: u64,
    /// Counter: reads answered at once from memory.
    pub reads_ready: u64,
    /// Counter: reads that had to wait.
    pub reads_waited: u64,
    /// Counter: reads that ended as unavailable.
    pub reads_failed: u64,
    /// Counter: fetches answered by a keeper.
    pub fetches_kept: u64,
    /// Counter: those of them that were answered by another region's.
    pub fetches_kept_far: u64,
    /// Counter: fetches answered by fragments without decoding.
    pub fetches_direct: u64,
    /// Counter: fetches that had to be decoded.
    pub fetches_decoded: u64,
    /// Counter: other nodes' requests for history that were refused, as this node was busy.
    pub requests_refused: u64,
    /// Counter: segment bytes that this node fetched in order to keep them.
    pub refilled_bytes: u64,
    /// Counter: bytes that the reader sent to other nodes.
    pub reader_sent_bytes: u64,
    /// Counter: those of them that left the region.
    pub reader_wide_area_bytes: u64,
    /// Counter: fragments that this node synced.
    pub fragments_written: u64,
    /// Counter: fragments that were found damaged.
    pub fragments_damaged: u64,
    /// Counter: fragment bytes read back and checked.
    pub scrubbed_bytes: u64,
    /// Counter: segments for which this node rebuilt lacking fragments.
    pub repairs: u64,
    /// Counter: segments that this node, as leader, coded afresh.
    pub recodes: u64,
    /// Counter: layouts that this node, as leader, gave up because too few nodes synced.
    pub replans: u64,
}

impl Stats {
    /// Adds the figures of the archive's [`Reader`](crate::Reader).
    pub fn add_reader(&mut self, reader: &Self) {
        self.cache_bytes += reader.cache_bytes;
        self.pending_reads += reader.pending_reads;
        self.reads_ready += reader.reads_ready;
        self.reads_waited += reader.reads_waited;
        self.reads_failed += reader.reads_failed;
        self.reader_sent_bytes += reader.reader_sent_bytes;
        self.reader_wide_area_bytes += reader.reader_wide_area_bytes;
        self.requests_refused += reader.requests_refused;
        self.fetches_kept += reader.fetches_kept;
        self.fetches_kept_far += reader.fetches_kept_far;
        self.fetches_direct += reader.fetches_direct;
        self.fetches_decoded += reader.fetches_decoded;
    }
}
