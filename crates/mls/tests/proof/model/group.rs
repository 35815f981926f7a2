//! One epoch of a group: its context (§8.1), tree and key schedule (§8).

use super::crypto::{
    derive, expand, external_init, extract, fresh, fresh_key, hash, key_pair, reseed,
};
use super::leaf::{KeyPackage, Leaf, Source};
use super::proposal::{Proposal, Psk, psk_secret};
use super::tree::Tree;
use super::wire::{Extension, cat, extensions, opaque};

#[derive(Clone)]
pub(crate) struct Context {
    pub(crate) version: u16,
    pub(crate) suite: u16,
    pub(crate) group_id: Vec<u8>,
    pub(crate) epoch: u64,
    pub(crate) tree_hash: Vec<u8>,
    pub(crate) transcript: Vec<u8>,
    pub(crate) extensions: Vec<Extension>,
}

impl Context {
    pub(crate) fn encode(&self) -> Vec<u8> {
        cat![
            self.version.to_be_bytes(),
            self.suite.to_be_bytes(),
            opaque(&self.group_id),
            self.epoch.to_be_bytes(),
            opaque(&self.tree_hash),
            opaque(&self.transcript),
            extensions(&self.extensions),
        ]
    }
}

#[derive(Clone)]
pub(crate) struct Model {
    /// Seconds since 1970, for the lifetimes of new leaves.
    pub(crate) now: u64,
    pub(crate) context: Context,
    pub(crate) tree: Tree,
    pub(crate) joiner_secret: Vec<u8>,
    pub(crate) psks: Vec<Psk>,
    /// The confirmation tag that began this epoch.
    pub(crate) tag: Vec<u8>,
}

impl Model {
    /// A group whose `members` fill the leftmost leaves, with every parent blank.
    pub(crate) fn new(seed: u64, members: u32, now: u64) -> Self {
        reseed(seed);
        let identities = (0..members).map(|index| format!("member {index:09}"));
        let tree = Tree::new(identities.map(|identity| Leaf::new(identity.as_bytes(), now)));
        let context = Context {
            version: 1,
            suite: 1,
            group_id: fresh(),
            epoch: 1,
            tree_hash: tree.hash(),
            transcript: fresh(),
            extensions: vec![],
        };
        Self { now, context, tree, joiner_secret: fresh(), psks: vec![], tag: fresh() }
    }

    /// The secret from which the welcome and epoch secrets come.
    pub(crate) fn member_secret(&self) -> Vec<u8> {
        extract(&self.joiner_secret, &psk_secret(&self.psks))
    }

    pub(crate) fn epoch_secret(&self) -> Vec<u8> {
        expand(&self.member_secret(), "epoch", &self.context.encode(), 32)
    }

    /// One of the secrets of table 4, by its label.
    pub(crate) fn secret(&self, label: &str) -> Vec<u8> {
        derive(&self.epoch_secret(), label)
    }

    /// The confirmation tag that fits this epoch's secrets and transcript.
    pub(crate) fn confirmation(&self) -> Vec<u8> {
        extract(&self.secret("confirm"), &self.context.transcript)
    }

    pub(crate) fn export(&self, label: &str, context: &[u8], length: u16) -> Vec<u8> {
        expand(&derive(&self.secret("exporter"), label), "exported", &hash(context), length)
    }

    pub(crate) fn external_pub(&self) -> Vec<u8> {
        key_pair(&self.secret("external")).1
    }

    pub(crate) fn external_init(&self) -> Proposal {
        let (kem_output, init_secret) = external_init(&self.external_pub());
        Proposal::ExternalInit { kem_output, init_secret }
    }

    pub(crate) fn resumption(&self, usage: u8) -> Psk {
        Psk::resumption(
            usage,
            &self.context.group_id,
            self.context.epoch,
            self.secret("resumption"),
        )
    }

    /// The leaf of someone who is not in the group.
    pub(crate) fn stranger(&self) -> Leaf {
        Leaf::new(&fresh()[..16], self.now)
    }

    /// A stranger's key package, with the leaf changed before anything is signed.
    pub(crate) fn package(&self, change: impl Fn(&mut Leaf)) -> KeyPackage {
        let mut leaf = self.stranger();
        change(&mut leaf);
        leaf.sign(&self.context.group_id, 0);
        KeyPackage::new(leaf)
    }

    /// The leaf for an Update by `index`, changed before it is signed.
    pub(crate) fn updated(&self, index: u32, change: impl Fn(&mut Leaf)) -> Leaf {
        let old = self.tree.leaf(index).clone();
        let mut leaf = Leaf { encryption_key: fresh_key(), source: Source::Update, ..old };
        change(&mut leaf);
        leaf.sign(&self.context.group_id, index);
        leaf
    }
}
