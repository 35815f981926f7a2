//! A proposal or a commit in a public message, and the checks of who sent it (§6.1, §6.2).

use std::sync::Arc;

use super::changes::Proposer;
use super::context::Context;
use super::group::PublicGroup;
use crate::codec::Encode;
use crate::error::{Error, Unreadable, Violation};
use crate::suite::{Digest, Secret, SignaturePublicKey, ref_hash};
use crate::wire::{
    CONTENT_LABEL, Content, ExternalSender, Proposal, PublicMessage, Sender, WireFormat,
    content_to_sign,
};

/// A public message that has been parsed, and no more.
pub(crate) struct Handshake {
    pub(crate) message: PublicMessage,
    /// Its `FramedContent`, encoded.
    pub(super) content: Vec<u8>,
}

impl Handshake {
    pub(crate) fn parse(bytes: &[u8]) -> Result<Self, Error> {
        let message = PublicMessage::from_bytes(bytes)?;
        Ok(Self { content: message.content.encoded(), message })
    }

    /// The hash by which a commit cites this (§5.2).
    pub(crate) fn reference(&self) -> Digest {
        let mut authenticated = WireFormat::PublicMessage.encoded();
        authenticated.extend(&self.content);
        self.message.auth.encode(&mut authenticated);
        ref_hash("MLS 1.0 Proposal Reference", &authenticated)
    }

    /// Checks the group, the epoch and the signature. Returns the sender and, if that is a
    /// member, the tag that is left for other members to check.
    pub(crate) fn authenticate(
        &self,
        group: &PublicGroup,
    ) -> Result<(Proposer, Option<MembershipTag>), Error> {
        let PublicMessage { content, auth, membership_tag } = &self.message;
        group.check_address(&content.group_id, content.epoch)?;
        let (sender, key) = self.sender(group)?;
        let context =
            if content.sender.signs_context() { &group.context().encoded[..] } else { &[] };
        let signed = content_to_sign(WireFormat::PublicMessage, &self.content, context);
        if !key.verify(CONTENT_LABEL, &signed, &auth.signature) {
            return Err(Violation::MessageSignature.into());
        }
        let keep = |tag| MembershipTag {
            content: self.content.clone(),
            context: group.context().clone(),
            auth: auth.encoded(),
            tag,
        };
        Ok((sender, membership_tag.clone().map(keep)))
    }

    fn sender(&self, group: &PublicGroup) -> Result<(Proposer, SignaturePublicKey), Error> {
        let parse = |key: &[u8]| SignaturePublicKey::from_slice(key).ok_or(Violation::PublicKey);
        Ok(match (self.message.content.sender, &self.message.content.content) {
            (Sender::Member(leaf), _) => {
                let member = group.member(leaf).ok_or(Violation::UnknownSender)?;
                (Proposer::Member(member.clone()), member.signature_key())
            }
            (Sender::External(index), Content::Proposal(_)) => {
                let senders = ExternalSender::all_in(group.extensions())?;
                let sender = senders.get(index as usize).ok_or(Violation::UnknownSender)?;
                (Proposer::External(index), parse(&sender.signature_key)?)
            }
            (Sender::NewMemberProposal, Content::Proposal(Proposal::Add(package))) => {
                (Proposer::NewMember, parse(package.leaf_node.signature_key())?)
            }
            (Sender::NewMemberCommit, Content::Commit(commit)) => {
                let path = commit.path.as_ref().ok_or(Violation::PathRequired)?;
                (Proposer::NewMember, parse(path.leaf_node.signature_key())?)
            }
            _ => return Err(Violation::SenderType.into()),
        })
    }
}

/// A membership tag and what it covers. The context is shared, since a commit may cite thousands.
#[derive(Clone, Debug)]
pub(crate) struct MembershipTag {
    content: Vec<u8>,
    context: Arc<Context>,
    auth: Vec<u8>,
    tag: Vec<u8>,
}

impl MembershipTag {
    pub(crate) fn verify(&self, membership_key: &Secret) -> Result<(), Unreadable> {
        let mut covered =
            content_to_sign(WireFormat::PublicMessage, &self.content, &self.context.encoded);
        covered.extend(&self.auth);
        let valid = membership_key.verify_mac(&covered, &self.tag);
        if valid { Ok(()) } else { Err(Unreadable::MembershipTag) }
    }
}
