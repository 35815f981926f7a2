//! The public side of a commit's path (§7.5, §7.6): which nodes it sets, and who can open what.

use super::math::{NodeIndex, within};
use super::parent::{ParentHash, ParentNode};
use super::ratchet_tree::Tree;
use super::subtree::Subtree;
use crate::error::Violation;
use crate::member::Member;
use crate::suite::HpkePublicKey;
use crate::wire::{HpkeCiphertext, LeafIndex, LeafSource, UpdatePathNode};

/// A parent above some leaf, with its child on the other side.
pub(crate) struct Step<'a> {
    pub(crate) parent: NodeIndex,
    pub(crate) sibling_at: NodeIndex,
    pub(super) sibling: &'a Subtree,
}

impl Tree {
    /// The filtered direct path (§4.1.2), from the leaf up.
    pub(crate) fn filtered_path(&self, leaf: LeafIndex) -> Vec<Step<'_>> {
        let parents = self.descend(leaf).filter(|(at, _)| at.level() > 0);
        let steps = parents.map(|(parent, node)| {
            let other = 1 - parent.side_of(leaf);
            Step { parent, sibling_at: parent.children()[other], sibling: &node.children()[other] }
        });
        let mut steps: Vec<_> = steps.filter(|step| step.sibling.sums.resolution > 0).collect();
        steps.reverse();
        steps
    }

    /// The resolution of the node at `at`.
    pub(crate) fn resolution(&self, at: NodeIndex) -> Vec<NodeIndex> {
        let mut nodes = Vec::new();
        self.subtree(at).iter().for_each(|node| node.resolve(at, &mut nodes));
        nodes
    }

    /// The parents above `leaf`, from the root down, that are not blank, and whether the member
    /// there is to know each one's private key.
    pub(crate) fn keyed_parents(&self, leaf: LeafIndex) -> impl Iterator<Item = (NodeIndex, bool)> {
        self.descend(leaf).filter_map(move |(at, node)| {
            Some((at, node.parent_node()?.unmerged_leaves.binary_search(&leaf).is_err()))
        })
    }

    /// The parents that `keys` make above `leaf`, from the leaf up, and the leaf's parent hash.
    fn chain(
        &self,
        leaf: LeafIndex,
        keys: &[HpkePublicKey],
    ) -> Result<(Vec<(NodeIndex, ParentNode)>, ParentHash), Violation> {
        let steps = self.filtered_path(leaf);
        if steps.len() != keys.len() {
            return Err(Violation::PathLength);
        }
        let (mut parents, mut link) = (Vec::with_capacity(keys.len()), ParentHash::default());
        for (step, key) in steps.iter().zip(keys).rev() {
            let node = ParentNode::new(*key, link);
            link = node.hash_for_child(step.sibling.hash(step.sibling_at));
            parents.push((step.parent, node));
        }
        parents.reverse();
        Ok((parents, link))
    }

    /// What a leaf must sign in order to put `keys` on its filtered direct path.
    pub(crate) fn leaf_parent_hash(
        &self,
        leaf: LeafIndex,
        keys: &[HpkePublicKey],
    ) -> Result<ParentHash, Violation> {
        Ok(self.chain(leaf, keys)?.1)
    }

    /// Checks that `keys` are new and that `author`'s leaf vouches for them, and merges both.
    pub(crate) fn merge_path(
        &mut self,
        author: Member,
        keys: &[HpkePublicKey],
    ) -> Result<(), Violation> {
        let (parents, link) = self.chain(author.leaf(), keys)?;
        for (at, key) in keys.iter().enumerate() {
            if keys[..at].contains(key) || key.as_bytes() == author.encryption_key() {
                return Err(Violation::DuplicateEncryptionKey);
            }
            self.check_key_unused(key.as_bytes(), None)?;
        }
        if author.node().fields().source != (LeafSource::Commit { parent_hash: link.as_bytes() }) {
            return Err(Violation::ParentHash);
        }
        self.replace_path(author, parents);
        Ok(())
    }
}

/// A path's ciphertexts, counted against the tree that it has been merged into.
#[derive(Debug)]
pub(crate) struct SealedPath {
    pub(crate) author: LeafIndex,
    /// The provisional group context, encoded.
    pub(crate) context: Vec<u8>,
    pub(crate) ciphertexts: Vec<(NodeIndex, Vec<HpkeCiphertext>)>,
    /// The leaves that the same commit added, in order. Nothing is encrypted to them.
    added: Vec<LeafIndex>,
}

impl SealedPath {
    pub(crate) fn new(
        tree: &Tree,
        author: LeafIndex,
        nodes: Vec<UpdatePathNode>,
        added: Vec<LeafIndex>,
        context: Vec<u8>,
    ) -> Result<Self, Violation> {
        let mut ciphertexts = Vec::with_capacity(nodes.len());
        for (step, node) in tree.filtered_path(author).iter().zip(nodes) {
            // A new leaf is in a resolution once: as itself, or unmerged at the node that covers it.
            let excluded = within(&added, step.sibling_at.leaves()).len();
            if node.encrypted_path_secret.len() + excluded != step.sibling.sums.resolution as usize
            {
                return Err(Violation::CiphertextCount);
            }
            ciphertexts.push((step.parent, node.encrypted_path_secret));
        }
        Ok(Self { author, context, ciphertexts, added })
    }

    pub(crate) fn encryptions(&self) -> usize {
        self.ciphertexts.iter().map(|(_, all)| all.len()).sum()
    }

    /// The ciphertext meant for the member at `leaf`, and the node whose key opens it. This counts
    /// the resolution's earlier entries rather than list them, so it takes O(log n) steps.
    pub(crate) fn addressed_to(
        &self,
        tree: &Tree,
        leaf: LeafIndex,
    ) -> Option<(NodeIndex, &HpkeCiphertext)> {
        let ancestor = NodeIndex::common_ancestor(leaf, self.author);
        let (_, ciphertexts) = self.ciphertexts.iter().find(|(at, _)| *at == ancestor)?;
        let first_leaf = ancestor.children()[ancestor.side_of(leaf)].first_leaf();
        let mut earlier = 0;
        for (at, node) in tree.descend(leaf).filter(|(at, _)| at.level() < ancestor.level()) {
            if node.encryption_key().is_none() {
                if at.level() > 0 && at.side_of(leaf) == 1 {
                    earlier += node.children()[0].sums.resolution as usize;
                }
                continue;
            }
            let unmerged = node.parent_node().map(|node| node.unmerged_leaves.binary_search(&leaf));
            let (holder, offset) = match unmerged {
                Some(Ok(place)) => (NodeIndex::above(leaf, 0), 1 + place),
                _ => (at, 0),
            };
            let excluded = within(&self.added, first_leaf..holder.first_leaf()).len();
            return Some((holder, ciphertexts.get((earlier + offset).checked_sub(excluded)?)?));
        }
        None
    }
}
