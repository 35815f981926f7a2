//! What a device says of files on their way.

use hawser_protocol::{BadPart, Denial, GroupId};
use serde::{Deserialize, Serialize};

use super::{FetchId, MessageId};

/// How far a file has come.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Transfer {
    /// Whose file it is.
    pub group: GroupId,
    /// Which way it is going.
    pub task: Task,
    /// Sealed bytes that have arrived. This can fall, if a relay dies before it has stored them.
    pub done: u64,
    /// Sealed bytes in all.
    pub total: u64,
}

/// What a [`Transfer`] is for.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Task {
    /// Sending this message.
    Sending(MessageId),
    /// This fetch.
    Fetching(FetchId),
    /// Getting the group's tree, or a large commit. Its later messages wait for that.
    Keys,
}

impl Transfer {
    /// Whether it has moved by a hundredth, which is worth an event.
    pub(crate) fn is_news_after(&self, before: &Self) -> bool {
        100 * self.done / self.total != 100 * before.done / before.total
    }
}

/// Why a file could not be had. Being offline is no reason: a fetch waits.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum FetchError {
    /// It has expired, or this device may not have it.
    #[error(transparent)]
    Refused(Denial),
    /// Its bytes are not the ones that its message names, on three tries; or its key is wrong.
    #[error(transparent)]
    Bad(#[from] BadPart),
    /// Its owner said to stop.
    #[error("it was cancelled")]
    Cancelled,
}
