//! Who may do what in a group.

use hawser_mls::Extensions;

use crate::limits::ADMINS;
use crate::refusal::Denial;
use crate::wire::{AccountId, Message, Policy, Reason, Who};

/// The type of the group context extension that holds a [`Policy`].
pub const POLICY_EXTENSION: u16 = 0xF0A1;

impl Policy {
    /// The policy among a group context's extensions.
    pub fn of(extensions: &Extensions) -> Result<Self, Denial> {
        let policy = extensions.get(POLICY_EXTENSION).and_then(|bytes| Self::decode(bytes).ok());
        let known = |policy: &Self| {
            [policy.add, policy.remove, policy.post].into_iter().all(Who::is_valid)
                && policy.admins.len() <= ADMINS
        };
        policy.filter(known).ok_or_else(|| Reason::Invalid.because("the group needs a policy"))
    }

    /// The extensions of a group with this policy.
    pub fn to_extensions(&self) -> Extensions {
        Extensions::default().with(POLICY_EXTENSION, self.encode_to_vec())
    }

    /// Whether this person is an admin.
    pub fn is_admin(&self, person: AccountId) -> bool {
        self.admins.contains(&person)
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
        person == owner || self.may_remove_others(person)
    }

    /// Whether this person may remove anybody's device.
    pub fn may_remove_others(&self, person: AccountId) -> bool {
        self.allows(self.remove(), person)
    }

    fn allows(&self, who: Who, person: AccountId) -> bool {
        who == Who::Anyone || self.is_admin(person)
    }
}
