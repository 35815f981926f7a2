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
//! Reads come from memory, else from the segment's *keeper* in the reader's region, else from the
//! fragments. Each node audits and scrubs what it should hold. All nodes share the work of
//! rebuilding what one lacks. A node that joins is given fragments of the codes that are in use, and
//! the leader codes a segment afresh only when it needs more or less redundancy. A node that has just
//! started can tell when it holds its [`Share`] again.
//!
//! A [`Blob`] is bytes too large for a log. The leader hands out its fragments, the log takes only
//! its name and manifest, and from then on it is a segment like any other.
//!
//! [`Archive`] does no I/O, reads no clock, and is deterministic. Whatever is slow leaves it as a
//! [`Job`], to be run against a [`Disk`] on any thread. Its documentation has the calling contract.

mod archive;
mod arrival;
mod blob;
mod budget;
mod cache;
mod catalog;
mod config;
mod context;
mod control;
mod coordinator;
mod deposits;
mod disk;
mod erasure;
mod fetch;
mod forecast;
mod format;
mod fragment;
#[cfg(any(test, feature = "fuzzing"))]
pub mod fuzzing;
mod gather;
mod holder;
mod ids;
mod index;
mod inventory_poll;
mod job;
mod keeper;
mod layout;
mod local_inventory;
mod locator;
mod message;
mod node_list;
mod output;
mod page;
mod placement;
mod rate_limiter;
mod reads;
mod redundancy;
mod repair;
mod run;
mod scrub;
mod segment;
mod shard;
mod share;
mod snapshot;
mod stamp;
mod startup_scrub;
mod stats;
mod tail;
mod transfer;
mod walk;

pub use archive::Archive;
pub use blob::{Blob, BlobName};
pub use budget::{Inventory, space_to_fit};
pub use config::Config;
#[cfg(feature = "sim")]
pub use disk::sim::SimDisk;
pub use disk::{
    Disk, Durability,
    files::FileDisk,
    space::{DiskSpace, SpaceLevel},
};
pub use forecast::{Forecast, Obstacle};
pub use format::{FormatError, VERSION as FORMAT_VERSION};
pub use ids::{NodeId, ShardId, Stream};
pub use job::{Done, Job};
pub use layout::Spreads;
pub use message::VERSION as DATAGRAM_VERSION;
pub use node_list::{Node, Role};
pub use output::{Fault, Output};
pub use page::{Page, Read, Record, Ticket, Unavailable};
pub use redundancy::fragments_needed;
pub use share::Share;
pub use snapshot::Snapshot;
pub use stats::{Health, Readability, Stats};
