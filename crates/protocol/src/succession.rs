//! The last admin's successor, in a group that has release 0.1.0's rule that anyone may remove her.
//!
//! The commit that ends her place names the successor. Earlier releases could defer that, and left the
//! group without an admin. Logs hold such commits, and any member may end that state.

use hawser_mls::PublicGroup;

use crate::roll::Roll;
use crate::wire::{Policy, Revocation, Who};

/// How a commit departs from naming the successor as the last admin goes.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Succession {
    /// It names none. Relays no longer take such a commit.
    Omitted,
    /// It gives an admin to a group that has none. Relays take that only after a deferral, as
    /// a group can also be founded without admins.
    Late,
}

impl Policy {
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
        if !self.may_await_successor_in(group) {
            return None;
        }
        let named = Vec::from_iter(closure.into_iter().flat_map(Revocation::successors));
        let mut next = Self { remove: Who::AnyoneSparingAdmins.into(), ..self.clone() };
        next.set_post(post);
        // The named successor comes first even while she has no device.
        let (roll, is_named) = (Roll::of(group), |it: &_| named.contains(it));
        let seated = roll.successor(&named, &[]);
        let awaited = named.iter().copied().find(|it| roll.contains(*it));
        next.admins.push(seated.filter(is_named).or(awaited).or(seated)?);
        Some(next)
    }
}
