//! Where a group's public tree can be found, for any epoch that someone may still enter.
//!
//! The tree of an epoch is the checkpoint before it, plus the commits since.

use hawser_protocol::limits::LASTING_TREE_MS;
use hawser_protocol::wire::Retention;
use serde::{Deserialize, Serialize};

/// The most commits to replay.
const COMMITS: u32 = 512;
/// Commits are replayed until they outweigh the tree, or this.
const COMMIT_BYTES: u64 = 64 << 10;
/// How much longer than the retention period a checkpoint can hold history back.
const AGE_MS: u64 = 12 * 60 * 60 * 1000;
/// Key history takes one in so many checkpoints, and the first of each [`LASTING_TREE_MS`].
const LASTING_ONE_IN: u64 = 8;
/// A checkpoint is given up as lost after this many failures to read it, at least this far apart.
/// They are counted rather than timed, so that a stopped cluster or a leap of time loses none.
const LOST_AFTER_FAILURES: u8 = 12;
const FAILURE_GAP_MS: u64 = 30 * 60 * 1000;

/// How a checkpoint stands to key history, which must have a tree for each Welcome's epoch or an earlier one.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum MarkKind {
    /// That may have no tree of the group: it is of epoch 0, or an earlier release logged it.
    Passing,
    /// It came with the record that began its epoch. Key history has it, or a [recent](Checkpoints::has_recent_tree) one.
    Lasting,
    /// It was logged later in its epoch. Key history has that tree, or an earlier one.
    Repeat,
    /// It was logged ahead of a large commit, and key history has it under the epoch that that begins.
    BeforeCommit,
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
#[serde(from = "StoredMark", into = "StoredMark")]
pub(crate) struct Mark {
    /// Its number in the group's stream of checkpoints.
    pub(crate) number: u64,
    pub(crate) epoch: u64,
    pub(crate) time_ms: u64,
    /// When the last epoch that rests on it began.
    used_ms: u64,
    kind: MarkKind,
}

/// The kind is in the top bits of the last number, which earlier formats left clear.
type StoredMark = [u64; 4];
const KIND_SHIFT: u32 = 62;
const TIME_MASK: u64 = (1 << KIND_SHIFT) - 1;

impl From<Mark> for StoredMark {
    fn from(Mark { number, epoch, time_ms, used_ms, kind }: Mark) -> Self {
        [number, epoch, time_ms, used_ms.min(TIME_MASK) | (kind as u64) << KIND_SHIFT]
    }
}

impl From<StoredMark> for Mark {
    fn from([number, epoch, time_ms, last]: StoredMark) -> Self {
        let kind = match last >> KIND_SHIFT {
            0 => MarkKind::Passing,
            1 => MarkKind::Lasting,
            2 => MarkKind::Repeat,
            _ => MarkKind::BeforeCommit,
        };
        Self { number, epoch, time_ms, used_ms: last & TIME_MASK, kind }
    }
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
    pub(crate) fn add(&mut self, kind: MarkKind, epoch: u64, bytes: usize, time_ms: u64) -> Mark {
        let number = self.marks.last().map_or(0, |last| last.number + 1);
        let mark = Mark { number, epoch, time_ms, used_ms: time_ms, kind };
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

    /// The newest was logged by a release that kept no key history.
    pub(super) fn note_passing(&mut self) {
        self.marks.last_mut().into_iter().for_each(|it| it.kind = MarkKind::Passing);
    }

    /// Whether key history has been given a tree of the group.
    pub(super) fn has_lasting_tree(&self) -> bool {
        self.newest().is_some_and(|it| it.kind != MarkKind::Passing)
    }

    /// Whether key history has a tree under the epoch after this one already.
    pub(super) fn has_tree_after(&self, epoch: u64) -> bool {
        self.newest().is_some_and(|it| it.kind == MarkKind::BeforeCommit && it.epoch == epoch)
    }

    /// Whether key history can do without the next checkpoint.
    pub(super) fn has_recent_tree(&self, time_ms: u64) -> bool {
        self.newest().is_some_and(|it| {
            it.kind == MarkKind::Lasting
                && it.time_ms / LASTING_TREE_MS == time_ms / LASTING_TREE_MS
                && !(it.number + 1).is_multiple_of(LASTING_ONE_IN)
        })
    }

    /// Whether the next commit should bring a checkpoint. It does unless the newest is in key history.
    pub(crate) fn is_due(&self, time_ms: u64) -> bool {
        self.commits_since >= COMMITS
            || self.newest().is_some_and(|it| it.kind != MarkKind::Lasting)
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

    /// A time before which this epoch had not begun. It is usually less than [`AGE_MS`] too early.
    pub(crate) fn earliest_start_ms(&self, epoch: u64) -> u64 {
        let marks = &self.marks[..self.marks.partition_point(|it| it.epoch <= epoch)];
        let (earlier, own) = marks.split_at(marks.partition_point(|it| it.epoch < epoch));
        match own.first() {
            Some(it) if it.number == 0 || it.kind == MarkKind::Lasting => it.time_ms,
            Some(_) => earlier.last().map_or(0, |it| it.used_ms),
            None => earlier.last().map_or(0, |it| it.time_ms),
        }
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
