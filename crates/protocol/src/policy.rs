//! Who may do what in a group.

use hawser_mls::Extensions;

use crate::limits::ADMINS;
use crate::refusal::Denial;
use crate::wire::{Message, Policy, Reason, Who};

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
    pub fn is_admin(&self, person: &str) -> bool {
        self.admins.iter().any(|admin| admin == person)
    }

    /// Whether this person may send messages.
    pub fn may_post(&self, person: &str) -> bool {
        self.allows(self.post(), person)
    }

    /// Whether `person` may add a device of `owner`. Anyone may add their own.
    pub fn may_add(&self, person: &str, owner: &str) -> bool {
        person == owner || self.may_add_others(person)
    }

    /// Whether this person may add anybody's device.
    pub fn may_add_others(&self, person: &str) -> bool {
        self.allows(self.add(), person)
    }

    /// Whether `person` may remove a device of `owner`. Anyone may remove their own.
    pub fn may_remove(&self, person: &str, owner: &str) -> bool {
        person == owner || self.allows(self.remove(), person)
    }

    fn allows(&self, who: Who, person: &str) -> bool {
        who == Who::Anyone || self.is_admin(person)
    }
}
