//! Each shard's order of preference among nodes, for elections and for returning leadership.
//!
//! The order depends on the list of nodes, and not on who seems to be up. Leadership only ever
//! moves up it, so two nodes with different views cannot pass a shard back and forth.
//!
//! It also depends on `nodes_per_leader`, which is set on each node. Nodes with different orders
//! would each wait for the other in a cold start, so all use the least value among their live peers.

use std::num::NonZeroU8;

use crate::ids::{NodeId, ShardId};
use crate::node_list::{NodeList, NodeState};

/// With this many nodes to a leader, a region's shards share one order, and so fail over together.
pub(crate) const GATHERED: NonZeroU8 = NonZeroU8::MAX;

pub(crate) struct Placement {
    orders: Vec<Vec<NodeId>>,
    nodes_per_leader: NonZeroU8,
}

impl Placement {
    /// A region's shards take its leading nodes in turn as their first choice, and its other nodes in
    /// turn as their second, so that a failed or slow node's shards go to nodes that lead none. The
    /// rest follow in a scrambled order, home region first.
    pub(crate) fn new(node_list: &NodeList, homes: &[String], nodes_per_leader: NonZeroU8) -> Self {
        let order = |(shard, home): (usize, &String)| {
            let is_model = |other: &String| nodes_per_leader == GATHERED && other == home;
            let shard = homes.iter().position(is_model).unwrap_or(shard);
            let active =
                node_list.nodes.values().filter(|(_, standing)| *standing == NodeState::Active);
            let locals: Vec<_> = active.filter(|(node, _)| node.region == *home).collect();
            let turn = homes[..shard].iter().filter(|other| *other == home).count();
            let (leading, spare) =
                locals.split_at(locals.len().div_ceil(nodes_per_leader.get().into()));
            let first = leading.iter().cycle().nth(turn).map(|(node, _)| node.id);
            // Each leader's shards come together in this order, so that they have different seconds.
            let mut turns = Vec::from_iter(0..homes.iter().filter(|other| *other == home).count());
            turns.sort_by_key(|it| it % leading.len().max(1));
            let second = spare.iter().cycle().zip(turns).find(|(_, it)| *it == turn);
            let second = second.map(|((node, _), _)| node.id);
            let mut nodes: Vec<_> = node_list.nodes.values().collect();
            nodes.sort_by_key(|(node, standing)| {
                let choice = [first, second].map(|it| it != Some(node.id));
                let later = (*standing as u8, choice, node.region != *home);
                (later, scramble(shard, node.id))
            });
            nodes.into_iter().map(|(node, _)| node.id).collect()
        };
        Self { orders: homes.iter().enumerate().map(order).collect(), nodes_per_leader }
    }

    pub(crate) fn nodes_per_leader(&self) -> NonZeroU8 {
        self.nodes_per_leader
    }

    /// Every listed node, the most preferred first.
    pub(crate) fn order(&self, shard: ShardId) -> &[NodeId] {
        &self.orders[usize::from(shard.0)]
    }

    /// The nodes that are preferred to `node`.
    pub(crate) fn ahead_of(&self, shard: ShardId, node: NodeId) -> &[NodeId] {
        let order = self.order(shard);
        &order[..order.iter().position(|other| *other == node).unwrap_or(order.len())]
    }
}

/// Spelled out here because every node, of every version, must get the same answer.
fn scramble(shard: usize, node: NodeId) -> u64 {
    let mix = |x: u64| (x ^ x >> 31).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    mix(mix(mix((shard as u64) << 16 | u64::from(node.0))))
}
