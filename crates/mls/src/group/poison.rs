//! Commits that no observer can fault and members cannot use, for tests that play the attacker.

use crate::suite::Digest;
use crate::wire::UpdatePath;

/// What to spoil in a commit, before it is signed and tagged.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Poison {
    /// The confirmation tag, in the commit and in its group info alike.
    ConfirmationTag,
    /// The path secret for the half of the tree that the author is not in.
    FarPathSecret,
}

impl Poison {
    pub(super) fn spoil_path(self, mut path: UpdatePath) -> UpdatePath {
        let top = path.nodes.last_mut().filter(|_| self == Self::FarPathSecret);
        for sealed in top.into_iter().flat_map(|node| &mut node.encrypted_path_secret) {
            sealed.ciphertext[0] ^= 1;
        }
        path
    }

    pub(super) fn spoil_tag(self, mut tag: Digest) -> Digest {
        tag[0] ^= u8::from(self == Self::ConfirmationTag);
        tag
    }
}
