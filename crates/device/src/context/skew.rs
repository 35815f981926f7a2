//! How the device's clock stands to the relays'.

/// A device that is running is given the time far more often than this.
pub(crate) const LEAP_MS: u64 = 60 * 60 * 1000;
/// How long a relay has to correct the clock of a device that has just been loaded.
const GREETING_MS: u64 = 4000;

pub(crate) struct Skew {
    ms: i64,
    is_known: bool,
    trusted_ms: u64,
}

impl Default for Skew {
    fn default() -> Self {
        Self { ms: 0, is_known: false, trusted_ms: u64::MAX }
    }
}

impl Skew {
    /// How far the relays' clock is ahead of the device's.
    pub(crate) fn ms(&self) -> i64 {
        self.ms
    }

    /// Whether a relay has given its time since the device's last leapt.
    pub(crate) fn is_known(&self) -> bool {
        self.is_known
    }

    /// From when the clock is trusted to erase things: at a greeting, or once none has come in time.
    pub(crate) fn trusted_ms(&self) -> u64 {
        self.trusted_ms
    }

    /// The driver has given the time. Returns whether it has leapt, which may be a suspension or a
    /// clock that was set. The clock is then trusted no more than that of a device that has just been loaded.
    pub(crate) fn note_time(&mut self, previous_ms: u64, now_ms: u64) -> bool {
        let has_leapt = now_ms > previous_ms.saturating_add(LEAP_MS);
        if has_leapt {
            *self = Self { ms: self.ms, ..Self::default() };
        }
        self.trusted_ms = self.trusted_ms.min(now_ms.saturating_add(GREETING_MS));
        has_leapt
    }

    /// A relay has.
    pub(crate) fn note_greeting(&mut self, relay_ms: u64, now_ms: u64) {
        let ms = relay_ms.checked_signed_diff(now_ms).unwrap_or_default();
        *self = Self { ms, is_known: true, trusted_ms: 0 };
    }

    pub(crate) fn raise(&mut self, by_ms: u64) {
        self.ms = self.ms.saturating_add_unsigned(by_ms);
    }
}
