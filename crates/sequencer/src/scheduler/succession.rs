//! Being stricter than members are, in a group that release 0.1.0 opened to removals.
//!
//! Members must accept that anyone removes an admin there, and that the last has no
//! [successor](hawser_protocol::succession), as logs hold such commits. The relays take no more.
//!
//! Where release `f1688e7b` deferred a succession, the relays' copy of the policy spares admins and
//! lists none. A program could found a group with that very policy, and only its tree shows that.

use hawser_mls::PublicGroup;
use hawser_protocol::Denial;
use hawser_protocol::wire::{Policy, Reason, Who};

use crate::state::Group;

pub(crate) fn is_deferred(policy: &Policy) -> bool {
    policy.remove() == Who::AnyoneSparingAdmins && policy.admins.is_empty()
}

/// Takes that mark off a leader's copy of a group if the members' own policy has it, since no
/// deferral leaves theirs so. With no admins, the two rules on removals are the same.
pub(crate) fn rule_out_deferral(tip: &mut Group, public: &PublicGroup) {
    if is_deferred(&tip.policy) && Policy::of(public.extensions()).is_ok_and(|it| is_deferred(&it))
    {
        tip.policy.set_remove(Who::Anyone);
    }
}

/// The policy by which a new removal is judged. After a deferral, anybody may be the heir.
pub(super) fn policy_for_removals(group: &Group) -> Policy {
    let mut policy = group.policy.sparing_admins();
    if is_deferred(&policy) {
        policy.set_remove(Who::Admins);
    }
    policy
}

/// Refuses a removal that this policy forbids. After `Forbidden` a device waits for the commit that
/// explains it, and holds its messages. After a deferral none may come, so it must give up.
pub(super) fn forbid_removal(group: &Group) -> Denial {
    match is_deferred(&group.policy) {
        true => {
            Reason::Invalid.because("nobody can be removed until the last admin has a successor")
        }
        false => Reason::Forbidden.because(group.policy.sparing_admins().removal_rule()),
    }
}
