//! Numbers that must not be mistaken for one another.

use crate::codec::wire_struct;

wire_struct! {
    /// The number of commits that a group has had.
    #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
    pub struct Epoch(pub u64);
}

wire_struct! {
    /// A leaf's place in the tree, from the left.
    #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
    pub struct LeafIndex(pub u32);
}

wire_struct! {
    /// Seconds since 1970.
    #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
    pub struct UnixTime(pub u64);
}

wire_struct! {
    /// When a key package may be used, both ends included (§7.2).
    #[derive(Clone, Copy, Debug, PartialEq, Eq)]
    pub struct Lifetime {
        pub not_before: UnixTime,
        pub not_after: UnixTime,
    }
}

impl Lifetime {
    /// The `seconds` from `start`.
    pub fn starting(start: UnixTime, seconds: u64) -> Self {
        Self { not_before: start, not_after: UnixTime(start.0.saturating_add(seconds)) }
    }

    /// Whether `time` falls within it.
    pub fn contains(&self, time: UnixTime) -> bool {
        (self.not_before..=self.not_after).contains(&time)
    }

    /// Its length.
    pub fn seconds(&self) -> u64 {
        self.not_after.0.saturating_sub(self.not_before.0)
    }
}
