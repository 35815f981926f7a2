//! The spans of the log's time that nobody measured or confirmed, and that therefore age no history.
//!
//! After a stop or a sleep, only a wall clock says how long it lasted. That is enough to date messages
//! by. But it may be wrong, and expiry cannot be undone, so what was logged before such a span is kept
//! longer by the span's length. See journal/decisions/a-leap-waits-for-the-operator.md.

use std::ops::Range;

use hawser_protocol::wire::Retention;
use serde::{Deserialize, Serialize};

/// Beyond this many, the closest two are joined, which only keeps history longer.
const SPANS_MAX: usize = 1024;

/// The earliest first. No two touch.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct SkippedTime(Vec<Range<u64>>);

impl SkippedTime {
    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(crate) fn spans(&self) -> impl Iterator<Item = Range<u64>> {
        self.0.iter().cloned()
    }

    pub(crate) fn covers(&self, span: &Range<u64>) -> bool {
        let at = self.0.partition_point(|it| it.end < span.end);
        self.0.get(at).is_some_and(|it| it.start <= span.start)
    }

    pub(crate) fn insert(&mut self, span: Range<u64>) {
        if span.is_empty() {
            return;
        }
        let first = self.0.partition_point(|it| it.end < span.start);
        let end = self.0.partition_point(|it| it.start <= span.end);
        let join = |all: Range<u64>, it: Range<u64>| all.start.min(it.start)..all.end.max(it.end);
        let joined = self.0.drain(first..end).fold(span, join);
        self.0.insert(first, joined);
        if self.0.len() > SPANS_MAX
            && let Some(at) = (1..self.0.len()).min_by_key(|i| self.0[*i].start - self.0[i - 1].end)
        {
            self.0[at - 1].end = self.0.remove(at).end;
        }
    }

    /// The time that history goes by when the log's is this. It is earlier by the spans that kept
    /// records have been through.
    pub(crate) fn aged_ms(&self, time_ms: u64, setting: &Retention) -> u64 {
        let mut aged_ms = time_ms;
        for span in self.0.iter().rev() {
            if span.end > setting.cutoff_ms(aged_ms) {
                aged_ms = aged_ms.saturating_sub(span.end.min(time_ms).saturating_sub(span.start));
            }
        }
        aged_ms
    }

    /// Forgets the spans that no kept record has been through.
    pub(crate) fn forget_old(&mut self, time_ms: u64, setting: &Retention) {
        let cutoff_ms = setting.cutoff_ms(self.aged_ms(time_ms, setting));
        self.0.retain(|it| it.end > cutoff_ms);
    }
}

#[cfg(test)]
mod tests {
    use hawser_protocol::limits::DAY_MS;

    use super::*;

    fn days(span: Range<u64>) -> Range<u64> {
        span.start * DAY_MS..span.end * DAY_MS
    }

    #[test]
    fn history_ages_only_between_the_spans_and_none_counts_twice() {
        let (mut skipped, setting) = (SkippedTime::default(), Retention::default());
        for span in [150..190, 100..140, 120..145] {
            skipped.insert(days(span));
        }
        for (day, cutoff, spans_left) in [(190, 75, 2), (214, 99, 2), (216, 146, 1), (221, 191, 0)]
        {
            skipped.forget_old(day * DAY_MS, &setting);
            let aged_ms = skipped.aged_ms(day * DAY_MS, &setting);
            assert_eq!(
                (setting.cutoff_ms(aged_ms) / DAY_MS, skipped.0.len()),
                (cutoff, spans_left)
            );
        }
    }

    #[test]
    fn the_spans_stay_few_and_none_is_lost() {
        let spans = || (0..3 * SPANS_MAX as u64).map(|it| it * it + it..it * it + it + 1);
        let mut skipped = SkippedTime::default();
        spans().for_each(|it| skipped.insert(it));
        assert_eq!(skipped.0.len(), SPANS_MAX);
        assert!(spans().all(|it| skipped.covers(&it)));
    }
}
