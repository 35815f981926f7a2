//! Keeping the history within the user's limit, by the rule of `hawser-chat`'s `history_limit`.
//!
//! The last entry that a group loses is replaced by a gap. So exactly those readers who have yet to
//! pass it are told, and no position is ever used twice.
//!
//! A transaction's journal needs as much room as the transaction frees, and the disk may be nearly
//! full. So room is made in small transactions of its own, never in one that saves the device.

use std::collections::{BTreeMap, VecDeque};

use hawser_chat::Storage;
use hawser_chat::internal::{Age, trimmed_gap};
use hawser_chat::timeline::{Entry, Kind, Message, Operation, Position};
use hawser_protocol::GroupId;
use rusqlite::{ErrorCode, OptionalExtension, params};

use super::timeline::{TimelineEditor, is_spared};
use super::{HISTORY_BYTES, PAGE, ROW_BYTES, Store};
use crate::native::Error;

/// The note that holds the limit, or 0.
const LIMIT_BYTES: &str = "history limit";
/// With a group's id: the last position that trimming has passed, the position of the group's gap, and
/// the last of this device's messages that it has lost.
const PASSED: &str = "trimmed";
const GAP: &str = "trimmed gap";
const LAST_SENT: &str = "trimmed message";
/// How much one transaction frees, if the disk has room for its journal.
const STEP_BYTES: u64 = 1 << 20;

/// A group's next entries to go, up to its next logged message.
type Front = VecDeque<(Position, Entry)>;

/// A group's earlier history, or the rest of it. Each loses its entries from its own start.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Side {
    group: GroupId,
    is_earlier: bool,
}

impl Side {
    fn earlier(group: GroupId) -> Self {
        Self { group, is_earlier: true }
    }

    fn both(group: GroupId) -> [Self; 2] {
        [true, false].map(|is_earlier| Self { group, is_earlier })
    }

    fn note(self, name: &str) -> String {
        format!("{name}{}/{}", if self.is_earlier { " earlier" } else { "" }, self.group)
    }
}

impl Store {
    pub(in crate::native) fn storage(&self) -> Result<Storage, Error> {
        let used_bytes = self.note(HISTORY_BYTES)?.unwrap_or(0);
        Ok(Storage { used_bytes, limit_bytes: self.note(LIMIT_BYTES)?.filter(|it| *it != 0) })
    }

    /// Trims to a new limit, and shrinks the file. If it cannot trim, the former limit stays.
    pub(in crate::native) fn set_limit(&self, limit_bytes: Option<u64>) -> Result<(), Error> {
        let former = self.note(LIMIT_BYTES)?.unwrap_or(0);
        self.set_note(LIMIT_BYTES, limit_bytes.unwrap_or(0).min(i64::MAX as u64))?;
        if let Err(error) = self.trim() {
            return self.set_note(LIMIT_BYTES, former).and(Err(error));
        }
        // A file that cannot be shrunk still has the room inside it.
        self.shrink().or_else(|error| if is_disk_full(&error) { Ok(()) } else { Err(error) })
    }

    /// Frees what is over the limit.
    pub(super) fn trim(&self) -> Result<(), Error> {
        in_steps(|step_bytes| {
            Ok(self.storage()?.excess_bytes() > 0 && self.mending(|| self.free(step_bytes))?)
        })
    }

    /// How a message of this device ended, if its entry has been trimmed. Those that failed never are.
    pub(super) fn trimmed_ending(
        &self,
        group: GroupId,
        operation: Operation,
    ) -> Result<Option<Entry>, Error> {
        let Operation::Message(id) = operation else { return Ok(None) };
        let kind = Kind::Disappeared { record: None, epoch: None };
        let is_trimmed = Some(id) <= self.note(&format!("{LAST_SENT}/{group}"))?;
        Ok(is_trimmed.then_some(Entry { group, time_ms: 0, ends: Some(operation), kind }))
    }

    /// The position of the last entry that a group's earlier history has lost, or 0.
    pub(super) fn trimmed_to(&self, group: GroupId) -> Result<Position, Error> {
        Ok(self.note(&Side::earlier(group).note(GAP))?.unwrap_or(0))
    }

    /// Earlier history is to take a position, which trimming may have passed.
    pub(super) fn trim_again_from(&self, group: GroupId, position: Position) -> Result<(), Error> {
        match position <= self.passed(Side::earlier(group))? {
            true => self.set_note(&Side::earlier(group).note(PASSED), position - 1),
            false => Ok(()),
        }
    }

    /// Earlier history has taken a position, which may have been that of a gap.
    pub(super) fn forget_gap_at(&self, group: GroupId, position: Position) -> Result<(), Error> {
        let delete = "DELETE FROM notes WHERE name IN (?, ?) AND number = ?";
        let [earlier, own] = Side::both(group).map(|it| it.note(GAP));
        Ok(self.db.prepare_cached(delete)?.execute(params![earlier, own, position]).map(drop)?)
    }

    /// The position up to which trimming has passed. It looks for no entry before that.
    fn passed(&self, side: Side) -> Result<Position, Error> {
        let start = if side.is_earlier { 0 } else { self.floor()? };
        Ok(self.note(&side.note(PASSED))?.unwrap_or(0).max(start))
    }

    /// Whether a record lies in what a group has lost to the limit.
    pub(super) fn is_trimmed(&self, group: GroupId, record: u64) -> Result<bool, Error> {
        let select = "SELECT 1 FROM summaries WHERE group_id = ? AND lowest <= ?";
        let terms = params![group.to_bytes(), super::clamp(record)];
        let [earlier, own] = Side::both(group).map(|it| self.note(&it.note(GAP)));
        Ok(earlier?.or(own?).is_some() && !self.db.prepare_cached(select)?.exists(terms)?)
    }

    /// Frees up to about so much of the excess, in one transaction. Returns whether anything could go.
    fn free(&self, most_bytes: u64) -> Result<bool, Error> {
        let tx = self.transaction()?;
        let bytes = self.storage()?.excess_bytes().min(most_bytes);
        let has_freed = self.drop_oldest_copies(bytes)? || self.drop_oldest_entries(bytes)?;
        tx.commit()?;
        Ok(has_freed)
    }

    /// Returns whether there were any.
    fn drop_oldest_entries(&self, bytes: u64) -> Result<bool, Error> {
        let mut fronts = BTreeMap::new();
        for side in self.groups_with_entries()?.into_iter().flat_map(Side::both) {
            fronts.extend(by_age(self.front(side, self.passed(side)?)?));
        }
        let floor = self.floor()?;
        let (mut editor, mut lasts) = (TimelineEditor::new(self), BTreeMap::new());
        while -editor.growth_bytes < bytes as i64
            && let Some((_, mut front)) = fronts.pop_first()
            && let Some((position, entry)) = front.pop_front()
        {
            let group = entry.group;
            let side = Side { group, is_earlier: position <= floor };
            if let Some(Operation::Message(id)) = entry.ends {
                self.set_note(&format!("{LAST_SENT}/{group}"), id)?;
            }
            editor.unindex(group, position)?;
            // The gap that this entry is to become takes over from the group's former one, unless earlier
            // history has come in before that.
            let former = match lasts.insert(side, position) {
                None => self.note(&side.note(GAP))?.filter(|it| *it < position),
                former => former,
            };
            editor.growth_bytes -= former.map_or(Ok(0), |it| self.delete_entry(it))?;
            editor.erase(vec![(position, Entry { ends: None, kind: trimmed_gap(), ..entry })])?;
            if front.is_empty() {
                front = self.front(side, position)?;
            }
            fronts.extend(by_age(front));
        }
        for (side, position) in &lasts {
            self.set_note(&side.note(GAP), *position)?;
            self.pass(*side, *position)?;
        }
        editor.finish()?;
        Ok(!lasts.is_empty())
    }

    /// What follows a position. Entries at its start that are never to go are passed for good.
    fn front(&self, side: Side, after: Position) -> Result<Front, Error> {
        let mut select = self.db.prepare_cached(
            "SELECT * FROM timeline WHERE group_id = ? AND position > ? AND position <= ? ORDER BY position",
        )?;
        let (mut front, mut passed) = (Front::new(), None);
        let end = if side.is_earlier { self.floor()? } else { i64::MAX as u64 };
        let terms = params![side.group.to_bytes(), after, end];
        for row in select.query_and_then(terms, |row| self.entry(row))? {
            let (position, entry) = row?;
            if is_spared(&entry) || entry.kind == trimmed_gap() {
                passed = front.is_empty().then_some(position).or(passed);
                continue;
            }
            let is_last = is_logged(&entry) || front.len() == PAGE;
            front.push_back((position, entry));
            if is_last {
                break;
            }
        }
        passed.map_or(Ok(()), |position| self.pass(side, position))?;
        Ok(front)
    }

    fn pass(&self, side: Side, position: Position) -> Result<(), Error> {
        self.set_note(&side.note(PASSED), position.max(self.passed(side)?))
    }

    /// Returns how much it took.
    fn delete_entry(&self, position: Position) -> Result<i64, Error> {
        let delete = "DELETE FROM timeline WHERE position = ? RETURNING length(sealed) + ?";
        let mut delete = self.db.prepare_cached(delete)?;
        Ok(delete
            .query_one(params![position, ROW_BYTES], |row| row.get(0))
            .optional()?
            .unwrap_or(0))
    }

    /// It seeks from each group to the next, where `DISTINCT` would visit every entry.
    fn groups_with_entries(&self) -> Result<Vec<GroupId>, Error> {
        let mut select = self.db.prepare_cached(
            "WITH RECURSIVE ids(id) AS (
                SELECT min(group_id) FROM timeline UNION ALL
                SELECT (SELECT min(group_id) FROM timeline WHERE group_id > id) FROM ids
                WHERE id IS NOT NULL
             ) SELECT id FROM ids WHERE id IS NOT NULL",
        )?;
        select.query_and_then([], |row| Ok(GroupId::from_bytes(row.get(0)?)))?.collect()
    }

    /// Gives the file's free pages back to the disk.
    fn shrink(&self) -> Result<(), Error> {
        let number = |name| self.db.pragma_query_value(None, name, |row| row.get::<_, u64>(0));
        if number("auto_vacuum")? != 0 {
            return in_steps(|step_bytes| {
                let pages = step_bytes.div_ceil(number("page_size")?);
                self.db.pragma(None, "incremental_vacuum", pages, |_| Ok(()))?;
                Ok(number("freelist_count")? > 0)
            });
        }
        // A file that was made before format 4 must be rewritten once, which takes room and time.
        if 4 * number("freelist_count")? > number("page_count")? {
            self.db.execute_batch("PRAGMA auto_vacuum = INCREMENTAL; VACUUM")?;
        }
        Ok(())
    }
}

fn is_logged(entry: &Entry) -> bool {
    matches!(entry.kind, Kind::Message(Message { record: Some(_), .. }))
}

fn by_age(front: Front) -> Option<(Age, Front)> {
    Some((Age::of(front.iter().map(|(at, it)| (*at, it.time_ms, is_logged(it))))?, front))
}

/// Repeats a step until it returns false, and halves its size whenever the disk has no room for it.
fn in_steps(mut step: impl FnMut(u64) -> Result<bool, Error>) -> Result<(), Error> {
    let mut bytes = STEP_BYTES;
    loop {
        match step(bytes) {
            Ok(true) => {}
            Err(error) if is_disk_full(&error) && bytes > 1 => bytes /= 2,
            result => return result.map(drop),
        }
    }
}

pub(super) fn is_disk_full(error: &Error) -> bool {
    matches!(error, Error::Database(it) if it.sqlite_error_code() == Some(ErrorCode::DiskFull))
}
