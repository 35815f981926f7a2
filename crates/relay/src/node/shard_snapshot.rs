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
    pub(super) fn encode(&self) -> Bytes {
        let (sequencer, archive) = (self.sequencer.encode(), self.archive.encode());
        let mut out =
            Vec::with_capacity(11 + 10 * self.stored_at.len() + sequencer.len() + archive.len());
        out.put_u8(VERSION);
        out.put_u16(self.stored_at.len() as u16);
        for (needed, index) in &self.stored_at {
            out.put_u16(*needed);
            out.put_u64(*index);
        }
        out.put_u64(sequencer.len() as u64);
        out.put_slice(&sequencer);
        out.put_slice(&archive);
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
