//! Looking for another relay at the pace that a stalled one suggests.
//!
//! The link still works, and the relay may recover at any moment. When every relay is stalled, all
//! devices are looking at once, so each must look rarely and at a time of its own.

use crate::base::rng::DeviceRng;

/// How many times faster a device looks while its user waits.
const URGENT_SPEEDUP: u64 = 8;
/// A pace this slow means that the others are short of room, and soon every user is waiting. So that
/// speedup halves with each dial. Otherwise the dials alone could keep the relays stalled.
const SPARING_MS: u64 = 8000;
/// The slowest pace that a relay can ask for.
const LONGEST_MS: u64 = 60_000;

#[derive(Debug)]
pub(super) struct Stall {
    dial_every_ms: u64,
    speedup: u64,
    /// When the wait for the next dial began, and its length in thousandths of the pace.
    since_ms: u64,
    share: u64,
}

impl Stall {
    pub(super) fn new(dial_every_ms: u32, rng: &mut DeviceRng, now_ms: u64) -> Self {
        let dial_every_ms = LONGEST_MS.min(dial_every_ms.into());
        Self { dial_every_ms, speedup: URGENT_SPEEDUP, since_ms: now_ms, share: rng.below(1000) }
    }

    /// No dial should begin before this.
    pub(super) fn next_dial_ms(&self, urgent: bool) -> u64 {
        let pace_ms = self.dial_every_ms / if urgent { self.speedup } else { 1 };
        self.since_ms + pace_ms * self.share / 1000
    }

    pub(super) fn dialled(&mut self, rng: &mut DeviceRng, now_ms: u64) {
        (self.since_ms, self.share) = (now_ms, rng.around(1000));
        if self.dial_every_ms >= SPARING_MS {
            self.speedup = self.speedup.div_ceil(2);
        }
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
        assert!(dials_ms[0] < 7500 && dials_ms[9] > 300_000, "{dials_ms:?}");
    }
}
