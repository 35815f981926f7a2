//! A persistent index from the values that must be unique to the nodes that hold them.
//!
//! It keeps eight bytes an entry: a 32-bit fingerprint and a position. So it yields candidates,
//! which the tree confirms. Fingerprints come from the hash, since members choose their own keys.

use std::fmt;
use std::sync::Arc;

use super::math::NodeIndex;
use crate::suite::hash;

/// Copying a branch touches every child, so branches are narrow and buckets are large.
const BRANCH_BITS: u32 = 2;
const BUCKET_LEN: usize = 96;

/// What must be unique.
#[derive(Clone, Copy)]
pub(super) enum Field {
    EncryptionKey,
    SignatureKey,
    MemberId,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Entry {
    fingerprint: u32,
    node: NodeIndex,
}

impl Entry {
    pub(super) fn new(field: Field, value: &[u8], node: NodeIndex) -> Self {
        Self { fingerprint: fingerprint(field, value), node }
    }
}

/// That of an id begins with the id's last two bytes, so ids that end alike lie together.
fn fingerprint(field: Field, value: &[u8]) -> u32 {
    let [a, b, c, d, ..] = hash(&[&[field as u8], value]);
    match (field, value) {
        (Field::MemberId, &[.., y, z]) => u32::from_be_bytes([y, z, c, d]),
        _ => u32::from_be_bytes([a, b, c, d]),
    }
}

/// The child for `fingerprint` in a branch below which `used` of its bits have been decided.
fn slot(fingerprint: u32, used: u32) -> usize {
    (fingerprint << used >> (u32::BITS - BRANCH_BITS)) as usize
}

#[derive(Clone)]
pub(super) struct Index(Arc<Trie>);

#[derive(Clone)]
enum Trie {
    /// Sorted.
    Bucket(Vec<Entry>),
    Branch([Arc<Trie>; 1 << BRANCH_BITS]),
}

impl Trie {
    fn of(sorted: &[Entry], used: u32) -> Self {
        if sorted.len() <= BUCKET_LEN || used == u32::BITS {
            return Self::Bucket(sorted.to_vec());
        }
        let start = |child| sorted.partition_point(|entry| slot(entry.fingerprint, used) < child);
        Self::Branch(std::array::from_fn(|child| {
            Arc::new(Self::of(&sorted[start(child)..start(child + 1)], used + BRANCH_BITS))
        }))
    }

    /// Appends the nodes whose fingerprints begin with these 16 bits.
    fn collect(&self, prefix: u32, used: u32, found: &mut Vec<NodeIndex>) {
        match self {
            Self::Bucket(entries) => {
                let matching = entries.iter().filter(|entry| entry.fingerprint >> 16 == prefix);
                found.extend(matching.map(|entry| entry.node));
            }
            Self::Branch(children) if used < 16 => {
                children[slot(prefix << 16, used)].collect(prefix, used + BRANCH_BITS, found);
            }
            Self::Branch(children) => {
                children.iter().for_each(|child| child.collect(prefix, used + BRANCH_BITS, found));
            }
        }
    }

    fn edit(self: &mut Arc<Self>, fingerprint: u32, used: u32, edit: impl FnOnce(&mut Vec<Entry>)) {
        let this = Arc::make_mut(self);
        match this {
            Self::Branch(children) => {
                children[slot(fingerprint, used)].edit(fingerprint, used + BRANCH_BITS, edit);
            }
            Self::Bucket(entries) => {
                edit(entries);
                if entries.len() > BUCKET_LEN {
                    *this = Self::of(entries, used);
                }
            }
        }
    }
}

impl Index {
    pub(super) fn of(mut entries: Vec<Entry>) -> Self {
        entries.sort_unstable();
        Self(Arc::new(Trie::of(&entries, 0)))
    }

    pub(super) fn insert(&mut self, entry: Entry) {
        self.0.edit(entry.fingerprint, 0, |entries| {
            entries.reserve_exact(1);
            entries.insert(entries.partition_point(|other| *other < entry), entry);
        });
    }

    pub(super) fn remove(&mut self, entry: Entry) {
        self.0.edit(entry.fingerprint, 0, |entries| {
            if let Ok(at) = entries.binary_search(&entry) {
                entries.remove(at);
            }
        });
    }

    /// Every leaf whose member's id ends with `suffix`, and perhaps other nodes, in order.
    pub(super) fn suffix_candidates(&self, suffix: [u8; 2]) -> Vec<NodeIndex> {
        let mut found = Vec::new();
        self.0.collect(u16::from_be_bytes(suffix).into(), 0, &mut found);
        found.sort_unstable();
        found.dedup();
        found
    }

    /// Every node that holds `value`, and perhaps others.
    pub(super) fn candidates<'a>(
        &'a self,
        field: Field,
        value: &[u8],
    ) -> impl Iterator<Item = NodeIndex> + use<'a> {
        let (wanted, mut trie, mut used) = (fingerprint(field, value), &*self.0, 0);
        let entries = loop {
            match trie {
                Trie::Bucket(entries) => break entries,
                Trie::Branch(children) => trie = &children[slot(wanted, used)],
            }
            used += BRANCH_BITS;
        };
        let from = &entries[entries.partition_point(|entry| entry.fingerprint < wanted)..];
        from.iter().take_while(move |entry| entry.fingerprint == wanted).map(|entry| entry.node)
    }
}

impl fmt::Debug for Index {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Index(..)")
    }
}
