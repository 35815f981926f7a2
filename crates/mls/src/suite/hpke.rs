//! HPKE (RFC 9180) in base mode, with X25519, HKDF-SHA256 and AES-128-GCM.

use curve25519_dalek::constants::X25519_LOW_ORDER_POINTS;
use hpke::aead::AesGcm128;
use hpke::kdf::HkdfSha256;
#[cfg(target_family = "wasm")]
use hpke::kem::X25519HkdfSha256 as Kem;
use hpke::{Deserializable, Kem as _, OpModeR, OpModeS, Serializable};
use rand_core::CryptoRng;

use super::field::is_reduced;
use super::hash::labelled;
#[cfg(not(target_family = "wasm"))]
use super::kem::Kem;
use super::secret::{Secret, SecretBytes};
use crate::codec::{Decode, Encode, Reader, wire_struct};
use crate::error::Malformed;

type LibraryPublicKey = <Kem as hpke::Kem>::PublicKey;
type LibraryPrivateKey = <Kem as hpke::Kem>::PrivateKey;
type KemOutput = <Kem as hpke::Kem>::EncappedKey;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct HpkePublicKey([u8; 32]);

impl HpkePublicKey {
    /// Refuses a point of small order, since nobody could encrypt to it and so nobody could
    /// commit, and an unreduced one, since it would pass for a key other than its own.
    pub(crate) fn parse(bytes: &[u8]) -> Option<Self> {
        let key: [u8; 32] = bytes.try_into().ok()?;
        let small = X25519_LOW_ORDER_POINTS.iter().any(|point| point.0 == key);
        (is_reduced(&key) && !small).then_some(Self(key))
    }

    pub(crate) fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    /// `EncryptWithLabel` (§5.1.3). Returns the KEM output and the ciphertext.
    pub(crate) fn seal(
        &self,
        label: &str,
        context: &[u8],
        plaintext: &[u8],
        mut rng: &mut dyn CryptoRng,
    ) -> Option<(Vec<u8>, Vec<u8>)> {
        let (key, info) = (LibraryPublicKey::from_bytes(&self.0).ok()?, labelled(label, context));
        let sealed = hpke::single_shot_seal_with_rng::<AesGcm128, HkdfSha256, Kem>(
            &OpModeS::Base,
            &key,
            &info,
            plaintext,
            &[],
            &mut rng,
        );
        sealed.ok().map(|(kem_output, ciphertext)| (kem_output.to_bytes().to_vec(), ciphertext))
    }

    /// Makes a secret for this key's holder to [export](HpkePrivateKey::receive_export). Returns
    /// the KEM output with it.
    pub(crate) fn send_export(
        &self,
        context: &[u8],
        mut rng: &mut dyn CryptoRng,
    ) -> Option<(Vec<u8>, Secret)> {
        let key = LibraryPublicKey::from_bytes(&self.0).ok()?;
        let (kem_output, sender) = hpke::setup_sender_with_rng::<AesGcm128, HkdfSha256, Kem>(
            &OpModeS::Base,
            &key,
            &[],
            &mut rng,
        )
        .ok()?;
        let secret = Secret::filled(|out| sender.export(context, out).expect(SHORT_EXPORT));
        Some((kem_output.to_bytes().to_vec(), secret))
    }
}

const SHORT_EXPORT: &str = "one hash's length can always be exported";

impl Encode for HpkePublicKey {
    fn encode(&self, out: &mut Vec<u8>) {
        self.as_bytes().encode(out);
    }
}

/// Checks only the length. A key from another party must also [parse](HpkePublicKey::parse).
impl Decode for HpkePublicKey {
    fn decode(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        reader.opaque_array().map(Self)
    }
}

wire_struct! {
    #[derive(Clone, Debug)]
    pub(crate) struct HpkePrivateKey {
        scalar: Secret,
    }
}

impl HpkePrivateKey {
    /// `KEM.DeriveKeyPair`.
    pub(crate) fn derive(seed: &Secret) -> (Self, HpkePublicKey) {
        let (private, public) = Kem::derive_keypair(seed.expose());
        let scalar = Secret::filled(|out| private.write_exact(out));
        (Self { scalar }, HpkePublicKey(public.to_bytes().into()))
    }

    pub(super) fn from_scalar(scalar: Secret) -> Self {
        Self { scalar }
    }

    pub(crate) fn generate(rng: &mut dyn CryptoRng) -> (Self, HpkePublicKey) {
        Self::derive(&Secret::random(rng))
    }

    pub(crate) fn expose(&self) -> &[u8] {
        self.scalar.expose()
    }

    /// `DecryptWithLabel` (§5.1.3).
    pub(crate) fn open(
        &self,
        label: &str,
        context: &[u8],
        kem_output: &[u8],
        ciphertext: &[u8],
    ) -> Option<SecretBytes> {
        let key = LibraryPrivateKey::from_bytes(self.expose()).ok()?;
        let (kem_output, info) =
            (KemOutput::from_bytes(kem_output).ok()?, labelled(label, context));
        let opened = hpke::single_shot_open::<AesGcm128, HkdfSha256, Kem>(
            &OpModeR::Base,
            &key,
            &kem_output,
            &info,
            ciphertext,
            &[],
        );
        opened.ok().map(SecretBytes::from)
    }

    pub(crate) fn receive_export(&self, kem_output: &[u8], context: &[u8]) -> Option<Secret> {
        let key = LibraryPrivateKey::from_bytes(self.expose()).ok()?;
        let kem_output = KemOutput::from_bytes(kem_output).ok()?;
        let receiver = hpke::setup_receiver::<AesGcm128, HkdfSha256, Kem>(
            &OpModeR::Base,
            &key,
            &kem_output,
            &[],
        )
        .ok()?;
        Some(Secret::filled(|out| receiver.export(context, out).expect(SHORT_EXPORT)))
    }
}
