//! What the app remembers besides the device and its timeline.

use std::collections::{BTreeMap, BTreeSet};

use hawser_client::preferences::PreferenceTable;
use hawser_client::timeline::{Operations, Position};
use hawser_client::{DisplayNames, MessageId};
use serde::{Deserialize, Serialize};

use crate::deleted::{AbandonedGroups, DeletedGroups};

/// An invitation that an earlier version was waiting on. The device keeps those itself now.
#[derive(Clone, PartialEq, Deserialize)]
struct Link {
    invitation: Vec<u8>,
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Notes {
    pub(crate) region: u32,
    /// Whether a relay has ever accepted the device, and holds its key packages.
    pub(crate) enrolled: bool,
    /// Whether the user has dismissed the news that this device's invitation was passed over.
    pub(crate) knows_passed_over: bool,
    /// Why a new display name was refused, until the user has dismissed that.
    pub(crate) name_refusal: Option<String>,
    #[serde(skip_serializing)]
    links: Vec<Link>,
    /// The one link that version 0.1.0 kept.
    #[serde(skip_serializing)]
    linking: Option<Link>,
    /// Whether the device is to be erased once the relays have revoked it.
    pub(crate) erasing: bool,
    /// What has failed since then. The user is shown it before it is erased.
    pub(crate) undone: Vec<String>,
    /// The failed messages whose files are kept to be sent again, each with its group.
    pub(crate) failed_files: BTreeMap<Position, String>,
    /// The failed messages that the user has yet to send again or discard, each with its group.
    pub(crate) failures: BTreeMap<Position, String>,
    /// The queued messages that wait because the user is correcting them, each after its group.
    pub(crate) correcting: BTreeSet<(String, MessageId)>,
    /// By group. Each unread mention up to this position has been on the screen.
    pub(crate) mentions_seen: BTreeMap<String, Position>,
    /// The queued files that were sent together: each one's group, its message, and a name that they share.
    pub(crate) albums: BTreeSet<(String, MessageId, String)>,
    pub(crate) deleted: DeletedGroups,
    pub(crate) abandoned: AbandonedGroups,
    /// Whether the last relay that served the device had no key for pushes.
    pub(crate) lacks_push_key: bool,
    /// And the hosts to which it limited them, if any.
    pub(crate) push_hosts: Vec<String>,
    /// Whether the relays last said that they may not contact the browser's push service.
    pub(crate) is_push_forbidden: bool,
    /// Whether the user wants notifications, once they have said.
    pub(crate) notifying: Option<bool>,
    /// How much the history and the copies of files may take.
    pub(crate) limit_bytes: Option<u64>,
    pub(crate) display_names: DisplayNames,
    /// What the user calls each of their devices.
    pub(crate) device_names: BTreeMap<String, String>,
    #[serde(rename = "errands")]
    pub(crate) operations: Operations,
    #[serde(flatten)]
    pub(crate) preferences: PreferenceTable,
}

impl Notes {
    pub(crate) fn new(region: u32) -> Self {
        Self { region, ..Self::default() }
    }

    pub(crate) fn parse(json: &str) -> serde_json::Result<Self> {
        serde_json::from_str(json)
    }

    /// The keys of the invitations that an earlier version was waiting on, the oldest first.
    pub(crate) fn take_links(&mut self) -> impl Iterator<Item = Vec<u8>> + use<> {
        let links = std::mem::take(&mut self.links).into_iter().rev();
        links.chain(self.linking.take()).map(|link| link.invitation)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_link_that_either_release_saved_is_still_awaited() {
        for json in [
            r#"{"linking":{"invitation":[7],"until_ms":9,"tries":0}}"#,
            r#"{"links":[{"invitation":[7],"tries":0}]}"#,
        ] {
            assert_eq!(Vec::from_iter(Notes::parse(json).unwrap().take_links()), [[7]]);
        }
    }
}
