//! A device's own key and certificate, and what it signs with them.

use bytes::Bytes;
use hawser_mls::SigningKey;
use hawser_mls::rand_core::CryptoRng;

use crate::authority::{self, Terms};
use crate::certificate::BadCredential;
use crate::policy::POLICY_EXTENSION;
use crate::statement::Statement;
use crate::trust::Trust;
use crate::wire::{
    Addition, Certificate, Challenge, DeviceId, Federation, GroupId, Invitation, Message, Removal,
    Revocation,
};

/// One device, as it knows itself.
#[derive(Debug, Clone)]
pub struct Identity {
    key: SigningKey,
    certificate: Certificate,
    encoded: Bytes,
}

impl Identity {
    /// Certifies a new key with an invitation. The device is enrolled by its first Hello.
    pub fn enrol(invitation: &Invitation, key: SigningKey) -> Result<Self, BadCredential> {
        let identity = Self::enrol_unchecked(invitation, key)?;
        Trust::from(&invitation.federation).verify(identity.encoded.clone())?;
        Ok(identity)
    }

    /// The same in half the time, for an invitation that the caller has made itself. If that is
    /// unsound after all, relays and members will refuse the device.
    pub fn enrol_unchecked(
        invitation: &Invitation,
        key: SigningKey,
    ) -> Result<Self, BadCredential> {
        let seed = invitation.secret[..].try_into().map_err(|_| BadCredential::Malformed)?;
        let mut certificate = Certificate {
            grant: invitation.grant.clone(),
            device_key: authority::public_key(&key),
            signature: Bytes::new(),
        };
        certificate.signature =
            Statement::certificate(&certificate).sign(&SigningKey::from_seed(seed));
        Self::new(key, certificate.encode_to_vec().into())
    }

    /// The device that saved this key and [encoded certificate](Self::encoded).
    pub fn new(key: SigningKey, encoded: Bytes) -> Result<Self, BadCredential> {
        let certificate = Certificate::parse(encoded.clone())?;
        if certificate.device_key != authority::public_key(&key) {
            return Err(BadCredential::Malformed);
        }
        Ok(Self { key, certificate, encoded })
    }

    /// Its id.
    pub fn device(&self) -> DeviceId {
        self.certificate.device()
    }

    /// Whose it is.
    pub fn person(&self) -> &str {
        self.certificate.person()
    }

    /// Its certificate.
    pub fn certificate(&self) -> &Certificate {
        &self.certificate
    }

    /// Its certificate as it travels.
    pub fn encoded(&self) -> &Bytes {
        &self.encoded
    }

    /// Its signing key.
    pub fn key(&self) -> &SigningKey {
        &self.key
    }

    /// What it puts in its MLS leaves.
    pub fn mls(&self) -> hawser_mls::Identity {
        hawser_mls::Identity {
            signing_key: self.key.clone(),
            credential: self.encoded.to_vec(),
            extension_types: vec![POLICY_EXTENSION],
        }
    }

    /// The proof for a Hello.
    pub fn prove(&self, challenge: &Challenge) -> Bytes {
        Statement::hello(challenge).sign(&self.key)
    }

    /// A request to remove these devices from the seats that they hold in this epoch.
    pub fn removal(&self, group: GroupId, epoch: u64, targets: Vec<DeviceId>) -> Removal {
        let mut removal = Removal { asker: self.device(), epoch, targets, signature: Bytes::new() };
        removal.signature = Statement::removal(group, &removal).sign(&self.key);
        removal
    }

    /// A request to add a device, which stands while this one's leaf has this encryption key.
    pub fn addition(
        &self,
        group: GroupId,
        epoch: u64,
        device: DeviceId,
        leaf_key: &[u8],
    ) -> Addition {
        let mut addition = Addition { asker: self.device(), epoch, device, ..Addition::default() };
        addition.signature = Statement::addition(group, &addition, leaf_key).sign(&self.key);
        addition
    }

    /// An invitation for another device of the same person.
    pub fn sponsor(
        &self,
        federation: Federation,
        enrol_by_ms: u64,
        rng: &mut impl CryptoRng,
    ) -> Result<Invitation, BadCredential> {
        let (person, valid_until_ms) =
            (self.person().into(), self.certificate.grant.valid_until_ms);
        let terms = Terms { person, enrol_by_ms, valid_until_ms };
        authority::invite(&self.key, self.encoded.clone(), federation, terms, rng)
    }

    /// The end of one of the same person's devices.
    pub fn revoke(&self, device: DeviceId) -> Revocation {
        authority::revoke(&self.key, self.encoded.clone(), device)
    }
}
