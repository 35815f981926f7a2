//! The one place where a message waits on purpose.
//!
//! Leaders append only on the pulse, which falls at the same wall-clock instants on every node. All
//! that follows from one pulse then travels together, so it shares frames, syncs, wake-ups and
//! writes to phones, and no later step has to wait for company. Clocks that disagree cost some of
//! that sharing, and nothing else.
//!
//! A short pulse costs processor time, and a long one waiting. So the period doubles while commits
//! or deliveries are queueing anyway, and halves again when they are not. Leaders that have chosen
//! different periods still share the pulses of the longer.
//!
//! Machines that stall make commits late too, and no period cures that. So late commits count for less
//! than late deliveries. See journal/decisions/the-quorums-wait-at-the-peak.md.

use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use bytes::{Buf, Bytes};
use hawser_sequencer::{Now, PackedBatch};

/// When leaders may next append. After a pulse that went unused, they may at once.
pub(super) struct BatchTimer {
    periods_ms: RangeInclusive<u32>,
    period_ms: u32,
    /// The reading of the wall clock that came soonest after its millisecond began.
    origin: Now,
    due: Instant,
    /// The first pulse after the last reading of the clock.
    next: Instant,
}

impl BatchTimer {
    pub(super) fn new(now: Now, periods_ms: RangeInclusive<u32>) -> Self {
        let period_ms = *periods_ms.start();
        Self { periods_ms, period_ms, origin: now, due: now.instant, next: now.instant }
    }

    pub(super) fn due(&self) -> Instant {
        self.due
    }

    pub(super) fn period(&self) -> Duration {
        Duration::from_millis(self.period_ms.into())
    }

    /// Takes one step towards the longest period that is within the commits' delay, and one and a half
    /// times the deliveries' more.
    pub(super) fn adapt(&mut self, commit_delay: Duration, delivery_delay: Duration) {
        let affordable = commit_delay + delivery_delay * 3 / 2;
        if 2 * self.period() <= affordable && 2 * self.period_ms <= *self.periods_ms.end() {
            self.period_ms *= 2;
        } else if self.period() > affordable && self.period_ms > *self.periods_ms.start() {
            self.period_ms /= 2;
        }
    }

    /// The wall clock is read in whole milliseconds, so each reading may place the pulse better.
    pub(super) fn handle_time(&mut self, now: Now) {
        let passed = now.instant.saturating_duration_since(self.origin.instant);
        if self.origin.wall_ms + passed.as_millis() as u64 != now.wall_ms {
            self.origin = now;
        }
        let period_ms = u64::from(self.period_ms);
        let next_ms = now.wall_ms + period_ms - now.wall_ms.checked_rem(period_ms).unwrap_or(0);
        self.next = self.origin.instant + Duration::from_millis(next_ms - self.origin.wall_ms);
        self.due = self.due.min(self.next);
    }

    pub(super) fn spend(&mut self) {
        self.due = self.next;
    }
}

/// The sequencer's entries for one shard since the last pulse. They make one entry of the log: a
/// tag, and then a [`PackedBatch`].
#[derive(Default)]
pub(super) struct Batch(Option<PackedBatch>);

impl Batch {
    pub(super) fn len(&self) -> usize {
        self.0.as_ref().map_or(0, PackedBatch::size_bytes)
    }

    pub(super) fn is_empty(&self) -> bool {
        self.0.is_none()
    }

    pub(super) fn push(&mut self, tag: u8, entry: &[u8]) {
        self.0.get_or_insert_with(|| PackedBatch::after(tag)).push(entry);
    }

    pub(super) fn take(&mut self) -> Bytes {
        self.0.take().unwrap_or_default().into_bytes().into_boxed_slice().into()
    }

    /// The entries of a batch of release 0.1.0, each after its length, if they are all whole.
    pub(super) fn split(mut rest: &[u8]) -> Option<Vec<&[u8]>> {
        let mut entries = Vec::with_capacity(128);
        while !rest.is_empty() {
            let len = rest.try_get_u32_le().ok()? as usize;
            entries.push(rest.split_off(..len)?);
        }
        Some(entries)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nodes_that_last_appended_at_different_times_next_append_together() {
        let start = Instant::now();
        let at = |us: u64| Now { instant: start + Duration::from_micros(us), wall_ms: us / 1000 };
        for spent_us in [10_000, 13_700, 19_999] {
            let mut batch_timer = BatchTimer::new(at(0), 10..=10);
            batch_timer.handle_time(at(spent_us));
            batch_timer.spend();
            batch_timer.handle_time(at(19_000.max(spent_us)));
            assert_eq!(batch_timer.due(), at(20_000).instant);
            batch_timer.handle_time(at(55_000));
            assert!(batch_timer.due() < at(55_000).instant, "an idle leader need not wait");
        }
    }

    #[test]
    fn the_period_follows_the_delay_within_its_bounds() {
        let mut batch_timer = BatchTimer::new(Now { instant: Instant::now(), wall_ms: 0 }, 5..=40);
        let periods = [2, 6, 500, 500, 500, 500, 15, 15, 0, 0, 0].map(|delay_ms| {
            batch_timer.adapt(Duration::ZERO, Duration::from_millis(delay_ms));
            batch_timer.period().as_millis()
        });
        assert_eq!(periods, [5, 5, 10, 20, 40, 40, 20, 20, 10, 5, 5]);
    }

    #[test]
    fn late_commits_make_the_period_no_longer_than_their_delay() {
        let settled = |shortest_ms, delay_ms| {
            let now = Now { instant: Instant::now(), wall_ms: 0 };
            let mut batch_timer = BatchTimer::new(now, shortest_ms..=40);
            (0..4).for_each(|_| batch_timer.adapt(Duration::from_millis(delay_ms), Duration::ZERO));
            batch_timer.period().as_millis()
        };
        assert_eq!([15, 30, 50, 90].map(|delay_ms| settled(5, delay_ms)), [10, 20, 40, 40]);
        assert_eq!([15, 30, 50, 90].map(|delay_ms| settled(10, delay_ms)), [10, 20, 40, 40]);
        assert_eq!([39, 40].map(|delay_ms| settled(20, delay_ms)), [20, 40]);
    }

    #[test]
    fn an_old_batch_splits_into_its_entries_and_a_cut_one_is_noticed() {
        let rest = b"\x03\0\0\0one\x05\0\0\0three";
        assert_eq!(Batch::split(rest).unwrap(), [&b"one"[..], b"three"]);
        assert_eq!(Batch::split(&rest[..rest.len() - 1]), None);
    }
}
