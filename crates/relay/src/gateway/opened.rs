//! The groups whose backlogs a device's user is waiting for.
//!
//! They have all of their session's credit for history, and [precedence](super::lanes::Precedence)
//! over other sessions' backlogs. Only the order of service changes: each is read through its cursor
//! like any other.

use hawser_protocol::GroupId;
use hawser_protocol::limits::OPEN_GROUPS;

use super::session::{Progress, Subscription};

/// A read that has outlasted this many sweeps may never end, and no longer holds other groups up.
const PATIENT_SWEEPS: u8 = 2;

#[derive(Debug, Default)]
pub(super) struct Opened {
    /// In the order of their turns.
    groups: Vec<GroupId>,
    /// The sweeps that have found one being read since any last had a turn.
    sweeps: u8,
    /// One had the last turn, so whatever history is in the outbox ends with its records.
    pub(super) had_last_turn: bool,
}

impl Opened {
    /// Takes a Credit's list. Those that were in the last keep their order.
    pub(super) fn set(&mut self, groups: &[GroupId]) {
        let groups = &groups[..groups.len().min(OPEN_GROUPS)];
        self.groups.retain(|it| groups.contains(it));
        for group in groups {
            if !self.groups.contains(group) {
                self.groups.push(*group);
            }
        }
    }

    /// The next that could be given history now.
    pub(super) fn next_behind(&self, all: &[Subscription]) -> Option<GroupId> {
        self.find(all, Progress::Behind)
    }

    /// Whether one is about to have a page.
    pub(super) fn is_reading(&self, all: &[Subscription]) -> bool {
        self.sweeps < PATIENT_SWEEPS && self.find(all, Progress::Reading).is_some()
    }

    /// Whether one has history still to be queued.
    pub(super) fn is_lacking(&self, all: &[Subscription]) -> bool {
        self.next_behind(all).is_some() || self.is_reading(all)
    }

    /// A group is having a turn at history. Returns whether it is open.
    pub(super) fn note_turn(&mut self, group: GroupId) -> bool {
        let place = self.groups.iter().position(|it| *it == group);
        self.had_last_turn = place.is_some();
        let Some(place) = place else { return false };
        self.groups[place..].rotate_left(1);
        self.sweeps = 0;
        true
    }

    /// Call this about once a second.
    pub(super) fn sweep(&mut self, all: &[Subscription]) {
        self.sweeps += u8::from(self.is_reading(all));
    }

    fn find(&self, all: &[Subscription], progress: Progress) -> Option<GroupId> {
        self.groups.iter().copied().find(|group| {
            all.binary_search_by_key(group, |it| it.group)
                .is_ok_and(|at| all[at].progress == progress)
        })
    }
}
