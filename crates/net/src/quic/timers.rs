//! The deadlines of many connections, with no scan and few heap operations.
//!
//! Nearly every packet cancels its connection's deadline, or moves it later. That leaves its entry
//! in the heap, until it comes to the top and is dropped or moved. So it wakes nobody.
//! Each deadline is also rounded up, by at most an eighth of its wait, so that many share a wake-up.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::{Duration, Instant};

#[derive(Default)]
pub(super) struct Timers {
    heap: BinaryHeap<Reverse<(Instant, usize)>>,
    timers: Vec<Timer>,
    /// What deadlines are rounded from.
    origin: Option<Instant>,
}

#[derive(Clone, Copy, Default)]
struct Timer {
    due: Option<Instant>,
    /// The one of its entries in the heap that counts. It is never later than `due`.
    armed: Option<Instant>,
}

impl Timers {
    /// Has an index fall due at about this time, and at no other. That is never before `now`, so a
    /// loop that pops and sets entries at one instant ends.
    pub(super) fn set(&mut self, now: Instant, index: usize, at: Instant) {
        if self.timers.len() <= index {
            self.timers.resize(index + 1, Timer::default());
        }
        let slack = at.saturating_duration_since(now) / 8;
        let origin = *self.origin.get_or_insert(now);
        let grain_us = 1 << slack.as_micros().max(1).ilog2();
        let at_us = ((at.max(now) - origin).as_nanos() as u64).div_ceil(1000);
        let at = origin + Duration::from_micros(at_us.next_multiple_of(grain_us));
        self.timers[index].due = Some(at);
        if self.timers[index].armed.is_none_or(|armed| at < armed) {
            self.arm(index);
        }
        // A peer can make deadlines distant, and superseded entries must not pile up until then.
        if self.heap.len() > 8 * self.timers.len() {
            self.heap.clear();
            (0..self.timers.len()).for_each(|index| self.arm(index));
        }
    }

    pub(super) fn cancel(&mut self, index: usize) {
        self.timers[index].due = None;
    }

    pub(super) fn prefetch(&self, index: usize) {
        crate::prefetch(&self.timers[index]);
    }

    fn arm(&mut self, index: usize) {
        let timer = &mut self.timers[index];
        timer.armed = timer.due;
        self.heap.extend(timer.due.map(|at| Reverse((at, index))));
    }

    /// No later than the first deadline, and exactly that once [`pop`](Self::pop) has found none.
    pub(super) fn next(&self) -> Option<Instant> {
        self.heap.peek().map(|Reverse((at, _))| *at)
    }

    pub(super) fn pop(&mut self, now: Instant) -> Option<usize> {
        loop {
            let Reverse((at, index)) = *self.heap.peek()?;
            let Timer { due, armed } = self.timers[index];
            if due == Some(at) && at >= now {
                return None;
            }
            self.heap.pop();
            if due == Some(at) {
                self.timers[index] = Timer::default();
                return Some(index);
            } else if armed == Some(at) {
                self.arm(index);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_index_falls_due_once_at_its_last_deadline_and_the_heap_stays_small() {
        let (mut timers, start) = (Timers::default(), Instant::now());
        let at = |ms| start + Duration::from_millis(ms);
        (20..1000).for_each(|ms| timers.set(start, 0, at(ms)));
        assert_eq!(timers.heap.len(), 1);
        (10..1000).rev().for_each(|ms| timers.set(start, 1, at(ms)));
        assert!(timers.heap.len() <= 16);
        let due = [9, 12, 12, 2000, 2000].map(|ms| timers.pop(at(ms)));
        assert_eq!(due, [None, Some(1), None, Some(0), None]);
    }

    #[test]
    fn a_deadline_that_was_cancelled_or_moved_wakes_nobody() {
        let (mut timers, start) = (Timers::default(), Instant::now());
        let at = |ms| start + Duration::from_millis(ms);
        (0..3).for_each(|index| timers.set(start, index, at(10)));
        timers.cancel(0);
        timers.set(start, 1, at(100));
        timers.cancel(2);
        timers.set(start, 2, at(200));
        assert_eq!(timers.pop(at(1)), None);
        assert!(timers.next() >= Some(at(100)));
        let due = [99, 150, 150, 300, 2000].map(|ms| timers.pop(at(ms)));
        assert_eq!(due, [None, Some(1), None, Some(2), None]);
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
}
