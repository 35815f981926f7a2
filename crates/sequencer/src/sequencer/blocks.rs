//! Keeping an account's block list, and passing it between the account's devices.

use std::sync::Arc;
use std::time::Duration;

use hawser_protocol::wire::{BlockList, Reason};
use hawser_protocol::{AccountId, Denial};

use super::Sequencer;
use crate::entry::Action;
use crate::origin::Origin;
use crate::output::Output;

/// A person may have one list logged this often, after a burst of eight.
const EVERY: Duration = Duration::from_secs(2);
const BURST: Duration = EVERY.saturating_mul(7);

impl Sequencer {
    pub(super) fn take_block_list(
        &mut self,
        origin: Origin,
        mut list: BlockList,
    ) -> Result<(), Denial> {
        let (account, now) = (self.state.vouched(origin.device)?.account, self.now);
        // After a rollback a device's version is ahead, but a thief must not use the numbers up.
        // The slack is for a list that was dated by a clock ahead of this one.
        if !list.fits() || list.version > now.wall_ms.saturating_mul(2) {
            return Err(Reason::TooLarge.because("the block list, or its version, is too large"));
        }
        if let Some(kept) = self.state.block_list(account).filter(|it| it.version >= list.version) {
            self.notify(origin, kept.clone());
            return Ok(());
        }
        let shard = self.state.layout.account_shard(account);
        let leadership = self.leadership(shard)?;
        if leadership.proposed_block_lists.get(&account).is_some_and(|it| *it >= list.version) {
            // This one was made without that one, which its sender is about to be told of.
            return Ok(());
        }
        let buckets = &mut leadership.block_lists;
        if buckets.wait(account.into(), BURST, now.instant).is_some() {
            return Err(Reason::Unavailable.because("the block list is changing too often"));
        }
        buckets.charge(account.into(), EVERY, BURST + EVERY, now.instant);
        // The date lets a device tell the groups that began after a block from those that the user had.
        list.version = list.version.max(now.wall_ms);
        leadership.proposed_block_lists.insert(account, list.version);
        self.propose(shard, Action::Block(account, Arc::new(list)));
        Ok(())
    }

    pub(super) fn announce_block_list(&mut self, account: AccountId, list: &BlockList) {
        if let Ok(leadership) = self.leadership(self.state.layout.account_shard(account)) {
            leadership.proposed_block_lists.remove(&account);
        }
        for device in self.state.account(account).valid_devices() {
            let notice = Box::new(list.clone().into());
            self.out.push_back(Output::Push { to: device.id, notice });
        }
    }
}
