//! Renewals that were made while the log's time lagged.
//!
//! A list takes a renewal only once that gains enough by its own time, so it would refuse these, and their
//! devices would expire when the time caught up. Each is kept, and appended in the place of that expiry.

use bytes::Bytes;
use hawser_protocol::wire::{ListEntry, Message};
use hawser_protocol::{AccountId, DeviceId};

use super::{Appended, Directory};
use crate::paged_map::PagedMap;

/// Each is the time that the clocks showed, and an encoded [`ListEntry`].
pub(crate) type KeptRenewals = PagedMap<DeviceId, (u64, Bytes)>;

impl Directory {
    pub(in crate::state) fn keep_renewal(&mut self, id: DeviceId, made_ms: u64, entry: &[u8]) {
        if self.device(id).is_some_and(|it| it.ended.is_none()) {
            self.renewals.insert(id, (made_ms, Bytes::copy_from_slice(entry)));
        }
    }

    /// Appends those of an account's overdue devices, each dated within its term. A list's dates never go
    /// back, so they come in the order of the terms, and before any expiry.
    pub(super) fn renew_overdue(&mut self, id: AccountId, time_ms: u64) -> Option<Appended> {
        if self.renewals.is_empty() {
            return None;
        }
        let mut account = self.account(id);
        let length = account.head().length;
        let overdue = account.valid_devices().filter(|it| it.valid_until_ms < time_ms);
        let mut terms = Vec::from_iter(overdue.map(|it| (it.valid_until_ms, it.id)));
        terms.sort_unstable();
        for (until_ms, device) in terms {
            if let Some((made_ms, entry)) = self.renewals.get(&device).cloned()
                && let Ok(entry) = ListEntry::decode(entry)
            {
                self.renewals.remove(&device);
                // One that the list refuses leaves its device to expire.
                _ = account.append(entry, made_ms.min(until_ms));
            }
        }
        let has_grown = account.head().length > length;
        has_grown.then(|| self.store(&account, length, account.display_name(), "", time_ms))
    }
}
