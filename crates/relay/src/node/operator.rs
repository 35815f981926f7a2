//! What an operator can ask of a node, besides changes to the cluster.

use bytes::Bytes;
use hawser_cluster::ShardId;
use hawser_protocol::wire::{BackupPage, ClerkRevocation, Request, RestoreStep};
use hawser_protocol::{Denial, DeviceId, GroupId};
use hawser_sequencer::{
    AccountQuery, AccountReport, BackupCursor, Decree, Decrees, GroupReport, HaltCause, HaltCounts,
    HaltReport, Phase, Rollback,
};

use super::Node;
use crate::consensus::Leadership;
use crate::link::{Caller, SessionId};

/// No gateway has this session's index, so whatever is said to it goes nowhere.
const NOBODY: Caller =
    Caller { session: SessionId(u64::MAX), device: DeviceId::from_bytes([0; 16]) };

impl Node {
    /// Describes a group, if there is one. Ask again if its tree is not loaded yet.
    pub fn inspect_group(&mut self, group: GroupId) -> Option<GroupReport> {
        let mut report = self.sequencer.inspect_group(self.now, group);
        report.iter_mut().flat_map(|it| &mut it.halt).for_each(|it| self.blame_disks(it));
        self.drain_sequencer();
        report
    }

    /// Tells the sequencer of a shard's last cold start, and of the hold that the operator has yet to end.
    pub(super) fn note_cold_start(&mut self, shard: u16) {
        let (time, hold) = self.cluster.last_cold_start(ShardId(shard));
        let nonce = (!hold.is_zero()).then(|| self.cluster.restart_nonce());
        self.sequencer.note_cold_start(shard, time, nonce);
    }

    /// Counts the halted groups that this node leads.
    pub fn count_halts(&self) -> HaltCounts {
        self.sequencer.count_halts()
    }

    /// Describes the first of them.
    pub fn list_halts(&self) -> Vec<HaltReport> {
        let mut reports = self.sequencer.list_halts();
        reports.iter_mut().for_each(|it| self.blame_disks(it));
        reports
    }

    /// A commit that is refused for want of room never reaches the sequencer, which blames its sender.
    fn blame_disks(&self, report: &mut HaltReport) {
        if report.cause == HaltCause::TurnsFailed && self.has_refused_commits_lately() {
            report.cause = HaltCause::DisksFull;
            report.failed_turns.retain(|it| it.refusal.is_some());
        }
    }

    /// Bars a member's owner from committing in a group. Once that is saved, it returns the
    /// leadership that says so. Believe it only once a majority has
    /// [confirmed](crate::consensus::Consensus::confirm) that, or a successor may have saved the opposite.
    pub fn suspend(
        &mut self,
        group: GroupId,
        device: DeviceId,
        until_ms: u64,
    ) -> Result<Option<Leadership>, Denial> {
        let saved = self.sequencer.suspend(self.now, group, device, until_ms);
        self.drain_sequencer();
        let shard = ShardId(self.settings.layout.group_shard(group));
        saved.map(|is_saved| self.cluster.leadership(shard).filter(|_| is_saved))
    }

    /// Revokes a clerk in the shards that this node leads, and says whether all shards have saved that.
    pub fn revoke_clerk(&mut self, revocation: &ClerkRevocation) -> bool {
        let is_saved = self.sequencer.revoke_clerk(self.now, &revocation.key);
        self.drain_sequencer();
        is_saved
    }

    /// Logs a decree whose signature has been checked, if this node leads shard 0. Says whether this
    /// node has applied it.
    pub fn decree(&mut self, decree: Decree) -> bool {
        let is_applied = self.decrees().include(&decree);
        self.sequencer.decree(self.now, decree);
        self.drain_sequencer();
        is_applied
    }

    /// The decrees that this node has applied.
    pub fn decrees(&self) -> &Decrees {
        self.sequencer.decrees()
    }

    /// See [`Sequencer::backup_page`](hawser_sequencer::Sequencer::backup_page).
    pub fn backup_page(
        &self,
        shard: u16,
        from: BackupCursor,
    ) -> Result<(BackupPage, Option<BackupCursor>), Denial> {
        self.sequencer.backup_page(shard, from)
    }

    /// See [`Sequencer::restore_step`](hawser_sequencer::Sequencer::restore_step).
    pub fn restore_step(
        &mut self,
        step: (&RestoreStep, &Bytes),
        may_log: bool,
    ) -> Result<bool, Denial> {
        let is_applied = self.sequencer.restore_step(self.now, step, may_log);
        self.drain_sequencer();
        is_applied
    }

    /// Keeps the cluster from opening for as long as its directory is empty.
    pub fn await_restore(&mut self) {
        self.sequencer.await_restore();
    }

    pub(super) fn log_awaited_restore(&mut self) {
        if self.phase() == Phase::AwaitingRestore {
            self.sequencer.log_awaited_restore(self.now);
            self.drain_sequencer();
        }
    }

    /// The cluster's phase, by what this node has applied.
    pub fn phase(&self) -> Phase {
        self.sequencer.phase()
    }

    /// Whether the cluster has all of a backup.
    pub fn is_restored(&self) -> bool {
        self.sequencer.is_restored()
    }

    /// Describes accounts.
    pub fn inspect_accounts(&mut self, query: &AccountQuery) -> Vec<AccountReport> {
        self.sequencer.inspect_accounts(self.now, query)
    }

    /// The latest loss of a shard's entries that the operator has not acknowledged.
    pub fn rollback(&self, shard: u16) -> Option<Rollback> {
        self.sequencer.rollback(shard)
    }

    /// Ends the report of the rollbacks up to this time, in the shards that this node leads.
    pub fn acknowledge_rollbacks(&mut self, until_ms: u64) {
        self.sequencer.acknowledge_rollbacks(self.now, until_ms);
        self.drain_sequencer();
    }

    /// The first few of the devices that the relays refuse, although their lists have them as valid.
    pub fn barred_devices(&self) -> Vec<hawser_protocol::DeviceId> {
        self.sequencer.barred_devices()
    }

    /// Submits a Grant or an Amendment of the authority's, as a device would. It may be lost on
    /// the way, so repeat it until the account shows it.
    pub fn submit_for_operator(&mut self, request: Request) {
        self.submit(NOBODY, request);
    }
}
