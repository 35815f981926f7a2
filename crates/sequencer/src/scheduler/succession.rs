//! Being stricter than members are, in a group that release 0.1.0 opened to removals.
//!
//! Members must accept that anyone removes an admin there, and that the last has no
//! [successor](hawser_protocol::succession), as logs hold such commits. The relays take no more.
//!
//! Where release `f1688e7b` deferred a succession, the relays' copy of the policy spares admins and
//! lists none. That is all that tells the group from one that was meant to have none.

use hawser_protocol::rules::Change;
use hawser_protocol::succession::Succession;
use hawser_protocol::wire::{Policy, Reason, Who};
use hawser_protocol::{AccountId, Denial, DeviceId};

use super::commit_check::CommitCheck;
use crate::state::Group;

fn is_deferred(policy: &Policy) -> bool {
    policy.remove() == Who::AnyoneSparingAdmins && policy.admins.is_empty()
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

impl CommitCheck<'_> {
    pub(super) fn check_succession(&self, change: &Change) -> Result<(), Denial> {
        let policy = &self.tip.policy;
        match (policy.remove(), change.succession) {
            (Who::Anyone, Some(Succession::Omitted)) => {
                Err(Reason::Invalid.because("the last admin needs a successor"))
            }
            (Who::Anyone, Some(Succession::Late)) => {
                Err(Reason::Forbidden.because("this group awaits no successor"))
            }
            (rule, _) if rule == Who::Anyone || is_deferred(policy) => {
                self.check_admins_stay(change)
            }
            // Under any other rule, members check that themselves.
            _ => Ok(()),
        }
    }

    /// A removal that was accepted under the old rule still stands.
    fn check_admins_stay(&self, change: &Change) -> Result<(), Denial> {
        let policy = policy_for_removals(self.tip);
        // An account that the directory has yet to show is no admin.
        let person = |it: DeviceId| self.state.person(it).unwrap_or_default();
        let is_unasked = |it: &&DeviceId| !self.removals.is_going(**it, self.tip);
        let mut unasked = change.removed.iter().filter(is_unasked);
        if unasked.any(|it| !policy.may_remove(person(change.committer), person(*it))) {
            return Err(forbid_removal(self.tip));
        }
        let is_ousted = |it: &AccountId| {
            change.roll.decisive.iter().any(|(asker, signature)| {
                let mut accepted = self.removals.accepted(self.tip);
                !policy.may_remove(person(*asker), *it)
                    && accepted.all(|it| it.signature != *signature)
            })
        };
        // Not final: that Removal may name somebody else, and will then be accepted.
        if change.roll.struck.iter().any(is_ousted) {
            return Err(Reason::Halted.because("ask for that removal first"));
        }
        Ok(())
    }
}
