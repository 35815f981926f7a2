//! Signed content, and the public message that carries it (§6, §6.1, §6.2).

use super::commit::Commit;
use super::message::{Version, WireFormat, mls_message};
use super::numbers::{Epoch, LeafIndex};
use super::proposal::Proposal;
use crate::codec::{Decode, Encode, Reader, wire_enum, wire_struct};
use crate::error::Malformed;
use crate::suite::{Digest, Secret, SigningKey};

pub(crate) const CONTENT_LABEL: &str = "FramedContentTBS";

wire_enum! {
    /// What a message holds.
    #[derive(Clone, Copy, Debug, PartialEq, Eq)]
    pub enum ContentType: u8 {
        Application = 1,
        Proposal = 2,
        Commit = 3,
    }
}

wire_enum! {
    #[derive(Clone, Debug, PartialEq, Eq)]
    pub enum Content: u8 {
        Application(data: Vec<u8>) = 1,
        Proposal(proposal: Proposal) = 2,
        Commit(commit: Commit) = 3,
    }
}

wire_enum! {
    #[derive(Clone, Copy, Debug, PartialEq, Eq)]
    pub enum Sender: u8 {
        Member(leaf: LeafIndex) = 1,
        External(index: u32) = 2,
        NewMemberProposal = 3,
        NewMemberCommit = 4,
    }
}

impl Sender {
    /// Whether this sender's signature covers the group context.
    pub(crate) fn signs_context(self) -> bool {
        matches!(self, Self::Member(_) | Self::NewMemberCommit)
    }
}

wire_struct! {
    #[derive(Clone, Debug, PartialEq, Eq)]
    pub struct FramedContent {
        pub group_id: Vec<u8>,
        pub epoch: Epoch,
        pub sender: Sender,
        pub authenticated_data: Vec<u8>,
        pub content: Content,
    }
}

/// `FramedContentAuthData`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AuthData {
    pub signature: Vec<u8>,
    /// Present exactly when the content is a commit.
    pub confirmation_tag: Option<Vec<u8>>,
}

impl AuthData {
    pub(crate) fn read(reader: &mut Reader<'_>, content: &Content) -> Result<Self, Malformed> {
        let (signature, is_commit) = (reader.read()?, matches!(content, Content::Commit(_)));
        Ok(Self { signature, confirmation_tag: is_commit.then(|| reader.read()).transpose()? })
    }
}

impl Encode for AuthData {
    fn encode(&self, out: &mut Vec<u8>) {
        self.signature.encode(out);
        self.confirmation_tag.iter().for_each(|tag| tag.encode(out));
    }
}

/// A proposal or a commit, as sent.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PublicMessage {
    pub content: FramedContent,
    pub auth: AuthData,
    /// Present exactly when the sender is a member.
    pub membership_tag: Option<Vec<u8>>,
}

mls_message!(PublicMessage);

impl PublicMessage {
    /// The authenticated data that an encoded `MLSMessage` claims. Nothing after it is read.
    pub fn peek_authenticated_data(message: &[u8]) -> Result<&[u8], Malformed> {
        let mut reader = Reader::new(message);
        let (Version, WireFormat::PublicMessage) = (reader.read()?, reader.read()?) else {
            return Err(Malformed::WireFormat);
        };
        let _: (_, Epoch, Sender) = (reader.opaque()?, reader.read()?, reader.read()?);
        reader.opaque()
    }
}

impl Encode for PublicMessage {
    fn encode(&self, out: &mut Vec<u8>) {
        (&self.content, &self.auth).encode(out);
        self.membership_tag.iter().for_each(|tag| tag.encode(out));
    }
}

impl Decode for PublicMessage {
    fn decode(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        let content = FramedContent::decode(reader)?;
        let auth = AuthData::read(reader, &content.content)?;
        let from_member = matches!(content.sender, Sender::Member(_));
        Ok(Self { content, auth, membership_tag: from_member.then(|| reader.read()).transpose()? })
    }
}

/// `FramedContentTBS`, from an encoded `FramedContent` and an encoded (or empty) group context.
pub(crate) fn content_to_sign(format: WireFormat, content: &[u8], context: &[u8]) -> Vec<u8> {
    [&(Version, format).encoded(), content, context].concat()
}

/// A public message under construction. A commit's tag depends on its signature, so it comes last.
pub(crate) struct SignedContent {
    pub(crate) content: Vec<u8>,
    pub(crate) signature: Vec<u8>,
    signed: Vec<u8>,
}

impl SignedContent {
    pub(crate) fn new(content: &FramedContent, context: &[u8], key: &SigningKey) -> Self {
        let content = content.encoded();
        let signed = content_to_sign(WireFormat::PublicMessage, &content, context);
        Self { content, signature: key.sign(CONTENT_LABEL, &signed).into(), signed }
    }

    /// The encoded `MLSMessage`.
    pub(crate) fn into_message(
        self,
        confirmation_tag: Option<&Digest>,
        membership_key: Option<&Secret>,
    ) -> Vec<u8> {
        let confirmation_tag = confirmation_tag.map(|tag| tag.to_vec());
        let auth = AuthData { signature: self.signature, confirmation_tag }.encoded();
        let mut message = (Version, WireFormat::PublicMessage).encoded();
        message.extend(self.content);
        message.extend(&auth);
        if let Some(key) = membership_key {
            key.mac(&[self.signed, auth].concat())[..].encode(&mut message);
        }
        message
    }
}
