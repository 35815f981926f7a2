//! Looking for another relay at the pace that a stalled one suggests.
//!
//! The link still works, and the relay may recover at any moment. When every relay is stalled, all
//! devices are looking at once, so each must look rarely and at a time of its own.

use crate::base::rng::DeviceRng;

/// How many times faster a device looks while its user waits.
const URGENT_SPEEDUP: u64 = 8;
/// A pace this slow means that the others are short of room, and soon every user is waiting. So after
/// the first few dials, that speedup halves with each. Otherwise the dials alone could keep the relays stalled.
const SPARING_MS: u64 = 8000;
const BRISK_DIALS: u32 = 3;
/// The slowest pace that a relay can ask for.
const LONGEST_MS: u64 = 60_000;

#[derive(Debug)]
pub(super) struct Stall {
    dial_every_ms: u64,
    /// How many there have been at such a pace.
    sparing_dials: u32,
    /// When the wait for the next dial began, and its length in thousandths of the pace.
    since_ms: u64,
    share: u64,
}

impl Stall {
    pub(super) fn new(dial_every_ms: u32, rng: &mut DeviceRng, now_ms: u64) -> Self {
        let dial_every_ms = LONGEST_MS.min(dial_every_ms.into());
        Self { dial_every_ms, sparing_dials: 0, since_ms: now_ms, share: rng.below(1000) }
    }

    /// No dial should begin before this.
    pub(super) fn next_dial_ms(&self, urgent: bool) -> u64 {
        let halvings = self.sparing_dials.saturating_sub(BRISK_DIALS).min(URGENT_SPEEDUP.ilog2());
        let pace_ms = self.dial_every_ms / if urgent { URGENT_SPEEDUP >> halvings } else { 1 };
        self.since_ms + pace_ms * self.share / 1000
    }

    pub(super) fn dialled(&mut self, rng: &mut DeviceRng, now_ms: u64) {
        (self.since_ms, self.share) = (now_ms, rng.around(1000));
        self.sparing_dials += u32::from(self.dial_every_ms >= SPARING_MS);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Bug XP34.
    #[test]
    fn in_a_long_stall_of_all_relays_a_device_whose_user_waits_dials_no_more_than_any_other() {
        let mut rng = DeviceRng::new([0; 32]);
        let mut stall = Stall::new(60_000, &mut rng, 0);
        let dials_ms = [(); 10].map(|()| {
            let due_ms = stall.next_dial_ms(true);
            stall.dialled(&mut rng, due_ms);
            due_ms
        });
        assert!(dials_ms[0] < 7500 && dials_ms[9] - dials_ms[5] > 120_000, "{dials_ms:?}");
    }
}
