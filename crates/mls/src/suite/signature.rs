//! Ed25519, always with a label (§5.1.2).

use std::fmt;
use std::sync::Arc;

use ed25519_dalek::Signer;
use rand_core::CryptoRng;

use super::claim::Claim;
use super::hash::labelled;
use super::hpke::HpkePrivateKey;
use super::secret::{Secret, SecretBytes};

/// The length of a signature.
pub const SIGNATURE_LEN: usize = 64;

/// A private signature key. Clones share it, and the last one wipes it.
#[derive(Clone)]
pub struct SigningKey(Arc<ed25519_dalek::SigningKey>);

impl SigningKey {
    /// A fresh key.
    pub fn generate(rng: &mut dyn CryptoRng) -> Self {
        Self::from_seed(Secret::random(rng).expose())
    }

    /// The key with this seed (RFC 8032's private key).
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        Self(Arc::new(ed25519_dalek::SigningKey::from_bytes(seed)))
    }

    /// Reloads what [`Self::to_bytes`] gave.
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        bytes.try_into().ok().map(Self::from_seed)
    }

    /// The seed, for saving.
    pub fn to_bytes(&self) -> SecretBytes {
        self.0.as_bytes().to_vec().into()
    }

    /// The public half, which is cached.
    pub fn public_key(&self) -> SignaturePublicKey {
        SignaturePublicKey(self.0.verifying_key().to_bytes())
    }

    /// Its X25519 form.
    pub(super) fn to_hpke(&self) -> HpkePrivateKey {
        HpkePrivateKey::from_scalar(Secret::filled(|out| {
            out.copy_from_slice(&self.0.to_scalar_bytes());
        }))
    }

    /// `SignWithLabel`. An application's labels must differ from the RFC's, which end in "TBS".
    pub fn sign(&self, label: &str, content: &[u8]) -> [u8; SIGNATURE_LEN] {
        self.0.sign(&labelled(label, content)).to_bytes()
    }
}

impl fmt::Debug for SigningKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("SigningKey").field(&self.public_key()).finish_non_exhaustive()
    }
}

/// A public signature key. One that is not a good point verifies nothing.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SignaturePublicKey([u8; 32]);

impl SignaturePublicKey {
    /// The key with these bytes.
    pub const fn from_bytes(bytes: [u8; 32]) -> Self {
        Self(bytes)
    }

    /// The key with these bytes, if they have the right length.
    pub fn from_slice(bytes: &[u8]) -> Option<Self> {
        bytes.try_into().ok().map(Self)
    }

    /// Its bytes.
    pub fn as_bytes(&self) -> &[u8; 32] {
        &self.0
    }

    /// `VerifyWithLabel`. A key of small order, for which anyone could sign, is refused.
    #[must_use]
    pub fn verify(&self, label: &str, content: &[u8], signature: &[u8]) -> bool {
        Claim::new(&self.0, label, content, signature).is_some_and(|claim| claim.holds())
    }
}

/// Signatures that are still to be checked, together. See
/// [`CredentialCheck::identify_in_tree`](crate::CredentialCheck::identify_in_tree).
#[derive(Default)]
pub struct Deferred(Vec<Claim>);

impl Deferred {
    /// Puts off [`SignaturePublicKey::verify`]. Returns `false` if that would fail at a glance.
    #[must_use]
    pub fn verify(
        &mut self,
        key: &SignaturePublicKey,
        label: &str,
        content: &[u8],
        signature: &[u8],
    ) -> bool {
        Claim::new(&key.0, label, content, signature).map(|claim| self.0.push(claim)).is_some()
    }

    /// Whether all that were put off since the last call hold.
    pub(crate) fn settle(&mut self) -> bool {
        Claim::all_hold(&std::mem::take(&mut self.0))
    }
}

impl fmt::Debug for SignaturePublicKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|byte| write!(f, "{byte:02x}"))
    }
}
