//! A hash map whose entries can be prefetched.
//!
//! A lookup reads a control byte and then the entry that this leads to, and most of its instructions
//! wait for one or the other. So the processor overlaps only about three lookups. But most entries
//! lie where their search begins, which the hash alone gives. Dozens of reads of that place overlap.

use std::borrow::Borrow;
use std::fmt;
use std::hash::{BuildHasher, Hash};
use std::hint::black_box;

use foldhash::fast::RandomState;
use hashbrown::HashTable;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

#[derive(Clone)]
pub(crate) struct Table<K, V> {
    entries: HashTable<(K, V)>,
    hasher: RandomState,
}

impl<K, V> Default for Table<K, V> {
    fn default() -> Self {
        Self::with_capacity(0)
    }
}

impl<K, V> Table<K, V> {
    pub(crate) fn with_capacity(capacity: usize) -> Self {
        Self { entries: HashTable::with_capacity(capacity), hasher: RandomState::default() }
    }

    pub(crate) fn len(&self) -> usize {
        self.entries.len()
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// In no order.
    pub(crate) fn keys(&self) -> impl ExactSizeIterator<Item = &K> {
        self.entries.iter().map(|(key, _)| key)
    }

    /// In no order.
    pub(crate) fn into_entries(self) -> impl Iterator<Item = (K, V)> {
        self.entries.into_iter()
    }
}

impl<K: Eq + Hash, V> Table<K, V> {
    /// Brings what is probably this key's entry into the cache: the key, and what `read` takes of the value.
    #[inline]
    pub(crate) fn prefetch<T>(&self, key: &K, read: impl FnOnce(&V) -> T)
    where
        K: Copy,
    {
        // If the library came to place entries otherwise, this would only be of no use.
        let home = self.hasher.hash_one(key) as usize & (self.entries.num_buckets() - 1);
        if let Some((key, value)) = self.entries.get_bucket(home) {
            black_box((*key, read(value)));
        }
    }

    #[inline]
    pub(crate) fn get<Q: Eq + Hash + ?Sized>(&self, key: &Q) -> Option<&V>
    where
        K: Borrow<Q>,
    {
        self.entries.find(self.hasher.hash_one(key), |it| it.0.borrow() == key).map(|it| &it.1)
    }

    #[inline]
    pub(crate) fn get_mut<Q: Eq + Hash + ?Sized>(&mut self, key: &Q) -> Option<&mut V>
    where
        K: Borrow<Q>,
    {
        let found = self.entries.find_mut(self.hasher.hash_one(key), |it| it.0.borrow() == key);
        found.map(|it| &mut it.1)
    }

    /// Replaces any value that the key had.
    pub(crate) fn insert(&mut self, key: K, value: V) {
        let hash = |key: &K| self.hasher.hash_one(key);
        self.entries.entry(hash(&key), |it| it.0 == key, |it| hash(&it.0)).insert((key, value));
    }

    pub(crate) fn remove<Q: Eq + Hash + ?Sized>(&mut self, key: &Q) -> Option<V>
    where
        K: Borrow<Q>,
    {
        let found = self.entries.find_entry(self.hasher.hash_one(key), |it| it.0.borrow() == key);
        let ((_, value), _) = found.ok()?.remove();
        Some(value)
    }

    pub(crate) fn shrink_to_fit(&mut self) {
        self.entries.shrink_to_fit(|it| self.hasher.hash_one(&it.0));
    }
}

impl<K: Eq + Hash, V> Extend<(K, V)> for Table<K, V> {
    fn extend<I: IntoIterator<Item = (K, V)>>(&mut self, entries: I) {
        let entries = entries.into_iter();
        self.entries.reserve(entries.size_hint().0, |it| self.hasher.hash_one(&it.0));
        entries.for_each(|(key, value)| self.insert(key, value));
    }
}

impl<K: Eq + Hash, V> FromIterator<(K, V)> for Table<K, V> {
    fn from_iter<I: IntoIterator<Item = (K, V)>>(entries: I) -> Self {
        let mut table = Self::default();
        table.extend(entries);
        table
    }
}

impl<K: fmt::Debug, V: fmt::Debug> fmt::Debug for Table<K, V> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.entries.fmt(f)
    }
}

/// Entries are written in order of key, so that equal states have equal bytes on every node.
impl<K: Ord + Serialize, V: Serialize> Serialize for Table<K, V> {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let mut entries = Vec::from_iter(&self.entries);
        entries.sort_unstable_by_key(|(key, _)| key);
        to.collect_seq(entries)
    }
}

impl<'de, K: Deserialize<'de> + Eq + Hash, V: Deserialize<'de>> Deserialize<'de> for Table<K, V> {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        Vec::<(K, V)>::deserialize(from).map(Self::from_iter)
    }
}
