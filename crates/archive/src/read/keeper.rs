//! Whole copies of recent segments, one in each region, so that catching up crosses no ocean.
//!
//! A keeper already has the segment in memory when it is stored, and writes it out as one file,
//! without a sync. The oldest go when the budget is reached, and all go at a restart or when the disk is
//! nearly full. This is a
//! cache, and no part of any promise.

use std::{collections::VecDeque, io};

use bytes::Bytes;

use crate::{
    context::Context,
    job::{Source, Work},
    model::fragment::Fragment,
    model::ids::{NodeId, SegmentId},
};

/// The keeper of a stored segment in this node's region. One whose fragments are whole needs none,
/// and a blob has none.
pub(crate) fn keeper_of(segment: SegmentId, context: &Context) -> Option<NodeId> {
    let coded = context.manifest(segment)?.layout.needed > 1;
    let keeper = context.node_list.keeper(context.me, segment)?;
    (coded && !segment.shard.is_annex() && context.config.keeper_bytes > 0).then_some(keeper.id)
}

fn budget_bytes(context: &Context) -> u64 {
    match context.disk_space.get(&context.me) {
        Some(space) if !space.has_room_for_cache() => 0,
        _ => context.config.keeper_bytes,
    }
}

#[derive(Default)]
pub(crate) struct RegionCache {
    /// Oldest first.
    copies: VecDeque<Fragment>,
    bytes: u64,
}

impl RegionCache {
    pub(crate) fn bytes(&self) -> u64 {
        self.bytes
    }

    /// Keeps a newly stored segment, if that falls to this node.
    pub(crate) fn offer(&self, segment: SegmentId, bytes: &Bytes, context: &mut Context) {
        if keeper_of(segment, context) == Some(context.me)
            && budget_bytes(context) > 0
            && let Some(manifest) = context.manifest(segment)
        {
            let fragment = Fragment::kept(segment, manifest.content);
            context.outbox.run(Work::Write { fragment, source: Source::Segment(bytes.clone()) });
        }
    }

    pub(crate) fn written(
        &mut self,
        copy: Fragment,
        result: io::Result<()>,
        context: &mut Context,
    ) {
        match result {
            Ok(()) if self.copies.contains(&copy) => {}
            Ok(()) => {
                self.bytes += copy.file_length() as u64;
                self.copies.push_back(copy);
                self.evict(context);
            }
            Err(error) => tracing::warn!(%error, "could not keep a segment for the region"),
        }
    }

    /// Removes the copies that have expired or are over the budget.
    pub(crate) fn evict(&mut self, context: &mut Context) {
        let (mut dropped, budget) = (Vec::new(), budget_bytes(context));
        self.copies.retain(|copy| {
            let drop = self.bytes > budget || context.is_expired(copy.segment);
            if drop {
                self.bytes -= copy.file_length() as u64;
                dropped.push(*copy);
            }
            !drop
        });
        if !dropped.is_empty() {
            context.outbox.run(Work::Remove(dropped));
        }
    }
}
