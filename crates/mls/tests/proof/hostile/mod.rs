//! Truncated, mutated and oversized input gives a typed error, never a panic or a huge allocation.
//!
//! These are seeded runs of the same [`inlets`] and [`mischief`] that the fuzzers drive.

mod inlets;
mod mischief;
mod mutations;
mod oversized;
