//! What a leader can do next for a group.

use std::time::Instant;

use crate::origin::Origin;

pub(crate) enum Move {
    /// Nothing until this time, or until something happens.
    Wait(Option<Instant>),
    /// Ask these devices for their proposals.
    Collect(Vec<Origin>),
    /// Ask the nodes who is online.
    PresenceQuery { until: Instant, is_repeat: bool },
    /// Give this device a turn.
    Invite(Origin, Task),
}

impl Move {
    /// The same, but that a wait ends by this time, if one is given.
    pub(super) fn waking_by(self, time: Option<Instant>) -> Self {
        match self {
            Self::Wait(until) => Self::Wait(until.into_iter().chain(time).min()),
            other => other,
        }
    }
}

/// What a turn is for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Task {
    /// Whatever the holder and the others have asked for.
    Change,
    /// The same, for a holder that has asked for nothing, and is wanted only for others' additions
    /// or proposals.
    Add,
    /// Only removals and what the holder itself has asked for, as it can afford no more.
    Own,
    Rejoin,
    Repair,
    Reseat,
}
