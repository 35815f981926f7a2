//! The last admin's successor, in a group that has release 0.1.0's rule that anyone may remove her.
//!
//! There, earlier releases accept only a commit that names none, and no policy after that. So while any
//! member may run one, the group goes without an admin. The successor is named once none does.

use hawser_mls::{Member, PublicGroup};

use crate::roll::Roll;
use crate::wire::{AccountId, DeviceId, Policy, Revocation, Who};

/// A leaf lists this extension type in its capabilities if its device accepts such a successor.
/// It is that of a package's init key, so every package of this release lists it, and no earlier one.
pub const CAPABILITY: u16 = 0xF0A7;

/// How a commit departs from naming the successor as the last admin goes.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Succession {
    /// It names none, though every member would accept one. Relays take no such commit.
    Omitted,
    /// It names none, as some member would refuse that.
    Deferred,
    /// It gives an admin to a group that has none. Relays take that only after a deferral, as
    /// a group can also be founded without admins.
    Late,
}

/// Whether this member's leaf lists the [`CAPABILITY`].
pub fn is_accepted_by(member: &Member) -> bool {
    member.node().fields().capabilities.extensions.includes([CAPABILITY])
}

/// Whether every member's does, besides these, which must be sorted.
pub fn is_accepted_in(group: &PublicGroup, besides: &[DeviceId]) -> bool {
    group.members().all(|it| is_accepted_by(it) || besides.binary_search(&it.id().into()).is_ok())
}

impl Policy {
    /// The [`CAPABILITY`], if a succession could come to wait for this person's leaves to list it.
    pub fn capability_for(&self, person: AccountId) -> Option<u16> {
        (self.remove() == Who::Anyone && !self.is_admin(person)).then_some(CAPABILITY)
    }

    /// Whether any of its admins has a place in this group.
    pub fn has_admin_in(&self, group: &PublicGroup) -> bool {
        self.admins.iter().any(|admin| Roll::of(group).contains(*admin))
    }

    /// The policy of a [late](Succession::Late) succession, if the group can have one now. The last
    /// admin's `closure` may name the successor. Its signature is not checked. The deferral let
    /// anyone post, and `post` is the rule from before.
    pub fn with_late_successor(
        &self,
        group: &PublicGroup,
        closure: Option<&Revocation>,
        post: Who,
    ) -> Option<Self> {
        if self.remove() != Who::Anyone || self.has_admin_in(group) || !is_accepted_in(group, &[]) {
            return None;
        }
        let named = Vec::from_iter(closure.into_iter().flat_map(Revocation::successors));
        let mut next = Self { remove: Who::AnyoneSparingAdmins.into(), ..self.clone() };
        next.set_post(post);
        next.admins.push(Roll::of(group).successor(&named, &[])?);
        Some(next)
    }
}
