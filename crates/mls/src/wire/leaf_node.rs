//! A member's signed description of itself (§7.2).
//!
//! Leaves are most of a tree's memory, and are hashed more often than read. So a leaf is kept as
//! its encoding, in one shared allocation, and is parsed in place when a field is wanted.

use std::sync::Arc;

use super::extension::Extensions;
use super::numbers::{LeafIndex, Lifetime};
use crate::codec::{Decode, Encode, Reader};
use crate::error::Malformed;
use crate::suite::{Claim, SignaturePublicKey, SigningKey};

/// The only credential type that groups accept.
pub const BASIC_CREDENTIAL: u16 = 1;

const LABEL: &str = "LeafNodeTBS";
const WELL_FORMED: &str = "a leaf is parsed before it is kept";

/// A well-formed `LeafNode`. Cloning is O(1).
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LeafNode(Arc<[u8]>);

/// The fields of a leaf, but for its signature.
#[derive(Clone, Copy, Debug)]
pub struct LeafFields<'a> {
    pub encryption_key: &'a [u8],
    pub signature_key: &'a [u8],
    pub credential_type: u16,
    /// The credential's one vector: for a basic credential, the identity.
    pub credential: &'a [u8],
    pub capabilities: Capabilities<'a>,
    pub source: LeafSource<'a>,
    /// An encoded [`Extensions`].
    pub(crate) extensions: &'a [u8],
}

#[derive(Clone, Copy, Debug)]
pub struct Capabilities<'a> {
    pub versions: CodePoints<'a>,
    pub cipher_suites: CodePoints<'a>,
    pub extensions: CodePoints<'a>,
    pub proposals: CodePoints<'a>,
    pub credentials: CodePoints<'a>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LeafSource<'a> {
    KeyPackage(Lifetime),
    Update,
    Commit { parent_hash: &'a [u8] },
}

/// A list of 16-bit values, as encoded.
#[derive(Clone, Copy, Debug)]
pub struct CodePoints<'a>(pub &'a [[u8; 2]]);

impl<'a> CodePoints<'a> {
    /// Whether all of `wanted` are in the list. Both may be hostile, so this is not quadratic.
    pub fn includes(&self, wanted: impl IntoIterator<Item = u16>) -> bool {
        let mut wanted = wanted.into_iter().map(u16::to_be_bytes);
        if self.0.len() <= 32 {
            return wanted.all(|value| self.0.contains(&value));
        }
        let mut sorted = self.0.to_vec();
        sorted.sort_unstable();
        wanted.all(|value| sorted.binary_search(&value).is_ok())
    }

    /// The list, with this one at its end unless it is there already.
    pub(crate) fn with(&self, another: Option<u16>) -> Vec<[u8; 2]> {
        let new = another.map(u16::to_be_bytes).filter(|it| !self.0.contains(it));
        self.0.iter().copied().chain(new).collect()
    }

    fn read(reader: &mut Reader<'a>) -> Result<Self, Malformed> {
        match reader.opaque()?.as_chunks() {
            (values, []) => Ok(Self(values)),
            _ => Err(Malformed::Length),
        }
    }
}

impl LeafNode {
    pub fn fields(&self) -> LeafFields<'_> {
        LeafFields::read(&mut Reader::new(&self.0)).expect(WELL_FORMED)
    }

    pub fn encryption_key(&self) -> &[u8] {
        Reader::new(&self.0).opaque().expect(WELL_FORMED)
    }

    pub fn signature_key(&self) -> &[u8] {
        let mut reader = Reader::new(&self.0);
        reader.opaque().and_then(|_| reader.opaque()).expect(WELL_FORMED)
    }

    pub fn credential(&self) -> &[u8] {
        self.fields().credential
    }

    pub fn extensions(&self) -> Extensions {
        Extensions::decode_all(self.fields().extensions).expect(WELL_FORMED)
    }

    pub(crate) fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    /// That `key` signed this leaf for this place; `None` if it plainly did not.
    pub(crate) fn claim(
        &self,
        key: &SignaturePublicKey,
        group_id: &[u8],
        leaf: LeafIndex,
    ) -> Option<Claim> {
        let mut reader = Reader::new(&self.0);
        let fields = LeafFields::read(&mut reader).expect(WELL_FORMED);
        let mut signed = self.0[..self.0.len() - reader.rest().len()].to_vec();
        fields.source.bind(group_id, leaf, &mut signed);
        Claim::new(key.as_bytes(), LABEL, &signed, reader.opaque().expect(WELL_FORMED))
    }
}

impl Encode for LeafNode {
    fn encode(&self, out: &mut Vec<u8>) {
        out.extend_from_slice(&self.0);
    }
}

impl Decode for LeafNode {
    fn decode(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        let start = reader.rest();
        Extensions::decode_all(LeafFields::read(reader)?.extensions)?;
        reader.opaque()?;
        Ok(Self(start[..start.len() - reader.rest().len()].into()))
    }
}

impl<'a> LeafFields<'a> {
    /// Signs these fields for a place in a group, which a key package's leaf ignores.
    pub fn sign(&self, key: &SigningKey, group_id: &[u8], leaf: LeafIndex) -> LeafNode {
        let mut out = self.encoded();
        let fields_len = out.len();
        self.source.bind(group_id, leaf, &mut out);
        let signature = key.sign(LABEL, &out);
        out.truncate(fields_len);
        signature[..].encode(&mut out);
        LeafNode(out.into())
    }

    fn read(reader: &mut Reader<'a>) -> Result<Self, Malformed> {
        Ok(Self {
            encryption_key: reader.opaque()?,
            signature_key: reader.opaque()?,
            credential_type: reader.read()?,
            credential: reader.opaque()?,
            capabilities: Capabilities {
                versions: CodePoints::read(reader)?,
                cipher_suites: CodePoints::read(reader)?,
                extensions: CodePoints::read(reader)?,
                proposals: CodePoints::read(reader)?,
                credentials: CodePoints::read(reader)?,
            },
            source: match reader.byte()? {
                1 => LeafSource::KeyPackage(reader.read()?),
                2 => LeafSource::Update,
                3 => LeafSource::Commit { parent_hash: reader.opaque()? },
                _ => return Err(Malformed::Discriminant),
            },
            extensions: {
                let start = reader.rest();
                reader.opaque()?;
                &start[..start.len() - reader.rest().len()]
            },
        })
    }
}

impl Encode for LeafFields<'_> {
    fn encode(&self, out: &mut Vec<u8>) {
        (self.encryption_key, self.signature_key).encode(out);
        (self.credential_type, self.credential).encode(out);
        let Capabilities { versions, cipher_suites, extensions, proposals, credentials } =
            self.capabilities;
        for list in [versions, cipher_suites, extensions, proposals, credentials] {
            list.0.as_flattened().encode(out);
        }
        match self.source {
            LeafSource::KeyPackage(lifetime) => ([1], lifetime).encode(out),
            LeafSource::Update => out.push(2),
            LeafSource::Commit { parent_hash } => ([3], parent_hash).encode(out),
        }
        out.extend_from_slice(self.extensions);
    }
}

impl LeafSource<'_> {
    /// Appends what the signature covers beyond the fields.
    fn bind(&self, group_id: &[u8], leaf: LeafIndex, signed: &mut Vec<u8>) {
        if !matches!(self, Self::KeyPackage(_)) {
            (group_id, leaf).encode(signed);
        }
    }
}
