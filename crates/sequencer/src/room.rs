//! How many more members a group can take.

use hawser_mls::PublicGroup;
use hawser_protocol::limits::{
    CREDENTIAL_BYTES, GROUP_MEMBERS, HANDLE_BYTES, LEAF_OVERHEAD_BYTES, ROLL_ENTRIES_PER_LEAF,
    SPARE_ROLL_ENTRIES, TREE_BYTES,
};
use hawser_protocol::roll::Roll;

use crate::turn_terms::ForeignAdd;

/// A member's share of a tree's parents: one node, and a place in the unmerged leaves of each level.
/// The epoch in which it joined is counted here too.
const PARENT_BYTES: usize = 160 + 8;

const LEAF_BYTES: usize = CREDENTIAL_BYTES + LEAF_OVERHEAD_BYTES + PARENT_BYTES;
/// One of the roll's entries, with its key and its length.
const ROLL_ENTRY_BYTES: usize = 66 + HANDLE_BYTES;

// Any tree fits a frame and a log entry, whatever its members do to their leaves. So only the
// numbers of members and of the roll's entries need to be counted.
const _: () = assert!(ROLL_ENTRIES_PER_LEAF * ROLL_ENTRY_BYTES <= LEAF_BYTES);
const _: () =
    assert!(GROUP_MEMBERS * LEAF_BYTES + SPARE_ROLL_ENTRIES * ROLL_ENTRY_BYTES <= TREE_BYTES);

/// What is left of a group's limit while additions are chosen for one commit.
pub(crate) struct Room(usize);

impl Room {
    pub(crate) fn new(group: &PublicGroup) -> Self {
        Self(Roll::of(group).room().unwrap_or(0))
    }

    /// Reserves room for all of these and returns true, or for none.
    pub(crate) fn reserve(&mut self, adds: &[ForeignAdd]) -> bool {
        self.0.checked_sub(adds.len()).map(|left| self.0 = left).is_some()
    }
}
