//! Sharing the worker threads out by the person, so that nobody's costly requests hold up another's.
//!
//! Work is not queued for a person who has had a share, as a commit would hold its group's epoch
//! while it waited. The request is refused, and the device repeats it.

use std::time::Duration;

use foldhash::HashMap;
use hawser_protocol::AccountId;

/// A person may start a job while those unfinished weigh less than this: many small, or one large.
const SHARE_BYTES: usize = 64 << 10;
/// What a job weighs besides its input.
const JOB_BYTES: usize = 1 << 10;
pub(super) const RETRY: Duration = Duration::from_millis(200);

/// The weight of each person's unfinished jobs.
#[derive(Default)]
pub(super) struct Rations(HashMap<AccountId, usize>);

impl Rations {
    pub(super) fn is_spent(&self, person: AccountId) -> bool {
        self.0.get(&person).is_some_and(|bytes| *bytes >= SHARE_BYTES)
    }

    pub(super) fn lend(&mut self, person: AccountId, bytes: usize) {
        *self.0.entry(person).or_default() += bytes + JOB_BYTES;
    }

    pub(super) fn repay(&mut self, person: AccountId, bytes: usize) {
        if let Some(owed) = self.0.get_mut(&person) {
            *owed = owed.saturating_sub(bytes + JOB_BYTES);
            if *owed == 0 {
                self.0.remove(&person);
            }
        }
    }
}
