//! A Merkle proof, against a tree hash (§7.8), of the keys that one member holds.

use super::parent::ParentNode;
use super::ratchet_tree::{MAX_LEAVES, Tree};
use super::subtree::{leaf_node_hash, parent_hash};
use crate::codec::wire_struct;
use crate::suite::Digest;
use crate::wire::{LeafIndex, LeafNode};

wire_struct! {
    pub(crate) struct PathProof {
        leaf: LeafIndex,
        pub(crate) node: LeafNode,
        /// From the leaf up: each parent, and the hash of its other child.
        parents: Vec<(Option<ParentNode>, Digest)>,
    }
}

impl Tree {
    /// `None` if the leaf is blank.
    pub(crate) fn prove_path(&self, leaf: LeafIndex) -> Option<PathProof> {
        let parents = self.descend(leaf).filter(|(at, _)| at.level() > 0).map(|(at, node)| {
            let other = 1 - at.side_of(leaf);
            (node.parent_node().cloned(), *node.children()[other].hash(at.children()[other]))
        });
        let mut parents = Vec::from_iter(parents);
        parents.reverse();
        Some(PathProof { leaf, node: self.member(leaf)?.node().clone(), parents })
    }
}

impl PathProof {
    /// Whether this is a whole path of the tree that has this hash.
    pub(crate) fn leads_to(&self, tree_hash: &[u8]) -> bool {
        let climb = |below, (level, (node, other)): (usize, &(Option<ParentNode>, Digest))| {
            let is_left = self.leaf.0 >> level & 1 == 0;
            parent_hash(node.as_ref(), if is_left { [below, *other] } else { [*other, below] })
        };
        let leaf = leaf_node_hash(self.leaf, Some(&self.node));
        self.parents.len() <= MAX_LEAVES.ilog2() as usize
            && self.parents.iter().enumerate().fold(leaf, climb) == tree_hash
    }

    /// The public keys whose private keys the member holds, each with its level.
    pub(crate) fn keys(&self) -> impl Iterator<Item = (u32, &[u8])> {
        let parents = (1..).zip(&self.parents).filter_map(|(level, (node, _))| {
            let node = node.as_ref().filter(|it| !it.unmerged_leaves.contains(&self.leaf))?;
            Some((level, node.encryption_key.as_bytes()))
        });
        [(0, self.node.encryption_key())].into_iter().chain(parents)
    }
}
