//! The names of nodes, shards, streams and the pieces that history is cut into.

use serde::{Deserialize, Serialize};

/// A relay node. It keeps its id across restarts, and even across the loss of its disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeId(pub u32);

/// A shard, counted from zero. Each has a replicated log of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ShardId(pub u16);

/// Within the archive, each shard has a twin that holds its blobs: its *annex*, marked by this bit.
const ANNEX: u16 = 1 << 15;
/// Another twin holds its long-term records, as a segment can expire only as a whole.
const LONG_TERM: u16 = 1 << 14;

impl ShardId {
    /// How many places a shard and its twins take.
    pub(crate) const TIERS: u16 = 3;

    /// The shard and its twins.
    pub(crate) fn tiers(self) -> [Self; Self::TIERS as usize] {
        [self, self.annex(), self.long_term()]
    }

    /// Its place among all shards and their twins.
    pub(crate) fn index(self) -> usize {
        let tier = usize::from(self.is_annex()) + 2 * usize::from(self.is_long_term());
        usize::from(Self::TIERS) * usize::from(self.owner().0) + tier
    }

    pub(crate) fn at(index: usize) -> Self {
        let tiers = usize::from(Self::TIERS);
        Self((index / tiers) as u16).tiers()[index % tiers]
    }

    pub(crate) fn annex(self) -> Self {
        Self(self.0 | ANNEX)
    }

    pub(crate) fn is_annex(self) -> bool {
        self.0 & ANNEX != 0
    }

    pub(crate) fn long_term(self) -> Self {
        Self(self.0 | LONG_TERM)
    }

    /// Whether this is the twin that holds a shard's long-term records.
    pub fn is_long_term(self) -> bool {
        self.0 & (ANNEX | LONG_TERM) == LONG_TERM
    }

    /// The shard whose log this one uses. It is out of range for an id that has both bits.
    pub(crate) fn owner(self) -> Self {
        Self(self.0 & !if self.is_annex() { ANNEX } else { LONG_TERM })
    }
}

/// A sequence of numbered records within a shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Stream {
    /// What the id names. The archive gives it no meaning.
    pub kind: u8,
    /// A group or a device, say.
    pub id: [u8; 16],
}

impl Stream {
    /// It orders streams as they order themselves, in fewer instructions.
    pub(crate) fn sort_key(&self) -> (u8, u128) {
        (self.kind, u128::from_be_bytes(self.id))
    }
}

/// A segment. Each shard numbers its own from zero, without gaps.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct SegmentId {
    pub shard: ShardId,
    pub number: u64,
}

/// Some bytes of a segment, with the checksum that they must have wherever they come from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Extent {
    pub segment: SegmentId,
    pub offset: u32,
    pub length: u32,
    pub checksum: u32,
}

impl Extent {
    pub(crate) fn range(&self) -> std::ops::Range<usize> {
        self.offset as usize..self.offset as usize + self.length as usize
    }
}
