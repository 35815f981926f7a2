//! Keeping an account's block list, and passing it between the account's devices.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use hawser_protocol::limits::BLOCKS;
use hawser_protocol::wire::{Block, BlockList, Message, Reason};
use hawser_protocol::{AccountId, Denial};

use super::Sequencer;
use crate::entry::Action;
use crate::origin::Origin;
use crate::output::Output;

/// What a request takes from its person's token bucket; what is added for each of its bytes, each fact that
/// is already kept, and each byte of a whole list in answer; and the bucket's size.
const REQUEST: Duration = Duration::from_millis(20);
const OFFERED_BYTE: Duration = Duration::from_micros(40);
const KEPT_FACT: Duration = Duration::from_micros(20);
const ANSWERED_BYTE: Duration = Duration::from_micros(5);
const BURST: Duration = Duration::from_secs(14);

impl Sequencer {
    pub(super) fn take_block_list(
        &mut self,
        origin: Origin,
        list: BlockList,
    ) -> Result<(), Denial> {
        let (account, now) = (self.state.vouched(origin.device)?.account, self.now);
        if !list.fits() || list.len() > BLOCKS {
            return Err(Reason::TooLarge.because("the block list is too large"));
        }
        let shard = self.state.layout.account_shard(account);
        let buckets = &mut self.leadership(shard)?.block_lists;
        if buckets.wait(account.into(), BURST, now.instant).is_some() {
            return Err(Reason::Unavailable.because("the block list is changing too often"));
        }

        let empty = BlockList::default();
        let kept = self.state.block_list(account).unwrap_or(&empty);
        let mut cost =
            REQUEST + OFFERED_BYTE * list.encoded_len() as u32 + KEPT_FACT * kept.len() as u32;
        let news = match list.version {
            0 => Some(kept.news_in(&list)).filter(|it| !it.is_empty()),
            version => (version > kept.version).then(|| difference(kept, list, now.wall_ms)),
        };
        match news {
            Some(news) => self.propose(shard, Action::MergeBlocks(account, Arc::new(news))),
            None => {
                cost += ANSWERED_BYTE * kept.encoded_len() as u32;
                self.notify(origin, kept.clone());
            }
        }
        self.leadership(shard)?.block_lists.charge(account.into(), cost, BURST + cost, now.instant);
        Ok(())
    }

    pub(super) fn announce_block_list(&mut self, account: AccountId, list: &BlockList) {
        for device in self.state.account(account).valid_devices() {
            let notice = Box::new(list.clone().into());
            self.out.push_back(Output::Push { to: device.id, notice });
            self.push.check_device_soon(device.id, self.now.instant);
        }
    }
}

/// What to merge into a list so that it has the wanted entries, which have no ids.
fn difference(kept: &BlockList, wanted: BlockList, now_ms: u64) -> BlockList {
    let key = |it: &Block| (it.account, it.group);
    let [old, new] = [kept, &wanted].map(|it| BTreeSet::from_iter(it.entries.iter().map(key)));
    let lifted = kept.entries.iter().filter(|it| !new.contains(&key(it))).cloned().collect();
    let added = wanted.entries.into_iter().filter(|it| !old.contains(&key(it)));
    let entries = added.map(|it| Block { id: now_ms % Block::FIRST_ID, ..it }).collect();
    BlockList { entries, lifted, ..BlockList::default() }
}
