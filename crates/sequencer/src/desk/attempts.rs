//! The turns of one epoch that carried removals. While the epoch lasts, none of them has succeeded.

use std::collections::BTreeMap;

use foldhash::HashSet;
use hawser_protocol::DeviceId;

use crate::owner::{Candidate, Owner};

#[derive(Default)]
pub(super) struct Attempts {
    count: u32,
    /// Those who have had a turn, and go behind everybody who has not.
    owners: HashSet<Owner>,
    devices: BTreeMap<DeviceId, Tried>,
}

/// One device's part in them.
#[derive(Default)]
pub(crate) struct Tried {
    pub(crate) turns: u32,
    /// Why its latest commit was refused, if it has sent one.
    pub(crate) refusal: Option<String>,
}

impl Attempts {
    pub(super) fn note(&mut self, holder: Candidate) {
        self.count = self.count.saturating_add(1);
        self.owners.insert(holder.owner);
        let tried = self.devices.entry(holder.device()).or_default();
        tried.turns = tried.turns.saturating_add(1);
    }

    pub(super) fn note_refusal(&mut self, device: DeviceId, detail: &str) {
        if let Some(tried) = self.devices.get_mut(&device) {
            tried.refusal = Some(detail.into());
        }
    }

    /// This person's turn failed through somebody else's fault.
    pub(super) fn excuse(&mut self, owner: Owner) {
        self.owners.remove(&owner);
    }

    pub(super) fn count(&self) -> u32 {
        self.count
    }

    pub(super) fn includes(&self, owner: Owner) -> bool {
        self.owners.contains(&owner)
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = (DeviceId, &Tried)> {
        self.devices.iter().map(|(device, tried)| (*device, tried))
    }

    pub(super) fn turns_of(&self, device: DeviceId) -> u32 {
        self.devices.get(&device).map_or(0, |tried| tried.turns)
    }
}
