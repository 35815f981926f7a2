//! The block lists of one shard's accounts. The shard merges into each what its devices add.

use std::sync::Arc;

use foldhash::HashSet;
use hawser_protocol::wire::{Block, BlockList};
use hawser_protocol::{AccountId, DeviceId, GroupId};
use serde::{Deserialize, Serialize};

use super::State;
use crate::layout::ShardId;
use crate::paged_map::PagedMap;

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct BlockLists(PagedMap<AccountId, Arc<IndexedList>>);

/// It is stored as the list alone.
#[derive(Debug, Serialize, Deserialize)]
#[serde(from = "BlockList")]
struct IndexedList {
    list: BlockList,
    /// Whom it blocks. A commit may add thousands of people, and each of their lists is consulted.
    #[serde(skip)]
    blocked: HashSet<AccountId>,
    /// Their handles. One whose account a restore has lost may be invited again under hers.
    #[serde(skip)]
    handles: HashSet<String>,
}

impl From<BlockList> for IndexedList {
    fn from(list: BlockList) -> Self {
        let people = list.entries.iter().filter(|it| it.blocked().is_some());
        let handles = people.map(|it| it.handle.clone()).collect();
        Self { blocked: list.entries.iter().filter_map(Block::blocked).collect(), handles, list }
    }
}

impl BlockLists {
    /// Returns whether the list is later than the account's, which it then replaces.
    pub(super) fn replace(&mut self, account: AccountId, list: &Arc<BlockList>) -> bool {
        let is_later = list.version > self.0.get(&account).map_or(0, |it| it.list.version);
        if is_later {
            self.0.insert(account, Arc::new(BlockList::clone(list).into()));
        }
        is_later
    }

    /// Returns what the account's devices are to be told. The version follows the log's time, so
    /// that none is used again after a rollback.
    pub(super) fn merge(
        &mut self,
        account: AccountId,
        news: &BlockList,
        time_ms: u64,
    ) -> BlockList {
        let mut list = self.0.get(&account).map(|it| it.list.clone()).unwrap_or_default();
        let (base, version) = (Some(list.version), time_ms.max(list.version + 1));
        list.merge(news);
        list.version = version;
        let entries = list.entries.clone();
        self.0.insert(account, Arc::new(list.into()));
        BlockList { version, entries, base, ..news.clone() }
    }
}

impl State {
    pub(crate) fn block_lists(&self, shard: ShardId) -> &BlockLists {
        &self.machines[usize::from(shard)].blocks
    }

    pub(crate) fn block_list(&self, account: AccountId) -> Option<&BlockList> {
        self.indexed_list(account).map(|it| &it.list)
    }

    fn indexed_list(&self, account: AccountId) -> Option<&IndexedList> {
        self.block_lists(self.layout.account_shard(account)).0.get(&account).map(Arc::as_ref)
    }

    /// Whether this person keeps the place in which she was given a seat at this epoch.
    pub(crate) fn keeps_place(&self, person: AccountId, group: GroupId, epoch: u64) -> bool {
        let place = self.group(group).and_then(|it| it.places.as_of(person, epoch));
        let since = place.map_or(epoch, |it| it.since);
        self.block_list(person).is_some_and(|list| list.keeps(group, since))
    }

    /// Whether this person has blocked the owner of that device. Nobody can block herself.
    pub(crate) fn has_blocked(&self, person: AccountId, device: DeviceId) -> bool {
        let list = self.indexed_list(person).filter(|it| !it.blocked.is_empty());
        let Some(IndexedList { blocked, handles, .. }) = list else { return false };
        let is_named = |it| self.directory(it).handle(it).is_some_and(|it| handles.contains(&it));
        let is_blocked =
            |it| blocked.contains(&it) || (self.restored_ms().is_some() && is_named(it));
        self.person(device).is_some_and(|owner| owner != person && is_blocked(owner))
    }
}
