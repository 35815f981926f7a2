//! A dictionary that the application derives from a group's commits: a persistent Merkle trie.
//!
//! The hash of no entries is all zeros, and that of one is the hash of 0, its key and its value.
//! More are divided by the next bit of their keys, and hash as 1 and the two halves' hashes.
//!
//! A division with an empty half is hashed but not stored, as in a PATRICIA trie. So n entries take
//! 2n - 1 nodes, however their keys were chosen.

use std::fmt;
use std::iter;
use std::sync::{Arc, OnceLock};

use crate::codec::{Encode, Reader, encode_vector};
use crate::error::Malformed;
use crate::suite::{Digest, hash};

type Key = [u8; 16];

/// Public state that is too large for the group context. It travels and is saved with the tree, and
/// a group info's signer vouches for it. See [`CredentialCheck::next_app_data`](crate::CredentialCheck::next_app_data).
///
/// Cloning is O(1). With random keys, a lookup or a change is O(log n).
#[derive(Clone, Default)]
pub struct AppData(Option<Arc<Node>>);

struct Node {
    len: usize,
    /// One of the keys below it.
    key: Key,
    /// How many leading bits all of those share. The next bit divides the halves.
    shared: u32,
    /// Its hash at the depth `shared`.
    hash: OnceLock<Digest>,
    body: Body,
}

enum Body {
    Entry(Box<[u8]>),
    /// Neither is empty.
    Halves([AppData; 2]),
}

fn bit(key: &Key, depth: u32) -> usize {
    usize::from((u128::from_be_bytes(*key) << depth).leading_zeros() == 0)
}

fn shared_bits(one: &Key, other: &Key) -> u32 {
    (u128::from_be_bytes(*one) ^ u128::from_be_bytes(*other)).leading_zeros()
}

impl AppData {
    /// The most entries in a tree that is decoded, which bounds the work of hashing it. The
    /// application must accept no commit that leads to more.
    pub const ENTRIES: usize = 1 << 18;

    /// How many entries it has.
    pub fn len(&self) -> usize {
        self.0.as_ref().map_or(0, |node| node.len)
    }

    /// Whether it has none.
    pub fn is_empty(&self) -> bool {
        self.0.is_none()
    }

    /// The value of a key.
    pub fn get(&self, key: &Key) -> Option<&[u8]> {
        let mut node = self.0.as_ref()?;
        loop {
            match &node.body {
                Body::Entry(value) => return (node.key == *key).then_some(value),
                Body::Halves(halves) => node = halves[bit(key, node.shared)].0.as_ref()?,
            }
        }
    }

    /// Sets or removes the value of a key.
    pub fn set(&mut self, key: Key, value: Option<&[u8]>) {
        *self = self.with(&key, value);
    }

    /// The entries, in order of key.
    pub fn iter(&self) -> impl Iterator<Item = (&Key, &[u8])> {
        let mut stack = vec![self];
        iter::from_fn(move || {
            loop {
                let node = stack.pop()?.0.as_ref()?;
                match &node.body {
                    Body::Entry(value) => return Some((&node.key, &value[..])),
                    Body::Halves(halves) => stack.extend(halves.iter().rev()),
                }
            }
        })
    }

    /// A hash of all entries.
    pub fn hash(&self) -> Digest {
        self.hash_at(0)
    }

    /// The hash of these entries as a half that `depth` divisions lead to.
    fn hash_at(&self, depth: u32) -> Digest {
        let Some(node) = &self.0 else { return Digest::default() };
        let of_halves = |[low, high]: [Digest; 2]| hash(&[&[1], &low, &high]);
        let halves = match &node.body {
            Body::Entry(value) => {
                return *node.hash.get_or_init(|| hash(&[&[0], &node.key, value]));
            }
            Body::Halves(halves) => halves.each_ref(),
        };
        let own = node.hash.get_or_init(|| of_halves(halves.map(|it| it.hash_at(node.shared + 1))));
        (depth..node.shared).rfold(*own, |below, depth| {
            let mut halves = [Digest::default(); 2];
            halves[bit(&node.key, depth)] = below;
            of_halves(halves)
        })
    }

    /// Gives `write` each entry that differs from `saved`, with `None` for one that has gone.
    pub(crate) fn save_changes(&self, saved: &Self, write: &mut impl FnMut(Key, Option<&[u8]>)) {
        let (Some(new), Some(old)) = (&self.0, &saved.0) else {
            saved.iter().for_each(|(key, _)| write(*key, None));
            return self.iter().for_each(|(key, value)| write(*key, Some(value)));
        };
        if Arc::ptr_eq(new, old) {
            return;
        }
        let depth = shared_bits(&new.key, &old.key).min(new.shared).min(old.shared);
        if depth < u128::BITS {
            let halves = self.divide(depth).into_iter().zip(saved.divide(depth));
            halves.for_each(|(new, old)| new.save_changes(&old, write));
        } else if self.get(&new.key) != saved.get(&new.key) {
            write(new.key, self.get(&new.key));
        }
    }

    pub(crate) fn encode(&self, out: &mut Vec<u8>) {
        encode_vector(out, |out| self.iter().for_each(|entry| entry.encode(out)));
    }

    /// An empty one is never encoded.
    pub(crate) fn decode(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        let (mut reader, mut entries) = (Reader::new(reader.opaque()?), Vec::new());
        while !reader.is_empty() {
            if entries.len() == Self::ENTRIES {
                return Err(Malformed::TooLarge);
            }
            entries.push((reader.array()?, reader.opaque()?));
        }
        if entries.is_empty() { Err(Malformed::TreeLayout) } else { Self::from_sorted(&entries) }
    }

    pub(crate) fn from_sorted(entries: &[(Key, &[u8])]) -> Result<Self, Malformed> {
        let is_sorted = entries.is_sorted_by(|one, next| one.0 < next.0);
        if is_sorted { Ok(Self::build(entries)) } else { Err(Malformed::TreeLayout) }
    }

    fn build(entries: &[(Key, &[u8])]) -> Self {
        let depth = match entries {
            [] => return Self(None),
            [(key, value)] => return Self::entry(key, Some(value)),
            [(first, _), .., (last, _)] => shared_bits(first, last),
        };
        let (low, high) = entries.split_at(entries.partition_point(|it| bit(&it.0, depth) == 0));
        Self::join([Self::build(low), Self::build(high)], depth)
    }

    fn node(len: usize, key: Key, shared: u32, body: Body) -> Self {
        Self(Some(Arc::new(Node { len, key, shared, hash: OnceLock::new(), body })))
    }

    fn entry(key: &Key, value: Option<&[u8]>) -> Self {
        value.map_or(Self(None), |value| Self::node(1, *key, u128::BITS, Body::Entry(value.into())))
    }

    /// Divides its entries by the bit at `depth`. They must share all earlier bits.
    fn divide(&self, depth: u32) -> [Self; 2] {
        let mut halves = <[Self; 2]>::default();
        match self.0.as_deref() {
            Some(Node { body: Body::Halves(own), shared, .. }) if *shared == depth => {
                halves.clone_from(own);
            }
            Some(node) => halves[bit(&node.key, depth)] = self.clone(),
            None => {}
        }
        halves
    }

    /// The inverse of [`Self::divide`].
    fn join([low, high]: [Self; 2], depth: u32) -> Self {
        match low.0.as_ref().map(|node| node.key) {
            None => high,
            Some(_) if high.is_empty() => low,
            Some(key) => Self::node(low.len() + high.len(), key, depth, Body::Halves([low, high])),
        }
    }

    fn with(&self, key: &Key, value: Option<&[u8]>) -> Self {
        let depth = self.0.as_ref().map(|node| shared_bits(&node.key, key).min(node.shared));
        let Some(depth @ ..u128::BITS) = depth else { return Self::entry(key, value) };
        let mut halves = self.divide(depth);
        let half = &mut halves[bit(key, depth)];
        *half = half.with(key, value);
        Self::join(halves, depth)
    }
}

impl fmt::Debug for AppData {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "AppData({} entries)", self.len())
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    fn specified_hash(entries: &[(&Key, &[u8])], depth: usize) -> Digest {
        let is_low = |it: &(&Key, _)| it.0[depth / 8] & (0x80 >> (depth % 8)) == 0;
        let (low, high) = match entries {
            [] => return Digest::default(),
            [(key, value)] => return hash(&[&[0], *key, value]),
            _ => entries.split_at(entries.partition_point(is_low)),
        };
        hash(&[&[1], &specified_hash(low, depth + 1), &specified_hash(high, depth + 1)])
    }

    #[test]
    fn it_answers_saves_and_hashes_as_its_entries_do_whatever_their_history() {
        let (mut data, mut model, mut store) =
            (AppData::default(), BTreeMap::new(), BTreeMap::new());
        for step in 0..2000u32 {
            let [name, value, removes, ..] = hash(&[&step.to_be_bytes()]);
            // Ten families of keys, each of which differ in one bit.
            let family = u128::from_be_bytes(*hash(&[&[name % 10]]).first_chunk().unwrap());
            let key = (family ^ (1 << (name % 50 / 10 * 31))).to_be_bytes();
            let (saved, value) = (data.clone(), (removes % 3 > 0).then(|| vec![value]));
            data.set(key, value.as_deref());
            let old = match value.clone() {
                Some(value) => model.insert(key, value),
                None => model.remove(&key),
            };
            let mut writes = 0;
            data.save_changes(&saved, &mut |key, value| {
                writes += 1;
                match value {
                    Some(value) => store.insert(key, value.to_vec()),
                    None => store.remove(&key),
                };
            });
            assert_eq!((&store, writes), (&model, usize::from(old != value)));
            assert_eq!((data.get(&key), saved.get(&key)), (value.as_deref(), old.as_deref()));
            let mut bytes = Vec::new();
            data.encode(&mut bytes);
            let copy = Reader::whole(&bytes, AppData::decode).unwrap();
            assert_eq!((copy.len(), copy.hash()), (model.len(), data.hash()));
            assert_eq!(data.hash(), specified_hash(&Vec::from_iter(data.iter()), 0));
        }
    }

    #[test]
    fn keys_that_repeat_or_are_too_many_are_refused() {
        assert!(AppData::from_sorted(&[([1; 16], &[]), ([1; 16], &[])]).is_err());
        let keys = (0..=AppData::ENTRIES as u128).map(|n| (n.to_be_bytes(), &[][..]));
        let mut bytes = Vec::new();
        AppData::from_sorted(&Vec::from_iter(keys)).unwrap().encode(&mut bytes);
        assert!(Reader::whole(&bytes, AppData::decode).is_err());
    }

    #[test]
    fn keys_that_share_long_prefixes_load_again_and_do_not_swell_the_trie() {
        fn nodes(data: &AppData) -> usize {
            match &data.0.as_ref().unwrap().body {
                Body::Entry(_) => 1,
                Body::Halves([low, high]) => 1 + nodes(low) + nodes(high),
            }
        }
        let (mut data, mut bytes) = (AppData::default(), Vec::new());
        (0..1000u128).for_each(|n| data.set((((n / 2) << 118) | (n % 2)).to_be_bytes(), Some(&[])));
        data.encode(&mut bytes);
        let copy = Reader::whole(&bytes, AppData::decode).unwrap();
        assert_eq!((copy.hash(), nodes(&copy), nodes(&data)), (data.hash(), 1999, 1999));
    }
}
