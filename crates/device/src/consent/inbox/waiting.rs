//! How long each stranger's requests have waited for a place in the quota.
//!
//! In plain use it is the number of groups that pauses a request. So once somebody has waited for a
//! thirtieth of the retention period, more of his requests are joined, if they are that old themselves. Their bytes are limited as before.

use std::collections::BTreeMap;

use hawser_protocol::AccountId;
use hawser_protocol::limits::OFFERS_FROM_STRANGERS;
use serde::{Deserialize, Serialize};

use crate::context::Context;
use crate::store::Key;

/// The wait, for each day of the retention period.
const WAIT_MS: u64 = 24 * 60 * 60 * 1000 / 30;

/// The log's time at which each person first had a request that found no place.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Waiting(BTreeMap<AccountId, u64>);

impl Waiting {
    /// Notes that this person is waiting, and returns how much longer a request of this age must. `None` while
    /// the log's time is unknown. Whoever began longest ago makes room.
    pub(super) fn left_ms(
        &mut self,
        person: AccountId,
        age_ms: Option<u64>,
        cx: &mut Context,
    ) -> Option<u64> {
        let now_ms = cx.connected.then(|| cx.log_ms())?;
        if !self.0.contains_key(&person) {
            let oldest = self.0.iter().min_by_key(|(_, since_ms)| **since_ms).map(|it| *it.0);
            oldest
                .filter(|_| self.0.len() >= 2 * OFFERS_FROM_STRANGERS)
                .map(|it| self.0.remove(&it));
            cx.output.touch(Key::Waiting);
        }
        let waited_ms = now_ms.saturating_sub(*self.0.entry(person).or_insert(now_ms));
        let wait_ms = WAIT_MS * u64::from(cx.retention.presented.target_days());
        Some(wait_ms.saturating_sub(waited_ms.min(age_ms.unwrap_or(u64::MAX))))
    }
}
