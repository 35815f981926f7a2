//! A group's name and topic: their digests in the group context, and the texts that match those.

use bytes::Bytes;
use hawser_mls::rand_core::CryptoRng;
use hawser_mls::{Extensions, Group, SIGNATURE_LEN, hash};

use crate::identity::Identity;
use crate::limits::NAME_BYTES;
use crate::policy::POLICY_EXTENSION;
use crate::statement::Statement;
use crate::wire::{GroupId, GroupName, LabelDigests, LabelText, LabelTexts, Message, Policy};

const SALT_BYTES: usize = 16;
/// Sealed texts are padded to this size, which is more than a name and a topic take.
const SEALED_BYTES: usize = 2 * (NAME_BYTES + 32);

impl LabelDigests {
    /// The digests among a group context's extensions.
    pub fn of(extensions: &Extensions) -> Self {
        extensions.get(POLICY_EXTENSION).and_then(|it| Self::decode(it).ok()).unwrap_or_default()
    }

    /// The extensions of a group with these digests and this policy.
    pub fn to_extensions(&self, policy: &Policy) -> Extensions {
        let data = [policy.encode_to_vec(), self.encode_to_vec()].concat();
        Extensions::default().with(POLICY_EXTENSION, data)
    }

    /// The digests once these texts have been set.
    #[must_use]
    pub fn with(self, texts: &LabelTexts) -> Self {
        let [name, topic] = texts.halves().map(|it| it.map(LabelText::digest));
        Self { name: name.unwrap_or(self.name), topic: topic.unwrap_or(self.topic) }
    }

    /// The name's, and then the topic's.
    pub fn halves(&self) -> [&Bytes; 2] {
        [&self.name, &self.topic]
    }
}

impl LabelText {
    /// This text with a new salt, which keeps a relay from guessing it by its digest.
    pub fn new(text: &str, rng: &mut impl CryptoRng) -> Self {
        let mut salt = vec![0; SALT_BYTES];
        rng.fill_bytes(&mut salt);
        Self { text: text.into(), salt: salt.into() }
    }

    /// This text with a salt that is derived from a secret, so that its holder can compute it again.
    pub fn derived(text: &str, secret: &[u8]) -> Self {
        let salt = hash(&[b"hawser label salt", secret])[..SALT_BYTES].to_vec();
        Self { text: text.into(), salt: salt.into() }
    }

    /// Whether it is within the limits, and has this digest.
    pub fn matches(&self, digest: &[u8]) -> bool {
        self.salt.len() == SALT_BYTES && self.text.len() <= NAME_BYTES && self.digest() == digest
    }

    fn digest(&self) -> Bytes {
        hash(&[b"hawser label", &self.salt, self.text.as_bytes()]).to_vec().into()
    }
}

impl LabelTexts {
    /// The name, and then the topic.
    pub fn halves(&self) -> [Option<&LabelText>; 2] {
        [self.name.as_ref(), self.topic.as_ref()]
    }

    /// The same, for halves that have no digest.
    pub fn signed_halves(&self) -> [Option<&GroupName>; 2] {
        [self.signed_name.as_ref(), self.signed_topic.as_ref()]
    }

    /// Encrypts these for the commit that sets them, and that ends the epoch of `keys`.
    pub fn seal(&self, keys: &Group) -> Bytes {
        let mut bytes = self.encode_length_delimited_to_vec();
        bytes.resize(SEALED_BYTES, 0);
        apply_keystream(&mut bytes, &LabelDigests::of(keys.public().extensions()).with(self), keys);
        bytes.into()
    }

    /// Decrypts what came with the commit that set these digests. Only they authenticate it.
    pub fn open(sealed: &[u8], digests: &LabelDigests, keys: &Group) -> Option<Self> {
        let mut bytes = <[u8; SEALED_BYTES]>::try_from(sealed).ok()?;
        apply_keystream(&mut bytes, digests, keys);
        Self::decode_length_delimited(&bytes[..]).ok()
    }
}

/// The exporter (RFC 9420 §8.5) gives the keystream. The digests fix the plaintext, so no two share one.
fn apply_keystream(bytes: &mut [u8], digests: &LabelDigests, keys: &Group) {
    let stream = keys.export_secret(b"hawser label", &digests.encode_to_vec(), SEALED_BYTES);
    let stream = stream.expect("that is far less than the exporter can give");
    bytes.iter_mut().zip(stream.iter()).for_each(|(byte, key)| *byte ^= key);
}

impl GroupName {
    /// This text as a group's name, signed by this device.
    pub fn new(group: GroupId, text: &str, signer: &Identity) -> Self {
        let name = Self { text: text.into(), signer: signer.device(), ..Self::default() };
        Self { signature: Statement::name(group, &name).sign(signer.key()), ..name }
    }

    /// Whether it is within the limits.
    pub fn fits(&self) -> bool {
        self.text.len() <= NAME_BYTES && self.signature.len() <= SIGNATURE_LEN
    }

    /// Whether this key signed it for this group.
    pub fn is_signed_by(&self, group: GroupId, key: &[u8]) -> bool {
        Statement::name(group, self).is_signed_by(key, &self.signature)
    }
}
