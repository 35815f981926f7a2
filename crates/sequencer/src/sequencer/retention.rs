//! Changing how long records are kept, in every shard alike.
//!
//! Shard 0's log orders the changes. Each other shard's leader copies the latest into its own log,
//! since what a sweep drops may depend on nothing but that log.

use std::ops::Range;
use std::time::Duration;

use hawser_protocol::V7;
use hawser_protocol::limits::DAY_MS;
use hawser_protocol::wire::Retention;

use super::Sequencer;
use crate::entry::Action;
use crate::layout::ShardId;
use crate::origin::Now;

/// Clocks that all leap together disagree for much less than this, until each node has heard the others.
const LASTING_DOUBT: Duration = Duration::from_secs(60);
/// No clock is believed about a longer stop than this, even if no device has a term.
const SKIP_MAX_MS: u64 = 365 * DAY_MS;
/// The longest stop that a leap may make a log of version 6 forget, so that history ages by it after all.
const FORGOTTEN_MAX_MS: u64 = 7 * DAY_MS;

impl Sequencer {
    /// The latest change that this node has applied in any shard.
    pub fn retention(&self) -> &Retention {
        let all = (0..self.state.layout.shards()).map(|shard| self.shard_retention(shard));
        all.max_by_key(|retention| retention.serial).expect("there is a shard")
    }

    /// The change that one shard goes by.
    pub fn shard_retention(&self, shard: ShardId) -> &Retention {
        &self.state.shard(shard).retention.setting
    }

    /// Logs a change whose signature has been checked, if this node leads shard 0 and the change
    /// follows the last.
    pub fn change_retention(&mut self, now: Now, retention: Retention) {
        self.now = now;
        if retention.serial == self.shard_retention(0).serial + 1 {
            self.propose(0, Action::Retain(retention));
            self.log_clock_doubt(0);
        }
    }

    /// Says whether a majority of clocks are near the time. What is logged while they are not is
    /// kept longer, by as much as the time may have been behind.
    pub fn set_clocks_agree(&mut self, clocks_agree: bool) {
        let since = self.clocks_disagree_since.unwrap_or(self.now);
        // The agreed time goes back when a slow clock takes over.
        let since = Now { wall_ms: since.wall_ms.min(self.now.wall_ms), ..since };
        self.clocks_disagree_since = (!clocks_agree).then_some(since);
    }

    /// Says how far the time is behind the fastest clock, while no majority agree.
    pub fn set_clock_lag(&mut self, lag: Duration) {
        self.clock_lag_ms = lag.as_millis() as u64;
    }

    /// Logs the beginning or end of a doubt about the time, in a shard that this node leads. A
    /// passing doubt in which nothing was dated is not logged, as it would keep soundly dated records.
    pub(super) fn log_clock_doubt(&mut self, shard: ShardId) {
        let Some(leadership) = &self.leaderships[usize::from(shard)] else { return };
        let is_open = self.state.shard(shard).clock_doubts.is_open();
        let is_doubted = self.clocks_disagree_since.is_some_and(|since| {
            is_open
                || leadership.time_ms >= since.wall_ms
                || self.now.instant >= since.instant + LASTING_DOUBT
        });
        if is_doubted != is_open {
            self.propose(shard, Action::DoubtClocks(is_doubted));
        }
        if is_doubted && self.clock_lag_ms > self.state.shard(shard).clock_doubts.lag_ms() {
            self.propose(shard, Action::ClockLag(self.clock_lag_ms));
        }
    }

    /// Says that only a clock has vouched for any of this cluster's stops. Until the upgrade is finished no
    /// skipped span can be logged, so the logs' record of their stops stands in for that.
    pub fn skip_every_stop(&mut self) {
        self.skips_stops = true;
    }

    /// Whether a wall clock alone may say that this span has passed. It must leave every device half of
    /// what remains of its term. If the logs cannot remember it, it must be short.
    pub fn may_skip(&self, span: &Range<u64>) -> bool {
        let ends = self.state.shards().filter_map(|it| it.directory.next_term_end(span.start));
        let spare_ms = ends.min().map_or(u64::MAX, |end_ms| (end_ms - span.start) / 2);
        let cutoff_ms = self.retention().cutoff_ms(span.end);
        let is_kept = |it: Range<u64>| it.end >= cutoff_ms || it.end - it.start <= FORGOTTEN_MAX_MS;
        let is_remembered =
            self.versions.in_force >= V7 || (self.skips_stops && self.stops().all(is_kept));
        let most_ms = if is_remembered { SKIP_MAX_MS } else { DAY_MS };
        span.end.saturating_sub(span.start) <= spare_ms.min(most_ms)
    }

    fn stops(&self) -> impl Iterator<Item = Range<u64>> {
        self.state.shards().flat_map(|it| it.retention.stops())
    }

    /// The time is about to leap over this span, which nobody has measured or confirmed. What was
    /// logged before it is kept longer by its length.
    pub fn skip_time(&mut self, span: Range<u64>) {
        self.skipped_time.insert(span);
        (0..self.state.layout.shards()).for_each(|shard| _ = self.log_skipped_time(shard));
    }

    /// Has a shard that this node leads log each span that this node or another shard has skipped.
    /// Returns the time by which its history will then age.
    pub(super) fn log_skipped_time(&mut self, shard: ShardId) -> u64 {
        let time_ms = self.log_time_ms(shard);
        if self.leaderships[usize::from(shard)].is_none() {
            return self.now.wall_ms;
        } else if self.versions.in_force < V7 {
            if self.skips_stops {
                Vec::from_iter(self.stops())
                    .into_iter()
                    .for_each(|it| self.skipped_time.insert(it));
            }
            return self.skipped_time.aged_ms(self.now.wall_ms, self.shard_retention(shard));
        }
        let (state, mut all) = (self.state.shard(shard), self.skipped_time.clone());
        self.state.shards().flat_map(|it| it.skipped_time.spans()).for_each(|it| all.insert(it));
        all.forget_old(time_ms, &state.retention.setting);
        let aged_ms = all.aged_ms(self.now.wall_ms, &state.retention.setting);
        for span in Vec::from_iter(all.spans().filter(|it| !state.skipped_time.covers(it))) {
            self.propose(shard, Action::SkipTime(span));
        }
        aged_ms
    }

    /// Brings a shard that this node leads up to the latest change.
    pub(super) fn copy_retention(&mut self, shard: ShardId) {
        if self.shard_retention(shard).serial < self.retention().serial {
            self.propose(shard, Action::Retain(self.retention().clone()));
        }
    }
}
