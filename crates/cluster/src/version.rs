//! The cluster version, which lets nodes be upgraded one at a time, as in etcd and CockroachDB.
//!
//! A program supports a range of versions. It reads all of their formats, and writes only those of
//! the cluster version. That number is part of the list of nodes, so shard 0's log commits it, and it
//! reaches snapshots and emptied nodes as the list does. It never falls.

use std::collections::BTreeMap;
use std::fmt;

use crate::ids::NodeId;

/// The version of a cluster whose founders announced none, as those of release 0.1.0 did not.
pub(crate) const FIRST_VERSION: u16 = 1;

/// The cluster versions that a program supports.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct VersionRange {
    /// The lowest whose formats it can write.
    pub oldest: u16,
    /// The highest whose formats it can read.
    pub newest: u16,
}

impl Default for VersionRange {
    fn default() -> Self {
        Self { oldest: FIRST_VERSION, newest: FIRST_VERSION }
    }
}

impl VersionRange {
    pub(crate) fn overlaps(self, other: Self) -> bool {
        self.oldest <= other.newest && other.oldest <= self.newest
    }

    /// Fails if a cluster at `version` may write what this program cannot read.
    pub(crate) fn check_reads(self, version: u16) -> Result<(), Outdated> {
        if version <= self.newest { Ok(()) } else { Err(Outdated { version, supported: self }) }
    }
}

impl fmt::Display for VersionRange {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self { oldest, newest } if oldest == newest => write!(f, "version {newest}"),
            Self { oldest, newest } => write!(f, "versions {oldest} to {newest}"),
        }
    }
}

/// This program is too old for its cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the cluster has been upgraded to version {version}, and this release supports only \
     {supported}: install the later release on this node, and keep its data"
)]
pub struct Outdated {
    version: u16,
    supported: VersionRange,
}

/// The newest version that each node announced in its latest handshake, and this node's own.
#[derive(Default)]
pub(crate) struct AnnouncedVersions(BTreeMap<NodeId, u16>);

impl AnnouncedVersions {
    pub(crate) fn set(&mut self, node: NodeId, newest: u16) {
        self.0.insert(node, newest);
    }

    pub(crate) fn get(&self, node: NodeId) -> u16 {
        self.0.get(&node).copied().unwrap_or(FIRST_VERSION)
    }
}
