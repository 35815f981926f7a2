//! A history as the [store](crate::earlier::Store) that earlier messages are taken from and put into.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use hawser_protocol::GroupId;

use super::{History, Missing, SegmentId, Summary};
use crate::Storage;
use crate::conversation::{Body, Conversation, Item, amended_record};
use crate::earlier::{FLOOR, Insertion, Page, Store};
use crate::history_limit::trimmed_gap;
use crate::preferences::{GroupPreferences, Line, PreferenceTable};
use crate::timeline::{EARLIER, Entry, Kind, Message, Position};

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

    /// The position that its own entries come after.
    pub fn floor(&self) -> Position {
        if self.newest >= FLOOR { FLOOR } else { 0 }
    }

    /// What a stored read mark comes to. One that has never been set is at the floor.
    pub fn read_mark(&self, stored: Position) -> Position {
        if EARLIER.contains(&stored) { stored } else { stored.max(self.floor()) }
    }

    /// The segments of a group's earlier history that count too much as read, for a mark at a position.
    fn unmarked(&self, group: GroupId, read: Position) -> Vec<SegmentId> {
        let later = self.ids(group)[self.place(group, read + 1)..].iter().copied();
        let earlier = later.take_while(|id| self.summaries[id].first <= self.floor());
        earlier.filter(|id| self.summaries[id].read > read).collect()
    }

    /// Corrects those of them that are in memory.
    fn mark_unread(&mut self, group: GroupId, read: Position) {
        for id in self.unmarked(group, read) {
            if self.resident.contains_key(&id) {
                self.summaries.entry(id).and_modify(|it| it.read = read);
                self.summarise(id);
            }
        }
    }

    pub(super) fn advance_ledger(&mut self) -> Result<(), Missing> {
        self.pages.advance((&mut self.next_id, &mut self.is_queue_dirty), self.clock.now_ms)
    }

    /// Tells the ledger of a segment's messages up to a position, which are about to go.
    pub(super) fn note_removed(&mut self, id: SegmentId, end: Position) -> Result<(), Missing> {
        let items = self.resident.get(&id).ok_or_else(|| Missing(vec![id]))?.items();
        for said in items.iter().filter(|it| it.position <= end).filter_map(Item::said) {
            self.pages.unmerged.note_removed(self.summaries[&id].group, said);
        }
        self.is_queue_dirty |= !self.pages.unmerged.is_empty();
        Ok(())
    }

    /// Makes way for a message that the device has now read itself.
    pub(super) fn discard_imported(
        &mut self,
        entry: &Entry,
        touched: &mut BTreeSet<SegmentId>,
    ) -> Result<(), Missing> {
        let Kind::Message(Message { record: Some(record), .. }) = entry.kind else { return Ok(()) };
        let (ids, floor) = (self.ids(entry.group), self.floor());
        let is_earlier = |id: &SegmentId| (1..=floor).contains(&self.summaries[id].first);
        let earlier = &ids[..ids.partition_point(is_earlier)];
        let highest = earlier.iter().rev().find_map(|id| self.summaries[id].highest());
        if Some(record) <= highest
            && let Some(id) = self.holder(entry.group, record)?
            && let Some(position) = self.resident[&id].message(record).map(|it| it.position)
            && position <= floor
        {
            if touched.remove(&id) {
                self.settle(id);
            }
            self.discard(entry.group, position)?;
        }
        Ok(())
    }

    /// The segment with the message in each of these records. It looks at each summary only once.
    fn holders(&self, group: GroupId, records: &[u64]) -> Result<Vec<Option<SegmentId>>, Missing> {
        let wanted = BTreeSet::from_iter(records.iter().copied());
        let covered = |id: &SegmentId| {
            let Summary { records, late, .. } = &self.summaries[id];
            let within = records.iter().flat_map(|&(low, high)| wanted.range(low..=high));
            within.chain(late.iter().filter(|it| wanted.contains(it)))
        };
        let ids = self.ids(group).iter().filter(|id| covered(id).next().is_some());
        self.require(ids.clone().copied())?;
        let mut holders = BTreeMap::new();
        for id in ids {
            let held = covered(id).filter(|it| self.resident[id].message(**it).is_some());
            holders.extend(held.map(|it| (*it, *id)));
        }
        Ok(records.iter().map(|it| holders.get(it).copied()).collect())
    }

    fn insert_earlier(&mut self, group: GroupId, insertion: Insertion) -> Result<(), Missing> {
        let Insertion { earlier, appended, deletions, outdated, mut ledger } = insertion;
        let holder = |at: &Position| self.ids(group).get(self.place(group, *at)).copied();
        let outdated =
            Vec::from_iter(outdated.into_iter().filter_map(|it| Some((holder(&it.0)?, it))));
        self.require(outdated.iter().map(|it| it.0))?;
        let (mut fresh, mut amendments) = (Conversation::new(group), Vec::new());
        let newest = self.newest + appended.len() as u64;
        for (position, entry) in earlier.into_iter().chain((self.newest + 1..).zip(appended)) {
            match amended_record(&entry).is_some_and(|it| fresh.message(it).is_none()) {
                true => amendments.push((position, entry)),
                false => _ = fresh.push(position, entry),
            }
        }
        amendments.extend(deletions.into_iter().map(|it| (0, it)));
        let targets = amendments.iter().map(|it| amended_record(&it.1).unwrap_or_default());
        let holders = self.holders(group, &Vec::from_iter(targets))?;
        let mut additions = BTreeMap::<_, Vec<Item>>::new();
        for item in fresh.into_items() {
            item.said().inspect(|it| ledger.note_message(group, it));
            let ids = self.ids(group);
            let id = ids.get(self.place(group, item.position)).or(ids.last());
            additions.entry(id.copied()).or_default().push(item);
        }
        self.require(additions.keys().flatten().copied())?;
        let mut touched = BTreeSet::new();
        for (id, (position, entry)) in outdated {
            if let Kind::Outdated { edited_in, .. } = entry.kind {
                self.segment_mut(id)?.outdate(position, edited_in);
                touched.insert(id);
            }
        }
        for (id, (position, entry)) in holders.into_iter().zip(amendments) {
            let Some(id) = id else { continue };
            ledger.note_amendment(&entry, true, self.clock.now_ms);
            self.segment_mut(id)?.push(position, entry);
            touched.insert(id);
        }
        for (id, items) in additions {
            let id =
                id.unwrap_or_else(|| self.insert(0, Summary { group, ..<_>::default() }, vec![]));
            let mut segment = self.resident.remove(&id).expect("it has been required");
            self.erased.extend(segment.take_erasures().into_iter().map(|(position, _)| position));
            let is_kept = |it: &Item| it.said().is_some();
            let (said, notices) = segment.into_items().into_iter().partition(is_kept);
            // Of two items for one position, the later of these stays.
            let all = [notices, items, said].into_iter().flatten().map(|it| (it.position, it));
            let items = BTreeMap::from_iter(all).into_values().collect();
            self.resident.insert(id, Conversation::from_items(group, items));
            touched.insert(id);
        }
        touched.into_iter().for_each(|id| self.settle(id));
        self.pages.unmerged.extend(ledger);
        (self.newest, self.is_queue_dirty) = (newest, true);
        Ok(())
    }
}

impl HistoryStore<'_> {
    /// Keeps what has been supplied in memory, if more is missing.
    fn gather<T>(
        &mut self,
        step: impl FnOnce(&mut History) -> Result<T, Missing>,
    ) -> Result<T, Missing> {
        step(self.history).inspect_err(|_| self.history.is_gathering = true)
    }
}

impl Store for HistoryStore<'_> {
    type Error = Missing;

    fn page(
        &mut self,
        group: GroupId,
        before: Position,
    ) -> Result<Option<(Position, Vec<Item>)>, Missing> {
        self.gather(|history| {
            let found = history.ids(group).iter().rfind(|id| history.summaries[id].first < before);
            let Some(id) = found else { return Ok(None) };
            let items = history.segment(*id)?.items().iter().take_while(|it| it.position < before);
            Ok(Some((history.summaries[id].first, items.cloned().collect())))
        })
    }

    fn messages(&mut self, group: GroupId, records: &[u64]) -> Result<Vec<Option<Item>>, Missing> {
        self.gather(|history| {
            let holders = history.holders(group, records)?.into_iter().zip(records);
            Ok(holders
                .map(|(id, record)| history.resident[&id?].message(*record).cloned())
                .collect())
        })
    }

    fn ledger(
        &mut self,
        group: GroupId,
        range: RangeInclusive<u64>,
    ) -> Result<Option<(u64, Page)>, Missing> {
        self.gather(|history| {
            history.advance_ledger()?;
            history.pages.first(group, range)
        })
    }

    fn earlier_position(&mut self, group: Option<GroupId>) -> Result<Option<Position>, Missing> {
        let History { groups, summaries, .. } = &*self.history;
        let groups = groups.iter().filter(|it| group.is_none_or(|group| *it.0 == group));
        let firsts = groups.filter_map(|(_, ids)| Some(summaries[ids.first()?].first));
        Ok(firsts.filter(|it| *it <= self.history.floor()).max())
    }

    fn storage(&mut self) -> Result<Storage, Missing> {
        Ok(Storage { used_bytes: self.history.size_bytes(), limit_bytes: self.history.limit_bytes })
    }

    fn trimmed_to(&mut self, group: GroupId) -> Result<Position, Missing> {
        self.gather(|history| {
            let Some(first) = history.ids(group).first() else { return Ok(0) };
            let (items, gap) = (history.segment(*first)?.items(), Body::Notice(trimmed_gap()));
            let found = items.iter().find(|it| it.body == gap && it.position <= history.floor());
            Ok(found.map_or(0, |it| it.position))
        })
    }

    fn insert(&mut self, group: GroupId, insertion: Insertion) -> Result<(), Missing> {
        self.gather(|history| history.insert_earlier(group, insertion))?;
        let read = self.preferences(group)?.read;
        self.history.mark_unread(group, read);
        Ok(())
    }

    fn lines(
        &mut self,
        group: GroupId,
        after: Position,
        end: Position,
    ) -> Result<Vec<(Position, Line)>, Missing> {
        let (history, after) = (&*self.history, self.history.read_mark(after));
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
        let preferences = self.preferences.get(group);
        Ok(GroupPreferences { read: self.history.read_mark(preferences.read), ..preferences })
    }

    fn set_read(&mut self, group: GroupId, position: Position) -> Result<(), Missing> {
        if position > self.preferences(group)?.read {
            self.history.mark_read(group, position)?;
            self.preferences.set_read(group, position);
        }
        Ok(())
    }

    fn set_unread(
        &mut self,
        group: GroupId,
        old: Position,
        new: Position,
    ) -> Result<bool, Missing> {
        let is_unmoved = self.preferences(group)?.read == old;
        if is_unmoved {
            self.gather(|history| history.require(history.unmarked(group, new)))?;
            self.history.mark_unread(group, new);
            self.preferences.set_read(group, new);
        }
        Ok(is_unmoved)
    }

    fn set_muted(&mut self, group: GroupId, is_muted: bool) -> Result<(), Missing> {
        self.preferences.set_muted(group, is_muted);
        Ok(())
    }
}
