//! The sealed index of each group's messages.
//!
//! It is kept in blocks of neighbouring slots. Each block has a summary in a row of its own, so that
//! counting unread messages, or finding expired ones, opens hardly any blocks. A message's edits and
//! reactions are linked lists, newest first, so no block grows with them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use hawser_chat::conversation::{Clock, Timer};
use hawser_chat::preferences::Unread;
use hawser_chat::timeline::Position;
use hawser_device::internal::{decode, encode};
use hawser_protocol::GroupId;
use rusqlite::{OptionalExtension, Row, params};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::{Store, clamp};
use crate::native::Error;
use crate::native::seal::Seed;

const BLOCK_SLOTS: usize = if cfg!(test) { 16 } else { 1024 };

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) enum Slot {
    Message(MessageSlot),
    /// An edit or a reaction, with the position of the message's previous one.
    Amendment(Option<Position>),
}

/// A message, or a notice that holds words which are to disappear.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct MessageSlot {
    pub(super) record: Option<u64>,
    /// What it adds to its group's count while the read mark is before it.
    pub(super) unread: Unread,
    pub(super) timer: Option<Timer>,
    pub(super) last_edit: Option<Position>,
    /// The last response, of any sort.
    pub(super) last_reaction: Option<Position>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Summary {
    pub(super) last: Position,
    pub(super) unread: Unread,
    /// The timers that run out first, among the messages that have been shown and those that have not.
    shown: Option<Timer>,
    pub(super) unshown: Option<Timer>,
}

struct Block {
    /// In order of position.
    slots: VecDeque<(Position, Slot)>,
    /// No message's record is outside these.
    lowest: u64,
    highest: u64,
    is_changed: bool,
}

/// A group, and the position at which one of its blocks began.
pub(super) type BlockId = (GroupId, Position);

/// The blocks that one transaction has opened. Changes are lost unless they are [saved](Self::save).
pub(super) struct Index<'a> {
    store: &'a Store,
    blocks: BTreeMap<BlockId, Block>,
    /// Where the last block began, in each group that has been appended to.
    tails: BTreeMap<GroupId, Position>,
    /// The store's, once it has been needed.
    floor: Option<Position>,
}

impl<'a> Index<'a> {
    pub(super) fn new(store: &'a Store) -> Self {
        Self { store, blocks: BTreeMap::new(), tails: BTreeMap::new(), floor: None }
    }

    pub(super) fn push(
        &mut self,
        group: GroupId,
        position: Position,
        slot: Slot,
    ) -> Result<(), Error> {
        let floor = self.floor()?;
        if position <= floor {
            return self.insert_earlier(group, position, slot);
        }
        let tail = match self.tails.get(&group) {
            Some(first) => Some((group, *first)),
            None => self.block_at(group, position)?,
        };
        let id = match tail {
            Some(id) if id.1 > floor && self.slots(id)?.len() < BLOCK_SLOTS => id,
            _ => (group, position),
        };
        self.tails.insert(group, id.1);
        let block = self.blocks.entry(id).or_insert_with(|| Block::new(VecDeque::new()));
        block.cover(&slot);
        block.slots.push_back((position, slot));
        block.is_changed = true;
        Ok(())
    }

    /// Earlier history comes in any order, so each of its blocks has a fixed range of positions.
    fn insert_earlier(
        &mut self,
        group: GroupId,
        position: Position,
        slot: Slot,
    ) -> Result<(), Error> {
        let id = (group, position - position % BLOCK_SLOTS as u64);
        if !self.blocks.contains_key(&id) && self.block_at(group, position)? != Some(id) {
            self.blocks.insert(id, Block::new(VecDeque::new()));
        }
        let block = self.open(id)?;
        block.cover(&slot);
        block.slots.insert(block.slots.partition_point(|it| it.0 < position), (position, slot));
        block.is_changed = true;
        Ok(())
    }

    pub(super) fn floor(&mut self) -> Result<Position, Error> {
        let floor = self.floor.map_or_else(|| self.store.floor(), Ok)?;
        Ok(*self.floor.insert(floor))
    }

    pub(super) fn get(
        &mut self,
        group: GroupId,
        position: Position,
    ) -> Result<Option<Slot>, Error> {
        Ok(self.place(group, position)?.map(|(block, at)| block.slots[at].1))
    }

    /// Replaces or removes the slot at a position, if that is a message's.
    pub(super) fn set(
        &mut self,
        group: GroupId,
        position: Position,
        slot: Option<MessageSlot>,
    ) -> Result<(), Error> {
        if let Some((block, at)) = self.place(group, position)?
            && let (_, Slot::Message(old)) = &mut block.slots[at]
        {
            match slot {
                Some(slot) => *old = slot,
                None => _ = block.slots.remove(at),
            }
            block.is_changed = true;
        }
        Ok(())
    }

    /// The message in this record.
    pub(super) fn find(
        &mut self,
        group: GroupId,
        record: u64,
    ) -> Result<Option<(Position, MessageSlot)>, Error> {
        let mut open = self.blocks.range((group, 0)..=(group, Position::MAX)).rev();
        if let Some(found) = open.find_map(|(_, block)| block.find(record)) {
            return Ok(Some(found));
        }
        let mut select = self.store.db.prepare_cached(
            "SELECT first FROM summaries WHERE group_id = ? AND ? BETWEEN lowest AND highest
             ORDER BY first DESC",
        )?;
        for first in select.query_map(params![group.to_bytes(), clamp(record)], |row| row.get(0))? {
            if let Some(found) = self.open((group, first?))?.find(record) {
                return Ok(Some(found));
            }
        }
        Ok(None)
    }

    /// The messages in these records, by those. It looks at each summary only once, and nothing may be unsaved.
    pub(super) fn find_all(
        &mut self,
        group: GroupId,
        records: &[u64],
    ) -> Result<BTreeMap<u64, (Position, MessageSlot)>, Error> {
        let (wanted, mut found) = (BTreeSet::from_iter(records.iter().copied()), BTreeMap::new());
        let Some((lowest, highest)) = wanted.first().zip(wanted.last()) else { return Ok(found) };
        let mut select = self.store.db.prepare_cached(
            "SELECT first, lowest, highest FROM summaries
             WHERE group_id = ? AND highest >= ? AND lowest <= ? ORDER BY first",
        )?;
        let terms = params![group.to_bytes(), clamp(*lowest), clamp(*highest)];
        for row in select.query_map(terms, |row| row.try_into())? {
            let (first, lowest, highest): (Position, u64, u64) = row?;
            if wanted.range(lowest..).next().is_some_and(|it| *it <= highest) {
                let messages = self.open((group, first))?.messages();
                let messages = messages.filter_map(|it| Some((it.1.record?, it)));
                found.extend(messages.filter(|it| wanted.contains(&it.0)));
            }
        }
        Ok(found)
    }

    /// A group's last block that began at or before a position.
    pub(super) fn block_at(
        &self,
        group: GroupId,
        position: Position,
    ) -> Result<Option<BlockId>, Error> {
        let open = self.blocks.range((group, 0)..=(group, position)).next_back();
        if open.and_then(|(_, block)| block.slots.back()).is_some_and(|it| it.0 >= position) {
            return Ok(open.map(|(id, _)| *id));
        }
        let mut select = self.store.db.prepare_cached(
            "SELECT first FROM summaries WHERE group_id = ? AND first <= ? ORDER BY first DESC LIMIT 1",
        )?;
        let terms = params![group.to_bytes(), clamp(position)];
        let saved = select.query_one(terms, |row| Ok((group, row.get(0)?))).optional()?;
        Ok(saved.max(open.map(|(id, _)| *id)))
    }

    pub(super) fn slots(&mut self, id: BlockId) -> Result<&VecDeque<(Position, Slot)>, Error> {
        Ok(&self.open(id)?.slots)
    }

    pub(super) fn messages(&mut self, id: BlockId) -> Result<Vec<(Position, MessageSlot)>, Error> {
        Ok(self.open(id)?.messages().collect())
    }

    /// Removes a slot of either kind. An amendment must not go before its message.
    pub(super) fn remove(
        &mut self,
        group: GroupId,
        position: Position,
    ) -> Result<Option<Slot>, Error> {
        let Some((block, at)) = self.place(group, position)? else { return Ok(None) };
        block.is_changed = true;
        Ok(block.slots.remove(at).map(|(_, slot)| slot))
    }

    /// Writes what has changed, and closes every block.
    pub(super) fn save(&mut self) -> Result<(), Error> {
        let Store { db, seal, .. } = self.store;
        self.tails.clear();
        for ((group, first), block) in std::mem::take(&mut self.blocks) {
            if !block.is_changed {
                continue;
            }
            // Its range of records narrows when it loses messages.
            let block = Block::new(block.slots);
            self.store.copy_timers(first, &block)?;
            let Some(summary) = block.summary() else {
                db.prepare_cached("DELETE FROM blocks WHERE first = ?")?.execute([first])?;
                db.prepare_cached("DELETE FROM summaries WHERE group_id = ? AND first = ?")?
                    .execute(params![group.to_bytes(), first])?;
                continue;
            };
            let (seed, sealed) = seal.seal(&place(BLOCK, first), &encode(&block.slots));
            db.prepare_cached("REPLACE INTO blocks VALUES (?, ?, ?)")?
                .execute(params![first, seed, sealed])?;
            let (seed, sealed) = seal.seal(&place(SUMMARY, first), &encode(&summary));
            let [lowest, highest] = [block.lowest, block.highest].map(clamp);
            db.prepare_cached("REPLACE INTO summaries VALUES (?, ?, ?, ?, ?, ?)")?
                .execute(params![group.to_bytes(), first, lowest, highest, seed, sealed])?;
        }
        Ok(())
    }

    /// Deletes all of a group's blocks. Returns the slots of those that open, and the timers of the rest.
    pub(super) fn clear(&mut self, group: GroupId) -> Result<BTreeMap<Position, Slot>, Error> {
        self.save()?;
        let (db, mut slots) = (&self.store.db, BTreeMap::new());
        let mut delete = db.prepare("DELETE FROM summaries WHERE group_id = ? RETURNING first")?;
        let firsts = delete.query_map([group.to_bytes()], |row| row.get(0))?;
        for first in firsts.collect::<Result<Vec<Position>, _>>()? {
            let timers: Option<Vec<(Position, Timer)>> =
                self.store.part("timers", TIMERS, first)?;
            slots.extend(timers.into_iter().flatten().map(|(position, timer)| {
                (position, Slot::Message(MessageSlot { timer: Some(timer), ..<_>::default() }))
            }));
            slots.extend(self.store.block(first)?.into_iter().flat_map(|it| it.slots));
            db.execute("DELETE FROM blocks WHERE first = ?", [first])?;
            db.execute("DELETE FROM timers WHERE first = ?", [first])?;
        }
        Ok(slots)
    }

    fn place(
        &mut self,
        group: GroupId,
        position: Position,
    ) -> Result<Option<(&mut Block, usize)>, Error> {
        let Some(id) = self.block_at(group, position)? else { return Ok(None) };
        let block = self.open(id)?;
        Ok(block.slots.binary_search_by_key(&position, |it| it.0).ok().map(|at| (block, at)))
    }

    fn open(&mut self, id: BlockId) -> Result<&mut Block, Error> {
        use std::collections::btree_map::Entry;
        let vacancy = match self.blocks.entry(id) {
            Entry::Occupied(open) => return Ok(open.into_mut()),
            Entry::Vacant(vacancy) => vacancy,
        };
        let block = self.store.block(id.1)?.ok_or_else(|| self.store.damaged_index(id.0))?;
        Ok(vacancy.insert(block))
    }
}

impl Store {
    /// `None` if it is missing or damaged.
    fn block(&self, first: Position) -> Result<Option<Block>, Error> {
        Ok(self.part("blocks", BLOCK, first)?.map(Block::new))
    }

    /// The same for a block's row in any table.
    fn part<T: DeserializeOwned>(
        &self,
        table: &str,
        kind: &[u8],
        first: Position,
    ) -> Result<Option<T>, Error> {
        let select = format!("SELECT seed, sealed FROM {table} WHERE first = ?");
        let mut select = self.db.prepare_cached(&select)?;
        let row: Option<(Seed, _)> = select.query_one([first], |row| row.try_into()).optional()?;
        let open = |(seed, sealed)| self.seal.open(&place(kind, first), &seed, sealed).ok();
        Ok(row.and_then(open).map(|bytes| decode(&bytes)).transpose()?)
    }

    fn copy_timers(&self, first: Position, block: &Block) -> Result<(), Error> {
        let timers = Vec::from_iter(block.messages().filter_map(|(at, it)| Some((at, it.timer?))));
        self.db.prepare_cached("DELETE FROM timers WHERE first = ?")?.execute([first])?;
        if !timers.is_empty() {
            let (seed, sealed) = self.seal.seal(&place(TIMERS, first), &encode(&timers));
            let mut insert = self.db.prepare_cached("INSERT INTO timers VALUES (?, ?, ?)")?;
            insert.execute(params![first, seed, sealed])?;
        }
        Ok(())
    }

    /// Before format 5, timers were only in the blocks.
    pub(super) fn copy_all_timers(&self) -> Result<(), Error> {
        let mut select = self.db.prepare("SELECT first FROM blocks")?;
        select.query_map([], |row| row.get(0))?.try_for_each(|first| {
            let first = first?;
            self.block(first)?.map_or(Ok(()), |block| self.copy_timers(first, &block))
        })
    }

    /// The summaries of a group's blocks, from the one that holds a position on.
    pub(super) fn summaries(
        &self,
        group: GroupId,
        from: Position,
    ) -> Result<Vec<(BlockId, Summary)>, Error> {
        self.summaries_between(group, from, Position::MAX)
    }

    pub(super) fn summaries_between(
        &self,
        group: GroupId,
        from: Position,
        to: Position,
    ) -> Result<Vec<(BlockId, Summary)>, Error> {
        let from = Index::new(self).block_at(group, from)?.map_or(0, |(_, first)| first);
        let mut select = self.db.prepare_cached(
            "SELECT first, seed, sealed FROM summaries WHERE group_id = ? AND first BETWEEN ? AND ?",
        )?;
        let open = |row: &Row| {
            let (first, seed, sealed): (Position, Seed, Vec<u8>) = row.try_into()?;
            let bytes = self.seal.open(&place(SUMMARY, first), &seed, sealed);
            Ok(((group, first), decode(&bytes.map_err(|_| self.damaged_index(group))?)?))
        };
        select.query_and_then(params![group.to_bytes(), from, clamp(to)], open)?.collect()
    }

    /// The groups that have any messages.
    pub(in crate::native) fn groups(&self) -> Result<Vec<GroupId>, Error> {
        let mut select = self.db.prepare("SELECT DISTINCT group_id FROM summaries")?;
        select.query_and_then([], |row| Ok(GroupId::from_bytes(row.get(0)?)))?.collect()
    }
}

impl Summary {
    pub(super) fn is_due(&self, clock: Clock) -> bool {
        self.shown.into_iter().chain(self.unshown).any(|timer| timer.is_due(clock))
    }
}

impl MessageSlot {
    pub(super) fn is_due(&self, clock: Clock) -> bool {
        self.timer.is_some_and(|timer| timer.is_due(clock))
    }
}

impl Block {
    fn new(slots: VecDeque<(Position, Slot)>) -> Self {
        let mut block =
            Self { slots: VecDeque::new(), lowest: u64::MAX, highest: 0, is_changed: false };
        slots.iter().for_each(|(_, slot)| block.cover(slot));
        Self { slots, ..block }
    }

    fn cover(&mut self, slot: &Slot) {
        if let Slot::Message(MessageSlot { record: Some(record), .. }) = *slot {
            (self.lowest, self.highest) = (self.lowest.min(record), self.highest.max(record));
        }
    }

    fn messages(&self) -> impl DoubleEndedIterator<Item = (Position, MessageSlot)> {
        self.slots.iter().filter_map(|(position, slot)| match slot {
            Slot::Message(message) => Some((*position, *message)),
            Slot::Amendment(_) => None,
        })
    }

    fn find(&self, record: u64) -> Option<(Position, MessageSlot)> {
        (self.lowest..=self.highest).contains(&record).then_some(())?;
        self.messages().rfind(|(_, it)| it.record == Some(record))
    }

    /// `None` if it is empty.
    fn summary(&self) -> Option<Summary> {
        let timers = || self.messages().filter_map(|(_, it)| it.timer);
        let [shown, unshown] = [false, true].map(|is_unshown| {
            timers().filter(|it| it.is_unshown() == is_unshown).min_by_key(|it| it.expires_ms())
        });
        let unread = self.messages().map(|(_, it)| it.unread).sum();
        Some(Summary { last: self.slots.back()?.0, unread, shown, unshown })
    }
}

const BLOCK: &[u8] = b"block/";
const TIMERS: &[u8] = b"timers/";
const SUMMARY: &[u8] = b"summary/";

fn place(kind: &[u8], first: Position) -> Vec<u8> {
    [kind, &first.to_be_bytes()].concat()
}
