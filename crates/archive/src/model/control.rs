//! The entries that the archive puts in a shard's log.
//!
//! Any of them may be committed late or twice, so each names the state that it applies to.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    model::blob::Blob,
    model::format::{self, FormatError},
    model::ids::{NodeId, SegmentId},
    model::layout::Manifest,
};

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Control {
    /// The tail becomes this segment, unless that already exists.
    Seal { segment: u64 },
    /// Enough nodes have synced these fragments. Ignored unless it is the next generation.
    Manifest { segment: u64, manifest: Manifest },
    /// The blob becomes the annex's next segment, unless it has been one since `since_ms`.
    Reserve { blob: Blob, since_ms: u64 },
    /// Like `Manifest`, for a segment of the annex.
    AnnexManifest { segment: u64, manifest: Manifest },
    /// No later manifest rests on the word of any process of this node before this one.
    Arrival { node: NodeId, process: u64 },
    /// Every stored segment and blob gets a fragment for each of the `newcomers` that has none.
    /// This takes nothing from any node, so it is safe at any time.
    Extend { newcomers: Vec<NodeId>, staying: Vec<NodeId> },
}

impl Control {
    pub(crate) fn manifest(
        SegmentId { shard, number: segment }: SegmentId,
        manifest: Manifest,
    ) -> Self {
        match shard.is_annex() {
            true => Self::AnnexManifest { segment, manifest },
            false => Self::Manifest { segment, manifest },
        }
    }

    pub(crate) fn encode(&self) -> Bytes {
        format::versioned(self).into()
    }

    pub(crate) fn decode(mut entry: &[u8]) -> Result<Self, FormatError> {
        format::take_version("log entry", &mut entry)?;
        format::take(&mut entry)
            .filter(|control| match control {
                Self::Seal { .. }
                | Self::Reserve { .. }
                | Self::Arrival { .. }
                | Self::Extend { .. } => true,
                Self::Manifest { manifest, .. } | Self::AnnexManifest { manifest, .. } => {
                    manifest.is_valid()
                }
            })
            .ok_or(FormatError::Malformed("log entry"))
    }
}
