//! Carrying a cold start round a cut link.
//!
//! Only a node with the best log can be the candidate, and it must hear every other. So a replica
//! that waits for a cold start also sends its reports and requests for an unreachable member through
//! a third. To their receiver those are only messages that came late.

use super::Replica;
use crate::codec::Writer;
use crate::context::Context;
use crate::ids::NodeId;
use crate::lane::Lane;
use crate::wire::{Item, Route, ShardItem};

/// How many election timeouts the direct links are given to come up.
const PATIENCE: u32 = 4;

impl Replica {
    /// Sends an item by a detour, if it needs one. The members that are waiting too take turns.
    pub(super) fn send_by_detour(&self, to: NodeId, item: &Item, context: &mut Context) {
        let timing = context.config.timing;
        if !is_unreachable_member(to, context)
            || self.election.leaderless_for(context) < PATIENCE * timing.election_timeout
            || !self.is_beyond_election(context)
        {
            return;
        }
        let waiting = self.election.reports(context).map(|it| it.id.node());
        let is_able = |node: &NodeId| context.is_live(*node) && context.node_list.is_member(*node);
        let carriers = Vec::from_iter(waiting.filter(is_able));
        let beat = (context.awake.as_micros() / timing.heartbeat.as_micros()) as usize;
        let Some(turn) = beat.checked_rem(carriers.len()) else { return };
        let (route, mut bytes) = (Route { from: context.config.id, to }, Writer::default());
        item.encode(&mut bytes);
        if let Some(outbox) = context.outbox(carriers[turn], Lane::Log) {
            outbox.push(&Item::Detour(route, bytes.finish()));
        }
    }

    /// Takes an item that has come by a detour. No other kind does, so Raft goes by direct links alone.
    pub(crate) fn handle_detour(&mut self, from: NodeId, item: ShardItem, context: &mut Context) {
        if matches!(item, ShardItem::Report(_) | ShardItem::RecoveryVoteRequest { .. })
            && is_unreachable_member(from, context)
            && self.leader.is_none()
            && self.is_beyond_election(context)
        {
            self.handle(from, item, context);
        }
    }
}

fn is_unreachable_member(node: NodeId, context: &Context) -> bool {
    context.node_list.version > 0 && context.node_list.is_member(node) && !context.is_live(node)
}
