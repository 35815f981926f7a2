//! Sharing the worker threads out by the person, so that nobody's costly requests hold up another's.
//!
//! Work is not queued for a person who has had a share, as a commit would hold its group's epoch
//! while it waited. The request is refused, and the device repeats it.

use std::hash::Hash;
use std::time::Duration;

use foldhash::HashMap;
use hawser_protocol::DeviceId;

use crate::job::{Debt, Payer};

/// A person may start a job while those unfinished weigh less than this: many small, or one large.
const SHARE_BYTES: usize = 64 << 10;
/// What a job weighs besides its input.
const JOB_BYTES: usize = 1 << 10;
pub(super) const RETRY: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(super) struct JobQuota {
    /// The weight of each person's unfinished jobs.
    weights: HashMap<Payer, usize>,
    /// How many of them each device has started.
    jobs: HashMap<DeviceId, usize>,
}

impl JobQuota {
    pub(super) fn is_spent(&self, payer: Payer) -> bool {
        self.weights.get(&payer).is_some_and(|bytes| *bytes >= SHARE_BYTES)
    }

    pub(super) fn has_job(&self, device: DeviceId) -> bool {
        self.jobs.contains_key(&device)
    }

    pub(super) fn lend(&mut self, debt: Debt) {
        if let Some((payer, device, bytes)) = debt {
            *self.weights.entry(payer).or_default() += bytes + JOB_BYTES;
            *self.jobs.entry(device).or_default() += 1;
        }
    }

    pub(super) fn repay(&mut self, debt: Debt) {
        if let Some((payer, device, bytes)) = debt {
            subtract(&mut self.weights, payer, bytes + JOB_BYTES);
            subtract(&mut self.jobs, device, 1);
        }
    }
}

fn subtract<K: Eq + Hash>(owed: &mut HashMap<K, usize>, key: K, amount: usize) {
    match owed.get_mut(&key) {
        Some(left) if *left > amount => *left -= amount,
        _ => drop(owed.remove(&key)),
    }
}
