//! The few faults that a node cannot carry on through.

use std::fmt::Display;

use crate::clock::ClockWentBack;

/// Why a node must stop. The others carry on without it.
#[derive(Debug, thiserror::Error)]
pub enum NodeError {
    /// Passing over what other nodes may understand would fork the shard.
    #[error("cannot read shard {shard}, so this node may need upgrading: {detail}")]
    Unreadable {
        /// The shard concerned.
        shard: u16,
        /// What could not be read.
        detail: String,
    },
    /// This node's history differs from the cluster's.
    #[error("{0}: empty this node's data directory, and start it again")]
    Diverged(hawser_archive::Fault),
    /// No timer of this process would fire until the clock had caught up again.
    #[error(transparent)]
    ClockWentBack(#[from] ClockWentBack),
}

impl NodeError {
    pub(super) fn unreadable(shard: u16, detail: impl Display) -> Self {
        Self::Unreadable { shard, detail: detail.to_string() }
    }
}
