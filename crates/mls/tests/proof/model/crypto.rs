//! Cipher suite 1 and the RFC's labelled operations on it (§5, §8).

use std::cell::RefCell;

use aes_gcm::aead::{Aead, Payload};
use aes_gcm::{Aes128Gcm, KeyInit};
use ed25519_dalek::{Signer, SigningKey};
use hkdf::Hkdf;
use hpke::aead::AesGcm128;
use hpke::kdf::HkdfSha256;
use hpke::{Deserializable, Kem, OpModeR, OpModeS, Serializable};
use rand_chacha::ChaCha8Rng;
use rand_core::{Rng, SeedableRng};
use sha2::{Digest, Sha256};

use super::wire::{cat, opaque};
use crate::X25519;

thread_local!(static RANDOM: RefCell<ChaCha8Rng> = RefCell::new(ChaCha8Rng::seed_from_u64(0)));

pub(crate) fn reseed(seed: u64) {
    RANDOM.set(ChaCha8Rng::seed_from_u64(seed));
}

/// The next 32 bytes of this thread's stream.
pub(crate) fn fresh() -> Vec<u8> {
    let mut bytes = vec![0; 32];
    RANDOM.with_borrow_mut(|random| random.fill_bytes(&mut bytes));
    bytes
}

pub(crate) fn hash(bytes: &[u8]) -> Vec<u8> {
    Sha256::digest(bytes).to_vec()
}

pub(crate) fn reference(label: &str, value: &[u8]) -> Vec<u8> {
    hash(&labelled(label, value))
}

/// `KDF.Extract`, which in this suite is also `MAC`.
pub(crate) fn extract(salt: &[u8], input: &[u8]) -> Vec<u8> {
    Hkdf::<Sha256>::extract(Some(salt), input).0.to_vec()
}

pub(crate) fn expand(secret: &[u8], label: &str, context: &[u8], length: u16) -> Vec<u8> {
    let mut output = vec![0; length.into()];
    let info = cat![length.to_be_bytes(), labelled(label, context)];
    Hkdf::<Sha256>::from_prk(secret).unwrap().expand(&info, &mut output).unwrap();
    output
}

pub(crate) fn derive(secret: &[u8], label: &str) -> Vec<u8> {
    expand(secret, label, &[], 32)
}

fn labelled(label: &str, content: &[u8]) -> Vec<u8> {
    cat![opaque(format!("MLS 1.0 {label}").as_bytes()), opaque(content)]
}

pub(crate) fn signer() -> SigningKey {
    SigningKey::from_bytes(&fresh().try_into().unwrap())
}

pub(crate) fn sign(signer: &SigningKey, label: &str, content: &[u8]) -> Vec<u8> {
    signer.sign(&labelled(label, content)).to_bytes().to_vec()
}

/// An AEAD key and nonce.
pub(crate) struct Cipher {
    pub(crate) key: Vec<u8>,
    pub(crate) nonce: Vec<u8>,
}

impl Cipher {
    pub(crate) fn new(secret: &[u8], context: &[u8]) -> Self {
        Self {
            key: expand(secret, "key", context, 16),
            nonce: expand(secret, "nonce", context, 12),
        }
    }

    pub(crate) fn seal(&self, aad: &[u8], msg: &[u8]) -> Vec<u8> {
        let cipher = Aes128Gcm::new_from_slice(&self.key).unwrap();
        cipher.encrypt(self.nonce[..].try_into().unwrap(), Payload { msg, aad }).unwrap()
    }

    pub(crate) fn open(&self, aad: &[u8], msg: &[u8]) -> Option<Vec<u8>> {
        let cipher = Aes128Gcm::new_from_slice(&self.key).unwrap();
        cipher.decrypt(self.nonce[..].try_into().unwrap(), Payload { msg, aad }).ok()
    }
}

/// The private and public HPKE keys that `secret` stands for.
pub(crate) fn key_pair(secret: &[u8]) -> (Vec<u8>, Vec<u8>) {
    let (private, public) = X25519::derive_keypair(secret);
    (private.to_bytes().to_vec(), public.to_bytes().to_vec())
}

pub(crate) fn public_key(private: &[u8]) -> Vec<u8> {
    X25519::sk_to_pk(&Deserializable::from_bytes(private).unwrap()).to_bytes().to_vec()
}

pub(crate) fn fresh_key() -> Vec<u8> {
    key_pair(&fresh()).1
}

/// An `HPKECiphertext`.
#[derive(Clone)]
pub(crate) struct Sealed {
    pub(crate) kem_output: Vec<u8>,
    pub(crate) ciphertext: Vec<u8>,
}

impl Sealed {
    /// `EncryptWithLabel`. Gives zeros if `key` is no usable key.
    pub(crate) fn new(key: &[u8], label: &str, context: &[u8], plaintext: &[u8]) -> Self {
        let info = labelled(label, context);
        let sealed = Deserializable::from_bytes(key).and_then(|key| {
            RANDOM.with_borrow_mut(|random| {
                let seal = hpke::single_shot_seal_with_rng::<AesGcm128, HkdfSha256, X25519>;
                seal(&OpModeS::Base, &key, &info, plaintext, &[], random)
            })
        });
        let zeros = Self { kem_output: vec![0; 32], ciphertext: vec![0; 48] };
        sealed.map_or(zeros, |(kem_output, ciphertext)| Self {
            kem_output: kem_output.to_bytes().to_vec(),
            ciphertext,
        })
    }

    pub(crate) fn open(&self, private: &[u8], label: &str, context: &[u8]) -> Option<Vec<u8>> {
        hpke::single_shot_open::<AesGcm128, HkdfSha256, X25519>(
            &OpModeR::Base,
            &Deserializable::from_bytes(private).ok()?,
            &Deserializable::from_bytes(&self.kem_output).ok()?,
            &labelled(label, context),
            &self.ciphertext,
            &[],
        )
        .ok()
    }

    pub(crate) fn encode(&self) -> Vec<u8> {
        cat![opaque(&self.kem_output), opaque(&self.ciphertext)]
    }
}

/// The KEM output and init secret with which an outsider enters a group (§8.3).
pub(crate) fn external_init(external_pub: &[u8]) -> (Vec<u8>, Vec<u8>) {
    let key = Deserializable::from_bytes(external_pub).unwrap();
    let (kem_output, context) = RANDOM.with_borrow_mut(|random| {
        let setup = hpke::setup_sender_with_rng::<AesGcm128, HkdfSha256, X25519>;
        setup(&OpModeS::Base, &key, &[], random).unwrap()
    });
    let mut secret = vec![0; 32];
    context.export(b"MLS 1.0 external init secret", &mut secret).unwrap();
    (kem_output.to_bytes().to_vec(), secret)
}
