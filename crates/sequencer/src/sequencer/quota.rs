//! Bounding what one person adds to history.
//!
//! Every node applies every shard, so each keeps the whole count by itself: it needs no messages,
//! and a change of leader forgets nothing. Each snapshot notes the large debts, so a restart
//! forgives only small ones.

use foldhash::HashMap;
use hawser_protocol::AccountId;

use crate::state::Debt;

/// What one person may add to history in a day, unless the operator says otherwise.
pub const DAILY_BYTES: u64 = 2 << 30;

const DAY_MS: u64 = 24 * 60 * 60 * 1000;
/// A debt that takes less than this to come back is left out of snapshots.
const PETTY_MS: u64 = DAY_MS / 24;
/// A message costs at least this much, which is paid for a run of them at once.
const MESSAGE_BYTES: usize = 1 << 10;
const RUN: usize = 32;

/// What to charge for the message with this number. For most it is nothing, which spares every node
/// looking up every sender.
pub(super) fn message_bytes(bytes: usize, sequence: u64) -> usize {
    let run = if sequence.is_multiple_of(RUN as u64) { RUN * MESSAGE_BYTES } else { 0 };
    run + bytes.saturating_sub(MESSAGE_BYTES)
}

#[derive(Default)]
struct Usage {
    /// When the allowance will all have come back.
    rested_ms: u64,
    /// What was stored up to this time came with a snapshot, and is not charged again.
    inherited_ms: u64,
}

/// An allowance comes back steadily, and a day's worth may be used at once.
pub(super) struct Quota {
    pub(super) daily_bytes: u64,
    usage: HashMap<AccountId, Usage>,
    /// The time of the latest charge.
    charged_ms: u64,
    /// Nobody is over the limit after this.
    strict_until_ms: u64,
}

impl Quota {
    pub(super) fn new() -> Self {
        Self {
            daily_bytes: DAILY_BYTES,
            usage: HashMap::default(),
            charged_ms: 0,
            strict_until_ms: 0,
        }
    }

    pub(super) fn charge(&mut self, person: AccountId, bytes: usize, time_ms: u64) {
        self.charged_ms = self.charged_ms.max(time_ms);
        let Usage { rested_ms, inherited_ms } = self.usage.entry(person).or_default();
        if time_ms <= *inherited_ms {
            return;
        }
        let cost_ms = (bytes as u64 * DAY_MS).div_ceil(self.daily_bytes);
        *rested_ms = time_ms.max(*rested_ms).saturating_add(cost_ms);
        self.strict_until_ms = self.strict_until_ms.max(rested_ms.saturating_sub(DAY_MS));
    }

    /// How long a person must wait, if at all. Most of the time, nobody's account is needed.
    pub(super) fn wait_ms(
        &self,
        person: impl FnOnce() -> Option<AccountId>,
        time_ms: u64,
    ) -> Option<u64> {
        let person = (time_ms < self.strict_until_ms).then(person)??;
        self.usage
            .get(&person)?
            .rested_ms
            .checked_sub(time_ms + DAY_MS)
            .filter(|wait_ms| *wait_ms > 0)
    }

    /// Whether a person has less than half a day's allowance left.
    pub(super) fn is_half_spent(&self, person: AccountId, time_ms: u64) -> bool {
        self.usage.get(&person).is_some_and(|used| used.rested_ms > time_ms + DAY_MS / 2)
    }

    pub(super) fn forget_rested(&mut self, time_ms: u64) {
        self.usage.retain(|_, used| used.rested_ms > time_ms);
    }

    /// In order of person.
    pub(super) fn large_debts(&self) -> Vec<Debt> {
        let as_of_ms = self.charged_ms;
        let mut debts: Vec<Debt> = (self.usage.iter())
            .filter(|(_, used)| used.rested_ms > as_of_ms.saturating_add(PETTY_MS))
            .map(|(person, used)| Debt {
                person: *person,
                rested_ms: used.rested_ms,
                as_of_ms: as_of_ms.max(used.inherited_ms),
            })
            .collect();
        debts.sort_unstable();
        debts
    }

    /// Each shard's snapshot has the whole count as it then stood, so the largest debt is taken.
    pub(super) fn inherit(&mut self, Debt { person, rested_ms, as_of_ms }: Debt) {
        let used = self.usage.entry(person).or_default();
        if rested_ms > used.rested_ms {
            *used = Usage { rested_ms, inherited_ms: as_of_ms };
            self.strict_until_ms = self.strict_until_ms.max(rested_ms.saturating_sub(DAY_MS));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_log_that_is_replayed_after_another_shards_snapshot_is_charged_once() {
        let (mut before, mut after) = (Quota::new(), Quota::new());
        let store =
            |quota: &mut Quota, time_ms| quota.charge(AccountId::default(), 1 << 30, time_ms);
        let mut snapshots = Vec::new();
        for time_ms in [1000, 2000] {
            store(&mut before, time_ms);
            snapshots.extend(before.large_debts());
        }
        store(&mut before, 3000);
        snapshots.into_iter().rev().for_each(|debt| after.inherit(debt));
        [2000, 3000].into_iter().for_each(|time_ms| store(&mut after, time_ms));
        for quota in [before, after] {
            assert_eq!(quota.wait_ms(|| Some(AccountId::default()), 3000), Some(DAY_MS / 2 - 2000));
        }
    }
}
