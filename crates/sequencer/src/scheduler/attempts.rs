//! The turns of one epoch that carried removals. While the epoch lasts, none of them has succeeded.

use std::collections::BTreeMap;

use foldhash::{HashMap, HashSet};
use hawser_protocol::DeviceId;

use crate::owner::{Candidate, Owner};

#[derive(Default)]
pub(super) struct Attempts {
    count: u32,
    /// Whether one of them could carry more than removals.
    had_full_turn: bool,
    /// Those who have had a turn, and go behind everybody who has not.
    owners: HashSet<Owner>,
    turns_by_owner: HashMap<Owner, u32>,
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
    pub(super) fn note(&mut self, holder: Candidate, removals_only: bool) {
        self.had_full_turn |= !removals_only;
        self.count = self.count.saturating_add(1);
        self.owners.insert(holder.owner);
        let turns = self.turns_by_owner.entry(holder.owner).or_default();
        *turns = turns.saturating_add(1);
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

    pub(super) fn had_full_turn(&self) -> bool {
        self.had_full_turn
    }

    pub(super) fn includes(&self, owner: Owner) -> bool {
        self.owners.contains(&owner)
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = (DeviceId, &Tried)> {
        self.devices.iter().map(|(device, tried)| (*device, tried))
    }

    /// How many turns a member's owner has had, and how many of them went to this device.
    pub(super) fn turns_of(&self, member: Candidate) -> (u32, u32) {
        let by_owner = self.turns_by_owner.get(&member.owner).copied().unwrap_or(0);
        (by_owner, self.devices.get(&member.device()).map_or(0, |tried| tried.turns))
    }
}
