//! Who has a seat in a group, and who is departing, by its log alone.

use std::collections::{BTreeMap, BTreeSet};

use hawser_protocol::DeviceId;
use hawser_protocol::wire::{Record, record::Body};

#[derive(Clone, Default)]
pub(super) struct Roll {
    /// Each seat's first record and first epoch.
    pub(super) seats: BTreeMap<DeviceId, (u64, u64)>,
    departing: BTreeSet<DeviceId>,
}

impl Roll {
    pub(super) fn take(&mut self, record: &Record, founders: &[DeviceId]) {
        match &record.body {
            Some(Body::Creation(creation)) => {
                let founders = founders.iter().chain([&creation.creator]);
                self.seats.extend(founders.map(|it| (*it, (0, 0))));
            }
            Some(Body::Commit(commit)) => {
                self.seats.retain(|it, _| !commit.removed.contains(it));
                self.departing.retain(|it| !commit.removed.contains(it));
                let seat = (record.number, commit.epoch);
                self.seats.extend(commit.added.iter().map(|it| (*it, seat)));
            }
            Some(Body::Departure(warrants)) => {
                let seats = &self.seats;
                let asked = warrants.removals.iter().flat_map(|removal| {
                    // A Removal does not touch a seat that was taken after it was signed.
                    let is_meant =
                        |it: &&DeviceId| seats.get(*it).is_some_and(|it| it.1 <= removal.epoch);
                    let siblings = removal.siblings.iter().map(|it| &it.device);
                    removal.targets.iter().filter(is_meant).chain(siblings)
                });
                let revoked = warrants.revocations.iter().map(|it| &it.device);
                self.departing.extend(asked.chain(revoked).filter(|it| seats.contains_key(*it)));
            }
            Some(Body::Message(_) | Body::GapNote(_)) | None => {}
        }
    }

    /// When every member is departing, all seats end with no commit.
    pub(super) fn has(&self, device: DeviceId) -> bool {
        self.seats.contains_key(&device) && self.departing.len() < self.seats.len()
    }

    pub(super) fn stays(&self, device: DeviceId) -> bool {
        self.seats.contains_key(&device) && !self.departing.contains(&device)
    }
}
