//! Reading a certificate. Whether to believe it is for [`Trust`](crate::Trust) to say.

use bytes::Bytes;
use hawser_mls::wire::LeafNode;
use hawser_mls::{Member, PublicGroup};

use crate::limits::{HANDLE_BYTES, SEATING_GRACE_MS};
use crate::refusal::Denial;
use crate::statement::Statement;
use crate::wire::{AccountId, Certificate, DeviceId, Grant, GroupId, Message, Reason, Removal};

/// Why a certificate, or something signed under one, is refused.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "each message says when it occurs")]
pub enum BadCredential {
    #[error("the certificate is malformed")]
    Malformed,
    #[error(
        "a handle is 1 to {HANDLE_BYTES} bytes of letters and digits, with single spaces or \
         the marks . - _ ' between them"
    )]
    BadHandle,
    /// A handle has a letter whose two cases look like different letters, in the wrong case.
    #[error("write each word of this handle with one capital, followed by small letters")]
    HandleCase,
    #[error("a signature does not lead back to this federation's authority")]
    Forged,
    #[error("only the authority or the same account may revoke a device")]
    NotOwner,
    #[error("the device's first term is not over")]
    NotExpired,
    #[error("that handle is outside this clerk's scope")]
    OutOfScope,
    #[error("this clerk's key has expired")]
    ClerkExpired,
}

impl From<BadCredential> for Denial {
    fn from(error: BadCredential) -> Self {
        Reason::BadCredential.because(error)
    }
}

impl Grant {
    /// When it was made, by its maker's clock.
    pub fn issued_ms(&self) -> u64 {
        self.valid_until_ms.saturating_sub(self.term_ms)
    }

    /// The last time at which a group seats its device unasked. It bounds how long an invitation that
    /// was never used is worth anything to a captured relay.
    pub fn seat_by_ms(&self) -> u64 {
        self.enrol_by_ms.saturating_add(SEATING_GRACE_MS)
    }

    /// Checks all but the signature. The Unicode rules for handles are left to the authority and
    /// the relay, so that members' verdicts do not depend on their version of its tables.
    pub(crate) fn check_form(&self) -> Result<(), BadCredential> {
        if self.key.len() != 32 {
            return Err(BadCredential::Malformed);
        }
        let is_plain = (1..=HANDLE_BYTES).contains(&self.handle.len())
            && !self.handle.chars().any(char::is_control);
        if is_plain { Ok(()) } else { Err(BadCredential::BadHandle) }
    }
}

impl Certificate {
    /// Checks its form, and no signature. Only the canonical encoding is taken, so that one device
    /// has one certificate and none carries unsigned bytes.
    pub fn parse(encoded: Bytes) -> Result<Self, BadCredential> {
        let certificate = Self::decode_canonical(encoded)?;
        let has_key = certificate.device_key.len() == 32;
        if has_key { Ok(certificate) } else { Err(BadCredential::Malformed) }
    }

    /// The same for an MLS credential, which leaves out the key that its leaf already holds.
    pub fn from_credential(credential: &[u8], key: &[u8]) -> Result<Self, BadCredential> {
        let certificate = Self::decode_canonical(Bytes::copy_from_slice(credential))?;
        if !certificate.device_key.is_empty() {
            return Err(BadCredential::Malformed);
        }
        Ok(Self { device_key: Bytes::copy_from_slice(key), ..certificate })
    }

    /// The identity of the device's MLS credential.
    pub fn to_credential(&self) -> Vec<u8> {
        Self { device_key: Bytes::new(), ..self.clone() }.encode_to_vec()
    }

    fn decode_canonical(encoded: Bytes) -> Result<Self, BadCredential> {
        let certificate = Self::decode(encoded.clone()).map_err(|_| BadCredential::Malformed)?;
        if certificate.encode_to_vec() != encoded {
            return Err(BadCredential::Malformed);
        }
        certificate.grant.check_form().map(|()| certificate)
    }

    /// The certificate that a leaf claims. No signature is checked.
    pub fn in_leaf(leaf: &LeafNode) -> Self {
        let device_key = Bytes::copy_from_slice(leaf.signature_key());
        Self { device_key, ..Self::decode(leaf.credential()).unwrap_or_default() }
    }

    /// The certificate of a member of a validated group.
    pub fn of(member: &Member) -> Self {
        Self::in_leaf(member.node())
    }

    /// The device that it names.
    pub fn device(&self) -> DeviceId {
        DeviceId::of(self.account(), &self.device_key)
    }

    /// Whose device that is. Every right goes by this.
    pub fn account(&self) -> AccountId {
        self.grant.account
    }

    /// That account's handle.
    pub fn handle(&self) -> &str {
        &self.grant.handle
    }
}

impl Removal {
    /// Whether it takes its own asker out. Only then may it name the asker's account.
    pub fn is_leave(&self) -> bool {
        self.targets.contains(&self.asker)
    }

    /// The certificate of its asker, if that is a member and has signed it, in this epoch or before.
    pub(crate) fn signer_in(&self, group: &PublicGroup) -> Option<Certificate> {
        let asker = Certificate::of(group.member_by_id(self.asker.into())?);
        let id = GroupId::try_from(group.group_id()).ok()?;
        (self.epoch <= group.epoch().0 && self.is_signed_by(id, &asker)).then_some(asker)
    }

    /// Whether the device with this certificate asked for this, in this group.
    pub fn is_signed_by(&self, group: GroupId, asker: &Certificate) -> bool {
        self.asker == asker.device()
            && Statement::removal(group, self).is_signed_by(&asker.device_key, &self.signature)
    }
}
