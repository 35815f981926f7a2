//! The people whom the user has blocked, and the requests that the user has declined.
//!
//! The relays keep one list for all of an account's devices. A device applies its edits to the latest
//! version that it has, and offers the result as the next. If another device was first, it does so again.
//! The relays raise that version to the time at which they take the list, which so dates every block.

use hawser_protocol::AccountId;
use hawser_protocol::limits::BLOCKS;
use hawser_protocol::wire::{Block, BlockList};
use serde::{Deserialize, Serialize};

use crate::context::Context;
use crate::retry_timer::RetryTimer;
use crate::store::{Key, LoadError, decode, encode};

/// A lower version is no time, but a count of edits: it is from a relay that did not date lists.
const LEAST_DATE_MS: u64 = 1 << 32;

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum BlockEdit {
    Add(Block),
    /// Removes every entry about this person.
    Lift(AccountId),
}

#[derive(Debug, Default)]
pub(crate) struct Blocks {
    /// The relays' latest list, with `edits` applied.
    list: BlockList,
    /// Those that no list from the relays has shown yet.
    edits: Vec<BlockEdit>,
    /// The entries of `list`, less the declines that a block of their sender covers.
    shown: Vec<Block>,
    is_sent: bool,
    has_asked_for_date: bool,
    pub(crate) repeat: RetryTimer,
}

impl Blocks {
    pub(crate) fn list(&self) -> &BlockList {
        &self.list
    }

    pub(crate) fn shown(&self) -> &[Block] {
        &self.shown
    }

    fn refresh_shown(&mut self) {
        let is_shown = |it: &&Block| it.group.is_none() || !self.list.blocks(it.account);
        self.shown = self.list.entries.iter().filter(is_shown).cloned().collect();
    }

    /// Whether this person is blocked, and certainly was at this time of the log's.
    pub(crate) fn was_blocked_at(&self, person: AccountId, time_ms: u64) -> bool {
        let is_unlogged = |edit: &BlockEdit| matches!(edit, BlockEdit::Add(it) if it.account == person && it.group.is_none());
        self.list.blocks(person)
            && (LEAST_DATE_MS..=time_ms).contains(&self.list.version)
            && !self.edits.iter().any(is_unlogged)
    }

    pub(crate) fn is_settled(&self) -> bool {
        self.edits.is_empty()
    }

    pub(crate) fn edit(&mut self, edit: BlockEdit, cx: &mut Context) {
        edit.apply(&mut self.list.entries);
        self.edits.push(edit);
        self.refresh_shown();
        cx.output.touch(Key::Blocks);
    }

    pub(crate) fn rewind(&mut self) {
        self.is_sent = false;
    }

    pub(crate) fn advance(&mut self, cx: &mut Context) {
        // An undated list is offered as it is, once, so that the relays date it.
        let wants_date = (1..LEAST_DATE_MS).contains(&self.list.version)
            && !std::mem::replace(&mut self.has_asked_for_date, true);
        if (wants_date || !self.is_settled()) && !std::mem::replace(&mut self.is_sent, true) {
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
        self.refresh_shown();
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
        self.refresh_shown();
        Ok(())
    }
}

impl BlockEdit {
    fn apply(&self, entries: &mut Vec<Block>) {
        match self {
            Self::Add(block) => {
                entries.retain(|it| (it.account, it.group) != (block.account, block.group));
                entries.push(block.clone());
                if entries.len() > BLOCKS {
                    entries.remove(entries.iter().position(|it| it.group.is_some()).unwrap_or(0));
                }
            }
            Self::Lift(account) => entries.retain(|it| it.account != *account),
        }
    }
}
