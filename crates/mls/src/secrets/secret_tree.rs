//! One epoch's message keys (§9), derived only for those who send and wiped as they are used.
//!
//! Every leaf is covered by exactly one secret: that of a node above it, or its own ratchet. A key
//! is first [prepared](SecretTree::prepare), which changes nothing, and is consumed only once the
//! message has proved authentic. Handshakes are never encrypted, so their ratchets are not kept.

use std::collections::BTreeSet;

use super::wiped_map::WipedMap;
use crate::codec::{Decode, Encode, Reader, wire_enum};
use crate::error::{Error, Malformed, Unreadable};
use crate::suite::{AeadKey, Secret, SecretBytes};
use crate::tree::{MAX_LEAVES, NodeIndex};
use crate::wire::LeafIndex;

#[cfg(feature = "dealer")]
thread_local!(static SKIPPED: std::cell::Cell<u64> = const { std::cell::Cell::new(0) });

/// How many generations this thread's ratchets have passed over, so that tests can count that work.
#[cfg(feature = "dealer")]
pub fn skipped_generations() -> u64 {
    SKIPPED.get()
}

/// How far a generation may be from the next one expected.
#[derive(Clone, Copy)]
pub(crate) struct RatchetLimits {
    pub(crate) ahead: u32,
    pub(crate) behind: u32,
}

wire_enum! {
    /// A unit of saving.
    #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
    pub(crate) enum Slot: u8 {
        Node(node: NodeIndex) = 0,
        Ratchet(leaf: LeafIndex) = 1,
    }
}

#[derive(Clone, Debug)]
pub(crate) struct SecretTree {
    depth: u32,
    nodes: WipedMap<NodeIndex, Secret>,
    ratchets: WipedMap<LeafIndex, Ratchet>,
    /// The slots changed since the last save, once there has been one.
    unsaved: Option<BTreeSet<Slot>>,
}

#[derive(Clone, Debug)]
pub(crate) struct Ratchet {
    generation: u32,
    secret: Secret,
    skipped: WipedMap<u32, AeadKey>,
}

/// A message's key, and what using it does to the tree.
#[derive(Clone)]
pub(crate) struct Step {
    pub(crate) key: AeadKey,
    leaf: LeafIndex,
    generation: u32,
    /// Only for a sender's first message.
    split: Option<Split>,
    /// The ratchet afterwards, holding only the newly skipped keys; `None` if the key was skipped.
    advanced: Option<Ratchet>,
}

/// A node that is wiped on the way down to a leaf, and the siblings that replace it.
#[derive(Clone)]
pub(crate) struct Split {
    top: NodeIndex,
    siblings: WipedMap<NodeIndex, Secret>,
}

impl SecretTree {
    pub(crate) fn new(encryption_secret: &Secret, depth: u32) -> Self {
        let mut nodes = WipedMap::new();
        nodes.insert(NodeIndex::root(depth), encryption_secret.clone());
        Self { depth, nodes, ratchets: WipedMap::new(), unsaved: None }
    }

    pub(crate) fn depth(&self) -> u32 {
        self.depth
    }

    pub(crate) fn next_generation(&self, leaf: LeafIndex) -> u32 {
        self.ratchets.get(leaf).map_or(0, |ratchet| ratchet.generation)
    }

    /// The key for an application message. `leaf` must be in the tree.
    pub(crate) fn prepare(
        &self,
        leaf: LeafIndex,
        generation: u32,
        limits: RatchetLimits,
    ) -> Result<Step, Unreadable> {
        let (start, secret, split) = match self.ratchets.get(leaf) {
            Some(ratchet) if generation < ratchet.generation => {
                let key = ratchet.skipped.get(generation).ok_or(Unreadable::KeyConsumed)?.clone();
                return Ok(Step { key, leaf, generation, split: None, advanced: None });
            }
            Some(ratchet) => (ratchet.generation, ratchet.secret.clone(), None),
            None => {
                let (secret, split) = self.leaf_secret(leaf).ok_or(Unreadable::KeyConsumed)?;
                (0, secret.derive(b"application"), Some(split))
            }
        };
        if generation - start > limits.ahead || generation == u32::MAX {
            return Err(Unreadable::GenerationGap);
        }
        let (key, advanced) = Ratchet::advance(secret, start, generation, limits.behind);
        Ok(Step { key, leaf, generation, split, advanced: Some(advanced) })
    }

    /// Whether a step that a copy of this tree has prepared is what this one would, with no key skipped.
    pub(crate) fn is_next(&self, step: &Step) -> bool {
        let starts_here = match &step.split {
            Some(split) => self.nodes.get(split.top).is_some(),
            None => self.ratchets.get(step.leaf).is_some(),
        };
        starts_here
            && step.generation == self.next_generation(step.leaf)
            && step.advanced.as_ref().is_some_and(|it| it.skipped.iter().len() == 0)
    }

    /// The secret of a leaf that has not sent yet, with the split that reaching it causes.
    pub(crate) fn leaf_secret(&self, leaf: LeafIndex) -> Option<(Secret, Split)> {
        let mut above = (0..=self.depth).map(|level| NodeIndex::above(leaf, level));
        let (top, mut secret) = above.find_map(|at| Some((at, self.nodes.get(at)?.clone())))?;
        let (mut at, mut siblings) = (top, WipedMap::new());
        siblings.reserve(top.level() as usize);
        while at.level() > 0 {
            let (expander, side) = (secret.expander(), at.side_of(leaf));
            let child = |side: usize| expander.secret(b"tree", ["left", "right"][side].as_bytes());
            siblings.insert(at.children()[1 - side], child(1 - side));
            (at, secret) = (at.children()[side], child(side));
        }
        Some((secret, Split { top, siblings }))
    }

    /// Wipes a prepared key and all that it came from. Nothing may have been consumed in between.
    pub(crate) fn consume(&mut self, step: Step, limits: RatchetLimits) {
        if let Some(Split { top, siblings }) = &step.split {
            self.nodes.remove(*top);
            self.note(Slot::Node(*top));
            self.nodes.reserve(siblings.iter().len());
            for (at, secret) in siblings.iter() {
                self.nodes.insert(*at, secret.clone());
                self.note(Slot::Node(*at));
            }
        }
        self.note(Slot::Ratchet(step.leaf));
        match (self.ratchets.get_mut(step.leaf), step.advanced) {
            (Some(ratchet), None) => ratchet.skipped.remove(step.generation),
            (Some(ratchet), Some(advanced)) => {
                ratchet.skipped.remove_below(step.generation.saturating_sub(limits.behind));
                for (generation, key) in advanced.skipped.iter() {
                    ratchet.skipped.insert(*generation, key.clone());
                }
                (ratchet.generation, ratchet.secret) = (advanced.generation, advanced.secret);
            }
            (None, Some(first)) => self.ratchets.insert(step.leaf, first),
            (None, None) => unreachable!("a skipped key comes from a ratchet"),
        }
    }

    fn note(&mut self, slot: Slot) {
        if let Some(unsaved) = &mut self.unsaved {
            unsaved.insert(slot);
        }
    }

    #[cfg(feature = "dealer")]
    pub(crate) fn secrets(&self) -> impl Iterator<Item = &Secret> {
        let ratchets = self.ratchets.iter().map(|(_, ratchet)| &ratchet.secret);
        self.nodes.iter().map(|(_, secret)| secret).chain(ratchets)
    }
}

/// Saving and loading.
impl SecretTree {
    fn slots(&self) -> BTreeSet<Slot> {
        let ratchets = self.ratchets.iter().map(|(leaf, _)| Slot::Ratchet(*leaf));
        self.nodes.iter().map(|(at, _)| Slot::Node(*at)).chain(ratchets).collect()
    }

    pub(crate) fn is_saved(&self) -> bool {
        self.unsaved.is_some()
    }

    /// Every slot that may be in the store, if this has ever been saved.
    pub(crate) fn saved_slots(&self) -> Option<Vec<Slot>> {
        Some(self.slots().union(self.unsaved.as_ref()?).copied().collect())
    }

    /// Gives `write` each slot that has changed, with `None` for one that has been wiped.
    pub(crate) fn save_changes(&mut self, mut write: impl FnMut(Slot, Option<SecretBytes>)) {
        for slot in self.unsaved.replace(BTreeSet::new()).unwrap_or_else(|| self.slots()) {
            let value = match slot {
                Slot::Node(at) => self.nodes.get(at).map(|secret| {
                    SecretBytes::written(Secret::ENCODED_LEN, |out| secret.encode(out))
                }),
                Slot::Ratchet(leaf) => self.ratchets.get(leaf).map(Ratchet::save),
            };
            write(slot, value);
        }
    }

    /// An empty tree for saved slots to be loaded into.
    pub(crate) fn restoring(depth: u32) -> Result<Self, Malformed> {
        if depth > MAX_LEAVES.ilog2() {
            return Err(Malformed::TooLarge);
        }
        let unsaved = Some(BTreeSet::new());
        Ok(Self { depth, nodes: WipedMap::new(), ratchets: WipedMap::new(), unsaved })
    }

    pub(crate) fn load_slot(&mut self, slot: Slot, value: &[u8]) -> Result<(), Error> {
        match slot {
            Slot::Node(at) if at.0 < (2 << self.depth) - 1 => {
                self.nodes.insert(at, Secret::decode_all(value)?);
            }
            Slot::Ratchet(leaf) if leaf.0 < 1 << self.depth => {
                self.ratchets.insert(leaf, Reader::whole(value, Ratchet::load)?);
            }
            _ => return Err(Error::DamagedState),
        }
        Ok(())
    }

    /// Whether the loaded slots cover as many leaves as there are, as they do unless a put or a
    /// delete was lost.
    pub(crate) fn is_whole(&self) -> bool {
        let covered: u64 = self.nodes.iter().map(|(at, _)| u64::from(at.width())).sum();
        covered + self.ratchets.iter().len() as u64 == 1 << self.depth
    }
}

impl Ratchet {
    /// Runs from `secret` at `start` through `target` (§9.1), keeping the last `keep` keys skipped.
    pub(crate) fn advance(
        mut secret: Secret,
        start: u32,
        target: u32,
        keep: u32,
    ) -> (AeadKey, Self) {
        #[cfg(feature = "dealer")]
        SKIPPED.set(SKIPPED.get() + u64::from(target - start));
        let mut skipped = WipedMap::new();
        for generation in start..target {
            let (expander, context) = (secret.expander(), generation.to_be_bytes());
            if target - generation <= keep {
                skipped.insert(generation, AeadKey::derive(&expander, &context));
            }
            secret = expander.secret(b"secret", &context);
        }
        let (expander, context) = (secret.expander(), target.to_be_bytes());
        let secret = expander.secret(b"secret", &context);
        (AeadKey::derive(&expander, &context), Self { generation: target + 1, secret, skipped })
    }

    fn save(&self) -> SecretBytes {
        let skipped_len = self.skipped.iter().len() * (4 + AeadKey::ENCODED_LEN);
        SecretBytes::written(4 + Secret::ENCODED_LEN + skipped_len, |out| {
            (self.generation, &self.secret).encode(out);
            self.skipped.iter().for_each(|entry| entry.encode(out));
        })
    }

    fn load(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        let (generation, secret, mut skipped) = (reader.read()?, reader.read()?, WipedMap::new());
        while !reader.is_empty() {
            skipped.insert(reader.read()?, reader.read()?);
        }
        Ok(Self { generation, secret, skipped })
    }
}
