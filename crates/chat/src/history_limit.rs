//! The user's limit on the history that a device stores. Keys and unsent messages do not count.
//!
//! Every driver keeps it by one rule. What is never deleted does not count. Copies of files that can
//! be fetched again go first, so they cost no message. Then each group loses entries from its start, the
//! [oldest](Age) of all groups first, one at a time until the rest fits. A file's last copy goes with
//! its message. A group's earlier history counts as a group of its own, as it may fill a hole in the rest.

use crate::timeline::{Kind, Position};

/// How much a device's messages and its copies of files take, and may take.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Storage {
    /// About how much they take.
    pub used_bytes: u64,
    /// Beyond this, copies of files that the relays still keep are deleted, and then the oldest
    /// messages of any group, read or not.
    pub limit_bytes: Option<u64>,
}

impl Storage {
    /// The lowest limit.
    pub const LEAST_LIMIT_BYTES: u64 = 1_000_000;

    /// Whether a copy of a file of this size is kept. One file must not push out most of the history.
    pub fn may_keep_file(self, bytes: u64) -> bool {
        self.limit_bytes.is_none_or(|limit| bytes <= limit / 4)
    }

    /// Whether what the limit has taken would only go again if it came back.
    pub(crate) fn is_full(self) -> bool {
        self.limit_bytes.is_some_and(|limit| self.used_bytes >= limit - limit / 16)
    }

    /// How far it is over the limit.
    pub fn excess_bytes(self) -> u64 {
        self.used_bytes.saturating_sub(self.limit_bytes.unwrap_or(u64::MAX))
    }
}

/// The order in which groups lose their next entries: by time, and then by arrival.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Age(u64, Position);

impl Age {
    /// It takes the position and time of each entry that a group can lose, in order, and whether that
    /// is a logged message. A notice may be dated when it was fetched, and must not shield the backlog
    /// behind it, so it counts as no newer than the next such message.
    #[doc(hidden)]
    pub fn of(entries: impl IntoIterator<Item = (Position, u64, bool)>) -> Option<Self> {
        let mut age = None;
        for (position, time_ms, is_logged) in entries {
            let Self(earliest_ms, _) = age.get_or_insert(Self(time_ms, position));
            *earliest_ms = time_ms.min(*earliest_ms);
            if is_logged {
                break;
            }
        }
        age
    }
}

/// What stands for all that a group has lost to the limit.
pub fn trimmed_gap() -> Kind {
    Kind::Gap {
        from: 0,
        reason: "earlier ones were deleted to keep within this device's storage limit".into(),
    }
}

/// Whether an entry is spared, as the only word that the user may get of a failure or a lie.
pub fn is_kept(kind: &Kind) -> bool {
    matches!(
        kind,
        Kind::Failed { .. } | Kind::Partial { .. } | Kind::Unknown { .. } | Kind::Alarm { .. }
    )
}
