//! A rate limit on what one person's messages make a group's members download, all together.
//!
//! The gateways limit the bytes that a device uploads. In a group of 8,000 each of those bytes is
//! sent 8,000 times, so one person could otherwise saturate the relays and every member's link.

use std::time::{Duration, Instant};

use super::bucket::Buckets;
use crate::owner::Owner;

/// In a group of 8,000, this is about eight short messages a second, or one of 128 KiB in 32 s.
const BYTES_PER_S: u64 = 32 << 20;
const BURST: Duration = Duration::from_secs(16);
/// What a delivery costs besides its ciphertext.
const OVERHEAD_BYTES: usize = 256;
/// Up to this size a group multiplies so little that the gateways' limit is the lower.
const SMALL_GROUP: usize = 16;

#[derive(Default)]
pub(crate) struct FanOut(Buckets);

impl FanOut {
    /// Whether a group of this size is limited. Most messages go to groups that are not.
    pub(crate) fn applies(members: usize) -> bool {
        members > SMALL_GROUP
    }

    /// How long a person must wait before posting, if at all.
    pub(crate) fn wait(&self, owner: Owner, now: Instant) -> Option<Duration> {
        self.0.wait(owner, BURST, now)
    }

    pub(crate) fn charge(&mut self, owner: Owner, bytes: usize, members: usize, now: Instant) {
        let total = (bytes + OVERHEAD_BYTES) as u64 * members as u64;
        let cost = Duration::from_micros(total * 1_000_000 / BYTES_PER_S);
        self.0.charge(owner, cost, BURST + cost, now);
    }
}
