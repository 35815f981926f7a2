//! What a group remembers of its reseats, so that a change of leader renews nobody's quota.

use std::collections::BTreeMap;

use hawser_protocol::{AccountId, DeviceId};
use serde::{Deserialize, Serialize};

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Reseats {
    /// The epoch that the last one began, and when one was last invited.
    pub(crate) epoch: u64,
    pub(crate) invited_ms: Option<u64>,
    /// People who have led one, and devices that are suspended, each until when.
    pub(crate) led: BTreeMap<AccountId, u64>,
    pub(crate) suspended: BTreeMap<DeviceId, u64>,
    /// The suspensions that an operator has ordered, which rule out proposals too.
    pub(crate) barred: BTreeMap<DeviceId, u64>,
}

impl Reseats {
    /// Suspends a device, without cutting short a suspension that it already has.
    pub(crate) fn suspend_at_least(&mut self, device: DeviceId, until_ms: u64) {
        let end_ms = self.suspended.entry(device).or_default();
        *end_ms = until_ms.max(*end_ms);
    }

    /// An operator sets when each of these devices' suspensions ends. Those that have ended are forgotten.
    pub(crate) fn suspend(&mut self, until: &[(DeviceId, u64)], time_ms: u64) {
        for ends in [&mut self.suspended, &mut self.barred] {
            ends.extend(until.iter().copied());
            ends.retain(|_, until_ms| time_ms < *until_ms);
        }
    }
}
