//! What real devices do besides sending and reading, in the steady state.
//!
//! A run is far shorter than a day, so these are drawn for each message. If a seat sends λ messages a
//! day, and something happens to its device μ times a day, then μ / (μ + λ) of its messages are the
//! first after that. Every seat of a group is taken to send as much as any other.

use crate::ids::{DeviceId, GroupId};
use crate::random::mix;
use crate::workload::Workload;

const DAY_S: f64 = 86_400.0;

/// What a device must do before a message.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Preparation {
    /// Change its key, as the page has been loaded since it last wrote in the group.
    pub is_new_page: bool,
    /// Check the members, as a day has passed since it last did.
    pub is_new_day: bool,
}

/// The draws for one message on one device. No other draw depends on them.
pub(crate) struct Habits(u64);

impl Habits {
    pub(crate) fn new(seed: u64, device: DeviceId, group: GroupId, message: u64) -> Self {
        Self(mix(mix(mix(seed) ^ (u64::from(device.0) << 32 | u64::from(group.0))) ^ message))
    }

    /// For a seat that sends so many messages a second.
    pub(crate) fn preparation(&self, workload: &Workload, rate: f64) -> Preparation {
        let is_first = |draw, daily: f64| self.unit(draw) * (daily + rate * DAY_S) < daily;
        Preparation {
            is_new_page: is_first(1, workload.churn.page_loads),
            is_new_day: is_first(2, workload.churn.new_days),
        }
    }

    pub(crate) fn looks_up_name(&self, workload: &Workload) -> bool {
        self.unit(3) < workload.churn.names
    }

    fn unit(&self, draw: u64) -> f64 {
        (mix(self.0 ^ draw) >> 11) as f64 / (1u64 << 53) as f64
    }
}
