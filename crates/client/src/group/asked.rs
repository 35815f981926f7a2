//! When a wish was made, as far as that can be told in the log's time.
//!
//! A wish that is made offline has only the device's clock to go by, and that clock may be off, or
//! may stand still while the device sleeps. So the time is an interval: from the earlier to the later
//! of what the relays' clock was thought to be then, and what it is now thought to have been.
//!
//! That misses a clock that was wrong and has been put right. So a wish that could give access goes
//! by the clock only if it comes before a relay promptly, and without a restart.

use serde::{Deserialize, Serialize};

use crate::context::{Context, Scope};

/// Allows for the time that the relays' clock takes to reach the device.
const MARGIN_MS: u64 = 2000;
/// Long enough to find a relay when several are down.
const PROMPT_MS: u64 = 60_000;

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Asked {
    device_ms: u64,
    log_ms: u64,
    /// Within one run the device's clock never goes back.
    #[serde(skip)]
    is_of_this_run: bool,
}

impl Asked {
    pub(crate) fn now(cx: &Context) -> Self {
        Self { device_ms: cx.now_ms, log_ms: cx.log_ms(), is_of_this_run: true }
    }

    /// Whether the present connection was made before the wish, or soon after it.
    pub(super) fn is_prompt(self, cx: &Context) -> bool {
        self.is_of_this_run && cx.hello_ms <= self.device_ms.saturating_add(PROMPT_MS)
    }

    /// No record will count as surely later, whatever the clocks say.
    pub(super) fn precede_nothing(&mut self) {
        self.log_ms = u64::MAX;
    }

    /// Whether a record of this time may be later than the wish.
    pub(super) fn may_precede(self, time_ms: u64, cx: &Context) -> bool {
        let revised_ms = self.revised_ms(cx).map(|ms| ms.saturating_add(cx.greeting_ms));
        revised_ms.is_none_or(|ms| ms.min(self.log_ms) <= time_ms)
    }

    /// Whether it is surely later than a change of this time, which has just been read.
    pub(crate) fn follows(self, time_ms: u64, cx: &Context) -> bool {
        self.is_prompt(cx) && !self.may_precede(time_ms, cx)
    }

    /// Whether a record of this time is surely later than the wish.
    pub(super) fn precedes(self, time_ms: u64, cx: &Scope) -> bool {
        let latest_ms = self.revised_ms(cx.device).map(|ms| ms.max(self.log_ms));
        latest_ms.is_some_and(|ms| ms.saturating_add(MARGIN_MS) < time_ms)
    }

    /// `None` if the device's clock has been set back past the wish.
    fn revised_ms(self, cx: &Context) -> Option<u64> {
        let age_ms = cx.now_ms.checked_sub(self.device_ms)?;
        Some(cx.log_ms().saturating_sub(age_ms))
    }
}
