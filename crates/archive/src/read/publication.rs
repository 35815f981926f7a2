//! What the archive tells its [`Reader`](crate::Reader), so that the two share no mutable state.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;

use crate::{
    context::Context,
    model::ids::{SegmentId, ShardId},
    model::node_list::Node,
    shard::Shard,
};

/// A change in the node list or in sealed history. It shares the catalogue's, the index's and the
/// segments' memory with the archive.
pub struct Publication {
    nodes: Vec<Node>,
    shards: Vec<(ShardId, Shard)>,
    recent: BTreeMap<SegmentId, Bytes>,
}

/// What has changed since the last publication.
#[derive(Default)]
pub(crate) struct Changes {
    pub nodes: bool,
    pub shards: BTreeSet<ShardId>,
    pub stored: Vec<SegmentId>,
}

impl Changes {
    pub(crate) fn publish(&mut self, context: &Context) -> Option<Publication> {
        if !self.nodes && self.shards.is_empty() {
            return None;
        }
        let Self { shards, stored, .. } = std::mem::take(self);
        let sealed = |id: ShardId| (id, context.shards[id.index()].sealed_part());
        let recent = |id| Some((id, context.recent.peek(&id)?.clone()));
        Some(Publication {
            nodes: context.node_list.nodes().to_vec(),
            shards: shards.into_iter().map(sealed).collect(),
            recent: stored.into_iter().filter_map(recent).collect(),
        })
    }
}

impl Publication {
    pub(crate) fn apply(self, context: &mut Context) {
        context.set_nodes(self.nodes);
        for (id, shard) in self.shards {
            context.shards[id.index()] = shard;
        }
        for (id, bytes) in self.recent {
            context.recent.insert(id, bytes);
        }
        context.update_kept_since();
    }
}
