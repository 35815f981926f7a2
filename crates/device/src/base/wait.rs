//! Why a queued message has not gone yet, in the words that every app shows.

use std::fmt;

use crate::base::intent::Hold;

/// What a queued message waits for. Of several reasons, the first in this order is given.
///
/// It is displayed as a phrase that follows "waiting" or "it waits".
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
#[non_exhaustive]
pub enum Wait {
    /// See [`Hold::Revocation`].
    Revocation,
    /// Devices are to be removed first, so that they cannot read it.
    Removal,
    /// Another device has started this direct conversation, and has yet to add this one.
    Seat,
    /// Devices are to be added first, so that they can.
    Addition,
    /// The user is [revising](crate::Device::revise_message) it, or an earlier one.
    Editing,
    /// The user has yet to [confirm](crate::Device::confirm) the group.
    Unconfirmed,
    /// The relays have lost part of the group's log.
    RolledBack,
    /// The group has been set aside, as for [trouble](crate::GroupView::trouble).
    Paused,
    /// No relay has accepted the device, or the one that has is silent.
    Offline,
    /// The relays have yet to save the group.
    Creation,
    /// The device is joining or rejoining.
    NoKeys,
    /// The device has yet to read the log, which may show that a member is going.
    Backlog,
    /// A majority of the nodes has yet to say that no member is revoked. They are asked on joining,
    /// and then once a day.
    MemberCheck,
    /// Members have new devices, which this one is adding so that they can read it.
    Seating,
    /// The other person in a direct conversation has no device there, so she could never read it.
    Peer,
    /// The next admin has yet to be named, which decides whether this device may post.
    Succession,
    /// The device was restored, or may have been, so it changes its key before it uses any.
    KeyUpdate,
    /// Its file, or an earlier message's, is not stored yet.
    Upload,
    /// The user has sent more than the relays take from one person in a day, or to so large a group.
    Quota,
    /// The other person in a direct conversation has blocked the user, and has yet to end it.
    Blocked,
}

impl Wait {
    /// The word for it in what programs read.
    pub fn name(self) -> &'static str {
        self.words().0
    }

    /// The change of members that it is, if it is one.
    pub fn hold(self) -> Option<Hold> {
        [Hold::Revocation, Hold::Removal, Hold::Addition]
            .into_iter()
            .find(|it| self == (*it).into())
    }

    fn words(self) -> (&'static str, &'static str) {
        match self {
            Self::Revocation => {
                ("revocation", "until a device that has been revoked is out of the group")
            }
            Self::Removal => ("removal", "until those who are leaving or being removed are gone"),
            Self::Addition => ("addition", "until the people you asked for earlier are added"),
            Self::Seat => ("seat", "until another device adds this one to the conversation"),
            Self::Peer => ("peer", "until the other person has a device"),
            Self::Editing => ("editing", "for your correction"),
            Self::Unconfirmed => ("unconfirmed", "until you confirm this group"),
            Self::RolledBack => ("rolled_back", "until the relays have this group's lost records"),
            Self::Paused => ("paused", "until this group is tried again"),
            Self::Offline => ("offline", "for a connection"),
            Self::Creation => ("creation", "until the relays have saved this group"),
            Self::NoKeys => ("no_keys", "for this group's keys"),
            Self::Backlog => ("backlog", "until this device has caught up"),
            Self::MemberCheck => ("member_check", "until the relays say that no member is revoked"),
            Self::Seating => ("seating", "until members' new devices are added"),
            Self::Succession => ("succession", "until the next admin is named"),
            Self::KeyUpdate => ("key_update", "until this device has changed its key"),
            Self::Upload => ("upload", "for a file to upload"),
            Self::Quota => ("quota", "until your quota has room, as you have sent too much"),
            Self::Blocked => ("blocked", "until the other person unblocks you"),
        }
    }
}

impl From<Hold> for Wait {
    fn from(hold: Hold) -> Self {
        match hold {
            Hold::Addition => Self::Addition,
            Hold::Removal => Self::Removal,
            Hold::Revocation => Self::Revocation,
        }
    }
}

impl fmt::Display for Wait {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.words().1)
    }
}
