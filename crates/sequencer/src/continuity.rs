//! Detecting that a shard's log has lost entries, as when every node is restored from a backup.
//!
//! The nodes cannot see that for themselves, but each device keeps the [`Stamp`] of the last record that
//! it read. A restore always ends in a cold start, so each of those begins a *branch* of the log, and a
//! record's [tag](crate::stamp_key) names its branch. A record is lost if the log has never had that
//! branch, or left it before the record's time. No clock need be right for that.
//!
//! Some stamps name no branch, as earlier releases made them. For those the log also keeps each
//! *interval* in which it has no entry: between two leaders, or across a long step of its time.

use hawser_protocol::wire::Stamp;
use serde::{Deserialize, Serialize};

use crate::stamp_key::{BranchId, StampKey};

/// The most intervals that are kept. The shortest go first, as a restore leaves a long one.
const INTERVALS_MAX: usize = 1024;
/// The most branches that are kept. A stamp from before the oldest of them is believed.
const BRANCHES_MAX: usize = 4096;
/// An idle shard logs an entry every hour, so a longer step of its time is one that it has not lived through.
pub(crate) const LONG_STEP_MS: u64 = 90 * 60 * 1000;

/// A period of which a shard has provably lost acknowledged entries. Times are the log's.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rollback {
    /// The time of the last entry that survived, which is about when the backup was made.
    pub from_ms: u64,
    /// When the shard resumed without the later ones.
    pub until_ms: u64,
}

/// What the record that a device last read says of a shard's log.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum StampVerdict {
    /// The record is in the log, or may yet reach this node on the branch that it is on.
    Consistent,
    /// It is not in the log. Either the loss is known, or the device may be lying.
    Lost,
    /// It is not in the log, this shard did issue it, and no such loss has been logged yet.
    ProvesRollback,
    /// Its branch is either lost or has yet to reach this node. Only a later entry can say which.
    Undecided,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
enum Loss {
    NotProven,
    Proven,
    Acknowledged,
}

/// An open interval between two entries, and whether others are known to have been lost there.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
struct Interval {
    from_ms: u64,
    until_ms: u64,
    loss: Loss,
}

impl Interval {
    /// The verdict on an authentic stamp that was lost here.
    fn verdict(&self) -> StampVerdict {
        if self.loss == Loss::NotProven { StampVerdict::ProvesRollback } else { StampVerdict::Lost }
    }
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
struct Branch {
    id: BranchId,
    /// What the cluster drew for the cold start that began it.
    mark: u64,
    began_ms: u64,
    /// From the last entry of the branch before. The restored log's time may have lagged, so a proof
    /// puts its end where that caught up.
    fork: Interval,
}

/// The part of a [`Continuity`] that is new in format 16.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Branches {
    /// The oldest first.
    taken: Vec<Branch>,
    /// Those that devices have proved, and that this log has never had.
    lost: Vec<BranchId>,
}

impl Branches {
    pub(crate) fn is_empty(&self) -> bool {
        self.taken.is_empty()
    }

    /// Where a record of this branch and time is.
    fn place(&self, id: BranchId, time_ms: u64) -> Place {
        if self.taken.len() == BRANCHES_MAX && time_ms <= self.taken[0].fork.from_ms {
            return Place::InLog;
        }
        let next = match self.taken.iter().rposition(|it| it.id == id) {
            None if id == BranchId::TRUNK => 0,
            Some(index) if time_ms >= self.taken[index].began_ms => index + 1,
            _ => return Place::OtherBranch,
        };
        match self.taken.get(next) {
            Some(branch) if time_ms > branch.fork.from_ms => Place::PastFork(next),
            _ => Place::InLog,
        }
    }
}

enum Place {
    InLog,
    /// The log left its branch before its time, for the one with this index.
    PastFork(usize),
    OtherBranch,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Continuity {
    /// The key that the shard's first leader brought.
    key: Option<StampKey>,
    /// In order of time.
    intervals: Vec<Interval>,
    #[serde(skip)]
    pub(crate) branches: Branches,
}

impl Continuity {
    pub(crate) fn key(&self) -> Option<StampKey> {
        self.key
    }

    /// The branch that the log is on, and the mark of the cold start that began it.
    pub(crate) fn branch(&self) -> Option<(BranchId, u64)> {
        self.branches.taken.last().map(|it| (it.id, it.mark))
    }

    /// When that branch began, unless it is a new cluster's first, whose mark is zero.
    pub(crate) fn cold_start_ms(&self) -> Option<u64> {
        self.branches.taken.last().filter(|it| it.mark != 0).map(|it| it.began_ms)
    }

    pub(crate) fn has_used(&self, id: BranchId) -> bool {
        self.branches.lost.contains(&id) || self.branches.taken.iter().any(|it| it.id == id)
    }

    /// The tag of this log's records of that time.
    pub(crate) fn tag_at(&self, time_ms: u64) -> u64 {
        let branch = self.branches.taken.iter().rfind(|it| it.fork.from_ms < time_ms);
        self.key.map_or(0, |key| key.tag(branch.map_or(BranchId::TRUNK, |it| it.id), time_ms))
    }

    /// A leader's entry, dated `until_ms`, follows one dated `from_ms`.
    pub(crate) fn note_leader(&mut self, key: StampKey, from_ms: u64, until_ms: u64) {
        self.key.get_or_insert(key);
        self.intervals.push(Interval { from_ms, until_ms, loss: Loss::NotProven });
        if self.intervals.len() > INTERVALS_MAX {
            let worth = |it: &Interval| (it.loss != Loss::NotProven, it.until_ms - it.from_ms);
            let least = (0..INTERVALS_MAX).min_by_key(|index| worth(&self.intervals[*index]));
            self.intervals.remove(least.expect("the limit is above zero"));
        }
        self.extend_loss(self.branches.taken.len().saturating_sub(1));
    }

    /// Has a proved loss last until its branch's first long step, by which a lagging time catches up.
    fn extend_loss(&mut self, index: usize) {
        let taken = &mut self.branches.taken;
        let end_ms = taken.get(index + 1).map_or(u64::MAX, |next| next.fork.from_ms);
        let Some(Branch { fork, .. }) = taken.get_mut(index) else { return };
        let mut later = self.intervals.iter().filter(|it| it.from_ms >= fork.from_ms);
        let step = later.find(|it| it.until_ms - it.from_ms > LONG_STEP_MS);
        if let Some(step) = step.filter(|it| fork.loss == Loss::Proven && it.until_ms <= end_ms) {
            fork.until_ms = fork.until_ms.max(step.until_ms);
        }
    }

    /// That entry also begins a branch.
    pub(crate) fn note_branch(&mut self, id: BranchId, mark: u64, from_ms: u64, until_ms: u64) {
        let taken = &mut self.branches.taken;
        if taken.len() == BRANCHES_MAX {
            taken.remove(0);
        }
        let fork = Interval { from_ms, until_ms, loss: Loss::NotProven };
        taken.push(Branch { id, mark, began_ms: until_ms, fork });
    }

    pub(crate) fn judge(&self, stamp: Stamp) -> StampVerdict {
        let Stamp { time_ms, tag } = stamp;
        let interval = self.find(time_ms).map(|index| &self.intervals[index]);
        // Most stamps are these, and whoever forges one harms only herself, so they are spared the MAC.
        let is_current = |it: &Branch| it.id == BranchId::in_tag(tag) && time_ms >= it.began_ms;
        if interval.is_none() && (tag == 0 || self.branches.taken.last().is_some_and(is_current)) {
            return StampVerdict::Consistent;
        }
        let Some(key) = self.key else { return StampVerdict::Undecided };
        let Some(id) = key.branch_of(stamp) else { return StampVerdict::Lost };
        match self.branches.place(id, time_ms) {
            Place::InLog => interval.map_or(StampVerdict::Consistent, Interval::verdict),
            Place::OtherBranch if self.branches.is_empty() => {
                interval.map_or(StampVerdict::Undecided, Interval::verdict)
            }
            Place::PastFork(index) => self.branches.taken[index].fork.verdict(),
            Place::OtherBranch if self.branches.lost.contains(&id) => StampVerdict::Lost,
            Place::OtherBranch => StampVerdict::Undecided,
        }
    }

    /// Whether the log's branches, and not only its intervals, lack this authentic stamp.
    pub(crate) fn is_off_its_branches(&self, stamp: Stamp) -> bool {
        let id =
            self.key.and_then(|key| key.branch_of(stamp)).filter(|_| !self.branches.is_empty());
        id.is_some_and(|id| !matches!(self.branches.place(id, stamp.time_ms), Place::InLog))
    }

    /// An authentic record with this time has been shown to a leader.
    pub(crate) fn note_lost(&mut self, time_ms: u64) {
        if let Some(interval) = self.find(time_ms).map(|index| &mut self.intervals[index])
            && interval.loss == Loss::NotProven
        {
            interval.loss = Loss::Proven;
        }
    }

    /// A leader was shown this stamp before it made an entry dated `now_ms`. If its record is in the log,
    /// its branch therefore began before that entry.
    pub(crate) fn note_shown(&mut self, stamp: Stamp, now_ms: u64) {
        let Some(id) = self.key.and_then(|key| key.branch_of(stamp)) else { return };
        let place = self.branches.place(id, stamp.time_ms);
        let Branches { taken, lost } = &mut self.branches;
        let index = match place {
            Place::PastFork(index) => index,
            // Nothing says where that branch began, so the last fork before the record stands for it.
            Place::OtherBranch if !lost.contains(&id) => {
                lost.push(id);
                let before = taken.iter().rposition(|it| it.fork.from_ms < stamp.time_ms);
                before.unwrap_or(taken.len().saturating_sub(1))
            }
            Place::InLog | Place::OtherBranch => return,
        };
        if let Some(Branch { fork, .. }) = taken.get_mut(index)
            && fork.loss == Loss::NotProven
        {
            fork.loss = Loss::Proven;
            fork.until_ms = fork.until_ms.max(stamp.time_ms.min(now_ms));
        }
        self.extend_loss(index);
    }

    /// The operator knows of the losses that had ended by this time.
    pub(crate) fn acknowledge(&mut self, until_ms: u64) {
        let forks = self.branches.taken.iter_mut().map(|it| &mut it.fork);
        let known = |it: &&mut Interval| it.loss == Loss::Proven && it.until_ms <= until_ms;
        let losses = self.intervals.iter_mut().chain(forks).filter(known);
        losses.for_each(|it| it.loss = Loss::Acknowledged);
    }

    /// The period that spans all the losses that the operator has not acknowledged.
    pub(crate) fn rollback(&self) -> Option<Rollback> {
        let proven = || self.losses().filter(|it| it.loss == Loss::Proven);
        let from_ms = proven().map(|it| it.from_ms).min()?;
        Some(Rollback { from_ms, until_ms: proven().map(|it| it.until_ms).max()? })
    }

    /// When the shard resumed after the latest loss that has been proved, acknowledged or not.
    pub(crate) fn restored_ms(&self) -> Option<u64> {
        self.losses().map(|it| it.until_ms).max()
    }

    /// When the earliest of those began.
    pub(crate) fn lost_from_ms(&self) -> Option<u64> {
        self.losses().map(|it| it.from_ms).min()
    }

    fn losses(&self) -> impl Iterator<Item = &Interval> {
        let forks = self.branches.taken.iter().map(|it| &it.fork);
        self.intervals.iter().chain(forks).filter(|it| it.loss != Loss::NotProven)
    }

    fn find(&self, time_ms: u64) -> Option<usize> {
        let index = self.intervals.partition_point(|it| it.until_ms <= time_ms);
        (self.intervals.get(index)?.from_ms < time_ms).then_some(index)
    }
}

#[cfg(test)]
mod tests {
    use super::StampVerdict::*;
    use super::*;

    const KEY: StampKey = StampKey([7; 32]);

    fn stamp(time_ms: u64) -> Stamp {
        Stamp { time_ms, tag: KEY.tag(BranchId::TRUNK, time_ms) }
    }

    /// A log with entries from 100 to 200, and from 900 on.
    fn resumed() -> Continuity {
        let mut log = Continuity::default();
        log.note_leader(KEY, 0, 100);
        log.note_leader(StampKey([8; 32]), 200, 900);
        log
    }

    #[test]
    fn only_an_authentic_time_between_two_leaders_proves_a_rollback() {
        let log = resumed();
        for time_ms in [0, 100, 200, 900, u64::MAX] {
            assert_eq!(log.judge(stamp(time_ms)), Consistent, "at {time_ms}");
        }
        assert_eq!([201, 899].map(|time_ms| log.judge(stamp(time_ms))), [ProvesRollback; 2]);
        assert_eq!(log.judge(Stamp { time_ms: 201, ..stamp(200) }), Lost);
    }

    #[test]
    fn an_acknowledged_rollback_is_not_reported_again_but_a_later_one_is() {
        let mut log = resumed();
        log.note_lost(500);
        assert_eq!(log.rollback(), Some(Rollback { from_ms: 200, until_ms: 900 }));
        log.note_leader(KEY, 1000, 2000);
        log.note_lost(1500);
        log.acknowledge(900);
        assert_eq!(log.rollback(), Some(Rollback { from_ms: 1000, until_ms: 2000 }));
        log.acknowledge(2000);
        log.note_lost(600);
        assert_eq!((log.rollback(), log.judge(stamp(600))), (None, Lost));
    }

    #[test]
    fn the_report_covers_every_rollback_that_acknowledging_it_would_end() {
        let mut log = resumed();
        log.note_leader(KEY, 1000, 2000);
        [500, 1500].into_iter().for_each(|time_ms| log.note_lost(time_ms));
        assert_eq!(log.rollback(), Some(Rollback { from_ms: 200, until_ms: 2000 }));
    }

    #[test]
    fn many_elections_do_not_displace_a_long_interval() {
        let mut log = resumed();
        (1..5000).for_each(|term| log.note_leader(KEY, 1000 * term, 1000 * term + 50));
        assert_eq!(log.intervals.len(), INTERVALS_MAX);
        assert_eq!(log.judge(stamp(500)), ProvesRollback);
    }
}
