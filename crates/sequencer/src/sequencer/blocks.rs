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
        list: BlockList,
    ) -> Result<(), Denial> {
        let (account, now) = (self.state.vouched(origin.device)?.account, self.now);
        // After a rollback a device's version is ahead, but a thief must not use the numbers up.
        if !list.fits() || list.version > now.wall_ms {
            return Err(Reason::TooLarge.because("the block list, or its version, is too large"));
        }
        if let Some(kept) = self.state.block_list(account).filter(|it| it.version >= list.version) {
            self.notify(origin, kept.clone());
            return Ok(());
        }
        let shard = self.state.layout.account_shard(account);
        let buckets = &mut self.leadership(shard)?.block_lists;
        if buckets.wait(account.into(), BURST, now.instant).is_some() {
            return Err(Reason::Unavailable.because("the block list is changing too often"));
        }
        buckets.charge(account.into(), EVERY, BURST + EVERY, now.instant);
        self.propose(shard, Action::Block(account, Arc::new(list)));
        Ok(())
    }

    pub(super) fn announce_block_list(&mut self, account: AccountId, list: &BlockList) {
        for device in self.state.account(account).valid_devices() {
            let notice = Box::new(list.clone().into());
            self.out.push_back(Output::Push { to: device.id, notice });
        }
    }
}
