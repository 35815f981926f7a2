//! The three ways into a group: creating it (§11), a Welcome (§12.4.3.1) and an external commit
//! (§12.4.3.2).

use rand_core::CryptoRng;

use super::author::{Author, BuiltCommit, Plan};
use super::pending::PendingCommit;
use super::state::Group;
use crate::error::{Error, Missing, Violation};
use crate::member::Identity;
use crate::public::CredentialCheck;
use crate::public::{Change, Context, Draft, Item, Judge, Proposer, PublicGroup, ValidatedCommit};
use crate::secrets::{
    ExternalPsk, KeyPackageSecrets, KeySchedule, LeafTemplate, OwnPath, PathKeys, open_welcome,
    send_init_secret,
};
use crate::suite::{CIPHER_SUITE, HpkePrivateKey, Secret, SigningKey};
use crate::tree::Tree;
use crate::wire::{
    Epoch, Extensions, GroupContext, GroupInfo, LeafIndex, LeafSource, Proposal, ProposalOrRef,
    Sender, UnixTime, Welcome,
};

/// Where a joiner gets the tree of the epoch that it joins.
#[derive(Clone, Copy, Debug)]
pub enum TreeSource<'a> {
    /// From [`PublicGroup::export_tree`], by any route. It is validated in full.
    Bytes(&'a [u8]),
    /// From a group that is already validated, and is then shared. Joining takes O(log n).
    Shared(&'a PublicGroup),
    /// From the Welcome's own `ratchet_tree` extension. It is validated in full.
    InWelcome,
}

impl Group {
    /// Creates a group of one, at epoch 0.
    pub fn create(
        group_id: &[u8],
        extensions: Extensions,
        identity: &Identity,
        check: &dyn CredentialCheck,
        rng: &mut dyn CryptoRng,
    ) -> Result<Self, Error> {
        let (leaf, signing_key) = (LeafIndex(0), &identity.signing_key);
        let (private_key, public_key) = HpkePrivateKey::generate(rng);
        // This is the leaf that a lone member's commit leaves. Unlike a key package's, it has no
        // lifetime that other implementations could later find expired.
        let node = LeafTemplate::new(identity, None)
            .fields(public_key.as_bytes(), LeafSource::Commit { parent_hash: &[] })
            .sign(signing_key, group_id, leaf);
        let judge = Judge { check, now: None };
        let tree = Tree::of_one(judge.newcomer(node, group_id, leaf)?);
        let context = Context::new(GroupContext {
            cipher_suite: CIPHER_SUITE,
            group_id: group_id.to_vec(),
            epoch: Epoch(0),
            tree_hash: tree.hash().to_vec(),
            confirmed_transcript_hash: Vec::new(),
            extensions,
        });
        let schedule = KeySchedule::from_epoch_secret(&Secret::random(rng), &context);
        let keys = PathKeys::new(&tree, leaf, private_key);
        let public = PublicGroup::assemble(context, tree, schedule.confirmation_tag);
        let group = Self::start(public, signing_key.clone(), keys, schedule)?;
        // Refuse now what every joiner would refuse later, such as an unsupported extension.
        PublicGroup::new(&group.group_info(), Some(&group.public.export_tree()), check)?;
        Ok(group)
    }

    /// Joins by a Welcome. The caller checks that it is not already in a group with this id, and
    /// deletes `package` afterwards unless that is a last resort.
    ///
    /// The group info is the Welcome's own: it names who sent it, and has the
    /// [extensions meant for joiners](crate::CommitRequest::welcome_extensions).
    pub fn join(
        welcome: &Welcome,
        package: &KeyPackageSecrets,
        signing_key: SigningKey,
        tree: TreeSource<'_>,
        psks: &[ExternalPsk],
        check: &dyn CredentialCheck,
    ) -> Result<(Self, GroupInfo), Error> {
        let (info, secrets, psk_secret) = open_welcome(welcome, package, psks)?;
        let public = match tree {
            TreeSource::Bytes(tree) => PublicGroup::new(&info, Some(tree), check)?,
            TreeSource::InWelcome => PublicGroup::new(&info, None, check)?,
            TreeSource::Shared(public) => {
                public.verify_group_info(&info).map(|_| public.clone())?
            }
        };
        let (tree, node) = (public.tree(), &package.key_package().leaf_node);
        let own = tree.members_with_signature_key(node.signature_key()).next();
        let leaf = own.filter(|own| own.node() == node).ok_or(Violation::JoinerNotInTree)?.leaf();

        let mut keys = PathKeys::new(tree, leaf, package.leaf_key().clone());
        if let Some(path_secret) = secrets.path_secret {
            keys.absorb(tree, info.signer, path_secret)?;
        }
        keys.check_complete(tree)?;
        let schedule = KeySchedule::join(&secrets.joiner_secret, &psk_secret, public.context());
        Ok((Self::start(public, signing_key, keys, schedule)?, info))
    }

    /// Builds a commit by which `identity` adds itself to `group`, given that epoch's `info`. If
    /// the group has a member with the same id, this is a resync, and removes it.
    pub fn external_commit(
        group: &PublicGroup,
        info: &GroupInfo,
        identity: &Identity,
        authenticated_data: &[u8],
        now: UnixTime,
        check: &dyn CredentialCheck,
        rng: &mut dyn CryptoRng,
    ) -> Result<BuiltCommit, Error> {
        let judge = Judge { check, now: Some(now) };
        group.verify_group_info(info)?;
        let external_pub = info.external_pub().ok_or(Missing::ExternalPub)?;
        let (kem_output, init_secret) = send_init_secret(external_pub, rng)?;
        let id = judge.identify(&identity.credential, &identity.signing_key.public_key())?;
        let resync = group.member_by_id(id).map(|old| Proposal::Remove(old.leaf()));

        let mut proposals = Vec::new();
        for proposal in [Proposal::ExternalInit(kem_output)].into_iter().chain(resync) {
            let proposer = Proposer::NewMember;
            let change = Change::judge(&proposal, &proposer, group, judge)?;
            proposals.push((Item { proposer, change }, ProposalOrRef::Proposal(proposal.into())));
        }
        let items: Vec<_> = proposals.iter().map(|(item, _)| item).collect();
        let draft = Draft::new(group, None, &items, judge, |_, error| Err(error))?;
        let template = LeafTemplate::new(identity, None);
        let author = Author {
            group,
            signing_key: &identity.signing_key,
            sender: Sender::NewMemberCommit,
            leaf: template.fields(&[], LeafSource::Update),
            init_secret: &init_secret,
            membership_key: None,
        };
        let plan = Plan {
            #[cfg(feature = "dealer")]
            poison: None,
            proposals,
            draft,
            with_path: true,
            psk_secret: Secret::zero(),
            authenticated_data,
            welcome_extensions: Extensions::default(),
        };
        author.commit(plan, judge, rng)
    }

    /// Joins by this client's own [external commit](Self::external_commit), once it has won.
    pub fn join_by_commit(
        commit: &ValidatedCommit,
        pending: &PendingCommit,
        signing_key: SigningKey,
    ) -> Result<Self, Error> {
        let init_secret = pending.init_secret.as_ref();
        let init_secret = init_secret.filter(|_| pending.commit_hash == commit.hash());
        let init_secret = init_secret.ok_or(Missing::PendingCommit)?;
        let (public, leaf) = (commit.next(), commit.committer().leaf());
        let (keys, commit_secret) =
            OwnPath::derive(&pending.leaf_secret, public.tree(), leaf).into_keys(public.tree())?;
        let schedule =
            KeySchedule::next(init_secret, &commit_secret, &Secret::zero(), public.context());
        Self::start(public.clone(), signing_key, keys, schedule)
    }
}
