//! A least-recently-used cache, bounded in bytes.

use std::hash::Hash;

use bytes::Bytes;
use lru::LruCache;

/// Roughly what an entry costs beyond its value.
const ENTRY_OVERHEAD: usize = 128;

pub(crate) struct Cache<K> {
    entries: LruCache<K, Bytes>,
    bytes: usize,
    limit: usize,
    least: usize,
}

impl<K: Hash + Eq> Cache<K> {
    pub(crate) fn new(limit: usize) -> Self {
        Self { entries: LruCache::unbounded(), bytes: 0, limit, least: 0 }
    }

    /// Keeps this many of the latest, whatever their size.
    pub(crate) fn keeping(self, least: usize) -> Self {
        Self { least, ..self }
    }

    pub(crate) fn bytes(&self) -> usize {
        self.bytes
    }

    pub(crate) fn get(&mut self, key: &K) -> Option<&Bytes> {
        self.entries.get(key)
    }

    /// Like `get`, but does not count as a use.
    pub(crate) fn peek(&self, key: &K) -> Option<&Bytes> {
        self.entries.peek(key)
    }

    /// Returns the values that had to go.
    pub(crate) fn insert(&mut self, key: K, value: Bytes) -> Vec<Bytes> {
        self.bytes += value.len() + ENTRY_OVERHEAD;
        let replaced = self.entries.put(key, value);
        self.evict(replaced)
    }

    pub(crate) fn resize(&mut self, limit: usize) {
        self.limit = limit;
        self.evict(None);
    }

    fn evict(&mut self, mut next: Option<Bytes>) -> Vec<Bytes> {
        let mut evicted = Vec::new();
        loop {
            if let Some(value) = next {
                self.bytes -= value.len() + ENTRY_OVERHEAD;
                evicted.push(value);
            }
            if self.bytes <= self.limit || self.entries.len() <= self.least {
                return evicted;
            }
            next = self.entries.pop_lru().map(|(_, value)| value);
        }
    }
}
