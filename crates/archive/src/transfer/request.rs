//! What a transfer is to get, how soon, and why it may fail.

use std::ops::Range;

use crate::{model::fragment::Fragment, model::ids::NodeId, model::message::BUSY};

/// Which transfers go first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Priority {
    /// A new fragment, which its leader keeps only until enough other nodes have theirs. It waits for no
    /// room, as the leader bounds how many there are, and a missed one is repaired at many times the bytes.
    Perishable,
    /// An urgent read of a few bytes. It has room of its own in the window, and credit with the pace at
    /// both ends, so a send waits for no crowd.
    Pressing,
    Urgent,
    Normal,
    /// Nobody is waiting for it.
    Background,
}

impl Priority {
    pub(super) const COUNT: usize = 5;
    pub(super) const ALL: [Self; Self::COUNT] =
        [Self::Perishable, Self::Pressing, Self::Urgent, Self::Normal, Self::Background];

    /// What a byte counts as when the priorities take turns. So none starves.
    pub(super) fn cost(self) -> u64 {
        [0, 1, 1, 3, 12][self as usize]
    }
}

/// What to get.
pub(crate) struct Request {
    pub node: NodeId,
    pub fragment: Fragment,
    pub range: Range<u32>,
    pub priority: Priority,
    /// Bulk may fill its holder's link, so that holder may be silent for longer.
    pub is_bulk: bool,
}

/// Why a transfer failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Miss {
    /// The node said that those bytes are missing or damaged.
    Absent,
    /// It has no room to serve them just now. A transfer that is partly done waits instead.
    Busy,
    /// It is down or silent, or could not look.
    Unknown,
}

impl Miss {
    /// That of a holder which could not look, by what follows its answer.
    pub(crate) fn of_unreadable(payload: &[u8]) -> Self {
        if payload == BUSY { Self::Busy } else { Self::Unknown }
    }
}
