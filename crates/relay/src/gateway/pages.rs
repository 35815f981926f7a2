//! Reads of history, shared between the sessions that are catching up.
//!
//! Sessions that want the same record wait on one read. Reads start in the order in which they
//! were first wanted, a bounded number at a time, and their pages are kept briefly for those who
//! come after. Losing any of this costs only another read.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use bytes::Bytes;
use hawser_protocol::GroupId;

use crate::link::SessionId;

/// A group, and the number of a record in it.
pub(super) type Place = (GroupId, u64);

const READS_AT_ONCE: usize = 64;
/// However small the cache, or a reader with little credit would have each page read many times.
const LEAST_PAGES: usize = 4;
const READ_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_AFTER: Duration = Duration::from_millis(200);
const PAGE_LIFETIME: Duration = Duration::from_secs(20);

#[derive(Debug)]
pub(super) struct Pages {
    capacity: usize,
    bytes: usize,
    cached: BTreeMap<Place, Vec<Bytes>>,
    /// The cached pages, oldest first.
    ages: VecDeque<(Instant, Place)>,
    waiters: BTreeMap<Place, Vec<SessionId>>,
    /// Reads that have not started, in order of first asking.
    queued: VecDeque<Place>,
    /// Reads under way, and when each is to be given up.
    reading: BTreeMap<Place, Instant>,
}

impl Pages {
    pub(super) fn new(capacity: usize) -> Self {
        let (cached, ages, waiters, queued, reading) = Default::default();
        Self { capacity, bytes: 0, cached, ages, waiters, queued, reading }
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

    /// Has `session` named by [`Pages::finish`] when there is news of this record.
    pub(super) fn want(&mut self, place: Place, session: SessionId) {
        let waiters = self.waiters.entry(place).or_insert_with(|| {
            self.queued.push_back(place);
            Vec::new()
        });
        waiters.push(session);
    }

    /// Undoes [`Pages::want`].
    pub(super) fn forget(&mut self, place: Place, session: SessionId) {
        if let Some(waiters) = self.waiters.get_mut(&place) {
            waiters.retain(|waiter| *waiter != session);
        }
    }

    /// The next read to start.
    pub(super) fn poll_read(&mut self, now: Instant) -> Option<Place> {
        while self.reading.len() < READS_AT_ONCE {
            let place = self.queued.pop_front()?;
            if self.waiters.get(&place).is_none_or(Vec::is_empty) {
                self.waiters.remove(&place);
            } else if self.reading.insert(place, now + READ_TIMEOUT).is_none() {
                return Some(place);
            }
        }
        None
    }

    /// Ends the read at `place`, which settled the records before `end`. Returns all who waited
    /// for one of those, and for which.
    pub(super) fn finish(&mut self, place: Place, end: u64) -> Vec<(u64, SessionId)> {
        self.reading.remove(&place);
        let settled = self.waiters.extract_if(place..(place.0, end), |_, _| true);
        settled.flat_map(|((_, at), all)| all.into_iter().map(move |one| (at, one))).collect()
    }

    /// Starts a failed read again, after a pause.
    pub(super) fn fail(&mut self, now: Instant, place: Place) {
        self.reading.entry(place).and_modify(|deadline| *deadline = now + RETRY_AFTER);
    }

    pub(super) fn insert(&mut self, now: Instant, place: Place, records: Vec<Bytes>) {
        self.bytes += weight(&records);
        match self.cached.insert(place, records) {
            Some(old) => self.bytes -= weight(&old),
            None => self.ages.push_back((now, place)),
        }
        self.evict(now);
    }

    pub(super) fn handle_timeout(&mut self, now: Instant) {
        let overdue = self.reading.extract_if(.., |_, deadline| *deadline <= now);
        self.queued.extend(overdue.map(|(place, _)| place));
        self.evict(now);
    }

    pub(super) fn cached_bytes(&self) -> usize {
        self.bytes
    }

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
    use super::*;

    #[test]
    fn the_latest_pages_stay_however_small_the_cache() {
        let (mut pages, group) = (Pages::new(0), GroupId::default());
        (0..10).for_each(|at| pages.insert(Instant::now(), (group, at), vec!["record".into()]));
        let kept = (0..10).filter(|at| !pages.get((group, *at)).is_empty());
        assert!(kept.eq(6..10));
    }
}
