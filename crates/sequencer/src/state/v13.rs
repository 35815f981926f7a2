//! A [`Snapshot`](super::Snapshot) of format 13.

use serde::Deserialize;

use super::{BlockLists, Debt, PushState, Shard};
use crate::decree::Decrees;
use crate::node_counts::NodeCounts;

#[derive(Deserialize)]
pub(super) struct Snapshot {
    shard: Shard,
    debts: Vec<Debt>,
    push: PushState,
    blocks: BlockLists,
    node_counts: NodeCounts,
    operator_generation: u64,
}

impl From<Snapshot> for super::Snapshot {
    fn from(old: Snapshot) -> Self {
        let Snapshot { shard, debts, push, blocks, node_counts, operator_generation } = old;
        let decrees = Decrees { node_counts, operator_generation, ..Decrees::default() };
        Self { shard, debts, push, blocks, decrees }
    }
}

#[cfg(test)]
mod tests {
    use super::super::Snapshot;
    use super::Decrees;
    use crate::format::V13;

    #[test]
    fn a_snapshot_of_format_13_keeps_its_decrees() {
        let (shard, debts, push, blocks) = Default::default();
        let decrees = Decrees { operator_generation: 7, ..Decrees::default() };
        let snapshot = Snapshot { shard, debts, push, blocks, decrees };
        // Format 14 only adds a last field, which takes one byte here.
        let bytes = snapshot.encode();
        let old = [&[V13], &bytes[1..bytes.len() - 1]].concat();
        assert_eq!(Snapshot::decode(&old).unwrap().decrees, snapshot.decrees);
    }
}
