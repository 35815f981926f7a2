//! Preferences for a driver that holds them in memory, and saves them as JSON.

use std::collections::BTreeMap;

use hawser_device::{ConversationId, Device};
use hawser_protocol::GroupId;
use serde::{Deserialize, Serialize};

use super::{Continuation, GroupPreferences};
use crate::timeline::Position;

/// Each group's read mark, and each conversation's settings. Its keys are ids.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct PreferenceTable {
    read_marks: BTreeMap<String, Position>,
    settings: BTreeMap<String, Settings>,
    /// The conversation of each restarted group.
    restarts: BTreeMap<String, String>,
    /// Earlier releases kept everything by group.
    #[serde(rename = "groups", skip_serializing)]
    released: BTreeMap<String, GroupPreferences>,
}

/// Each is `None` until the user has chosen.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Settings {
    muted: Option<bool>,
    lifetime_s: Option<u32>,
}

impl PreferenceTable {
    /// Converts what an earlier release saved, if it did. Call it on loading.
    pub fn migrate(&mut self, device: &Device) {
        if self.released.is_empty() {
            return;
        }
        for (group, GroupPreferences { read, muted, lifetime_s }) in
            std::mem::take(&mut self.released)
        {
            self.read_marks.insert(group.clone(), read);
            self.settings
                .insert(group, Settings { muted: Some(muted), lifetime_s: Some(lifetime_s) });
        }
        Continuation::all(device).into_iter().for_each(|it| self.continue_in(it));
    }

    /// How a group is used.
    pub fn get(&self, group: GroupId) -> GroupPreferences {
        let settings = self.settings.get(&self.conversation(group)).copied().unwrap_or_default();
        GroupPreferences {
            read: self.read_marks.get(&group.to_string()).copied().unwrap_or(0),
            muted: settings.muted.unwrap_or(false),
            lifetime_s: settings.lifetime_s.unwrap_or(0),
        }
    }

    /// Sets how long the user's messages last in this group's conversation.
    pub fn set_lifetime_s(&mut self, group: GroupId, seconds: u32) {
        self.settings.entry(self.conversation(group)).or_default().lifetime_s = Some(seconds);
    }

    /// See [`Continuation`].
    pub fn continue_in(&mut self, continuation: Continuation) {
        let (group, conversation) =
            (continuation.group.to_string(), continuation.conversation.to_string());
        if let Some(later) = self.settings.remove(&group) {
            let it = self.settings.entry(conversation.clone()).or_default();
            (it.muted, it.lifetime_s) =
                (later.muted.or(it.muted), later.lifetime_s.or(it.lifetime_s));
        }
        self.restarts.extend(continuation.is_restart().then_some((group, conversation)));
    }

    pub(crate) fn set_muted(&mut self, group: GroupId, muted: bool) {
        self.settings.entry(self.conversation(group)).or_default().muted = Some(muted);
    }

    pub(crate) fn set_read(&mut self, group: GroupId, position: Position) {
        self.read_marks.insert(group.to_string(), position);
    }

    fn conversation(&self, group: GroupId) -> String {
        let own = ConversationId::of(group).to_string();
        self.restarts.get(&own).cloned().unwrap_or(own)
    }
}
