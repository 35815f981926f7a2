//! Reading a certificate. Whether to believe it is for [`Trust`](crate::Trust) to say.

use bytes::Bytes;
use hawser_mls::Member;

use crate::limits::PERSON_BYTES;
use crate::refusal::Denial;
use crate::statement::Statement;
use crate::wire::{Certificate, Challenge, DeviceId, Grant, GroupId, Message, Reason, Removal};

/// Why a certificate, or something signed under one, is refused.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "each message says when it occurs")]
pub enum BadCredential {
    #[error("the certificate is malformed")]
    Malformed,
    #[error("a name is 1 to {PERSON_BYTES} bytes, with no control characters or outer spaces")]
    BadName,
    #[error("a signature does not lead back to this federation's authority")]
    Forged,
    #[error("too many devices stand between this one and the authority")]
    TooManySponsors,
    #[error("a device may sponsor only its own person, and for no longer than itself")]
    BeyondSponsor,
    #[error("only the authority or the same person may revoke a device")]
    NotOwner,
    #[error("the invitation has expired")]
    InvitationExpired,
    #[error("the device's certificate has expired")]
    Expired,
}

impl From<BadCredential> for Denial {
    fn from(error: BadCredential) -> Self {
        match error {
            BadCredential::InvitationExpired | BadCredential::Expired => Reason::Expired,
            _ => Reason::BadCredential,
        }
        .because(error)
    }
}

impl Grant {
    /// The device that this will enrol.
    pub fn device(&self) -> DeviceId {
        DeviceId::from_bytes(self.invitation_key.first_chunk().copied().unwrap_or_default())
    }
}

impl Certificate {
    /// Checks its form, and no signature. Only the canonical encoding is taken, so that one device
    /// has one certificate and none carries unsigned bytes.
    pub fn parse(encoded: Bytes) -> Result<Self, BadCredential> {
        let certificate = Self::decode(encoded.clone()).map_err(|_| BadCredential::Malformed)?;
        let keys = [&certificate.device_key, &certificate.grant.invitation_key];
        if keys.iter().any(|key| key.len() != 32) || certificate.encode_to_vec() != encoded {
            return Err(BadCredential::Malformed);
        }
        check_name(certificate.person())?;
        Ok(certificate)
    }

    /// The certificate of a member of a validated group.
    pub fn of(member: &Member) -> Self {
        Self::decode(member.credential()).unwrap_or_default()
    }

    /// The device that it names.
    pub fn device(&self) -> DeviceId {
        self.grant.device()
    }

    /// Whose device that is.
    pub fn person(&self) -> &str {
        &self.grant.person
    }

    /// The certificate of the device that invited this one, unless the authority did.
    pub fn sponsor(&self) -> Option<Self> {
        Self::parse(self.grant.sponsor.clone()).ok()
    }

    /// Whether the device may still connect, and be added to groups.
    pub fn check_valid_at(&self, time_ms: u64) -> Result<(), BadCredential> {
        if time_ms <= self.grant.valid_until_ms { Ok(()) } else { Err(BadCredential::Expired) }
    }

    /// Whether its invitation may still be used.
    pub fn check_enrollable_at(&self, time_ms: u64) -> Result<(), BadCredential> {
        if time_ms > self.grant.enrol_by_ms {
            return Err(BadCredential::InvitationExpired);
        }
        self.check_valid_at(time_ms)
    }

    /// Whether `proof` is this device's answer to a challenge.
    pub fn is_proved_by(&self, challenge: &Challenge, proof: &[u8]) -> bool {
        Statement::hello(challenge).is_signed_by(&self.device_key, proof)
    }
}

impl Removal {
    /// Whether the device with this certificate asked for this, in this group.
    pub fn is_signed_by(&self, group: GroupId, asker: &Certificate) -> bool {
        self.asker == asker.device()
            && Statement::removal(group, self).is_signed_by(&asker.device_key, &self.signature)
    }
}

pub(crate) fn check_name(person: &str) -> Result<(), BadCredential> {
    let plain = person.trim() == person && !person.chars().any(char::is_control);
    if plain && (1..=PERSON_BYTES).contains(&person.len()) {
        Ok(())
    } else {
        Err(BadCredential::BadName)
    }
}
