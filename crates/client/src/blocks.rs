//! The people whom the user has blocked, and the requests that the user has declined.
//!
//! The relays keep one list for all of an account's devices. A device applies its edits to the latest
//! version that it has, and offers the result as the next. If another device was first, it does so again.

use hawser_protocol::limits::BLOCKS;
use hawser_protocol::wire::{Block, BlockList};
use hawser_protocol::{AccountId, GroupId};
use serde::{Deserialize, Serialize};

use crate::context::Context;
use crate::retry_timer::RetryTimer;
use crate::store::{Key, LoadError, decode, encode};

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum BlockEdit {
    Add(Block),
    /// Removes every entry about this person.
    Lift(AccountId),
    /// Removes every entry about this group, which the user is in after all.
    Keep(GroupId),
}

#[derive(Debug, Default)]
pub(crate) struct Blocks {
    /// The relays' latest list, with `edits` applied.
    list: BlockList,
    /// Those that no list from the relays has shown yet.
    edits: Vec<BlockEdit>,
    is_sent: bool,
    pub(crate) repeat: RetryTimer,
}

impl Blocks {
    pub(crate) fn list(&self) -> &BlockList {
        &self.list
    }

    pub(crate) fn is_settled(&self) -> bool {
        self.edits.is_empty()
    }

    pub(crate) fn edit(&mut self, edit: BlockEdit, cx: &mut Context) {
        edit.apply(&mut self.list.entries);
        self.edits.push(edit);
        cx.output.touch(Key::Blocks);
    }

    /// The user is in this group by choice, so a replacement phone must not decline it.
    pub(crate) fn keep(&mut self, group: GroupId, cx: &mut Context) {
        if self.list.has_declined(group) {
            self.edit(BlockEdit::Keep(group), cx);
        }
    }

    pub(crate) fn rewind(&mut self) {
        self.is_sent = false;
    }

    pub(crate) fn advance(&mut self, cx: &mut Context) {
        if !self.is_settled() && !std::mem::replace(&mut self.is_sent, true) {
            let version = self.list.version.saturating_add(1);
            cx.request(BlockList { version, ..self.list.clone() }, &mut self.repeat);
        }
    }

    /// Returns whether the list is a new one.
    pub(crate) fn handle_list(&mut self, list: BlockList, cx: &mut Context) -> bool {
        if list.version <= self.list.version || !list.fits() {
            return false;
        }
        self.list = list.clone();
        self.edits.iter().for_each(|edit| edit.apply(&mut self.list.entries));
        if self.list == list {
            self.edits.clear();
        }
        self.rewind();
        self.repeat.reset();
        cx.output.touch(Key::Blocks);
        true
    }

    pub(crate) fn save(&self) -> Vec<u8> {
        encode(&(&self.list, &self.edits))
    }

    pub(crate) fn load(&mut self, bytes: &[u8]) -> Result<(), LoadError> {
        (self.list, self.edits) = decode(bytes)?;
        Ok(())
    }
}

impl BlockEdit {
    fn apply(&self, entries: &mut Vec<Block>) {
        match self {
            Self::Add(block) => {
                let same = |it: &Block| (it.account, it.group) == (block.account, block.group);
                let id = entries.iter().position(same).map_or(block.id, |at| entries.remove(at).id);
                entries.push(Block { id, ..block.clone() });
                if entries.len() > BLOCKS {
                    entries.remove(entries.iter().position(|it| it.group.is_some()).unwrap_or(0));
                }
            }
            Self::Lift(account) => entries.retain(|it| it.account != *account),
            Self::Keep(group) => {
                entries.retain(|it| it.group.is_none_or(|it| !group.generations().contains(&it)))
            }
        }
    }
}
