//! How much disk history takes on each node, and how much it may take for the sake of redundancy.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::disk::space::DiskSpace;

/// Redundancy that can be done without never takes history beyond this many fifths of its space.
/// The rest is for growth, and for the time that an operator needs.
const FIFTHS: u64 = 4;

/// A change of redundancy is worth making only if it fits this many sixteenths of the budget.
const SIXTEENTHS: u64 = 15;

/// The space above its reserve that each disk needs, for history of this size to be recoded so that
/// `needed` fragments give a segment back.
pub fn space_to_fit(history_bytes: u64, needed: usize) -> u64 {
    let limit_bytes = history_bytes.div_ceil(needed as u64).div_ceil(SIXTEENTHS).saturating_mul(16);
    limit_bytes.div_ceil(FIFTHS).saturating_mul(5)
}

/// All stored history and blobs: their size before coding, by how many fragments they need.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inventory {
    bytes: BTreeMap<u16, u64>,
    /// The most fragments that any segment has ever needed, even if it has expired.
    pub(crate) most_ever_needed: u16,
}

impl Inventory {
    /// The size of it all, before coding.
    pub fn bytes(&self) -> u64 {
        self.bytes.values().sum()
    }

    /// What each node holds of it, not counting the file system's overhead.
    pub fn share_bytes(&self) -> u64 {
        self.iter().map(|(needed, bytes)| bytes / u64::from(needed)).sum()
    }

    /// The most fragments that any of it needs.
    pub fn most_needed(&self) -> usize {
        self.bytes.keys().next_back().map_or(1, |needed| usize::from(*needed))
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = (u16, u64)> {
        self.bytes.iter().map(|(needed, bytes)| (*needed.max(&1), *bytes))
    }
}

impl FromIterator<(u16, u64)> for Inventory {
    fn from_iter<T: IntoIterator<Item = (u16, u64)>>(parts: T) -> Self {
        let mut inventory = Self::default();
        for (needed, bytes) in parts {
            *inventory.bytes.entry(needed).or_default() += bytes;
        }
        inventory
    }
}

/// History, and the smallest of the disks that it has to fit. Every node holds the same amount.
pub(crate) struct Budget {
    pub inventory: Inventory,
    limit_bytes: u64,
    room_bytes: u64,
}

impl Budget {
    /// There is no limit if no disk is known.
    pub(crate) fn new(inventory: Inventory, disks: impl Iterator<Item = DiskSpace>) -> Self {
        let share_bytes = inventory.share_bytes();
        let [mut limit_bytes, mut room_bytes] = [u64::MAX; 2];
        for disk in disks {
            // The second bound is for a node that does not hold its share yet.
            let space = (share_bytes.saturating_add(disk.room_bytes()))
                .min(disk.capacity_bytes.saturating_sub(disk.reserve_bytes));
            limit_bytes = limit_bytes.min(space / 5 * FIFTHS);
            room_bytes = room_bytes.min(disk.fragment_room_bytes());
        }
        Self { inventory, limit_bytes, room_bytes }
    }

    pub(crate) fn is_exceeded(&self) -> bool {
        !self.allows(0)
    }

    /// Whether every node may hold this much more.
    pub(crate) fn allows(&self, bytes: u64) -> bool {
        self.inventory.share_bytes() + bytes <= self.limit_bytes
    }

    /// History fits the budget if all of it needs this many fragments or more.
    pub(crate) fn least_needed(&self) -> usize {
        self.least_needed_with(0)
    }

    /// The same once history has grown by this much.
    pub(crate) fn least_needed_with(&self, bytes: u64) -> usize {
        needed_within(self.inventory.bytes() + bytes, self.limit_bytes)
    }

    /// The same with a sixteenth of the budget to spare, which is more than free space fluctuates.
    pub(crate) fn least_needed_with_margin(&self) -> usize {
        needed_within(self.inventory.bytes(), self.limit_bytes / 16 * SIXTEENTHS)
    }

    pub(crate) fn limit_bytes(&self) -> u64 {
        self.limit_bytes
    }

    /// How much more the fullest disk can take as fragments.
    pub(crate) fn room_bytes(&self) -> u64 {
        self.room_bytes
    }
}

fn needed_within(bytes: u64, limit_bytes: u64) -> usize {
    usize::try_from(bytes.div_ceil(limit_bytes.max(1))).unwrap_or(usize::MAX)
}
