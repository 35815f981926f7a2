//! DHKEM(X25519, HKDF-SHA256) (RFC 9180 §4.1) on AWS-LC's assembly, for the `hpke` crate.
//!
//! A path in a decayed tree is thousands of encapsulations, and a whole group waits for them. This
//! gives byte for byte what the crate's own portable KEM gives, which is what wasm uses.

use aws_lc_rs::agreement::{self, UnparsedPublicKey, X25519};
use hkdf::{Hkdf, HkdfExtract};
use hpke::kem::{SharedSecret, X25519HkdfSha256 as Portable};
use hpke::{Deserializable, HpkeError, Serializable};
use rand_core::CryptoRng;
use sha2::Sha256;
use zeroize::Zeroizing;

/// What precedes every label: the version, and the KEM's suite id.
const PREFIX: &[u8] = b"HPKE-v1KEM\x00\x20";
const KEY_LEN: usize = 32;
const ANY_KEY: &str = "any 32 bytes are an X25519 key";

pub(super) struct Kem;

impl hpke::Kem for Kem {
    type PublicKey = <Portable as hpke::Kem>::PublicKey;
    type PrivateKey = <Portable as hpke::Kem>::PrivateKey;
    type EncappedKey = <Portable as hpke::Kem>::EncappedKey;
    type NSecret = <Portable as hpke::Kem>::NSecret;

    const KEM_ID: u16 = Portable::KEM_ID;

    fn sk_to_pk(private: &Self::PrivateKey) -> Self::PublicKey {
        Self::PublicKey::from_bytes(&Pair::of(private).public).expect(ANY_KEY)
    }

    fn derive_keypair(seed: &[u8]) -> (Self::PrivateKey, Self::PublicKey) {
        let private = Self::PrivateKey::from_bytes(&*derive_scalar(seed)).expect(ANY_KEY);
        let public = Self::sk_to_pk(&private);
        (private, public)
    }

    /// MLS uses only the base mode, so a sender's key is refused.
    fn decap(
        recipient: &Self::PrivateKey,
        sender: Option<&Self::PublicKey>,
        output: &Self::EncappedKey,
    ) -> Result<SharedSecret<Self>, HpkeError> {
        let (own, output) = (Pair::of(recipient), output.to_bytes());
        let secret = own.agree(&output, [&output, &own.public]);
        secret.filter(|_| sender.is_none()).ok_or(HpkeError::DecapError)
    }

    fn encap_with_rng(
        recipient: &Self::PublicKey,
        sender: Option<(&Self::PrivateKey, &Self::PublicKey)>,
        rng: &mut impl CryptoRng,
    ) -> Result<(SharedSecret<Self>, Self::EncappedKey), HpkeError> {
        let mut seed = Zeroizing::new([0; KEY_LEN]);
        rng.fill_bytes(&mut *seed);
        let (own, recipient) = (Pair::new(&derive_scalar(&*seed)), recipient.to_bytes());
        let secret = own.agree(&recipient, [&own.public, &recipient]);
        let secret = secret.filter(|_| sender.is_none()).ok_or(HpkeError::EncapError)?;
        Ok((secret, Self::EncappedKey::from_bytes(&own.public)?))
    }
}

struct Pair {
    private: agreement::PrivateKey,
    public: [u8; KEY_LEN],
}

impl Pair {
    fn new(scalar: &[u8; KEY_LEN]) -> Self {
        let private = agreement::PrivateKey::from_private_key(&X25519, scalar).expect(ANY_KEY);
        let public = private.compute_public_key().expect(ANY_KEY);
        Self { public: public.as_ref().try_into().expect(ANY_KEY), private }
    }

    fn of(private: &<Portable as hpke::Kem>::PrivateKey) -> Self {
        let mut scalar = Zeroizing::new([0; KEY_LEN]);
        private.write_exact(&mut *scalar);
        Self::new(&scalar)
    }

    /// `ExtractAndExpand` of the Diffie-Hellman value. Fails for a point of small order.
    fn agree(&self, other: &[u8], [output, recipient]: [&[u8]; 2]) -> Option<SharedSecret<Kem>> {
        let derive = |agreed: &[u8]| {
            let mut secret = SharedSecret::default();
            let info = [b"shared_secret", output, recipient].concat();
            expand(&extract(b"eae_prk", agreed), &info, &mut secret.0);
            Ok(secret)
        };
        agreement::agree(&self.private, UnparsedPublicKey::new(&X25519, other), (), derive).ok()
    }
}

fn derive_scalar(seed: &[u8]) -> Zeroizing<[u8; KEY_LEN]> {
    let mut scalar = Zeroizing::new([0; KEY_LEN]);
    expand(&extract(b"dkp_prk", seed), b"sk", &mut *scalar);
    scalar
}

/// `LabeledExtract`, with no salt.
fn extract(label: &[u8], material: &[u8]) -> Hkdf<Sha256> {
    let mut extract = HkdfExtract::new(None);
    [PREFIX, label, material].iter().for_each(|part| extract.input_ikm(part));
    extract.finalize().1
}

/// `LabeledExpand`, with the label at the front of `info`.
fn expand(key: &Hkdf<Sha256>, info: &[u8], out: &mut [u8]) {
    let length = (out.len() as u16).to_be_bytes();
    key.expand_multi_info(&[&length, PREFIX, info], out).expect("one hash's length can be had");
}

#[cfg(test)]
mod tests {
    use curve25519_dalek::constants::X25519_LOW_ORDER_POINTS;
    use hpke::Kem as _;
    use rand_chacha::ChaCha20Rng;
    use rand_core::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn it_agrees_with_the_portable_kem_on_any_bytes() {
        let mut rng = ChaCha20Rng::seed_from_u64(1);
        let mut points: Vec<_> = X25519_LOW_ORDER_POINTS.iter().map(|point| point.0).collect();
        points.push([0xff; KEY_LEN]);
        points.resize_with(200, || std::array::from_fn(|_| rng.next_u32() as u8));
        for point in points {
            let ((private, public), portable) =
                (Kem::derive_keypair(&point), Portable::derive_keypair(&point));
            assert_eq!((private.to_bytes(), public), (portable.0.to_bytes(), portable.1));

            let output = Deserializable::from_bytes(&point).unwrap();
            assert_eq!(
                Kem::decap(&private, None, &output).ok().map(|secret| secret.0),
                Portable::decap(&private, None, &output).ok().map(|secret| secret.0)
            );
            let (key, rng) =
                (Deserializable::from_bytes(&point).unwrap(), || ChaCha20Rng::from_seed(point));
            let ours = Kem::encap_with_rng(&key, None, &mut rng()).ok();
            let theirs = Portable::encap_with_rng(&key, None, &mut rng()).ok();
            assert_eq!(
                ours.map(|(secret, output)| (secret.0, output.to_bytes())),
                theirs.map(|(secret, output)| (secret.0, output.to_bytes()))
            );
        }
    }
}
