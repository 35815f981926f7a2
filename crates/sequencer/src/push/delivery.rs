//! A push on its way to a push service, and when to try it again.

use std::sync::Arc;
use std::time::Duration;

use hawser_protocol::wire::PushSubscription;
use hawser_protocol::{AccountId, DeviceId, GroupId};

const FIRST_RETRY: Duration = Duration::from_secs(1);
const LONGEST_RETRY: Duration = Duration::from_mins(10);
const LONGEST_RETRY_AFTER: Duration = Duration::from_hours(6);
/// With those waits, this many tries take about a day.
const TRIES: u32 = 128;

/// A push to send.
#[derive(Debug, Clone)]
pub struct Push {
    /// The device to wake.
    pub device: DeviceId,
    /// Whose it is.
    pub account: AccountId,
    /// How to reach it.
    pub subscription: Arc<PushSubscription>,
    /// The message's group.
    pub group: GroupId,
    /// The message's number in that group's log.
    pub record: u64,
    /// Whether it mentions the device.
    pub is_mention: bool,
    pub(super) serial: u64,
    pub(super) alert_ms: u64,
}

/// How a try at a [`Push`] ended.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum PushOutcome {
    /// The service took it.
    Accepted,
    /// The service refused it, and would do so again.
    Rejected,
    /// The service no longer knows the subscription.
    Gone,
    /// The subscription cannot be used: its endpoint is forbidden, or its key is not on the curve.
    Unusable,
    /// It may succeed later, though no sooner than this.
    Failed(Duration),
}

impl Push {
    /// Exponential backoff after so many failures, or `None` to give up. Each device has its own jitter.
    pub(super) fn backoff(&self, failures: u32, retry_after: Duration) -> Option<Duration> {
        let wait = FIRST_RETRY.saturating_mul(1 << (failures - 1).min(16)).min(LONGEST_RETRY);
        let jitter = wait * (self.device.high % 128) as u32 / 256;
        (failures < TRIES).then(|| wait.max(retry_after.min(LONGEST_RETRY_AFTER)) + jitter)
    }
}
