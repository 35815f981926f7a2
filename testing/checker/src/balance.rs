//! Double-entry bookkeeping, by which parts check each other without exchanging their records.
//!
//! Whoever sees a record of its own in the log credits `hash(record) × Σ weight(recipient)`. It can,
//! because a [`Roster`] is that sum. Each recipient debits `hash(record) × weight(itself)`. Over all
//! parts the two cancel, modulo 2⁶⁴, if and only if (but for chance) exactly those recipients each
//! saw exactly that record once. The books are the same size however long the run.

use hawser_workload::{DeviceId, GroupId};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::event::{Digest, Entry, Roster};
use crate::violation::{Promise, Violations};

/// Groups share buckets by their number modulo this, which narrows down where to look.
const BUCKETS: usize = 128;

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Bucket {
    /// Who entered or left which epoch,
    epochs: u64,
    /// by which commit,
    commits: u64,
    /// and with which secret and roster.
    secrets: u64,
    /// Who decrypted what.
    messages: u64,
    /// The number of decryptions owed, less those made.
    deliveries: i64,
}

/// Who is credited or debited.
#[derive(Clone, Copy)]
pub(crate) struct Party {
    weight: u64,
    pub(crate) count: i64,
}

impl Party {
    /// All of these devices are owed something.
    pub(crate) fn owed(roster: Roster) -> Self {
        Self { weight: roster.sum, count: roster.size.into() }
    }

    /// This device has had it.
    pub(crate) fn paid(device: DeviceId) -> Self {
        Self { weight: Roster::weight(device).wrapping_neg(), count: -1 }
    }

    pub(crate) fn post(self, account: &mut u64, words: [u64; 5]) {
        // An odd factor loses none of the weight's bits.
        let hash = xxh3_64(words.map(u64::to_le_bytes).as_flattened()) | 1;
        *account = account.wrapping_add(hash.wrapping_mul(self.weight));
    }
}

impl Bucket {
    pub(crate) fn entry(&mut self, party: Party, group: GroupId, entry: &Entry) {
        let fold = |digest: Digest| xxh3_64(&digest.0);
        let (group, epoch) = (group.0.into(), entry.epoch);
        party.post(&mut self.epochs, [group, epoch, 0, 0, 0]);
        party.post(&mut self.commits, [group, epoch, fold(entry.commit), 0, 0]);
        party.post(&mut self.secrets, [group, epoch, fold(entry.secret), entry.roster.sum, 0]);
    }

    pub(crate) fn removal(&mut self, party: Party, group: GroupId, epoch: u64) {
        party.post(&mut self.epochs, [group.0.into(), epoch, 1, 0, 0]);
    }

    pub(crate) fn message(&mut self, party: Party, message: [u64; 5]) {
        party.post(&mut self.messages, message);
        self.deliveries += party.count;
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Balance(Vec<Bucket>);

impl Default for Balance {
    fn default() -> Self {
        Self(vec![Bucket::default(); BUCKETS])
    }
}

impl Balance {
    pub(crate) fn of(&mut self, group: GroupId) -> &mut Bucket {
        &mut self.0[group.index() % BUCKETS]
    }

    pub(crate) fn merge(&mut self, other: &Self) {
        for (ours, theirs) in self.0.iter_mut().zip(&other.0) {
            ours.epochs = ours.epochs.wrapping_add(theirs.epochs);
            ours.commits = ours.commits.wrapping_add(theirs.commits);
            ours.secrets = ours.secrets.wrapping_add(theirs.secrets);
            ours.messages = ours.messages.wrapping_add(theirs.messages);
            ours.deliveries += theirs.deliveries;
        }
    }

    /// Flags whatever has not cancelled, once every part is merged. Gives the deliveries owed.
    pub(crate) fn audit(&self, violations: &mut Violations) -> u64 {
        for (index, bucket) in self.0.iter().enumerate() {
            let mut flag = |promise, what: &str| {
                violations
                    .flag(promise, format!("in a group numbered {index} mod {BUCKETS}, {what}"));
            };
            match (bucket.epochs, bucket.commits, bucket.secrets) {
                (0, 0, 0) => {}
                (0, 0, _) => flag(Promise::SameSecrets, "members differ on a secret or a roster"),
                (0, _, _) => flag(Promise::OneCommit, "members differ on an epoch's commit"),
                (_, 0, _) => flag(Promise::SameSequence, "a removed device never learnt of it"),
                _ => {
                    let what = "an epoch has two commits, or was not entered by just its members";
                    flag(Promise::OneCommit, what);
                    flag(Promise::SameSequence, what);
                }
            }
            match bucket.deliveries {
                0 if bucket.messages == 0 => {}
                0 => flag(Promise::EveryMessage, "what was decrypted is not what was acknowledged"),
                lost @ 1.. => {
                    flag(Promise::EveryMessage, &format!("{lost} deliveries are missing"))
                }
                extra => {
                    flag(Promise::EveryMessage, &format!("{} deliveries were not owed", -extra))
                }
            }
        }
        self.owed()
    }

    /// The deliveries that are owed, once every part is merged.
    pub(crate) fn owed(&self) -> u64 {
        self.0.iter().map(|bucket| bucket.deliveries.max(0) as u64).sum()
    }

    /// Whether everything has cancelled.
    pub(crate) fn is_settled(&self) -> bool {
        let mut violations = Violations::default();
        self.audit(&mut violations);
        violations.is_empty()
    }
}
