//! Whole runs of `hawser-load`. They need `hawser` beside it: `cargo test --workspace` builds both.

mod edges;
mod links;
mod local;
mod operating;
mod outcome;
mod parts;
#[cfg(feature = "planted-bugs")]
mod planted;
mod push;
