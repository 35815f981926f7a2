//! A [`Snapshot`](super::Snapshot) of format 14.

use serde::Deserialize;

use super::{BlockLists, Debt, Decrees, PushState, Shard};
use crate::node_counts::NodeCounts;

/// Postcard writes a struct as its fields, so the decrees' are listed here directly.
#[derive(Deserialize)]
pub(super) struct Snapshot {
    shard: Shard,
    debts: Vec<Debt>,
    push: PushState,
    blocks: BlockLists,
    node_counts: NodeCounts,
    operator_generation: u64,
    invitations_voided_ms: u64,
}

impl From<Snapshot> for super::Snapshot {
    fn from(old: Snapshot) -> Self {
        let decrees = Decrees {
            node_counts: old.node_counts,
            operator_generation: old.operator_generation,
            invitations_voided_ms: old.invitations_voided_ms,
            ..Decrees::default()
        };
        Self {
            shard: old.shard,
            debts: old.debts,
            push: old.push,
            blocks: old.blocks,
            decrees,
            restoration: <_>::default(),
        }
    }
}
