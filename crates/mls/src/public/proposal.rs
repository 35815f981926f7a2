//! The rules for one proposal, whatever else its commit holds (§12.1).

use super::changes::Proposer;
use super::group::PublicGroup;
use super::handshake::{Handshake, MembershipTag};
use super::leaf_rules::{Judge, Requirements, check_external_senders};
use crate::error::{Error, Violation};
use crate::member::{Member, MemberId};
use crate::suite::{Digest, HASH_LEN, HpkePublicKey};
use crate::wire::{
    Content, Extension, Extensions, KeyPackage, LeafSource, Proposal, Psk, PskId, ResumptionUsage,
};

/// What a valid proposal asks for.
#[derive(Clone, Debug)]
pub enum Change {
    /// Add the client with this name and key package.
    Add(MemberId, KeyPackage),
    /// Replace the proposer's leaf with this one.
    Update(Member),
    /// Remove this member.
    Remove(Member),
    /// Mix this pre-shared key into the next epoch.
    Psk(PskId),
    /// Take the next epoch's init secret from this KEM output.
    ExternalInit(Vec<u8>),
    /// Replace the group context's extensions.
    Extensions(Extensions),
}

impl Change {
    pub(crate) fn judge(
        proposal: &Proposal,
        proposer: &Proposer,
        group: &PublicGroup,
        judge: Judge<'_>,
    ) -> Result<Self, Error> {
        Ok(match proposal {
            Proposal::Add(package) => Self::Add(judge.key_package(package)?, package.clone()),
            Proposal::Update(node) => {
                let old = proposer.member().ok_or(Violation::SenderType)?;
                if node.fields().source != LeafSource::Update {
                    return Err(Violation::LeafSource.into());
                }
                Self::Update(judge.successor(old, node.clone(), group.group_id())?)
            }
            Proposal::Remove(leaf) => {
                Self::Remove(group.member(*leaf).ok_or(Violation::RemovesBlankLeaf)?.clone())
            }
            Proposal::PreSharedKey(id) => {
                if id.nonce.len() != HASH_LEN {
                    return Err(Violation::PskNonce.into());
                }
                if matches!(id.psk, Psk::Resumption { usage, .. } if usage != ResumptionUsage::Application)
                {
                    return Err(Violation::PskUsage.into());
                }
                Self::Psk(id.clone())
            }
            Proposal::ReInit(_) => return Err(Violation::ReInit.into()),
            Proposal::ExternalInit(kem_output) => {
                if *proposer != Proposer::NewMember {
                    return Err(Violation::ExternalInit.into());
                }
                HpkePublicKey::parse(kem_output).ok_or(Violation::PublicKey)?;
                Self::ExternalInit(kem_output.clone())
            }
            Proposal::GroupContextExtensions(extensions) => {
                Requirements::of(extensions)?;
                let senders = Extension::EXTERNAL_SENDERS;
                if extensions.get(senders) != group.extensions().get(senders) {
                    check_external_senders(extensions, judge)?;
                }
                Self::Extensions(extensions.clone())
            }
        })
    }
}

/// A proposal whose signature and content have been checked.
#[derive(Clone, Debug)]
pub struct ValidatedProposal {
    /// Who sent it.
    pub proposer: Proposer,
    /// What it asks for.
    pub change: Change,
    /// The hash by which a commit cites it.
    pub reference: Digest,
    /// What its sender bound to it.
    pub authenticated_data: Vec<u8>,
    pub(crate) membership_tag: Option<MembershipTag>,
}

impl ValidatedProposal {
    pub(crate) fn new(
        handshake: &Handshake,
        group: &PublicGroup,
        judge: Judge<'_>,
    ) -> Result<Self, Error> {
        let framed = &handshake.message.content;
        let Content::Proposal(proposal) = &framed.content else {
            return Err(Violation::ContentType.into());
        };
        let (proposer, membership_tag) = handshake.authenticate(group)?;
        Ok(Self {
            change: Change::judge(proposal, &proposer, group, judge)?,
            proposer,
            reference: handshake.reference(),
            authenticated_data: framed.authenticated_data.clone(),
            membership_tag,
        })
    }
}
