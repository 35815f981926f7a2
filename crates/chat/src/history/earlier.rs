//! A history as the [store](crate::earlier::Store) that earlier messages are taken from and put into.

use std::collections::{BTreeMap, BTreeSet};

use hawser_protocol::GroupId;

use super::{History, Missing, Summary};
use crate::conversation::{Body, Conversation, Item, amended_record};
use crate::earlier::{FLOOR, Store};
use crate::history_limit::trimmed_gap;
use crate::preferences::{GroupPreferences, Line, PreferenceTable};
use crate::timeline::{Entry, Position};

/// A history, with the preferences that its driver keeps.
pub struct HistoryStore<'a> {
    /// The history. It must not be [behind](History::is_behind).
    pub history: &'a mut History,
    /// The preferences.
    pub preferences: &'a mut PreferenceTable,
}

impl History {
    /// Keeps the positions up to [`FLOOR`] for earlier history. It must have no entries yet.
    pub fn make_room(&mut self) {
        (self.newest, self.is_queue_dirty) = (FLOOR, true);
    }

    /// The position that its own entries come after. All up to there counts as read.
    pub fn floor(&self) -> Position {
        if self.newest >= FLOOR { FLOOR } else { 0 }
    }

    fn insert_earlier(
        &mut self,
        group: GroupId,
        entries: Vec<(Position, Entry)>,
    ) -> Result<(), Missing> {
        let (mut fresh, mut amendments) = (Conversation::new(group), Vec::new());
        for (position, entry) in entries {
            match amended_record(&entry).filter(|it| fresh.message(*it).is_none()) {
                Some(record) => amendments.push((self.holder(group, record)?, position, entry)),
                None => _ = fresh.push(position, entry),
            }
        }
        let mut additions = BTreeMap::<_, Vec<Item>>::new();
        for item in fresh.into_items() {
            let ids = self.ids(group);
            let id = ids.get(self.place(group, item.position)).or(ids.last());
            additions.entry(id.copied()).or_default().push(item);
        }
        self.require(additions.keys().flatten().copied())?;
        let mut touched = BTreeSet::new();
        for (id, position, entry) in amendments {
            let Some(id) = id else { continue };
            self.segment_mut(id)?.push(position, entry);
            touched.insert(id);
        }
        for (id, mut items) in additions {
            let id =
                id.unwrap_or_else(|| self.insert(0, Summary { group, ..<_>::default() }, vec![]));
            let mut segment = self.resident.remove(&id).expect("it has been required");
            self.erased.extend(segment.take_erasures().into_iter().map(|(position, _)| position));
            items.retain(|it| segment.item(it.position).is_none());
            items.extend(segment.into_items());
            items.sort_by_key(|it| it.position);
            self.resident.insert(id, Conversation::from_items(group, items));
            touched.insert(id);
        }
        touched.into_iter().for_each(|id| self.settle(id));
        Ok(())
    }
}

impl Store for HistoryStore<'_> {
    type Error = Missing;

    fn page(
        &mut self,
        group: GroupId,
        before: Position,
    ) -> Result<Option<(Position, Vec<Item>)>, Missing> {
        let History { summaries, .. } = &*self.history;
        let found = self.history.ids(group).iter().rfind(|id| summaries[id].first < before);
        let Some(id) = found else { return Ok(None) };
        let items = self.history.segment(*id)?.items().iter().take_while(|it| it.position < before);
        Ok(Some((summaries[id].first, items.cloned().collect())))
    }

    fn messages(&mut self, group: GroupId, records: &[u64]) -> Result<Vec<Option<Item>>, Missing> {
        records.iter().map(|it| Ok(self.history.message(group, *it)?.cloned())).collect()
    }

    fn trimmed_to(&mut self, group: GroupId) -> Result<Position, Missing> {
        let Some(first) = self.history.ids(group).first() else { return Ok(0) };
        let (items, gap) = (self.history.segment(*first)?.items(), Body::Notice(trimmed_gap()));
        Ok(items.iter().rfind(|it| it.body == gap).map_or(0, |it| it.position))
    }

    fn insert(&mut self, group: GroupId, entries: Vec<(Position, Entry)>) -> Result<(), Missing> {
        self.history.insert_earlier(group, entries)
    }

    fn lines(
        &mut self,
        group: GroupId,
        after: Position,
        end: Position,
    ) -> Result<Vec<(Position, Line)>, Missing> {
        let (history, after) = (&*self.history, after.max(self.history.floor()));
        let ids = history.ids(group).iter().skip(history.place(group, after));
        let summaries = ids.map(|id| (*id, &history.summaries[id]));
        for (id, _) in
            summaries.filter(|(_, it)| it.last > after).take_while(|(_, it)| it.first <= end)
        {
            let items =
                history.segment(id)?.after(after).iter().take_while(|it| it.position <= end);
            let lines = Vec::from_iter(items.map(|it| (it.position, Line::of_item(it))));
            if !lines.is_empty() {
                return Ok(lines);
            }
        }
        Ok(Vec::new())
    }

    fn preferences(&mut self, group: GroupId) -> Result<GroupPreferences, Missing> {
        Ok(self.preferences.get(group))
    }

    fn set_read(&mut self, group: GroupId, position: Position) -> Result<(), Missing> {
        self.history.mark_read(group, position)?;
        self.preferences.set_read(group, position);
        Ok(())
    }

    fn set_muted(&mut self, group: GroupId, is_muted: bool) -> Result<(), Missing> {
        self.preferences.set_muted(group, is_muted);
        Ok(())
    }
}
