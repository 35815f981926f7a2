//! Whether a cluster has its directory yet.

use hawser_protocol::Denial;
use hawser_protocol::wire::Reason;
use serde::{Deserialize, Serialize};

/// Until a cluster is open it greets no device, takes no request, and gives no backup. Its directory
/// may lack a revocation or a block, and one account in it would keep a restore from beginning.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    /// It is empty, and the operator has said that it is founded for a restore.
    AwaitingRestore,
    /// Some shard has begun a restore, and some shard has yet to finish it.
    Restoring,
    /// It has all of a backup, or needs none.
    #[default]
    Open,
}

impl Phase {
    /// The "not now" for anything that needs the whole directory.
    pub fn check_open(self) -> Result<(), Denial> {
        match self {
            Self::AwaitingRestore => Err("the relays are waiting for a restore"),
            Self::Restoring => Err("a backup is being restored"),
            Self::Open => Ok(()),
        }
        .map_err(|why| Reason::Unavailable.because(why))
    }

    /// The same for an operator, with what to do about it.
    pub fn advice(self) -> Option<String> {
        let remedy = match self {
            Self::AwaitingRestore => {
                "Run `hawser admin restore FILE`. To go without a backup, stop every relay, empty \
                 each `data_dir` again, and start them with only `may-found`"
            }
            _ => "If `hawser admin restore` was interrupted, repeat it",
        };
        self.check_open().err().map(|why| format!("{why}. {remedy}"))
    }
}
