//! The ways in which a device can catch a relay lying, and what it does about each.

use hawser_protocol::{Denial, DeviceId};

/// What a relay was caught doing.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum RelayMisbehaviour {
    /// The device stays in its epoch and sends nothing until it is shown a valid record instead.
    #[error("the relay served an invalid commit: {0}")]
    BadCommit(Denial),
    /// The device does not join until it is shown a valid one.
    #[error("the relay served an invalid group: {0}")]
    BadEntry(Denial),
    /// The device asks again for what was left out.
    #[error("the relay skipped from record {expected}")]
    SkippedRecords {
        /// The record that was due.
        expected: u64,
    },
    /// The message is dropped.
    #[error("a message's sender, number or epoch is not what the relay says")]
    WrongSender,
    /// The message is dropped.
    #[error("message {sequence} of {sender} came again, or late")]
    Replayed {
        /// Whose.
        sender: DeviceId,
        /// Its number.
        sequence: u64,
    },
    /// The message that shows this is delivered.
    #[error("{missing} messages of {sender} are missing")]
    SkippedMessages {
        /// Whose.
        sender: DeviceId,
        /// How many.
        missing: u64,
    },
    /// The message is dropped.
    #[error("the relay let through a message of {sender} that the group's rules forbid")]
    Forbidden {
        /// Whose.
        sender: DeviceId,
    },
    /// The device makes no such commit, and believes no such departure.
    #[error("the relay asked for a removal that no member wished")]
    UnwarrantedRemoval,
    /// The commit stands, as its author could not tell. The device can be added again.
    #[error("the relay had a device removed by a request from before it was last added")]
    OldRemoval,
    /// By the relay's own clock, and by the device's. The device keeps its keys and asks again.
    #[error("the relay says that recent messages have expired")]
    EarlyGap,
    /// As after a restore of every relay from a backup. The device keeps its keys, and neither reads
    /// nor sends in the group unless a relay has those records again: members that were removed
    /// meanwhile may be back.
    #[error(
        "the relays have lost messages that this device has already read, so this group has stopped"
    )]
    RolledBack,
    /// Neither the revoked device nor any that it has enrolled since is added.
    #[error("the relay showed a device list that undoes a revocation")]
    FalseDeviceList,
    /// The device encrypts nothing in the group until that member has gone, or a sound list shows
    /// it. If a revoked device provably enrolled it, and this device may remove it, it does.
    #[error("member {device} is not in its owner's device list, or a revoked device put it there")]
    UnlistedMember {
        /// Which.
        device: DeviceId,
    },
    /// The message was sent ahead of a backlog, which showed that this member was to go.
    #[error(
        "the relay took a message that {device} can read, although that device was to be removed"
    )]
    IgnoredRemoval {
        /// Which.
        device: DeviceId,
    },
    /// The device is not added.
    #[error("the relay offered a key package that is not a valid one of {device}")]
    WrongKeyPackage {
        /// Whose was asked for.
        device: DeviceId,
    },
}
