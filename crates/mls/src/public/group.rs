//! One epoch's public state: how it is saved and asked about.

use std::ops::Range;
use std::sync::Arc;

use super::context::{Context, interim_transcript_hash};
use crate::app_data::AppData;
use crate::codec::{Decode, Encode, Reader};
use crate::error::{Error, Violation};
use crate::member::{Member, MemberId};
use crate::suite::{Digest, SignaturePublicKey, hash};
use crate::tree::Tree;
use crate::wire::{Epoch, Extension, Extensions, GroupContext, GroupInfo, LeafIndex};

/// The public state of a group in one epoch. It never changes, and cloning it is O(1).
/// Successive epochs share all of the tree that the commits between them left alone.
#[derive(Clone, Debug)]
pub struct PublicGroup(Arc<State>);

#[derive(Debug)]
struct State {
    context: Arc<Context>,
    tree: Tree,
    confirmation_tag: Digest,
    interim_transcript_hash: Digest,
}

impl PublicGroup {
    /// The version that [`Self::to_checkpoint`] writes.
    pub const CHECKPOINT_VERSION: u16 = 2;

    pub(crate) fn assemble(context: Arc<Context>, tree: Tree, confirmation_tag: Digest) -> Self {
        let interim_transcript_hash =
            interim_transcript_hash(&context.confirmed_transcript_hash, &confirmation_tag);
        Self(Arc::new(State { context, tree, confirmation_tag, interim_transcript_hash }))
    }

    /// Checks that `info` describes exactly this state and that a member signed it, and returns
    /// that member. Whether its external public key is the right one, only members can tell.
    pub fn verify_group_info(&self, info: &GroupInfo) -> Result<&Member, Error> {
        self.check_address(&info.context.group_id, info.context.epoch)?;
        if info.context != **self.0.context
            || info.confirmation_tag != self.0.confirmation_tag
            || info.extensions.get(Extension::SENIORITY).unwrap_or_default() != self.extra_hashes()
        {
            return Err(Violation::GroupInfoMismatch.into());
        }
        let signer = self.member(info.signer).ok_or(Violation::UnknownSender)?;
        if !info.is_signed_by(&signer.signature_key()) {
            return Err(Violation::GroupInfoSignature.into());
        }
        Ok(signer)
    }

    /// The whole state, for [`Self::from_checkpoint`].
    pub fn to_checkpoint(&self) -> Vec<u8> {
        let mut out = Self::CHECKPOINT_VERSION.encoded();
        self.save_head(&mut out);
        self.tree().save(&mut out);
        out
    }

    /// Reloads the caller's own checkpoint. The tree is checked against its hash, but signatures
    /// and credentials are trusted, so this must never be given another party's bytes.
    pub fn from_checkpoint(bytes: &[u8]) -> Result<Self, Error> {
        let load = |reader: &mut Reader<'_>| match u16::decode(reader)? {
            Self::CHECKPOINT_VERSION => Self::load(reader, Tree::load),
            _ => Err(Error::DamagedState),
        };
        Reader::whole(bytes, load).map_err(|_| Error::DamagedState)
    }

    /// Writes everything but the tree.
    pub(crate) fn save_head(&self, out: &mut Vec<u8>) {
        out.extend(&self.0.context.encoded);
        self.0.confirmation_tag.encode(out);
    }

    /// Reads what `save_head` wrote, and then gets the tree from `tree`.
    pub(crate) fn load<'a>(
        reader: &mut Reader<'a>,
        tree: impl FnOnce(&mut Reader<'a>) -> Result<Tree, Error>,
    ) -> Result<Self, Error> {
        let (context, tag) = (GroupContext::decode(reader)?, reader.array()?);
        let tree = tree(reader)?;
        if tree.hash()[..] != context.tree_hash {
            return Err(Error::DamagedState);
        }
        Ok(Self::assemble(Context::new(context), tree, tag))
    }

    /// The tree in the RFC's encoding (§12.4.3.3), for joiners. If the group records
    /// [seniority](Member::since), that follows it, as does any [`AppData`].
    pub fn export_tree(&self) -> Vec<u8> {
        self.tree().export()
    }

    /// The group's id.
    pub fn group_id(&self) -> &[u8] {
        &self.0.context.group_id
    }

    /// The epoch.
    pub fn epoch(&self) -> Epoch {
        self.0.context.epoch
    }

    /// The group context's extensions.
    pub fn extensions(&self) -> &Extensions {
        &self.0.context.extensions
    }

    /// What the application has derived from the commits so far.
    pub fn app_data(&self) -> &AppData {
        &self.tree().app_data
    }

    /// The group context (§8.1).
    pub fn group_context(&self) -> &GroupContext {
        &self.0.context
    }

    /// A hash of this whole state and the history that led to it. Two groups with the same one
    /// are interchangeable, so it can key a cache.
    pub fn state_hash(&self) -> Digest {
        hash(&[&self.0.context.digest, &self.0.confirmation_tag, &self.extra_hashes()])
    }

    /// How many members there are, in O(1).
    pub fn member_count(&self) -> usize {
        self.tree().member_count()
    }

    /// The members, in the order of their leaves.
    pub fn members(&self) -> impl Iterator<Item = &Member> {
        self.tree().members()
    }

    /// The member at `leaf`, in O(log n).
    pub fn member(&self, leaf: LeafIndex) -> Option<&Member> {
        self.tree().member(leaf)
    }

    /// The member named `id`, in O(log n).
    pub fn member_by_id(&self, id: MemberId) -> Option<&Member> {
        self.tree().members_with_id(id).next()
    }

    /// The members whose ids end with `suffix`, in O(log n) each.
    pub fn members_by_id_suffix(&self, suffix: [u8; 2]) -> impl Iterator<Item = &Member> {
        self.tree().members_with_id_suffix(suffix)
    }

    /// The member that signs with `key`, in O(log n).
    pub fn member_by_signature_key(&self, key: &SignaturePublicKey) -> Option<&Member> {
        self.tree().members_with_signature_key(key.as_bytes()).next()
    }

    /// The levels above the leaves: the cost of a path in a healthy tree.
    pub fn depth(&self) -> u32 {
        self.tree().depth()
    }

    /// The encryptions in an empty commit from `leaf`, in O(log n); 0 for a blank leaf.
    pub fn path_cost(&self, leaf: LeafIndex) -> u32 {
        self.tree().path_cost(leaf)
    }

    /// How far the sum of all members' path costs would fall if `leaf` committed a path, in
    /// O(log n); 0 for a blank leaf.
    pub fn healing_gain(&self, leaf: LeafIndex) -> u64 {
        self.tree().healing_gain(leaf)
    }

    /// The mean of all members' path costs, in O(1).
    pub fn mean_path_cost(&self) -> f64 {
        self.tree().total_path_cost() as f64 / self.member_count() as f64
    }

    /// The leaves at or below the node that has this encryption key. Removing a member from any of
    /// them blanks that node.
    pub fn leaves_under_key(&self, key: &[u8]) -> Option<Range<LeafIndex>> {
        Some(self.tree().node_with_key(key)?.leaves())
    }

    /// The hashes of seniority and of the app data, which the tree hash does not cover. Each is left
    /// out just when it is in an exported tree.
    pub(crate) fn extra_hashes(&self) -> Vec<u8> {
        let seniority = self.tree().seniority_hash().copied();
        match self.app_data().is_empty() {
            true => seniority.map(Vec::from).unwrap_or_default(),
            false => [seniority.unwrap_or_default(), self.app_data().hash()].concat(),
        }
    }

    /// These extensions, and the one by which a group info's signer vouches for those hashes.
    pub(crate) fn with_extra_hashes(&self, extensions: Extensions) -> Extensions {
        let hashes = self.extra_hashes();
        if hashes.is_empty() { extensions } else { extensions.with(Extension::SENIORITY, hashes) }
    }

    pub(crate) fn check_address(&self, group_id: &[u8], epoch: Epoch) -> Result<(), Error> {
        if group_id != self.group_id() {
            return Err(Error::WrongGroup);
        }
        if epoch != self.epoch() {
            return Err(Error::WrongEpoch { current: self.epoch().0, found: epoch.0 });
        }
        Ok(())
    }

    pub(crate) fn context(&self) -> &Arc<Context> {
        &self.0.context
    }

    pub(crate) fn tree(&self) -> &Tree {
        &self.0.tree
    }

    pub(crate) fn confirmation_tag(&self) -> &Digest {
        &self.0.confirmation_tag
    }

    pub(crate) fn interim_transcript_hash(&self) -> &Digest {
        &self.0.interim_transcript_hash
    }
}
