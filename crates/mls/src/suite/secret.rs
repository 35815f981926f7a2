//! Secrets, which are wiped when dropped and never printed, and what HKDF and HMAC make of them.

use std::fmt;
use std::ops::Deref;

use hkdf::Hkdf;
use hmac::{Hmac, KeyInit, Mac};
use rand_core::CryptoRng;
use sha2::Sha256;
use zeroize::{Zeroize, Zeroizing};

use super::hash::{Digest, HASH_LEN, LABEL_PREFIX};
use crate::codec::{Decode, Encode, Length, Reader};
use crate::error::Malformed;

/// The most that one expansion can give.
pub(crate) const MAX_EXPAND_LEN: usize = 255 * HASH_LEN;

/// A secret as long as the hash.
#[derive(Clone)]
pub(crate) struct Secret(Zeroizing<Digest>);

impl Secret {
    pub(crate) const ENCODED_LEN: usize = 1 + HASH_LEN;

    pub(crate) fn zero() -> Self {
        Self(Zeroizing::default())
    }

    pub(crate) fn filled(fill: impl FnOnce(&mut [u8])) -> Self {
        let mut secret = Self::zero();
        fill(&mut *secret.0);
        secret
    }

    pub(crate) fn random(rng: &mut dyn CryptoRng) -> Self {
        Self::filled(|bytes| rng.fill_bytes(bytes))
    }

    pub(crate) fn expose(&self) -> &Digest {
        &self.0
    }

    /// `KDF.Extract`, with this as the salt.
    pub(crate) fn extract(&self, input: &[u8]) -> Self {
        let (mut key, _) = Hkdf::<Sha256>::extract(Some(self.expose()), input);
        let secret = Self::filled(|bytes| bytes.copy_from_slice(&key));
        key.zeroize();
        secret
    }

    /// Keys the KDF once, for several expansions.
    pub(crate) fn expander(&self) -> Expander {
        Expander(Hkdf::from_prk(self.expose()).expect("a secret is as long as the hash"))
    }

    /// `ExpandWithLabel` to the hash's length.
    pub(crate) fn expand(&self, label: &[u8], context: &[u8]) -> Self {
        self.expander().secret(label, context)
    }

    /// `DeriveSecret`.
    pub(crate) fn derive(&self, label: &[u8]) -> Self {
        self.expand(label, &[])
    }

    pub(super) fn hmac(&self, data: &[u8]) -> Hmac<Sha256> {
        let keyed = Hmac::<Sha256>::new_from_slice(self.expose());
        keyed.expect("HMAC takes a key of any length").chain_update(data)
    }

    pub(crate) fn mac(&self, data: &[u8]) -> Digest {
        self.hmac(data).finalize().into_bytes().into()
    }

    /// In constant time.
    pub(crate) fn verify_mac(&self, data: &[u8], tag: &[u8]) -> bool {
        self.hmac(data).verify_slice(tag).is_ok()
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Secret(..)")
    }
}

impl Encode for Secret {
    fn encode(&self, out: &mut Vec<u8>) {
        self.0[..].encode(out);
    }
}

impl Decode for Secret {
    fn decode(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        reader.opaque_array().map(|bytes| Self(Zeroizing::new(bytes)))
    }
}

/// The KDF, keyed with one secret.
pub(crate) struct Expander(Hkdf<Sha256>);

impl Expander {
    /// `ExpandWithLabel` (§8). `out` has at most [`MAX_EXPAND_LEN`] bytes.
    pub(crate) fn fill(&self, label: &[u8], context: &[u8], out: &mut [u8]) {
        let length = (out.len() as u16).to_be_bytes();
        let headers = [LABEL_PREFIX.len() + label.len(), context.len()].map(Length::of);
        let info =
            [&length, headers[0].as_bytes(), LABEL_PREFIX, label, headers[1].as_bytes(), context];
        self.0.expand_multi_info(&info, out).expect("callers bound the length");
    }

    pub(crate) fn secret(&self, label: &[u8], context: &[u8]) -> Secret {
        Secret::filled(|bytes| self.fill(label, context, bytes))
    }
}

/// Bytes that may hold secrets: they are wiped when dropped, and never printed.
#[derive(Clone)]
pub struct SecretBytes(Zeroizing<Vec<u8>>);

impl SecretBytes {
    /// What `write` appends. It must fit in `capacity`: growing would leave a copy behind.
    pub(crate) fn written(capacity: usize, write: impl FnOnce(&mut Vec<u8>)) -> Self {
        let mut bytes = Zeroizing::new(Vec::with_capacity(capacity));
        write(&mut bytes);
        debug_assert!(bytes.len() <= capacity);
        Self(bytes)
    }
}

impl From<Vec<u8>> for SecretBytes {
    fn from(bytes: Vec<u8>) -> Self {
        Self(Zeroizing::new(bytes))
    }
}

impl Deref for SecretBytes {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.0
    }
}

impl AsRef<[u8]> for SecretBytes {
    fn as_ref(&self) -> &[u8] {
        self
    }
}

impl fmt::Debug for SecretBytes {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "SecretBytes({} bytes)", self.len())
    }
}
