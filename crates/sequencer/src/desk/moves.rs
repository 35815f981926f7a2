//! What a leader can do next for a group.

use std::time::Instant;

use crate::origin::Origin;

pub(crate) enum Move {
    /// Nothing until this time, or until something happens.
    Wait(Option<Instant>),
    /// Ask these devices for their proposals.
    Collect(Vec<Origin>),
    /// Ask the nodes who is online.
    Canvass { until: Instant },
    /// Give this device a turn.
    Invite(Origin, Task),
}

/// What a turn is for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Task {
    /// Whatever the holder and the others have asked for.
    Change,
    Rejoin,
    Repair,
    Reseat,
}
