//! Reports of a frozen group from devices that no roll shows yet.
//!
//! A member who was added after the backup may report before the admin who added her. Her roll counts
//! as soon as another shows her device, so that the order in which devices connect decides nothing.

use bytes::Bytes;
use hawser_protocol::DeviceId;
use hawser_protocol::wire::{LastKnown, Message};
use serde::{Deserialize, Serialize};

use super::frozen::{self, FACTS, FrozenGroup};

/// How many are held for one group. Together they are no larger than one report may be.
const REPORTS: usize = 16;

/// The latest epoch first.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct HeldReports(Vec<Held>);

#[derive(Debug, Clone, Serialize, Deserialize)]
struct Held {
    device: DeviceId,
    epoch: u64,
    items: usize,
    /// An encoded `LastKnown`.
    report: Bytes,
}

impl HeldReports {
    pub(super) fn has(&self, device: DeviceId) -> bool {
        self.0.iter().any(|it| it.device == device)
    }

    pub(super) fn items(&self) -> usize {
        self.0.iter().map(|it| it.items).sum()
    }

    pub(super) fn hold(&mut self, device: DeviceId, known: &LastKnown) {
        let (epoch, items) = (known.epoch, frozen::items(known));
        self.0.retain(|it| it.device != device);
        let at = self.0.partition_point(|it| it.epoch >= epoch);
        self.0.insert(at, Held { device, epoch, items, report: known.encode_to_vec().into() });
        while self.0.len() > REPORTS || self.items() > FACTS {
            self.0.pop();
        }
    }

    /// Gives the group those that it now hears. Says whether a restart may have been waiting for any.
    pub(super) fn release(&mut self, group: &mut FrozenGroup) -> bool {
        let mut ends_wait = false;
        while let Some(at) = self.0.iter().position(|it| group.hears(it.device)) {
            let Held { device, report, .. } = self.0.remove(at);
            ends_wait |= group.take(device, &LastKnown::decode(report).unwrap_or_default());
        }
        ends_wait
    }
}
