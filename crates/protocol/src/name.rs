//! A group's name, signed so that any member can pass it on to a newcomer.

use crate::identity::Identity;
use crate::statement::Statement;
use crate::wire::{GroupId, GroupName};

impl GroupName {
    /// This text as a group's name, signed by this device.
    pub fn new(group: GroupId, text: &str, signer: &Identity) -> Self {
        let name = Self { text: text.into(), signer: signer.device(), ..Self::default() };
        Self { signature: Statement::name(group, &name).sign(signer.key()), ..name }
    }

    /// Whether this key signed it for this group.
    pub fn is_signed_by(&self, group: GroupId, key: &[u8]) -> bool {
        Statement::name(group, self).is_signed_by(key, &self.signature)
    }
}
