//! The valid devices that have been removed while their owners stayed.
//!
//! The roll keeps such a device out by calling its invitation spent. It says the same of one that was
//! only [passed over](hawser_protocol::Account::is_passed_over), or was linked and never added, so a
//! member that seats one of those must know the difference by itself.

use std::collections::BTreeSet;

use hawser_protocol::DeviceId;
use serde::{Deserialize, Serialize};

use crate::context::Scope;
use crate::store::Part;
use crate::trust::roster::{Roster, Verdict};

/// With more than this, it starts afresh.
const REMEMBERED: usize = 256;

#[derive(Serialize, Deserialize)]
pub(in crate::group) struct Ousted {
    /// It has every such removal from this time on. The device's own clock keeps a relay from setting that back.
    since_ms: u64,
    devices: BTreeSet<DeviceId>,
}

impl Ousted {
    pub(in crate::group) fn begin(cx: &mut Scope) -> Self {
        cx.touch(Part::Ousted);
        Self { since_ms: cx.device.now_ms.max(cx.device.log_ms()), devices: BTreeSet::new() }
    }

    /// Must see every commit, with the roster of the epoch that it ends.
    pub(in crate::group) fn note(&mut self, verdict: &Verdict, before: &Roster, cx: &mut Scope) {
        for peer in verdict.change.removed.iter().filter_map(|device| before.peer(*device)) {
            if verdict.next.roll().contains(peer.account)
                && !cx.device.revoked.contains(&peer.device)
            {
                self.devices.insert(peer.device);
                cx.touch(Part::Ousted);
            }
        }
        if self.devices.len() > REMEMBERED {
            *self = Self::begin(cx);
        }
    }

    pub(in crate::group) fn contains(&self, device: DeviceId) -> bool {
        self.devices.contains(&device)
    }

    /// Whether a device that enrolled at this time is surely none of them.
    pub(in crate::group) fn rules_out(&self, device: DeviceId, enrolled_ms: u64) -> bool {
        self.since_ms <= enrolled_ms && !self.devices.contains(&device)
    }
}
