//! Which node holds which fragment of a segment.

use std::{collections::BTreeSet, sync::Arc};

use serde::{Deserialize, Serialize};

use crate::{
    coding::erasure::MAX_ROWS,
    model::fragment::{Content, Fragment},
    model::ids::{NodeId, SegmentId},
};

/// The ways in which some history is spread: how many rows each needs, and the nodes that have each row.
pub type Spreads = BTreeSet<(u16, BTreeSet<Vec<u32>>)>;

/// A way to spread segments over nodes. Most of a shard's segments share one.
///
/// Each node has a *slot*, which stands for one row of each segment. A layout may be
/// [extended](Self::extended) to more nodes, but a node's slot never changes.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Layout {
    /// How many fragments give a segment back.
    pub needed: u16,
    /// The nodes that it was planned for, by slot. Those that were up at the time come first.
    pub nodes: Vec<NodeId>,
    /// How many were up. They take turns at the plain fragments, which serve most reads.
    pub up: u16,
    /// The nodes that came later, each with a new slot or with that of a node that it replaces.
    pub added: Vec<(u16, NodeId)>,
}

impl Layout {
    fn slots(&self) -> impl Iterator<Item = (u16, NodeId)> {
        (0..).zip(self.nodes.iter().copied()).chain(self.added.iter().copied())
    }

    /// How many rows of the code are in use.
    pub(crate) fn rows(&self) -> u16 {
        self.slots().map(|(slot, _)| slot + 1).max().unwrap_or(0)
    }

    pub(crate) fn includes(&self, node: NodeId) -> bool {
        self.slots().any(|(_, holder)| holder == node)
    }

    /// How many different rows belong to the nodes that pass `test`.
    pub(crate) fn rows_of(&self, test: impl Fn(NodeId) -> bool) -> usize {
        self.slots_of(test).len()
    }

    /// For each row, the nodes that have it.
    pub(crate) fn sharers(&self) -> BTreeSet<Vec<u32>> {
        let mut rows = vec![Vec::new(); self.rows().into()];
        self.slots().for_each(|(slot, node)| rows[usize::from(slot)].push(node.0));
        rows.into_iter().collect()
    }

    fn slots_of(&self, test: impl Fn(NodeId) -> bool) -> BTreeSet<u16> {
        self.slots().filter(|(_, node)| test(*node)).map(|(slot, _)| slot).collect()
    }

    /// Each node, with the position of its row in this segment. Two nodes may have the same row.
    pub(crate) fn holders(&self, segment: SegmentId) -> impl Iterator<Item = (u16, NodeId)> {
        let up = self.up;
        let turn = (segment.number.wrapping_add(segment.shard.0.into()) % u64::from(up)) as u16;
        self.slots()
            .map(move |(slot, node)| (if slot < up { (slot + up - turn) % up } else { slot }, node))
    }

    /// This layout with a slot for each of the `newcomers` that has none. Slots that no `staying`
    /// node holds are given out first, as they may stand for plain rows.
    pub(crate) fn extended(&self, newcomers: &[NodeId], staying: &[NodeId]) -> Self {
        let taken = self.slots_of(|node| staying.contains(&node) || newcomers.contains(&node));
        let mut free = (0..MAX_ROWS).filter(|slot| !taken.contains(slot));
        let mut extended = self.clone();
        for &node in newcomers {
            if !extended.includes(node) {
                extended.added.extend(free.next().map(|slot| (slot, node)));
            }
        }
        extended
    }

    pub(crate) fn is_valid(&self) -> bool {
        (1..=self.up).contains(&self.needed)
            && (self.up.into()..MAX_ROWS.into()).contains(&self.nodes.len())
            && self.added.iter().all(|(slot, _)| *slot < MAX_ROWS)
    }
}

/// Where a segment is stored.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Manifest {
    pub generation: u32,
    pub content: Content,
    pub layout: Arc<Layout>,
}

impl Manifest {
    pub(crate) fn is_valid(&self) -> bool {
        self.layout.is_valid() && self.content.length > 0
    }

    /// The fragment at position zero, from which the others differ only in position.
    pub(crate) fn template(&self, segment: SegmentId) -> Fragment {
        let Self { generation, content, .. } = *self;
        Fragment { segment, generation, needed: self.layout.needed, position: 0, content }
    }

    pub(crate) fn fragment_of(&self, segment: SegmentId, node: NodeId) -> Option<Fragment> {
        let (position, _) = self.layout.holders(segment).find(|(_, holder)| *holder == node)?;
        Some(self.template(segment).at(position))
    }
}
