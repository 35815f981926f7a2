//! What a shard's snapshot holds, and its format.

use std::collections::BTreeMap;

use bytes::{Buf, BufMut, Bytes};

use super::error::NodeError;
use crate::formats::SNAPSHOT_VERSION as VERSION;

/// See [`super::Node::stored_at`].
pub(super) type StoredAt = BTreeMap<u16, u64>;

/// The sequencer's and the archive's state at one entry of one log.
pub(super) struct ShardSnapshot {
    pub(super) index: u64,
    pub(super) sequencer: hawser_sequencer::Snapshot,
    pub(super) archive: hawser_archive::Snapshot,
    pub(super) stored_at: StoredAt,
}

impl ShardSnapshot {
    /// The size of the shard's last snapshot usually spares the buffer from growing.
    pub(super) fn encode(&self, last_bytes: usize) -> Bytes {
        let mut out = Vec::with_capacity(last_bytes + last_bytes / 16);
        out.put_u8(VERSION);
        out.put_u16(self.stored_at.len() as u16);
        for (needed, index) in &self.stored_at {
            out.put_u16(*needed);
            out.put_u64(*index);
        }
        out.put_u64(0);
        let start = out.len();
        self.sequencer.encode_into(&mut out);
        let length = (out.len() - start) as u64;
        out[start - 8..start].copy_from_slice(&length.to_be_bytes());
        out.put_slice(&self.archive.encode());
        out.into()
    }

    pub(super) fn decode(shard: u16, index: u64, bytes: &[u8]) -> Result<Self, NodeError> {
        let unknown = || NodeError::unreadable(shard, "a snapshot is of an unknown version");
        let (stored_at, sequencer, archive) = split(bytes).ok_or_else(unknown)?;
        let sequencer = hawser_sequencer::Snapshot::decode(sequencer)
            .map_err(|error| NodeError::unreadable(shard, error))?;
        let archive = hawser_archive::Snapshot::decode(archive)
            .map_err(|error| NodeError::unreadable(shard, error))?;
        Ok(Self { index, sequencer, archive, stored_at })
    }
}

/// The parts of an encoding, with the sequencer's before the archive's, if its version is known.
fn split(mut bytes: &[u8]) -> Option<(StoredAt, &[u8], &[u8])> {
    bytes.try_get_u8().ok().filter(|version| *version == VERSION)?;
    let count = bytes.try_get_u16().ok()?;
    let pairs = (0..count).map(|_| bytes.try_get_u16().ok().zip(bytes.try_get_u64().ok()));
    let stored_at = pairs.collect::<Option<_>>()?;
    let len = bytes.try_get_u64().ok()?.try_into().ok()?;
    let (sequencer, archive) = bytes.split_at_checked(len)?;
    Some((stored_at, sequencer, archive))
}
