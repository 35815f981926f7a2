//! The database as the [store](hawser_chat::earlier::Store) that earlier messages are taken from and put into.

use std::ops::RangeInclusive;

use hawser_chat::Storage;
use hawser_chat::conversation::{BLANK, Clock, Item, amended_record};
use hawser_chat::earlier::{self, Insertion, Page, position_of};
use hawser_chat::preferences::{GroupPreferences, Line};
use hawser_chat::timeline::{Entry, Position};
use hawser_protocol::GroupId;
use rusqlite::params;

use super::messages::Amendments;
use super::timeline::TimelineEditor;
use super::{End, PAGE, Store, preferences};
use crate::native::Error;
use crate::native::wall_clock::wall_ms;

pub(in crate::native) struct EarlierStore<'a> {
    store: &'a Store,
    me: String,
    clock: Clock,
}

impl<'a> EarlierStore<'a> {
    /// For the device of the person `me`.
    pub(in crate::native) fn new(store: &'a Store, me: &str) -> Self {
        Self { store, me: me.into(), clock: Clock { now_ms: wall_ms(), skew_ms: None } }
    }
}

impl Store {
    /// The last position of one group's earlier history, or of any's.
    pub(super) fn last_earlier(&self, group: Option<GroupId>) -> Result<Option<Position>, Error> {
        let filter = if group.is_some() { "group_id = ?1" } else { "?1 IS NULL" };
        let select =
            format!("SELECT max(position) FROM timeline WHERE {filter} AND position <= ?2");
        let terms = params![group.map(GroupId::to_bytes), self.floor()?];
        Ok(self.db.prepare_cached(&select)?.query_one(terms, |row| row.get(0))?)
    }
}

impl earlier::Store for EarlierStore<'_> {
    type Error = Error;

    fn page(
        &mut self,
        group: GroupId,
        before: Position,
    ) -> Result<Option<(Position, Vec<Item>)>, Error> {
        let found = self.store.messages(|it| it.before(group, before, self.clock))?;
        Ok(found.map(|(first, messages)| (first, messages.into_items())))
    }

    fn messages(&mut self, group: GroupId, records: &[u64]) -> Result<Vec<Option<Item>>, Error> {
        self.store.messages(|it| it.get_all(group, records, self.clock))
    }

    fn amendments(&mut self, group: GroupId, records: &[u64]) -> Result<Vec<Entry>, Error> {
        self.store.messages(|messages| {
            let mut entries = Vec::new();
            for (_, slot) in messages.index.find_all(group, records)?.into_values() {
                let with = Amendments::LastEditAndReactions;
                entries.extend(messages.amendments(group, 0, slot, with)?.into_values());
            }
            Ok(entries)
        })
    }

    fn ledger(
        &mut self,
        group: GroupId,
        range: RangeInclusive<u64>,
    ) -> Result<Option<(u64, Page)>, Error> {
        self.store.ledger_page(group, range)
    }

    fn earlier_position(&mut self, group: Option<GroupId>) -> Result<Option<Position>, Error> {
        self.store.last_earlier(group)
    }

    fn storage(&mut self) -> Result<Storage, Error> {
        self.store.storage()
    }

    fn trimmed_to(&mut self, group: GroupId) -> Result<Position, Error> {
        self.store.trimmed_to(group)
    }

    fn insert(&mut self, group: GroupId, insertion: Insertion) -> Result<(), Error> {
        self.store.mending(|| {
            let (tx, mut editor) = (self.store.transaction()?, TimelineEditor::new(self.store));
            editor.insert(group, &insertion, &self.me)?;
            editor.finish()?;
            Ok(tx.commit()?)
        })?;
        // They are saved whether or not room can be made, and the next save tries again.
        drop(self.store.trim());
        Ok(())
    }

    fn lines(
        &mut self,
        group: GroupId,
        after: Position,
        end: Position,
    ) -> Result<Vec<(Position, Line)>, Error> {
        let floor = self.store.floor()?;
        let after = if position_of(0, after) > 0 { after } else { after.max(floor) };
        let range = after + 1..end.saturating_add(1);
        let entries = self.store.entries(Some(group), range, End::Oldest, PAGE)?;
        let line = |(position, entry): &(Position, Entry)| match amended_record(entry) {
            Some(_) if *position <= floor => (*position, Line::Notice(BLANK)),
            _ => (*position, Line::of_entry(entry)),
        };
        Ok(entries.iter().map(line).collect())
    }

    fn preferences(&mut self, group: GroupId) -> Result<GroupPreferences, Error> {
        preferences::load(self.store, group)
    }

    fn set_read(&mut self, group: GroupId, position: Position) -> Result<(), Error> {
        preferences::set_read(self.store, group, position)
    }

    fn set_unread(&mut self, group: GroupId, old: Position, new: Position) -> Result<bool, Error> {
        preferences::set_unread(self.store, group, old, new)
    }

    fn set_muted(&mut self, group: GroupId, is_muted: bool) -> Result<(), Error> {
        preferences::set_muted(self.store, group, is_muted)
    }
}
