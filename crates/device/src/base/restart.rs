//! How the restart of a frozen group stands, in the words that every app uses.

use std::fmt;

use hawser_protocol::{DeviceId, GroupId};

/// How the [restart](crate::Device::restart_group) of a frozen group stands.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum RestartState {
    /// The user has asked for it, and the relays have yet to answer.
    Asked,
    /// It goes on by itself once these devices have connected, or been revoked. Only the first few are
    /// given, each with its owner's handle. With none, it waits for a member who has read further.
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
                "The restart waits for a member who has read this group's last changes to connect."
            ),
            Self::Awaiting(devices) => {
                let names = devices.iter().map(|(person, device)| format!("{person} ({device})"));
                write!(
                    f,
                    "The restart waits for devices that may know of a removal: {}. It goes on once \
                     each has connected, or been revoked.",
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
