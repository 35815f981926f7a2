//! The versions that this program supports, and the formats that each cluster version stands for.
//!
//! A relay reads every format in its range at all times, so each must show in its own bytes which it
//! is. The [cluster version](crate::consensus::Handle::version) decides only which is written.

use bytes::Bytes;
use hawser_cluster::VersionRange;
use hawser_protocol::{Versions, planted};

/// Of `node/shard_snapshot.rs`, which wraps the sequencer's and the archive's snapshots.
pub(crate) const SNAPSHOT_VERSION: u8 = 3;

const CLUSTER_VERSIONS: VersionRange = VersionRange { oldest: 1, newest: 1 };

/// What this program announces to its peers.
pub(crate) fn cluster_versions() -> VersionRange {
    VersionRange { newest: CLUSTER_VERSIONS.newest + u16::from(is_next()), ..CLUSTER_VERSIONS }
}

/// What it announces to devices.
pub(crate) fn device_versions() -> Versions {
    Versions { newest: Versions::OURS.newest + u32::from(is_next()), ..Versions::OURS }
}

/// Whether this is a test build that stands in for the next release. No shipped one is.
fn is_next() -> bool {
    cfg!(feature = "next-version") || planted("next_version")
}

/// A log entry or a snapshot as it is written at a cluster version.
///
/// The stand-in's format has every bit inverted, so that this release can read none of it.
pub(crate) fn encode_for(cluster_version: u16, bytes: Bytes) -> Bytes {
    if is_next() && cluster_version > CLUSTER_VERSIONS.newest { invert(&bytes) } else { bytes }
}

/// Undoes [`encode_for`]. No entry or snapshot of this release begins with a high byte.
pub(crate) fn decode(bytes: Bytes) -> Bytes {
    if is_next() && bytes.first() >= Some(&0x80) { invert(&bytes) } else { bytes }
}

fn invert(bytes: &[u8]) -> Bytes {
    bytes.iter().map(|byte| !byte).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// If this fails, follow "Changing a format" in docs/upgrades.md.
    #[test]
    fn no_format_changes_without_a_new_cluster_version() {
        let formats = (
            SNAPSHOT_VERSION,
            hawser_sequencer::FORMAT_VERSION,
            hawser_archive::FORMAT_VERSION,
            hawser_archive::DATAGRAM_VERSION,
            hawser_mls::PublicGroup::CHECKPOINT_VERSION,
        );
        // Nodes forward devices' requests and notices.
        let newest = (CLUSTER_VERSIONS.newest, formats, Versions::OURS.newest);
        assert_eq!(newest, (1, (3, 10, 1, 6, 2), 5));
    }
}
