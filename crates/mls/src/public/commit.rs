//! Validating a commit without secrets (§12.4.2), and the result that members share.

use std::collections::BTreeMap;
use std::sync::OnceLock;

use super::CredentialCheck;
use super::changes::{Added, ExtensionChange, FormerLeaves, Proposer, Removed, Updated};
use super::draft::{Draft, Item};
use super::group::PublicGroup;
use super::handshake::{Handshake, MembershipTag};
use super::leaf_rules::{Judge, Requirements};
use super::proposal::{Change, ValidatedProposal};
use crate::codec::{Encode, Reader};
use crate::error::{Error, Unreadable, Violation};
use crate::member::{Member, MemberId};
use crate::suite::{Digest, Secret, hash};
use crate::tree::SealedPath;
use crate::wire::{Content, Epoch, LeafIndex, LeafNode, Proposal, ProposalOrRef, PskId, UnixTime};

/// The proposals of a commit that cites none.
pub const NO_PROPOSALS: &[&[u8]] = &[];

impl PublicGroup {
    /// Checks a proposal as if it were to be committed alone. Its membership tag is left to the
    /// member that commits it.
    pub fn validate_proposal(
        &self,
        proposal: &[u8],
        now: UnixTime,
        check: &dyn CredentialCheck,
    ) -> Result<ValidatedProposal, Error> {
        let judge = Judge { check, now: Some(now) };
        let valid = ValidatedProposal::new(&Handshake::parse(proposal)?, self, judge)?;
        let item = Item { proposer: valid.proposer.clone(), change: valid.change.clone() };
        Draft::new(self, None, &[&item], judge, |_, error| Err(error))?.check_support()?;
        Ok(valid)
    }

    /// Checks what [`KeyPackage::validate`](crate::KeyPackage::validate) cannot: that a client's leaf
    /// meets this group's requirements, and shares no key or id with its tree.
    pub fn check_fit(&self, id: MemberId, leaf: &LeafNode) -> Result<(), Error> {
        Requirements::of(self.extensions())?.check(leaf)?;
        let member = Member::new(self.tree().vacancy()?, id, leaf.clone())?;
        Ok(self.tree().check_unique(&member)?)
    }

    /// Checks everything about a commit that needs no secret, and computes the next epoch's public
    /// state, in time proportional to the commit's size and the tree's depth.
    ///
    /// `proposals` must include each one that the commit cites. Any others are only parsed:
    /// [`ValidatedCommit::cited`] tells them apart. Everyone must use the same `now`, such as the
    /// time in the commit's log record, or they may disagree about a lifetime.
    pub fn validate_commit(
        &self,
        commit: &[u8],
        proposals: &[impl AsRef<[u8]>],
        now: UnixTime,
        check: &dyn CredentialCheck,
    ) -> Result<ValidatedCommit, Error> {
        let proposals: Vec<_> = proposals.iter().map(AsRef::as_ref).collect();
        ValidatedCommit::new(self, commit, &proposals, Judge { check, now: Some(now) })
    }
}

/// A commit that has passed every public check, with the state that it leads to. It holds no
/// secret, and any number of members may stage it.
#[derive(Debug)]
pub struct ValidatedCommit {
    hash: Digest,
    previous_state: Digest,
    next: PublicGroup,
    committer: Member,
    authenticated_data: Vec<u8>,
    cited: Vec<usize>,
    added: Vec<Added>,
    removed: Vec<Removed>,
    updated: Vec<Updated>,
    extension_change: Option<ExtensionChange>,
    psks: Vec<PskId>,
    membership_tags: Vec<MembershipTag>,
    /// A one-way image of the key under which the tags have been found good.
    tags_verified: OnceLock<Digest>,
    pub(crate) external_init: Option<Vec<u8>>,
    pub(crate) path: Option<SealedPath>,
    pub(crate) former_leaves: FormerLeaves,
}

impl ValidatedCommit {
    fn new(
        group: &PublicGroup,
        bytes: &[u8],
        proposals: &[&[u8]],
        judge: Judge<'_>,
    ) -> Result<Self, Error> {
        let handshake = Handshake::parse(bytes)?;
        let (author, membership_tag) = handshake.authenticate(group)?;
        let Handshake { message, content } = handshake;
        let Content::Commit(commit) = message.content.content else {
            return Err(Violation::ContentType.into());
        };
        if author == Proposer::NewMember {
            check_external_list(&commit.proposals)?;
        }
        let mut list = List::resolve(&commit.proposals, proposals, &author, group, judge)?;
        list.membership_tags.extend(membership_tag);

        let items: Vec<_> = list.items.iter().collect();
        let author = author.member();
        let mut draft =
            Draft::new(group, author.map(Member::leaf), &items, judge, |_, error| Err(error))?;
        let (committer, path) = match (commit.path, author) {
            (Some(path), _) => {
                let committer = draft.apply_path(path.leaf_node.clone(), &path.keys()?, judge)?;
                let context = draft.provisional_context()?.encoded();
                let (leaf, added) = (committer.leaf(), draft.added_leaves());
                (committer, Some(SealedPath::new(&draft.tree, leaf, path.nodes, added, context)?))
            }
            (None, Some(author)) if !draft.needs_path() => (author.clone(), None),
            (None, _) => return Err(Violation::PathRequired.into()),
        };
        draft.check_support()?;
        draft.update_app_data(&message.content.authenticated_data, judge);

        let context = draft.next_context(&content, &message.auth.signature)?;
        let tag = message.auth.confirmation_tag.unwrap_or_default();
        let tag = Reader::whole(&tag, Reader::array)?;
        Ok(Self {
            hash: hash(&[bytes]),
            previous_state: group.state_hash(),
            former_leaves: draft.former_leaves(),
            next: PublicGroup::assemble(context, draft.tree, tag),
            committer,
            authenticated_data: message.content.authenticated_data,
            cited: list.cited,
            added: draft.added,
            removed: draft.removed,
            updated: draft.updated,
            extension_change: draft.extension_change,
            psks: draft.psks,
            membership_tags: list.membership_tags,
            tags_verified: OnceLock::new(),
            external_init: draft.external_init,
            path,
        })
    }

    /// The [`hash`] of the commit's bytes.
    pub fn hash(&self) -> Digest {
        self.hash
    }

    /// The epoch that the commit ends.
    pub fn epoch(&self) -> Epoch {
        Epoch(self.next.epoch().0 - 1)
    }

    /// The group after the commit.
    pub fn next(&self) -> &PublicGroup {
        &self.next
    }

    /// The author, as it is after the commit.
    pub fn committer(&self) -> &Member {
        &self.committer
    }

    /// Whether the author joins by this commit. It is not among [`Self::added`]; in a resync its
    /// old leaf is the only one in [`Self::removed`].
    pub fn is_external(&self) -> bool {
        self.external_init.is_some()
    }

    /// What the author bound to the commit.
    pub fn authenticated_data(&self) -> &[u8] {
        &self.authenticated_data
    }

    /// The positions, among the proposals handed in, of those that the commit cites.
    pub fn cited(&self) -> &[usize] {
        &self.cited
    }

    /// The clients that Adds brought in, in the order of their leaves.
    pub fn added(&self) -> &[Added] {
        &self.added
    }

    /// The members that were removed, in the order of their leaves.
    pub fn removed(&self) -> &[Removed] {
        &self.removed
    }

    /// Whether the member that was at `leaf` is removed, in O(log n).
    pub fn removes(&self, leaf: LeafIndex) -> bool {
        self.removed.binary_search_by_key(&leaf, |removed| removed.member.leaf()).is_ok()
    }

    /// The members whose Updates were applied, in the order of their leaves. The author is not
    /// among them: its keys change if the commit [has a path](Self::has_path).
    pub fn updated(&self) -> &[Updated] {
        &self.updated
    }

    /// The change of extensions, if there is one.
    pub fn extension_change(&self) -> Option<&ExtensionChange> {
        self.extension_change.as_ref()
    }

    /// The pre-shared keys without which a member cannot follow this commit.
    pub fn psks(&self) -> &[PskId] {
        &self.psks
    }

    /// Whether the author replaced its keys.
    pub fn has_path(&self) -> bool {
        self.path.is_some()
    }

    /// How many ciphertexts the path holds.
    pub fn path_encryptions(&self) -> usize {
        self.path.as_ref().map_or(0, SealedPath::encryptions)
    }

    pub(crate) fn check_follows(&self, group: &PublicGroup) -> Result<(), Error> {
        group.check_address(self.next.group_id(), self.epoch())?;
        if group.state_hash() == self.previous_state { Ok(()) } else { Err(Error::WrongGroup) }
    }

    /// The tags cover the whole commit and all that it cites, and every member has the same key.
    /// So the first to succeed does the work, and the others only show that their key is that one.
    pub(crate) fn verify_membership_tags(&self, key: &Secret) -> Result<(), Unreadable> {
        let image = key.mac(b"hawser membership key image");
        if self.tags_verified.get() != Some(&image) {
            self.membership_tags.iter().try_for_each(|tag| tag.verify(key))?;
            self.tags_verified.get_or_init(|| image);
        }
        Ok(())
    }
}

/// A commit's list of proposals, with each entry found and judged.
#[derive(Default)]
struct List {
    items: Vec<Item>,
    cited: Vec<usize>,
    membership_tags: Vec<MembershipTag>,
}

impl List {
    fn resolve(
        entries: &[ProposalOrRef],
        proposals: &[&[u8]],
        author: &Proposer,
        group: &PublicGroup,
        judge: Judge<'_>,
    ) -> Result<Self, Error> {
        let mut by_reference = BTreeMap::new();
        for (position, bytes) in proposals.iter().enumerate() {
            let handshake = Handshake::parse(bytes)?;
            by_reference.entry(handshake.reference()).or_insert((position, handshake));
        }
        let mut list = Self::default();
        for entry in entries {
            let item = match entry {
                ProposalOrRef::Proposal(proposal) => {
                    let change = Change::judge(proposal, author, group, judge)?;
                    Item { proposer: author.clone(), change }
                }
                ProposalOrRef::Reference(reference) => {
                    // Taking it out bounds the work: 34 bytes cannot have one proposal checked again.
                    let found = by_reference.remove(&reference[..]);
                    let (position, handshake) = found.ok_or(Violation::UnknownReference)?;
                    let valid = ValidatedProposal::new(&handshake, group, judge)?;
                    list.cited.push(position);
                    list.membership_tags.extend(valid.membership_tag);
                    Item { proposer: valid.proposer, change: valid.change }
                }
            };
            list.items.push(item);
        }
        Ok(list)
    }
}

/// An external commit has one ExternalInit, at most one Remove and any PSKs, all by value (§12.2).
fn check_external_list(entries: &[ProposalOrRef]) -> Result<(), Violation> {
    let (mut inits, mut removes) = (0, 0);
    for entry in entries {
        let ProposalOrRef::Proposal(proposal) = entry else {
            return Err(Violation::ExternalCommitProposal);
        };
        match **proposal {
            Proposal::ExternalInit(_) => inits += 1,
            Proposal::Remove(_) if removes == 0 => removes += 1,
            Proposal::PreSharedKey(_) => {}
            _ => return Err(Violation::ExternalCommitProposal),
        }
    }
    if inits == 1 { Ok(()) } else { Err(Violation::ExternalInit) }
}
