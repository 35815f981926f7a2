//! What an intent is for, as it is kept.

use hawser_protocol::wire::Reason;
use serde::{Deserialize, Serialize};

use crate::base::intent::{Intent, Outcome};
use crate::group::changes::edit::Edit;
use crate::group::changes::targets::{Entrants, Leavers};

#[derive(Debug, Serialize, Deserialize)]
pub(in crate::group) enum IntentKind {
    Add(Entrants),
    Remove(Leavers),
    Leave,
    Rotate,
    Policy(Edit),
}

impl From<Intent> for IntentKind {
    fn from(intent: Intent) -> Self {
        match intent {
            Intent::Add(devices) => Self::Add(Entrants::new(devices, Vec::new())),
            Intent::AddPeople(people) => Self::Add(Entrants::new(Vec::new(), people)),
            Intent::Remove(devices) => Self::Remove(Leavers::new(devices, Vec::new())),
            Intent::RemovePeople(people) => Self::Remove(Leavers::new(Vec::new(), people)),
            Intent::Leave => Self::Leave,
            Intent::Rotate => Self::Rotate,
            Intent::SetPolicy(policy) => Self::Policy(Edit::Whole(policy)),
            Intent::EditPolicy(edit) => Self::Policy(edit.into()),
        }
    }
}

impl IntentKind {
    pub(in crate::group) const SUCCESSION: Self = Self::Policy(Edit::Succession);

    /// Whether the user asked for it, and so knows its id.
    pub(in crate::group) fn is_users(&self) -> bool {
        !matches!(self, Self::Policy(Edit::Succession | Edit::Successor(_) | Edit::Elder { .. }))
    }

    pub(in crate::group) fn is_for_admins(&self, roster: &crate::trust::roster::Roster) -> bool {
        match self {
            Self::Policy(edit @ Edit::Parts { .. }) => !edit.asks_for_successor(roster),
            _ => {
                matches!(self, Self::Policy(Edit::Whole(_) | Edit::Succession | Edit::Elder { .. }))
            }
        }
    }

    /// Whether this outcome says only that its direct conversation has ended. That is what a leave is
    /// for, and no user asks for the addition of both people with which one starts.
    pub(in crate::group) fn is_made_moot_by(&self, outcome: &Outcome) -> bool {
        let is_out = matches!(outcome, Outcome::Refused(it) if it.reason == Reason::NotAMember);
        match self {
            Self::Add(it) => it.named().len() == 2 && (is_out || *outcome == Outcome::Unknown),
            Self::Leave => is_out,
            _ => false,
        }
    }

    pub(in crate::group) fn is_rename(&self) -> bool {
        matches!(self, Self::Policy(Edit::Label(_)))
    }

    /// Whether it accepts the group, as a message does.
    pub(in crate::group) fn is_writing(&self) -> bool {
        self.is_rename() || matches!(self, Self::Remove(_))
    }

    pub(in crate::group) fn takes_access(&self) -> bool {
        matches!(self, Self::Remove(_) | Self::Leave)
    }

    /// How many devices are still to be struck out.
    pub(in crate::group) fn targets(&self) -> usize {
        match self {
            Self::Add(entrants) => entrants.devices.len(),
            Self::Remove(leavers) => leavers.devices.len(),
            Self::Leave | Self::Rotate | Self::Policy(_) => 0,
        }
    }
}
