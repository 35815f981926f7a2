//! Sealing to a signature key, for an application that must reach one member and not its whole group.
//!
//! It is HPKE, to the X25519 form of the Ed25519 key (RFC 7748, §4.1). That key never changes, so an
//! envelope has no forward secrecy of its own, and belongs inside a group's message.

use curve25519_dalek::edwards::CompressedEdwardsY;
use rand_core::CryptoRng;

use super::hpke::HpkePublicKey;
use super::secret::SecretBytes;
use super::signature::{SignaturePublicKey, SigningKey};

const KEM_OUTPUT_LEN: usize = 32;

impl SignaturePublicKey {
    /// Bytes that only this key's holder can [open](SigningKey::open), or `None` if it is no good point.
    pub fn seal(&self, label: &str, plaintext: &[u8], rng: &mut dyn CryptoRng) -> Option<Vec<u8>> {
        let point = CompressedEdwardsY(*self.as_bytes()).decompress()?.to_montgomery();
        let key = HpkePublicKey::parse(point.as_bytes())?;
        let (kem_output, ciphertext) = key.seal(label, self.as_bytes(), plaintext, rng)?;
        Some([kem_output, ciphertext].concat())
    }
}

impl SigningKey {
    /// What was [sealed](SignaturePublicKey::seal) to this key under this label.
    pub fn open(&self, label: &str, sealed: &[u8]) -> Option<SecretBytes> {
        let (kem_output, ciphertext) = sealed.split_at_checked(KEM_OUTPUT_LEN)?;
        self.to_hpke().open(label, self.public_key().as_bytes(), kem_output, ciphertext)
    }
}

#[cfg(test)]
mod tests {
    use rand_chacha::ChaCha20Rng;
    use rand_core::SeedableRng;

    use super::*;

    #[test]
    fn an_envelope_opens_only_whole_with_its_key_and_label() {
        let mut rng = ChaCha20Rng::seed_from_u64(1);
        let [key, other] = [(); 2].map(|()| SigningKey::generate(&mut rng));
        let sealed = key.public_key().seal("one", b"berth 4", &mut rng).unwrap();
        assert_eq!(&key.open("one", &sealed).unwrap()[..], b"berth 4");
        assert!(other.open("one", &sealed).is_none() && key.open("two", &sealed).is_none());
        assert!((0..sealed.len()).all(|end| key.open("one", &sealed[..end]).is_none()));
    }
}
