//! Whether a device is a member of a group, and with which keys.

pub(super) mod member;
pub(super) mod next_seat;
pub(super) mod seating;
pub(super) mod unseating;

use crate::trust::roster::Roster;
use member::Member;

#[derive(Default)]
pub(super) enum Membership {
    /// It has been offered its first seat.
    #[default]
    Invited,
    Member(Box<Member>),
    /// It has a seat but may not send, and follows the commits until it can rejoin. While `blind`,
    /// it has skipped records, and so does not know its own next sequence number.
    Watching {
        roster: Roster,
        blind: bool,
        /// Whether that is only because a commit or Welcome was unsound, so that a reseat ends it.
        unreadable: bool,
    },
    /// Its cursor has expired, and it needs the current tree before it can watch. It last knew of
    /// this epoch.
    Lost {
        epoch: u64,
    },
    Removed,
}

impl Membership {
    pub(super) fn roster(&self) -> Option<&Roster> {
        match self {
            Self::Member(member) => Some(&member.roster),
            Self::Watching { roster, .. } => Some(roster),
            Self::Invited | Self::Lost { .. } | Self::Removed => None,
        }
    }

    /// The keys, if the device may send with them.
    pub(super) fn member(&self) -> Option<&Member> {
        if let Self::Member(member) = self { Some(member) } else { None }
    }
}
