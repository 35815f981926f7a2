//! A short fingerprint of each epoch that a part entered, by which a merge finds forks.
//!
//! The [books](crate::balance) show that something is wrong, but a device that is behind unbalances
//! them just as a fork does. Fingerprints differ only for a fork.

use std::collections::{BTreeMap, BTreeSet};

use hawser_workload::GroupId;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::event::Entry;
use crate::violation::{Promise, Violations};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Fingerprints {
    epochs: BTreeMap<(GroupId, u64), [u8; 4]>,
    forks: BTreeSet<(GroupId, u64)>,
}

impl Fingerprints {
    pub(crate) fn note(&mut self, group: GroupId, entry: &Entry) {
        let seen = [&entry.commit.0[..], &entry.secret.0, &entry.roster.sum.to_le_bytes()].concat();
        self.epochs.insert((group, entry.epoch), (xxh3_64(&seen) as u32).to_le_bytes());
    }

    pub(crate) fn merge(&mut self, other: Self) {
        self.forks.extend(other.forks);
        for (epoch, theirs) in other.epochs {
            if *self.epochs.entry(epoch).or_insert(theirs) != theirs {
                self.forks.insert(epoch);
            }
        }
    }

    pub(crate) fn audit(&self, violations: &mut Violations) {
        for (group, epoch) in &self.forks {
            let what =
                format_args!("{group}: parts differ on epoch {epoch}'s commit, secret or roster");
            violations.flag(Promise::OneCommit, what);
        }
    }
}
