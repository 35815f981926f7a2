//! How fast one person may make the nodes work on frozen groups.
//!
//! Anyone can make up a frozen group of any size, and a request of a few bytes can then cause a pass
//! over all of it. So requests are charged by the [items](crate::state::frozen::items) that they touch.

use std::time::{Duration, Instant};

use hawser_protocol::{AccountId, DeviceId};

use crate::scheduler::Buckets;

/// Some twenty times what a pass takes, so that one person gets that fraction of a node's thread.
const ITEM: Duration = Duration::from_micros(2);
/// What a request counts for besides its items.
const REQUEST_ITEMS: usize = 64;
const BURST: Duration = Duration::from_secs(1);
/// Every leader may take a person's largest report at the same moment, and all of them are owed for.
const MOST_DEBT: Duration = Duration::from_secs(600);
/// A person may have one device prompted this often, and [`PROMPT_BURST`]'s worth at once.
const PROMPT: Duration = Duration::from_millis(250);
const PROMPT_BURST: Duration = PROMPT.saturating_mul(256);

/// Each has a bucket of its own, or a large report would use up what its answer needs.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Task {
    /// Reading, logging and applying a report.
    Report,
    /// Answering a request for a restart.
    Answer,
}

/// One node's token buckets.
#[derive(Default)]
pub(super) struct RestartRates {
    work: Buckets<(AccountId, Task)>,
    prompts: Buckets<(AccountId, DeviceId)>,
}

impl RestartRates {
    /// Charges for work that is about to be done, or else says how long the person must wait.
    pub(super) fn admit(
        &mut self,
        payer: (AccountId, Task),
        items: usize,
        now: Instant,
    ) -> Result<(), Duration> {
        self.work.wait(payer, BURST, now).map_or(Ok(()), Err)?;
        self.charge(payer, items, now);
        Ok(())
    }

    /// Charges for work that a leader has admitted.
    pub(super) fn charge(&mut self, payer: (AccountId, Task), items: usize, now: Instant) {
        let items = u32::try_from(items + REQUEST_ITEMS).unwrap_or(u32::MAX);
        self.work.charge(payer, ITEM * items, MOST_DEBT, now);
    }

    /// Whether this person's request may make that device send one. If so, it is counted.
    pub(super) fn may_prompt(&mut self, by: AccountId, to: DeviceId, now: Instant) -> bool {
        let is_allowed = self.prompts.wait((by, to), PROMPT_BURST, now).is_none();
        if is_allowed {
            self.prompts.charge((by, to), PROMPT, PROMPT_BURST + PROMPT, now);
        }
        is_allowed
    }
}
