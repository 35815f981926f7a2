//! A push on its way to a push service, and when to try it again.

use std::sync::Arc;
use std::time::Duration;

use hawser_protocol::wire::PushSubscription;
use hawser_protocol::{AccountId, DeviceId, GroupId};

const FIRST_RETRY: Duration = Duration::from_secs(1);
const LONGEST_RETRY: Duration = Duration::from_mins(10);
const LONGEST_RETRY_AFTER: Duration = Duration::from_hours(6);
/// With those waits, this many tries take about a day. Later ones have the longest wait of all.
const FREQUENT_TRIES: u32 = 128;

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
    /// The service took it, but keeps it only so long for a device that it cannot reach.
    AcceptedFor(Duration),
    /// The service refused it, and is likely to do so again.
    Rejected,
    /// The service no longer knows the subscription.
    Gone,
    /// The subscription's key is not on the curve.
    Unusable,
    /// This node's settings forbid the endpoint, or every address that its resolver gave.
    Forbidden,
    /// It may succeed later, though no sooner than this.
    Failed(Duration),
}

impl PushOutcome {
    /// The least wait before the next try, if the push is still due.
    pub(super) fn retry_after(self) -> Option<Duration> {
        match self {
            Self::Failed(wait) => Some(wait),
            Self::Forbidden => Some(Duration::ZERO),
            Self::Rejected => Some(LONGEST_RETRY),
            Self::Accepted | Self::AcceptedFor(_) | Self::Gone | Self::Unusable => None,
        }
    }
}

impl Push {
    pub(super) fn check(
        device: DeviceId,
        account: AccountId,
        subscription: Arc<PushSubscription>,
    ) -> Self {
        let (group, record, is_mention, serial, alert_ms) = Default::default();
        Self { device, account, subscription, group, record, is_mention, serial, alert_ms }
    }

    /// Whether it is for no message, and only asks if its service is [forbidden](PushOutcome::Forbidden).
    /// Nothing is then to be sent.
    pub fn is_check(&self) -> bool {
        self.record == 0
    }

    /// Exponential backoff after so many failures. Each device has its own jitter.
    pub(super) fn backoff(&self, failures: u32, retry_after: Duration) -> Duration {
        let wait = match failures < FREQUENT_TRIES {
            true => FIRST_RETRY.saturating_mul(1 << (failures - 1).min(16)).min(LONGEST_RETRY),
            false => LONGEST_RETRY_AFTER,
        };
        let jitter = wait * (self.device.high % 128) as u32 / 256;
        wait.max(retry_after.min(LONGEST_RETRY_AFTER)) + jitter
    }
}
