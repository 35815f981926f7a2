//! A parent node (§7.1) and its parent hash (§7.9).

use crate::codec::{Decode, Encode, Reader, wire_struct};
use crate::error::Malformed;
use crate::suite::{Digest, HpkePublicKey, hash};
use crate::wire::LeafIndex;

wire_struct! {
    #[derive(Clone, Debug, PartialEq, Eq)]
    pub(crate) struct ParentNode {
        pub(crate) encryption_key: HpkePublicKey,
        pub(crate) parent_hash: ParentHash,
        /// In increasing order.
        pub(crate) unmerged_leaves: Vec<LeafIndex>,
    }
}

impl ParentNode {
    pub(crate) fn new(encryption_key: HpkePublicKey, parent_hash: ParentHash) -> Self {
        Self { encryption_key, parent_hash, unmerged_leaves: Vec::new() }
    }

    /// What the next node down must hold, given the tree hash of the child that it is not under.
    pub(crate) fn hash_for_child(&self, sibling_hash: &Digest) -> ParentHash {
        let input = ((self.encryption_key, self.parent_hash), &sibling_hash[..]).encoded();
        ParentHash(Some(hash(&[&input])))
    }
}

/// The link from a node to the one above it in the same path. It is empty at the path's top.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct ParentHash(pub(crate) Option<Digest>);

impl ParentHash {
    pub(crate) fn as_bytes(&self) -> &[u8] {
        self.0.as_ref().map_or(&[], |digest| digest)
    }
}

impl Encode for ParentHash {
    fn encode(&self, out: &mut Vec<u8>) {
        self.as_bytes().encode(out);
    }
}

impl Decode for ParentHash {
    fn decode(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        match reader.opaque()? {
            [] => Ok(Self(None)),
            bytes => Ok(Self(Some(bytes.try_into().map_err(|_| Malformed::Length)?))),
        }
    }
}
