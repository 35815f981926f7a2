//! The next epoch's public state while a commit is applied to it (§12.2, §12.3, §7.5).
//!
//! A commit's author and its validators run the same steps, so what one builds the others accept.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use super::changes::{Added, ExtensionChange, FormerLeaves, Proposer, Removed, Updated};
use super::check::CommitSummary;
use super::context::{Context, confirmed_transcript_hash};
use super::group::PublicGroup;
use super::leaf_rules::{Judge, Requirements};
use super::proposal::Change;
use crate::error::{Error, Malformed, Violation};
use crate::member::Member;
use crate::suite::HpkePublicKey;
use crate::tree::Tree;
use crate::wire::{Epoch, Extensions, GroupContext, LeafIndex, LeafNode, LeafSource, PskId};

/// One entry of a commit's list of proposals.
pub(crate) struct Item {
    pub(crate) proposer: Proposer,
    pub(crate) change: Change,
}

pub(crate) struct Draft<'a> {
    group: &'a PublicGroup,
    /// The author's leaf before the commit, if it had one.
    author: Option<LeafIndex>,
    records_seniority: bool,
    requirements: Requirements,
    /// Each leaf that has changed, with its occupant before.
    former: BTreeMap<LeafIndex, Option<Member>>,
    psks_seen: BTreeSet<PskId>,
    proposals: usize,
    pub(crate) tree: Tree,
    pub(crate) added: Vec<Added>,
    pub(crate) psks: Vec<PskId>,
    pub(super) removed: Vec<Removed>,
    pub(super) updated: Vec<Updated>,
    pub(super) extension_change: Option<ExtensionChange>,
    pub(super) external_init: Option<Vec<u8>>,
}

impl<'a> Draft<'a> {
    /// Applies `items`. One that conflicts with the rest is handed to `refuse`, with its position,
    /// and is left out unless that fails. A Remove beats an Update, and a later Update an earlier.
    pub(crate) fn new(
        group: &'a PublicGroup,
        author: Option<LeafIndex>,
        items: &[&Item],
        judge: Judge<'_>,
        mut refuse: impl FnMut(usize, Error) -> Result<(), Error>,
    ) -> Result<Self, Error> {
        let mut draft = Self {
            group,
            author,
            records_seniority: judge.check.records_seniority(),
            requirements: Requirements::of(group.extensions())?,
            former: BTreeMap::new(),
            psks_seen: BTreeSet::new(),
            proposals: 0,
            tree: group.tree().clone(),
            added: Vec::new(),
            psks: Vec::new(),
            removed: Vec::new(),
            updated: Vec::new(),
            extension_change: None,
            external_init: None,
        };
        // The RFC applies Updates before Removes. They touch different leaves, so the tree is the
        // same either way.
        let mut order: Vec<usize> = (0..items.len()).collect();
        order.sort_by_key(|&at| match items[at].change {
            Change::Extensions(_) => (0, at),
            Change::Remove(_) => (1, at),
            Change::Update(_) => (2, items.len() - at),
            Change::Add(..) | Change::Psk(_) | Change::ExternalInit(_) => (3, at),
        });
        for at in order {
            match draft.apply(items[at]) {
                Ok(()) => draft.proposals += 1,
                Err(error) => refuse(at, error)?,
            }
        }
        draft.removed.sort_by_key(|removed| removed.member.leaf());
        draft.updated.sort_by_key(|updated| updated.after.leaf());
        Ok(draft)
    }

    /// Changes nothing if it fails.
    fn apply(&mut self, Item { proposer, change }: &Item) -> Result<(), Error> {
        let proposer = proposer.clone();
        match change {
            Change::Extensions(extensions) => {
                if self.extension_change.is_some() {
                    return Err(Violation::ExtensionsChangedTwice.into());
                }
                self.requirements = Requirements::of(extensions)?;
                self.extension_change =
                    Some(ExtensionChange { extensions: extensions.clone(), proposer });
            }
            Change::Remove(member) => {
                self.check_untouched(member.leaf(), Violation::RemovesCommitter)?;
                self.tree.remove(member.leaf());
                self.note_change(member.leaf());
                self.removed.push(Removed { member: member.clone(), proposer });
            }
            Change::Update(after) => {
                let before = proposer.member().ok_or(Violation::SenderType)?.clone();
                self.check_untouched(after.leaf(), Violation::UpdatesCommitter)?;
                self.check_fits(after)?;
                self.tree.replace_path(after.clone(), Vec::new());
                self.note_change(after.leaf());
                self.updated.push(Updated { before, after: after.clone() });
            }
            Change::Add(id, package) => {
                let member = Member::new(self.tree.vacancy()?, *id, package.leaf_node.clone())?;
                let member = self.with_seniority(member);
                self.check_fits(&member)?;
                self.tree.add(member.clone());
                self.note_change(member.leaf());
                let (key_package, init_key) = (package.reference(), package.init_key.clone());
                self.added.push(Added { member, key_package, init_key, proposer });
            }
            Change::Psk(id) => {
                // The key schedule counts them in 16 bits.
                if self.psks.len() == usize::from(u16::MAX) {
                    return Err(Malformed::TooLarge.into());
                }
                if !self.psks_seen.insert(id.clone()) {
                    return Err(Violation::DuplicatePsk.into());
                }
                self.psks.push(id.clone());
            }
            Change::ExternalInit(kem_output) => {
                if self.external_init.is_some() {
                    return Err(Violation::ExternalInit.into());
                }
                self.external_init = Some(kem_output.clone());
            }
        }
        Ok(())
    }

    /// A newcomer ranks behind every member, and a member that takes a new leaf keeps its rank.
    fn with_seniority(&self, member: Member) -> Member {
        if !self.records_seniority {
            return member;
        }
        let next = Epoch(self.group.epoch().0.saturating_add(1));
        let since = self.group.member_by_id(member.id()).map_or(next, Member::since);
        member.joined_in(since)
    }

    fn check_untouched(&self, leaf: LeafIndex, if_author: Violation) -> Result<(), Violation> {
        if self.author == Some(leaf) {
            return Err(if_author);
        }
        if self.former.contains_key(&leaf) {
            return Err(Violation::LeafChangedTwice);
        }
        Ok(())
    }

    fn check_fits(&self, member: &Member) -> Result<(), Violation> {
        self.requirements.check(member.node())?;
        self.tree.check_unique(member)
    }

    fn note_change(&mut self, leaf: LeafIndex) {
        self.former.entry(leaf).or_insert_with(|| self.group.member(leaf).cloned());
    }

    pub(crate) fn needs_path(&self) -> bool {
        self.proposals == 0 || self.proposals > self.added.len() + self.psks.len()
    }

    /// The leaf that the author's path starts from. For a joiner the tree grows, if it must.
    pub(crate) fn seat_author(&mut self) -> Result<LeafIndex, Violation> {
        let leaf = self.author.map_or_else(|| self.tree.vacancy(), Ok)?;
        self.tree.grow_to_hold(leaf);
        Ok(leaf)
    }

    /// Checks and merges the author's new leaf and the keys of its filtered direct path.
    pub(crate) fn apply_path(
        &mut self,
        node: LeafNode,
        keys: &[HpkePublicKey],
        judge: Judge<'_>,
    ) -> Result<Member, Error> {
        let (leaf, group_id) = (self.seat_author()?, self.group.group_id());
        if !matches!(node.fields().source, LeafSource::Commit { .. }) {
            return Err(Violation::LeafSource.into());
        }
        let author = match self.author.and_then(|leaf| self.group.member(leaf)) {
            Some(old) => judge.successor(old, node, group_id)?,
            None => {
                let joiner = judge.newcomer(node, group_id, leaf)?;
                if let Some(old) = self.removed.first() {
                    judge.check_succession(&old.member, &joiner)?;
                }
                self.with_seniority(joiner)
            }
        };
        self.check_fits(&author)?;
        self.tree.merge_path(author.clone(), keys)?;
        self.note_change(leaf);
        Ok(author)
    }

    /// Checks that the members who stay support the new extensions (§12.1.7). This is the one step
    /// that visits every leaf, so it is taken only when the requirements have changed.
    pub(crate) fn check_support(&self) -> Result<(), Error> {
        if self.extension_change.is_some()
            && self.requirements != Requirements::of(self.group.extensions())?
        {
            self.tree.members().try_for_each(|member| self.requirements.check(member.node()))?;
        }
        Ok(())
    }

    /// Lets the application follow the commit, once its proposals and its path are applied.
    pub(crate) fn update_app_data(&mut self, authenticated_data: &[u8], judge: Judge<'_>) {
        let removed = self.removed.iter().map(|gone| gone.member.id());
        let removed =
            removed.filter(|id| self.tree.members_with_id(*id).next().is_none()).collect();
        let author = self.author.and_then(|leaf| self.group.member(leaf));
        let commit = CommitSummary { author, removed, authenticated_data };
        self.tree.app_data = judge.check.next_app_data(self.group, &commit);
    }

    fn extensions(&self) -> &Extensions {
        self.extension_change.as_ref().map_or(self.group.extensions(), |new| &new.extensions)
    }

    /// The context that path secrets are encrypted under: the next one, with the old transcript.
    pub(crate) fn provisional_context(&self) -> Result<GroupContext, Violation> {
        let old = self.group.group_context();
        Ok(GroupContext {
            cipher_suite: old.cipher_suite,
            group_id: old.group_id.clone(),
            epoch: Epoch(old.epoch.0.checked_add(1).ok_or(Violation::GroupFull)?),
            tree_hash: self.tree.hash().to_vec(),
            confirmed_transcript_hash: old.confirmed_transcript_hash.clone(),
            extensions: self.extensions().clone(),
        })
    }

    /// The next context, given the commit's encoded content and its signature.
    pub(crate) fn next_context(
        &self,
        content: &[u8],
        signature: &[u8],
    ) -> Result<Arc<Context>, Violation> {
        let interim = self.group.interim_transcript_hash();
        let confirmed_transcript_hash =
            confirmed_transcript_hash(interim, content, signature).into();
        Ok(Context::new(GroupContext { confirmed_transcript_hash, ..self.provisional_context()? }))
    }

    pub(crate) fn added_leaves(&self) -> Vec<LeafIndex> {
        self.added.iter().map(|added| added.member.leaf()).collect()
    }

    pub(super) fn former_leaves(&self) -> FormerLeaves {
        self.former.iter().map(|(leaf, member)| (*leaf, member.clone())).collect()
    }
}
