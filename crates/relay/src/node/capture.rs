//! What a shard's snapshot holds, and its format.

use bytes::{Buf, BufMut, Bytes};

use super::error::NodeError;

const VERSION: u8 = 2;

/// The sequencer's and the archive's state at one entry of one log.
pub(super) struct Capture {
    pub(super) index: u64,
    pub(super) sequencer: hawser_sequencer::Snapshot,
    pub(super) archive: hawser_archive::Snapshot,
}

impl Capture {
    pub(super) fn encode(&self) -> Bytes {
        let (sequencer, archive) = (self.sequencer.encode(), self.archive.encode());
        let mut out = Vec::with_capacity(9 + sequencer.len() + archive.len());
        out.put_u8(VERSION);
        out.put_u64(sequencer.len() as u64);
        out.put_slice(&sequencer);
        out.put_slice(&archive);
        out.into()
    }

    pub(super) fn decode(shard: u16, index: u64, bytes: &[u8]) -> Result<Self, NodeError> {
        let unknown = || NodeError::unreadable(shard, "a snapshot is of an unknown version");
        let (sequencer, archive) = split(bytes).ok_or_else(unknown)?;
        let sequencer = hawser_sequencer::Snapshot::decode(sequencer)
            .map_err(|error| NodeError::unreadable(shard, error))?;
        let archive = hawser_archive::Snapshot::decode(archive)
            .map_err(|error| NodeError::unreadable(shard, error))?;
        Ok(Self { index, sequencer, archive })
    }
}

/// The sequencer's and the archive's parts of an encoding, if its version is known.
fn split(mut bytes: &[u8]) -> Option<(&[u8], &[u8])> {
    match (bytes.try_get_u8(), bytes.try_get_u64()) {
        (Ok(VERSION), Ok(len)) => bytes.split_at_checked(len.try_into().ok()?),
        _ => None,
    }
}
