//! The application's part in deciding who is in a group (§5.3).

use super::PublicGroup;
use crate::app_data::AppData;
use crate::member::{Member, MemberId};
use crate::suite::{Deferred, SignaturePublicKey, hash};
use crate::wire::UnixTime;

/// The parts of a commit that its author knows before signing it.
#[derive(Debug)]
pub struct CommitSummary<'a> {
    /// Its author as it was before, unless it is an external commit.
    pub author: Option<&'a Member>,
    /// The members that it removes, and does not bring back.
    pub removed: Vec<MemberId>,
    /// What the author binds to it.
    pub authenticated_data: &'a [u8],
}

/// The application's judgement of credentials. Everyone who validates a commit must reach the
/// same verdict, so it may depend only on its arguments and on what the group has agreed.
pub trait CredentialCheck {
    /// Names the client that `credential` binds to `key`, or refuses it with `None`.
    ///
    /// `now` is given when the credential is entering the group, and is `None` for one that is
    /// already in a tree, which may have expired since. A member that keeps its credential and
    /// key through an Update or a commit is not judged again.
    fn identify(
        &self,
        credential: &[u8],
        key: &SignaturePublicKey,
        now: Option<UnixTime>,
    ) -> Option<MemberId>;

    /// The same, for each leaf of a whole tree. The credential's own signatures may be left to
    /// `deferred`, which takes half the time, and the tree is refused unless they all hold.
    fn identify_in_tree(
        &self,
        credential: &[u8],
        key: &SignaturePublicKey,
        now: Option<UnixTime>,
        _deferred: &mut Deferred,
    ) -> Option<MemberId> {
        self.identify(credential, key, now)
    }

    /// Whether `new` may replace `old` in an Update, a commit's path or a resync. Both are already
    /// known to have the same [`MemberId`].
    fn may_succeed(&self, _old: &[u8], _new: &[u8]) -> bool {
        true
    }

    /// The longest lifetime that a key package may have, in seconds (§7.2). Joiners hold the
    /// leaves already in a tree to it as well, so it must never be lowered.
    fn max_lifetime_seconds(&self) -> u64 {
        u64::MAX
    }

    /// The most bytes that a leaf may have besides its credential. It must never be lowered either.
    fn max_leaf_overhead(&self) -> usize {
        usize::MAX
    }

    /// Whether the group records [when each member joined](Member::since). That extends the RFC's
    /// tree and group info, so every client in the group must do it, or none.
    fn records_seniority(&self) -> bool {
        false
    }

    /// The group's [`AppData`] after a commit. Any entry there extends the tree and group info too.
    fn next_app_data(&self, group: &PublicGroup, _commit: &CommitSummary<'_>) -> AppData {
        group.app_data().clone()
    }
}

/// Believes every credential, and names a client by its hash. It authenticates nobody.
#[derive(Clone, Copy, Debug)]
pub struct AnyCredential;

impl CredentialCheck for AnyCredential {
    fn identify(
        &self,
        credential: &[u8],
        _: &SignaturePublicKey,
        _: Option<UnixTime>,
    ) -> Option<MemberId> {
        hash(&[credential]).first_chunk().copied().map(MemberId)
    }
}
