//! A commit (§12.4) and its path (§7.6).

use super::leaf_node::LeafNode;
use super::proposal::Proposal;
use crate::codec::{Decode, Encode, Reader, wire_enum, wire_struct};
use crate::error::{Malformed, Violation};
use crate::suite::HpkePublicKey;

wire_struct! {
    #[derive(Clone, Debug, PartialEq, Eq)]
    pub struct Commit {
        pub proposals: Vec<ProposalOrRef>,
        pub path: Option<UpdatePath>,
    }
}

wire_enum! {
    #[derive(Clone, Debug, PartialEq, Eq)]
    pub enum ProposalOrRef: u8 {
        Proposal(proposal: Box<Proposal>) = 1,
        Reference(reference: Vec<u8>) = 2,
    }
}

wire_struct! {
    #[derive(Clone, Debug, PartialEq, Eq)]
    pub struct UpdatePath {
        pub leaf_node: LeafNode,
        pub nodes: Vec<UpdatePathNode>,
    }
}

impl UpdatePath {
    /// How many ciphertexts it holds.
    pub fn encryptions(&self) -> usize {
        self.nodes.iter().map(|node| node.encrypted_path_secret.len()).sum()
    }

    /// The parents' public keys, from the leaf up.
    pub(crate) fn keys(&self) -> Result<Vec<HpkePublicKey>, Violation> {
        let keys = self.nodes.iter().map(|node| HpkePublicKey::parse(&node.encryption_key));
        keys.collect::<Option<_>>().ok_or(Violation::PublicKey)
    }
}

wire_struct! {
    #[derive(Clone, Debug, PartialEq, Eq)]
    pub struct UpdatePathNode {
        pub encryption_key: Vec<u8>,
        pub encrypted_path_secret: Vec<HpkeCiphertext>,
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HpkeCiphertext {
    pub kem_output: Vec<u8>,
    pub ciphertext: Vec<u8>,
}

/// Every AEAD that MLS uses has a tag of this length.
const TAG_LEN: usize = 16;

impl Encode for HpkeCiphertext {
    fn encode(&self, out: &mut Vec<u8>) {
        (&self.kem_output, &self.ciphertext).encode(out);
    }
}

/// Refuses one too short to hold a tag, or lists of them would cost far more memory than wire.
impl Decode for HpkeCiphertext {
    fn decode(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        let sealed = Self { kem_output: reader.read()?, ciphertext: reader.read()? };
        if sealed.ciphertext.len() < TAG_LEN { Err(Malformed::Length) } else { Ok(sealed) }
    }
}
