//! What release `598afa08` saved of its intake.
//!
//! It kept the amendments of missing messages here, and closed a group for good once it was declined,
//! erased or flooded. It did not note which, so each is open again.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use hawser_protocol::{AccountId, GroupId};
use serde::Deserialize;

use super::intake::Intake;
use super::ledger::{Deletion, Edit};

#[derive(Deserialize)]
pub(crate) struct ReleasedIntake {
    has_room: bool,
    /// Each with its first position, its first epoch and its first record. The last two are the
    /// device's own.
    groups: BTreeMap<GroupId, (u64, u64, u64, Overtaken)>,
}

#[derive(Deserialize)]
struct Overtaken {
    deletions: BTreeSet<Deletion>,
    edits: BTreeMap<(u64, AccountId), Edit>,
    responses: BTreeMap<(u64, String), (u64, Bytes)>,
}

impl From<ReleasedIntake> for Intake {
    fn from(ReleasedIntake { has_room, groups }: ReleasedIntake) -> Self {
        let mut intake = Self { has_room, ..Self::after_upgrade() };
        let ledger = &mut intake.unfiled;
        for (group, (_, epoch, record, Overtaken { deletions, edits, responses })) in groups {
            intake.groups.entry(group).or_default().first_read =
                (record < u64::MAX).then_some((record, epoch));
            deletions.into_iter().for_each(|it| ledger.delete(group, it));
            edits.into_iter().for_each(|(key, edit)| ledger.edit(group, key, edit));
            responses.into_iter().for_each(|(key, it)| ledger.respond(group, key, it));
        }
        intake
    }
}
