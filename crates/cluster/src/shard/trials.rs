//! Two designs on trial, chosen by `HAWSER_TRIAL`. Neither is fit to run in earnest.
//!
//! - `forward`: appends and commit notices cross to a distant region once, and one node there
//!   passes them on. Acknowledgements still come straight back.
//! - `five`: an entry is committed once three of five chosen replicas have synced it, and the
//!   others sync and answer only ten times a second. Elections do not know of this, so it shows
//!   what five replicas would cost and does not survive faults.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use raft::eraftpb::{Entry, MessageType};

use super::Shard;
use crate::context::Context;
use crate::ids::NodeId;
use crate::lane::Lane;
use crate::wire::{Item, Route, ShardItem};

static TRIAL: LazyLock<String> =
    LazyLock::new(|| std::env::var("HAWSER_TRIAL").unwrap_or_default());

pub(crate) fn is_forwarding() -> bool {
    *TRIAL == "forward"
}

/// The term, the index before, and the number of an append's entries, which fix what they are.
type Run = (u64, u64, u64);

#[derive(Default)]
pub(super) struct Trials {
    sent: BTreeMap<NodeId, Run>,
    carried: (Run, Vec<Entry>),
}

fn region(context: &Context, node: NodeId) -> Option<&String> {
    context.roster.nodes.get(&node).map(|(node, _)| &node.region)
}

impl Shard {
    /// Sends an item through its region's forwarder, or gives it back.
    pub(super) fn forward(
        &mut self,
        to: NodeId,
        mut item: ShardItem,
        context: &mut Context,
    ) -> Option<ShardItem> {
        let (from, far) = (context.config.id, region(context, to));
        let other = matches!(&item, ShardItem::Raft(it) if it.msg_type != MessageType::MsgAppend);
        if !is_forwarding() || other || far == region(context, from) {
            return Some(item);
        }
        let mut order = context.placement.order(self.shard).iter().copied();
        let Some(via) = order.find(|it| region(context, *it) == far && context.is_live(*it)) else {
            return Some(item);
        };
        let mut elided = 0;
        if let ShardItem::Raft(message) = &mut item {
            let run = (message.term, message.index, message.entries.len() as u64);
            if run.2 > 0 && self.trials.sent.insert(via, run) == Some(run) {
                elided = run.2;
                message.entries.clear();
            }
        }
        let item = Box::new(Item::Shard(self.shard, item));
        context.outbox(via, Lane::Log)?.push(&Item::Via(Route { from, to }, elided, item));
        None
    }

    /// Takes an item that has come by way of a forwarder, or to one.
    pub(crate) fn carry(
        &mut self,
        route: Route,
        elided: u64,
        mut item: ShardItem,
        context: &mut Context,
    ) {
        if let ShardItem::Raft(message) = &mut item {
            let (run, entries) = &mut self.trials.carried;
            if !message.entries.is_empty() {
                *run = (message.term, message.index, message.entries.len() as u64);
                *entries = message.entries.to_vec();
            } else if elided > 0 && *run == (message.term, message.index, elided) {
                message.entries = entries.clone().into();
            }
        }
        if route.to == context.config.id {
            self.handle(route.from, item, context);
        } else if let Some(outbox) = context.outbox(route.to, Lane::Log) {
            outbox.push(&Item::Via(route, 0, Box::new(Item::Shard(self.shard, item))));
        }
    }

    /// Two replicas at home, two in the first other region, and one elsewhere.
    pub(super) fn five(&self, context: &Context) -> Option<Vec<NodeId>> {
        (*TRIAL == "five").then_some(())?;
        let mut regions = vec![&context.config.homes[usize::from(self.shard.0)]];
        for home in &context.config.homes {
            if !regions.contains(&home) {
                regions.push(home);
            }
        }
        let order = context.placement.order(self.shard).iter().copied();
        let pick = |(name, count)| {
            order.clone().filter(move |it| region(context, *it) == Some(name)).take(count)
        };
        Some(regions.into_iter().zip([2, 2, 1]).flat_map(pick).collect())
    }

    pub(super) fn commit_by_five(&mut self, context: &Context) {
        let Some(five) = self.leadership.as_ref().and_then(|_| self.five(context)) else { return };
        let raft = &mut self.node.raft;
        let chosen = self.membership.voters.iter().filter(|id| five.contains(&id.node()));
        let mut matched: Vec<_> =
            chosen.filter_map(|id| Some(raft.prs().get(id.0)?.matched)).collect();
        matched.sort_unstable_by(|a, b| b.cmp(a));
        if let Some(&index) = matched.get(2) {
            let term = raft.term;
            raft.raft_log.maybe_commit(index, term);
        }
    }
}
