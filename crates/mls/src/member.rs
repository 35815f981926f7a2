//! Who is in a group (§5.3).

use crate::codec::{Decode, Encode, Reader};
use crate::error::{Error, Violation};
use crate::suite::{HpkePublicKey, SignaturePublicKey, SigningKey};
use crate::wire::{Epoch, LeafIndex, LeafNode};

/// The application's stable name for a client. No two leaves of a tree share one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct MemberId(pub [u8; 16]);

/// What a client puts in its own leaves.
#[derive(Clone, Debug)]
pub struct Identity {
    /// Signs its leaves and messages.
    pub signing_key: SigningKey,
    /// The identity bytes of its basic credential.
    pub credential: Vec<u8>,
    /// The extension types from outside the RFC that it supports. A group admits only clients
    /// that list every such type in its context.
    pub extension_types: Vec<u16>,
}

impl Identity {
    /// An identity that supports only the RFC's own extensions.
    pub fn new(signing_key: SigningKey, credential: impl Into<Vec<u8>>) -> Self {
        Self { signing_key, credential: credential.into(), extension_types: Vec::new() }
    }
}

/// The occupant of a leaf in some epoch. Cloning is O(1).
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Member {
    leaf: LeafIndex,
    id: MemberId,
    node: LeafNode,
    since: Epoch,
}

impl Member {
    /// Seats `node`, whose keys must be of the suite.
    pub(crate) fn new(leaf: LeafIndex, id: MemberId, node: LeafNode) -> Result<Self, Violation> {
        HpkePublicKey::parse(node.encryption_key()).ok_or(Violation::PublicKey)?;
        SignaturePublicKey::from_slice(node.signature_key()).ok_or(Violation::PublicKey)?;
        Ok(Self { leaf, id, node, since: Epoch(0) })
    }

    pub(crate) fn joined_in(self, since: Epoch) -> Self {
        Self { since, ..self }
    }

    /// The first epoch of its unbroken membership, if the group
    /// [records that](crate::CredentialCheck::records_seniority), or else 0. A commit that removes a
    /// client and brings it back, as a resync does, is no break.
    pub fn since(&self) -> Epoch {
        self.since
    }

    /// Its place in the tree, which another client may take once it has gone.
    pub fn leaf(&self) -> LeafIndex {
        self.leaf
    }

    /// The name that the [`CredentialCheck`](crate::CredentialCheck) gave it.
    pub fn id(&self) -> MemberId {
        self.id
    }

    /// The identity bytes of its basic credential.
    pub fn credential(&self) -> &[u8] {
        self.node.credential()
    }

    /// The key that verifies its signatures.
    pub fn signature_key(&self) -> SignaturePublicKey {
        SignaturePublicKey::from_slice(self.node.signature_key()).expect("checked when seated")
    }

    /// Its leaf's encryption key, which every rotation replaces.
    pub fn encryption_key(&self) -> &[u8] {
        self.node.encryption_key()
    }

    /// Its whole leaf.
    pub fn node(&self) -> &LeafNode {
        &self.node
    }

    pub(crate) fn save(&self, out: &mut Vec<u8>) {
        self.id.0.encode(out);
        (&self.node, self.since).encode(out);
    }

    pub(crate) fn load(leaf: LeafIndex, reader: &mut Reader<'_>) -> Result<Self, Error> {
        Ok(Self::new(leaf, MemberId(reader.array()?), LeafNode::decode(reader)?)?
            .joined_in(reader.read()?))
    }
}
