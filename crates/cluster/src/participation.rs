//! Whether a node that has started takes part, and on what its replicas' claim to a vote rests.
//!
//! None of this is ever written, so no image of a disk holds it.

use crate::ids::ReplicaId;

/// How far a node may take part in a cold start. Its votes under a leader are that leader's to give.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Participation {
    /// A node with a newer list may not have had time to reach it, so it neither summons nor pledges.
    Listening { is_vouched_for: bool },
    /// Its disk may be an old image.
    Suspect,
    /// Its disk is none: it has been level with every shard's leader, or an operator has said so.
    VouchedFor,
}

impl Participation {
    pub(crate) fn has_listened(self) -> bool {
        !matches!(self, Self::Listening { .. })
    }

    pub(crate) fn is_vouched_for(self) -> bool {
        matches!(self, Self::VouchedFor | Self::Listening { is_vouched_for: true })
    }

    /// A node listens again while it judges a list that it has been offered.
    pub(crate) fn set_listened(&mut self, has_listened: bool) {
        *self = match (has_listened, self.is_vouched_for()) {
            (false, is_vouched_for) => Self::Listening { is_vouched_for },
            (true, false) => Self::Suspect,
            (true, true) => Self::VouchedFor,
        };
    }

    pub(crate) fn vouch(&mut self) {
        *self = match self {
            Self::Listening { .. } => Self::Listening { is_vouched_for: true },
            Self::Suspect | Self::VouchedFor => Self::VouchedFor,
        };
    }
}

/// What a replica started from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Origin {
    /// No log, which can be no old image.
    Empty,
    /// A log that may have lost entries, so it has a new id and no vote.
    Disk,
    /// An earlier process, whose id and vote it keeps. It abstains in the term that it found.
    Process(ReplicaId),
}
