//! The entries that the archive puts in a shard's log.
//!
//! Any of them may be committed late or twice, so each names the state that it applies to.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    model::blob::Blob,
    model::format::{self, FormatError},
    model::ids::{NodeId, SegmentId, ShardId},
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
    /// Like `Seal`, for the long-term records.
    LongTermSeal { segment: u64 },
    /// Like `Manifest`, for a segment of those.
    LongTermManifest { segment: u64, manifest: Manifest },
}

impl Control {
    pub(crate) fn seal(shard: ShardId, segment: u64) -> Self {
        if shard.is_long_term() { Self::LongTermSeal { segment } } else { Self::Seal { segment } }
    }

    pub(crate) fn manifest(
        SegmentId { shard, number: segment }: SegmentId,
        manifest: Manifest,
    ) -> Self {
        if shard.is_annex() {
            Self::AnnexManifest { segment, manifest }
        } else if shard.is_long_term() {
            Self::LongTermManifest { segment, manifest }
        } else {
            Self::Manifest { segment, manifest }
        }
    }

    pub(crate) fn as_manifest(&self) -> Option<&Manifest> {
        match self {
            Self::Manifest { manifest, .. }
            | Self::AnnexManifest { manifest, .. }
            | Self::LongTermManifest { manifest, .. } => Some(manifest),
            Self::Seal { .. }
            | Self::LongTermSeal { .. }
            | Self::Reserve { .. }
            | Self::Arrival { .. }
            | Self::Extend { .. } => None,
        }
    }

    pub(crate) fn encode(&self) -> Bytes {
        format::versioned(self).into()
    }

    pub(crate) fn decode(mut entry: &[u8]) -> Result<Self, FormatError> {
        format::take_version("log entry", &mut entry)?;
        format::take(&mut entry)
            .filter(|control: &Self| control.as_manifest().is_none_or(Manifest::is_valid))
            .ok_or(FormatError::Malformed("log entry"))
    }
}
