//! When a disappearing message goes.
//!
//! Its lifetime runs by the device's own clock, from when it is first shown, so its date in the log
//! has no part. One that is never shown goes 30 days later than if it had been shown on arrival.

use hawser_protocol::wire::Payload;
use serde::{Deserialize, Serialize};

use crate::timeline::{Entry, Kind};

const UNSHOWN_MS: u64 = 30 * 24 * 60 * 60 * 1000;

/// The device's wall clock, and what is known of its error. A bare time is taken to be right.
#[derive(Debug, Clone, Copy, Default)]
pub struct Clock {
    /// What it shows.
    pub now_ms: u64,
    /// See [`Device::clock_skew_ms`](hawser_device::Device::clock_skew_ms).
    pub skew_ms: Option<i64>,
}

/// One disappearing message's timer. A driver that stores entries stores this beside each.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Timer {
    pub(super) expires_ms: u64,
    /// The message's lifetime, until it has been shown. It is 0 once it has been [passed on](Self::passed_on).
    pub(super) unshown_s: Option<u32>,
}

impl From<u64> for Clock {
    fn from(now_ms: u64) -> Self {
        Self { now_ms, skew_ms: Some(0) }
    }
}

impl Clock {
    /// How much the clock may be fast. An unshown message goes only once the relays' clock agrees.
    pub(crate) fn lead_ms(self) -> u64 {
        self.skew_ms.map_or(u64::MAX, |skew_ms| skew_ms.min(0).unsigned_abs())
    }

    /// The earlier of the device's time and the relays'.
    pub(crate) fn earliest_ms(self) -> u64 {
        self.now_ms.saturating_sub(self.lead_ms())
    }

    fn latest_ms(self) -> u64 {
        self.now_ms.saturating_add_signed(self.skew_ms.unwrap_or(0).max(0))
    }
}

impl Timer {
    /// The timer of an entry that has just been written, if it is a disappearing message. The
    /// device's own counts as shown.
    pub fn on_arrival(entry: &Entry, clock: Clock) -> Option<Self> {
        let Kind::Message(message) = &entry.kind else { return None };
        let lifetime_s = Payload::parse(&message.payload)?.traits().lifetime_s;
        let timer = Self::unshown(lifetime_s, clock.latest_ms())?;
        Some(if entry.ends.is_some() { timer.shown(clock.now_ms) } else { timer })
    }

    /// The timer once its message has been shown at this time. Only the first showing counts.
    pub fn shown(self, now_ms: u64) -> Self {
        let Some(lifetime_s @ 1..) = self.unshown_s else { return self };
        Self { expires_ms: after(now_ms, lifetime_s), unshown_s: None }
    }

    /// The same, if its words went to something that may never have shown them. It will leave a gap.
    pub fn passed_on(self, now_ms: u64) -> Self {
        if self.is_unshown() { Self { unshown_s: Some(0), ..self.shown(now_ms) } } else { self }
    }

    /// What the gap that its message leaves is to say, unless that was shown.
    pub(super) fn loss(self) -> Option<&'static str> {
        self.unshown_s.map(|lifetime_s| match lifetime_s {
            0 => "disappeared after it was printed to a pipe or a file, and may not have been read",
            _ => "disappeared before it was read",
        })
    }

    /// Whether its message is to be erased.
    pub fn is_due(self, clock: Clock) -> bool {
        self.expires_ms <= if self.is_unshown() { clock.earliest_ms() } else { clock.now_ms }
    }

    /// Whether its message has yet to be shown.
    pub fn is_unshown(self) -> bool {
        matches!(self.unshown_s, Some(1..))
    }

    /// One that has started, and runs out at this time.
    #[doc(hidden)]
    pub fn until(expires_ms: u64) -> Self {
        Self { expires_ms, unshown_s: None }
    }

    /// When it runs out. Showing its message for the first time brings that forward.
    pub fn expires_ms(self) -> u64 {
        self.expires_ms
    }

    /// `None` for a lifetime of 0, which means for good.
    pub(crate) fn unshown(lifetime_s: u32, arrived_ms: u64) -> Option<Self> {
        let expires_ms = after(arrived_ms, lifetime_s).saturating_add(UNSHOWN_MS);
        (lifetime_s != 0).then_some(Self { expires_ms, unshown_s: Some(lifetime_s) })
    }
}

fn after(time_ms: u64, lifetime_s: u32) -> u64 {
    time_ms.saturating_add(u64::from(lifetime_s) * 1000)
}
