//! Token buckets whose tokens are time, each kept as the instant at which it will be full again.
//!
//! This is the generic cell rate algorithm. A request is allowed while any token is left, and its
//! whole cost is then charged, so one that is larger than the bucket is delayed and never refused.

use std::hash::Hash;
use std::time::{Duration, Instant};

use foldhash::HashMap;

use crate::owner::Owner;

#[derive(Clone, Copy)]
pub(super) struct Bucket {
    full_at: Instant,
}

impl Bucket {
    pub(super) fn full(now: Instant) -> Self {
        Self { full_at: now }
    }

    pub(super) fn charge(&mut self, cost: Duration, most_debt: Duration, now: Instant) {
        self.full_at = (self.full_at.max(now) + cost).min(now + most_debt);
    }

    /// When a bucket of this size next has a token, if it has none now.
    pub(super) fn empty_until(self, burst: Duration, now: Instant) -> Option<Instant> {
        (self.full_at > now + burst).then(|| self.full_at - burst)
    }
}

/// A bucket for each person, or for each key of another kind.
pub(crate) struct Buckets<K = Owner>(HashMap<K, Bucket>);

impl<K> Default for Buckets<K> {
    fn default() -> Self {
        Self(HashMap::default())
    }
}

impl<K: Eq + Hash> Buckets<K> {
    pub(super) fn len(&self) -> usize {
        self.0.len()
    }

    pub(crate) fn charge(&mut self, owner: K, cost: Duration, most_debt: Duration, now: Instant) {
        // Full buckets are dropped instead of growing the table, which takes amortised constant time.
        if self.0.len() == self.0.capacity() {
            self.0.retain(|_, bucket| now < bucket.full_at);
            self.0.reserve(self.0.len());
        }
        self.0.entry(owner).or_insert(Bucket::full(now)).charge(cost, most_debt, now);
    }

    /// How long until a person's bucket of this size has a token, if it has none now.
    pub(crate) fn wait(&self, owner: K, burst: Duration, now: Instant) -> Option<Duration> {
        Some(self.0.get(&owner)?.empty_until(burst, now)? - now)
    }
}
