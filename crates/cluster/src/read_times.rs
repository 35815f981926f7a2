//! Whether this node's disk is slow to read what its peers fetch, so that they should ask another.

use std::collections::VecDeque;
use std::time::Duration;

/// A read is slow if it takes longer than this, and its bytes at that rate.
const LATENCY: Duration = Duration::from_millis(60);
const BYTES_PER_MS: usize = 4 << 10;
/// A read that has not ended in this long is slow, whatever its size.
const HUNG: Duration = Duration::from_secs(1);
/// For how long a slow read counts. Peers then try this node again.
const MEMORY: Duration = Duration::from_secs(10);

/// The disk has a queue for each.
#[derive(Clone, Copy)]
pub(crate) enum Queue {
    Entries,
    Snapshots,
}

/// All times are on the context's waking clock.
#[derive(Default)]
pub(crate) struct ReadTimes {
    /// When each read that has not ended began, or the one before it ended.
    pending: [VecDeque<Duration>; 2],
    slow_until: Duration,
}

impl ReadTimes {
    pub(crate) fn begin(&mut self, queue: Queue, now: Duration) {
        self.pending[queue as usize].push_back(now);
    }

    /// A read that has failed has no size, and counts as slow.
    pub(crate) fn end(&mut self, queue: Queue, bytes: Option<usize>, now: Duration) {
        let pending = &mut self.pending[queue as usize];
        let took = now - pending.pop_front().unwrap_or(now);
        pending.front_mut().into_iter().for_each(|next| *next = now);
        let allowed = |bytes| LATENCY + Duration::from_millis((bytes / BYTES_PER_MS) as u64);
        if bytes.is_none_or(|bytes| took > allowed(bytes)) {
            self.slow_until = now + MEMORY;
        }
    }

    pub(crate) fn is_slow(&self, now: Duration) -> bool {
        now < self.slow_until
            || self.pending.iter().filter_map(VecDeque::front).any(|began| now > *began + HUNG)
    }
}
