//! Proposals that a member sends for another to commit (§12.1). The group keeps no trace of them.

use rand_core::CryptoRng;

use super::pending::UpdateSecret;
use super::state::Group;
use crate::suite::HpkePrivateKey;
use crate::wire::{
    Content, FramedContent, LeafFields, LeafSource, Proposal, Sender, SignedContent,
};

impl Group {
    /// Signs `proposal`, which is valid only in the current epoch. It is not checked here, so the
    /// caller must [validate](crate::KeyPackage::validate) an Add's key package first (§10.1).
    pub fn propose(&self, proposal: Proposal, authenticated_data: &[u8]) -> Vec<u8> {
        let content = FramedContent {
            group_id: self.public.group_id().to_vec(),
            epoch: self.epoch(),
            sender: Sender::Member(self.own_leaf()),
            authenticated_data: authenticated_data.to_vec(),
            content: Content::Proposal(proposal),
        };
        SignedContent::new(&content, &self.public.context().encoded, &self.signing_key)
            .into_message(None, Some(&self.secrets.membership_key))
    }

    /// Proposes a fresh key for this member's leaf and, if given, a new credential for the same
    /// signing key. The secret must be [held](crate::Held) when a commit cites the proposal.
    pub fn propose_update(
        &self,
        credential: Option<&[u8]>,
        authenticated_data: &[u8],
        rng: &mut dyn CryptoRng,
    ) -> (Vec<u8>, UpdateSecret) {
        let old = self.own_member().node().fields();
        let leaf = LeafFields { credential: credential.unwrap_or(old.credential), ..old };
        self.propose_leaf(leaf, authenticated_data, rng)
    }

    /// Proposes a fresh key, in a leaf whose capabilities also list this extension type.
    pub fn propose_update_supporting(
        &self,
        kind: Option<u16>,
        rng: &mut dyn CryptoRng,
    ) -> (Vec<u8>, UpdateSecret) {
        let mut leaf = self.own_member().node().fields();
        let types = leaf.capabilities.extensions.with(kind);
        leaf.capabilities.extensions.0 = &types;
        self.propose_leaf(leaf, &[], rng)
    }

    fn propose_leaf(
        &self,
        leaf: LeafFields<'_>,
        authenticated_data: &[u8],
        rng: &mut dyn CryptoRng,
    ) -> (Vec<u8>, UpdateSecret) {
        let (private_key, public_key) = HpkePrivateKey::generate(rng);
        let node = LeafFields {
            encryption_key: public_key.as_bytes(),
            source: LeafSource::Update,
            ..leaf
        }
        .sign(&self.signing_key, self.public.group_id(), self.own_leaf());
        let proposal = self.propose(Proposal::Update(node), authenticated_data);
        (proposal, UpdateSecret { epoch: self.epoch(), public_key, private_key })
    }
}
