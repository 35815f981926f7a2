//! A [`Snapshot`](super::Snapshot) of format 9, which had no push and no roll.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use hawser_protocol::wire::{self, Policy, Revocation, Sibling, Warrants};
use hawser_protocol::{AccountId, DeviceId, GroupId, Window};
use serde::Deserialize;

use super::checkpoints::Checkpoints;
use super::group::{self, Seat};
use super::{Claims, Debt, Directory, KnownEndings, Memberships, Retention, Sweep};
use crate::continuity::Continuity;
use crate::history::EpochDigest;
use crate::paged_map::PagedMap;
use crate::reseats::Reseats;
use crate::table::Table;

/// Postcard writes a struct as its fields, so the shard's are listed here directly.
#[derive(Deserialize)]
pub(super) struct Snapshot {
    time_ms: u64,
    sweep: Sweep,
    retention: Retention,
    continuity: Continuity,
    groups: Vec<(GroupId, Group)>,
    made: PagedMap<AccountId, usize>,
    memberships: Memberships,
    directory: Directory,
    known_endings: KnownEndings,
    claims: Claims,
    debts: Vec<Debt>,
}

#[derive(Deserialize)]
struct Group {
    creator: DeviceId,
    next_record: u64,
    seats: Table<DeviceId, Seat>,
    window: Window,
    departure: Departure,
    policy: Policy,
    checkpoints: Checkpoints,
    epoch_digest: EpochDigest,
    reseats: Option<Box<Reseats>>,
    _account_epochs: BTreeMap<DeviceId, u64>,
    maker: Option<AccountId>,
}

#[derive(Deserialize)]
struct Departure {
    devices: Vec<DeviceId>,
    removals: Vec<Removal>,
    revocations: Vec<Revocation>,
    since_ms: u64,
    time_ms: u64,
}

#[derive(Deserialize)]
struct Removal {
    asker: DeviceId,
    epoch: u64,
    targets: Vec<DeviceId>,
    signature: Bytes,
    whole_accounts: bool,
    siblings: Vec<Sibling>,
}

impl From<Snapshot> for super::Snapshot {
    fn from(old: Snapshot) -> Self {
        let shard = super::Shard {
            time_ms: old.time_ms,
            sweep: old.sweep,
            retention: old.retention,
            continuity: old.continuity,
            groups: old.groups.into_iter().map(|(id, it)| (id, Arc::new(it.into()))).collect(),
            made: old.made,
            memberships: old.memberships,
            directory: old.directory,
            known_endings: old.known_endings,
            claims: old.claims,
            holds: super::Holds::before_upgrade(old.time_ms),
            revoked_clerks: <_>::default(),
            roll_index: <_>::default(),
            clock_doubts: <_>::default(),
            skipped_time: <_>::default(),
            gap_notes: <_>::default(),
        };
        Self {
            shard,
            debts: old.debts,
            blocks: <_>::default(),
            push: <_>::default(),
            decrees: <_>::default(),
            restoration: <_>::default(),
        }
    }
}

impl From<Group> for group::Group {
    fn from(old: Group) -> Self {
        let Departure { devices, removals, revocations, since_ms, time_ms } = old.departure;
        let removals = removals.into_iter().map(Into::into).collect();
        let (warrants, accounts) = (Warrants { removals, revocations }, Box::default());
        Self {
            creator: old.creator,
            next_record: old.next_record,
            seats: old.seats,
            window: old.window,
            departure: group::Departure { devices, accounts, warrants, since_ms, time_ms },
            policy: old.policy,
            checkpoints: old.checkpoints,
            epoch_digest: old.epoch_digest,
            reseats: old.reseats,
            places: <_>::default(),
            maker: old.maker,
        }
    }
}

impl From<Removal> for wire::Removal {
    fn from(
        Removal { asker, epoch, targets, signature, whole_accounts, siblings }: Removal,
    ) -> Self {
        Self { asker, epoch, targets, signature, whole_accounts, siblings, accounts: Vec::new() }
    }
}
