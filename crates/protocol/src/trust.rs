//! Checking that a device belongs to the federation.

use bytes::Bytes;
use hawser_mls::{CredentialCheck, MemberId, SignaturePublicKey, UnixTime};

use crate::certificate::BadCredential;
use crate::limits::{KEY_PACKAGE_LIFETIME_S, LEAF_OVERHEAD_BYTES, SPONSORS};
use crate::statement::Statement;
use crate::wire::{Certificate, Federation, Revocation};

/// The authority's public key, to which every certificate must lead.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Trust {
    authority_key: Bytes,
}

impl Trust {
    /// Trust in the authority with this public key.
    pub fn new(authority_key: Bytes) -> Self {
        Self { authority_key }
    }

    /// Parses a certificate and checks its whole chain, but none of its times.
    pub fn verify(&self, encoded: Bytes) -> Result<Certificate, BadCredential> {
        self.verify_within(encoded, SPONSORS)
    }

    fn verify_within(&self, encoded: Bytes, sponsors: usize) -> Result<Certificate, BadCredential> {
        let certificate = Certificate::parse(encoded)?;
        let grant = &certificate.grant;
        let issuer_key = if grant.sponsor.is_empty() {
            self.authority_key.clone()
        } else {
            let sponsors = sponsors.checked_sub(1).ok_or(BadCredential::TooManySponsors)?;
            let sponsor = self.verify_within(grant.sponsor.clone(), sponsors)?;
            if sponsor.person() != grant.person
                || sponsor.grant.valid_until_ms < grant.valid_until_ms
            {
                return Err(BadCredential::BeyondSponsor);
            }
            sponsor.device_key
        };
        let by_invitation = Statement::certificate(&certificate);
        let sound = Statement::grant(grant).is_signed_by(&issuer_key, &grant.signature)
            && by_invitation.is_signed_by(&grant.invitation_key, &certificate.signature);
        if sound { Ok(certificate) } else { Err(BadCredential::Forged) }
    }

    /// Checks that a revocation is by the authority, or by a device of `owner`, the person whose
    /// device it names. A device that never enrolled has no known owner.
    pub fn verify_revocation(
        &self,
        revocation: &Revocation,
        owner: Option<&str>,
    ) -> Result<(), BadCredential> {
        let key = if revocation.revoker.is_empty() {
            self.authority_key.clone()
        } else {
            let revoker = self.verify(revocation.revoker.clone())?;
            if owner != Some(revoker.person()) {
                return Err(BadCredential::NotOwner);
            }
            revoker.device_key
        };
        let signed = Statement::revocation(revocation).is_signed_by(&key, &revocation.signature);
        if signed { Ok(()) } else { Err(BadCredential::Forged) }
    }
}

impl From<&Federation> for Trust {
    fn from(federation: &Federation) -> Self {
        Self::new(federation.authority_key.clone())
    }
}

impl CredentialCheck for Trust {
    fn identify(
        &self,
        credential: &[u8],
        key: &SignaturePublicKey,
        now: Option<UnixTime>,
    ) -> Option<MemberId> {
        let certificate = self.verify(Bytes::copy_from_slice(credential)).ok()?;
        let valid = |now: UnixTime| certificate.check_valid_at(now.0.saturating_mul(1000)).is_ok();
        (certificate.device_key == key.as_bytes()[..] && now.is_none_or(valid))
            .then(|| certificate.device().into())
    }

    fn may_succeed(&self, old: &[u8], new: &[u8]) -> bool {
        old == new
    }

    fn max_lifetime_seconds(&self) -> u64 {
        KEY_PACKAGE_LIFETIME_S
    }

    fn max_leaf_overhead(&self) -> usize {
        LEAF_OVERHEAD_BYTES
    }
}
