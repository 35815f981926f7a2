//! Reading the directory for a backup, and restoring it, each a page at a time.
//!
//! A backup needs no snapshot. Accounts and groups are independent of each other, so pages that are
//! read one after another hold all that was applied before the first.

use bytes::Bytes;
use hawser_protocol::wire::last_known::Roll;
use hawser_protocol::wire::{
    BackupPage, LastKnown, LastResort, Message, Reason, RestoreStep, SavedAccount, SavedSubscriber,
    restore_step,
};
use hawser_protocol::{AccountId, Denial, GroupId};
use serde::{Deserialize, Serialize};

use super::Sequencer;
use super::lookups::list_from;
use crate::decree::Decrees;
use crate::entry::Action;
use crate::layout::ShardId;
use crate::origin::Now;
use crate::phase::Phase;
use crate::state::{Group, Restoration};

/// A page ends with the item that takes it past this size. It becomes one entry of a log.
const PAGE_BYTES: usize = 256 << 10;
/// The most by which an operator's clock moves a log's time on. More needs right clocks, as it cannot be undone.
const TIME_STEP_MS: u64 = 10 * 60 * 1000;

/// Where a shard's next page begins.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum BackupCursor {
    /// With what the operator and the authority have revoked.
    #[default]
    Start,
    /// At this group.
    Groups(GroupId),
    /// At this one, of those that an earlier restore froze.
    FrozenGroups(GroupId),
    /// At the account whose handle has this skeleton.
    Accounts(String),
}

impl Sequencer {
    /// A page of a shard, and where the next begins if there is one.
    pub fn backup_page(
        &self,
        shard: ShardId,
        from: BackupCursor,
    ) -> Result<(BackupPage, Option<BackupCursor>), Denial> {
        use BackupCursor::{Accounts, FrozenGroups, Groups, Start};
        self.check_shard(shard.into())?;
        self.phase().check_open()?;
        let (state, mut page) = (self.state.shard(shard), BackupPage::default());
        page.shard = shard.into();
        let next = match from {
            Start => {
                // A restore logs a new count of the nodes, which takes the place of all earlier ones.
                let Decrees {
                    revoked_edges,
                    operator_generation,
                    invitations_voided_ms: _,
                    node_counts: _,
                } = self.state.decrees(shard);
                page.revoked_clerks = state.revoked_clerks.keys().cloned().collect();
                page.revoked_edges = revoked_edges.iter().cloned().collect();
                page.operator_generation = *operator_generation;
                page.invitations_voided_ms = self.voided_ms(shard);
                page.retention = Some(self.retention().clone()).filter(|it| it.serial > 0);
                Some(Groups(GroupId::default()))
            }
            Groups(first) => {
                let groups = state.groups_from(first);
                let rest = fill(&mut page.groups, groups, |id, it| self.last_known(*id, it));
                Some(rest.map_or(FrozenGroups(GroupId::default()), Groups))
            }
            FrozenGroups(first) => {
                let groups = self.state.frozen_groups_from(shard, first);
                let rest = fill(&mut page.groups, groups, |id, it| {
                    it.save(*id, it.successor.map(|it| it.1).filter(|it| self.has_made(*it)))
                });
                Some(rest.map_or(Accounts(String::new()), FrozenGroups))
            }
            Accounts(first) => {
                let accounts = state.directory.accounts_from(&first);
                let rest = fill(&mut page.accounts, accounts, |it, id| self.save_account(id, it));
                rest.map(|skeleton| Accounts(skeleton.into()))
            }
        };
        Ok((page, next))
    }

    fn save_account(&self, id: AccountId, skeleton: &str) -> SavedAccount {
        let account = self.state.account(id);
        let last_resorts = account.valid_devices().filter_map(|listed| {
            let device = self.state.device(listed.id).filter(|it| !it.last_resort.is_empty())?;
            let (key_package, stocked_ms) = (device.last_resort.clone(), device.last_resort_ms);
            Some(LastResort { device: listed.id, key_package, stocked_ms })
        });
        let subscribers = account.valid_devices().filter_map(|listed| {
            let live = self.state.subscriber(listed.id).filter(|it| !it.is_dropped)?;
            let subscription = Some((*live.subscription).clone());
            Some(SavedSubscriber { device: listed.id, subscription })
        });
        SavedAccount {
            subscribers: subscribers.collect(),
            bars: account
                .valid_devices()
                .filter_map(|it| self.state.directory(id).bar_of(it.id))
                .collect(),
            list: list_from(id, self.state.directory(id).entries(id), 0),
            skeleton: skeleton.into(),
            blocks: self.state.block_list(id).cloned(),
            last_resorts: last_resorts.collect(),
        }
    }

    fn last_known(&self, id: GroupId, group: &Group) -> LastKnown {
        // Either of its two people may begin the next direct conversation, so nothing is kept of one.
        if id.is_direct() {
            return LastKnown::default();
        }
        let mut staying = Vec::from_iter(group.members().filter(|it| !group.is_departing(*it)));
        staying.sort_unstable();
        let members = staying.into_iter().map(|it| (it, self.state.person(it).unwrap_or_default()));
        let reserved = group.places.vacancies().filter(|it| !group.is_striking(*it));
        let roll = Some(Box::new(Roll::new(&group.policy, members, reserved)));
        LastKnown { group: id, epoch: group.epoch(), roll, ..LastKnown::default() }
    }

    /// Logs a step that the authority has signed, given with its bytes, if `may_log`. Says whether
    /// it has been applied. Only the leader of its shard answers.
    pub fn restore_step(
        &mut self,
        now: Now,
        (step, encoded): (&RestoreStep, &Bytes),
        may_log: bool,
    ) -> Result<bool, Denial> {
        self.now = now;
        let shard = self.check_shard(step.shard)?;
        self.leadership(shard)?;
        let is_needed = self.state.needs_step(shard, step)?;
        let has_begun = self.state.restoration(shard).has_begun();
        let (not_before_ms, clock_ms) =
            if has_begun { (0, 0) } else { (step.not_before_ms, step.clock_ms) };
        self.check_may_begin(shard, clock_ms)?;
        if is_needed && may_log {
            let leadership = self.leadership(shard)?;
            leadership.time_ms = leadership.time_ms.max(not_before_ms);
            self.propose(shard, Action::Restore(encoded.clone()));
        }
        Ok(!is_needed)
    }

    /// Keeps the cluster from opening for as long as its directory is empty.
    pub fn await_restore(&mut self) {
        self.state.await_restore();
    }

    /// Logs that wait in the shards that this node leads, so that a node which has not been told keeps
    /// to it too. Call it now and then.
    pub fn log_awaited_restore(&mut self, now: Now) {
        self.now = now;
        // Release 0.2.0 would take it for the beginning of a restore.
        if self.phase() != Phase::AwaitingRestore || self.versions.in_force < hawser_protocol::V7 {
            return;
        }
        for shard in 0..self.state.layout.shards() {
            if self.leadership(shard).is_ok() && !self.state.restoration(shard).is_awaited() {
                let (stage, backup) =
                    (restore_step::Stage::Begin.into(), Restoration::AWAITED.into());
                let step =
                    RestoreStep { shard: shard.into(), stage, backup, ..RestoreStep::default() };
                self.propose(shard, Action::Restore(step.encode_to_vec().into()));
            }
        }
    }

    /// The cluster's phase, by what this node has applied.
    pub fn phase(&self) -> Phase {
        self.state.phase()
    }

    /// Whether every shard has finished a restore.
    pub fn is_restored(&self) -> bool {
        self.state.is_restored()
    }

    /// What is dated before a restore is taken to come from the lost cluster. So a restore begins only
    /// at a time that is later than all of that, and a log that is a little behind is moved on.
    fn check_may_begin(&self, shard: ShardId, clock_ms: u64) -> Result<(), Denial> {
        match clock_ms.saturating_sub(self.log_time_ms(shard)) {
            ..=TIME_STEP_MS => Ok(()),
            behind_ms => Err(Reason::Invalid.because(format!(
                "the relays' time is {} minutes behind the backup's, or this machine's. Put right \
                 the clocks that are wrong, and see `hawser admin status`",
                behind_ms / 60_000
            ))),
        }
    }

    fn check_shard(&self, number: u32) -> Result<ShardId, Denial> {
        let shard = (0..self.state.layout.shards()).find(|it| u32::from(*it) == number);
        shard.ok_or_else(|| Reason::Invalid.because("the federation has no such shard"))
    }
}

/// Saves items until a page is full, but for those that come to nothing. Returns the next one's key.
fn fill<K, V, T: Message + Default + PartialEq>(
    page: &mut Vec<T>,
    items: impl Iterator<Item = (K, V)>,
    save: impl Fn(&K, V) -> T,
) -> Option<K> {
    let mut bytes = 0;
    for (key, item) in items {
        if bytes >= PAGE_BYTES {
            return Some(key);
        }
        let saved = save(&key, item);
        bytes += saved.encoded_len();
        page.extend(Some(saved).filter(|it| *it != T::default()));
    }
    None
}
