//! Filling an empty shard from a backup, and the groups that this leaves frozen.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use hawser_protocol::wire::restore_step::Stage;
use hawser_protocol::wire::{BackupPage, LastKnown, Reason, RestoreStep};
use hawser_protocol::{AccountId, Denial, DeviceId, GroupId, ListedDevice};
use serde::{Deserialize, Serialize};

use super::frozen::FrozenGroup;
use super::{State, StateMachine};
use crate::layout::ShardId;
use crate::paged_map::PagedMap;

/// Only members speak for a group that is younger than the backup, and anyone can make one up. So a
/// shard keeps no more of those than could take this many facts and witnesses.
const UNSAVED_ITEMS: usize = 4 << 20;
/// What such a group counts for besides.
const GROUP_ITEMS: usize = 64;
/// At one generation in this time, a direct conversation's 24 bits last until 2097.
const GENERATION_MS: u64 = 4 * 60 * 1000;

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Restoration {
    /// The hash of the backup, once a restore has begun.
    backup: Option<Bytes>,
    pub(super) began_ms: u64,
    /// The numbers of the pages that have been applied, until it is finished.
    pages: BTreeSet<u64>,
    is_finished: bool,
    pub(crate) groups: PagedMap<GroupId, Arc<FrozenGroup>>,
    unsaved_items: usize,
}

impl Restoration {
    /// Whether the first report of a group that the backup lacks can be kept.
    pub(crate) fn has_room(&self) -> bool {
        self.unsaved_items < UNSAVED_ITEMS
    }

    pub(super) fn take_report(&mut self, device: DeviceId, known: &LastKnown) {
        let facts = known.roll.as_ref().map_or(0, |it| it.facts.len() + it.witnesses().count());
        if facts > 0 && self.groups.get(&known.group).is_none() && self.has_room() {
            self.groups.insert(known.group, Arc::default());
            self.unsaved_items += facts + known.going.len() + GROUP_ITEMS;
        }
        if let Some(group) = self.groups.get_mut(&known.group).map(Arc::make_mut) {
            group.take(device, known);
            if known.successor.is_some() && group.may_ask(device) {
                group.asker = Some(device);
            }
        }
    }

    /// A compare-and-set, so that of two admins only one makes a group.
    pub(super) fn permit(
        &mut self,
        group: GroupId,
        replaces: Option<GroupId>,
        successor: (DeviceId, GroupId),
    ) {
        if let Some(group) = self.groups.get_mut(&group).map(Arc::make_mut)
            && group.successor.map(|it| it.1) == replaces
        {
            group.successor = Some(successor);
        }
    }
}

impl StateMachine {
    /// Whether this step has yet to be taken, or why it cannot be.
    fn needs(&self, step: &RestoreStep) -> Result<bool, Denial> {
        let Restoration { backup, pages, is_finished, .. } = &self.restoration;
        let is_empty = self.shard.directory.is_empty() && self.shard.groups.is_empty();
        match (backup, step.stage()) {
            (Some(other), _) if *other != step.backup => {
                Err(Reason::Invalid.because("the cluster is not empty: it has another backup"))
            }
            (None, _) if !is_empty => {
                Err(Reason::Invalid.because("the cluster is not empty: it has accounts or groups"))
            }
            (_, Stage::Check) | (Some(_), Stage::Begin) => Ok(false),
            (None, Stage::Begin) => Ok(true),
            (None, _) => Err(Reason::Invalid.because("the restore has not begun")),
            (Some(_), Stage::Page) => Ok(!is_finished && !pages.contains(&step.number)),
            (Some(_), Stage::Finish) => Ok(!is_finished),
        }
    }

    pub(super) fn apply_restore(&mut self, step: RestoreStep, time_ms: u64) {
        if self.needs(&step) != Ok(true) {
            return;
        }
        let restoration = &mut self.restoration;
        match step.stage() {
            Stage::Check => {}
            Stage::Begin => {
                (restoration.backup, restoration.began_ms) = (Some(step.backup), time_ms)
            }
            Stage::Page => {
                restoration.pages.insert(step.number);
                self.restore_page(step.page.unwrap_or_default(), time_ms);
            }
            Stage::Finish => (restoration.pages, restoration.is_finished) = (BTreeSet::new(), true),
        }
    }

    fn restore_page(&mut self, page: BackupPage, time_ms: u64) {
        let Self { shard, blocks, decrees, restoration, .. } = self;
        page.revoked_clerks.iter().for_each(|key| shard.revoked_clerks.insert(key));
        decrees.revoked_edges.extend(page.revoked_edges);
        decrees.operator_generation = decrees.operator_generation.max(page.operator_generation);
        decrees.invitations_voided_ms =
            decrees.invitations_voided_ms.max(page.invitations_voided_ms);
        page.retention.into_iter().for_each(|it| shard.retention.change(it));
        for saved in page.accounts {
            shard.directory.restore(&saved, time_ms).iter().for_each(|it| {
                shard.roll_index.note_listed(it);
            });
            saved
                .blocks
                .into_iter()
                .for_each(|it| _ = blocks.replace(saved.list.account, &it.into()));
        }
        for known in &page.groups {
            restoration.groups.insert(known.group, Arc::new(FrozenGroup::saved(known)));
        }
    }
}

impl State {
    pub(crate) fn restoration(&self, shard: ShardId) -> &Restoration {
        &self.machines[usize::from(shard)].restoration
    }

    pub(crate) fn frozen_group(&self, id: GroupId) -> Option<&FrozenGroup> {
        self.restoration(self.layout.group_shard(id)).groups.get(&id).map(Arc::as_ref)
    }

    /// The first generation of this direct conversation that the relays may take.
    ///
    /// Devices still hold the generations that were lost, and cannot enter a second group under one id.
    /// No backup knows them all, so a restore goes on from a number that grows with the time.
    pub(crate) fn first_generation(&self, id: GroupId) -> u32 {
        let restoration = self.restoration(self.layout.group_shard(id));
        restoration.backup.as_ref().map_or(0, |_| (restoration.began_ms / GENERATION_MS) as u32)
    }

    /// Whether this device of an account came from a backup.
    pub(crate) fn predates_restore(&self, account: AccountId, device: &ListedDevice) -> bool {
        device.enrolled_ms < self.restoration(self.layout.account_shard(account)).began_ms
    }

    pub(crate) fn needs_step(&self, shard: ShardId, step: &RestoreStep) -> Result<bool, Denial> {
        self.machines[usize::from(shard)].needs(step)
    }

    /// Whether every shard has all of a backup.
    pub(crate) fn is_restored(&self) -> bool {
        self.machines.iter().all(|it| it.restoration.is_finished)
    }

    /// Whether the directory has only a part of one, and so may lack a revocation or a block.
    pub(crate) fn is_restoring(&self) -> bool {
        self.machines.iter().any(|it| it.restoration.backup.is_some()) && !self.is_restored()
    }
}
