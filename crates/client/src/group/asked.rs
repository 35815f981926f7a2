//! When a wish was made, as far as that can be told in the log's time.
//!
//! A wish that is made offline has only the device's clock to go by, and that clock may be off, or
//! may stand still while the device sleeps. So the time is an interval: from the earlier to the later
//! of what the relays' clock was thought to be then, and what it is now thought to have been.

use serde::{Deserialize, Serialize};

use crate::context::Scope;

/// Allows for the time that the relays' clock takes to reach the device.
const MARGIN_MS: u64 = 2000;

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(super) struct Asked {
    device_ms: u64,
    log_ms: u64,
}

impl Asked {
    pub(super) fn now(cx: &Scope) -> Self {
        Self { device_ms: cx.device.now_ms, log_ms: cx.device.log_ms() }
    }

    /// No record will count as surely later, whatever the clocks say.
    pub(super) fn precede_nothing(&mut self) {
        self.log_ms = u64::MAX;
    }

    /// Whether a record of this time may be later than the wish.
    pub(super) fn may_precede(self, time_ms: u64, cx: &Scope) -> bool {
        let revised_ms = self.revised_ms(cx).map(|ms| ms.saturating_add(cx.device.greeting_ms));
        revised_ms.is_none_or(|ms| ms.min(self.log_ms) <= time_ms)
    }

    /// Whether a record of this time is surely later than the wish.
    pub(super) fn precedes(self, time_ms: u64, cx: &Scope) -> bool {
        let latest_ms = self.revised_ms(cx).map(|ms| ms.max(self.log_ms));
        latest_ms.is_some_and(|ms| ms.saturating_add(MARGIN_MS) < time_ms)
    }

    /// `None` if the device's clock has been set back past the wish.
    fn revised_ms(self, cx: &Scope) -> Option<u64> {
        let age_ms = cx.device.now_ms.checked_sub(self.device_ms)?;
        Some(cx.device.log_ms().saturating_sub(age_ms))
    }
}
