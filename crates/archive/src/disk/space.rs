//! How much of a node's disk is free, and what may still be written to it.
//!
//! As a disk fills, the least important writes stop first:
//!
//! | Once less is free than | What stops |
//! |---|---|
//! | the reserve and two margins | the keeper's cache, which shrinks so that this much stays free |
//! | the reserve and one margin | files |
//! | the reserve | messages, and key changes that remove nobody |
//! | half the reserve | all key changes |
//! | a quarter of the reserve | fragments, so that the rest is the log's |
//!
//! The margin is twice the reserve, or an eighth of the disk if that is less. Only a fragment
//! waits for the cache to shrink. For all else, the cache counts as free.

use serde::{Deserialize, Serialize};

/// The file system that holds a node's data, as that node last measured it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskSpace {
    /// Its size.
    pub capacity_bytes: u64,
    /// What the node may still write, whoever uses the rest.
    pub free_bytes: u64,
    /// The last free bytes, which are kept for the log, removals, revocations and repair.
    pub reserve_bytes: u64,
    /// Records that have been acknowledged and not yet archived. They count as written already.
    pub unarchived_bytes: u64,
    /// The whole segments that the node keeps for its region. It gives their room to anything else.
    #[serde(default)]
    pub cache_bytes: u64,
    /// Whether the last trial write has hung, or failed with room. Real writes are still tried.
    #[serde(default)]
    pub unwritable: bool,
}

/// What a disk has no room for. Each level includes those before it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SpaceLevel {
    /// There is room for everything.
    #[default]
    Ample,
    /// New files are refused.
    NoFiles,
    /// So are messages, new groups, key packages, and key changes that remove nobody.
    NoMessages,
    /// So are all commits. A removal or a revocation is still saved, and halts its groups.
    NoCommits,
}

impl DiskSpace {
    /// The reserve unless the operator sets one: a hundredth of the disk but at least 1 GiB, or a
    /// quarter of a very small disk.
    pub fn default_reserve(capacity_bytes: u64) -> u64 {
        (capacity_bytes / 100).max((capacity_bytes / 4).min(1 << 30))
    }

    /// How much history may still grow before it reaches the reserve.
    pub fn room_bytes(&self) -> u64 {
        self.spare_bytes().saturating_sub(self.reserve_bytes)
    }

    /// How much it may still grow before files are refused.
    pub fn file_room_bytes(&self) -> u64 {
        self.room_bytes().saturating_sub(self.margin_bytes())
    }

    /// What this disk has no room for.
    pub fn level(&self) -> SpaceLevel {
        match self.room_bytes() {
            0 if self.spare_bytes() <= self.reserve_bytes / 2 => SpaceLevel::NoCommits,
            0 => SpaceLevel::NoMessages,
            room if room < self.margin_bytes() => SpaceLevel::NoFiles,
            _ => SpaceLevel::Ample,
        }
    }

    /// Whether the node writes the fragments that it is asked to hold.
    pub fn takes_fragments(&self) -> bool {
        self.has_room_for_fragment(0)
    }

    /// Whether it does, and those writes work.
    pub fn stores_fragments(&self) -> bool {
        self.takes_fragments() && !self.unwritable
    }

    pub(crate) fn has_room_for_fragment(&self, bytes: usize) -> bool {
        self.fragment_room_bytes() > bytes as u64
    }

    /// How much more may be written as fragments, which may use most of the reserve.
    pub(crate) fn fragment_room_bytes(&self) -> u64 {
        self.free_bytes.saturating_sub(self.reserve_bytes / 4)
    }

    /// How large the keeper's cache may be.
    pub(crate) fn cache_room_bytes(&self) -> u64 {
        self.room_bytes().saturating_sub(2 * self.margin_bytes())
    }

    fn spare_bytes(&self) -> u64 {
        self.free_bytes.saturating_add(self.cache_bytes).saturating_sub(self.unarchived_bytes)
    }

    fn margin_bytes(&self) -> u64 {
        self.reserve_bytes.saturating_mul(2).min(self.capacity_bytes / 8)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GB: u64 = 1_000_000_000;

    fn four_terabytes(free_gb: u64, unarchived_gb: u64) -> DiskSpace {
        DiskSpace {
            capacity_bytes: 4000 * GB,
            free_bytes: free_gb * GB,
            reserve_bytes: DiskSpace::default_reserve(4000 * GB),
            unarchived_bytes: unarchived_gb * GB,
            ..DiskSpace::default()
        }
    }

    /// `docs/operations.md` gives these figures.
    #[test]
    fn the_cache_goes_first_then_files_messages_commits_and_fragments() {
        let first = |test: fn(DiskSpace) -> bool| {
            (0..4000).rev().find(|free_gb| test(four_terabytes(*free_gb, 0)))
        };
        assert_eq!(first(|it| it.cache_room_bytes() == 0), Some(200));
        assert_eq!(first(|it| it.level() == SpaceLevel::NoFiles), Some(119));
        assert_eq!(first(|it| it.level() == SpaceLevel::NoMessages), Some(40));
        assert_eq!(first(|it| it.level() == SpaceLevel::NoCommits), Some(20));
        assert_eq!(first(|it| !it.takes_fragments()), Some(10));
    }

    #[test]
    fn what_waits_to_be_archived_stops_messages_but_not_its_own_fragments() {
        let space = four_terabytes(45, 40);
        assert_eq!((space.level(), space.takes_fragments()), (SpaceLevel::NoCommits, true));
    }
}
