//! Validating a whole group that comes from another party.

use super::check::CredentialCheck;
use super::context::Context;
use super::group::PublicGroup;
use super::leaf_rules::{Judge, check_external_senders};
use crate::codec::Reader;
use crate::error::{Error, Missing, Violation};
use crate::suite::CIPHER_SUITE;
use crate::wire::{Extension, GroupInfo};

impl PublicGroup {
    /// Validates a group at any epoch, in O(n) (§12.4.3.1). `tree` may come from anyone; without
    /// it, `info` must carry the tree. Lifetimes are not checked: they bound when a leaf may
    /// enter a group, not how long it may stay.
    pub fn new(
        info: &GroupInfo,
        tree: Option<&[u8]>,
        check: &dyn CredentialCheck,
    ) -> Result<Self, Error> {
        let context = &info.context;
        if context.cipher_suite != CIPHER_SUITE {
            return Err(Violation::CipherSuite.into());
        }
        let tree = tree.or(info.extensions.get(Extension::RATCHET_TREE)).ok_or(Missing::Tree)?;
        let judge = Judge { check, now: None };

        check_external_senders(&context.extensions, judge)?;
        let tree = judge.tree(tree, context)?;
        if tree.hash()[..] != context.tree_hash {
            return Err(Violation::TreeHash.into());
        }
        tree.verify()?;
        if tree.members().any(|member| member.since() > context.epoch) {
            return Err(Violation::GroupInfoMismatch.into());
        }
        let tag = Reader::whole(&info.confirmation_tag, Reader::array)?;
        let group = Self::assemble(Context::new(context.clone()), tree, tag);
        group.verify_group_info(info)?;
        Ok(group)
    }
}
