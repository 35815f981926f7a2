//! The checks of a tree's structure that a joiner makes (§7.9.2, §12.4.3.1).

use super::math::{NodeIndex, within};
use super::parent::ParentNode;
use super::ratchet_tree::Tree;
use super::subtree::{Body, Subtree, leaf_hash, parent_hash};
use crate::error::Violation;
use crate::suite::{Digest, HpkePublicKey};
use crate::wire::{LeafIndex, LeafSource};

impl Tree {
    /// Checks everything about an imported tree but its hash and each leaf's own validity.
    pub(crate) fn verify(&self) -> Result<(), Violation> {
        self.members().try_for_each(|member| self.check_unique(member))?;
        let mut parents = Vec::new();
        self.root.visit(self.top(), &mut |at, subtree| {
            parents.extend(subtree.parent_node().map(|node| (at, subtree, node)));
        });
        for &(at, _, node) in &parents {
            let key = node.encryption_key.as_bytes();
            HpkePublicKey::parse(key).ok_or(Violation::PublicKey)?;
            self.check_key_unused(key, Some(at))?;
            let (unmerged, in_order) = (&node.unmerged_leaves, |a: &_, b: &_| a < b);
            if !unmerged.is_sorted_by(in_order)
                || !unmerged.iter().all(|&leaf| self.is_unmerged_below(at, leaf))
            {
                return Err(Violation::UnmergedLeaves);
            }
        }
        let chained = parents.iter().all(|&(at, subtree, node)| {
            [0, 1].into_iter().any(|side| self.is_chained(at, subtree, node, side))
        });
        if chained { Ok(()) } else { Err(Violation::ParentHash) }
    }

    /// Whether `leaf` is a member under `top` that every keyed parent between them lists.
    fn is_unmerged_below(&self, top: NodeIndex, leaf: LeafIndex) -> bool {
        top.leaves().contains(&leaf)
            && self.member(leaf).is_some()
            && self.keyed_parents(leaf).all(|(at, merged)| !merged || at.level() >= top.level())
    }

    /// Whether a node under this side of a parent was set by the same path, just below it.
    fn is_chained(&self, at: NodeIndex, subtree: &Subtree, node: &ParentNode, side: usize) -> bool {
        let (children, places) = (subtree.children(), at.children());
        // Each of these is in the child's resolution, so one more node there is the only other.
        let unmerged = within(&node.unmerged_leaves, places[side].leaves());
        if children[side].sums.resolution as usize != unmerged.len() + 1 {
            return false;
        }
        let is_unmerged =
            |at: &NodeIndex| at.level() == 0 && unmerged.binary_search(&at.first_leaf()).is_ok();
        let below = self.resolution(places[side]).into_iter().find(|at| !is_unmerged(at));
        let Some(below) = below.and_then(|at| self.subtree(at)) else { return false };
        let held = match (below.parent_node(), below.member().map(|it| it.node().fields().source)) {
            (Some(parent), _) => parent.parent_hash.as_bytes(),
            (_, Some(LeafSource::Commit { parent_hash })) => parent_hash,
            _ => return false,
        };
        let sibling = original_hash(&children[1 - side], places[1 - side], &node.unmerged_leaves);
        held == node.hash_for_child(&sibling).as_bytes()
    }
}

/// The tree hash that `subtree` had before the leaves in `added` came.
fn original_hash(subtree: &Subtree, at: NodeIndex, added: &[LeafIndex]) -> Digest {
    let added = within(added, at.leaves());
    match &subtree.body {
        _ if added.is_empty() => *subtree.hash(at),
        Body::Leaf(_) => leaf_hash(at.first_leaf(), None),
        Body::Parent(node, children) => {
            let mut node = node.as_deref().cloned();
            if let Some(node) = &mut node {
                node.unmerged_leaves.retain(|leaf| added.binary_search(leaf).is_err());
            }
            let hashes =
                [0, 1].map(|side| original_hash(&children[side], at.children()[side], added));
            parent_hash(node.as_ref(), hashes)
        }
    }
}
