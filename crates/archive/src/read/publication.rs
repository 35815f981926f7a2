//! What the archive tells its [`Reader`](crate::Reader), so that the two share no mutable state.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;

use crate::{
    context::Context,
    model::ids::{SegmentId, ShardId},
    model::node_list::Node,
    pace::Pressure,
    shard::Shard,
};

/// A change in the node list, the log's delay or sealed history. It shares the catalogue's, the index's and the
/// segments' memory with the archive.
pub struct Publication {
    nodes: Vec<Node>,
    pressure: Pressure,
    shards: Vec<(ShardId, Shard)>,
    recent: BTreeMap<SegmentId, Bytes>,
}

/// What has changed since the last publication.
#[derive(Default)]
pub(crate) struct Changes {
    pub nodes: bool,
    pub pressure: bool,
    pub shards: BTreeSet<ShardId>,
    pub stored: Vec<SegmentId>,
}

impl Changes {
    pub(crate) fn publish(&mut self, context: &Context) -> Option<Publication> {
        if !self.nodes && !self.pressure && self.shards.is_empty() {
            return None;
        }
        let Self { shards, stored, .. } = std::mem::take(self);
        let sealed = |id: ShardId| (id, context.shards[id.index()].sealed_part());
        let recent = |id| Some((id, context.recent.peek(&id)?.clone()));
        Some(Publication {
            nodes: context.node_list.nodes().to_vec(),
            pressure: context.pace.pressure,
            shards: shards.into_iter().map(sealed).collect(),
            recent: stored.into_iter().filter_map(recent).collect(),
        })
    }
}

impl Publication {
    pub(crate) fn apply(self, context: &mut Context) {
        context.set_nodes(self.nodes);
        context.pace.pressure = self.pressure;
        for (id, shard) in self.shards {
            context.shards[id.index()] = shard;
        }
        for (id, bytes) in self.recent {
            context.recent.insert(id, bytes);
        }
        context.update_kept_since();
    }
}
