//! Reading the directory for a backup, and restoring it, each a page at a time.

use std::sync::Arc;

use bytes::Bytes;
use hawser_protocol::wire::{DeviceList, DirectoryPage, Message, Reason, Retention, SavedAccount};
use hawser_protocol::{Account, AccountId, Denial, handle};

use super::Sequencer;
use crate::entry::{Action, RestoredAccount};
use crate::layout::{Layout, ShardId};
use crate::origin::Now;
use crate::state::Merge;

/// A page ends with the account that takes it past this size.
const PAGE_BYTES: usize = 1 << 20;

/// A page of a backup that is ready to be logged.
pub struct Restore {
    shard: ShardId,
    accounts: Arc<[RestoredAccount]>,
    revoked_clerks: Vec<Bytes>,
    retention: Retention,
}

impl Restore {
    /// Checks that a page fits this layout. The caller checks the authority's signature.
    pub fn new(page: DirectoryPage, layout: Layout) -> Result<Self, Denial> {
        let misplaced = || Reason::Invalid.because("the backup was made with other shards");
        let shard = (0..layout.shards()).find(|it| u32::from(*it) == page.shard);
        let shard = shard.ok_or_else(misplaced)?;
        let check = |SavedAccount { list, blocks }| {
            let DeviceList { account: id, entries, .. } = list;
            let skeleton = handle::skeleton(Account::replay(id, &entries)?.handle());
            match layout.account_shard(id) == shard {
                true => Ok(RestoredAccount { id, skeleton, entries, blocks: blocks.map(Arc::new) }),
                false => Err(misplaced()),
            }
        };
        let accounts = page.accounts.into_iter().map(check).collect::<Result<_, _>>()?;
        Ok(Self {
            shard,
            accounts,
            revoked_clerks: page.revoked_clerks,
            retention: page.retention.unwrap_or_default(),
        })
    }
}

impl Sequencer {
    /// A shard's next accounts, or none after the last. `None` if there is no such shard.
    pub fn directory_page(
        &self,
        shard: ShardId,
        after: Option<AccountId>,
    ) -> Option<DirectoryPage> {
        let state = (shard < self.state.layout.shards()).then(|| self.state.shard(shard))?;
        let (mut accounts, mut bytes) = (Vec::new(), 0);
        for id in
            state.directory.ids_from(after.unwrap_or_default()).filter(|id| Some(*id) != after)
        {
            let list =
                DeviceList { account: id, from: 0, entries: state.directory.entries(id).into() };
            let account = SavedAccount { list, blocks: self.state.block_list(id).cloned() };
            bytes += account.encoded_len();
            accounts.push(account);
            if bytes >= PAGE_BYTES {
                break;
            }
        }
        let revoked_clerks = state.revoked_clerks.keys().cloned().collect();
        let retention = Some(self.retention().clone()).filter(|it| it.serial > 0);
        Some(DirectoryPage { shard: shard.into(), accounts, revoked_clerks, retention })
    }

    /// Logs a page, if this node leads its shard, and returns whether it does.
    pub fn propose_restore(&mut self, now: Now, restore: &Restore) -> bool {
        self.now = now;
        // Clerks go first, so that no invitation of a revoked one is ever open.
        for key in &restore.revoked_clerks {
            if !self.state.shard(restore.shard).revoked_clerks.contains(key) {
                self.propose(restore.shard, Action::RevokeClerk(key.clone()));
            }
        }
        if self.lacks_retention(restore) {
            self.propose(restore.shard, Action::Retain(restore.retention.clone()));
        }
        self.propose(restore.shard, Action::Restore(restore.accounts.clone()));
        self.leadership(restore.shard).is_ok()
    }

    /// The accounts of a page that cannot be restored, once all the rest has been applied.
    pub fn restore_conflicts(&self, restore: &Restore) -> Option<Vec<AccountId>> {
        let (state, mut conflicts) = (self.state.shard(restore.shard), Vec::new());
        for account in restore.accounts.iter() {
            let kept = self.state.block_list(account.id).map_or(0, |it| it.version);
            match state.directory.merge(account) {
                _ if account.blocks.as_ref().is_some_and(|it| it.version > kept) => return None,
                Merge::Take(_) => return None,
                Merge::Conflict => conflicts.push(account.id),
                Merge::Present => {}
            }
        }
        let has_clerks = restore.revoked_clerks.iter().all(|it| state.revoked_clerks.contains(it));
        (has_clerks && !self.lacks_retention(restore)).then_some(conflicts)
    }

    /// A period that has been set in this cluster stands.
    fn lacks_retention(&self, restore: &Restore) -> bool {
        self.retention().serial == 0 && restore.retention.serial > 0
    }
}
