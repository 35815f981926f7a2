//! The `hpke` crate's X25519, which remembers its answers.
//!
//! `histories` restarts the model's randomness for each input, so the same keys come up again and
//! again. Working them out afresh would take a third of its time.

use std::cell::RefCell;
use std::collections::HashMap;

use hpke::kem::{SharedSecret, X25519HkdfSha256 as Plain};
use hpke::{Deserializable, HpkeError, Kem, Serializable};
use rand_chacha::ChaCha8Rng;
use rand_core::{CryptoRng, SeedableRng};

/// A secret, and the public key that goes with it.
type Answer = ([u8; 32], [u8; 32]);

const MOST: usize = 200_000;

thread_local!(static ANSWERS: RefCell<HashMap<Vec<u8>, Option<Answer>>> = RefCell::default());

fn remember(question: &[&[u8]], work: impl FnOnce() -> Option<Answer>) -> Option<Answer> {
    ANSWERS.with_borrow_mut(|answers| {
        if answers.len() == MOST {
            answers.clear();
        }
        *answers.entry(question.concat()).or_insert_with(work)
    })
}

pub(crate) struct X25519;

impl Kem for X25519 {
    type PublicKey = <Plain as Kem>::PublicKey;
    type PrivateKey = <Plain as Kem>::PrivateKey;
    type EncappedKey = <Plain as Kem>::EncappedKey;
    type NSecret = <Plain as Kem>::NSecret;

    const KEM_ID: u16 = Plain::KEM_ID;

    fn sk_to_pk(private: &Self::PrivateKey) -> Self::PublicKey {
        Plain::sk_to_pk(private)
    }

    fn derive_keypair(seed: &[u8]) -> (Self::PrivateKey, Self::PublicKey) {
        let (private, public) = remember(&[b"derive", seed], || {
            let (private, public) = Plain::derive_keypair(seed);
            Some((private.to_bytes().into(), public.to_bytes().into()))
        })
        .unwrap();
        let private = Deserializable::from_bytes(&private).unwrap();
        (private, Deserializable::from_bytes(&public).unwrap())
    }

    fn decap(
        recipient: &Self::PrivateKey,
        sender: Option<&Self::PublicKey>,
        output: &Self::EncappedKey,
    ) -> Result<SharedSecret<Self>, HpkeError> {
        Plain::decap(recipient, sender, output).map(|secret| SharedSecret(secret.0))
    }

    /// MLS uses only the base mode, which has no sender's key.
    fn encap_with_rng(
        recipient: &Self::PublicKey,
        _: Option<(&Self::PrivateKey, &Self::PublicKey)>,
        random: &mut impl CryptoRng,
    ) -> Result<(SharedSecret<Self>, Self::EncappedKey), HpkeError> {
        let mut seed = [0; 32];
        random.fill_bytes(&mut seed);
        let answer = remember(&[b"encap", &seed, &recipient.to_bytes()], || {
            let random = &mut ChaCha8Rng::from_seed(seed);
            let (secret, output) = Plain::encap_with_rng(recipient, None, random).ok()?;
            Some((secret.0.into(), output.to_bytes().into()))
        });
        let (secret, output) = answer.ok_or(HpkeError::EncapError)?;
        Ok((SharedSecret(secret.into()), Deserializable::from_bytes(&output)?))
    }
}
