//! Making key packages (§10), and the private keys that go with them.

use rand_core::CryptoRng;

use crate::codec::{Decode, Encode, wire_struct};
use crate::error::Error;
use crate::member::Identity;
use crate::suite::{CIPHER_SUITE, HpkePrivateKey, SecretBytes, SignaturePublicKey};
use crate::wire::{
    BASIC_CREDENTIAL, Capabilities, CodePoints, Extension, Extensions, KeyPackage, KeyPackageRef,
    LeafFields, LeafIndex, LeafNode, LeafSource, Lifetime, MLS_10,
};

/// The type of the leaf extension that holds its key package's init key.
const INIT_KEY_EXTENSION: u16 = 0xF0A7;

impl LeafNode {
    /// The key that its Welcome was sealed to, if its package was
    /// [anchored](KeyPackageSecrets::generate_anchored). A tree keeps nothing else of a package.
    pub fn init_key(&self) -> Option<[u8; 32]> {
        self.extensions().get(INIT_KEY_EXTENSION)?.try_into().ok()
    }
}

/// What is the same in all of an identity's leaves.
pub(crate) struct LeafTemplate<'a> {
    credential: &'a [u8],
    signature_key: SignaturePublicKey,
    extension_types: Vec<[u8; 2]>,
}

impl<'a> LeafTemplate<'a> {
    pub(crate) fn new(identity: &'a Identity, also_supports: Option<u16>) -> Self {
        let types = identity.extension_types.iter().copied().chain(also_supports);
        let mut extension_types: Vec<_> =
            types.filter(|&kind| !Extension::is_default(kind)).map(u16::to_be_bytes).collect();
        extension_types.sort_unstable();
        extension_types.dedup();
        let signature_key = identity.signing_key.public_key();
        Self { credential: &identity.credential, signature_key, extension_types }
    }

    pub(crate) fn fields(
        &'a self,
        encryption_key: &'a [u8],
        source: LeafSource<'a>,
    ) -> LeafFields<'a> {
        LeafFields {
            encryption_key,
            signature_key: self.signature_key.as_bytes(),
            credential_type: BASIC_CREDENTIAL,
            credential: self.credential,
            capabilities: Capabilities {
                versions: CodePoints(const { &[MLS_10.to_be_bytes()] }),
                cipher_suites: CodePoints(const { &[CIPHER_SUITE.to_be_bytes()] }),
                extensions: CodePoints(&self.extension_types),
                proposals: CodePoints(&[]),
                credentials: CodePoints(const { &[BASIC_CREDENTIAL.to_be_bytes()] }),
            },
            source,
            // An empty vector.
            extensions: &[0],
        }
    }
}

wire_struct! {
    /// A key package with the private keys that its owner needs to join by it.
    #[derive(Clone, Debug)]
    pub struct KeyPackageSecrets {
        key_package: KeyPackage,
        init_key: HpkePrivateKey,
        leaf_key: HpkePrivateKey,
    }
}

impl KeyPackageSecrets {
    /// A key package to be used once.
    pub fn generate(identity: &Identity, lifetime: Lifetime, rng: &mut dyn CryptoRng) -> Self {
        Self::new(identity, lifetime, None, false, rng)
    }

    /// The same, but its leaf repeats its [init key](LeafNode::init_key). This is not in RFC 9420.
    pub fn generate_anchored(
        identity: &Identity,
        lifetime: Lifetime,
        rng: &mut dyn CryptoRng,
    ) -> Self {
        Self::new(identity, lifetime, None, true, rng)
    }

    /// A key package that may be used again and again when the others have run out (§16.8).
    pub fn generate_last_resort(
        identity: &Identity,
        lifetime: Lifetime,
        rng: &mut dyn CryptoRng,
    ) -> Self {
        Self::new(identity, lifetime, Some(Extension::LAST_RESORT), false, rng)
    }

    /// `marker` is the type of an empty extension for the package to carry.
    fn new(
        identity: &Identity,
        lifetime: Lifetime,
        marker: Option<u16>,
        is_anchored: bool,
        rng: &mut dyn CryptoRng,
    ) -> Self {
        let (init_key, init_public) = HpkePrivateKey::generate(rng);
        let (leaf_key, leaf_public) = HpkePrivateKey::generate(rng);
        let anchor = is_anchored.then_some(INIT_KEY_EXTENSION);
        let with_key = |kind| Extensions::default().with(kind, init_public.as_bytes());
        let in_leaf = anchor.map(with_key).unwrap_or_default().encoded();
        let template = LeafTemplate::new(identity, marker.or(anchor));
        let fields = template.fields(leaf_public.as_bytes(), LeafSource::KeyPackage(lifetime));
        let fields = LeafFields { extensions: &in_leaf, ..fields };
        let node = fields.sign(&identity.signing_key, &[], LeafIndex(0));
        let extensions = marker.iter().fold(Extensions::default(), |all, &kind| all.with(kind, []));
        let key_package =
            KeyPackage::new(init_public.as_bytes(), node, extensions, &identity.signing_key);
        Self { key_package, init_key, leaf_key }
    }

    /// The part to publish.
    pub fn key_package(&self) -> &KeyPackage {
        &self.key_package
    }

    /// The hash by which a Welcome names it.
    pub fn reference(&self) -> KeyPackageRef {
        self.key_package.reference()
    }

    /// Its saved form.
    pub fn to_bytes(&self) -> SecretBytes {
        let keys_len = 8 + self.init_key.expose().len() + self.leaf_key.expose().len();
        SecretBytes::written(self.key_package.encoded().len() + keys_len, |out| self.encode(out))
    }

    /// Reloads the saved form.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, Error> {
        Self::decode_all(bytes).map_err(|_| Error::DamagedState)
    }

    pub(crate) fn init_key(&self) -> &HpkePrivateKey {
        &self.init_key
    }

    pub(crate) fn leaf_key(&self) -> &HpkePrivateKey {
        &self.leaf_key
    }
}
