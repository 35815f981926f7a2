//! Pages of history, kept briefly for the sessions that come after the one that had them read.
//!
//! Losing a page costs only another read. A session that has lost one reads no more than it takes at
//! once, so a crowd that overflows the cache does not multiply the reads.
//!
//! A process's gateways share one cache, since a group's readers are spread over them all.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Deref;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use bytes::Bytes;

use crate::link::Place;

/// However small the cache, or a reader with little credit would have each page read many times.
const LEAST_PAGES: usize = 4;
const PAGE_LIFETIME: Duration = Duration::from_secs(20);

/// One gateway's way to the cache.
#[derive(Debug)]
pub(super) struct Pages {
    cache: Arc<Mutex<Cache>>,
    /// How often it has [cleared](Self::clear) the cache.
    generation: u64,
}

#[derive(Debug, Default)]
struct Cache {
    capacity: usize,
    /// The greatest of its gateways'. One with less still has an earlier relay's log, and is left out.
    generation: u64,
    bytes: usize,
    cached: BTreeMap<Place, Arc<[Bytes]>>,
    /// The cached pages, oldest first.
    ages: VecDeque<(Instant, Place)>,
}

/// The end of a page, from some record on. It is never empty.
pub(super) struct Rest {
    page: Arc<[Bytes]>,
    start: usize,
}

impl Deref for Rest {
    type Target = [Bytes];

    fn deref(&self) -> &[Bytes] {
        &self.page[self.start..]
    }
}

impl Pages {
    pub(super) fn new(capacity: usize) -> Self {
        Self { cache: Arc::new(Cache { capacity, ..Cache::default() }.into()), generation: 0 }
    }

    /// Adds its room to another's cache, and uses that. Both must be new.
    pub(super) fn join(&mut self, other: &Self) {
        let capacity = self.lock().capacity;
        self.cache = other.cache.clone();
        self.lock().capacity += capacity;
    }

    /// The cached records from this one on.
    pub(super) fn get(&self, (group, number): Place) -> Option<Rest> {
        let cache = self.current()?;
        // Pages may overlap, so the nearest need not be the one that reaches furthest.
        let mut nearest = cache.cached.range((group, 0)..=(group, number)).rev().take(4);
        nearest.find_map(|((_, first), page)| {
            let start = (number - first) as usize;
            (start < page.len()).then(|| Rest { page: page.clone(), start })
        })
    }

    pub(super) fn insert(&self, now: Instant, place: Place, records: Vec<Bytes>) {
        let Some(mut cache) = self.current() else { return };
        cache.bytes += weight(&records);
        match cache.cached.insert(place, records.into()) {
            Some(old) => cache.bytes -= weight(&old),
            None => cache.ages.push_back((now, place)),
        }
        cache.evict(now);
    }

    /// Forgets every page. Each gateway must do so at the same place among its updates.
    pub(super) fn clear(&mut self) {
        self.generation += 1;
        let (generation, mut cache) = (self.generation, self.lock());
        if cache.generation < generation {
            *cache = Cache { capacity: cache.capacity, generation, ..Cache::default() };
        }
    }

    /// This gateway's share of them.
    pub(super) fn cached_bytes(&self) -> usize {
        self.lock().bytes / Arc::strong_count(&self.cache)
    }

    pub(super) fn evict(&self, now: Instant) {
        self.lock().evict(now);
    }

    fn current(&self) -> Option<MutexGuard<'_, Cache>> {
        Some(self.lock()).filter(|cache| cache.generation == self.generation)
    }

    fn lock(&self) -> MutexGuard<'_, Cache> {
        self.cache.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Cache {
    fn evict(&mut self, now: Instant) {
        while let Some(&(born, place)) = self.ages.front()
            && (self.bytes > self.capacity && self.ages.len() > LEAST_PAGES
                || born + PAGE_LIFETIME <= now)
        {
            self.ages.pop_front();
            self.bytes -= self.cached.remove(&place).map_or(0, |records| weight(&records));
        }
    }
}

fn weight(records: &[Bytes]) -> usize {
    records.iter().map(|record| record.len() + size_of::<Bytes>()).sum()
}

#[cfg(test)]
mod tests {
    use hawser_protocol::GroupId;

    use super::*;

    #[test]
    fn the_latest_pages_stay_however_small_the_cache() {
        let (pages, group) = (Pages::new(0), GroupId::default());
        (0..10).for_each(|at| pages.insert(Instant::now(), (group, at), vec!["record".into()]));
        let kept = (0..10).filter(|at| pages.get((group, *at)).is_some());
        assert!(kept.eq(6..10));
    }

    #[test]
    fn gateways_share_pages_and_room_but_nothing_from_a_relay_that_one_has_left() {
        let (mut one, mut other) = (Pages::new(500), Pages::new(500));
        other.join(&one);
        let (now, place) = (Instant::now(), |at| (GroupId::default(), at));
        (0..10).for_each(|at| one.insert(now, place(at), vec![vec![0; 60].into()]));
        assert!((0..10).all(|at| other.get(place(at)).is_some()));

        one.clear();
        other.insert(now, place(0), vec!["old".into()]);
        one.insert(now, place(1), vec!["new".into()]);
        assert!(one.get(place(0)).is_none() && other.get(place(1)).is_none());
        other.clear();
        assert_eq!(other.get(place(1)).as_deref(), Some(&["new".into()][..]));
    }
}
