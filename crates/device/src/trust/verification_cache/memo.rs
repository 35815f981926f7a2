//! A bounded cache that computes each value once, however many threads want it at that moment.

use std::collections::{HashMap, VecDeque};
use std::hash::{BuildHasher, Hash};
use std::sync::{Arc, Mutex, OnceLock, PoisonError};

use foldhash::fast::RandomState;

/// A lock is held only to find a cell, never while a value is computed.
const SHARDS: usize = 64;

pub(super) struct Memo<K, V> {
    hasher: RandomState,
    /// The most weight in one shard.
    limit: usize,
    shards: Vec<Mutex<Shard<K, V>>>,
}

/// Aligned so that no two locks share a cache line.
#[repr(align(128))]
struct Shard<K, V> {
    cells: HashMap<K, Arc<OnceLock<V>>, RandomState>,
    /// The oldest first, each with its weight.
    order: VecDeque<(K, usize)>,
    weight: usize,
}

impl<K: Hash + Eq + Copy, V> Memo<K, V> {
    /// A cache that forgets its oldest values once their weights add up to about `limit`.
    pub(super) fn new(limit: usize) -> Self {
        let shard = |_| Shard { cells: HashMap::default(), order: VecDeque::new(), weight: 0 };
        let shards = (0..SHARDS).map(shard).map(Mutex::new).collect();
        Self { hasher: RandomState::default(), limit: limit / SHARDS, shards }
    }

    /// Reads the value for `key`, computing it if nobody has, or waiting if somebody is.
    pub(super) fn with<T>(
        &self,
        key: K,
        weight: usize,
        compute: impl FnOnce() -> V,
        read: impl FnOnce(&V) -> T,
    ) -> T {
        // The low and the high bits choose places inside the shard's own table.
        let shard = &self.shards[(self.hasher.hash_one(key) >> 32) as usize % SHARDS];
        let cell =
            shard.lock().unwrap_or_else(PoisonError::into_inner).cell(key, weight, self.limit);
        read(cell.get_or_init(compute))
    }
}

impl<K: Hash + Eq + Copy, V> Shard<K, V> {
    fn cell(&mut self, key: K, weight: usize, limit: usize) -> Arc<OnceLock<V>> {
        if let Some(cell) = self.cells.get(&key) {
            return Arc::clone(cell);
        }
        self.weight += weight;
        while let Some((old, weight)) = self.order.pop_front_if(|_| self.weight > limit) {
            self.cells.remove(&old);
            self.weight -= weight;
        }
        self.order.push_back((key, weight));
        Arc::clone(self.cells.entry(key).or_default())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use super::*;

    #[test]
    fn racing_threads_compute_each_value_once() {
        let (memo, computed) = (Memo::new(1 << 20), AtomicUsize::new(0));
        let compute = |key: u32| {
            computed.fetch_add(1, Relaxed);
            std::thread::yield_now();
            key * 2
        };
        let run =
            || (0..500).for_each(|k| assert_eq!(memo.with(k, 1, || compute(k), |v| *v), k * 2));
        std::thread::scope(|scope| (0..30).for_each(|_| drop(scope.spawn(run))));
        assert_eq!(computed.into_inner(), 500);
    }

    #[test]
    fn the_oldest_values_are_forgotten() {
        let memo = Memo::new(10 * SHARDS);
        (0..10_000).for_each(|key| memo.with(key, 5, || true, |_| ()));
        let kept = |key| memo.with(key, 5, || false, |kept| *kept);
        assert!(kept(9_999) && !kept(0));
        assert!(memo.shards.iter().all(|shard| shard.lock().unwrap().cells.len() <= 2));
    }
}
