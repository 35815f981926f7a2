//! How a federation identifies itself to push services (VAPID, RFC 8292).

use std::io::ErrorKind;
use std::path::Path;
use std::sync::Arc;

use aws_lc_rs::rand::SystemRandom;
use aws_lc_rs::signature::{ECDSA_P256_SHA256_FIXED_SIGNING, EcdsaKeyPair, KeyPair};
use base64::prelude::{BASE64_URL_SAFE_NO_PAD as BASE64, Engine};
use bytes::Bytes;
use foldhash::HashMap;
use rustls::pki_types::PrivatePkcs8KeyDer;
use rustls::pki_types::pem::PemObject;
use serde_json::json;

use crate::file::{self, FileError};

/// The key's file, in the federation's folder and in each node's.
pub(crate) const KEY_FILE: &str = "push.key";
/// A token is used for half of its life. The RFC allows up to a day.
const TOKEN_LIFE_S: u64 = 12 * 3600;
const CACHED_TOKENS: usize = 1024;

/// A federation's P-256 signing key.
pub(crate) struct VapidKey(EcdsaKeyPair);

impl VapidKey {
    /// `None` if there is no such file.
    pub(crate) fn load(path: &Path) -> Result<Option<Self>, FileError> {
        let invalid = || FileError::invalid(path, "not a P-256 private key in PEM");
        match file::read(path) {
            Err(FileError::Unreadable { error, .. }) if error.kind() == ErrorKind::NotFound => {
                Ok(None)
            }
            pem => Self::parse(pem?.as_bytes()).map(Some).ok_or_else(invalid),
        }
    }

    pub(crate) fn parse(pem: &[u8]) -> Option<Self> {
        let der = PrivatePkcs8KeyDer::from_pem_slice(pem).ok()?;
        let algorithm = &ECDSA_P256_SHA256_FIXED_SIGNING;
        EcdsaKeyPair::from_pkcs8(algorithm, der.secret_pkcs8_der()).ok().map(Self)
    }

    /// An uncompressed point.
    pub(crate) fn public_key(&self) -> Bytes {
        Bytes::copy_from_slice(self.0.public_key().as_ref())
    }
}

/// Makes `Authorization` headers, and reuses each service's, as Apple's requires.
pub(crate) struct Vapid {
    key: VapidKey,
    contact: String,
    /// By origin, each with when it was made.
    headers: HashMap<String, (u64, Arc<str>)>,
}

impl Vapid {
    pub(crate) fn new(key: VapidKey, contact: String) -> Self {
        Self { key, contact, headers: HashMap::default() }
    }

    pub(crate) fn authorization(&mut self, origin: &str, now_s: u64) -> Arc<str> {
        let is_fresh = |it: &&(u64, _)| (it.0..it.0 + TOKEN_LIFE_S / 2).contains(&now_s);
        if let Some((_, header)) = self.headers.get(origin).filter(is_fresh) {
            return Arc::clone(header);
        }
        let claims = json!({ "aud": origin, "exp": now_s + TOKEN_LIFE_S, "sub": self.contact });
        let parts = [r#"{"typ":"JWT","alg":"ES256"}"#, &claims.to_string()];
        let signed = parts.map(|part| BASE64.encode(part)).join(".");
        let signature = self.key.0.sign(&SystemRandom::new(), signed.as_bytes());
        let signature = BASE64.encode(signature.expect("a key that has parsed can sign"));
        let key = BASE64.encode(self.key.public_key());
        let header = Arc::from(format!("vapid t={signed}.{signature}, k={key}"));
        if self.headers.len() >= CACHED_TOKENS {
            self.headers.clear();
        }
        self.headers.insert(origin.into(), (now_s, Arc::clone(&header)));
        header
    }
}
