//! Classes of poor connection, and which devices are on them.

use crate::ids::DeviceId;
use crate::random::{Random, Stream, mix};
use crate::workload::Workload;

impl Workload {
    /// The index in [`Workload::links`] of the one that `device` is on. No other draw depends on it.
    pub fn link_of(&self, device: DeviceId) -> Option<usize> {
        self.links.first()?;
        let mut left = Random::new(mix(self.seed) ^ u64::from(device.0), Stream::Links).unit();
        self.links.iter().position(|link| {
            left -= link.share;
            left < 0.0
        })
    }
}
