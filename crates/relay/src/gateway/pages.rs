//! Reads of history, shared between the sessions that are catching up.
//!
//! Sessions that want the same record wait on one read. The bytes being read are bounded. Beyond
//! that, the reads that end a backlog take turns with the rest, so a short absence is not queued
//! behind long ones, and those for [open groups](super::opened) go before both. Pages are kept briefly for those who come after.
//! Losing any of this costs only another read. A session that has lost a page reads no more than it
//! takes at once, so a crowd that overflows the cache does not multiply the reads.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use bytes::Bytes;
use hawser_protocol::GroupId;

use super::lanes::Precedence;
use crate::link::{PAGE_BYTES, SessionId};

/// A group, and the number of a record in it.
pub(super) type Place = (GroupId, u64);

const BYTES_AT_ONCE: usize = 32 << 20;
/// A read is expected to give this much for each record that is lacking, and counts as the second at least.
const RECORD_BYTES: usize = 400;
const LEAST_READ_BYTES: usize = 32 << 10;
/// The most that is read ahead for a session, whatever its credit.
const AHEAD_BYTES: usize = 2 << 20;
/// However small the cache, or a reader with little credit would have each page read many times.
const LEAST_PAGES: usize = 4;
const READ_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_AFTER: Duration = Duration::from_millis(200);
/// Those who wait for a read that has kept failing for this long may do better on another relay.
const HOPELESS: Duration = Duration::from_secs(5);
const PAGE_LIFETIME: Duration = Duration::from_secs(20);

/// What a session could use, from the record that it wants on.
#[derive(Debug, Clone, Copy, PartialEq)]
pub(super) struct Demand {
    pub(super) records: u64,
    pub(super) credit_bytes: u64,
    /// Whether its user has [opened](super::opened) the group.
    pub(super) is_open: bool,
}

impl Demand {
    /// The shortest read, which a session takes whole. Nothing is read ahead of it.
    pub(super) const LEAST: Self = Self { records: 0, credit_bytes: 0, is_open: false };

    pub(super) fn ahead_bytes(self) -> usize {
        (self.credit_bytes as usize).saturating_sub(PAGE_BYTES).min(AHEAD_BYTES)
    }

    pub(super) fn most_bytes(self) -> usize {
        if (self.records, self.credit_bytes) == (0, 0) { LEAST_READ_BYTES } else { PAGE_BYTES }
    }

    fn page_bytes(self) -> usize {
        (self.records as usize).saturating_mul(RECORD_BYTES).clamp(LEAST_READ_BYTES, PAGE_BYTES)
    }
}

#[derive(Debug)]
pub(super) struct Pages {
    capacity: usize,
    bytes: usize,
    cached: BTreeMap<Place, Vec<Bytes>>,
    /// The cached pages, oldest first.
    ages: VecDeque<(Instant, Place)>,
    waiters: BTreeMap<Place, Vec<SessionId>>,
    /// Reads that have not started, in order of first asking: those of last pages, and the rest.
    queued: [VecDeque<(Place, Demand)>; 2],
    /// Which of those gave the last read.
    turn: usize,
    /// Those for open groups, which may be in the other queues too.
    awaited: VecDeque<(Place, Demand)>,
    precedence: Precedence,
    /// Reads under way, and when each is to be given up.
    reading: BTreeMap<Place, (Instant, Demand)>,
    reading_bytes: usize,
    /// When each read that is being repeated first failed.
    failing: BTreeMap<Place, Instant>,
}

impl Pages {
    pub(super) fn new(capacity: usize) -> Self {
        let (cached, ages, waiters, queued, reading) = Default::default();
        Self {
            capacity,
            bytes: 0,
            cached,
            ages,
            waiters,
            queued,
            turn: 0,
            awaited: VecDeque::new(),
            precedence: Precedence::default(),
            reading,
            reading_bytes: 0,
            failing: BTreeMap::new(),
        }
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
    pub(super) fn want(&mut self, place: Place, session: SessionId, demand: Demand) {
        if demand.is_open && !self.reading.contains_key(&place) {
            self.awaited.push_back((place, demand));
        } else if !self.waiters.contains_key(&place) {
            self.enqueue(place, demand);
        }
        self.waiters.entry(place).or_default().push(session);
    }

    /// Undoes [`Pages::want`].
    pub(super) fn forget(&mut self, place: Place, session: SessionId) {
        if let Some(waiters) = self.waiters.get_mut(&place) {
            waiters.retain(|waiter| *waiter != session);
        }
    }

    /// The next read to start.
    pub(super) fn poll_read(&mut self, now: Instant) -> Option<(Place, Demand)> {
        while self.reading_bytes < BYTES_AT_ONCE {
            let (place, demand) = self.dequeue()?;
            if self.waiters.get(&place).is_none_or(Vec::is_empty) {
                self.waiters.remove(&place);
            } else if let Entry::Vacant(reading) = self.reading.entry(place) {
                reading.insert((now + READ_TIMEOUT, demand));
                self.reading_bytes += demand.page_bytes();
                return Some((place, demand));
            }
        }
        None
    }

    /// Ends the read at `place`, which settled the records before `end`. Returns all who waited
    /// for one of those, and for which.
    pub(super) fn finish(&mut self, place: Place, end: u64) -> Vec<(u64, SessionId)> {
        self.reading_bytes -= self.reading.remove(&place).map_or(0, |(_, it)| it.page_bytes());
        let settled = self.waiters.extract_if(place..(place.0, end), |_, _| true);
        settled.flat_map(|((_, at), all)| all.into_iter().map(move |one| (at, one))).collect()
    }

    /// Starts a failed read again, after a pause.
    pub(super) fn fail(&mut self, now: Instant, place: Place) {
        self.reading.entry(place).and_modify(|(deadline, _)| *deadline = now + RETRY_AFTER);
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
        let overdue = self.reading.extract_if(.., |_, (deadline, _)| *deadline <= now);
        for (place, (_, demand)) in Vec::from_iter(overdue) {
            self.reading_bytes -= demand.page_bytes();
            self.enqueue(place, demand);
            self.failing.entry(place).or_insert(now);
        }
        self.failing.retain(|place, _| self.waiters.contains_key(place));
        self.evict(now);
    }

    /// The sessions that wait for a record which this node seems unable to read.
    pub(super) fn stranded(&self, now: Instant) -> impl Iterator<Item = SessionId> {
        let hopeless = self.failing.iter().filter(move |(_, since)| **since + HOPELESS <= now);
        hopeless.filter_map(|(place, _)| self.waiters.get(place)).flatten().copied()
    }

    pub(super) fn cached_bytes(&self) -> usize {
        self.bytes
    }

    fn dequeue(&mut self) -> Option<(Place, Demand)> {
        let has_others = self.queued.iter().any(|it| !it.is_empty());
        if !self.awaited.is_empty() && self.precedence.take_turn(has_others) {
            return self.awaited.pop_front();
        }
        (0..2).find_map(|_| {
            self.turn ^= 1;
            self.queued[self.turn].pop_front()
        })
    }

    fn enqueue(&mut self, place: Place, demand: Demand) {
        self.queued[usize::from(demand.page_bytes() == PAGE_BYTES)].push_back((place, demand));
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
    fn reads_are_bounded_by_their_size_and_a_short_backlog_is_not_queued_behind_long_ones() {
        let (mut pages, group, now) = (Pages::new(0), GroupId::default(), Instant::now());
        let demand = |records| Demand { records, credit_bytes: 1 << 20, is_open: false };
        (0..1000).for_each(|at| pages.want((group, at), SessionId(at), demand(50_000)));
        let started = Vec::from_iter(std::iter::from_fn(|| pages.poll_read(now)));
        assert_eq!((started.len(), started[0].1.ahead_bytes()), (256, (1 << 20) - PAGE_BYTES));

        pages.want((group, 5000), SessionId(5000), demand(10));
        (0..2).for_each(|at| drop(pages.finish((group, at), at + 1)));
        assert!(std::iter::from_fn(|| pages.poll_read(now)).any(|((_, at), _)| at == 5000));
    }

    #[test]
    fn an_open_groups_read_passes_a_crowds_even_if_the_crowd_asked_for_it_first() {
        let (mut pages, group, now) = (Pages::new(0), GroupId::default(), Instant::now());
        let demand = Demand { records: 50_000, credit_bytes: 1 << 20, is_open: false };
        (0..1000).for_each(|at| pages.want((group, at), SessionId(at), demand));
        let demand = Demand { is_open: true, ..demand };
        pages.want((group, 999), SessionId(1000), demand);
        assert_eq!(pages.poll_read(now), Some(((group, 999), demand)));
    }

    #[test]
    fn the_latest_pages_stay_however_small_the_cache() {
        let (mut pages, group) = (Pages::new(0), GroupId::default());
        (0..10).for_each(|at| pages.insert(Instant::now(), (group, at), vec!["record".into()]));
        let kept = (0..10).filter(|at| !pages.get((group, *at)).is_empty());
        assert!(kept.eq(6..10));
    }
}
