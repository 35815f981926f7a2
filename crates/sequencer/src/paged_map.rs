//! An ordered copy-on-write map, for replicated state that grows with the population.
//!
//! It is a B+ tree of two levels, whose pages are shared between clones. So a snapshot copies one
//! pointer for every few hundred entries, and no write moves or copies more than one page. Each page
//! is a hash table with its keys listed in order, so a lookup misses the cache no more often than in
//! a plain hash map.
//!
//! A write to a shared page clones the page's values, so wrap large values in an `Arc`.

use std::borrow::Borrow;
use std::fmt;
use std::hash::Hash;
use std::marker::PhantomData;
use std::sync::Arc;

use serde::de::{Error, SeqAccess, Visitor};
use serde::ser::SerializeSeq;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::table::Table;

/// A page splits at this size, which is the most that a hash table of 512 buckets holds.
const PAGE_ENTRIES: usize = 448;

#[derive(Clone)]
struct Page<K, V> {
    values: Table<K, V>,
    /// The same keys, in order.
    keys: Vec<K>,
}

impl<K, V> Default for Page<K, V> {
    fn default() -> Self {
        Self { values: Table::default(), keys: Vec::new() }
    }
}

impl<K: Ord + Hash, V> Page<K, V> {
    fn iter_from(&self, place: usize) -> impl Iterator<Item = (&K, &V)> {
        self.keys[place..]
            .iter()
            .map(|key| (key, self.values.get(key).expect("each key has a value")))
    }

    /// The place of the first key that is at least this one.
    fn place_of<Q: Ord + ?Sized>(&self, key: &Q) -> usize
    where
        K: Borrow<Q>,
    {
        self.keys.partition_point(|other| other.borrow() < key)
    }
}

#[derive(Clone)]
pub(crate) struct PagedMap<K, V> {
    /// `bounds[i]` is above every key of `pages[i]`, and at most the first key of the next page.
    bounds: Vec<K>,
    /// There is always one, and a page is empty only if it is the only one.
    pages: Vec<Arc<Page<K, V>>>,
    len: usize,
}

impl<K, V> Default for PagedMap<K, V> {
    fn default() -> Self {
        Self { bounds: Vec::new(), pages: vec![Arc::default()], len: 0 }
    }
}

impl<K: Ord + Hash, V> PagedMap<K, V> {
    pub(crate) fn len(&self) -> usize {
        self.len
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// Every entry, in order of key.
    pub(crate) fn iter(&self) -> impl Iterator<Item = (&K, &V)> {
        self.iter_at(0, 0)
    }

    fn iter_at(&self, page: usize, place: usize) -> impl Iterator<Item = (&K, &V)> {
        let later = self.pages[page + 1..].iter().flat_map(|page| page.iter_from(0));
        self.pages[page].iter_from(place).chain(later)
    }
}

impl<K: Ord + Hash + Clone, V: Clone> PagedMap<K, V> {
    #[inline]
    pub(crate) fn get<Q: Ord + Hash + ?Sized>(&self, key: &Q) -> Option<&V>
    where
        K: Borrow<Q>,
    {
        self.pages[self.page_of(key)].values.get(key)
    }

    /// See [`Table::prefetch`].
    #[inline]
    pub(crate) fn prefetch<T>(&self, key: &K, read: impl FnOnce(&V) -> T)
    where
        K: Copy,
    {
        self.pages[self.page_of(key)].values.prefetch(key, read);
    }

    pub(crate) fn get_mut<Q: Ord + Hash + ?Sized>(&mut self, key: &Q) -> Option<&mut V>
    where
        K: Borrow<Q>,
    {
        let page = self.page_of(key);
        Arc::make_mut(&mut self.pages[page]).values.get_mut(key)
    }

    /// Returns the value that the key had before.
    pub(crate) fn insert(&mut self, key: K, value: V) -> Option<V> {
        let at = self.page_of(&key);
        let page = Arc::make_mut(&mut self.pages[at]);
        if let Some(old) = page.values.get_mut(&key) {
            return Some(std::mem::replace(old, value));
        }
        page.keys.insert(page.place_of(&key), key.clone());
        page.values.insert(key, value);
        self.len += 1;
        if page.keys.len() >= PAGE_ENTRIES {
            let keys = page.keys.split_off(PAGE_ENTRIES / 2);
            // Both tables are built anew, as tombstones would make the old one grow.
            let (lower, values) = std::mem::take(&mut page.values)
                .into_entries()
                .partition(|(key, _)| *key < keys[0]);
            page.values = lower;
            self.bounds.insert(at, keys[0].clone());
            self.pages.insert(at + 1, Arc::new(Page { values, keys }));
        }
        None
    }

    pub(crate) fn remove<Q: Ord + Hash + ?Sized>(&mut self, key: &Q) -> Option<V>
    where
        K: Borrow<Q>,
    {
        let at = self.page_of(key);
        let page = Arc::make_mut(&mut self.pages[at]);
        let old = page.values.remove(key)?;
        page.keys.remove(page.place_of(key));
        self.len -= 1;
        if page.keys.is_empty() && self.pages.len() > 1 {
            self.pages.remove(at);
            self.bounds.remove(at.saturating_sub(1));
        }
        Some(old)
    }

    /// The entries from this key on, in order.
    pub(crate) fn iter_from<'a, Q: Ord + ?Sized>(
        &'a self,
        key: &Q,
    ) -> impl Iterator<Item = (&'a K, &'a V)> + use<'a, K, V, Q>
    where
        K: Borrow<Q>,
    {
        let at = self.page_of(key);
        self.iter_at(at, self.pages[at].place_of(key))
    }

    /// The entries from the last whose key is at most this one, or else all of them.
    pub(crate) fn iter_from_floor<'a>(
        &'a self,
        key: &K,
    ) -> impl Iterator<Item = (&'a K, &'a V)> + use<'a, K, V> {
        let at = self.page_of(key);
        match self.pages[at].keys.partition_point(|other| other <= key) {
            0 if at == 0 => self.iter_at(0, 0),
            0 => self.iter_at(at - 1, self.pages[at - 1].keys.len() - 1),
            above => self.iter_at(at, above - 1),
        }
    }

    fn page_of<Q: Ord + ?Sized>(&self, key: &Q) -> usize
    where
        K: Borrow<Q>,
    {
        self.bounds.partition_point(|bound| bound.borrow() <= key)
    }

    /// Adds an entry whose key is above all the others, or returns false.
    fn push(&mut self, key: K, value: V) -> bool {
        let last = self.pages.last().expect("there is always a page");
        if last.keys.last().is_some_and(|other| *other >= key) {
            return false;
        }
        // Room is left, or every page would split on its first insertion.
        if last.keys.len() >= PAGE_ENTRIES * 7 / 8 {
            self.bounds.push(key.clone());
            let values = Table::with_capacity(PAGE_ENTRIES);
            self.pages.push(Arc::new(Page { values, keys: Vec::with_capacity(PAGE_ENTRIES) }));
        }
        let last = Arc::make_mut(self.pages.last_mut().expect("there is always a page"));
        last.keys.push(key.clone());
        last.values.insert(key, value);
        self.len += 1;
        true
    }
}

/// Of entries with equal keys, the first is kept.
impl<K: Ord + Hash + Clone, V: Clone> FromIterator<(K, V)> for PagedMap<K, V> {
    fn from_iter<I: IntoIterator<Item = (K, V)>>(entries: I) -> Self {
        let mut entries = Vec::from_iter(entries);
        entries.sort_by(|a, b| a.0.cmp(&b.0));
        let mut map = Self::default();
        entries.into_iter().for_each(|(key, value)| _ = map.push(key, value));
        map
    }
}

impl<K: fmt::Debug + Ord + Hash, V: fmt::Debug> fmt::Debug for PagedMap<K, V> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_map().entries(self.iter()).finish()
    }
}

/// Entries are written in order, so equal maps have equal bytes however they were built.
impl<K: Serialize + Ord + Hash, V: Serialize> Serialize for PagedMap<K, V> {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let mut entries = to.serialize_seq(Some(self.len()))?;
        self.iter().try_for_each(|entry| entries.serialize_element(&entry))?;
        entries.end()
    }
}

impl<'de, K, V> Deserialize<'de> for PagedMap<K, V>
where
    K: Deserialize<'de> + Ord + Hash + Clone,
    V: Deserialize<'de> + Clone,
{
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        from.deserialize_seq(Entries(PhantomData))
    }
}

struct Entries<K, V>(PhantomData<(K, V)>);

impl<'de, K, V> Visitor<'de> for Entries<K, V>
where
    K: Deserialize<'de> + Ord + Hash + Clone,
    V: Deserialize<'de> + Clone,
{
    type Value = PagedMap<K, V>;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("entries in order of key")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut entries: A) -> Result<Self::Value, A::Error> {
        let mut map = PagedMap::default();
        while let Some((key, value)) = entries.next_element()? {
            if !map.push(key, value) {
                return Err(A::Error::custom("keys are out of order"));
            }
        }
        Ok(map)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;
    use crate::format;

    #[test]
    fn a_paged_map_and_its_clones_behave_as_separate_ordered_maps() {
        let mut rng = fastrand::Rng::with_seed(1);
        let (mut map, mut model) = (PagedMap::default(), BTreeMap::new());
        let mut clones = Vec::new();
        // It grows to several pages, shrinks to nothing, and grows again.
        for step in 0..90_000u32 {
            let key = rng.u32(..3000);
            match (step / 30_000, rng.u8(..3)) {
                (1, _) | (_, 0) => assert_eq!(map.remove(&key), model.remove(&key)),
                _ => assert_eq!(map.insert(key, step), model.insert(key, step)),
            }
            let key = rng.u32(..3000);
            assert_eq!(map.get(&key), model.get(&key));
            map.get_mut(&key).into_iter().chain(model.get_mut(&key)).for_each(|it| *it += 1);
            assert!(map.iter_from(&key).take(3).eq(model.range(key..).take(3)));
            let floor = model.range(..=key).next_back().map_or(0, |(key, _)| *key);
            assert!(map.iter_from_floor(&key).take(3).eq(model.range(floor..).take(3)));
            if step % 5000 == 0 {
                clones.push((map.clone(), model.clone()));
            }
            if step % 20_000 == 0 {
                map = format::decode(&format::encode(&map)).unwrap();
            }
        }
        for (map, model) in clones {
            assert!(map.iter().eq(&model) && map.len() == model.len());
            let rebuilt = PagedMap::from_iter(model.into_iter().rev());
            assert_eq!(format::encode(&map), format::encode(&rebuilt));
        }
    }

    #[test]
    fn a_write_copies_only_one_page_of_a_cloned_map() {
        let mut map = PagedMap::from_iter((0..10_000).map(|key| (key, 0)));
        let clone = map.clone();
        map.insert(5000, 1);
        let copied = map.pages.iter().zip(&clone.pages).filter(|(a, b)| !Arc::ptr_eq(a, b));
        assert_eq!(copied.count(), 1);
    }

    #[test]
    fn entries_that_are_out_of_order_do_not_decode() {
        let bytes = format::encode(&vec![(2u8, 0u8), (1, 0)]);
        assert!(format::decode::<PagedMap<u8, u8>>(&bytes).is_err());
    }
}
