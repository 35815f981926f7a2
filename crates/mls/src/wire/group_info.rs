//! The summary of a group's state (§8.1), and a member's signed statement of it (§12.4.3).

use super::extension::{Extension, Extensions};
use super::message::{Version, mls_message};
use super::numbers::{Epoch, LeafIndex};
use crate::codec::{Decode, Encode, Reader, wire_struct};
use crate::error::Malformed;
use crate::suite::{HpkePublicKey, SignaturePublicKey, SigningKey};

const LABEL: &str = "GroupInfoTBS";

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct GroupContext {
    pub cipher_suite: u16,
    pub group_id: Vec<u8>,
    pub epoch: Epoch,
    pub tree_hash: Vec<u8>,
    pub confirmed_transcript_hash: Vec<u8>,
    pub extensions: Extensions,
}

impl Encode for GroupContext {
    fn encode(&self, out: &mut Vec<u8>) {
        (Version, self.cipher_suite).encode(out);
        (&self.group_id, self.epoch).encode(out);
        (&self.tree_hash, &self.confirmed_transcript_hash).encode(out);
        self.extensions.encode(out);
    }
}

impl Decode for GroupContext {
    fn decode(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        Version::decode(reader)?;
        Ok(Self {
            cipher_suite: reader.read()?,
            group_id: reader.read()?,
            epoch: reader.read()?,
            tree_hash: reader.read()?,
            confirmed_transcript_hash: reader.read()?,
            extensions: reader.read()?,
        })
    }
}

wire_struct! {
    /// What a joiner needs to know, beside the tree. Check it with
    /// [`PublicGroup`](crate::PublicGroup).
    #[derive(Clone, Debug, PartialEq, Eq)]
    pub struct GroupInfo {
        pub context: GroupContext,
        pub extensions: Extensions,
        pub confirmation_tag: Vec<u8>,
        pub signer: LeafIndex,
        pub signature: Vec<u8>,
    }
}

mls_message!(GroupInfo);

impl GroupInfo {
    pub(crate) fn new(
        context: GroupContext,
        extensions: Extensions,
        confirmation_tag: &[u8],
        signer: LeafIndex,
        key: &SigningKey,
    ) -> Self {
        let confirmation_tag = confirmation_tag.to_vec();
        let unsigned =
            Self { context, extensions, confirmation_tag, signer, signature: Vec::new() };
        Self { signature: key.sign(LABEL, &unsigned.signed_part()).into(), ..unsigned }
    }

    /// The key that an external commit encrypts to, if there is a well-formed one.
    pub fn external_pub(&self) -> Option<&[u8]> {
        let key = Reader::whole(self.extensions.get(Extension::EXTERNAL_PUB)?, Reader::opaque);
        key.ok().filter(|key| HpkePublicKey::parse(key).is_some())
    }

    pub(crate) fn is_signed_by(&self, key: &SignaturePublicKey) -> bool {
        key.verify(LABEL, &self.signed_part(), &self.signature)
    }

    fn signed_part(&self) -> Vec<u8> {
        ((&self.context, &self.extensions), (&self.confirmation_tag, self.signer)).encoded()
    }
}
