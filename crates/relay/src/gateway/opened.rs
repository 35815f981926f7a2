//! The groups whose backlogs a device's user is waiting for.
//!
//! They have all of their session's credit for history, and [precedence](super::lanes::Precedence)
//! over other sessions' backlogs. Only the order of service changes: each is read through its cursor
//! like any other.
//!
//! The device's other backlogs wait until it lists none. Otherwise they would spend the credit while
//! an open group's page was read, and fill the link just ahead of the answer to the user's reply.

use hawser_protocol::GroupId;
use hawser_protocol::limits::OPEN_GROUPS;

/// The others wait for no more sweeps than this, as a read or a reply may never end.
const PATIENT_SWEEPS: u8 = 3;

#[derive(Debug, Default)]
pub(super) struct Opened {
    groups: Vec<GroupId>,
    /// The sweeps since one was listed or had a turn, in which none could have had one.
    sweeps: u8,
}

impl Opened {
    /// Takes a Credit's list. Those that were in the last keep their order.
    pub(super) fn set(&mut self, groups: &[GroupId]) {
        let groups = &groups[..groups.len().min(OPEN_GROUPS)];
        self.groups.retain(|it| groups.contains(it));
        for group in groups {
            if !self.groups.contains(group) {
                self.groups.push(*group);
                self.sweeps = 0;
            }
        }
    }

    /// Whether the session has precedence, and its other backlogs wait.
    pub(super) fn is_awaited(&self) -> bool {
        !self.groups.is_empty() && self.sweeps < PATIENT_SWEEPS
    }

    /// In the order of their turns.
    pub(super) fn groups(&self) -> impl Iterator<Item = GroupId> {
        self.groups.iter().copied()
    }

    /// A group is having a turn at history. Returns whether it is open.
    pub(super) fn note_turn(&mut self, group: GroupId) -> bool {
        let Some(place) = self.groups.iter().position(|it| *it == group) else { return false };
        self.groups[place..].rotate_left(1);
        self.sweeps = 0;
        true
    }

    /// Call this about once a second.
    pub(super) fn sweep(&mut self, is_any_behind: bool) {
        self.sweeps += u8::from(self.is_awaited() && !is_any_behind);
    }
}
