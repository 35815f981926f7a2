//! Turning chosen proposals into a commit, its Welcome and its group info (§12.4.1).

use rand_core::CryptoRng;

use super::pending::PendingCommit;
use super::state::sign_group_info;
use crate::codec::Encode;
use crate::error::Error;
use crate::public::{Change, Draft, Item, Judge, PublicGroup};
use crate::secrets::{GroupSecrets, KeySchedule, OwnPath, joiner_secret, seal_welcome};
use crate::suite::{Secret, SigningKey, hash};
use crate::wire::{
    Commit, Content, Extensions, FramedContent, GroupInfo, LeafFields, LeafIndex, LeafSource,
    ProposalOrRef, Sender, SignedContent, UpdatePath,
};

/// A commit and all that goes with it. Messages are encoded as `MLSMessage`.
#[derive(Clone, Debug)]
pub struct BuiltCommit {
    /// The commit.
    pub commit: Vec<u8>,
    /// The Welcome, without the tree, if anyone is added. Release it only if the commit wins.
    pub welcome: Option<Vec<u8>>,
    /// The next epoch's group info, with the external public key and without the tree.
    pub group_info: Vec<u8>,
    /// Save this before sending the commit.
    pub pending: PendingCommit,
    /// The positions in [`cited`](crate::CommitRequest::cited) of the proposals that went in.
    /// They must travel with the commit.
    pub used: Vec<usize>,
    /// The positions of the other cited proposals, and why each was left out.
    pub skipped: Vec<(usize, Error)>,
    /// The same for the member's own [`proposals`](crate::CommitRequest::proposals).
    pub refused: Vec<(usize, Error)>,
    /// How many ciphertexts the path holds.
    pub path_encryptions: usize,
}

/// A member, or a client that is joining by an external commit.
pub(super) struct Author<'a> {
    pub(super) group: &'a PublicGroup,
    pub(super) signing_key: &'a SigningKey,
    pub(super) sender: Sender,
    /// Its next leaf, but for the encryption key and the source.
    pub(super) leaf: LeafFields<'a>,
    pub(super) init_secret: &'a Secret,
    pub(super) membership_key: Option<&'a Secret>,
}

pub(super) struct Plan<'a> {
    pub(super) proposals: Vec<(Item, ProposalOrRef)>,
    /// The group with those proposals applied.
    pub(super) draft: Draft<'a>,
    pub(super) with_path: bool,
    pub(super) psk_secret: Secret,
    pub(super) authenticated_data: &'a [u8],
    pub(super) welcome_extensions: Extensions,
    #[cfg(feature = "dealer")]
    pub(super) poison: Option<super::Poison>,
}

impl Author<'_> {
    pub(super) fn commit(
        &self,
        plan: Plan<'_>,
        judge: Judge<'_>,
        rng: &mut dyn CryptoRng,
    ) -> Result<BuiltCommit, Error> {
        let mut draft = plan.draft;
        let (items, proposals): (Vec<_>, Vec<_>) = plan.proposals.into_iter().unzip();
        let leaf = draft.seat_author()?;
        let leaf_secret = Secret::random(rng);
        let own_path = plan.with_path.then(|| OwnPath::derive(&leaf_secret, &draft.tree, leaf));
        let path = own_path.as_ref().map(|own| self.path(own, leaf, &mut draft, judge, rng));
        let path = path.transpose()?;
        #[cfg(feature = "dealer")]
        let path =
            path.map(|path| plan.poison.into_iter().fold(path, |path, it| it.spoil_path(path)));
        let path_encryptions = path.as_ref().map_or(0, UpdatePath::encryptions);

        let content = FramedContent {
            group_id: self.group.group_id().to_vec(),
            epoch: self.group.epoch(),
            sender: self.sender,
            authenticated_data: plan.authenticated_data.to_vec(),
            content: Content::Commit(Commit { proposals, path }),
        };
        let signed = SignedContent::new(&content, &self.group.context().encoded, self.signing_key);
        let context = draft.next_context(&signed.content, &signed.signature)?;
        let commit_secret = own_path.as_ref().map_or_else(Secret::zero, OwnPath::commit_secret);
        let joiner_secret = joiner_secret(self.init_secret, &commit_secret, &context.encoded);
        let schedule = KeySchedule::join(&joiner_secret, &plan.psk_secret, &context);
        let tag = schedule.confirmation_tag;
        #[cfg(feature = "dealer")]
        let tag = plan.poison.into_iter().fold(tag, |tag, it| it.spoil_tag(tag));
        let commit = signed.into_message(Some(&tag), self.membership_key);

        draft.update_app_data(plan.authenticated_data, judge);
        let next = PublicGroup::assemble(context, draft.tree, tag);
        let info = sign_group_info(&next, &schedule.epoch, leaf, self.signing_key);
        let init_keys = items.iter().filter_map(|item| match &item.change {
            Change::Add(_, package) => Some(&package.init_key[..]),
            _ => None,
        });
        let joiners = draft.added.iter().zip(init_keys).map(|(added, init_key)| {
            let secrets = GroupSecrets {
                joiner_secret: joiner_secret.clone(),
                path_secret: own_path.as_ref().and_then(|own| own.shared_with(added.member.leaf())),
                psks: draft.psks.clone(),
            };
            (added.key_package, init_key, secrets)
        });
        let welcome = (!draft.added.is_empty())
            .then(|| {
                let (context, extensions) =
                    (info.context.clone(), next.with_extra_hashes(plan.welcome_extensions));
                let info = GroupInfo::new(context, extensions, &tag, leaf, self.signing_key);
                seal_welcome(&info, &joiner_secret, &plan.psk_secret, joiners, rng)
            })
            .transpose()?;

        let pending = PendingCommit {
            epoch: self.group.epoch(),
            commit_hash: hash(&[&commit]),
            leaf_secret,
            init_secret: (self.sender == Sender::NewMemberCommit).then(|| self.init_secret.clone()),
        };
        Ok(BuiltCommit {
            commit,
            welcome: welcome.map(|welcome| welcome.to_bytes()),
            group_info: info.to_bytes(),
            pending,
            used: Vec::new(),
            skipped: Vec::new(),
            refused: Vec::new(),
            path_encryptions,
        })
    }

    /// Signs the new leaf, merges the path into `draft`, and encrypts its secrets (§7.5).
    fn path(
        &self,
        own: &OwnPath,
        leaf: LeafIndex,
        draft: &mut Draft<'_>,
        judge: Judge<'_>,
        rng: &mut dyn CryptoRng,
    ) -> Result<UpdatePath, Error> {
        let keys = own.parent_keys();
        let parent_hash = draft.tree.leaf_parent_hash(leaf, &keys)?;
        let leaf_node = LeafFields {
            encryption_key: own.leaf_key().as_bytes(),
            source: LeafSource::Commit { parent_hash: parent_hash.as_bytes() },
            ..self.leaf
        }
        .sign(self.signing_key, self.group.group_id(), leaf);
        draft.apply_path(leaf_node.clone(), &keys, judge)?;
        let context = draft.provisional_context()?.encoded();
        let nodes = own.seal(&draft.tree, &draft.added_leaves(), &context, rng)?;
        Ok(UpdatePath { leaf_node, nodes })
    }
}
