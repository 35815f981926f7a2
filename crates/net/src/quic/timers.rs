//! The deadlines of many connections, with no scan and few heap operations.
//!
//! Nearly every packet moves its connection's deadline later. That leaves its entry in place, so
//! an entry may fall due early, and the caller then sets the true deadline again.
//! Each entry is also rounded up, by at most an eighth of its wait, so that many share a wake-up.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::{Duration, Instant};

/// A peer chooses some deadlines, and can put them beyond what a clock can count.
const FARTHEST: Duration = Duration::from_hours(1);

#[derive(Default)]
pub(super) struct Timers {
    heap: BinaryHeap<Reverse<(Instant, usize)>>,
    /// For each index, the one of its entries that counts.
    armed: Vec<Option<Instant>>,
    /// What entries are rounded from.
    origin: Option<Instant>,
}

impl Timers {
    /// Has an index fall due by about this time. That is never before `now`, so a loop that pops
    /// and sets entries at one instant ends.
    pub(super) fn set(&mut self, now: Instant, index: usize, at: Instant) {
        if self.armed.len() <= index {
            self.armed.resize(index + 1, None);
        }
        let at = at.min(now + FARTHEST);
        let slack = at.saturating_duration_since(now) / 8;
        if self.armed[index].is_none_or(|armed| at + slack < armed) {
            let origin = *self.origin.get_or_insert(now);
            let grain_us = 1 << slack.as_micros().max(1).ilog2();
            let at_us = (at.max(now) - origin).as_nanos().div_ceil(1000) as u64;
            let at = origin + Duration::from_micros(at_us.next_multiple_of(grain_us));
            self.armed[index] = Some(at);
            self.heap.push(Reverse((at, index)));
        }
        // A peer can make deadlines distant, and superseded entries must not pile up until then.
        if self.heap.len() > 8 * self.armed.len() {
            let entry = |(index, at): (usize, &Option<Instant>)| Some(Reverse(((*at)?, index)));
            self.heap = self.armed.iter().enumerate().filter_map(entry).collect();
        }
    }

    pub(super) fn next(&self) -> Option<Instant> {
        self.heap.peek().map(|Reverse((at, _))| *at)
    }

    pub(super) fn pop(&mut self, now: Instant) -> Option<usize> {
        while self.next()? < now {
            let Reverse((at, index)) = self.heap.pop()?;
            if self.armed[index].take_if(|armed| *armed == at).is_some() {
                return Some(index);
            }
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_index_falls_due_once_at_its_earliest_deadline_and_the_heap_stays_small() {
        let (mut timers, start) = (Timers::default(), Instant::now());
        let at = |ms| start + Duration::from_millis(ms);
        (20..1000).for_each(|ms| timers.set(start, 0, at(ms)));
        assert_eq!(timers.heap.len(), 1);
        (10..1000).rev().for_each(|ms| timers.set(start, 1, at(ms)));
        assert!(timers.heap.len() <= 16);
        let due = [9, 12, 12, 2000, 2000].map(|ms| timers.pop(at(ms)));
        assert_eq!(due, [None, Some(1), None, Some(0), None]);
    }

    /// Bug N435.
    #[test]
    fn no_entry_is_due_at_the_instant_when_it_was_set() {
        let (mut timers, start) = (Timers::default(), Instant::now());
        let at = |ns| start + Duration::from_nanos(ns);
        timers.set(start, 0, at(1 << 30));
        for (index, deadline_ns) in [(1, 5900), (2, 5300), (3, 1000)] {
            timers.set(at(5300), index, at(deadline_ns));
            assert_eq!([timers.pop(at(5300)), timers.pop(at(7000))], [None, Some(index)]);
        }
    }

    /// Bug Z5.
    #[test]
    fn the_most_distant_deadline_that_a_peer_can_set_is_not_due_at_once() {
        let (mut timers, start) = (Timers::default(), Instant::now());
        timers.set(start, 0, start + Duration::from_millis((1 << 62) - 1));
        assert_eq!(timers.pop(start + Duration::from_mins(1)), None);
    }
}
