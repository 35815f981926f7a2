//! Using a recovery code is one step: a list takes the enrolment together with the revocation of
//! every earlier device, or takes neither.

use bytes::Bytes;

use super::Account;
use crate::Identity;
use crate::refusal::Denial;
use crate::wire::amendment::Action;
use crate::wire::{Amendment, Certificate, DeviceId, Message, Reason, Recovery};

const SIGNATURE_BYTES: usize = 64;
/// That is room for over 1,600 devices.
const RECOVERY_BYTES: usize = 128 << 10;

impl Recovery {
    /// The same with this device's signatures.
    pub fn signed_by(self, identity: &Identity) -> Self {
        let revoke = |device| identity.amend(Action::Revoke(device), self.seen.clone());
        Self { signatures: self.ids().flat_map(|it| revoke(it).signature).collect(), ..self }
    }

    /// The revocations, given their signer's certificate. No signature is checked.
    pub fn amendments(&self, signer: &Certificate) -> impl Iterator<Item = Amendment> {
        self.ids().zip(self.signatures.chunks(SIGNATURE_BYTES)).map(|(id, signature)| Amendment {
            account: signer.account(),
            signer_key: signer.device_key.clone(),
            seen: self.seen.clone(),
            action: Some(Action::Revoke(id)),
            signature: Bytes::copy_from_slice(signature),
        })
    }

    /// Checks its size, and that it does not name the device which is to sign it.
    pub fn check_form(&self, signer: DeviceId) -> Result<(), Denial> {
        let is_sound = self.encoded_len() <= RECOVERY_BYTES
            && self.seen.hash.len() <= size_of::<hawser_mls::Digest>()
            && self.ids().all(|it| it != signer);
        if is_sound { Ok(()) } else { Err(Reason::Invalid.because("the recovery is malformed")) }
    }

    fn ids(&self) -> impl Iterator<Item = DeviceId> {
        self.devices.as_chunks().0.iter().map(|id| DeviceId::from_bytes(*id))
    }
}

impl Account {
    /// What a recovery code's device must sign, as the list stands.
    pub fn recovery(&self) -> Recovery {
        let devices = self.valid_devices().flat_map(|it| it.id.to_bytes()).collect();
        Recovery { seen: self.head(), devices, signatures: Bytes::new() }
    }
}
