//! The devices that have left records of paused requests on the relays, and when each last said so.
//!
//! Such a device may leave a record until it is half a retention period old, and then stay away for a
//! whole one. History expires by shard, and the device may not know all its groups, so a hold covers
//! every shard. It keeps nothing extra until its device has been away for nearly half a period.
//!
//! Releases up to `414cbc76` logged no holds, so an upgrade from one counts as a hold. Their devices
//! left records of any age, so it covers all that was kept.

use hawser_protocol::DeviceId;
use serde::{Deserialize, Serialize};

use super::State;
use crate::format;
use crate::layout::ShardId;
use crate::paged_map::PagedMap;

/// Stands for every device that connected to an earlier release.
const BEFORE_UPGRADE: DeviceId = DeviceId { high: 0, low: 0 };
/// The time of its hold while the log's latest entry is an earlier release's.
const ONGOING: u64 = u64::MAX;

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct Holds {
    by_device: PagedMap<DeviceId, u64>,
    by_time: PagedMap<(u64, DeviceId), ()>,
}

impl Holds {
    /// Those of an earlier release's snapshot, whose latest entry has this time.
    pub(super) fn before_upgrade(time_ms: u64) -> Self {
        let mut holds = Self::default();
        holds.set(BEFORE_UPGRADE, (time_ms > 0).then_some(ONGOING));
        holds
    }

    /// A leader's first entry has this format, and follows an entry of this time.
    pub(super) fn note_leader(&mut self, version: u8, previous_ms: u64) {
        if version <= format::LAST_WITHOUT_HOLDS {
            self.set(BEFORE_UPGRADE, Some(ONGOING));
        } else if self.by_device.get(&BEFORE_UPGRADE) == Some(&ONGOING) {
            self.set(BEFORE_UPGRADE, Some(previous_ms));
        }
    }

    pub(super) fn set(&mut self, device: DeviceId, time_ms: Option<u64>) {
        if let Some(old_ms) = self.by_device.remove(&device) {
            self.by_time.remove(&(old_ms, device));
        }
        if let Some(time_ms) = time_ms {
            self.by_device.insert(device, time_ms);
            self.by_time.insert((time_ms, device), ());
        }
    }

    /// Forgets up to so many of those from before this time.
    pub(super) fn expire(&mut self, before_ms: u64, most: usize) {
        let lapsed = self.by_time.iter().map(|it| *it.0).take_while(|it| it.0 < before_ms);
        for (_, device) in Vec::from_iter(lapsed.take(most)) {
            self.set(device, None);
        }
    }

    fn first_from(&self, time_ms: u64) -> Option<u64> {
        self.by_time.iter_from(&(time_ms, DeviceId::default())).next().map(|(key, ())| key.0)
    }
}

impl State {
    /// When a device's hold was logged.
    pub(crate) fn held_ms(&self, device: DeviceId) -> Option<u64> {
        self.shard(self.layout.device_shard(device)).holds.by_device.get(&device).copied()
    }

    /// The time from which this shard's history is held, if it is.
    pub(crate) fn held_from_ms(&self, shard: ShardId, time_ms: u64) -> Option<u64> {
        let setting = &self.shard(shard).retention.setting;
        let cutoff_ms = setting.hold_cutoff_ms(time_ms);
        let oldest_ms = self.shards().filter_map(|it| it.holds.first_from(cutoff_ms)).min();
        let upgraded_ms = self
            .shards()
            .filter_map(|it| Some(it.time_ms.min(*it.holds.by_device.get(&BEFORE_UPGRADE)?)))
            .filter(|it| *it >= cutoff_ms)
            .min();
        let all_ms = upgraded_ms.map(|it| setting.cutoff_ms(it));
        oldest_ms.map(|it| setting.held_from_ms(it)).into_iter().chain(all_ms).min()
    }
}
