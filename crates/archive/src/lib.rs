//! Hawser's history store: numbered streams of opaque records, kept through the loss of any
//! minority of nodes.
//!
//! Every node runs one [`Archive`] beside a replicated log for each shard, and feeds it the same
//! records in the same order. A record then lives through four stages:
//!
//! 1. **Tail.** It is in memory on every node, and the log keeps it safe.
//! 2. **Sealed.** The shard's leader proposes a *seal*. On applying it, every node builds the
//!    same segment from its own tail, and syncs one erasure-coded fragment of it. No fragment
//!    crosses the network.
//! 3. **Stored.** Once enough nodes have synced to outlast any minority, the leader proposes the
//!    segment's *manifest*. When that is applied, the log may be trimmed to the seal.
//! 4. **Expired.** Whole segments are dropped, oldest first.
//!
//! Reads come from memory, else from one of the segment's *keepers*, the nearest first, else from the
//! fragments. They take only what the log leaves of each link. Each node audits and scrubs what it should hold. All nodes share the work of
//! rebuilding what one lacks. A node that joins is given fragments of the codes that are in use, and
//! the leader codes a segment afresh only when it needs more or less redundancy. A node that has just
//! started can tell when it holds its [`Share`] again.
//!
//! A [`Blob`] is bytes too large for a log. The leader hands out its fragments, the log takes only
//! its name and manifest, and from then on it is a segment like any other.
//! [Long-term records](Archive::append_long_term) have segments of their own, which expire apart.
//!
//! [`Archive`] does no I/O, reads no clock, and is deterministic. Whatever is slow leaves it as a
//! [`Job`], to be run against a [`Disk`] on any thread. Its documentation has the calling contract.
//! A [`Reader`] is a second such core, which reads sealed history for devices on another thread.

mod archive;
mod cache;
mod coding;
mod config;
mod context;
mod disk;
#[cfg(any(test, feature = "fuzzing"))]
pub mod fuzzing;
mod job;
mod leader;
mod model;
mod output;
mod pace;
mod planning;
mod rate_limiter;
mod read;
mod reader;
mod replica;
mod shard;
mod transfer;

pub use archive::Archive;
pub use config::Config;
#[cfg(feature = "sim")]
pub use disk::sim::SimDisk;
pub use disk::{
    Disk, Durability,
    files::FileDisk,
    space::{DiskSpace, SpaceLevel},
};
pub use job::{Done, Job};
pub use model::blob::{Blob, BlobName};
pub use model::format::{FormatError, VERSION as FORMAT_VERSION};
pub use model::ids::{NodeId, ShardId, Stream};
pub use model::layout::Spreads;
pub use model::message::VERSION as DATAGRAM_VERSION;
pub use model::node_list::{Node, Role};
pub use model::page::{Page, Read, Record, Ticket, Unavailable};
pub use model::snapshot::{Snapshot, VERSION as SNAPSHOT_VERSION};
pub use model::stats::{Health, Readability, Stats};
pub use model::tail::{NewRecord, Packer};
pub use output::{Fault, Output};
pub use pace::{DevicePace, LogDelay};
pub use planning::budget::{Inventory, space_to_fit};
pub use planning::forecast::{Forecast, Obstacle};
pub use planning::redundancy::fragments_needed;
pub use read::{prepared::PreparedRead, publication::Publication, reads::ReadHint};
pub use reader::{Reader, ReaderOutput};
pub use replica::share::Share;
