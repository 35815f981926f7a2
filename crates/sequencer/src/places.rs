//! What every node knows of a group's roll, without its tree.
//!
//! Only the places that were reserved, or whose devices have changed, are here. Any other account on
//! the roll has just the members that it was added with, so whoever knows it knows them.

use std::collections::BTreeMap;

use hawser_protocol::rules::RollChange;
use hawser_protocol::{AccountId, DeviceId, roll};
use serde::{Deserialize, Serialize};

/// A [`roll::Place`] without its names.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Place {
    pub(crate) since: u64,
    pub(crate) next_serial: u64,
    pub(crate) devices: Box<[DeviceId]>,
    pub(crate) adder: Adder,
}

/// Who began a place.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) enum Adder {
    Unknown,
    /// The roll still names the device that reserved it.
    Reserver(DeviceId),
    /// Only the relays remember this one.
    Earlier(DeviceId),
}

impl Adder {
    pub(crate) fn device(self) -> Option<DeviceId> {
        match self {
            Self::Unknown => None,
            Self::Reserver(device) | Self::Earlier(device) => Some(device),
        }
    }

    pub(crate) fn is_reserver(self) -> bool {
        matches!(self, Self::Reserver(_))
    }
}

impl Place {
    /// Has no invitation's device seated here, until somebody who may add people has added its owner.
    pub(crate) fn bar(&mut self) {
        self.next_serial = u64::MAX;
    }

    pub(crate) fn is_barred(&self) -> bool {
        self.next_serial == u64::MAX
    }
}

/// The places that a commit changes, with `None` for those that it ends.
pub(crate) type PlaceUpdates = Vec<(AccountId, Option<Place>)>;

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Places(BTreeMap<AccountId, Place>);

impl Places {
    pub(crate) fn get(&self, account: AccountId) -> Option<&Place> {
        self.0.get(&account)
    }

    /// An account's place, unless that began after this epoch.
    pub(crate) fn as_of(&self, account: AccountId, epoch: u64) -> Option<&Place> {
        self.get(account).filter(|place| place.since <= epoch)
    }

    pub(crate) fn iter(&self) -> impl Iterator<Item = &Place> {
        self.0.values()
    }

    pub(crate) fn len(&self) -> usize {
        self.0.len()
    }

    pub(crate) fn is_vacant(&self, account: AccountId) -> bool {
        self.get(account).is_some_and(|place| place.devices.is_empty())
    }

    /// The accounts that are on the roll with no device.
    pub(crate) fn vacancies(&self) -> impl Iterator<Item = AccountId> {
        self.0.iter().filter(|(_, place)| place.devices.is_empty()).map(|(account, _)| *account)
    }

    /// Those, and the accounts whose places may have been reserved for more devices than have come.
    pub(crate) fn may_await_devices(&self) -> impl Iterator<Item = AccountId> {
        let may_await = |it: &Place| it.devices.is_empty() || it.adder.device().is_some();
        self.0.iter().filter(move |(_, place)| may_await(place)).map(|(account, _)| *account)
    }

    /// What to log with a commit. `adders` has who began those that are known, by their owners'
    /// partitions and their first epochs.
    pub(crate) fn updates(
        &self,
        change: &RollChange,
        adders: &BTreeMap<(u16, u64), DeviceId>,
    ) -> PlaceUpdates {
        let ended = change.struck.iter().filter(|it| self.0.contains_key(it)).map(|it| (*it, None));
        let changed = |&roll::Place { account, since, next_serial, ref devices, adder, .. }| {
            let earlier = self.as_of(account, since).and_then(|it| it.adder.device());
            let first = || adders.get(&(account.partition(), since)).copied();
            let earlier = earlier.or_else(first).map(Adder::Earlier);
            let adder = adder.map(Adder::Reserver).or(earlier).unwrap_or(Adder::Unknown);
            (account, Some(Place { since, next_serial, devices: devices[..].into(), adder }))
        };
        ended.chain(change.places.iter().map(changed)).collect()
    }

    pub(crate) fn apply(&mut self, updates: &PlaceUpdates) {
        for (account, place) in updates {
            match place {
                Some(place) => self.0.insert(*account, place.clone()),
                None => self.0.remove(account),
            };
        }
    }
}
