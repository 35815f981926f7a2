//! The rules for one leaf (§7.3) and one key package (§10.1). Uniqueness is the tree's concern.

use super::CredentialCheck;
use crate::codec::Decode;
use crate::error::{Error, Violation};
use crate::member::{Member, MemberId};
use crate::suite::{CIPHER_SUITE, Claim, Deferred, HpkePublicKey, SignaturePublicKey};
use crate::tree::Tree;
use crate::wire::{
    BASIC_CREDENTIAL, Extension, Extensions, ExternalSender, GroupContext, KeyPackage, LeafIndex,
    LeafNode, LeafSource, Lifetime, MLS_10, Proposal, RequiredCapabilities, UnixTime,
};

/// How many of a tree's leaves have their signatures checked together.
const SIGNATURE_BATCH: usize = 512;

/// The application's check of credentials, and the time if leaves are entering the group.
#[derive(Clone, Copy)]
pub(crate) struct Judge<'a> {
    pub(crate) check: &'a dyn CredentialCheck,
    pub(crate) now: Option<UnixTime>,
}

impl Judge<'_> {
    /// Judges a creator's or an external joiner's leaf, which has no predecessor.
    pub(crate) fn newcomer(
        self,
        node: LeafNode,
        group_id: &[u8],
        leaf: LeafIndex,
    ) -> Result<Member, Error> {
        let key = self.check_signed_form(&node, group_id, leaf)?;
        Ok(Member::new(leaf, self.identify(node.credential(), &key)?, node)?)
    }

    /// Decodes the tree of a group with this `context`, and judges every leaf.
    pub(super) fn tree(self, bytes: &[u8], context: &GroupContext) -> Result<Tree, Error> {
        let requirements = Requirements::of(&context.extensions)?;
        let settle = |claims: &mut Vec<Claim>, credentials: &mut Deferred| {
            Claim::all_hold(&std::mem::take(claims))
                .then_some(())
                .ok_or(Violation::LeafSignature)?;
            credentials.settle().then_some(()).ok_or(Violation::CredentialRefused)
        };
        let (mut claims, mut credentials) = (Vec::new(), Deferred::default());
        let tree = Tree::import(bytes, |leaf, node| {
            requirements.check(&node)?;
            if let LeafSource::KeyPackage(lifetime) = node.fields().source {
                self.check_span(lifetime)?;
            }
            let key = self.check_size_and_form(&node)?;
            claims.push(node.claim(&key, &context.group_id, leaf).ok_or(Violation::LeafSignature)?);
            if claims.len() == SIGNATURE_BATCH {
                settle(&mut claims, &mut credentials)?;
            }
            let id =
                self.check.identify_in_tree(node.credential(), &key, self.now, &mut credentials);
            Ok(Member::new(leaf, id.ok_or(Violation::CredentialRefused)?, node)?)
        })?;
        settle(&mut claims, &mut credentials)?;
        Ok(tree)
    }

    /// Judges the leaf that replaces `old` in an Update or a member's commit.
    pub(super) fn successor(
        self,
        old: &Member,
        node: LeafNode,
        group_id: &[u8],
    ) -> Result<Member, Error> {
        let key = self.check_signed_form(&node, group_id, old.leaf())?;
        let unchanged = key == old.signature_key() && node.credential() == old.credential();
        let id = if unchanged { old.id() } else { self.identify(node.credential(), &key)? };
        let new = Member::new(old.leaf(), id, node)?.joined_in(old.since());
        self.check_succession(old, &new)?;
        Ok(new)
    }

    pub(super) fn check_succession(self, old: &Member, new: &Member) -> Result<(), Violation> {
        if new.encryption_key() == old.encryption_key() {
            return Err(Violation::UnchangedEncryptionKey);
        }
        if new.id() != old.id() || !self.check.may_succeed(old.credential(), new.credential()) {
            return Err(Violation::CredentialSuccessor);
        }
        Ok(())
    }

    pub(super) fn key_package(self, package: &KeyPackage) -> Result<MemberId, Error> {
        #[cfg(feature = "dealer")]
        PACKAGES_CHECKED.set(PACKAGES_CHECKED.get() + 1);
        let node = &package.leaf_node;
        if package.cipher_suite != CIPHER_SUITE {
            return Err(Violation::CipherSuite.into());
        }
        let LeafSource::KeyPackage(lifetime) = node.fields().source else {
            return Err(Violation::LeafSource.into());
        };
        if self.now.is_some_and(|now| !lifetime.contains(now)) {
            return Err(Violation::Lifetime.into());
        }
        self.check_span(lifetime)?;
        HpkePublicKey::parse(&package.init_key).ok_or(Violation::PublicKey)?;
        if package.init_key == node.encryption_key() {
            return Err(Violation::InitKeyReused.into());
        }
        // A key package's leaf is signed without a group or a place.
        let key = self.check_signed_form(node, &[], LeafIndex(0))?;
        if !package.is_signed_by(&key) {
            return Err(Violation::KeyPackageSignature.into());
        }
        Ok(self.identify(node.credential(), &key)?)
    }

    /// Checks all that depends on the leaf alone, and returns the key that signed it.
    fn check_signed_form(
        self,
        node: &LeafNode,
        group_id: &[u8],
        leaf: LeafIndex,
    ) -> Result<SignaturePublicKey, Error> {
        let key = self.check_size_and_form(node)?;
        let signed = node.claim(&key, group_id, leaf).is_some_and(|claim| claim.holds());
        if signed { Ok(key) } else { Err(Violation::LeafSignature.into()) }
    }

    fn check_size_and_form(self, node: &LeafNode) -> Result<SignaturePublicKey, Error> {
        if node.as_bytes().len() - node.credential().len() > self.check.max_leaf_overhead() {
            return Err(Violation::LeafTooLarge.into());
        }
        check_form(node)
    }

    fn check_span(self, lifetime: Lifetime) -> Result<(), Violation> {
        let too_long = lifetime.seconds() > self.check.max_lifetime_seconds();
        if too_long { Err(Violation::LifetimeTooLong) } else { Ok(()) }
    }

    pub(crate) fn identify(
        self,
        credential: &[u8],
        key: &SignaturePublicKey,
    ) -> Result<MemberId, Violation> {
        self.check.identify(credential, key, self.now).ok_or(Violation::CredentialRefused)
    }
}

impl KeyPackage {
    /// Checks all that does not depend on a group (§10.1), and names the package's owner.
    pub fn validate(&self, now: UnixTime, check: &dyn CredentialCheck) -> Result<MemberId, Error> {
        Judge { check, now: Some(now) }.key_package(self)
    }
}

/// Checks what a leaf says about itself, but for its signature.
fn check_form(node: &LeafNode) -> Result<SignaturePublicKey, Error> {
    let fields = node.fields();
    HpkePublicKey::parse(fields.encryption_key).ok_or(Violation::PublicKey)?;
    let key = SignaturePublicKey::from_slice(fields.signature_key).ok_or(Violation::PublicKey)?;
    // With one credential type, "every member supports every member's type" is a local check.
    if fields.credential_type != BASIC_CREDENTIAL
        || !fields.capabilities.credentials.includes([BASIC_CREDENTIAL])
    {
        return Err(Violation::CredentialType.into());
    }
    let has = fields.capabilities;
    if !has.versions.includes([MLS_10]) || !has.cipher_suites.includes([CIPHER_SUITE]) {
        return Err(Violation::MissingCapability.into());
    }
    if !has.extensions.includes(node.extensions().custom_types()) {
        return Err(Violation::UnlistedExtension.into());
    }
    Ok(key)
}

/// Checks the credentials in an `external_senders` extension (§5.3.1).
pub(super) fn check_external_senders(
    extensions: &Extensions,
    judge: Judge<'_>,
) -> Result<(), Error> {
    for sender in ExternalSender::all_in(extensions)? {
        let key = SignaturePublicKey::from_slice(&sender.signature_key);
        if sender.credential_type != BASIC_CREDENTIAL {
            return Err(Violation::CredentialType.into());
        }
        judge.identify(&sender.credential, &key.ok_or(Violation::PublicKey)?)?;
    }
    Ok(())
}

/// What a group's extensions require of every leaf (§11.1, §13.4).
#[derive(Debug, PartialEq, Eq)]
pub(super) struct Requirements(RequiredCapabilities);

impl Requirements {
    pub(super) fn of(extensions: &Extensions) -> Result<Self, Error> {
        let listed = extensions.get(Extension::REQUIRED_CAPABILITIES);
        let mut all = listed.map(RequiredCapabilities::decode_all).transpose()?.unwrap_or_default();
        all.extension_types.retain(|&kind| !Extension::is_default(kind));
        all.extension_types.extend(extensions.custom_types());
        all.proposal_types.retain(|&kind| !Proposal::is_default(kind));
        for kinds in [&mut all.extension_types, &mut all.proposal_types, &mut all.credential_types]
        {
            kinds.sort_unstable();
            kinds.dedup();
        }
        Ok(Self(all))
    }

    pub(super) fn check(&self, node: &LeafNode) -> Result<(), Violation> {
        let has = node.fields().capabilities;
        let met = has.extensions.includes(self.0.extension_types.iter().copied())
            && has.proposals.includes(self.0.proposal_types.iter().copied())
            && has.credentials.includes(self.0.credential_types.iter().copied());
        if met { Ok(()) } else { Err(Violation::MissingCapability) }
    }
}

#[cfg(feature = "dealer")]
thread_local! {
    static PACKAGES_CHECKED: std::cell::Cell<u64> = const { std::cell::Cell::new(0) };
}

/// How many key packages this thread has checked, for tests that count work.
#[cfg(feature = "dealer")]
pub fn packages_checked() -> u64 {
    PACKAGES_CHECKED.get()
}
