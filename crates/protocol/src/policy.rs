//! Who may do what in a group.

use std::collections::BTreeSet;

use hawser_mls::{Extensions, PublicGroup};

use crate::limits::ADMINS;
use crate::refusal::Denial;
use crate::roll::Roll;
use crate::wire::{AccountId, Certificate, DeviceId, Message, Policy, Reason, Who};

/// The type of the group context extension that holds a [`Policy`].
pub const POLICY_EXTENSION: u16 = 0xF0A1;

impl Policy {
    /// A policy with no admins, under which any member may do anything, and so remove any other.
    /// The [default](Self::default) leaves removals to admins.
    pub fn open() -> Self {
        Self { remove: Who::Anyone.into(), ..Self::default() }
    }

    /// Whether it leaves something to admins, and names none.
    pub fn lacks_admin(&self) -> bool {
        self.admins.is_empty() && [self.add(), self.remove(), self.post()].contains(&Who::Admins)
    }

    /// The policy among a group context's extensions.
    pub fn of(extensions: &Extensions) -> Result<Self, Denial> {
        let policy = extensions.get(POLICY_EXTENSION).and_then(|bytes| Self::decode(bytes).ok());
        let known = |policy: &Self| {
            [policy.add, policy.remove, policy.post].into_iter().all(Who::is_valid)
                && ![policy.add(), policy.post()].contains(&Who::AnyoneSparingAdmins)
                && policy.admins.len() <= ADMINS
        };
        policy.filter(known).ok_or_else(|| Reason::Invalid.because("the group needs a policy"))
    }

    /// The extensions of a group with this policy, and [no name](crate::wire::LabelDigests::to_extensions).
    pub fn to_extensions(&self) -> Extensions {
        Extensions::default().with(POLICY_EXTENSION, self.encode_to_vec())
    }

    /// Whether this person is an admin.
    pub fn is_admin(&self, person: AccountId) -> bool {
        self.admins.contains(&person)
    }

    /// The policy by which new requests are judged. Release 0.1.0 wrote [`Who::Anyone`] where admins are
    /// meant to be spared. Commits are still judged by that, as logs hold some that relied on it.
    pub fn sparing_admins(&self) -> Self {
        let mut policy = self.clone();
        if self.remove() == Who::Anyone && !self.admins.is_empty() {
            policy.set_remove(Who::AnyoneSparingAdmins);
        }
        policy
    }

    /// Whether this person may send messages.
    pub fn may_post(&self, person: AccountId) -> bool {
        self.allows(self.post(), person)
    }

    /// Whether `person` may add a device of `owner`. Anyone may add their own.
    pub fn may_add(&self, person: AccountId, owner: AccountId) -> bool {
        person == owner || self.may_add_others(person)
    }

    /// Whether this person may add anybody's device.
    pub fn may_add_others(&self, person: AccountId) -> bool {
        self.allows(self.add(), person)
    }

    /// Whether `person` may remove a device of `owner`. Anyone may remove their own.
    pub fn may_remove(&self, person: AccountId, owner: AccountId) -> bool {
        person == owner
            || self.may_remove_others(person)
            || (self.remove() == Who::AnyoneSparingAdmins && !self.is_admin(owner))
    }

    /// Why a removal is refused that [`Self::may_remove`] does not allow.
    pub fn removal_rule(&self) -> &'static str {
        match self.remove() {
            Who::AnyoneSparingAdmins => "only admins may remove an admin",
            Who::Anyone | Who::Admins => "only admins may remove other people",
        }
    }

    /// Whether this person may remove anybody's device.
    pub fn may_remove_others(&self, person: AccountId) -> bool {
        self.allows(self.remove(), person)
    }

    /// The admins who own these members.
    pub fn admins_among(&self, group: &PublicGroup, devices: &[DeviceId]) -> BTreeSet<AccountId> {
        let members = devices.iter().filter_map(|device| group.member_by_id((*device).into()));
        let owners = members.map(|member| Certificate::of(member).account());
        if self.admins.is_empty() {
            BTreeSet::new()
        } else {
            owners.filter(|owner| self.is_admin(*owner)).collect()
        }
    }

    /// What a commit must make of this policy if it removes these devices and strikes these accounts
    /// from the roll. Both must be sorted. `None` if it may stay as it is.
    ///
    /// An admin's rights end with her place. If no admin has one then, the person of longest standing
    /// who has a device succeeds, and of several, the lowest account id. Nobody can get ahead of a
    /// member or put another there, and [no other member](Self::sparing_admins) can cause an admin to go.
    ///
    /// It takes O(n) only to find a successor.
    pub fn after_removing(
        &self,
        group: &PublicGroup,
        removed: &[DeviceId],
        struck: &[AccountId],
    ) -> Option<Self> {
        self.after_closing(group, removed, struck, &[])
    }

    /// The same, but the first of these [successors](crate::wire::Warrants::successors) who keeps a
    /// device comes before the person of longest standing.
    pub fn after_closing(
        &self,
        group: &PublicGroup,
        removed: &[DeviceId],
        struck: &[AccountId],
        successors: &[AccountId],
    ) -> Option<Self> {
        self.sparing_admins().without(group, removed, struck, successors, Roll::of(group))
    }

    /// The same, if the admins who remain are those on this roll, and the rule is taken as it is written:
    /// if anyone may remove an admin, nobody succeeds, and anyone may post instead.
    pub(crate) fn without(
        &self,
        group: &PublicGroup,
        removed: &[DeviceId],
        struck: &[AccountId],
        successors: &[AccountId],
        remaining: Roll,
    ) -> Option<Self> {
        let stays = |admin: &AccountId| struck.binary_search(admin).is_err();
        if self.admins.iter().all(stays) {
            return None;
        }
        let mut next = self.clone();
        next.admins.retain(stays);
        let has_admin = next.admins.iter().any(|admin| remaining.contains(*admin));
        if !has_admin && self.remove() != Who::Anyone {
            next.admins.extend(Roll::of(group).successor(successors, removed));
        } else if !has_admin {
            next.set_post(Who::Anyone);
        }
        Some(next)
    }

    fn allows(&self, who: Who, person: AccountId) -> bool {
        who == Who::Anyone || self.is_admin(person)
    }
}
