//! How a device came into an epoch, and how that is stored.

use hawser_device::{Askers, Peer};
use hawser_protocol::wire::Policy;
use serde::{Deserialize, Serialize};

/// How a device came into an epoch.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(from = "StoredCause", into = "StoredCause")]
pub enum Cause {
    /// It created the group.
    Founded,
    /// It was added.
    Added {
        /// Who asked for that, unless its owner had a place already.
        by: Option<Peer>,
    },
    /// It got new keys, after a gap.
    Rejoined {
        /// The record by which it did. The gap ends there.
        record: u64,
    },
    /// By a commit. One that only replaces keys has no additions, removals or policy.
    Commit {
        /// Who made it, which may have been on others' behalf.
        committer: Peer,
        /// Devices that it gave a seat.
        added: Vec<Peer>,
        /// Devices whose seat it ended.
        removed: Vec<Peer>,
        /// The owners of those devices who are on the roll both before and after.
        staying: Vec<String>,
        /// The new policy, if it set one.
        policy: Option<Policy>,
        /// The handles of that policy's admins, as far as they are members.
        admins: Vec<String>,
        /// What it did to the roll, beyond adding and removing those devices.
        roll: Box<RollChange>,
        /// Who asked for all that.
        askers: Box<Askers>,
    },
}

/// What a commit did to the people on a group's roll. Each list is of handles.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct RollChange {
    /// Those who have a new device here, by a new invitation or a recovery code.
    pub seated: Vec<String>,
    /// Those of them for whom it is the first here.
    #[serde(skip)]
    pub first_seated: Vec<String>,
    /// Those who were added with no device.
    pub reserved: Vec<String>,
    /// Those who were removed while they had no device.
    pub struck: Vec<String>,
}

impl RollChange {
    /// Those of the seated who have had a device here before.
    pub fn on_new_devices(&self) -> Vec<String> {
        self.seated.iter().filter(|it| !self.first_seated.contains(it)).cloned().collect()
    }
}

/// The first four are as release 0.1.0 stored them.
#[derive(Serialize, Deserialize)]
enum StoredCause {
    Founded,
    Added,
    Rejoined(u64),
    Commit(StoredCommit),
    CommitWithRoll(StoredCommit, Box<RollChange>),
    /// With that change's `first_seated`.
    CommitWithFirstSeats(StoredCommit, Box<RollChange>, Vec<String>),
    AddedBy(Peer),
    CommitWithAskers(StoredCommit, Box<RollChange>, Vec<String>, Box<Askers>),
}

type StoredCommit = (Peer, Vec<Peer>, Vec<Peer>, Vec<String>, Option<Policy>, Vec<String>);

impl From<Cause> for StoredCause {
    fn from(cause: Cause) -> Self {
        match cause {
            Cause::Founded => Self::Founded,
            Cause::Added { by } => by.map_or(Self::Added, Self::AddedBy),
            Cause::Rejoined { record } => Self::Rejoined(record),
            Cause::Commit {
                committer,
                added,
                removed,
                staying,
                policy,
                admins,
                mut roll,
                askers,
            } => {
                let commit = (committer, added, removed, staying, policy, admins);
                match std::mem::take(&mut roll.first_seated) {
                    first if *askers != Askers::default() => {
                        Self::CommitWithAskers(commit, roll, first, askers)
                    }
                    first if first.is_empty() => Self::CommitWithRoll(commit, roll),
                    first => Self::CommitWithFirstSeats(commit, roll, first),
                }
            }
        }
    }
}

impl From<StoredCause> for Cause {
    fn from(cause: StoredCause) -> Self {
        let (commit, mut roll, first_seated, askers) = match cause {
            StoredCause::Founded => return Self::Founded,
            StoredCause::Added => return Self::Added { by: None },
            StoredCause::AddedBy(by) => return Self::Added { by: Some(by) },
            StoredCause::Rejoined(record) => return Self::Rejoined { record },
            StoredCause::Commit(commit) => (commit, Box::default(), Vec::new(), Box::default()),
            StoredCause::CommitWithRoll(commit, roll) => (commit, roll, Vec::new(), Box::default()),
            StoredCause::CommitWithFirstSeats(commit, roll, first) => {
                (commit, roll, first, Box::default())
            }
            StoredCause::CommitWithAskers(commit, roll, first, askers) => {
                (commit, roll, first, askers)
            }
        };
        roll.first_seated = first_seated;
        let (committer, added, removed, staying, policy, admins) = commit;
        Self::Commit { committer, added, removed, staying, policy, admins, roll, askers }
    }
}
