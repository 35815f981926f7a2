//! AES-128-GCM.

use std::fmt;

use aes_gcm::{AeadInOut, Aes128Gcm, KeyInit};
use zeroize::Zeroizing;

use super::secret::Expander;
use crate::codec::{Decode, Encode, Reader};
use crate::error::Malformed;

pub(crate) const TAG_LEN: usize = 16;

/// A key and a nonce, for one message.
#[derive(Clone, Default)]
pub(crate) struct AeadKey {
    pub(crate) key: Zeroizing<[u8; 16]>,
    pub(crate) nonce: Zeroizing<[u8; 12]>,
}

impl AeadKey {
    pub(crate) const ENCODED_LEN: usize = 16 + 12;

    /// The RFC derives every pair with these two labels (§6.3.2, §9.1, §12.4.3.1).
    pub(crate) fn derive(secret: &Expander, context: &[u8]) -> Self {
        let mut pair = Self::default();
        secret.fill(b"key", context, &mut *pair.key);
        secret.fill(b"nonce", context, &mut *pair.nonce);
        pair
    }

    /// The same key, with the reuse guard mixed into the nonce (§6.3.1).
    pub(crate) fn guarded(&self, guard: [u8; 4]) -> Self {
        let mut pair = self.clone();
        pair.nonce.iter_mut().zip(guard).for_each(|(byte, guard)| *byte ^= guard);
        pair
    }

    pub(crate) fn seal(&self, aad: &[u8], mut text: Vec<u8>) -> Vec<u8> {
        Aes128Gcm::new((&*self.key).into())
            .encrypt_in_place((&*self.nonce).into(), aad, &mut text)
            .expect("a vector is far shorter than GCM's limit");
        text
    }

    pub(crate) fn open(&self, aad: &[u8], ciphertext: &[u8]) -> Option<Vec<u8>> {
        let mut text = ciphertext.to_vec();
        let cipher = Aes128Gcm::new((&*self.key).into());
        cipher.decrypt_in_place((&*self.nonce).into(), aad, &mut text).ok().map(|()| text)
    }
}

impl fmt::Debug for AeadKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("AeadKey(..)")
    }
}

impl Encode for AeadKey {
    fn encode(&self, out: &mut Vec<u8>) {
        (&*self.key, &*self.nonce).encode(out);
    }
}

impl Decode for AeadKey {
    fn decode(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        Ok(Self { key: reader.array()?.into(), nonce: reader.array()?.into() })
    }
}
