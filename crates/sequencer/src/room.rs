//! How many more members a group can take.

use hawser_mls::PublicGroup;
use hawser_protocol::limits::{GROUP_MEMBERS, KEY_PACKAGE_BYTES, LEAF_OVERHEAD_BYTES, TREE_BYTES};

use crate::grant::ForeignAdd;

/// A member's share of a tree's parents: one node, and a place in the unmerged leaves of each level.
const PARENT_BYTES: usize = 160;

/// Whether a tree will fit a frame and a log entry, whatever its members do to their leaves.
pub(crate) fn fits(group: &PublicGroup) -> bool {
    group.member_count() * (KEY_PACKAGE_BYTES + PARENT_BYTES) <= TREE_BYTES
        || reserved_bytes(group) <= TREE_BYTES
}

/// What is left of a group's limits while additions are chosen for one commit.
pub(crate) struct Room<'a> {
    group: &'a PublicGroup,
    members: usize,
    /// Computed on first use, as that visits every leaf and most commits add nobody.
    bytes: Option<usize>,
}

impl<'a> Room<'a> {
    pub(crate) fn new(group: &'a PublicGroup) -> Self {
        Self { group, members: group.member_count(), bytes: None }
    }

    /// Reserves room for all of these and returns true, or for none.
    pub(crate) fn reserve(&mut self, adds: &[ForeignAdd]) -> bool {
        if adds.is_empty() {
            return true;
        }
        let bytes = self.bytes.get_or_insert_with(|| reserved_bytes(self.group));
        let more: usize = adds.iter().map(|add| member_bytes(&add.certificate)).sum();
        let fits = *bytes + more <= TREE_BYTES && self.members + adds.len() <= GROUP_MEMBERS;
        if fits {
            *bytes += more;
            self.members += adds.len();
        }
        fits
    }
}

fn reserved_bytes(group: &PublicGroup) -> usize {
    group.members().map(|member| member_bytes(member.credential())).sum()
}

/// The most that a member with this certificate can take up in a tree.
fn member_bytes(certificate: &[u8]) -> usize {
    certificate.len() + LEAF_OVERHEAD_BYTES + PARENT_BYTES
}
