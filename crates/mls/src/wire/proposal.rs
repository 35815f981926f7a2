//! Requests to change a group (§12.1), and the names of pre-shared keys (§8.4).

use rand_core::CryptoRng;

use super::extension::Extensions;
use super::key_package::KeyPackage;
use super::leaf_node::LeafNode;
use super::numbers::{Epoch, LeafIndex};
use crate::codec::{Decode, Encode, Reader, wire_enum, wire_struct};
use crate::error::Malformed;
use crate::suite::HASH_LEN;

wire_enum! {
    /// A request to change a group.
    #[derive(Clone, Debug, PartialEq, Eq)]
    pub enum Proposal: u16 {
        Add(key_package: KeyPackage) = 1,
        Update(leaf_node: LeafNode) = 2,
        Remove(removed: LeafIndex) = 3,
        PreSharedKey(psk: PskId) = 4,
        ReInit(parameters: ReInit) = 5,
        ExternalInit(kem_output: Vec<u8>) = 6,
        GroupContextExtensions(extensions: Extensions) = 7,
    }
}

impl Proposal {
    /// Whether every client supports this type without listing it (§7.2).
    pub fn is_default(proposal_type: u16) -> bool {
        (1..=7).contains(&proposal_type)
    }
}

wire_struct! {
    #[derive(Clone, Debug, PartialEq, Eq)]
    pub struct ReInit {
        pub group_id: Vec<u8>,
        pub version: u16,
        pub cipher_suite: u16,
        pub extensions: Extensions,
    }
}

wire_struct! {
    /// One use of a pre-shared key.
    #[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
    pub struct PskId {
        pub psk: Psk,
        pub nonce: Vec<u8>,
    }
}

impl PskId {
    /// A use of `psk` with a fresh nonce.
    pub fn new(psk: Psk, rng: &mut dyn CryptoRng) -> Self {
        let mut nonce = vec![0; HASH_LEN];
        rng.fill_bytes(&mut nonce);
        Self { psk, nonce }
    }
}

/// The name of a pre-shared key.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Psk {
    External(Vec<u8>),
    Resumption { usage: ResumptionUsage, group_id: Vec<u8>, epoch: Epoch },
}

wire_enum! {
    #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
    pub enum ResumptionUsage: u8 {
        Application = 1,
        ReInit = 2,
        Branch = 3,
    }
}

impl Encode for Psk {
    fn encode(&self, out: &mut Vec<u8>) {
        match self {
            Self::External(id) => ([1], id).encode(out),
            Self::Resumption { usage, group_id, epoch } => {
                (([2], usage), (group_id, epoch)).encode(out);
            }
        }
    }
}

impl Decode for Psk {
    fn decode(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        match reader.byte()? {
            1 => Ok(Self::External(reader.read()?)),
            2 => Ok(Self::Resumption {
                usage: reader.read()?,
                group_id: reader.read()?,
                epoch: reader.read()?,
            }),
            _ => Err(Malformed::Discriminant),
        }
    }
}
