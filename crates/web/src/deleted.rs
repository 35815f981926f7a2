//! Keeping no more of a group that has been left and deleted.
//!
//! A leaver stays in the tree until another member commits its removal, which may be days later. It
//! reads the log until then, and nothing that it reads may put a deleted group back on the list.

use std::collections::BTreeSet;

use hawser_client::history::History;
use hawser_client::timeline::{Cause, Entry, Kind};
use hawser_client::{Device, GroupView, Status};
use hawser_protocol::GroupId;
use serde::{Deserialize, Serialize};

/// Whether the relays have the device's leave or removal, so that the user may delete the group.
pub(crate) fn has_left(device: &Device, group: GroupView) -> bool {
    group.status() == Status::Removed
        || group.is_departing(device.id())
        || group.is_leave_confirmed()
}

fn awaits_removal(device: &Device, group: GroupId) -> bool {
    device.group(group).is_some_and(|it| it.status() != Status::Removed && has_left(device, it))
}

/// Whether a leave can no longer be refused. The end of the seat does not show that while the leave is
/// pending, as the user may have been added again.
fn is_leave_final(device: &Device, group: GroupId) -> bool {
    let is_done = |it: GroupView| it.status() == Status::Removed && !it.is_leaving(device.id());
    device.group(group).is_some_and(|it| it.is_leave_confirmed() || is_done(it))
}

fn is_leaving(device: &Device, group: GroupId) -> bool {
    device
        .group(group)
        .is_some_and(|it| it.status() != Status::Removed && it.is_leaving(device.id()))
}

/// The groups that the user has emptied and left while the app was offline to make room. A device reads
/// up to its leave, and the rest of a flood would fill it again.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct AbandonedGroups(BTreeSet<String>);

impl AbandonedGroups {
    /// Takes each group that is left, and each whose history is cleared.
    pub(crate) fn review(&mut self, device: &Device, history: &History, group: GroupId) {
        if !device.is_online() && history.is_empty(group) && is_leaving(device, group) {
            self.0.insert(group.to_string());
        }
    }

    /// Takes each new entry, and returns whether it belongs in the history. All do until the relays
    /// have confirmed the leave, as it may yet be refused.
    pub(crate) fn admits(&mut self, device: &Device, entry: &Entry) -> bool {
        if entry.kind.seat_end().is_some() {
            self.0.remove(&entry.group.to_string());
        }
        self.0.is_empty()
            || entry.incoming().is_none()
            || !self.0.contains(&entry.group.to_string())
            || !is_leave_final(device, entry.group)
    }

    /// Call this after each batch of entries, as a leave may have been refused.
    pub(crate) fn prune(&mut self, device: &Device) {
        self.0.retain(|id| id.parse().is_ok_and(|id| is_leaving(device, id)));
    }
}

/// The groups that the user has deleted, and from which the device has yet to be removed.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct DeletedGroups(BTreeSet<String>);

impl DeletedGroups {
    /// Takes each group whose history is cleared.
    pub(crate) fn handle_cleared(&mut self, device: &Device, group: GroupId) {
        if awaits_removal(device, group) {
            self.0.insert(group.to_string());
        }
    }

    pub(crate) fn contains(&self, group: GroupId) -> bool {
        self.0.contains(&group.to_string())
    }

    /// Takes each new entry, and returns whether it belongs in the history.
    pub(crate) fn admits(&mut self, entry: &Entry) -> bool {
        if self.0.is_empty() {
            return true;
        }
        let id = entry.group.to_string();
        match entry.kind {
            Kind::Removed { .. } | Kind::Forgotten { .. } => !self.0.remove(&id),
            Kind::Epoch { cause: Cause::Added { .. } | Cause::Rejoined { .. }, .. } => {
                self.0.remove(&id);
                true
            }
            _ => !self.0.contains(&id),
        }
    }

    /// Call this after each batch of entries.
    pub(crate) fn prune(&mut self, device: &Device) {
        // The relay's word for a leave is not saved, so after a start the device is only leaving.
        self.0.retain(|id| id.parse().is_ok_and(|id| is_leaving(device, id)));
    }
}
