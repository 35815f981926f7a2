//! The block lists of one shard's accounts. Devices edit them, and the shard keeps the latest of each.

use std::num::NonZeroU64;
use std::sync::Arc;

use hawser_protocol::roll::Roll;
use hawser_protocol::wire::{Block, BlockList};
use hawser_protocol::{AccountId, DeviceId};
use serde::{Deserialize, Serialize};

use super::State;
use crate::layout::ShardId;
use crate::paged_map::PagedMap;
use crate::places::{Place, PlaceUpdates};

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

    /// Those of these people's places that begin in `epoch` or later, although they have blocked the
    /// owner of `adder`. Each is marked, so that a phone which takes one over can decline it.
    pub(crate) fn blocked_places(
        &self,
        (roll, epoch): (Roll, u64),
        adder: DeviceId,
        people: impl Iterator<Item = AccountId>,
    ) -> PlaceUpdates {
        let adder = self.person(adder);
        let marked = |person| {
            let block = NonZeroU64::new(self.block_list(person)?.block_of(adder?)?.id)?;
            let place = roll.place(person).filter(|place| place.since >= epoch)?;
            Some((person, Some(Place::new(&place, Some(block)))))
        };
        people.filter_map(marked).collect()
    }

    /// The block under which this person's place began, unless it has been lifted since.
    pub(crate) fn block_on(&self, person: AccountId, place: &Place) -> Option<&Block> {
        let id = place.block?.get();
        self.block_list(person)?.entries.iter().find(|it| it.id == id)
    }

    /// Whether this person has blocked the owner of that device.
    pub(crate) fn has_blocked(&self, person: AccountId, device: DeviceId) -> bool {
        let list = self.block_list(person);
        list.is_some_and(|list| self.person(device).is_some_and(|owner| list.blocks(owner)))
    }
}
