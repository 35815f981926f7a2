//! The whole tree: looking things up in it, and adding, replacing and removing members (§7.7).

use std::iter;
use std::sync::Arc;

use super::index::{Entry, Field, Index};
use super::math::NodeIndex;
use super::parent::ParentNode;
use super::subtree::Subtree;
use crate::app_data::AppData;
use crate::error::Violation;
use crate::member::{Member, MemberId};
use crate::suite::Digest;
use crate::wire::LeafIndex;

/// The most leaves that a tree may have. It bounds what a hostile tree of blanks can cost.
pub const MAX_LEAVES: u32 = 1 << 16;

/// A ratchet tree. Cloning is O(1), and changing a clone leaves the original as it was.
#[derive(Clone, Debug)]
pub(crate) struct Tree {
    pub(super) root: Arc<Subtree>,
    depth: u32,
    index: Index,
    /// No part of the RFC's tree, but it goes wherever that does.
    pub(crate) app_data: AppData,
}

impl Tree {
    pub(crate) fn new(root: Arc<Subtree>, depth: u32) -> Self {
        let mut all = Vec::new();
        root.visit(NodeIndex::root(depth), &mut |at, node| all.extend(entries(at, node)));
        Self { root, depth, index: Index::of(all), app_data: AppData::default() }
    }

    pub(crate) fn of_one(member: Member) -> Self {
        Self::new(Subtree::leaf(Some(member)), 0)
    }

    pub(crate) fn depth(&self) -> u32 {
        self.depth
    }

    pub(super) fn top(&self) -> NodeIndex {
        NodeIndex::root(self.depth)
    }

    pub(crate) fn hash(&self) -> &Digest {
        self.root.hash(self.top())
    }

    /// `None` unless some member is recorded as having joined after epoch 0.
    pub(crate) fn seniority_hash(&self) -> Option<&Digest> {
        Some(self.root.seniority_hash()).filter(|hash| **hash != Digest::default())
    }

    pub(crate) fn member_count(&self) -> usize {
        self.root.sums.members as usize
    }

    /// The nodes from the root down to `leaf`; none if the tree does not reach that far.
    pub(super) fn descend(&self, leaf: LeafIndex) -> impl Iterator<Item = (NodeIndex, &Subtree)> {
        let top = self.top().leaves().contains(&leaf).then_some((self.top(), &*self.root));
        iter::successors(top, move |&(at, node)| {
            let side = (at.level() > 0).then(|| at.side_of(leaf))?;
            Some((at.children()[side], &*node.children()[side]))
        })
    }

    pub(crate) fn subtree(&self, at: NodeIndex) -> Option<&Subtree> {
        self.descend(at.first_leaf()).find(|(here, _)| *here == at).map(|(_, node)| node)
    }

    pub(crate) fn encryption_key(&self, at: NodeIndex) -> Option<&[u8]> {
        self.subtree(at)?.encryption_key()
    }

    pub(crate) fn member(&self, leaf: LeafIndex) -> Option<&Member> {
        self.descend(leaf).last()?.1.member()
    }

    pub(crate) fn members(&self) -> impl Iterator<Item = &Member> {
        let mut stack = vec![&*self.root];
        iter::from_fn(move || {
            loop {
                let node = stack.pop()?;
                if let Some(member) = node.member() {
                    return Some(member);
                }
                let occupied = node.children().iter().filter(|child| child.sums.members > 0);
                stack.extend(occupied.rev().map(Arc::as_ref));
            }
        })
    }

    /// At most one, in a valid tree.
    pub(crate) fn members_with_id(&self, id: MemberId) -> impl Iterator<Item = &Member> {
        let candidates = self.index.candidates(Field::MemberId, &id.0);
        candidates
            .filter_map(|at| self.subtree(at)?.member())
            .filter(move |member| member.id() == id)
    }

    /// At most one, in a valid tree.
    pub(crate) fn members_with_signature_key<'a>(
        &'a self,
        key: &[u8],
    ) -> impl Iterator<Item = &'a Member> {
        let candidates = self.index.candidates(Field::SignatureKey, key);
        let members = candidates.filter_map(|at| self.subtree(at)?.member());
        members.filter(move |member| member.node().signature_key() == key)
    }

    pub(crate) fn members_with_id_suffix(&self, suffix: [u8; 2]) -> impl Iterator<Item = &Member> {
        let candidates = self.index.suffix_candidates(suffix).into_iter();
        let members = candidates.filter_map(|at| self.subtree(at)?.member());
        members.filter(move |member| member.id().0.ends_with(&suffix))
    }

    /// The node that has this encryption key.
    pub(crate) fn node_with_key(&self, key: &[u8]) -> Option<NodeIndex> {
        let mut candidates = self.index.candidates(Field::EncryptionKey, key);
        candidates.find(|&at| self.encryption_key(at) == Some(key))
    }

    /// Checks that no node has this encryption key, unless it is the one at `but`.
    pub(super) fn check_key_unused(
        &self,
        key: &[u8],
        but: Option<NodeIndex>,
    ) -> Result<(), Violation> {
        let mut others =
            self.index.candidates(Field::EncryptionKey, key).filter(|&at| Some(at) != but);
        let used = others.any(|at| self.encryption_key(at) == Some(key));
        if used { Err(Violation::DuplicateEncryptionKey) } else { Ok(()) }
    }

    /// Checks that no node but `member`'s own leaf has its keys or its id (§7.3, §12.2).
    pub(crate) fn check_unique(&self, member: &Member) -> Result<(), Violation> {
        let is_other = |other: &Member| other.leaf() != member.leaf();
        if self.members_with_signature_key(member.node().signature_key()).any(is_other) {
            return Err(Violation::DuplicateSignatureKey);
        }
        if self.members_with_id(member.id()).any(is_other) {
            return Err(Violation::DuplicateMember);
        }
        self.check_key_unused(member.encryption_key(), Some(NodeIndex::above(member.leaf(), 0)))
    }

    /// The leftmost blank leaf, which is just past the end if the tree is full.
    pub(crate) fn vacancy(&self) -> Result<LeafIndex, Violation> {
        let (mut at, mut node) = (self.top(), &self.root);
        if node.sums.members == at.width() {
            return (at.width() < MAX_LEAVES).then(|| at.leaves().end).ok_or(Violation::GroupFull);
        }
        while let [left, _] = node.children() {
            let side = usize::from(left.sums.members == at.width() / 2);
            (at, node) = (at.children()[side], &node.children()[side]);
        }
        Ok(at.first_leaf())
    }

    pub(crate) fn grow_to_hold(&mut self, leaf: LeafIndex) {
        while !self.top().leaves().contains(&leaf) {
            self.root = Subtree::parent(None, [self.root.clone(), Subtree::blank(self.depth)]);
            self.depth += 1;
        }
    }

    /// Seats `member`, whose leaf is the [vacancy](Self::vacancy), as an unmerged leaf (§12.1.1).
    pub(crate) fn add(&mut self, member: Member) {
        let leaf = member.leaf();
        self.grow_to_hold(leaf);
        member_entries(&member).into_iter().for_each(|entry| self.index.insert(entry));
        self.root.rewrite(NodeIndex::root(self.depth), leaf, Some(member), &mut |_, node| {
            if let Some(node) = node {
                let unmerged = &mut Arc::make_mut(node).unmerged_leaves;
                unmerged.insert(unmerged.partition_point(|&other| other < leaf), leaf);
            }
        });
    }

    /// Blanks `leaf` and its path, and halves the tree while its right half is empty (§12.1.3).
    pub(crate) fn remove(&mut self, leaf: LeafIndex) {
        self.set_path(leaf, None, Vec::new());
        while let [left, right] = self.root.children()
            && right.sums.members == 0
        {
            self.root = left.clone();
            self.depth -= 1;
        }
    }

    /// Puts `member` at its leaf and `parents`, from the leaf up, above it. The rest of its path
    /// becomes blank.
    pub(crate) fn replace_path(&mut self, member: Member, parents: Vec<(NodeIndex, ParentNode)>) {
        self.set_path(member.leaf(), Some(member), parents);
    }

    fn set_path(
        &mut self,
        leaf: LeafIndex,
        member: Option<Member>,
        mut parents: Vec<(NodeIndex, ParentNode)>,
    ) {
        let path_entries = |tree: &Self| -> Vec<_> {
            tree.descend(leaf).flat_map(|(at, node)| entries(at, node)).collect()
        };
        let before = path_entries(self);
        self.root.rewrite(NodeIndex::root(self.depth), leaf, member, &mut |at, node| {
            *node = parents.pop_if(|(place, _)| *place == at).map(|(_, new)| Arc::new(new));
        });
        let mut after = path_entries(self);
        for old in before {
            match after.iter().position(|new| *new == old) {
                Some(kept) => _ = after.swap_remove(kept),
                None => self.index.remove(old),
            }
        }
        after.into_iter().for_each(|entry| self.index.insert(entry));
    }
}

fn member_entries(member: &Member) -> [Entry; 3] {
    let at = NodeIndex::above(member.leaf(), 0);
    [
        Entry::new(Field::EncryptionKey, member.encryption_key(), at),
        Entry::new(Field::SignatureKey, member.node().signature_key(), at),
        Entry::new(Field::MemberId, &member.id().0, at),
    ]
}

/// What the index holds for one node.
fn entries(at: NodeIndex, node: &Subtree) -> impl Iterator<Item = Entry> {
    let key = node.parent_node().map(|node| node.encryption_key.as_bytes());
    let parent = key.map(|key| Entry::new(Field::EncryptionKey, key, at));
    node.member().map(member_entries).into_iter().flatten().chain(parent)
}
