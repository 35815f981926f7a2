//! The block lists of one shard's accounts. Devices edit them, and the shard keeps the latest of each.

use std::sync::Arc;

use hawser_protocol::wire::BlockList;
use hawser_protocol::{AccountId, DeviceId};
use serde::{Deserialize, Serialize};

use super::State;
use crate::layout::ShardId;
use crate::paged_map::PagedMap;

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct BlockLists(PagedMap<AccountId, Arc<BlockList>>);

impl BlockLists {
    /// Returns whether the list is later than the account's, which it then replaces.
    pub(super) fn replace(&mut self, account: AccountId, list: &Arc<BlockList>) -> bool {
        let is_later = list.version > self.0.get(&account).map_or(0, |it| it.version);
        if is_later {
            self.0.insert(account, Arc::clone(list));
        }
        is_later
    }
}

impl State {
    pub(crate) fn block_lists(&self, shard: ShardId) -> &BlockLists {
        &self.machines[usize::from(shard)].blocks
    }

    pub(crate) fn block_list(&self, account: AccountId) -> Option<&BlockList> {
        self.block_lists(self.layout.account_shard(account)).0.get(&account).map(Arc::as_ref)
    }

    /// Whether this person has blocked the owner of that device.
    pub(crate) fn has_blocked(&self, person: AccountId, device: DeviceId) -> bool {
        let list = self.block_list(person);
        list.is_some_and(|list| self.person(device).is_some_and(|owner| list.blocks(owner)))
    }
}
