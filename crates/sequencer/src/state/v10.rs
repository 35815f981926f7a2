//! A [`Snapshot`](super::Snapshot) of format 10.

use std::sync::Arc;

use hawser_protocol::{AccountId, GroupId};
use serde::Deserialize;

use super::{
    BlockLists, Claims, Debt, Directory, Group, KnownEndings, Memberships, PushState, Retention,
    RevokedClerks, RollIndex, Sweep,
};
use crate::continuity::Continuity;
use crate::paged_map::PagedMap;

/// Postcard writes a struct as its fields, so the shard's are listed here directly.
#[derive(Deserialize)]
pub(super) struct Snapshot {
    time_ms: u64,
    sweep: Sweep,
    retention: Retention,
    continuity: Continuity,
    groups: PagedMap<GroupId, Arc<Group>>,
    made: PagedMap<AccountId, usize>,
    memberships: Memberships,
    directory: Directory,
    known_endings: KnownEndings,
    claims: Claims,
    roll_index: RollIndex,
    revoked_clerks: RevokedClerks,
    debts: Vec<Debt>,
    push: PushState,
    blocks: BlockLists,
}

impl From<Snapshot> for super::Snapshot {
    fn from(old: Snapshot) -> Self {
        let shard = super::Shard {
            time_ms: old.time_ms,
            sweep: old.sweep,
            retention: old.retention,
            continuity: old.continuity,
            groups: old.groups,
            made: old.made,
            memberships: old.memberships,
            directory: old.directory,
            known_endings: old.known_endings,
            claims: old.claims,
            holds: super::Holds::before_upgrade(old.time_ms),
            roll_index: old.roll_index,
            revoked_clerks: old.revoked_clerks,
            clock_doubts: <_>::default(),
            skipped_time: <_>::default(),
            gap_notes: <_>::default(),
        };
        Self {
            shard,
            debts: old.debts,
            push: old.push,
            blocks: old.blocks,
            decrees: <_>::default(),
            restoration: <_>::default(),
        }
    }
}
