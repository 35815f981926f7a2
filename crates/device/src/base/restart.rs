//! How the restart of a frozen group stands, in the words that every app uses.

use std::collections::BTreeSet;
use std::fmt;

use hawser_protocol::wire::Reason;
use hawser_protocol::{Denial, DeviceId, GroupId};
use serde::{Deserialize, Serialize};

use crate::base::peer::Peer;

/// How the [restart](crate::Device::restart_group) of a frozen group stands.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum RestartState {
    /// The user has asked for it, and the relays have yet to answer.
    Asked,
    /// It goes on by itself once these devices have connected. Only the first few are given, each with
    /// its owner's handle. With none, it lacks a member who has read further, or an admin. The user may
    /// be able to [go on without them](crate::GroupView::restart_plan).
    Awaiting(Vec<(String, DeviceId)>),
    /// The relays will not let this device do it, for this reason.
    Refused(String),
    /// Another device has done it, and this one has no seat in the new group so far.
    WithoutSeat,
    /// The device is in the new group. The old one keeps its history.
    Done {
        /// The new group.
        successor: GroupId,
        /// If this device made that: the people whom it knew as members, and has not added.
        left_out: Vec<String>,
    },
}

/// Why a member of a restarted group may not belong there.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Suspicion {
    /// This device had seen that person go.
    RemovedPerson,
    /// Or only that device of hers.
    RemovedDevice,
    /// She has restarted the group, and this device did not know her as its admin.
    NoAdmin,
}

/// Why whatever was queued in the old group has failed.
pub(crate) fn restarted() -> Denial {
    Reason::RolledBack.because("the group was frozen and has been restarted")
}

/// Those reasons, for the user.
pub(crate) fn describe(suspects: &[(Peer, Suspicion)]) -> String {
    let sentences = suspects.iter().map(|(Peer { person, device, .. }, why)| match why {
        Suspicion::RemovedPerson => format!("{person} was no longer in this group, and is back since its restart."),
        Suspicion::RemovedDevice => format!("A device of {person}'s ({device}) was no longer in this group, and is back since its restart."),
        Suspicion::NoAdmin => format!("{person} has restarted this group, and was not its admin as far as this device knew."),
    });
    Vec::from_iter(BTreeSet::from_iter(sentences)).join(" ")
}

/// What a restart that lacks a witness would do, if the user [confirmed](crate::Device::confirm) it.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct RestartPlan {
    /// For that call. It changes with the people.
    pub number: u32,
    /// The handles of all who would be in the new group, in order.
    pub people: Vec<String>,
}

impl RestartPlan {
    pub(crate) fn new(group: GroupId, people: Vec<String>) -> Self {
        let digest = hawser_mls::hash(&[&group.to_bytes(), people.join("\n").as_bytes()]);
        let number = digest.iter().take(4).fold(0, |all, byte| all << 8 | u32::from(*byte));
        Self { number: number % 1_000_000, people }
    }
}

impl fmt::Display for RestartPlan {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "Going on now would put these people in the new group, although some may have been \
             removed or have left: {}.",
            self.people.join(", ")
        )
    }
}

impl RestartState {
    /// The word for it in what programs read.
    pub fn name(&self) -> &'static str {
        match self {
            Self::Asked => "asked",
            Self::Awaiting(_) => "awaiting",
            Self::Refused(_) => "refused",
            Self::WithoutSeat => "without_seat",
            Self::Done { .. } => "done",
        }
    }

    /// The new group, once the device is in it.
    pub fn successor(&self) -> Option<GroupId> {
        if let Self::Done { successor, .. } = self { Some(*successor) } else { None }
    }
}

impl fmt::Display for RestartState {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Asked => write!(f, "The restart waits for the relays."),
            Self::Awaiting(devices) if devices.is_empty() => write!(
                f,
                "The restart lacks the word of an admin, or of a member who has read this group's last changes."
            ),
            Self::Awaiting(devices) => {
                let names = devices.iter().map(|(person, device)| format!("{person} ({device})"));
                write!(
                    f,
                    "The restart waits for devices that may know of a removal: {}. It goes on once \
                     each has connected. One that has been revoked never will.",
                    Vec::from_iter(names).join(", ")
                )
            }
            Self::Refused(why) => write!(f, "This device cannot restart the group: {why}."),
            Self::WithoutSeat => {
                write!(f, "This group has been restarted, so far without this device.")
            }
            Self::Done { left_out, .. } => {
                write!(f, "This group has been restarted. Its earlier messages stay here.")?;
                match left_out.is_empty() {
                    true => Ok(()),
                    false => write!(
                        f,
                        " Left out, as they were removed or their devices have changed: {}.",
                        left_out.join(", ")
                    ),
                }
            }
        }
    }
}
