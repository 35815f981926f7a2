//! What a leader can do next for a group.

use std::time::Instant;

use hawser_protocol::DeviceId;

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

/// What the next turn has to allow for.
pub(super) struct Demand<'a> {
    /// Whether any device is to be removed, and whether this one is.
    pub(super) removing: bool,
    pub(super) is_going: &'a dyn Fn(DeviceId) -> bool,
    pub(super) is_asker: &'a dyn Fn(DeviceId) -> bool,
    /// When the first removal that is waiting was asked for.
    pub(super) asked_at: Option<Instant>,
    /// Whether the group takes no messages, so that there are no senders to leave time for.
    pub(super) halted: bool,
    /// Whether a device may be invited to rejoin before the removals are committed.
    pub(super) may_rejoin: bool,
}
