//! The record on disk: `DIR/record/`.
//!
//! Each thread appends blocks to a file of its own, `PART.THREAD.events`. A block holds events of
//! one *shard*, a fixed share of the groups, so the checks can read one shard at a time and never
//! need the whole record in memory. Each process ends by writing `PART.clock`, which places its
//! instants on the plan's clock.

mod format;
mod reader;
mod writer;

pub(crate) use format::SHARDS;
pub(crate) use reader::{Reader, Seen};
pub use writer::{Record, Recorder};
