//! A dictionary that the application derives from a group's commits: a persistent Merkle trie.
//!
//! The hash of no entries is all zeros, and that of one is the hash of 0, its key and its value.
//! More are divided by the next bit of their keys, and hash as 1 and the two halves' hashes.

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
    hash: OnceLock<Digest>,
    body: Body,
}

enum Body {
    Entry(Key, Box<[u8]>),
    Halves([AppData; 2]),
}

fn bit(key: &Key, depth: usize) -> usize {
    usize::from(key[depth / 8] >> (7 - depth % 8) & 1)
}

impl AppData {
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
        let (mut body, mut depth) = (self.body()?, 0);
        loop {
            match body {
                Body::Entry(found, value) => return (found == key).then_some(value),
                Body::Halves(halves) => body = halves[bit(key, depth)].body()?,
            }
            depth += 1;
        }
    }

    /// Sets or removes the value of a key.
    pub fn set(&mut self, key: Key, value: Option<&[u8]>) {
        *self = self.with(&key, value, 0);
    }

    /// The entries, in order of key.
    pub fn iter(&self) -> impl Iterator<Item = (&Key, &[u8])> {
        let mut stack = vec![self];
        iter::from_fn(move || {
            loop {
                match stack.pop()?.body() {
                    Some(Body::Entry(key, value)) => return Some((key, &value[..])),
                    Some(Body::Halves(halves)) => stack.extend(halves.iter().rev()),
                    None => {}
                }
            }
        })
    }

    /// A hash of all entries.
    pub fn hash(&self) -> Digest {
        let Some(node) = &self.0 else { return Digest::default() };
        *node.hash.get_or_init(|| match &node.body {
            Body::Entry(key, value) => hash(&[&[0], key, value]),
            Body::Halves([low, high]) => hash(&[&[1], &low.hash(), &high.hash()]),
        })
    }

    /// Gives `write` each entry that differs from `saved`, with `None` for one that has gone.
    pub(crate) fn save_changes(&self, saved: &Self, write: &mut impl FnMut(Key, Option<&[u8]>)) {
        match (self.body(), saved.body()) {
            _ if self.hash() == saved.hash() => {}
            (Some(Body::Halves(new)), Some(Body::Halves(old))) => {
                new.iter().zip(old).for_each(|(new, old)| new.save_changes(old, write));
            }
            // One side has at most one entry, so this is linear.
            _ => {
                let gone = saved.iter().filter(|old| self.iter().all(|new| new.0 != old.0));
                gone.for_each(|(key, _)| write(*key, None));
                let changed = self.iter().filter(|new| saved.iter().all(|old| old != *new));
                changed.for_each(|(key, value)| write(*key, Some(value)));
            }
        }
    }

    pub(crate) fn encode(&self, out: &mut Vec<u8>) {
        encode_vector(out, |out| self.iter().for_each(|entry| entry.encode(out)));
    }

    /// An empty one is never encoded.
    pub(crate) fn decode(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        let (mut reader, mut entries) = (Reader::new(reader.opaque()?), Vec::new());
        while !reader.is_empty() {
            entries.push((reader.array()?, reader.opaque()?));
        }
        if entries.is_empty() { Err(Malformed::TreeLayout) } else { Self::from_sorted(&entries) }
    }

    /// Random keys need about 1.44 branches each. Keys that were chosen to need 128 are refused.
    pub(crate) fn from_sorted(entries: &[(Key, &[u8])]) -> Result<Self, Malformed> {
        if !entries.is_sorted_by(|one, next| one.0 < next.0) {
            return Err(Malformed::TreeLayout);
        }
        Self::build(entries, 0, &mut (4096 + 4 * entries.len()))
    }

    fn build(entries: &[(Key, &[u8])], depth: usize, spare: &mut usize) -> Result<Self, Malformed> {
        match entries {
            [] => return Ok(Self(None)),
            [(key, value)] => return Ok(Self::entry(key, Some(value))),
            _ => *spare = spare.checked_sub(1).ok_or(Malformed::TooLarge)?,
        }
        let (low, high) = entries.split_at(entries.partition_point(|it| bit(&it.0, depth) == 0));
        let low = Self::build(low, depth + 1, spare)?;
        Ok(Self::join([low, Self::build(high, depth + 1, spare)?]))
    }

    fn body(&self) -> Option<&Body> {
        self.0.as_ref().map(|node| &node.body)
    }

    fn node(len: usize, body: Body) -> Self {
        Self(Some(Arc::new(Node { len, hash: OnceLock::new(), body })))
    }

    fn entry(key: &Key, value: Option<&[u8]>) -> Self {
        value.map_or(Self(None), |value| Self::node(1, Body::Entry(*key, value.into())))
    }

    fn join([low, high]: [Self; 2]) -> Self {
        match (low.len(), high.len()) {
            (0 | 1, 0) => low,
            (0, 1) => high,
            (one, other) => Self::node(one + other, Body::Halves([low, high])),
        }
    }

    fn with(&self, key: &Key, value: Option<&[u8]>, depth: usize) -> Self {
        let mut halves = <[Self; 2]>::default();
        match self.body() {
            Some(Body::Halves(old)) => halves.clone_from(old),
            Some(Body::Entry(other, _)) if other != key => halves[bit(other, depth)] = self.clone(),
            Some(Body::Entry(..)) | None => return Self::entry(key, value),
        }
        let half = &mut halves[bit(key, depth)];
        *half = half.with(key, value, depth + 1);
        Self::join(halves)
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

    #[test]
    fn it_answers_saves_and_hashes_as_its_entries_do_whatever_their_history() {
        let (mut data, mut model, mut store) =
            (AppData::default(), BTreeMap::new(), BTreeMap::new());
        for step in 0..2000u32 {
            let [name, value, removes, ..] = hash(&[&step.to_be_bytes()]);
            let key: Key = *hash(&[&[name % 50]]).first_chunk().unwrap();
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
        }
    }

    #[test]
    fn keys_that_repeat_or_are_chosen_to_swell_the_trie_are_refused() {
        assert!(AppData::from_sorted(&[([1; 16], &[]), ([1; 16], &[])]).is_err());
        let keys = (0..1000u128).map(|n| ((((n / 2) << 118) | (n % 2)).to_be_bytes(), &[][..]));
        assert!(AppData::from_sorted(&Vec::from_iter(keys)).is_err());
    }
}
