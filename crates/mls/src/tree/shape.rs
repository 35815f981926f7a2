//! What paths cost in this tree, for a relay that steers its repair. Costs count encryptions.

use super::ratchet_tree::Tree;
use super::subtree::Sums;
use crate::wire::LeafIndex;

impl Tree {
    pub(crate) fn path_cost(&self, leaf: LeafIndex) -> u32 {
        self.sum_over_path(leaf, |_, other| other.resolution.into()) as u32
    }

    pub(crate) fn total_path_cost(&self) -> u64 {
        self.root.sums.path_costs
    }

    /// A path leaves each node on it with a resolution of one, which is what the members under
    /// that node's sibling encrypt to.
    pub(crate) fn healing_gain(&self, leaf: LeafIndex) -> u64 {
        self.sum_over_path(leaf, |own, other| {
            u64::from(own.resolution - 1) * u64::from(other.members)
        })
    }

    /// Sums `term` over the pairs of siblings above a member, its own side first.
    fn sum_over_path(&self, leaf: LeafIndex, term: impl Fn(Sums, Sums) -> u64) -> u64 {
        if self.member(leaf).is_none() {
            return 0;
        }
        let parents = self.descend(leaf).filter(|(at, _)| at.level() > 0);
        let terms = parents.map(|(at, node)| {
            let (children, side) = (node.children(), at.side_of(leaf));
            term(children[side].sums, children[1 - side].sums)
        });
        terms.sum()
    }
}
