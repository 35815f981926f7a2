//! What the app remembers besides the device and its timeline.

use std::collections::BTreeMap;

use hawser_client::habits::Habits;
use hawser_client::timeline::Errands;
use hawser_protocol::GroupId;
use serde::{Deserialize, Serialize};

use crate::linking::Linking;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Notes {
    pub(crate) region: u32,
    /// Whether a relay has ever accepted the device, and holds its key packages.
    pub(crate) enrolled: bool,
    /// Why a new display name was refused, until the user has dismissed that.
    pub(crate) name_refusal: Option<String>,
    pub(crate) linking: Option<Linking>,
    pub(crate) errands: Errands,
    pub(crate) groups: BTreeMap<String, Habits>,
}

impl Notes {
    pub(crate) fn habits(&self, group: GroupId) -> Habits {
        self.groups.get(&group.to_string()).copied().unwrap_or_default()
    }

    pub(crate) fn habits_mut(&mut self, group: GroupId) -> &mut Habits {
        self.groups.entry(group.to_string()).or_default()
    }
}
