//! What a node is told before it starts.

use std::ops::RangeInclusive;
use std::time::Duration;

use hawser_sequencer::{DirectoryKeys, Layout, StampKey};

use super::files::FileLimits;

/// What a node is, besides its place in the cluster.
#[derive(Debug, Clone)]
pub struct Settings {
    /// The federation's shards.
    pub layout: Layout,
    /// The federation's regions, in its order.
    pub regions: Vec<String>,
    /// The federation's authority, and this node's directory key.
    pub keys: DirectoryKeys,
    /// For any shard that this node is the first to lead. It must be random, and secret.
    pub stamp_key: StampKey,
    /// How many gateways the node has.
    pub gateways: usize,
    /// Leaders append at multiples of the least of these on the wall clock, which under load they
    /// double up to the most. Zero is at once.
    pub pulse_ms: RangeInclusive<u32>,
    /// A shard's log is snapshotted after this many bytes, or after its last snapshot's size.
    pub snapshot_bytes: usize,
    /// Messages wait while more than this is uncommitted in a shard. The limits on other requests, and
    /// on the messages that wait, are multiples of it.
    pub uncommitted_bytes: usize,
    /// [`Limits::flight_ms`](crate::gateway::Limits::flight_ms).
    pub flight_time: Duration,
    /// [`Limits::flight_messages`](crate::gateway::Limits::flight_messages).
    pub flight_messages: usize,
    /// A leader refuses requests while more than this of a shard waits to be archived.
    pub backlog_bytes: usize,
    /// What one person may add to history in a day.
    pub daily_bytes: u64,
    /// What one person may post to one group in a second.
    pub group_bytes_per_s: u64,
    /// The archive's sizes and rates.
    pub archive: hawser_archive::Config,
    /// The operator's limits on files.
    pub files: FileLimits,
}
