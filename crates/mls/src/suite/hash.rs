//! SHA-256, and the labels that keep its uses apart.

use sha2::{Digest as _, Sha256};

use crate::codec::{Encode, Length};

pub(crate) const HASH_LEN: usize = 32;

pub(super) const LABEL_PREFIX: &[u8] = b"MLS 1.0 ";

/// An output of the suite's hash.
pub type Digest = [u8; HASH_LEN];

/// The suite's hash of `parts`, joined with nothing between them.
pub fn hash(parts: &[&[u8]]) -> Digest {
    let mut hasher = Sha256::new();
    parts.iter().for_each(|part| hasher.update(part));
    hasher.finalize().into()
}

/// `RefHash` (§5.2).
pub(crate) fn ref_hash(label: &str, value: &[u8]) -> Digest {
    hash(&[&label.as_bytes().encoded(), Length::of(value.len()).as_bytes(), value])
}

/// A `SignContent` or an `EncryptContext` (§5.1.2, §5.1.3).
pub(super) fn labelled(label: &str, content: &[u8]) -> Vec<u8> {
    let mut out = Vec::with_capacity(label.len() + content.len() + 16);
    out.extend(Length::of(LABEL_PREFIX.len() + label.len()).as_bytes());
    out.extend(LABEL_PREFIX);
    out.extend(label.as_bytes());
    content.encode(&mut out);
    out
}
