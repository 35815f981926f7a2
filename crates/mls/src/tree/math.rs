//! Positions in a tree whose nodes are numbered from left to right (Appendix C).

use std::ops::Range;

use crate::codec::wire_struct;
use crate::wire::LeafIndex;

wire_struct! {
    /// A node's place. Leaves have the even numbers, and a node keeps its number as the tree grows.
    #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
    pub(crate) struct NodeIndex(pub(crate) u32);
}

impl NodeIndex {
    pub(crate) fn root(depth: u32) -> Self {
        Self((1 << depth) - 1)
    }

    /// The node `level` steps above `leaf`; at level 0, the leaf itself.
    pub(crate) fn above(leaf: LeafIndex, level: u32) -> Self {
        Self((leaf.0 >> level << (level + 1)) + (1 << level) - 1)
    }

    /// The lowest node above both leaves.
    pub(crate) fn common_ancestor(a: LeafIndex, b: LeafIndex) -> Self {
        Self::above(a, u32::BITS - (a.0 ^ b.0).leading_zeros())
    }

    pub(crate) fn level(self) -> u32 {
        self.0.trailing_ones()
    }

    /// The left and right children of a parent.
    pub(crate) fn children(self) -> [Self; 2] {
        let step = 1 << (self.level() - 1);
        [Self(self.0 - step), Self(self.0 + step)]
    }

    /// Which of a parent's children is above `leaf`.
    pub(crate) fn side_of(self, leaf: LeafIndex) -> usize {
        (leaf.0 >> (self.level() - 1) & 1) as usize
    }

    pub(crate) fn first_leaf(self) -> LeafIndex {
        LeafIndex(self.0 >> (self.level() + 1) << self.level())
    }

    pub(crate) fn width(self) -> u32 {
        1 << self.level()
    }

    pub(crate) fn leaves(self) -> Range<LeafIndex> {
        self.first_leaf()..LeafIndex(self.first_leaf().0 + self.width())
    }
}

/// The part of `sorted` that is in `range`, in O(log n).
pub(super) fn within(sorted: &[LeafIndex], range: Range<LeafIndex>) -> &[LeafIndex] {
    let place = |bound| sorted.partition_point(|&leaf| leaf < bound);
    &sorted[place(range.start)..place(range.end)]
}
