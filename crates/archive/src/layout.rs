//! Which node holds which fragment of a segment.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{
    erasure::MAX_ROWS,
    fragment::{Content, Fragment},
    ids::{NodeId, SegmentId},
};

/// A way to spread segments over nodes. Most of a shard's segments share one.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Layout {
    /// How many fragments give a segment back.
    pub needed: u16,
    /// One fragment each. Those that were up at the time come first.
    pub nodes: Vec<NodeId>,
    /// How many were up. They take turns at the plain fragments, which serve most reads.
    pub up: u16,
}

impl Layout {
    /// How many rows of the code are in use.
    pub(crate) fn rows(&self) -> u16 {
        self.nodes.len() as u16
    }

    /// The nodes in the order of their positions in this segment.
    pub(crate) fn holders(&self, segment: SegmentId) -> impl Iterator<Item = NodeId> {
        let (up, down) = self.nodes.split_at(self.up.into());
        let turn = segment.number.wrapping_add(segment.shard.0.into());
        let (last, first) = up.split_at(turn.checked_rem(self.up.into()).unwrap_or(0) as usize);
        first.iter().chain(last).chain(down).copied()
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
        let Layout { needed, nodes, up } = &*self.layout;
        (1..=*up).contains(needed)
            && usize::from(*up) <= nodes.len()
            && nodes.len() < MAX_ROWS.into()
            && self.content.length > 0
    }

    /// The fragment at position zero, from which the others differ only in position.
    pub(crate) fn template(&self, segment: SegmentId) -> Fragment {
        let Self { generation, content, .. } = *self;
        Fragment { segment, generation, needed: self.layout.needed, position: 0, content }
    }

    pub(crate) fn fragment_of(&self, segment: SegmentId, node: NodeId) -> Option<Fragment> {
        let position = self.layout.holders(segment).position(|holder| holder == node)?;
        Some(self.template(segment).at(position as u16))
    }
}
