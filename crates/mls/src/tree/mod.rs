//! The public ratchet tree (§4, §7), as a persistent structure.
//!
//! A change copies one path and shares the rest. Every subtree caches its hash and the size of its
//! resolution, and an index finds a key's holder, so nothing but importing visits the whole tree.

mod encoding;
mod index;
mod math;
mod parent;
mod path;
mod proof;
mod ratchet_tree;
mod shape;
mod subtree;
mod verify;

pub use ratchet_tree::MAX_LEAVES;

pub(crate) use math::NodeIndex;
pub(crate) use path::SealedPath;
pub(crate) use proof::PathProof;
pub(crate) use ratchet_tree::Tree;

#[cfg(feature = "dealer")]
pub(crate) use {
    parent::{ParentHash, ParentNode},
    subtree::Subtree,
};

#[cfg(test)]
pub(crate) use encoding::WireNode;
