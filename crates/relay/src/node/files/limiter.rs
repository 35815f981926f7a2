//! What each person has used of something that comes back with time.

use hawser_protocol::AccountId;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

/// For each person, the time until which their allowance is spent.
#[derive(Default)]
pub(in crate::node) struct FileLimiter(BTreeMap<AccountId, Instant>);

impl FileLimiter {
    pub(in crate::node) fn debt(&self, person: AccountId, now: Instant) -> Duration {
        self.0.get(&person).map_or(Duration::ZERO, |until| until.saturating_duration_since(now))
    }

    pub(in crate::node) fn spend(&mut self, person: AccountId, cost: Duration, now: Instant) {
        self.0.insert(person, now + self.debt(person, now) + cost);
    }

    pub(in crate::node) fn forget_rested(&mut self, now: Instant) {
        self.0.retain(|_, until| *until > now);
    }
}
