//! The user's limit on the history that a device stores. Keys and unsent messages do not count.

use crate::timeline::Kind;

/// How much a device's messages and its copies of files take, and may take.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Storage {
    /// About how much they take.
    pub used_bytes: u64,
    /// Beyond this the oldest are deleted, in any group and whether or not they have been read.
    pub limit_bytes: Option<u64>,
}

impl Storage {
    /// The lowest limit.
    pub const LEAST_LIMIT_BYTES: u64 = 1_000_000;

    /// Whether a copy of a file of this size is kept. One file must not push out most of the history.
    pub fn may_keep_file(self, bytes: u64) -> bool {
        self.limit_bytes.is_none_or(|limit| bytes <= limit / 4)
    }

    /// How far it is over the limit.
    pub fn excess_bytes(self) -> u64 {
        self.used_bytes.saturating_sub(self.limit_bytes.unwrap_or(u64::MAX))
    }
}

/// What stands for all that a group has lost to the limit.
pub(crate) fn trimmed_gap() -> Kind {
    Kind::Gap {
        from: 0,
        reason: "earlier ones were deleted to keep within this device's storage limit".into(),
    }
}

/// Whether an entry is spared, as the only word that the user may get of a failure or a lie.
pub(crate) fn is_kept(kind: &Kind) -> bool {
    matches!(
        kind,
        Kind::Failed { .. } | Kind::Partial { .. } | Kind::Unknown { .. } | Kind::Alarm { .. }
    )
}
