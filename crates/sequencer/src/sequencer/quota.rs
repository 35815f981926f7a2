//! Bounding what one person adds to history.
//!
//! Every node applies every shard, so each keeps the whole account by itself: it needs no messages,
//! and a change of leader forgets nothing. A node that restarts forgets what its snapshots cover.

use foldhash::HashMap;

/// What one person may add to history in a day, unless the operator says otherwise.
pub const DAILY_BYTES: u64 = 2 << 30;

const DAY_MS: u64 = 24 * 60 * 60 * 1000;
/// A message costs at least this much, which is paid for a run of them at once.
const MESSAGE_BYTES: usize = 1 << 10;
const RUN: usize = 32;

/// What to charge for the message with this number. For most it is nothing, which spares every node
/// looking up every sender.
pub(super) fn message_bytes(bytes: usize, sequence: u64) -> usize {
    let run = if sequence.is_multiple_of(RUN as u64) { RUN * MESSAGE_BYTES } else { 0 };
    run + bytes.saturating_sub(MESSAGE_BYTES)
}

/// An allowance comes back steadily, and a day's worth may be used at once.
pub(super) struct Quota {
    pub(super) daily_bytes: u64,
    /// When each person's will all have come back.
    rested_ms: HashMap<String, u64>,
    /// Nobody is over the limit after this.
    strict_until_ms: u64,
}

impl Quota {
    pub(super) fn new() -> Self {
        Self { daily_bytes: DAILY_BYTES, rested_ms: HashMap::default(), strict_until_ms: 0 }
    }

    pub(super) fn charge(&mut self, person: String, bytes: usize, time_ms: u64) {
        let rested_ms = self.rested_ms.entry(person).or_default();
        let cost_ms = (bytes as u64 * DAY_MS).div_ceil(self.daily_bytes);
        *rested_ms = time_ms.max(*rested_ms).saturating_add(cost_ms);
        self.strict_until_ms = self.strict_until_ms.max(rested_ms.saturating_sub(DAY_MS));
    }

    /// How long a person must wait, if at all. Most of the time, nobody's name is needed.
    pub(super) fn wait_ms(
        &self,
        person: impl FnOnce() -> Option<String>,
        time_ms: u64,
    ) -> Option<u64> {
        let person = (time_ms < self.strict_until_ms).then(person)??;
        self.rested_ms.get(&person)?.checked_sub(time_ms + DAY_MS).filter(|wait_ms| *wait_ms > 0)
    }

    pub(super) fn forget_rested(&mut self, time_ms: u64) {
        self.rested_ms.retain(|_, rested_ms| *rested_ms > time_ms);
    }
}
