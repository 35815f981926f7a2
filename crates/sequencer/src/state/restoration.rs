//! Filling an empty shard from a backup, and the groups that this leaves frozen.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use hawser_protocol::wire::restore_step::Stage;
use hawser_protocol::wire::{BackupPage, LastKnown, ListEntry, Message, Reason, RestoreStep};
use hawser_protocol::{AccountId, Denial, DeviceId, GroupId, ListedDevice};
use serde::{Deserialize, Serialize};

use super::frozen::{self, FrozenGroup, GROUP_ITEMS};
use super::held_reports::HeldReports;
use super::{State, StateMachine};
use crate::format::V15;
use crate::generations::Generations;
use crate::layout::ShardId;
use crate::paged_map::PagedMap;
use crate::phase::Phase;

/// Entries of format 15 share this much room among all of a shard's groups that the backup lacks.
const UNSAVED_ITEMS: usize = 4 << 20;
/// At one generation in this time, a direct conversation's 24 bits last until 2097.
const GENERATION_MS: u64 = 4 * 60 * 1000;

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Restoration {
    /// The hash of the backup, once a restore has begun. While one is only awaited, it is [`Self::AWAITED`].
    backup: Option<Bytes>,
    pub(super) began_ms: u64,
    /// The numbers of the pages that have been applied, until it is finished.
    pages: BTreeSet<u64>,
    is_finished: bool,
    /// One whose id a live group has counts for nothing.
    groups: PagedMap<GroupId, Arc<FrozenGroup>>,
    unsaved_items: usize,
    /// The items that each device's reports have added to them. A snapshot of format 16 has it apart.
    #[serde(skip)]
    pub(super) reported: PagedMap<DeviceId, u64>,
    /// The same for entries of format 15, whose snapshots have no place for it. So nodes may differ here.
    #[serde(skip)]
    reported_in_15: PagedMap<DeviceId, u64>,
    /// Only entries of format 16 add to these, and its snapshots have them apart.
    #[serde(skip)]
    pub(super) held: PagedMap<GroupId, Arc<HeldReports>>,
    /// Likewise. The backup was made no earlier than this.
    #[serde(skip)]
    pub(super) saved_ms: u64,
    /// The frozen group of which each id has been permitted as the successor. It is derived from the groups.
    #[serde(skip)]
    predecessors: PagedMap<GroupId, GroupId>,
}

impl Restoration {
    /// In the place of a hash, it makes a first step say only that a restore is awaited.
    pub(crate) const AWAITED: &[u8] = b"awaited";

    /// Whether there has been a restore, and it began after this time.
    pub(crate) fn follows(&self, time_ms: u64) -> bool {
        time_ms < self.began_ms
    }

    pub(crate) fn has_begun(&self) -> bool {
        self.backup.as_ref().is_some_and(|it| *it != Self::AWAITED)
    }

    /// Whether the log says that the cluster was founded for a restore.
    pub(crate) fn is_awaited(&self) -> bool {
        self.backup.is_some()
    }

    /// Whether an entry of format 15 can keep the first report of a group that the backup lacks.
    pub(crate) fn has_common_room(&self) -> bool {
        self.unsaved_items < UNSAVED_ITEMS
    }

    /// Whether a report of this device's waits for a roll that shows it.
    pub(crate) fn holds_report(&self, group: GroupId, device: DeviceId) -> bool {
        self.held.get(&group).is_some_and(|it| it.has(device))
    }

    /// Takes a report from an entry of this format, and counts what it adds against its device. Says
    /// whether a restart may have been waiting for it.
    pub(super) fn take_report(&mut self, version: u8, device: DeviceId, known: &LastKnown) -> bool {
        let before = self.groups.get(&known.group).map(|it| it.items());
        let named = known.roll.as_ref().map_or(0, |it| it.facts.len() + it.witnesses().count());
        if named > 0 && before.is_none() && (version > V15 || self.has_common_room()) {
            self.groups.insert(known.group, Arc::default());
            if version <= V15 {
                self.unsaved_items += named + known.going.len() + GROUP_ITEMS;
            }
        }
        let Some(group) = self.groups.get_mut(&known.group).map(Arc::make_mut) else {
            return false;
        };
        let mut ends_wait = group.take(device, known);
        if known.successor.is_some() && group.may_ask(device) {
            group.asker = Some(device);
        }
        let mut added = group.items().saturating_sub(before.unwrap_or(0)) as u64;
        if version > V15 && frozen::has_facts(known) {
            let mut held = self.held.get(&known.group).cloned().unwrap_or_default();
            if frozen::claims_seat(device, known) && !group.hears(device) {
                let before = held.items();
                Arc::make_mut(&mut held).hold(device, known);
                added += held.items().saturating_sub(before) as u64;
            }
            ends_wait |= Arc::make_mut(&mut held).release(group);
            match held.items() {
                0 => drop(self.held.remove(&known.group)),
                _ => drop(self.held.insert(known.group, held)),
            }
        }
        if added > 0 {
            let counts = if version > V15 { &mut self.reported } else { &mut self.reported_in_15 };
            counts.insert(device, counts.get(&device).unwrap_or(&0) + added);
        }
        ends_wait
    }

    pub(super) fn await_devices(&mut self, group: GroupId, epoch: u64, devices: &[DeviceId]) {
        if let Some(group) = self.groups.get_mut(&group).map(Arc::make_mut) {
            devices.iter().for_each(|it| group.await_device(*it, epoch));
        }
    }

    /// A compare-and-set, so that of two admins only one makes a group.
    pub(super) fn permit(
        &mut self,
        id: GroupId,
        replaces: Option<GroupId>,
        successor: (DeviceId, GroupId),
    ) {
        if let Some(group) = self.groups.get_mut(&id).map(Arc::make_mut)
            && group.successor.map(|it| it.1) == replaces
        {
            group.successor = Some(successor);
            replaces.inspect(|it| _ = self.predecessors.remove(it));
            self.predecessors.insert(successor.1, id);
        }
    }

    pub(super) fn index_successors(&mut self) {
        for (id, group) in self.groups.iter_from(&GroupId::default()) {
            group.successor.inspect(|it| _ = self.predecessors.insert(it.1, *id));
        }
    }
}

impl StateMachine {
    /// Whether this step has yet to be taken, or why it cannot be.
    fn needs(&self, step: &RestoreStep) -> Result<bool, Denial> {
        let Restoration { backup, pages, is_finished, .. } = &self.restoration;
        let is_empty = self.shard.directory.is_empty() && self.shard.groups.is_empty();
        match (backup.as_ref().filter(|it| **it != Restoration::AWAITED), step.stage()) {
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

    pub(super) fn apply_restore(&mut self, version: u8, step: RestoreStep, time_ms: u64) {
        if self.needs(&step) != Ok(true) {
            return;
        }
        let restoration = &mut self.restoration;
        match step.stage() {
            Stage::Check => {}
            Stage::Begin if step.backup == Restoration::AWAITED => {
                restoration.backup = Some(step.backup)
            }
            Stage::Begin => {
                (restoration.backup, restoration.began_ms) = (Some(step.backup), time_ms)
            }
            Stage::Page => {
                restoration.pages.insert(step.number);
                self.restore_page(version, step.page.unwrap_or_default(), time_ms);
            }
            Stage::Finish => (restoration.pages, restoration.is_finished) = (BTreeSet::new(), true),
        }
    }

    fn restore_page(&mut self, version: u8, page: BackupPage, time_ms: u64) {
        let Self { shard, push, blocks, decrees, restoration, .. } = self;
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
            // Release 0.2.0 knows neither of these, and its nodes may be applying the same entry.
            if version > V15 {
                let last = saved.list.entries.last().and_then(|it| ListEntry::decode(&it[..]).ok());
                restoration.saved_ms = last.map_or(0, |it| it.time_ms).max(restoration.saved_ms);
                saved.bars.iter().for_each(|it| shard.directory.bar(it, time_ms));
                saved.subscribers.iter().for_each(|it| push.restore(it, time_ms));
            }
            saved
                .blocks
                .into_iter()
                .for_each(|it| _ = blocks.replace(saved.list.account, &it.into()));
        }
        for known in &page.groups {
            restoration.groups.insert(known.group, Arc::new(FrozenGroup::saved(known)));
            known.successor.inspect(|it| _ = restoration.predecessors.insert(*it, known.group));
        }
    }
}

impl State {
    pub(crate) fn restoration(&self, shard: ShardId) -> &Restoration {
        &self.machines[usize::from(shard)].restoration
    }

    /// An id is live or frozen, never both. A report can race a Create into the log, and the live group wins.
    pub(crate) fn frozen_group(&self, id: GroupId) -> Option<&FrozenGroup> {
        let frozen = self.restoration(self.layout.group_shard(id)).groups.get(&id);
        frozen.filter(|_| self.group(id).is_none()).map(Arc::as_ref)
    }

    /// The frozen groups that have been permitted this successor. An honest founder's id has only one.
    pub(crate) fn predecessors(&self, id: GroupId) -> impl Iterator<Item = GroupId> {
        self.machines.iter().filter_map(move |it| it.restoration.predecessors.get(&id).copied())
    }

    /// A shard's frozen groups from this id on, in order.
    pub(crate) fn frozen_groups_from(
        &self,
        shard: ShardId,
        first: GroupId,
    ) -> impl Iterator<Item = (GroupId, &FrozenGroup)> {
        let ids = self.restoration(shard).groups.iter_from(&first).map(|(id, _)| *id);
        ids.filter_map(|id| Some((id, self.frozen_group(id)?)))
    }

    /// The items that all of a person's devices, past and present, have added to frozen groups, and
    /// how many lookups it took to find that.
    pub(crate) fn reported_by(&self, person: AccountId) -> (u64, usize) {
        let account = self.account(person);
        let shards = self.machines.iter().map(|it| &it.restoration);
        let counts = shards.flat_map(|it| [&it.reported, &it.reported_in_15]);
        let items = counts.flat_map(|it| account.devices().iter().filter_map(|of| it.get(&of.id)));
        (items.sum(), account.devices().len() * self.machines.len())
    }

    /// Those under which this direct conversation may begin.
    ///
    /// No backup knows the ones that were lost, so a restore goes on from a number that grows with the
    /// time. A device of release 0.2.0 needs a conversation to be continued under a higher one.
    pub(crate) fn generations(&self, id: GroupId) -> Generations {
        let shard = self.layout.group_shard(id);
        let restoration = self.restoration(shard);
        let least = restoration.has_begun().then_some(restoration.began_ms / GENERATION_MS);
        // A new cluster's mark is zero.
        let branch =
            self.shard(shard).continuity.branch().filter(|it| it.1 != 0 || least.is_some());
        Generations { branch: branch.map(|(id, _)| id), least: least.unwrap_or(0) as u32 }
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

    pub(crate) fn is_directory_empty(&self) -> bool {
        self.directories().all(|it| it.is_empty())
    }

    pub(crate) fn phase(&self) -> Phase {
        self.phase
    }

    pub(crate) fn await_restore(&mut self) {
        self.awaits_restore = true;
        self.update_phase();
    }

    pub(super) fn update_phase(&mut self) {
        let is_logged = self.machines.iter().any(|it| it.restoration.is_awaited());
        self.phase = if self.is_restored() {
            Phase::Open
        } else if self.machines.iter().any(|it| it.restoration.has_begun()) {
            Phase::Restoring
        } else if (self.awaits_restore || is_logged) && self.is_directory_empty() {
            Phase::AwaitingRestore
        } else {
            Phase::Open
        };
    }
}
