//! Keeping damage to the history where it is.
//!
//! An entry that does not open reads as a notice that says so. The index is derived from the timeline,
//! so a group's is made afresh when any of it does not open, or does not match the timeline. Two
//! things are not derived, and are carried over: timers, and what a damaged entry was.

use std::collections::{BTreeMap, BTreeSet};

use hawser_chat::conversation::Timer;
use hawser_chat::timeline::{Entry, Kind, Position};
use hawser_device::LoadError;
use hawser_protocol::GroupId;
use rusqlite::Row;

use super::index::{MessageSlot, Slot};
use super::timeline::TimelineEditor;
use super::{DAMAGED, End, PAGE, Store, is_damage, operation, preferences};
use crate::native::Error;
use crate::native::seal::Seed;
use crate::native::wall_clock::wall_ms;

impl Store {
    /// The entry in a whole row of the timeline, or the notice that stands for it.
    pub(super) fn entry(&self, row: &Row) -> Result<(Position, Entry), Error> {
        let position = row.get(0)?;
        if let Some(entry) = self.sound_entry(row)? {
            return Ok((position, entry));
        }
        let ends = row.get::<_, Option<u64>>(2)?.map(operation);
        let reason = DAMAGED.into();
        let kind = match ends {
            Some(_) => Kind::Unknown { reason, payload: None },
            None => Kind::Gap { from: 0, reason },
        };
        Ok((position, Entry { group: GroupId::from_bytes(row.get(1)?), time_ms: 0, ends, kind }))
    }

    /// The same, or `None` if it is damaged.
    fn sound_entry(&self, row: &Row) -> Result<Option<Entry>, Error> {
        let (position, seed): (Position, Seed) = (row.get(0)?, row.get(3)?);
        let bytes = self.seal.open(&position.to_be_bytes(), &seed, row.get(4)?).ok();
        Ok(bytes.map(|it| Entry::from_bytes(&it)).transpose()?)
    }

    /// The error for a damaged index. It notes the group, for whoever is to mend that.
    pub(super) fn damaged_index(&self, group: GroupId) -> Error {
        self.unmended.set(Some(group));
        LoadError::Damaged.into()
    }

    /// Runs whole transactions that use the index, and again after mending each group that they find
    /// damaged.
    pub(super) fn mending<T>(&self, mut run: impl FnMut() -> Result<T, Error>) -> Result<T, Error> {
        let mut mended = BTreeSet::new();
        loop {
            let result = run();
            let Some(group) = self.unmended.take().filter(|it| mended.insert(*it)) else {
                return result;
            };
            let (tx, mut editor) = (self.transaction()?, TimelineEditor::new(self));
            editor.reindex(group, Position::MAX, self.device()?.person())?;
            editor.finish()?;
            tx.commit()?;
        }
    }
}

impl TimelineEditor<'_> {
    /// Makes a group's index afresh, from its entries before a position.
    pub(super) fn reindex(&mut self, group: GroupId, end: Position, me: &str) -> Result<(), Error> {
        let store = self.messages.store;
        let slots = self.messages.index.clear(group)?;
        let edited = edited_messages(&slots);
        let (mut next, read) = (0, preferences::load(store, group)?.read);
        loop {
            let page = store.entries(Some(group), next..end, End::Oldest, PAGE)?;
            let Some((last, _)) = page.last() else { return Ok(()) };
            next = last + 1;
            // A request was erased when it was declined.
            let page = page.into_iter().filter(|(_, it)| !matches!(it.kind, Kind::Declined { .. }));
            for (position, entry) in page {
                let old = match slots.get(&position) {
                    Some(Slot::Message(slot)) => *slot,
                    _ => MessageSlot::default(),
                };
                if is_damage(&entry.kind) {
                    self.index_damaged(group, position, old, edited.get(&position).copied())?;
                    continue;
                }
                // With both copies lost, a lifetime begins again rather than end early.
                let is_read = position <= read;
                let afresh = || Timer::on_arrival(&entry, wall_ms().into());
                let afresh = || afresh().map(|it| if is_read { it.shown(wall_ms()) } else { it });
                let timer = old.timer.or_else(afresh);
                self.index(position, entry, timer, me)?;
            }
            self.messages.index.save()?;
        }
    }

    /// Gives a damaged entry its former slot, so that whatever reads past it meets its notice.
    fn index_damaged(
        &mut self,
        group: GroupId,
        position: Position,
        old: MessageSlot,
        edited: Option<Position>,
    ) -> Result<(), Error> {
        let index = &mut self.messages.index;
        if let Some(target) = edited
            && let Some(Slot::Message(mut slot)) = index.get(group, target)?
        {
            let previous = slot.last_edit.replace(position);
            index.set(group, target, Some(slot))?;
            return index.push(group, position, Slot::Amendment(previous));
        }
        let slot = MessageSlot { record: old.record, ..<_>::default() };
        index.push(group, position, Slot::Message(slot))
    }
}

/// The position of each edit's message.
fn edited_messages(slots: &BTreeMap<Position, Slot>) -> BTreeMap<Position, Position> {
    let previous = |edit: &Position| match slots.get(edit) {
        Some(Slot::Amendment(previous)) => *previous,
        _ => None,
    };
    let edits = slots.iter().flat_map(|(target, slot)| {
        let last = if let Slot::Message(it) = slot { it.last_edit } else { None };
        std::iter::successors(last, previous).map(|edit| (edit, *target))
    });
    edits.collect()
}
