//! Marking the place in each log after which nothing rests on a node's earlier processes.
//!
//! A new process asks each shard's leader to log its arrival. The leader first forgets what the
//! node has told it, so every manifest that counts on an earlier process comes before that entry.
//! A node that has applied it therefore knows all that its disk may have lost. Snapshots carry each
//! node's last arrival, so a node that skips the entry by restoring one need not ask again.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use crate::{
    context::Context,
    model::control::Control,
    model::ids::{NodeId, ShardId},
    model::message::Message,
};

/// A node asks on every tick, but its arrival is proposed no more often than this.
const REPEAT: Duration = Duration::from_secs(1);

pub(crate) struct RestartBarrier {
    /// The logs in which this process has yet to see its own.
    awaited: BTreeSet<ShardId>,
    /// Each node's last request, and when it was proposed.
    requests: BTreeMap<(ShardId, NodeId), (u64, Option<Duration>)>,
}

impl RestartBarrier {
    pub(crate) fn new(context: &Context) -> Self {
        let awaited = context.shard_ids().filter(|shard| *shard == shard.owner()).collect();
        Self { awaited, requests: BTreeMap::new() }
    }

    pub(crate) fn tick(&self, context: &mut Context) {
        self.awaited.iter().for_each(|shard| ask(*shard, context));
    }

    /// Nodes hear of a leader a moment before it can propose, so their requests wait for this.
    pub(crate) fn leader_changed(&mut self, shard: ShardId, context: &mut Context) {
        let waiting = self.requests.iter().filter(|(key, it)| key.0 == shard && it.1.is_none());
        for (node, process) in Vec::from_iter(waiting.map(|(key, it)| (key.1, it.0))) {
            self.requested(shard, node, process, context);
        }
        if self.awaited.contains(&shard) {
            ask(shard, context);
        }
    }

    pub(crate) fn requested(
        &mut self,
        shard: ShardId,
        node: NodeId,
        process: u64,
        context: &mut Context,
    ) {
        context.note_process(node, process);
        let (last, proposed) = self.requests.entry((shard, node)).or_default();
        if *last != process || proposed.is_none_or(|at| context.now >= at + REPEAT) {
            (*last, *proposed) = (process, context.leads(shard).then_some(context.now));
            if proposed.is_some() {
                context.outbox.propose(shard, &Control::Arrival { node, process });
            }
        }
    }

    /// Returns whether this is the arrival that this process was waiting for.
    pub(crate) fn applied(
        &mut self,
        shard: ShardId,
        node: NodeId,
        process: u64,
        context: &mut Context,
    ) -> bool {
        // Any node may lead next.
        context.note_process(node, process);
        (node, process) == (context.me, context.stamp().process) && self.awaited.remove(&shard)
    }
}

fn ask(shard: ShardId, context: &mut Context) {
    if let Some(leader) = context.leaders[shard.index()] {
        let process = context.stamp().process;
        context.outbox.send(leader, &Message::Arrive { shard, process });
    }
}
