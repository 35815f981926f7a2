//! The ratchet tree as an array (§4, §7, appendix C), with nothing cached.

use super::crypto::{fresh, fresh_key, hash};
use super::leaf::{Leaf, Source};
use super::wire::{cat, list, opaque, optional};

#[derive(Clone)]
pub(crate) struct Parent {
    pub(crate) key: Vec<u8>,
    pub(crate) parent_hash: Vec<u8>,
    pub(crate) unmerged: Vec<u32>,
}

impl Parent {
    pub(crate) fn encode(&self) -> Vec<u8> {
        let unmerged = list(&self.unmerged, |leaf| leaf.to_be_bytes().to_vec());
        cat![opaque(&self.key), opaque(&self.parent_hash), unmerged]
    }
}

/// Node `2i` is `leaves[i]` and node `2i + 1` is `parents[i]`.
#[derive(Clone)]
pub(crate) struct Tree {
    pub(crate) leaves: Vec<Option<Leaf>>,
    pub(crate) parents: Vec<Option<Parent>>,
}

fn children(node: usize) -> Option<(usize, usize)> {
    let half = (1 << node.trailing_ones()) / 2;
    (half > 0).then(|| (node - half, node + half))
}

/// Whether `leaf` is at or beneath `node`.
pub(crate) fn covers(node: usize, leaf: u32) -> bool {
    node.abs_diff(2 * leaf as usize) < 1 << node.trailing_ones()
}

impl Tree {
    pub(crate) fn new(leaves: impl Iterator<Item = Leaf>) -> Self {
        let mut tree = Self { leaves: leaves.map(Some).collect(), parents: vec![] };
        tree.resize(tree.leaves.len());
        tree
    }

    fn resize(&mut self, leaves: usize) {
        self.leaves.resize(leaves.next_power_of_two(), None);
        self.parents.resize(self.root(), None);
    }

    fn root(&self) -> usize {
        self.leaves.len() - 1
    }

    pub(crate) fn leaf(&self, index: u32) -> &Leaf {
        self.leaves[index as usize].as_ref().expect("a member")
    }

    pub(crate) fn leaf_mut(&mut self, index: u32) -> &mut Leaf {
        self.leaves[index as usize].as_mut().expect("a member")
    }

    pub(crate) fn parent_mut(&mut self, node: usize) -> &mut Parent {
        self.parents[node / 2].as_mut().expect("a filled parent")
    }

    /// The encryption key at `node`, unless it is blank.
    pub(crate) fn key(&self, node: usize) -> Option<Vec<u8>> {
        match node % 2 {
            0 => self.leaves[node / 2].as_ref().map(|leaf| leaf.encryption_key.clone()),
            _ => self.parents[node / 2].as_ref().map(|parent| parent.key.clone()),
        }
    }

    pub(crate) fn resolution(&self, node: usize) -> Vec<usize> {
        let Some((left, right)) = children(node) else {
            return self.key(node).map(|_| node).into_iter().collect();
        };
        match &self.parents[node / 2] {
            Some(parent) => {
                [node].into_iter().chain(parent.unmerged.iter().map(|&l| 2 * l as usize)).collect()
            }
            None => [self.resolution(left), self.resolution(right)].concat(),
        }
    }

    /// Each ancestor of `leaf` with its child on the copath, lowest first.
    fn path(&self, leaf: u32) -> Vec<(usize, usize)> {
        let (mut node, mut path) = (self.root(), vec![]);
        while let Some((left, right)) = children(node) {
            let (next, other) = if covers(left, leaf) { (left, right) } else { (right, left) };
            path.insert(0, (node, other));
            node = next;
        }
        path
    }

    pub(crate) fn filtered_path(&self, leaf: u32) -> Vec<(usize, usize)> {
        self.path(leaf).into_iter().filter(|step| !self.resolution(step.1).is_empty()).collect()
    }

    /// Puts `leaf` at `index` and blanks all above it. Ignores an index outside the tree.
    pub(crate) fn replace(&mut self, index: u32, leaf: Option<Leaf>) {
        let Some(place) = self.leaves.get_mut(index as usize) else { return };
        *place = leaf;
        for (node, _) in self.path(index) {
            self.parents[node / 2] = None;
        }
    }

    pub(crate) fn remove(&mut self, index: u32) {
        self.replace(index, None);
        self.resize(self.leaves.iter().rposition(Option::is_some).map_or(1, |last| last + 1));
    }

    pub(crate) fn add(&mut self, leaf: Leaf) -> u32 {
        let index = self.leaves.iter().position(Option::is_none).unwrap_or(self.leaves.len());
        self.resize(self.leaves.len().max(index + 1));
        self.leaves[index] = Some(leaf);
        for (node, _) in self.path(index as u32) {
            if let Some(parent) = &mut self.parents[node / 2] {
                parent.unmerged.push(index as u32);
                parent.unmerged.sort_unstable();
            }
        }
        index as u32
    }

    /// Fills the filtered path of `index` with `keys`, and returns the leaf's parent hash.
    pub(crate) fn merge(&mut self, index: u32, keys: &[Vec<u8>]) -> Vec<u8> {
        let path = self.filtered_path(index);
        self.replace(index, self.leaves.get(index as usize).cloned().flatten());
        let steps = path.into_iter().zip(keys).rev();
        steps.fold(vec![], |above, ((node, other), key)| self.fill(node, other, key.clone(), above))
    }

    /// Sets one parent, and returns the parent hash that belongs beneath it, away from `other`.
    fn fill(&mut self, node: usize, other: usize, key: Vec<u8>, parent_hash: Vec<u8>) -> Vec<u8> {
        let below = hash(&cat![opaque(&key), opaque(&parent_hash), opaque(&self.hash_at(other))]);
        self.parents[node / 2] = Some(Parent { key, parent_hash, unmerged: vec![] });
        below
    }

    /// Leaves the tree as a commit by `index` would.
    #[allow(dead_code, reason = "for the benchmark")]
    pub(crate) fn rekey(&mut self, group_id: &[u8], index: u32, keys: &[Vec<u8>]) {
        let parent_hash = self.merge(index, keys);
        self.renew_leaf(group_id, index, parent_hash);
    }

    /// Leaves the tree as it would be had every member committed, from right to left.
    pub(crate) fn rekey_all(&mut self, group_id: &[u8]) {
        self.rekey_beneath(group_id, self.root(), vec![]);
    }

    fn rekey_beneath(&mut self, group_id: &[u8], node: usize, parent_hash: Vec<u8>) {
        match children(node) {
            None => self.renew_leaf(group_id, node as u32 / 2, parent_hash),
            Some((left, right)) if self.resolution(right).is_empty() => {
                self.rekey_beneath(group_id, left, parent_hash);
            }
            Some((left, right)) if self.resolution(left).is_empty() => {
                self.rekey_beneath(group_id, right, parent_hash);
            }
            Some((left, right)) => {
                // The right child's parent hash is of a key that the left has since replaced.
                self.rekey_beneath(group_id, right, fresh());
                let below = self.fill(node, right, fresh_key(), parent_hash);
                self.rekey_beneath(group_id, left, below);
            }
        }
    }

    fn renew_leaf(&mut self, group_id: &[u8], index: u32, parent_hash: Vec<u8>) {
        let leaf = self.leaf_mut(index);
        leaf.source = Source::Commit { parent_hash };
        leaf.sign(group_id, index);
    }

    pub(crate) fn hash(&self) -> Vec<u8> {
        self.hash_at(self.root())
    }

    fn hash_at(&self, node: usize) -> Vec<u8> {
        let content = optional(self.content(node));
        hash(&match children(node) {
            None => cat![[1], (node as u32 / 2).to_be_bytes(), content],
            Some((left, right)) => {
                cat![[2], content, opaque(&self.hash_at(left)), opaque(&self.hash_at(right))]
            }
        })
    }

    fn content(&self, node: usize) -> Option<Vec<u8>> {
        match node % 2 {
            0 => self.leaves[node / 2].as_ref().map(Leaf::encode),
            _ => self.parents[node / 2].as_ref().map(Parent::encode),
        }
    }

    /// Each `optional<Node>` of the `ratchet_tree` extension (§12.4.3.3).
    pub(crate) fn nodes(&self) -> Vec<Vec<u8>> {
        let typed = |node| self.content(node).map(|content| cat![[1 + node as u8 % 2], content]);
        let mut nodes: Vec<_> = (0..=2 * self.root()).map(|node| optional(typed(node))).collect();
        while nodes.pop_if(|node| *node == [0]).is_some() {}
        nodes
    }

    pub(crate) fn encode(&self) -> Vec<u8> {
        opaque(&self.nodes().concat())
    }
}
