//! Reading a block list.

use crate::limits::{BLOCKS, HANDLE_BYTES};
use crate::wire::{AccountId, BlockList, GroupId};

impl BlockList {
    /// Whether it is within the limits.
    pub fn fits(&self) -> bool {
        self.entries.len() <= BLOCKS
            && self.entries.iter().all(|it| it.handle.len() <= HANDLE_BYTES)
    }

    /// Whether this person is blocked.
    pub fn blocks(&self, person: AccountId) -> bool {
        self.entries.iter().any(|it| it.account == person && it.group.is_none())
    }

    /// Whether a request for this group has been declined.
    pub fn has_declined(&self, group: GroupId) -> bool {
        self.entries.iter().any(|it| it.group == Some(group))
    }
}
