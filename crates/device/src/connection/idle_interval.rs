//! Finding how long a link may stay silent before a NAT or a firewall forgets it.
//!
//! Each silence that the link survives makes the next half as long again. One that it does not survive
//! ends the search for an hour, at the interval before.

/// A relay is pinged this long before it would close the link.
const MARGIN_MS: u64 = 10_000;
/// Whatever the relay allows.
const LONGEST_MS: u64 = 28 * 60_000;
const HOLD_MS: u64 = 60 * 60_000;

#[derive(Debug, Default)]
pub(super) struct IdleInterval {
    /// The longest silence that the path is thought to survive.
    survived_ms: u64,
    limit_ms: u64,
    held_until_ms: u64,
}

impl IdleInterval {
    pub(super) fn set_relay_limit(&mut self, idle_s: u32) {
        self.limit_ms = (u64::from(idle_s) * 1000).saturating_sub(MARGIN_MS).min(LONGEST_MS);
    }

    /// How long a silence that began at this time may last.
    pub(super) fn next_ms(&self, since_ms: u64) -> u64 {
        let growth_ms = if since_ms < self.held_until_ms { 0 } else { self.survived_ms / 2 };
        (self.survived_ms + growth_ms).min(self.limit_ms)
    }

    /// The link has carried something after such a silence.
    pub(super) fn note_survived(&mut self, since_ms: u64, now_ms: u64, least_ms: u64) {
        // A late timer or a slow answer must not make the interval creep up.
        let tried_ms = self.next_ms(since_ms).max(least_ms);
        if now_ms.saturating_sub(since_ms) >= tried_ms {
            self.survived_ms = tried_ms;
        }
    }

    /// The link has failed during such a silence.
    pub(super) fn note_lost(&mut self, since_ms: u64, now_ms: u64) {
        if now_ms.saturating_sub(since_ms) >= self.survived_ms {
            self.survived_ms = self.next_ms(since_ms) * 2 / 3;
            self.held_until_ms = now_ms + HOLD_MS;
        }
    }
}
