//! How many more members a group can take.

use hawser_mls::PublicGroup;
use hawser_protocol::DeviceId;
use hawser_protocol::limits::{
    CREDENTIAL_BYTES, GROUP_MEMBERS, HANDLE_BYTES, LEAF_OVERHEAD_BYTES, ROLL_ENTRIES_PER_LEAF,
    SPARE_ROLL_ENTRIES, TREE_BYTES,
};
use hawser_protocol::roll::Roll;

use crate::state::State;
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
pub(crate) struct Room<'a> {
    roll: Roll<'a>,
    /// How many have been chosen.
    taken: usize,
    committer: DeviceId,
    state: &'a State,
}

impl<'a> Room<'a> {
    pub(crate) fn new(group: &'a PublicGroup, committer: DeviceId, state: &'a State) -> Self {
        Self { roll: Roll::of(group), taken: 0, committer, state }
    }

    /// Reserves room for all of these and returns true, or for none.
    ///
    /// A newcomer takes the committer for its adder. So an addition is left to its author if the
    /// newcomer has blocked either of them. A device that the roll makes due is its own author,
    /// and only such a one may take a seat that is kept for a vacant place.
    pub(crate) fn reserve(&mut self, adds: &[ForeignAdd]) -> bool {
        let would_mislead = |add: &ForeignAdd| {
            let has_blocked = |device| self.state.has_blocked(add.certificate.account(), device);
            add.author != add.device && (has_blocked(add.author) || has_blocked(self.committer))
        };
        let taken = self.taken + adds.len();
        let fits = match adds.iter().all(|it| it.author == it.device) {
            true => taken <= self.roll.room().unwrap_or(0),
            false => self.roll.has_spare_seats(taken),
        };
        let is_reserved = fits && !adds.iter().any(would_mislead);
        self.taken = if is_reserved { taken } else { self.taken };
        is_reserved
    }
}
