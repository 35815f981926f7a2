//! How many more members a group can take.

use hawser_mls::PublicGroup;
use hawser_protocol::limits::{CREDENTIAL_BYTES, GROUP_MEMBERS, LEAF_OVERHEAD_BYTES, TREE_BYTES};

use crate::turn_terms::ForeignAdd;

/// A member's share of a tree's parents: one node, and a place in the unmerged leaves of each level.
/// The epoch in which it joined is counted here too.
const PARENT_BYTES: usize = 160 + 8;

// Any tree fits a frame and a log entry, whatever its members do to their leaves. So only the
// number of members needs to be counted.
const _: () =
    assert!(GROUP_MEMBERS * (CREDENTIAL_BYTES + LEAF_OVERHEAD_BYTES + PARENT_BYTES) <= TREE_BYTES);

/// What is left of a group's limit while additions are chosen for one commit.
pub(crate) struct Room(usize);

impl Room {
    pub(crate) fn new(group: &PublicGroup) -> Self {
        Self(GROUP_MEMBERS.saturating_sub(group.member_count()))
    }

    /// Reserves room for all of these and returns true, or for none.
    pub(crate) fn reserve(&mut self, adds: &[ForeignAdd]) -> bool {
        self.0.checked_sub(adds.len()).map(|left| self.0 = left).is_some()
    }
}
