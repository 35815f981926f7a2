//! Pages of history, kept briefly for the sessions that come after the one that had them read.
//!
//! Losing a page costs only another read. A session that has lost one reads no more than it takes at
//! once, so a crowd that overflows the cache does not multiply the reads.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use bytes::Bytes;

use crate::link::Place;

/// However small the cache, or a reader with little credit would have each page read many times.
const LEAST_PAGES: usize = 4;
const PAGE_LIFETIME: Duration = Duration::from_secs(20);

#[derive(Debug)]
pub(super) struct Pages {
    capacity: usize,
    bytes: usize,
    cached: BTreeMap<Place, Vec<Bytes>>,
    /// The cached pages, oldest first.
    ages: VecDeque<(Instant, Place)>,
}

impl Pages {
    pub(super) fn new(capacity: usize) -> Self {
        Self { capacity, bytes: 0, cached: BTreeMap::new(), ages: VecDeque::new() }
    }

    /// The cached records from this one on, which may be none.
    pub(super) fn get(&self, (group, number): Place) -> &[Bytes] {
        // Pages may overlap, so the nearest need not be the one that reaches furthest.
        let mut nearest = self.cached.range((group, 0)..=(group, number)).rev().take(4);
        let rest = nearest.find_map(|((_, first), records)| {
            records.get((number - first) as usize..).filter(|rest| !rest.is_empty())
        });
        rest.unwrap_or_default()
    }

    pub(super) fn insert(&mut self, now: Instant, place: Place, records: Vec<Bytes>) {
        self.bytes += weight(&records);
        match self.cached.insert(place, records) {
            Some(old) => self.bytes -= weight(&old),
            None => self.ages.push_back((now, place)),
        }
        self.evict(now);
    }

    pub(super) fn cached_bytes(&self) -> usize {
        self.bytes
    }

    pub(super) fn evict(&mut self, now: Instant) {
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
        let (mut pages, group) = (Pages::new(0), GroupId::default());
        (0..10).for_each(|at| pages.insert(Instant::now(), (group, at), vec!["record".into()]));
        let kept = (0..10).filter(|at| !pages.get((group, *at)).is_empty());
        assert!(kept.eq(6..10));
    }
}
