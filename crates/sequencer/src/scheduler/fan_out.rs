//! A rate limit on what one person's messages make a group's members download, all together.
//!
//! The gateways limit the bytes that a device uploads. In a group of 8,000 each of those bytes is
//! sent 8,000 times, so one person could otherwise saturate the relays and every member's link.
//! In a small group the danger is to a reader that has fallen behind, and fetches one page of history
//! at a time. So the people who send much to a group also share one rate, which is below that reader's.

use std::time::{Duration, Instant};

use super::bucket::Buckets;
use crate::owner::Owner;

/// In a group of 8,000, this is about eight short messages a second, or one of 128 KiB in 32 s.
const BYTES_PER_S: u64 = 32 << 20;
const BURST: Duration = Duration::from_secs(16);
/// What a delivery costs besides its ciphertext.
const OVERHEAD_BYTES: usize = 256;
/// The bytes a second that a group's heavy senders share, unless the operator has set another rate.
/// A person is one while in debt by a quarter of a burst.
pub const GROUP_BYTES_PER_S: u64 = 256 << 10;
/// The most heavy senders that are counted.
const HEAVY: usize = 64;

#[derive(Default)]
pub(crate) struct FanOut {
    people: Buckets,
    heavy: Vec<Owner>,
}

impl FanOut {
    /// Brings it into the processor's cache, but not its buckets.
    pub(crate) fn prefetch(&self) {
        std::hint::black_box((self.heavy.len(), self.people.len()));
    }

    /// How long a person must wait before posting, if at all.
    pub(crate) fn wait(&self, owner: Owner, now: Instant) -> Option<Duration> {
        self.people.wait(owner, BURST, now)
    }

    pub(crate) fn charge(
        &mut self,
        owner: Owner,
        bytes: usize,
        members: usize,
        shared_rate: u64,
        now: Instant,
    ) {
        let is_heavy = |it: &Owner| self.people.wait(*it, BURST / 4, now).is_some();
        self.heavy.retain(|it| *it != owner && is_heavy(it));
        let sharers = self.heavy.len() as u64 + 1;
        if is_heavy(&owner) && self.heavy.len() < HEAVY {
            self.heavy.push(owner);
        }
        let time = |bytes: u64, rate: u64| Duration::from_micros(bytes * 1_000_000 / rate);
        let to_deliver = time((bytes + OVERHEAD_BYTES) as u64 * members as u64, BYTES_PER_S);
        let cost = to_deliver.max(time(bytes as u64 * sharers, shared_rate));
        self.people.charge(owner, cost, BURST + cost, now);
    }
}
