//! Changes that a device can ask for in a group.

use hawser_protocol::wire::{Policy, Who};
use hawser_protocol::{Denial, DeviceId};

/// Counts a device's intents in one group from 1.
pub type IntentId = u64;

/// A change to a group. The device keeps at it, across crashes and lost races, until it ends.
///
/// An intent is carried out at most once, and is refused rather than undo a change that came after
/// it was made. One that is made offline takes every change that the device had not read as the
/// later one, and that includes changes which have expired unread. But a removal does not yield to
/// an addition that its own targets could have asked for.
///
/// A removal does not wait for the device to read its backlog. Nor does a leave, unless messages or
/// intents are queued before it. Either ends only when that is read, but the relay
/// [confirms it](crate::GroupView::confirmed_removal) sooner.
///
/// Intents run side by side, except where their order matters: two that name the same device, or
/// any two of which one is to leave or to set the policy. A removal waits for nothing, and calls
/// off an earlier addition of the same person. A message waits for the end of every earlier addition
/// and removal, and an addition for every earlier message, so that a message's readers are the
/// ones that its sender expects.
#[derive(Debug, Clone, PartialEq)]
pub enum Intent {
    /// Add these devices. If some cannot be added the rest still are, and the intent ends as
    /// [partial](Outcome::Partial).
    Add(Vec<DeviceId>),
    /// Put these people on the group's roll, and add every device that the directory lists for them.
    /// One who has none is seated when she enrols. Here and in every other intent,
    /// a handle may be any name that [selects](hawser_protocol::handle::selects) it.
    AddPeople(Vec<String>),
    /// Remove these devices. They cannot read what is sent after this intent: if it fails, so do
    /// the messages that were waiting for it.
    Remove(Vec<DeviceId>),
    /// Strike the people with these handles from the roll, and remove every device of theirs other
    /// than this one. That includes any that is added before the last has gone.
    RemovePeople(Vec<String>),
    /// Leave, once the messages sent so far are saved. A person leaves the roll with her last device.
    Leave,
    /// Replace this device's key in the group with one made after this intent.
    Rotate,
    /// Replace the policy that the device knows. It is refused if the policy has changed otherwise.
    SetPolicy(Policy),
    /// Change some of the policy, and leave the rest as it is when the commit is built.
    EditPolicy(PolicyEdit),
}

/// A change to some of a policy. It is made whole or not at all, and never leaves no admin.
#[derive(Debug, Clone, Default, PartialEq)]
pub struct PolicyEdit {
    /// Who may add other people, if that is to be set.
    pub add: Option<Who>,
    /// Who may remove other people. [`Who::Anyone`] is taken as [`Who::AnyoneSparingAdmins`], so that
    /// the group always has an admin.
    pub remove: Option<Who>,
    /// Who may send messages.
    pub post: Option<Who>,
    /// The handles of members who are to be admins.
    pub promote: Vec<String>,
    /// The handles of those who are not to be.
    pub demote: Vec<String>,
}

/// What a message is waiting for.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Hold {
    /// Devices are to be added first, so that they can read the message.
    Addition,
    /// Devices are to be removed first, so that they cannot.
    Removal,
    /// A member has been revoked, or this device has asked for that, and
    /// the group has yet to remove it. Or a member's account has had a revocation, and its device
    /// list has yet to show that member.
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

/// How an intent ended.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Outcome {
    /// The group is as requested, by this device's commit or another's.
    Done {
        /// The first epoch in which this device knew it to be so.
        epoch: u64,
    },
    /// There was nothing to do, as the group was as requested already.
    Moot,
    /// It cannot be done. This includes the loss of this device's seat.
    Refused(Denial),
    /// Some of an addition or a removal was done, and the rest cannot be.
    Partial(Denial),
    /// It may have been done, in records that this device will never read. It is not tried again.
    Unknown,
}
