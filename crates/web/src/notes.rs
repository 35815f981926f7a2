//! What the app remembers besides the device and its timeline.

use std::collections::BTreeMap;

use hawser_client::DisplayNames;
use hawser_client::preferences::GroupPreferences;
use hawser_client::timeline::{Operations, Position};
use hawser_protocol::GroupId;
use serde::{Deserialize, Serialize};

use crate::deleted::DeletedGroups;
use crate::linking::{Link, Links};

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Notes {
    pub(crate) region: u32,
    /// Whether a relay has ever accepted the device, and holds its key packages.
    pub(crate) enrolled: bool,
    /// Why a new display name was refused, until the user has dismissed that.
    pub(crate) name_refusal: Option<String>,
    pub(crate) links: Links,
    /// The one link that version 0.1.0 kept. [`Self::parse`] moves it to `links`.
    #[serde(skip_serializing)]
    linking: Option<Link>,
    /// Whether the device is to be erased once the relays have revoked it.
    pub(crate) erasing: bool,
    /// The failed messages whose files are kept to be sent again, each with its group.
    pub(crate) failed_files: BTreeMap<Position, String>,
    /// Whether the user wants notifications, once they have said.
    pub(crate) notifying: Option<bool>,
    /// How much the history and the copies of files may take.
    pub(crate) limit_bytes: Option<u64>,
    pub(crate) display_names: DisplayNames,
    /// What the user calls each of their devices.
    pub(crate) device_names: BTreeMap<String, String>,
    pub(crate) deleted: DeletedGroups,
    #[serde(rename = "errands")]
    pub(crate) operations: Operations,
    pub(crate) groups: BTreeMap<String, GroupPreferences>,
}

impl Notes {
    pub(crate) fn new(region: u32) -> Self {
        Self { region, ..Self::default() }
    }

    pub(crate) fn parse(json: &str) -> serde_json::Result<Self> {
        let mut notes: Self = serde_json::from_str(json)?;
        if let Some(link) = notes.linking.take() {
            notes.links.expect(&link.invitation);
        }
        Ok(notes)
    }

    pub(crate) fn preferences(&self, group: GroupId) -> GroupPreferences {
        self.groups.get(&group.to_string()).copied().unwrap_or_default()
    }

    pub(crate) fn preferences_mut(&mut self, group: GroupId) -> &mut GroupPreferences {
        self.groups.entry(group.to_string()).or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_link_that_the_first_release_saved_is_still_awaited() {
        let notes = Notes::parse(r#"{"linking":{"invitation":[7],"until_ms":9,"tries":0}}"#);
        let mut links = Links::default();
        links.expect(&[7]);
        assert!(notes.unwrap().links == links);
    }
}
