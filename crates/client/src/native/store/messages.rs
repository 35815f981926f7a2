//! Reading messages as they now are, by the index. Any process may do this.
//!
//! The index only finds a message's entries. A small [`Conversation`] of those says how it reads.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use hawser_chat::conversation::{Clock, Conversation, Item, Timer};
use hawser_chat::preferences::Unread;
use hawser_chat::timeline::{Entry, Kind, Message, Position};
use hawser_protocol::GroupId;
use rusqlite::params;

use super::index::{Index, MessageSlot, Slot};
use super::{Store, is_damage};
use crate::native::Error;

/// Which of a message's amendments to read with it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(in crate::native) enum Amendments {
    /// What decides its words.
    LastEdit,
    AllEdits,
    LastEditAndReactions,
}

/// The messages, as one transaction sees them.
pub(in crate::native) struct Messages<'a> {
    pub(super) store: &'a Store,
    pub(super) index: Index<'a>,
}

impl Store {
    pub(in crate::native) fn messages<T>(
        &self,
        mut read: impl FnMut(&mut Messages) -> Result<T, Error>,
    ) -> Result<T, Error> {
        self.mending(|| {
            self.snapshot(|| read(&mut Messages { store: self, index: Index::new(self) }))
        })
    }
}

impl Messages<'_> {
    /// The message in this record, unless the device does not have it or its time is up.
    pub(in crate::native) fn get(
        &mut self,
        group: GroupId,
        record: u64,
        clock: Clock,
    ) -> Result<Option<Item>, Error> {
        let found = self.index.find(group, record)?;
        found.map_or(Ok(None), |it| self.item(group, it, clock))
    }

    /// The same for each of many records.
    pub(in crate::native) fn get_all(
        &mut self,
        group: GroupId,
        records: &[u64],
        clock: Clock,
    ) -> Result<Vec<Option<Item>>, Error> {
        let found = self.index.find_all(group, records)?;
        let item = |it| found.get(it).map_or(Ok(None), |it| self.item(group, *it, clock));
        records.iter().map(item).collect()
    }

    fn item(
        &mut self,
        group: GroupId,
        (position, slot): (Position, MessageSlot),
        clock: Clock,
    ) -> Result<Option<Item>, Error> {
        let mut conversation =
            self.fold(group, position, slot, Amendments::LastEditAndReactions)?;
        // An edit is an item of its own only if it is damaged.
        if slot.last_edit.and_then(|at| conversation.item(at)).is_some() {
            conversation.doubt_words(position);
        }
        conversation.expire(clock);
        Ok(slot.record.and_then(|it| conversation.message(it)).cloned())
    }

    /// The entries of the message in this record, in order.
    pub(in crate::native) fn entries_about(
        &mut self,
        group: GroupId,
        record: u64,
        with: Amendments,
    ) -> Result<BTreeMap<Position, Entry>, Error> {
        let found = self.index.find(group, record)?;
        found.map_or(Ok(BTreeMap::new()), |(position, slot)| {
            self.entries(group, position, slot, with)
        })
    }

    /// The messages of one block that come before a position, and where that block began. `None` if
    /// there is no such block.
    pub(in crate::native) fn before(
        &mut self,
        group: GroupId,
        before: Position,
        clock: Clock,
    ) -> Result<Option<(Position, Conversation)>, Error> {
        let Some(id) = self.index.block_at(group, before.saturating_sub(1))? else {
            return Ok(None);
        };
        let mut slots = self.index.slots(id)?.clone();
        slots.retain(|(position, _)| *position < before);
        let (last, mut conversation) =
            (slots.back().map_or(0, |it| it.0), Conversation::new(group));
        let mut select = self.store.db.prepare_cached(
            "SELECT * FROM timeline
             WHERE group_id = ? AND position BETWEEN ? AND ? ORDER BY position",
        )?;
        let mut rows = select.query(params![group.to_bytes(), id.1, last])?;
        let mut wanted = slots.iter().map(|(position, _)| *position).peekable();
        while let Some(row) = rows.next()? {
            if wanted.next_if_eq(&row.get::<_, Position>(0)?).is_some() {
                let (position, entry) = self.store.entry(row)?;
                conversation.push(position, entry);
            }
        }
        for (position, slot) in slots {
            let Slot::Message(slot) = slot else { continue };
            slot.timer.inspect(|timer| conversation.set_timer(position, *timer));
            for (at, entry) in
                self.amendments(group, last, slot, Amendments::LastEditAndReactions)?
            {
                if !is_damage(&entry.kind) {
                    conversation.push(at, entry);
                }
            }
            if let Some(edit) = slot.last_edit
                && is_damage(&self.entry(group, edit)?.kind)
            {
                conversation.doubt_words(position);
            }
        }
        conversation.expire(clock);
        Ok(Some((id.1, conversation)))
    }

    /// Other people's messages at these positions.
    pub(in crate::native) fn unread(
        &self,
        group: GroupId,
        range: RangeInclusive<Position>,
        clock: Clock,
    ) -> Result<Unread, Error> {
        let summaries =
            self.store.summaries_between(group, *range.start(), *range.end())?.into_iter();
        let parts = summaries.filter(|(_, it)| it.last >= *range.start()).map(|(id, summary)| {
            if range.contains(&id.1) && range.contains(&summary.last) && !summary.is_due(clock) {
                return Ok(summary.unread);
            }
            let messages = Index::new(self.store).messages(id)?.into_iter();
            let left =
                messages.filter(|(position, it)| range.contains(position) && !it.is_due(clock));
            Ok(left.map(|(_, it)| it.unread).sum())
        });
        parts.sum()
    }

    pub(in crate::native) fn timers(
        &self,
        group: GroupId,
    ) -> Result<Vec<(Position, Timer)>, Error> {
        let mut timers = Vec::new();
        for (id, _) in self.store.summaries(group, 0)? {
            let messages = Index::new(self.store).messages(id)?.into_iter();
            timers.extend(messages.filter_map(|(position, it)| Some((position, it.timer?))));
        }
        Ok(timers)
    }

    /// A conversation of one message.
    pub(super) fn fold(
        &mut self,
        group: GroupId,
        position: Position,
        slot: MessageSlot,
        with: Amendments,
    ) -> Result<Conversation, Error> {
        let mut conversation = Conversation::new(group);
        for (position, entry) in self.entries(group, position, slot, with)? {
            conversation.push(position, entry);
        }
        slot.timer.inspect(|timer| conversation.set_timer(position, *timer));
        Ok(conversation)
    }

    fn entries(
        &mut self,
        group: GroupId,
        position: Position,
        slot: MessageSlot,
        with: Amendments,
    ) -> Result<BTreeMap<Position, Entry>, Error> {
        let mut entries = self.amendments(group, position, slot, with)?;
        entries.insert(position, self.entry(group, position)?);
        Ok(entries)
    }

    /// Those of a message's amendments that come after a position.
    pub(super) fn amendments(
        &mut self,
        group: GroupId,
        after: Position,
        slot: MessageSlot,
        with: Amendments,
    ) -> Result<BTreeMap<Position, Entry>, Error> {
        let (mut entries, floor) = (BTreeMap::new(), self.index.floor()?);
        let reactions = slot.last_reaction.filter(|_| with == Amendments::LastEditAndReactions);
        for (mut next, takes_all) in
            [(slot.last_edit, with == Amendments::AllEdits), (reactions, true)]
        {
            // Earlier history can add an amendment whose position is before those that it follows.
            while let Some(position) = next.filter(|it| *it > after || *it <= floor) {
                let entry = (position > after).then(|| self.entry(group, position)).transpose()?;
                // A later edit is judged against the last one that has a record.
                let kind = entry.as_ref().map(|it| &it.kind);
                let has_record = !matches!(kind, Some(Kind::Message(Message { record: None, .. })));
                entries.extend(entry.map(|it| (position, it)));
                next = match self.index.get(group, position)? {
                    Some(Slot::Amendment(previous)) => {
                        previous.filter(|_| takes_all || !has_record)
                    }
                    _ => return Err(self.store.damaged_index(group)),
                };
            }
        }
        Ok(entries)
    }

    pub(super) fn entry(&self, group: GroupId, position: Position) -> Result<Entry, Error> {
        let select = "SELECT * FROM timeline WHERE position = ?";
        let mut select = self.store.db.prepare_cached(select)?;
        let found = select.query_and_then([position], |row| self.store.entry(row))?.next();
        Ok(found.transpose()?.ok_or_else(|| self.store.damaged_index(group))?.1)
    }
}
