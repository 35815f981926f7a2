//! Cipher suite 1, and the RFC's labelled forms of its primitives (§5).
//!
//! This is the only module that names a cryptographic library or knows a key's length. Another
//! suite would be another module with these exports.

mod aead;
mod agreement;
mod claim;
mod envelope;
mod field;
mod hash;
mod hpke;
#[cfg(not(target_family = "wasm"))]
mod kem;
mod secret;
mod signature;

pub use agreement::{AgreementKey, MacKey};
pub use hash::{Digest, hash};
pub use secret::SecretBytes;
pub use signature::{Deferred, SIGNATURE_LEN, SignaturePublicKey, SigningKey};

pub(crate) use aead::{AeadKey, TAG_LEN};
pub(crate) use claim::Claim;
pub(crate) use hash::{HASH_LEN, ref_hash};
pub(crate) use hpke::{HpkePrivateKey, HpkePublicKey};
pub(crate) use secret::{MAX_EXPAND_LEN, Secret};

/// `MLS_128_DHKEMX25519_AES128GCM_SHA256_Ed25519`.
pub(crate) const CIPHER_SUITE: u16 = 1;
