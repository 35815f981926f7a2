//! What a wish is for, as it is kept.

use serde::{Deserialize, Serialize};

use crate::group::edit::Edit;
use crate::group::targets::{Entrants, Leavers};
use crate::wish::Wish;

#[derive(Debug, Serialize, Deserialize)]
pub(in crate::group) enum Aim {
    Add(Entrants),
    Remove(Leavers),
    Leave,
    Rotate,
    Policy(Edit),
}

impl From<Wish> for Aim {
    fn from(wish: Wish) -> Self {
        match wish {
            Wish::Add(devices) => Self::Add(Entrants::new(devices, Vec::new())),
            Wish::AddPeople(people) => Self::Add(Entrants::new(Vec::new(), people)),
            Wish::Remove(devices) => Self::Remove(Leavers::new(devices, Vec::new())),
            Wish::RemovePeople(people) => Self::Remove(Leavers::new(Vec::new(), people)),
            Wish::Leave => Self::Leave,
            Wish::Rotate => Self::Rotate,
            Wish::SetPolicy(policy) => Self::Policy(Edit::Whole(policy)),
            Wish::EditPolicy(edit) => Self::Policy(edit.into()),
        }
    }
}

impl Aim {
    pub(super) fn is_rename(&self) -> bool {
        matches!(self, Self::Policy(Edit::Label(_)))
    }

    pub(in crate::group) fn takes_access(&self) -> bool {
        matches!(self, Self::Remove(_) | Self::Leave)
    }

    /// How many devices are still to be struck out.
    pub(super) fn targets(&self) -> usize {
        match self {
            Self::Add(entrants) => entrants.devices.len(),
            Self::Remove(leavers) => leavers.devices.len(),
            Self::Leave | Self::Rotate | Self::Policy(_) => 0,
        }
    }
}
