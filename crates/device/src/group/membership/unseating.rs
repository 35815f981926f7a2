//! The ways in which a seat ends.

use hawser_protocol::DeviceId;

use crate::base::event::GroupEvent;
use crate::base::peer::Peer;

/// How a seat has ended.
pub(in crate::group) enum Unseating {
    /// By this member's commit, at the request of another person if that is known.
    Commit(DeviceId, Option<Peer>),
    /// The device has declined, or nobody is left to commit.
    Uncommitted,
    /// In records that have expired.
    Forgotten,
}

impl Unseating {
    pub(in crate::group) fn event(self, epoch: u64) -> GroupEvent {
        let (by, asker, is_forgotten) = match self {
            Self::Commit(committer, asker) => (Some(committer), asker, false),
            Self::Uncommitted => (None, None, false),
            Self::Forgotten => (None, None, true),
        };
        GroupEvent::Removed { epoch, by, asker, is_forgotten }
    }
}
