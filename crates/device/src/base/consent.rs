//! Whether a device's user wants a group, and how much the groups that nobody has accepted may cost.
//!
//! Anyone can add anyone who has not blocked them. A *contact* is a person who is in a group which the user has
//! made, accepted or written in, or the inviter whom the device's grant names. Anybody
//! else is a *stranger*. A group that a stranger adds the device to is a [`GroupRequest`]: it is
//! joined and read as usual, but only within a [`Quota`].
//!
//! Every seat is shown, as a group or as a request, and no device leaves or erases one unless its user
//! says so. A group that is wrongly taken for a request is therefore only delayed.

use hawser_protocol::DeviceId;
use serde::{Deserialize, Serialize};

use crate::base::peer::Peer;

/// What the groups that the user has not accepted may take of a device. What exceeds it is delayed
/// for half the retention period, and is then fetched unless the user has declined it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Quota {
    /// How many requests are joined. The rest wait, unopened. Once a person's have waited for a day, or
    /// a thirtieth of the retention period, eight times as many are joined.
    pub requests: Limit,
    /// How many bytes are downloaded for those, and so stored, before they pause. The frame or
    /// tree that crosses the limit is finished.
    pub bytes: Limit,
    /// How many groups contacts may add the device to without asking. Further ones are requests.
    pub from_contacts: Limit,
}

/// A bound on what one person causes, and on what all do together.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Limit {
    /// For one person, with all their devices.
    pub each: usize,
    /// For everybody.
    pub total: usize,
}

impl Limit {
    pub(crate) fn is_reached(self, one: usize, all: usize) -> bool {
        one >= self.each || all >= self.total
    }
}

impl Default for Quota {
    /// One person's bytes hold two trees of 8,000 members. The groups in all are about a quarter
    /// of what a relay lets one connection follow.
    fn default() -> Self {
        Self {
            requests: Limit { each: 8, total: 32 },
            bytes: Limit { each: 8 << 20, total: 64 << 20 },
            from_contacts: Limit { each: 128, total: 1024 },
        }
    }
}

/// A group that a stranger has added the device to, which the user may
/// [accept](crate::Device::accept) or [decline](crate::Device::decline).
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct GroupRequest {
    /// Who asked for the latest addition. Until the group is joined, that is only the relay's word.
    pub adder: Peer,
    /// Whether the [`Quota`] is used up, so that a message is fetched only when it is half as old
    /// as the retention period. Accepting fetches all of them at once.
    pub paused: bool,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) enum Consent {
    /// The user made the group, accepted it or wrote in it, on this device or another.
    #[default]
    Given,
    /// A contact added the device. If another of the user's devices had the group, it names itself.
    Implied(Box<Peer>),
    Pending(Box<Pending>),
    /// The user has left without waiting for the log.
    Withdrawn {
        /// Whether it was only ever a request, of which nothing is to be shown any more.
        hidden: bool,
        /// Whether the relay has said that the membership is over.
        confirmed: bool,
    },
    /// The user has queued something in a group that she had not accepted. No quota holds that up, but
    /// nobody is a contact until it is saved. If all of it fails, the group goes back to this.
    Answering(Box<Consent>),
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Pending {
    pub(crate) adder: Peer,
    /// What has been downloaded for the group. `None` until it has a place in the quota.
    pub(crate) bytes: Option<usize>,
    /// Whether the device may fetch anything for it now.
    #[serde(skip)]
    pub(crate) running: bool,
    /// Whether it has records that must be fetched although it is paused.
    #[serde(skip)]
    pub(crate) is_overdue: bool,
    /// What the user was last told of [`GroupRequest::paused`].
    #[serde(skip)]
    pub(crate) paused: Option<bool>,
    /// What has come of a tree, and is not yet counted in `bytes`.
    #[serde(skip)]
    pub(crate) arriving: usize,
    /// When the user's place began, by the offer.
    #[serde(skip)]
    pub(crate) since: Option<u64>,
}

/// The memberships that have ended, each by the epoch of its `Removed` event.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Past {
    /// The latest whose history has not been erased.
    pub(crate) ended: Option<u64>,
    /// The latest that was more than a request. Declining erases nothing from before its end.
    pub(crate) kept: Option<u64>,
}

impl Consent {
    pub(crate) fn pending(adder: Peer, bytes: Option<usize>) -> Self {
        let pending = Pending {
            adder,
            bytes,
            running: false,
            is_overdue: false,
            paused: None,
            arriving: 0,
            since: None,
        };
        Self::Pending(Box::new(pending))
    }

    /// Adds when a request's place began, by the offer.
    pub(crate) fn with_place(mut self, since: u64) -> Self {
        if let Self::Pending(pending) = &mut self {
            pending.since = Some(since);
        }
        self
    }

    /// Whether this device has the group because another of the user's had.
    pub(crate) fn is_inherited(&self, device: DeviceId) -> bool {
        matches!(self, Self::Implied(it) if it.device == device)
    }

    /// Who added the device, while the user has yet to give it or withdraw it.
    pub(crate) fn adder(&self) -> Option<&Peer> {
        match self {
            Self::Implied(adder) => Some(adder),
            Self::Pending(pending) => Some(&pending.adder),
            Self::Answering(before) => before.adder(),
            Self::Given | Self::Withdrawn { .. } => None,
        }
    }

    pub(crate) fn is_overdue(&self) -> bool {
        matches!(self, Self::Pending(it) if it.is_overdue)
    }

    /// Whether the user has yet to give it or withdraw it.
    pub(crate) fn is_open(&self) -> bool {
        self.adder().is_some()
    }

    pub(crate) fn is_given(&self) -> bool {
        matches!(self, Self::Given)
    }

    /// Whether nothing may be fetched for the group.
    pub(crate) fn blocks(&self) -> bool {
        matches!(self, Self::Pending(pending) if !pending.running)
    }

    pub(crate) fn request(&self) -> Option<GroupRequest> {
        let Self::Pending(pending) = self else { return None };
        Some(GroupRequest { adder: pending.adder.clone(), paused: pending.paused != Some(false) })
    }
}
