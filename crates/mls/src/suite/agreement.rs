//! A MAC key that a signature key's holder shares with a verifier, for an application's own use.
//!
//! It comes from X25519 between the verifier's short-lived key and the Montgomery form of the Ed25519
//! key (RFC 7748, §4.1). So a sound tag shows who made it, to that verifier alone, and neither side
//! needs a signature or an answer from the other.

use curve25519_dalek::MontgomeryPoint;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::traits::IsIdentity;
use hmac::Mac;
use rand_core::CryptoRng;
use zeroize::Zeroizing;

use super::hash::{Digest, labelled};
use super::secret::Secret;
use super::signature::{SignaturePublicKey, SigningKey};

/// A verifier's X25519 key, which may serve many signers.
#[derive(Debug, Clone)]
pub struct AgreementKey(Secret);

impl AgreementKey {
    /// A fresh key.
    pub fn generate(rng: &mut dyn CryptoRng) -> Self {
        Self(Secret::random(rng))
    }

    /// The public half.
    pub fn public_key(&self) -> [u8; 32] {
        MontgomeryPoint::mul_base_clamped(*self.0.expose()).0
    }

    /// What the other key's holder gets from [`SigningKey::agree`]. `None` if that is no good point.
    pub fn agree(&self, other: &SignaturePublicKey, label: &str, context: &[u8]) -> Option<MacKey> {
        // The product is the same on the Edwards curve, where it is quicker.
        let point = CompressedEdwardsY(*other.as_bytes()).decompress()?;
        MacKey::derive(point.mul_clamped(*self.0.expose()).to_montgomery(), other, label, context)
    }
}

impl SigningKey {
    /// The key that it shares with the holder of an [`AgreementKey`]. `None` if that is no good point.
    pub fn agree(&self, other: &[u8; 32], label: &str, context: &[u8]) -> Option<MacKey> {
        let scalar = Zeroizing::new(self.to_hpke().expose().try_into().ok()?);
        let shared = MontgomeryPoint(*other).mul_clamped(*scalar);
        MacKey::derive(shared, &self.public_key(), label, context)
    }
}

/// A key for HMAC-SHA256.
#[derive(Debug, Clone)]
pub struct MacKey(Secret);

impl MacKey {
    /// Two Ed25519 keys have each Montgomery form, so the signer's is part of the input.
    fn derive(
        shared: MontgomeryPoint,
        signer: &SignaturePublicKey,
        label: &str,
        context: &[u8],
    ) -> Option<Self> {
        let shared = Zeroizing::new(shared);
        let salt = Secret::filled(|out| out.copy_from_slice(signer.as_bytes()));
        let key = salt.extract(shared.as_bytes()).mac(&labelled(label, context));
        (!shared.is_identity()).then(|| Self(Secret::filled(|out| out.copy_from_slice(&key))))
    }

    /// The tag of `head` followed by `body`.
    pub fn tag(&self, head: &[u8], body: &[u8]) -> Digest {
        self.0.hmac(head).chain_update(body).finalize().into_bytes().into()
    }

    /// Whether `tag` is the start of that, in constant time. The caller sees that it is long enough.
    #[must_use]
    pub fn verify(&self, head: &[u8], body: &[u8], tag: &[u8]) -> bool {
        self.0.hmac(head).chain_update(body).verify_truncated_left(tag).is_ok()
    }
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::constants::{EIGHT_TORSION, X25519_LOW_ORDER_POINTS};
    use rand_chacha::ChaCha20Rng;
    use rand_core::SeedableRng;

    use super::*;

    #[test]
    fn both_sides_get_one_key_that_depends_on_every_input_and_no_weak_point_gives_any() {
        let rng = &mut ChaCha20Rng::seed_from_u64(1);
        let [signer, stranger] = [(); 2].map(|()| SigningKey::generate(rng));
        let [verifier, other] = [(); 2].map(|()| AgreementKey::generate(rng));
        let tag = signer.agree(&verifier.public_key(), "one", b"quay").unwrap().tag(b"a", b"b");
        let holds = |verifier: &AgreementKey, signer: &SigningKey, label, context: &[u8]| {
            verifier.agree(&signer.public_key(), label, context).unwrap().verify(b"a", b"b", &tag)
        };
        assert!(holds(&verifier, &signer, "one", b"quay"));
        assert!(!holds(&other, &signer, "one", b"quay"));
        assert!(!holds(&verifier, &stranger, "one", b"quay"));
        assert!(!holds(&verifier, &signer, "two", b"quay"));
        assert!(!holds(&verifier, &signer, "one", b"pier"));

        for weak in EIGHT_TORSION.map(|it| SignaturePublicKey::from_bytes(it.compress().0)) {
            assert!(verifier.agree(&weak, "one", b"").is_none());
        }
        assert!(X25519_LOW_ORDER_POINTS.iter().all(|it| signer.agree(&it.0, "one", b"").is_none()));
    }
}
