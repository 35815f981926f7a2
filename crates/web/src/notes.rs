//! What the app remembers besides the device and its timeline.

use std::collections::BTreeMap;

use hawser_client::timeline::Position;
use hawser_protocol::GroupId;
use serde::{Deserialize, Serialize};

use crate::linking::Linking;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Notes {
    pub(crate) region: u32,
    /// Whether a relay has ever accepted the device, and holds its key packages.
    pub(crate) enrolled: bool,
    pub(crate) linking: Option<Linking>,
    pub(crate) groups: BTreeMap<String, Habits>,
}

/// How this person uses one group.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Habits {
    pub(crate) read: Position,
    pub(crate) muted: bool,
    /// How long the messages that they send there last, or 0 for good.
    pub(crate) lifetime_s: u32,
}

impl Notes {
    pub(crate) fn habits(&self, group: GroupId) -> Habits {
        self.groups.get(&group.to_string()).copied().unwrap_or_default()
    }

    pub(crate) fn habits_mut(&mut self, group: GroupId) -> &mut Habits {
        self.groups.entry(group.to_string()).or_default()
    }
}
