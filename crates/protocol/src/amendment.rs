//! Signed changes to an account.

use hawser_mls::SigningKey;

use crate::attachment::digest_number;
use crate::statement::Statement;
use crate::wire::amendment::Action;
use crate::wire::{Amendment, Delegation, DeviceId, Message};

const KEY_BYTES: usize = 32;

impl Amendment {
    /// The device that signed it, unless the authority or a clerk did.
    pub fn signer(&self) -> Option<DeviceId> {
        let is_device = (1..=KEY_BYTES).contains(&self.signer_key.len());
        is_device.then(|| DeviceId::of(self.account, &self.signer_key))
    }

    /// The clerk that signed it, if one did. A malformed delegation reads as one that nobody signed.
    pub fn clerk(&self) -> Option<Delegation> {
        let decode = || Delegation::decode(self.signer_key.clone()).unwrap_or_default();
        (self.signer_key.len() > KEY_BYTES).then(decode)
    }

    /// The device that it revokes, if that is what it does.
    pub fn revoked(&self) -> Option<DeviceId> {
        if let Some(Action::Revoke(device)) = self.action { Some(device) } else { None }
    }

    /// Whether a device list takes it only with a relay's countersignature.
    pub fn needs_countersignature(&self) -> bool {
        self.revoked().is_some() && !self.signer_key.is_empty()
    }

    /// The number by which a refusal names it.
    pub fn number(&self) -> u64 {
        digest_number(&self.signature)
    }

    pub(crate) fn signed(self, key: &SigningKey) -> Self {
        Self { signature: Statement::amendment(&self).sign(key), ..self }
    }
}
