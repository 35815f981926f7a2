//! Reading a block list.

use crate::limits::{BLOCKS, HANDLE_BYTES};
use crate::wire::{AccountId, Block, BlockList, GroupId};

impl BlockList {
    /// Whether it is within the limits.
    pub fn fits(&self) -> bool {
        self.entries.len() <= BLOCKS
            && self.entries.iter().all(|it| it.handle.len() <= HANDLE_BYTES)
    }

    /// Whether this person is blocked.
    pub fn blocks(&self, person: AccountId) -> bool {
        self.block_of(person).is_some()
    }

    /// The entry that blocks this person.
    pub fn block_of(&self, person: AccountId) -> Option<&Block> {
        self.entries.iter().find(|it| it.account == person && it.group.is_none())
    }

    /// Whether a request for this group has been declined, in any [generation](GroupId::generations).
    pub fn has_declined(&self, group: GroupId) -> bool {
        let ids = group.generations();
        self.entries.iter().filter_map(|it| it.group).any(|it| ids.contains(&it))
    }
}
