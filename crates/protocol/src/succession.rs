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

/// Who succeeds late: the first of those whom a closure has `named` who has a place, or else the
/// person of longest standing. It takes O(n).
pub fn heir(group: &PublicGroup, named: &[AccountId]) -> Option<AccountId> {
    // The last older leaf may have been the named successor's own, which a recovery has just ended.
    let roll = Roll::of(group);
    let seated = roll.successor(named, &[]);
    let awaited = named.iter().copied().find(|it| roll.contains(*it));
    seated.filter(|it| named.contains(it)).or(awaited).or(seated)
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

    /// Whether it is as a deferral leaves it. A group can also be founded so.
    pub fn may_await_successor_in(&self, group: &PublicGroup) -> bool {
        self.remove() == Who::Anyone && !self.has_admin_in(group)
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
        if !self.may_await_successor_in(group) || !is_accepted_in(group, &[]) {
            return None;
        }
        let named = Vec::from_iter(closure.into_iter().flat_map(Revocation::successors));
        let mut next = Self { remove: Who::AnyoneSparingAdmins.into(), ..self.clone() };
        next.set_post(post);
        next.admins.push(heir(group, &named)?);
        Some(next)
    }
}
