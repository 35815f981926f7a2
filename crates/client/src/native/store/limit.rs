//! Keeping the history within the user's limit, by deleting its oldest entries and their files.
//!
//! The last entry that a group loses is replaced by a gap. So exactly those readers who have yet to
//! pass it are told, and no position is ever used twice.

use std::collections::BTreeMap;

use hawser_protocol::GroupId;

use super::timeline::TimelineEditor;
use super::{End, HISTORY_BYTES, PAGE, ROW_BYTES, Store};
use crate::native::Error;
use crate::storage::{Storage, is_kept, trimmed_gap};
use crate::timeline::{Entry, Kind, Operation, Position};

/// The notes that hold the limit, or 0, and the last position that has been trimmed.
const LIMIT_BYTES: &str = "history limit";
const TRIMMED: &str = "trimmed";
/// With a group's id: the position of its gap, and the last of this device's messages that it has lost.
const GAP: &str = "trimmed gap";
const LAST_SENT: &str = "trimmed message";

impl Store {
    pub(in crate::native) fn storage(&self) -> Result<Storage, Error> {
        let used_bytes = self.note(HISTORY_BYTES)?.unwrap_or(0);
        Ok(Storage { used_bytes, limit_bytes: self.note(LIMIT_BYTES)?.filter(|it| *it != 0) })
    }

    /// Trims to a new limit, and shrinks the file if that is a quarter empty.
    pub(in crate::native) fn set_limit(&self, limit_bytes: Option<u64>) -> Result<(), Error> {
        self.set_note(LIMIT_BYTES, limit_bytes.unwrap_or(0).min(i64::MAX as u64))?;
        let mut has_more = true;
        // A transaction's journal needs as much room as it frees, and the disk may be nearly full.
        while has_more {
            let tx = self.transaction()?;
            has_more = self.trim(8 << 20)?;
            tx.commit()?;
        }
        let pages = |name| self.db.pragma_query_value(None, name, |row| row.get::<_, u64>(0));
        if 4 * pages("freelist_count")? > pages("page_count")? {
            self.db.execute_batch("VACUUM")?;
        }
        Ok(())
    }

    /// Frees what is over the limit, up to about so much. Returns whether there is more to free.
    pub(super) fn trim(&self, most_bytes: u64) -> Result<bool, Error> {
        let floor_bytes = self.storage()?.excess_bytes().saturating_sub(most_bytes);
        while self.storage()?.excess_bytes() > floor_bytes {
            let start = self.note(TRIMMED)?.unwrap_or(0) + 1;
            let count = (self.storage()?.excess_bytes() / ROW_BYTES as u64 + 1).min(PAGE as u64);
            let page = self.entries(None, start..self.newest()?, End::Oldest, count as usize)?;
            if page.is_empty() {
                return Ok(false);
            }
            self.trim_page(page)?;
        }
        Ok(floor_bytes > 0)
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

    fn trim_page(&self, page: Vec<(Position, Entry)>) -> Result<(), Error> {
        let (mut editor, excess_bytes) =
            (TimelineEditor::new(self), self.storage()?.excess_bytes());
        let mut delete = self.db.prepare_cached("DELETE FROM timeline WHERE position = ?")?;
        let mut size =
            self.db.prepare_cached("SELECT length(sealed) FROM timeline WHERE position = ?")?;
        let mut delete = |position: Position| -> Result<i64, Error> {
            let bytes: i64 = size.query_one([position], |row| row.get(0))?;
            delete.execute([position])?;
            Ok(bytes + ROW_BYTES)
        };
        let (mut lasts, mut sent, mut end) = (BTreeMap::new(), BTreeMap::new(), 0);
        for (position, entry) in page {
            if editor.growth_bytes.unsigned_abs() >= excess_bytes {
                break;
            }
            end = position;
            if is_kept(&entry.kind)
                || matches!(entry.ends, Some(Operation::Creation | Operation::Intent(_)))
            {
                continue;
            }
            if let Some(Operation::Message(id)) = entry.ends {
                sent.insert(entry.group, id);
            }
            if entry.file().is_some() {
                editor.growth_bytes -= self.drop_copies(position)?;
            }
            let group = entry.group;
            editor.unindex(group, position)?;
            let earlier = match lasts.insert(entry.group, (position, entry)) {
                Some((earlier, _)) => Some(earlier),
                None => self.note(&format!("{GAP}/{group}"))?,
            };
            editor.growth_bytes -= earlier.map_or(Ok(0), &mut delete)?;
        }
        for (group, (position, entry)) in lasts {
            editor.erase(vec![(position, Entry { ends: None, kind: trimmed_gap(), ..entry })])?;
            self.set_note(&format!("{GAP}/{group}"), position)?;
        }
        sent.into_iter()
            .try_for_each(|(group, id)| self.set_note(&format!("{LAST_SENT}/{group}"), id))?;
        self.set_note(TRIMMED, end)?;
        editor.finish()
    }
}
