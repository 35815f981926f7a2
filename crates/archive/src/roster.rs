//! The node list, and the arithmetic of outlasting any minority of it.
//!
//! A list of n nodes may lose f = (n - 1) / 2. A segment that needs k fragments is safe when k + f
//! of the list hold theirs. While nodes join or leave there are two lists, the present and the
//! next, and every rule here must hold for both.

use crate::{
    format,
    ids::{NodeId, SegmentId},
    layout::Layout,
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
pub(crate) struct Roster {
    /// In order of id.
    nodes: Vec<Node>,
    fingerprint: u64,
}

/// How many nodes one of the two lists has, and how many of them passed some test.
struct Tally {
    listed: usize,
    passed: usize,
}

impl Tally {
    /// The nodes that passed and would be left after the worst minority.
    fn survivors(&self) -> usize {
        self.passed.saturating_sub((self.listed - 1) / 2)
    }
}

/// How many fragments to need, given the survivors. The rest is slack, so that a few slow nodes
/// hold up no seal and a few lost ones force no recoding: 16 for the 21 survivors of 40.
fn needed_for(survivors: usize) -> usize {
    (survivors * 16 / 21).max(1)
}

impl Roster {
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

    /// Lower for nodes that `me` would rather ask. None for one that is not listed.
    pub(crate) fn distance(&self, me: NodeId, id: NodeId) -> Option<u8> {
        let node = self.get(id)?;
        let near = self.get(me).is_some_and(|me| me.region == node.region);
        Some(if id == me {
            0
        } else if !node.live {
            3
        } else if near {
            1
        } else {
            2
        })
    }

    /// The node that keeps a segment for the region of `me`, by rendezvous hashing.
    pub(crate) fn keeper(&self, me: NodeId, segment: SegmentId) -> Option<&Node> {
        let region = self.get(me)?.region;
        let seed = format::stable_hash(&segment);
        let score = |id: NodeId| xxhash_rust::xxh3::xxh3_64_with_seed(&id.0.to_le_bytes(), seed);
        self.nodes.iter().filter(|node| node.region == region).max_by_key(|node| score(node.id))
    }

    /// The best layout that the `usable` nodes can make safe, if they are a majority.
    pub(crate) fn plan(&self, usable: impl Fn(NodeId) -> bool) -> Option<Layout> {
        let survivors = self.survivors(&usable);
        let (mut nodes, down): (Vec<_>, Vec<_>) =
            self.nodes.iter().map(|node| node.id).partition(|&id| usable(id));
        let up = nodes.len() as u16;
        nodes.extend(down);
        (survivors > 0).then(|| Layout { needed: needed_for(survivors) as u16, nodes, up })
    }

    /// How many of the nodes that pass `test` would be left after the worst minority.
    pub(crate) fn survivors(&self, test: impl Fn(NodeId) -> bool) -> usize {
        self.tallies(test).map(|tally| tally.survivors()).min().unwrap_or(0)
    }

    /// Whether a layout has places on enough listed nodes, with at least half the usual slack.
    /// A node that is down still counts: it is part of the minority that the layout allows for.
    pub(crate) fn fits(&self, layout: &Layout) -> bool {
        self.tallies(|id| layout.nodes.contains(&id)).all(|tally| {
            let best = Tally { passed: tally.listed, ..tally }.survivors();
            let slack = best - needed_for(best);
            tally.survivors() >= usize::from(layout.needed) + slack.div_ceil(2)
        })
    }

    fn tallies(&self, test: impl Fn(NodeId) -> bool) -> impl Iterator<Item = Tally> {
        let tally = move |without: Role| {
            let list = || self.nodes.iter().filter(|node| node.role != without);
            Tally { listed: list().count(), passed: list().filter(|node| test(node.id)).count() }
        };
        [Role::Joining, Role::Leaving].into_iter().map(tally).filter(|tally| tally.listed > 0)
    }
}
