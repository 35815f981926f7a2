//! A client's standing offer to be added to a group (§10).

use super::extension::Extensions;
use super::leaf_node::{LeafNode, LeafSource};
use super::message::{Version, mls_message};
use super::numbers::Lifetime;
use crate::codec::{Decode, Encode, Reader};
use crate::error::Malformed;
use crate::suite::{CIPHER_SUITE, Digest, SignaturePublicKey, SigningKey, ref_hash};

const LABEL: &str = "KeyPackageTBS";

/// The hash by which a Welcome names a key package (§5.2).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct KeyPackageRef(pub Digest);

/// A key package, which may not be valid: see [`KeyPackage::validate`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct KeyPackage {
    pub cipher_suite: u16,
    pub init_key: Vec<u8>,
    pub leaf_node: LeafNode,
    pub extensions: Extensions,
    pub signature: Vec<u8>,
}

mls_message!(KeyPackage);

impl KeyPackage {
    pub(crate) fn new(
        init_key: &[u8],
        leaf_node: LeafNode,
        extensions: Extensions,
        key: &SigningKey,
    ) -> Self {
        let (cipher_suite, init_key) = (CIPHER_SUITE, init_key.to_vec());
        let unsigned =
            Self { cipher_suite, init_key, leaf_node, extensions, signature: Vec::new() };
        Self { signature: key.sign(LABEL, &unsigned.signed_part()).into(), ..unsigned }
    }

    /// The hash by which a Welcome names it.
    pub fn reference(&self) -> KeyPackageRef {
        KeyPackageRef(ref_hash("MLS 1.0 KeyPackage Reference", &self.encoded()))
    }

    /// When it may be used. A valid key package always says.
    pub fn lifetime(&self) -> Option<Lifetime> {
        match self.leaf_node.fields().source {
            LeafSource::KeyPackage(lifetime) => Some(lifetime),
            LeafSource::Update | LeafSource::Commit { .. } => None,
        }
    }

    pub(crate) fn is_signed_by(&self, key: &SignaturePublicKey) -> bool {
        key.verify(LABEL, &self.signed_part(), &self.signature)
    }

    fn signed_part(&self) -> Vec<u8> {
        let mut out = (Version, self.cipher_suite).encoded();
        self.init_key.encode(&mut out);
        self.leaf_node.encode(&mut out);
        self.extensions.encode(&mut out);
        out
    }
}

impl Encode for KeyPackage {
    fn encode(&self, out: &mut Vec<u8>) {
        out.extend(self.signed_part());
        self.signature.encode(out);
    }
}

impl Decode for KeyPackage {
    fn decode(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        Version::decode(reader)?;
        Ok(Self {
            cipher_suite: reader.read()?,
            init_key: reader.read()?,
            leaf_node: reader.read()?,
            extensions: reader.read()?,
            signature: reader.read()?,
        })
    }
}
