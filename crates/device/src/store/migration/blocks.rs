//! The block list was stored with the queued edits applied. It is now stored as the relays have it,
//! beside what is to be merged into it.

use std::collections::BTreeMap;

use hawser_protocol::wire::{Block, BlockList};
use hawser_protocol::{AccountId, GroupId};
use serde::Deserialize;
use zeroize::Zeroizing;

use crate::store::{Key, LoadError, decode, encode};

#[derive(Deserialize)]
enum ReleasedEdit {
    Add(AccountId, String, Option<GroupId>),
    Lift(AccountId),
}

pub(super) fn part_edits(pairs: &mut BTreeMap<Key, Zeroizing<Vec<u8>>>) -> Result<(), LoadError> {
    let Some(value) = pairs.get_mut(&Key::Blocks) else { return Ok(()) };
    let (mut logged, edits): (BlockList, Vec<ReleasedEdit>) = decode(value)?;
    let mut pending = BlockList::default();
    for edit in edits {
        match edit {
            ReleasedEdit::Add(account, handle, group) => {
                let is_other = |it: &Block| (it.account, it.group) != (account, group);
                logged.entries.retain(is_other);
                pending.entries.retain(is_other);
                pending.entries.push(Block { account, handle, group, id: 1, ..Block::default() });
            }
            ReleasedEdit::Lift(account) => {
                pending.entries.retain(|it| it.account != account);
                pending.lifted.push(Block { account, ..Block::default() });
            }
        }
    }
    let entries = logged.entries.iter().chain(&pending.entries).cloned().collect();
    let unsigned = BlockList { entries, ..BlockList::default() };
    // The rest was not kept, and so is empty.
    let none = Vec::<()>::new();
    *value = encode(&(logged, pending, &none, unsigned, &none, &none)).into();
    Ok(())
}
