//! How a leader finds the groups in which an account's new device is due a seat.
//!
//! Either the account's place there is vacant, or a device of an earlier invitation holds it. That
//! device's memberships are indexed anyway, so an account with one phone costs nothing here.

use hawser_protocol::{AccountId, DeviceId, GroupId};
use serde::{Deserialize, Serialize};

use super::directory::Appended;
use crate::paged_map::PagedMap;
use crate::places::PlaceUpdates;

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct RollIndex {
    /// The vacant places in this shard's groups.
    vacancies: PagedMap<(AccountId, GroupId), ()>,
    /// By partition, this shard's valid devices whose accounts have since used a later invitation.
    superseded: PagedMap<(u16, DeviceId), AccountId>,
}

impl RollIndex {
    /// The groups in which an account's place is vacant, from this one on.
    pub(crate) fn vacancies(&self, of: AccountId, from: GroupId) -> impl Iterator<Item = GroupId> {
        let keys = self.vacancies.iter_from(&(of, from)).map(|(key, ())| *key);
        keys.take_while(move |(account, _)| *account == of).map(|(_, group)| group)
    }

    pub(crate) fn superseded_devices(&self, of: AccountId) -> impl Iterator<Item = DeviceId> {
        let entries = self.superseded.iter_from(&(of.partition(), DeviceId::default()));
        let likely = entries.take_while(move |((partition, _), _)| *partition == of.partition());
        likely.filter(move |(_, account)| **account == of).map(|((_, device), _)| *device)
    }

    /// A device's account, if the device is superseded.
    pub(crate) fn superseded_owner(&self, device: DeviceId) -> Option<AccountId> {
        self.superseded.get(&(device.partition(), device)).copied()
    }

    pub(super) fn note_listed(&mut self, appended: &Appended) {
        for device in &appended.superseded {
            self.superseded.insert((device.partition(), *device), appended.news.account);
        }
        for device in &appended.ended {
            self.superseded.remove(&(device.partition(), *device));
        }
    }

    pub(super) fn note_commit(&mut self, group: GroupId, updates: &PlaceUpdates) {
        for (account, place) in updates {
            match place.as_ref().is_some_and(|place| place.devices.is_empty()) {
                true => _ = self.vacancies.insert((*account, group), ()),
                false => self.forget_vacancy(*account, group),
            }
        }
    }

    pub(super) fn forget_vacancy(&mut self, account: AccountId, group: GroupId) {
        self.vacancies.remove(&(account, group));
    }
}
