//! What the plan has devices do.

use crate::ids::{DeviceId, GroupId, RequestId};
use crate::time::Time;

/// One thing that one device does at a scheduled instant.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Action {
    /// When.
    pub at: Time,
    /// Who.
    pub device: DeviceId,
    /// What.
    pub kind: ActionKind,
}

/// What a device does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ActionKind {
    /// Comes online.
    Connect,
    /// Goes offline, with no farewell.
    Disconnect,
    /// Keeps its connection, but stops reading and asking.
    Stall,
    /// Its link falls silent, and its connections are lost. Neither end is told.
    Outage,
    /// Ends a stall or an outage.
    Resume,
    /// Presses send on the message that [`crate::Plan::plaintext`] gives.
    Send {
        /// Where to.
        group: GroupId,
        /// Counts this device's sends to this group from 1, its past and earlier seats included.
        n: u32,
    },
    /// Asks for the key change that [`crate::Plan::request`] gives.
    Ask(RequestId),
}

/// A request for a key change.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Request {
    /// When it is made; [`Time::PAST`] in a group's past.
    pub at: Time,
    /// Who makes it.
    pub asker: DeviceId,
    /// Where.
    pub group: GroupId,
    /// What it asks for.
    pub change: Change,
}

/// A key change.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Change {
    /// Add these devices.
    Join(Vec<DeviceId>),
    /// Take the asker out.
    Leave,
    /// Take these devices out.
    Remove(Vec<DeviceId>),
    /// Replace the asker's keys.
    Rotate,
}

impl Change {
    /// Which of the four this is.
    pub fn kind(&self) -> ChangeKind {
        match self {
            Self::Join(_) => ChangeKind::Join,
            Self::Leave => ChangeKind::Leave,
            Self::Remove(_) => ChangeKind::Remove,
            Self::Rotate => ChangeKind::Rotate,
        }
    }
}

/// The four kinds of [`Change`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ChangeKind {
    /// See [`Change::Join`].
    Join,
    /// See [`Change::Leave`].
    Leave,
    /// See [`Change::Remove`].
    Remove,
    /// See [`Change::Rotate`].
    Rotate,
}

impl ChangeKind {
    /// Every kind.
    pub const ALL: [Self; 4] = [Self::Join, Self::Leave, Self::Remove, Self::Rotate];

    /// Its name in workloads and reports.
    pub fn name(self) -> &'static str {
        ["join", "leave", "remove", "rotate"][self as usize]
    }
}
