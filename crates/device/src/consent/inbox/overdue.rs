//! When a paused request must be fetched all the same, lest the relays expire its records.
//!
//! The device is a member, so every message there is owed to it, and the quota may only delay one.
//! A record is *overdue* at half the retention period. The user has that long to decline a flood
//! before it costs anything, and a [hold](super::retention_lease) keeps the younger ones if she then stays away.

use crate::context::Context;
use crate::group::Group;

/// Fetching goes on for this fraction of the retention period more than it must, so that a busy
/// request is followed once a day, and not once for each record.
const STEP_DIVISOR: u64 = 30;

/// How long a paused request may still wait. `None` if it has nothing more to fetch.
pub(super) fn left_ms(group: &Group, cx: &Context) -> Option<u64> {
    let step_ms = if group.consent.is_overdue() { kept_ms(cx) / STEP_DIVISOR } else { 0 };
    Some((kept_ms(cx) / 2 - step_ms).saturating_sub(group.request_age_ms(cx)?))
}

/// The retention period, or the one that it is changing to if that is shorter.
fn kept_ms(cx: &Context) -> u64 {
    const DAY_MS: u64 = 24 * 60 * 60 * 1000;
    let retention = &cx.retention.presented;
    retention.kept_ms(cx.log_ms()).min(u64::from(retention.target_days()) * DAY_MS)
}
