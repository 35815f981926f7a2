//! Changes that a device can ask for in a group.

use hawser_protocol::wire::Policy;
use hawser_protocol::{Denial, DeviceId};

/// Counts a device's wishes in one group from 1.
pub type WishId = u64;

/// A change to a group. The device keeps at it, across crashes and lost races, until it ends.
///
/// Wishes run side by side, except where their order matters: two that name the same device, or
/// any two of which one is to leave or to set the policy. A message waits for the end of every
/// earlier addition and removal, so that its readers are the ones that its sender expects.
#[derive(Debug, Clone, PartialEq)]
pub enum Wish {
    /// Add these devices. If some cannot be added the rest still are, and the wish ends refused.
    Add(Vec<DeviceId>),
    /// Add every device that the directory lists for these handles.
    AddPeople(Vec<String>),
    /// Remove these devices. They cannot read what is sent after this wish, unless it is refused.
    Remove(Vec<DeviceId>),
    /// Remove every device of the accounts with these handles, other than this one. That includes
    /// any that is added before the last has gone.
    RemovePeople(Vec<String>),
    /// Leave, once the messages sent so far are saved.
    Leave,
    /// Replace this device's key in the group with one made after this wish.
    Rotate,
    /// Replace the policy.
    SetPolicy(Policy),
}

/// What a message is waiting for.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Hold {
    /// Devices are to be added first, so that they can read the message.
    Addition,
    /// Devices are to be removed first, so that they cannot.
    Removal,
    /// A member has been revoked, and the group has yet to remove it.
    Revocation,
}

impl Hold {
    /// The word for it in what programs read.
    pub fn name(self) -> &'static str {
        match self {
            Self::Addition => "addition",
            Self::Removal => "removal",
            Self::Revocation => "revocation",
        }
    }
}

/// How a wish ended.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Outcome {
    /// The group is as wished, by this device's commit or another's.
    Done {
        /// The first epoch in which this device knew it to be so.
        epoch: u64,
    },
    /// There was nothing to do, or this device lost its seat first.
    Moot,
    /// It cannot be done.
    Refused(Denial),
}
