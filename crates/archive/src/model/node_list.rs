//! The node list. While nodes join or leave there are two lists, the present and the next.

use std::collections::BTreeMap;

use crate::{
    model::format,
    model::ids::{NodeId, SegmentId},
};

/// One entry of the node list.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Node {
    /// Unique in the list.
    pub id: NodeId,
    /// Nodes with the same number are near each other.
    pub region: u16,
    /// Whether this node believes that one to be up. A wrong belief costs only time and space.
    pub live: bool,
    /// Whether it is on its way in or out.
    pub role: Role,
}

/// A node's place in a change of the node list.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
pub enum Role {
    /// It votes, and will go on voting.
    Member,
    /// It applies the logs and takes fragments, but does not vote yet.
    Joining,
    /// It still votes, but history must become safe without it.
    Leaving,
}

#[derive(Debug, Default)]
pub(crate) struct NodeList {
    /// In order of id.
    nodes: Vec<Node>,
    fingerprint: u64,
}

/// The nodes that vote now, or those that will vote once the change is complete.
#[derive(Clone, Copy)]
pub(crate) struct List<'a> {
    nodes: &'a [Node],
    without: Role,
}

impl List<'_> {
    pub(crate) fn ids(self) -> impl Iterator<Item = NodeId> {
        self.nodes.iter().filter(move |node| node.role != self.without).map(|node| node.id)
    }

    pub(crate) fn contains(self, id: NodeId) -> bool {
        let index = self.nodes.binary_search_by_key(&id, |node| node.id);
        index.is_ok_and(|index| self.nodes[index].role != self.without)
    }

    pub(crate) fn count(self, test: impl Fn(NodeId) -> bool) -> usize {
        self.ids().filter(|id| test(*id)).count()
    }

    /// The size of the largest minority.
    pub(crate) fn minority(self) -> usize {
        self.ids().count().saturating_sub(1) / 2
    }

    /// The size of the smallest majority.
    pub(crate) fn majority(self) -> usize {
        self.ids().count() - self.minority()
    }

    pub(crate) fn is_majority(self, test: impl Fn(NodeId) -> bool) -> bool {
        self.count(test) >= self.majority()
    }

    /// How many of the nodes that pass `test` would be left after the worst minority.
    pub(crate) fn survivors(self, test: impl Fn(NodeId) -> bool) -> usize {
        self.count(test).saturating_sub(self.minority())
    }
}

impl NodeList {
    pub(crate) fn new(mut nodes: Vec<Node>) -> Self {
        nodes.sort_by_key(|node| node.id);
        let roles: Vec<_> = nodes.iter().map(|node| (node.id, node.role)).collect();
        Self { fingerprint: format::stable_hash(&roles), nodes }
    }

    /// Equal for lists with the same nodes in the same roles.
    pub(crate) fn fingerprint(&self) -> u64 {
        self.fingerprint
    }

    pub(crate) fn nodes(&self) -> &[Node] {
        &self.nodes
    }

    pub(crate) fn get(&self, id: NodeId) -> Option<&Node> {
        self.nodes.binary_search_by_key(&id, |node| node.id).ok().map(|index| &self.nodes[index])
    }

    pub(crate) fn is_live(&self, id: NodeId) -> bool {
        self.get(id).is_some_and(|node| node.live)
    }

    pub(crate) fn is_near(&self, me: NodeId, id: NodeId) -> bool {
        self.get(me).zip(self.get(id)).is_some_and(|(me, node)| me.region == node.region)
    }

    /// Lower for nodes that `me` would rather ask. None for one that is not listed.
    pub(crate) fn distance(&self, me: NodeId, id: NodeId) -> Option<u8> {
        let node = self.get(id)?;
        Some(if id == me {
            0
        } else if !node.live {
            3
        } else if self.is_near(me, id) {
            1
        } else {
            2
        })
    }

    pub(crate) fn one_of_each_region(&self) -> impl Iterator<Item = NodeId> {
        BTreeMap::from_iter(self.nodes.iter().map(|node| (node.region, node.id))).into_values()
    }

    /// The nodes of the region of `me`, ranked as keepers of a segment by rendezvous hashing.
    pub(crate) fn keepers(&self, me: NodeId, segment: SegmentId) -> Vec<&Node> {
        let region = self.get(me).map(|me| me.region);
        let seed = format::stable_hash(&segment);
        let score = |id: NodeId| xxhash_rust::xxh3::xxh3_64_with_seed(&id.0.to_le_bytes(), seed);
        let mut ranked = Vec::from_iter(self.nodes.iter().filter(|it| Some(it.region) == region));
        ranked.sort_by_cached_key(|node| std::cmp::Reverse(score(node.id)));
        ranked
    }

    pub(crate) fn present(&self) -> List<'_> {
        List { nodes: &self.nodes, without: Role::Joining }
    }

    pub(crate) fn next(&self) -> List<'_> {
        List { nodes: &self.nodes, without: Role::Leaving }
    }

    /// The present list and the next, which are the same unless a change is under way.
    pub(crate) fn lists(&self) -> impl Iterator<Item = List<'_>> {
        [self.present(), self.next()].into_iter().filter(|list| list.ids().next().is_some())
    }

    /// The lesser of a figure for the two lists.
    pub(crate) fn least(&self, figure: impl Fn(List) -> usize) -> usize {
        self.lists().map(figure).min().unwrap_or(0)
    }

    /// How many of the nodes that pass `test` would be left after the worst minority of either list.
    pub(crate) fn survivors(&self, test: impl Fn(NodeId) -> bool) -> usize {
        self.least(|list| list.survivors(&test))
    }
}
