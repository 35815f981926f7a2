//! Inviting and revoking devices.

use bytes::Bytes;
use hawser_mls::SigningKey;
use hawser_mls::rand_core::CryptoRng;

use crate::certificate::{BadCredential, check_name};
use crate::statement::Statement;
use crate::trust::Trust;
use crate::wire::{DeviceId, Federation, Grant, Invitation, Revocation};

/// Whom an invitation is for, and until when.
#[derive(Debug, Clone)]
pub struct Terms {
    /// The person's name, which is also how others find and address them.
    pub person: String,
    /// The invitation must be used by this time.
    pub enrol_by_ms: u64,
    /// The device's certificate lasts until this time.
    pub valid_until_ms: u64,
}

/// The key that decides who belongs to a federation. No relay ever holds it.
#[derive(Debug, Clone)]
pub struct Authority {
    key: SigningKey,
}

impl Authority {
    /// The authority with this key.
    pub fn new(key: SigningKey) -> Self {
        Self { key }
    }

    /// Its public key, as in [`Federation::authority_key`].
    pub fn public_key(&self) -> Bytes {
        public_key(&self.key)
    }

    /// What checks the certificates that it stands behind.
    pub fn trust(&self) -> Trust {
        Trust::new(self.public_key())
    }

    /// An invitation for one device.
    pub fn invite(
        &self,
        federation: Federation,
        terms: Terms,
        rng: &mut impl CryptoRng,
    ) -> Result<Invitation, BadCredential> {
        invite(&self.key, Bytes::new(), federation, terms, rng)
    }

    /// The end of a device, or of an invitation that has not been used.
    pub fn revoke(&self, device: DeviceId) -> Revocation {
        revoke(&self.key, Bytes::new(), device)
    }
}

pub(crate) fn public_key(key: &SigningKey) -> Bytes {
    Bytes::copy_from_slice(key.public_key().as_bytes())
}

pub(crate) fn invite(
    issuer: &SigningKey,
    sponsor: Bytes,
    federation: Federation,
    terms: Terms,
    rng: &mut impl CryptoRng,
) -> Result<Invitation, BadCredential> {
    let Terms { person, enrol_by_ms, valid_until_ms } = terms;
    check_name(&person)?;
    let mut seed = [0; 32];
    rng.fill_bytes(&mut seed);
    let invitation_key = public_key(&SigningKey::from_seed(&seed));
    let signature = Bytes::new();
    let mut grant =
        Grant { person, invitation_key, enrol_by_ms, valid_until_ms, sponsor, signature };
    grant.signature = Statement::grant(&grant).sign(issuer);
    Ok(Invitation { federation, grant, secret: Bytes::copy_from_slice(&seed) })
}

pub(crate) fn revoke(key: &SigningKey, revoker: Bytes, device: DeviceId) -> Revocation {
    let mut revocation = Revocation { device, revoker, signature: Bytes::new() };
    revocation.signature = Statement::revocation(&revocation).sign(key);
    revocation
}
