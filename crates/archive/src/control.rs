//! The entries that the archive puts in a shard's log.
//!
//! Any of them may be committed late or twice, so each names the state that it applies to.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    format::{self, FormatError},
    layout::Manifest,
};

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Control {
    /// The tail becomes this segment, unless that already exists.
    Seal { segment: u64 },
    /// Enough nodes have synced these fragments. Ignored unless it is the next generation.
    Manifest { segment: u64, manifest: Manifest },
}

impl Control {
    pub(crate) fn encode(&self) -> Bytes {
        format::versioned(self).into()
    }

    pub(crate) fn decode(mut entry: &[u8]) -> Result<Self, FormatError> {
        format::take_version("log entry", &mut entry)?;
        format::take(&mut entry)
            .filter(|control| match control {
                Self::Seal { .. } => true,
                Self::Manifest { manifest, .. } => manifest.is_valid(),
            })
            .ok_or(FormatError::Malformed("log entry"))
    }
}
