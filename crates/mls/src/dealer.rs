//! Whole groups at once, for load generators and tests. **The dealer knows every secret**, so
//! nothing that it makes is fit for real use.
//!
//! A deal takes O(n), depends only on its arguments and the RNG, and passes a joiner's validation.
//! Each member gets exactly the keys that it would hold had the group come about by commits.

use std::sync::Arc;

use rand_core::CryptoRng;

use crate::error::{Error, Violation};
use crate::group::Group;
pub use crate::group::{Loot, Poison};
use crate::member::{Identity, Member};
use crate::public::CredentialCheck;
pub use crate::public::packages_checked;
use crate::public::{Context, Judge, PublicGroup};
pub use crate::secrets::skipped_generations;
use crate::secrets::{KeySchedule, LeafTemplate, PathKeys};
use crate::suite::{CIPHER_SUITE, HpkePrivateKey, HpkePublicKey, Secret, SigningKey};
use crate::tree::{MAX_LEAVES, NodeIndex, ParentHash, ParentNode, Subtree, Tree};
use crate::wire::{
    Epoch, Extensions, GroupContext, GroupInfo, LeafIndex, LeafSource, Lifetime, UnixTime,
};

/// The state of a dealt tree.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Shape {
    /// As after every member has committed: a path has one encryption a level.
    Full,
    /// As after leaf 0 has added all the others without a path: every parent is blank.
    Fresh,
}

/// The group to deal.
#[derive(Clone, Debug)]
pub struct Order<'a> {
    /// Its id.
    pub group_id: &'a [u8],
    /// The epoch that it is at.
    pub epoch: Epoch,
    /// Its context's extensions, which the members must support.
    pub extensions: Extensions,
    /// Its members, from leaf 0 on: distinct, and at least one.
    pub members: &'a [Identity],
    /// Its tree's state.
    pub shape: Shape,
}

/// A dealt group, from which any of its members can be taken.
#[derive(Debug)]
pub struct Deal {
    public: PublicGroup,
    epoch_secret: Secret,
    signing_keys: Vec<SigningKey>,
    /// By position in the tree.
    node_keys: Vec<Option<HpkePrivateKey>>,
}

impl Deal {
    /// Deals `order`. `check` is asked once for each member's id, without a time.
    pub fn new(
        order: &Order<'_>,
        check: &dyn CredentialCheck,
        rng: &mut dyn CryptoRng,
    ) -> Result<Self, Error> {
        if !(1..=MAX_LEAVES as usize).contains(&order.members.len()) {
            return Err(Violation::GroupFull.into());
        }
        let depth = order.members.len().next_power_of_two().ilog2();
        let judge = Judge { check, now: None };
        let mut grower = Grower { order, judge, rng, node_keys: vec![None; 2 << depth] };
        let tree = Tree::new(grower.grow(NodeIndex::root(depth), ParentHash::default())?, depth);
        let node_keys = grower.node_keys;
        let context = Context::new(GroupContext {
            cipher_suite: CIPHER_SUITE,
            group_id: order.group_id.to_vec(),
            epoch: order.epoch,
            tree_hash: tree.hash().to_vec(),
            confirmed_transcript_hash: match order.epoch {
                Epoch(0) => Vec::new(),
                _ => Secret::random(rng).expose().to_vec(),
            },
            extensions: order.extensions.clone(),
        });
        let epoch_secret = Secret::random(rng);
        let tag = KeySchedule::from_epoch_secret(&epoch_secret, &context).confirmation_tag;
        let signing_keys = order.members.iter().map(|member| member.signing_key.clone()).collect();
        Ok(Self {
            public: PublicGroup::assemble(context, tree, tag),
            epoch_secret,
            signing_keys,
            node_keys,
        })
    }

    /// The public state. Its [`export_tree`](PublicGroup::export_tree) goes with the group info.
    pub fn public(&self) -> &PublicGroup {
        &self.public
    }

    /// The group info, signed by leaf 0.
    pub fn group_info(&self) -> GroupInfo {
        self.member(LeafIndex(0)).group_info()
    }

    /// The member at `leaf`, sharing the deal's tree, in O(log n). Panics if there is none.
    pub fn member(&self, leaf: LeafIndex) -> Group {
        self.seat(self.public.clone(), leaf)
    }

    /// The same member with a copy of the tree that shares nothing, in O(n).
    pub fn member_with_own_tree(&self, leaf: LeafIndex) -> Group {
        let copy = PublicGroup::from_checkpoint(&self.public.to_checkpoint());
        self.seat(copy.expect("a checkpoint reloads"), leaf)
    }

    fn seat(&self, public: PublicGroup, leaf: LeafIndex) -> Group {
        let signing_key = self.signing_keys[leaf.0 as usize].clone();
        let key = |at: NodeIndex| self.node_keys[at.0 as usize].clone().expect("it is not blank");
        let mut keys = PathKeys::new(public.tree(), leaf, key(NodeIndex::above(leaf, 0)));
        public.tree().keyed_parents(leaf).for_each(|(at, _)| keys.set(at, key(at)));
        let schedule = KeySchedule::from_epoch_secret(&self.epoch_secret, public.context());
        Group::start(public, signing_key, keys, schedule).expect("the deal is consistent")
    }
}

struct Grower<'a> {
    order: &'a Order<'a>,
    judge: Judge<'a>,
    rng: &'a mut dyn CryptoRng,
    node_keys: Vec<Option<HpkePrivateKey>>,
}

impl Grower<'_> {
    /// Builds the subtree at `at`, whose topmost key holds `link`.
    ///
    /// A parent's hash covers one child's subtree and is held in the other's, as if a member on
    /// that other side had committed last. So the covered side is built first, holding the stale
    /// link of a parent that has since been replaced.
    fn grow(&mut self, at: NodeIndex, link: ParentHash) -> Result<Arc<Subtree>, Error> {
        let occupied = |at: NodeIndex| (at.first_leaf().0 as usize) < self.order.members.len();
        if !occupied(at) {
            return Ok(Subtree::blank(at.level()));
        }
        if at.level() == 0 {
            return Ok(Subtree::leaf(Some(self.member(at, link)?)));
        }
        let [left, right] = at.children();
        if self.order.shape == Shape::Fresh || !occupied(right) {
            return Ok(Subtree::parent(None, [self.grow(left, link)?, self.grow(right, link)?]));
        }
        let stale = ParentHash(Some(*Secret::random(self.rng).expose()));
        let covered = self.grow(right, stale)?;
        let node = ParentNode::new(self.key(at), link);
        let holder = self.grow(left, node.hash_for_child(covered.hash(right)))?;
        Ok(Subtree::parent(Some(node), [holder, covered]))
    }

    fn key(&mut self, at: NodeIndex) -> HpkePublicKey {
        let (private_key, public_key) = HpkePrivateKey::generate(self.rng);
        self.node_keys[at.0 as usize] = Some(private_key);
        public_key
    }

    fn member(&mut self, at: NodeIndex, link: ParentHash) -> Result<Member, Error> {
        let leaf = at.first_leaf();
        let identity = &self.order.members[leaf.0 as usize];
        let source = match (self.order.shape, leaf) {
            (Shape::Full, _) | (_, LeafIndex(0)) => {
                LeafSource::Commit { parent_hash: link.as_bytes() }
            }
            // No limit refuses this lifetime, and a leaf in a tree may outlast it.
            (Shape::Fresh, _) => LeafSource::KeyPackage(Lifetime::starting(UnixTime(0), 0)),
        };
        let node = LeafTemplate::new(identity, None).fields(self.key(at).as_bytes(), source).sign(
            &identity.signing_key,
            self.order.group_id,
            leaf,
        );
        let id = self.judge.identify(&identity.credential, &identity.signing_key.public_key())?;
        Ok(Member::new(leaf, id, node)?)
    }
}
