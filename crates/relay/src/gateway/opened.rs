//! The groups whose backlogs a device's user is waiting for.
//!
//! They have all of their session's credit for history, and [precedence](super::lanes::Precedence)
//! over other sessions' backlogs. Among them, the one that lacks least goes first. Only the order of
//! service changes: each is read through its cursor like any other.
//!
//! While a group that was listed with a backlog stays listed, it *holds* the unlisted ones, and any
//! open one that lacks far more. Otherwise those would spend the credit while its page was read, and
//! fill the link just ahead of the answer to the user's reply.

use hawser_protocol::GroupId;
use hawser_protocol::limits::OPEN_GROUPS;

/// A group holds others for no more sweeps than this, as a read or a reply may never end.
const PATIENT_SWEEPS: u8 = 3;
/// An open group is held by another if it lacks twice as many records as that did, and so many more.
const SLACK_RECORDS: u64 = 32;

#[derive(Debug)]
struct Open {
    group: GroupId,
    /// The records that it lacks, and the most that it has lacked since it was listed.
    lacks: u64,
    lacked: u64,
    /// Whether it has been at the head since then. If it falls behind again, it holds others only while its
    /// page is read, or a device that is always writing would never get its backlogs.
    has_caught_up: bool,
    /// Whether it has asked for a page since the last sweep, and is waiting for that.
    is_reading: bool,
    /// The sweeps since it was listed or had a turn, in which it could have had none.
    sweeps: u8,
}

impl Open {
    fn is_holding(&self) -> bool {
        self.sweeps < PATIENT_SWEEPS || self.is_reading
    }
}

#[derive(Debug, Default)]
pub(super) struct Opened(Vec<Open>);

impl Opened {
    /// Takes a Credit's list. `lacks` gives the records that a group lacks, if it has been located.
    pub(super) fn set(&mut self, groups: &[GroupId], lacks: impl Fn(GroupId) -> Option<u64>) {
        let groups = &groups[..groups.len().min(OPEN_GROUPS)];
        self.0.retain(|it| groups.contains(&it.group));
        for &group in groups {
            if !self.contains(group) {
                let (has_caught_up, lacks) = (lacks(group) == Some(0), lacks(group).unwrap_or(0));
                let sweeps = if has_caught_up { PATIENT_SWEEPS } else { 0 };
                self.0.push(Open {
                    group,
                    lacks,
                    lacked: lacks,
                    has_caught_up,
                    is_reading: false,
                    sweeps,
                });
            }
        }
    }

    fn contains(&self, group: GroupId) -> bool {
        self.groups().any(|it| it == group)
    }

    pub(super) fn groups(&self) -> impl Iterator<Item = GroupId> {
        self.0.iter().map(|it| it.group)
    }

    /// Whether the session's unlisted backlogs wait.
    pub(super) fn is_awaited(&self) -> bool {
        self.0.iter().any(Open::is_holding)
    }

    /// The one whose turn it is, of those that want history.
    pub(super) fn next(&self, is_behind: impl Fn(GroupId) -> bool) -> Option<GroupId> {
        let is_held = |open: &Open| {
            self.0.iter().any(|it| it.is_holding() && open.lacks > 2 * it.lacked + SLACK_RECORDS)
        };
        let ready = self.0.iter().filter(|it| is_behind(it.group) && !is_held(it));
        ready.min_by_key(|it| it.lacks).map(|it| it.group)
    }

    /// A group is asking for a page. Returns whether it is open.
    pub(super) fn note_read(&mut self, group: GroupId) -> bool {
        self.0.iter_mut().find(|it| it.group == group).map(|it| it.is_reading = true).is_some()
    }

    /// A group has been located, or has had a turn at history, and lacks so many records.
    pub(super) fn note(&mut self, group: GroupId, lacks: u64) {
        let Some(open) = self.0.iter_mut().find(|it| it.group == group) else { return };
        if !open.has_caught_up {
            open.sweeps = 0;
        }
        (open.lacks, open.lacked) = (lacks, open.lacked.max(lacks));
        open.has_caught_up |= lacks == 0;
        open.is_reading = false;
    }

    /// Call this about once a second, with the groups that want history.
    pub(super) fn sweep(&mut self, is_behind: impl Fn(GroupId) -> bool) {
        for open in &mut self.0 {
            let is_idle = open.has_caught_up || !is_behind(open.group);
            open.sweeps = PATIENT_SWEEPS.min(open.sweeps + u8::from(is_idle));
            open.is_reading = false;
        }
    }
}
