//! Where a group's public tree can be found, for any epoch that someone may still enter.
//!
//! The tree of an epoch is the checkpoint before it, plus the commits since.

use hawser_protocol::wire::Retention;
use serde::{Deserialize, Serialize};

/// The most commits to replay.
const COMMITS: u32 = 512;
/// Commits are replayed until they outweigh the tree, or this.
const COMMIT_BYTES: u64 = 64 << 10;
/// How much longer than the retention period a checkpoint can hold history back.
const AGE_MS: u64 = 12 * 60 * 60 * 1000;
/// A checkpoint is given up as lost after this many failures to read it, at least this far apart.
/// They are counted rather than timed, so that a stopped cluster or a leap of time loses none.
const LOST_AFTER_FAILURES: u8 = 12;
const FAILURE_GAP_MS: u64 = 30 * 60 * 1000;

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Mark {
    /// Its number in the group's stream of checkpoints.
    pub(crate) number: u64,
    pub(crate) epoch: u64,
    pub(crate) time_ms: u64,
    /// When the last epoch that rests on it began.
    used_ms: u64,
}

/// Never empty once the group is founded.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Checkpoints {
    marks: Vec<Mark>,
    tree_bytes: u64,
    commits_since: u32,
    bytes_since: u64,
    /// How often leaders have failed to refresh the newest, and when that last counted.
    failures: u8,
    failed_ms: u64,
}

impl Checkpoints {
    pub(crate) fn add(&mut self, epoch: u64, bytes: usize, time_ms: u64) -> Mark {
        let number = self.marks.last().map_or(0, |last| last.number + 1);
        let mark = Mark { number, epoch, time_ms, used_ms: time_ms };
        self.marks.reserve_exact(1);
        self.marks.push(mark);
        (self.tree_bytes, self.commits_since, self.bytes_since) = (bytes as u64, 0, 0);
        (self.failures, self.failed_ms) = (0, 0);
        mark
    }

    /// Notes that a leader could not read this checkpoint, or the commits since.
    pub(crate) fn note_failure(&mut self, number: u64, time_ms: u64) {
        if self.newest().is_some_and(|newest| newest.number == number)
            && time_ms >= self.failed_ms.saturating_add(FAILURE_GAP_MS)
        {
            (self.failures, self.failed_ms) = (self.failures.saturating_add(1), time_ms);
        }
    }

    /// Whether the tree must come from a member, so that no history is kept for its sake.
    pub(crate) fn is_lost(&self) -> bool {
        self.failures >= LOST_AFTER_FAILURES
    }

    /// Notes a commit that came without a checkpoint.
    pub(crate) fn pass(&mut self, bytes: usize, time_ms: u64) {
        self.commits_since += 1;
        self.bytes_since += bytes as u64;
        if let Some(last) = self.marks.last_mut() {
            last.used_ms = time_ms;
        }
    }

    /// Has the next commit bring a checkpoint, as the newest is not in key history.
    pub(crate) fn make_due(&mut self) {
        self.commits_since = COMMITS;
    }

    /// Whether the next commit should bring a checkpoint. A group's first does, for key history.
    pub(crate) fn is_due(&self, time_ms: u64) -> bool {
        self.commits_since >= COMMITS
            || self.newest().is_some_and(|it| it.epoch == 0)
            || self.bytes_since > self.tree_bytes.max(COMMIT_BYTES)
            || self.age_ms(time_ms) > AGE_MS
    }

    /// Whether the newest is about to hold history back.
    pub(crate) fn is_stale(&self, time_ms: u64, retention: &Retention) -> bool {
        self.marks.last().is_some_and(|last| last.time_ms < retention.cutoff_ms(time_ms + AGE_MS))
    }

    /// The size of the newest.
    pub(crate) fn tree_bytes(&self) -> u64 {
        self.tree_bytes
    }

    /// The checkpoint to replay from, unless the epoch has expired.
    pub(crate) fn base(&self, epoch: u64) -> Option<Mark> {
        self.marks.iter().rev().find(|mark| mark.epoch <= epoch).copied()
    }

    /// The first epoch that can still be entered.
    pub(crate) fn earliest_epoch(&self) -> u64 {
        self.marks.first().map_or(0, |first| first.epoch)
    }

    pub(crate) fn newest(&self) -> Option<Mark> {
        self.marks.last().copied()
    }

    /// How many of the oldest serve only epochs that began before this time.
    pub(crate) fn expired(&self, before_ms: u64) -> usize {
        let older = &self.marks[..self.marks.len().saturating_sub(1)];
        older.iter().take_while(|mark| mark.used_ms < before_ms).count()
    }

    pub(crate) fn expire(&mut self, before_ms: u64) {
        self.marks.drain(..self.expired(before_ms));
    }

    /// History from this time on is still needed.
    pub(crate) fn pinned_ms(&self) -> u64 {
        self.marks.first().filter(|_| !self.is_lost()).map_or(u64::MAX, |first| first.time_ms)
    }

    fn age_ms(&self, time_ms: u64) -> u64 {
        self.marks.last().map_or(0, |last| time_ms.saturating_sub(last.time_ms))
    }
}
