//! This device's copies of files. Any process may read and add to them.

use hawser_protocol::GroupId;
use hawser_protocol::wire::Attachment;
use rusqlite::{OptionalExtension, params};

use super::limit::is_disk_full;
use super::{ROW_BYTES, Store};
use crate::native::Error;
use crate::native::seal::Seed;
use crate::storage::trimmed_gap;
use crate::timeline::Position;

impl Store {
    /// The file that the entry at this position describes.
    pub(in crate::native) fn attachment(
        &self,
        position: Position,
    ) -> Result<(GroupId, Attachment), Error> {
        self.entry_at(position)?
            .and_then(|entry| Some((entry.group, entry.file()?)))
            .ok_or(Error::NoFile)
    }

    /// A damaged part counts as missing, so that it is fetched again.
    pub(in crate::native) fn copy(
        &self,
        position: Position,
        part: usize,
    ) -> Result<Option<Vec<u8>>, Error> {
        let select = "SELECT seed, sealed FROM copies WHERE position = ? AND part = ?";
        let row: Option<(Seed, Vec<u8>)> =
            self.db.query_one(select, params![position, part], |row| row.try_into()).optional()?;
        Ok(row
            .and_then(|(seed, sealed)| self.seal.open(&place(position, part), &seed, sealed).ok()))
    }

    /// Keeps a part, unless the disk has no room for it, or the limit has none for its file beside the
    /// messages. Fails if the message has been deleted or has disappeared meanwhile.
    pub(in crate::native) fn keep_copy(
        &self,
        position: Position,
        part: usize,
        bytes: &[u8],
    ) -> Result<(), Error> {
        match self.insert_copy(position, part, bytes).and_then(|()| self.trim()) {
            Err(error) if is_disk_full(&error) => Ok(()),
            result => result,
        }
    }

    fn insert_copy(&self, position: Position, part: usize, bytes: &[u8]) -> Result<(), Error> {
        let tx = self.transaction()?;
        // The limit may take a message while its file is being fetched, and that fetch goes on.
        let Some(entry) = self.entry_at(position)?.filter(|it| it.kind != trimmed_gap()) else {
            return Ok(());
        };
        if !self.has_room_for(entry.file().ok_or(Error::NoFile)?.size.into())? {
            return Ok(());
        }
        let (seed, sealed) = self.seal.seal(&place(position, part), bytes);
        let insert = "INSERT OR REPLACE INTO copies VALUES (?, ?, ?, ?)";
        let mut select = tx.prepare("SELECT 1 FROM copies WHERE position = ? AND part = ?")?;
        if !select.exists(params![position, part])? {
            self.note_growth(sealed.len() as i64 + ROW_BYTES)?;
        }
        drop(select);
        tx.execute(insert, params![position, part, seed, sealed])?;
        Ok(tx.commit()?)
    }

    fn has_room_for(&self, file_bytes: u64) -> Result<bool, Error> {
        let storage = self.storage()?;
        let Some(limit_bytes) = storage.limit_bytes else { return Ok(true) };
        let select = "SELECT coalesce(sum(length(sealed) + ?), 0) FROM copies";
        let copies_bytes: u64 = self.db.query_one(select, [ROW_BYTES], |row| row.get(0))?;
        let messages_bytes = storage.used_bytes.saturating_sub(copies_bytes);
        Ok(storage.may_keep_file(file_bytes) && messages_bytes + file_bytes <= limit_bytes)
    }

    /// Frees about so much, of the parts that have been kept longest. Returns whether there were any.
    pub(super) fn drop_oldest_copies(&self, bytes: u64) -> Result<bool, Error> {
        let mut delete = self.db.prepare_cached(
            "DELETE FROM copies WHERE rowid = (SELECT min(rowid) FROM copies)
             RETURNING length(sealed)",
        )?;
        let mut freed_bytes = 0;
        while freed_bytes < bytes as i64
            && let Some(length) = delete.query_one([], |row| row.get::<_, i64>(0)).optional()?
        {
            freed_bytes += length + ROW_BYTES;
        }
        self.note_growth(-freed_bytes)?;
        Ok(freed_bytes > 0)
    }

    /// Returns how much they took.
    pub(super) fn drop_copies(&self, position: Position) -> Result<i64, Error> {
        let delete = "DELETE FROM copies WHERE position = ? RETURNING length(sealed)";
        let mut delete = self.db.prepare_cached(delete)?;
        delete.query_and_then([position], |row| Ok(row.get::<_, i64>(0)? + ROW_BYTES))?.sum()
    }
}

fn place(position: Position, part: usize) -> Vec<u8> {
    format!("copy/{position}/{part}").into()
}
