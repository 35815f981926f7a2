//! The deadlines of many connections, with no scan and few heap operations.
//!
//! Nearly every packet moves its connection's deadline later. That leaves its entry in place, so
//! an entry may fall due early, and the caller then sets the true deadline again.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Instant;

#[derive(Default)]
pub(super) struct Timers {
    heap: BinaryHeap<Reverse<(Instant, usize)>>,
    /// For each index, the one of its entries that counts.
    armed: Vec<Option<Instant>>,
}

impl Timers {
    /// Has an index fall due by this time.
    pub(super) fn set(&mut self, index: usize, at: Instant) {
        if self.armed.len() <= index {
            self.armed.resize(index + 1, None);
        }
        if self.armed[index].is_none_or(|armed| at < armed) {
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
    use std::time::Duration;

    use super::*;

    #[test]
    fn an_index_falls_due_once_at_its_earliest_deadline_and_the_heap_stays_small() {
        let (mut timers, start) = (Timers::default(), Instant::now());
        let at = |ms| start + Duration::from_millis(ms);
        (20..1000).for_each(|ms| timers.set(0, at(ms)));
        assert_eq!(timers.heap.len(), 1);
        (10..1000).rev().for_each(|ms| timers.set(1, at(ms)));
        assert!(timers.heap.len() <= 16);
        let due = [9, 11, 11, 2000, 2000].map(|ms| timers.pop(at(ms)));
        assert_eq!(due, [None, Some(1), None, Some(0), None]);
    }
}
