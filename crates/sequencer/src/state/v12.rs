//! A [`Snapshot`](super::Snapshot) of format 12.

use hawser_protocol::wire::NodeCount;
use serde::Deserialize;

use super::{BlockLists, Debt, PushState, Shard};
use crate::decree::Decrees;

#[derive(Deserialize)]
pub(super) struct Snapshot {
    shard: Shard,
    debts: Vec<Debt>,
    push: PushState,
    blocks: BlockLists,
    node_count: Option<NodeCount>,
    operator_generation: u64,
}

impl From<Snapshot> for super::Snapshot {
    fn from(old: Snapshot) -> Self {
        let Snapshot { shard, debts, push, blocks, node_count, operator_generation } = old;
        let mut decrees = Decrees { operator_generation, ..Decrees::default() };
        node_count.into_iter().for_each(|count| decrees.node_counts.add(count.into()));
        Self { shard, debts, push, blocks, decrees }
    }
}
