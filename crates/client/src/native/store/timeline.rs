//! Changing the timeline and its index together.
//!
//! The transaction that saves a deletion erases its message's words. Expired words are erased when
//! any process [asks](Store::erase_expired).

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use hawser_chat::conversation::{BLANK, Clock, Conversation, Timer, amended_record};
use hawser_chat::earlier::{Insertion, Ledger, position_of, restated};
use hawser_chat::internal::is_kept;
use hawser_chat::preferences::GroupPreferences;
use hawser_chat::timeline::{EARLIER, Entry, Kind, Message, Operation, Position};
use hawser_protocol::GroupId;
use hawser_protocol::traits::{Aspect, Target};
use rusqlite::{Row, params};

use super::index::{BlockId, Index, MessageSlot, Slot};
use super::messages::{Amendments, Messages};
use super::{End, PAGE, ROW_BYTES, Store, code, is_damage, preferences};
use crate::native::Error;
use crate::native::wall_clock::wall_ms;

/// How many blocks one transaction erases from or marks as shown.
const BLOCKS_AT_ONCE: usize = 16;
/// Why an edit is lost.
const TRIMMED: &str = "was deleted with its message, to keep within this device's storage limit";
const ORPHANED: &str = "is lost with its message, which is damaged on this device's disk";

/// It must be [finished](Self::finish) within the transaction in which it was made.
pub(super) struct TimelineEditor<'a> {
    pub(super) messages: Messages<'a>,
    /// How much the history has grown.
    pub(super) growth_bytes: i64,
    ledger: Ledger,
    /// The device's own entries that are reactions to messages which have been [removed](Self::unindex).
    orphans: BTreeMap<Position, Entry>,
    /// The last position of each group's earlier history, once that has been needed.
    last_earlier: BTreeMap<GroupId, Option<Position>>,
}

impl<'a> TimelineEditor<'a> {
    pub(super) fn new(store: &'a Store) -> Self {
        let (ledger, orphans, last_earlier) = Default::default();
        let messages = Messages { store, index: Index::new(store) };
        Self { messages, growth_bytes: 0, ledger, orphans, last_earlier }
    }

    /// Appends entries for the person `me`.
    pub(super) fn append(
        &mut self,
        entries: Vec<Entry>,
        me: &str,
        clock: Clock,
    ) -> Result<(), Error> {
        let store = self.messages.store;
        let mut insert = store.db.prepare_cached("INSERT INTO timeline VALUES (?, ?, ?, ?, ?)")?;
        for (position, entry) in (store.newest()? + 1..).zip(entries) {
            let (seed, sealed) = store.seal.seal(&position.to_be_bytes(), &entry.to_bytes());
            insert.execute(params![
                position,
                entry.group.to_bytes(),
                entry.ends.map(code),
                seed,
                sealed
            ])?;
            self.growth_bytes += counted_bytes(&entry, sealed.len());
            let timer = Timer::on_arrival(&entry, clock);
            let indexed =
                self.supersede(&entry).and_then(|()| self.index(position, entry, timer, me));
            if let Err(error) = indexed {
                self.reindex(store.unmended.take().ok_or(error)?, position, me)?;
                let entry = store.entry_at(position)?.expect("it has just been inserted");
                self.supersede(&entry)?;
                self.index(position, entry, timer, me)?;
            }
        }
        Ok(())
    }

    /// Takes [earlier history](hawser_chat::earlier::Store::insert).
    pub(super) fn insert(
        &mut self,
        group: GroupId,
        insertion: &Insertion,
        me: &str,
    ) -> Result<(), Error> {
        let store = self.messages.store;
        let insert = "INSERT OR IGNORE INTO timeline VALUES (?, ?, NULL, ?, ?)";
        let mut insert = store.db.prepare_cached(insert)?;
        if let Some((first, _)) = insertion.earlier.first_key_value() {
            store.trim_again_from(group, *first)?;
        }
        for (&position, entry) in &insertion.earlier {
            let (seed, sealed) = store.seal.seal(&position.to_be_bytes(), &entry.to_bytes());
            if insert.execute(params![position, group.to_bytes(), seed, sealed])? == 1 {
                self.growth_bytes += counted_bytes(entry, sealed.len());
            } else if !self.replace(position, entry)? {
                continue;
            }
            self.index(position, entry.clone(), None, me)?;
        }
        self.append(insertion.appended.clone(), me, wall_ms().into())?;
        insertion.deletions.iter().try_for_each(|it| self.index(0, it.clone(), None, me))?;
        for (&position, outdated) in &insertion.outdated {
            if let Some(Slot::Message(slot)) = self.messages.index.get(group, position)? {
                let edits =
                    self.messages.amendments(group, position, slot, Amendments::AllEdits)?;
                let blanks = edits.into_iter().map(|(at, it)| (at, Entry { kind: BLANK, ..it }));
                self.erase(blanks.collect())?;
                self.overwrite(position, outdated)?;
                let slot = MessageSlot { last_edit: None, ..slot };
                self.messages.index.set(group, position, Some(slot))?;
            }
        }
        self.ledger.extend(insertion.ledger.clone());
        Ok(())
    }

    /// Puts an earlier entry in the place of what the storage limit or damage has left there, but not
    /// of a message. Returns whether it has.
    fn replace(&mut self, position: Position, entry: &Entry) -> Result<bool, Error> {
        let (store, group) = (self.messages.store, entry.group);
        let old = self.messages.entry(group, position)?;
        if old.kind.message().is_some() && amended_record(&old).is_none() {
            return Ok(false);
        }
        self.messages.index.remove(group, position)?;
        store.forget_gap_at(group, position)?;
        self.erase(vec![(position, entry.clone())]).map(|()| true)
    }

    /// The device has read a record itself. If that was imported, the copy ceases to be its entry.
    fn supersede(&mut self, entry: &Entry) -> Result<(), Error> {
        let Kind::Message(Message { record: Some(record), .. }) = entry.kind else { return Ok(()) };
        let (store, group) = (self.messages.store, entry.group);
        let last = self.last_earlier.get(&group).copied();
        let last = last.map_or_else(|| store.last_earlier(Some(group)), Ok)?;
        self.last_earlier.insert(group, last);
        let position = last.and_then(|it| Some(position_of(record, it)).filter(|at| *at <= it));
        let Some(position) = position else { return Ok(()) };
        let Some(copy) = store.entry_at(position)? else { return Ok(()) };
        let Some(message) = copy.kind.message().cloned() else { return Ok(()) };
        let Some(Slot::Message(slot)) = self.messages.index.get(group, position)? else {
            return self.erase(vec![(position, Entry { kind: Kind::Reapplied(message), ..copy })]);
        };
        let mut entries = self.messages.amendments(group, position, slot, Amendments::AllEdits)?;
        entries.insert(position, copy);
        self.erase(entries.into_iter().map(|(at, it)| (at, Entry { kind: BLANK, ..it })).collect())
    }

    /// Takes account of the next stored entry.
    pub(super) fn index(
        &mut self,
        position: Position,
        entry: Entry,
        timer: Option<Timer>,
        me: &str,
    ) -> Result<(), Error> {
        let group = entry.group;
        if let Some(record) = amended_record(&entry) {
            return self.amend(position, entry, record, me);
        } else if let Kind::Declined { kept } = entry.kind {
            return self.erase_request(group, position, kept);
        }
        let mut alone = Conversation::new(group);
        let said = alone.push(position, entry).and_then(|item| item.said());
        let message = said.inspect(|it| self.ledger.note_message(group, it)).map(|it| it.record);
        let timer = timer.or(alone.next_expiry_ms().map(Timer::until));
        if message.is_some() || timer.is_some() {
            let unread = GroupPreferences::default().unread(&alone, me);
            let slot = MessageSlot { record: message.flatten(), unread, timer, ..<_>::default() };
            self.messages.index.push(group, position, Slot::Message(slot))?;
        }
        self.erase(alone.take_erasures())
    }

    pub(super) fn finish(mut self) -> Result<(), Error> {
        // They stay listed, so a parcel that brings their message back must not list them again.
        self.orphans.values().for_each(|it| self.ledger.note_amendment(it, false, wall_ms()));
        self.messages.index.save()?;
        self.messages.store.merge_ledger(self.ledger)?;
        self.messages.store.note_growth(self.growth_bytes)
    }

    /// Puts entries in place of those at their positions, and drops their files.
    pub(super) fn erase(&mut self, erasures: Vec<(Position, Entry)>) -> Result<(), Error> {
        let store = self.messages.store;
        for (position, entry) in erasures {
            self.overwrite(position, &entry)?;
            self.growth_bytes -= store.drop_copies(position)?;
            // A deleted message keeps its place.
            let slot = match entry.kind {
                Kind::Message(it) => Some(MessageSlot { record: it.record, ..<_>::default() }),
                _ => None,
            };
            self.messages.index.set(entry.group, position, slot)?;
        }
        Ok(())
    }

    fn overwrite(&mut self, position: Position, entry: &Entry) -> Result<(), Error> {
        let store = self.messages.store;
        let old_bytes = store.counted_bytes_at(position)?;
        let (seed, sealed) = store.seal.seal(&position.to_be_bytes(), &entry.to_bytes());
        let update = "UPDATE timeline SET errand = ?, seed = ?, sealed = ? WHERE position = ?";
        let terms = params![entry.ends.map(code), seed, sealed, position];
        store.db.prepare_cached(update)?.execute(terms)?;
        self.growth_bytes += counted_bytes(entry, sealed.len()) - old_bytes;
        Ok(())
    }

    /// Forgets an entry that is about to be deleted. A message's edits are erased, as nothing could
    /// find them afterwards, and the last leaves a gap.
    pub(super) fn unindex(&mut self, group: GroupId, position: Position) -> Result<(), Error> {
        self.orphans.remove(&position);
        let Some(Slot::Message(slot)) = self.messages.index.remove(group, position)? else {
            return Ok(());
        };
        let (floor, reactions) =
            (self.messages.index.floor()?, MessageSlot { last_edit: None, ..slot });
        let with = Amendments::LastEditAndReactions;
        self.orphans.extend(self.messages.amendments(
            group,
            floor.max(position),
            reactions,
            with,
        )?);
        let message = self.messages.fold(group, position, slot, Amendments::LastEdit)?;
        let said = message.item(position).and_then(|it| it.said());
        said.inspect(|it| self.ledger.note_removed(group, it));
        self.erase_edits(group, position, slot, TRIMMED)
    }

    fn erase_edits(
        &mut self,
        group: GroupId,
        position: Position,
        slot: MessageSlot,
        why: &str,
    ) -> Result<(), Error> {
        let mut edits = self.messages.amendments(group, position, slot, Amendments::AllEdits)?;
        let last = edits.pop_last().map(|(at, edit)| (at, lost_edit(edit, why)));
        let earlier = edits.into_iter().map(|(at, edit)| (at, Entry { kind: BLANK, ..edit }));
        self.erase(earlier.chain(last).collect())
    }

    /// If a message is damaged, erases its edits, as nothing tells any more who may delete them.
    /// Returns whether it is.
    fn give_up_damaged(
        &mut self,
        group: GroupId,
        position: Position,
        slot: MessageSlot,
    ) -> Result<bool, Error> {
        let is_damaged = is_damage(&self.messages.entry(group, position)?.kind);
        if is_damaged {
            self.erase_edits(group, position, slot, ORPHANED)?;
            let slot = MessageSlot { record: slot.record, ..<_>::default() };
            self.messages.index.set(group, position, Some(slot))?;
        }
        Ok(is_damaged)
    }

    fn amend(
        &mut self,
        position: Position,
        entry: Entry,
        record: u64,
        me: &str,
    ) -> Result<(), Error> {
        let group = entry.group;
        let erasures = |mut conversation: Conversation| {
            conversation.push(position, entry.clone());
            (conversation.take_erasures(), conversation)
        };
        let found = self.messages.index.find(group, record)?;
        let is_damaged = match found {
            Some((target, slot)) => self.give_up_damaged(group, target, slot)?,
            None => false,
        };
        self.ledger.note_amendment(&entry, found.is_some(), wall_ms());
        let Some((target, mut slot)) = found.filter(|_| !is_damaged) else {
            // Only an edit is erased for want of its message.
            let (erased, _) = erasures(Conversation::new(group));
            if !erased.is_empty()
                && (is_damaged || self.messages.store.is_trimmed(group, record)?)
            {
                let why = if is_damaged { ORPHANED } else { TRIMMED };
                return self.erase(vec![(position, lost_edit(entry, why))]);
            }
            return self.erase(erased);
        };
        let (Kind::Message(message) | Kind::Reapplied(message)) = &entry.kind else {
            return Ok(());
        };
        let Some(Target { aspect, .. }) = Target::of(&message.payload) else { return Ok(()) };
        let mut apply = |with| self.messages.fold(group, target, slot, with).map(erasures);
        let previous = match aspect {
            Aspect::Response(_) => slot.last_reaction.replace(position),
            Aspect::Words => {
                let (refused, edited) = apply(Amendments::LastEdit)?;
                if !refused.is_empty() {
                    return self.erase(refused);
                }
                if EARLIER.contains(&target)
                    && let Kind::Outdated { .. } = self.messages.entry(group, target)?.kind
                    && let Some(entry) = edited.item(target).and_then(|it| restated(group, it))
                {
                    self.overwrite(target, &entry)?;
                }
                slot.unread = GroupPreferences::default().unread(&edited, me);
                slot.last_edit.replace(position)
            }
            // Only a deletion that counts may cost the reading of every edit.
            Aspect::Whole if apply(Amendments::LastEdit)?.0.is_empty() => return Ok(()),
            Aspect::Whole => {
                return apply(Amendments::AllEdits).and_then(|(erasures, _)| self.erase(erasures));
            }
        };
        self.messages.index.set(group, target, Some(slot))?;
        self.messages.index.push(group, position, Slot::Amendment(previous))
    }

    /// Carries out the [`Kind::Declined`] at a position. A request's quota bounds what this reads.
    fn erase_request(
        &mut self,
        group: GroupId,
        declined: Position,
        kept: Option<u64>,
    ) -> Result<(), Error> {
        self.ledger.note_erased(group, self.messages.store.ledger_pages(group)?);
        let is_start = |it: &Entry| kept.is_some() && it.kind.seat_end() == kept;
        let (mut entries, mut end) = (Vec::new(), declined + 1);
        let floor = if kept.is_none() { self.messages.index.floor()? } else { 0 };
        while end > 0 {
            let page =
                self.messages.store.entries(Some(group), floor + 1..end, End::Newest, PAGE)?;
            let start = page.iter().rposition(|(_, entry)| is_start(entry));
            end = page.first().filter(|_| start.is_none()).map_or(0, |(position, _)| *position);
            entries.extend(page.into_iter().skip(start.unwrap_or(0)).rev());
        }
        let mut request = Conversation::new(group);
        for (position, entry) in entries.into_iter().rev() {
            // An edit of a message from before the request stays with that message.
            if amended_record(&entry).is_none_or(|record| request.message(record).is_some()) {
                request.push(position, entry);
            }
        }
        self.erase(request.take_erasures())
    }
}

impl Store {
    /// Erases a group's messages whose time is up.
    pub(in crate::native) fn erase_expired(
        &self,
        group: GroupId,
        clock: Clock,
    ) -> Result<(), Error> {
        self.mending(|| self.erase_due(group, clock))
    }

    fn erase_due(&self, group: GroupId, clock: Clock) -> Result<(), Error> {
        let due = self.summaries(group, 0)?.into_iter().filter(|(_, it)| it.is_due(clock));
        self.revise(due.map(|(id, _)| id).collect(), |editor, position, slot| {
            if slot.is_due(clock) && !editor.give_up_damaged(group, position, slot)? {
                let mut message =
                    editor.messages.fold(group, position, slot, Amendments::AllEdits)?;
                message.expire(clock);
                editor.erase(message.take_erasures())?;
            }
            Ok(())
        })
    }

    /// Starts the lifetimes of a group's messages in these ranges, where they have yet to start.
    /// It passes over those whose files have yet to be fetched.
    pub(in crate::native) fn mark_shown(
        &self,
        group: GroupId,
        ranges: impl IntoIterator<Item = RangeInclusive<Position>>,
        now_ms: u64,
    ) -> Result<(), Error> {
        let ranges = Vec::from_iter(ranges);
        self.mending(|| self.start_timers(group, &ranges, false, |it| it.shown(now_ms)))
    }

    /// The same for one whose file the user has had, whether or not a copy was kept.
    pub(in crate::native) fn mark_opened(
        &self,
        group: GroupId,
        position: Position,
        now_ms: u64,
    ) -> Result<(), Error> {
        self.mending(|| {
            self.start_timers(group, &[position..=position], true, |it| it.shown(now_ms))
        })
    }

    /// The same for one whose words were [passed on](Timer::passed_on).
    pub(in crate::native) fn mark_passed_on(
        &self,
        group: GroupId,
        position: Position,
        now_ms: u64,
    ) -> Result<(), Error> {
        self.mending(|| {
            self.start_timers(group, &[position..=position], false, |it| it.passed_on(now_ms))
        })
    }

    fn start_timers(
        &self,
        group: GroupId,
        ranges: &[RangeInclusive<Position>],
        is_opened: bool,
        start: impl Fn(Timer) -> Timer,
    ) -> Result<(), Error> {
        let mut parts = BTreeMap::<BlockId, Vec<_>>::new();
        self.snapshot(|| {
            for range in ranges {
                let summaries = self.summaries_between(group, *range.start(), *range.end())?;
                for (id, _) in summaries.into_iter().filter(|(_, it)| it.unshown.is_some()) {
                    parts.entry(id).or_default().push(range.clone());
                }
            }
            Ok(())
        })?;
        self.revise(parts.keys().copied().collect(), |editor, position, slot| {
            let ranges = parts.range(..=(group, position)).next_back().map(|(_, ranges)| ranges);
            if slot.timer.is_some_and(Timer::is_unshown)
                && ranges.into_iter().flatten().any(|it| it.contains(&position))
                && (is_opened
                    || !self.lacks_file(position, &editor.messages.entry(group, position)?)?)
            {
                let timer = slot.timer.map(&start);
                editor.messages.index.set(group, position, Some(MessageSlot { timer, ..slot }))?;
            }
            Ok(())
        })
    }

    /// Visits each message of those of these blocks that another process has not removed meanwhile.
    fn revise(
        &self,
        blocks: Vec<BlockId>,
        visit: impl Fn(&mut TimelineEditor, Position, MessageSlot) -> Result<(), Error>,
    ) -> Result<(), Error> {
        for blocks in blocks.chunks(BLOCKS_AT_ONCE) {
            let (tx, mut editor) = (self.transaction()?, TimelineEditor::new(self));
            for &id in blocks {
                if editor.messages.index.block_at(id.0, id.1)? == Some(id) {
                    for (position, slot) in editor.messages.index.messages(id)? {
                        visit(&mut editor, position, slot)?;
                    }
                }
            }
            editor.finish()?;
            tx.commit()?;
        }
        Ok(())
    }

    /// Makes the index and the timers that release 0.1.0 did not keep, from a position on. It counted a
    /// lifetime from its entry's time, and a message that it had marked as read still does.
    pub(super) fn index_released(&self, first: Position, me: &str) -> Result<(), Error> {
        let sizes = "SELECT coalesce(sum(length(sealed) + ?1), 0) FROM
            (SELECT sealed FROM timeline WHERE position >= ?2
             UNION ALL SELECT sealed FROM copies WHERE position >= ?2)";
        self.note_growth(self.db.query_one(sizes, params![ROW_BYTES, first], |row| row.get(0))?)?;
        let mut next = first;
        loop {
            let page = self.entries(None, next..Position::MAX, End::Oldest, PAGE)?;
            let Some((last, _)) = page.last() else { return Ok(()) };
            next = last + 1;
            let mut editor = TimelineEditor::new(self);
            for (position, entry) in page {
                let timer = self.released_timer(position, &entry)?;
                editor.index(position, entry, timer, me)?;
            }
            editor.finish()?;
        }
    }

    /// Release 0.1.0 kept no trace of what a search had shown, so all beyond the read mark is unshown.
    fn released_timer(&self, position: Position, entry: &Entry) -> Result<Option<Timer>, Error> {
        let Some(timer) = Timer::on_arrival(entry, entry.time_ms.into()) else { return Ok(None) };
        let is_read = position <= preferences::load(self, entry.group)?.read;
        Ok(Some(if is_read { timer.shown(entry.time_ms) } else { timer }))
    }

    fn counted_bytes_at(&self, position: Position) -> Result<i64, Error> {
        let select = "SELECT *, length(sealed) AS bytes FROM timeline WHERE position = ?";
        let weigh = |row: &Row| Ok(counted_bytes(&self.entry(row)?.1, row.get("bytes")?));
        self.db.prepare_cached(select)?.query_and_then([position], weigh)?.sum()
    }
}

/// How much an entry counts towards the limit.
fn counted_bytes(entry: &Entry, sealed_bytes: usize) -> i64 {
    if is_spared(entry) { 0 } else { sealed_bytes as i64 + ROW_BYTES }
}

/// What is left of an edit whose message is lost. A reader may have seen that message, and
/// be past the gap that it left, so another device's edit leaves a gap of its own.
fn lost_edit(edit: Entry, why: &str) -> Entry {
    let kind = match &edit.kind {
        Kind::Message(it) | Kind::Reapplied(it) if edit.ends.is_none() => Kind::Gap {
            from: it.record.unwrap_or_default(),
            reason: format!("an edit from {} {why}", it.sender.person),
        },
        _ => BLANK,
    };
    Entry { kind, ..edit }
}

/// Whether an entry is never trimmed, and so does not count. A change's outcome may yet be asked for.
pub(super) fn is_spared(entry: &Entry) -> bool {
    is_kept(&entry.kind) || matches!(entry.ends, Some(Operation::Creation | Operation::Intent(_)))
}
