//! Being stricter than members are, in a group that release 0.1.0 opened to removals.
//!
//! There members must accept that anyone removes an admin, and that the last one's
//! [succession](hawser_protocol::succession) is deferred, after which anyone may do anything. The
//! relays' copy of the policy is not deferred. It lists the heir as an admin at once, and keeps the
//! rule on posts. No commit changes, so devices of every release read the same log.

use hawser_mls::PublicGroup;
use hawser_protocol::rules::Change;
use hawser_protocol::succession::{self, Succession};
use hawser_protocol::wire::{Policy, Reason, Who};
use hawser_protocol::{AccountId, Denial, DeviceId};

use super::commit_check::CommitCheck;
use crate::state::Group;

/// The relays' copy of the policy after a commit that leads to `next`, if that changes it.
pub(crate) fn logged_policy(tip: &Group, change: &Change, next: &PublicGroup) -> Option<Policy> {
    let is_struck = |it: &AccountId| change.roll.struck.binary_search(it).is_ok();
    // An admin who goes with no change of policy is an heir, whom only this copy lists.
    let is_deferred = match change.policy {
        Some(_) => change.succession == Some(Succession::Deferred),
        None => tip.policy.admins.iter().any(is_struck),
    };
    if !is_deferred {
        return change.policy.clone();
    }
    let mut policy = tip.policy.clone();
    policy.admins.retain(|it| !is_struck(it));
    if !policy.has_admin_in(next) {
        policy.admins.extend(succession::heir(next, &change.roll.successors));
    }
    Some(policy)
}

/// The policy by which a new removal is judged. Release `f1688e7b` logged a deferral without its
/// heir, who may then be anybody.
pub(super) fn policy_for_removals(group: &Group) -> Policy {
    let mut policy = group.policy.sparing_admins();
    if policy.remove() == Who::AnyoneSparingAdmins && policy.admins.is_empty() {
        policy.set_remove(Who::Admins);
    }
    policy
}

/// Whether the relays may be going by a policy that members do not have.
fn is_stricter(group: &Group) -> bool {
    policy_for_removals(group) != group.policy
}

/// Refuses a request that the relays' copy of the policy forbids. After `Forbidden` a device waits for
/// the commit that explains it, and holds what is queued behind. None may come here, so it must give up.
pub(crate) fn forbid(group: &Group, why: &str) -> Denial {
    if is_stricter(group) { Reason::Invalid } else { Reason::Forbidden }.because(why)
}

impl CommitCheck<'_> {
    /// Holds a valid commit, which leads to `next`, to the relays' copy of the policy.
    pub(crate) fn check_succession(
        &self,
        change: &Change,
        next: &PublicGroup,
    ) -> Result<(), Denial> {
        match (change.succession, &change.policy) {
            (Some(Succession::Omitted), _) if self.tip.policy.remove() == Who::Anyone => {
                return Err(Reason::Invalid.because("the last admin needs a successor"));
            }
            (Some(Succession::Late), Some(policy)) => self.check_late(change, policy, next)?,
            _ => {}
        }
        // Under any other rule, members check this themselves.
        if is_stricter(self.tip) { self.check_admins_stay(change) } else { Ok(()) }
    }

    /// Members would take the person of longest standing in place of a named heir, and any rule on posts.
    fn check_late(&self, change: &Change, next: &Policy, tree: &PublicGroup) -> Result<(), Denial> {
        let (policy, forbidden) = (&self.tip.policy, |why| Err(Reason::Forbidden.because(why)));
        // Release `f1688e7b` marked a deferral only by this rule.
        if policy.remove() == Who::AnyoneSparingAdmins {
            return Ok(());
        }
        if !policy.has_admin_in(tree) {
            return forbidden("this group awaits no successor");
        }
        // If members cannot be shown her claim, the heir may give way.
        let is_by_heir = self.state.person(change.committer).is_some_and(|it| policy.is_admin(it));
        if !is_by_heir && !next.admins.iter().all(|it| policy.is_admin(*it)) {
            return forbidden("somebody else succeeds the last admin, and only they can give way");
        }
        match policy.post() {
            post if post == next.post() => Ok(()),
            Who::Admins => forbidden("only admins could post in this group, so ask for that too"),
            _ => forbidden("anyone could post in this group, and only its admin can change that"),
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
            return Err(Reason::Forbidden.because(policy.removal_rule()));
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
