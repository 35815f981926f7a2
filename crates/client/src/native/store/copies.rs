//! This device's copies of files. Any process may read and add to them.

use hawser_chat::conversation::Clock;
use hawser_chat::internal::trimmed_gap;
use hawser_chat::timeline::{Entry, Position};
use hawser_protocol::GroupId;
use hawser_protocol::wire::Attachment;
use rusqlite::{OptionalExtension, params};

use super::limit::is_disk_full;
use super::{HORIZON, ROW_BYTES, Store};
use crate::native::Error;
use crate::native::seal::Seed;

impl Store {
    /// The file that the entry at this position describes, unless its time is up.
    pub(in crate::native) fn attachment(
        &self,
        position: Position,
        clock: Clock,
    ) -> Result<(GroupId, Attachment), Error> {
        if let Some(entry) = self.entry_at(position)?.filter(Entry::has_lifetime) {
            self.erase_expired(entry.group, clock)?;
        }
        self.entry_at(position)?
            .and_then(|entry| Some((entry.group, entry.file()?)))
            .ok_or(Error::NoFile)
    }

    /// Whether an entry describes a file of which some part is not here.
    pub(super) fn lacks_file(&self, position: Position, entry: &Entry) -> Result<bool, Error> {
        let Some(file) = entry.file() else { return Ok(false) };
        let count = "SELECT count(*) FROM copies WHERE position = ?";
        let parts: usize = self.db.query_one(count, [position], |row| row.get(0))?;
        Ok(parts < file.parts().count())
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

    /// The file of the message at a position, if all of it is here.
    pub(in crate::native) fn whole_copy(
        &self,
        position: Position,
    ) -> Result<Option<Vec<u8>>, Error> {
        let Some(file) = self.entry_at(position)?.and_then(|it| it.file()) else { return Ok(None) };
        let mut bytes = Vec::new();
        for index in 0..file.parts().count() {
            let Some(part) = self.copy(position, index)? else { return Ok(None) };
            bytes.extend(part);
        }
        Ok(Some(bytes))
    }

    /// [Keeps](Self::keep_copy) each of its parts.
    pub(in crate::native) fn keep_whole_copy(
        &self,
        position: Position,
        file: &[u8],
    ) -> Result<(), Error> {
        let mut parts = Attachment::plain_parts(file).enumerate();
        parts.try_for_each(|(index, part)| self.keep_copy(position, index, part))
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
        if !self.has_room_for(position, entry.file().ok_or(Error::NoFile)?.size.into())? {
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

    /// Whether a file fits beside all that cannot be fetched again.
    fn has_room_for(&self, position: Position, file_bytes: u64) -> Result<bool, Error> {
        let storage = self.storage()?;
        let Some(limit_bytes) = storage.limit_bytes else { return Ok(true) };
        let mut kept_bytes = storage.used_bytes;
        for (other, bytes) in self.copies()? {
            if other == position || self.is_fetchable(other)? {
                kept_bytes = kept_bytes.saturating_sub(bytes);
            }
        }
        Ok(storage.may_keep_file(file_bytes) && kept_bytes + file_bytes <= limit_bytes)
    }

    /// Each copy's position and size, from the one that has been kept longest.
    fn copies(&self) -> Result<Vec<(Position, u64)>, Error> {
        let mut select = self.db.prepare_cached(
            "SELECT position, sum(length(sealed) + ?) FROM copies GROUP BY position ORDER BY min(rowid)",
        )?;
        select.query_and_then([ROW_BYTES], |row| Ok(row.try_into()?))?.collect()
    }

    /// Whether the relays still keep the file at a position.
    fn is_fetchable(&self, position: Position) -> Result<bool, Error> {
        let horizon_ms = self.note(HORIZON)?.unwrap_or(0);
        Ok(self.entry_at(position)?.is_none_or(|it| it.time_ms >= horizon_ms))
    }

    /// Frees about so much, of the parts that can be fetched again and have been kept longest. Returns
    /// whether there were any.
    pub(super) fn drop_oldest_copies(&self, bytes: u64) -> Result<bool, Error> {
        let mut delete = self.db.prepare_cached(
            "DELETE FROM copies WHERE rowid = (SELECT min(rowid) FROM copies WHERE position = ?)
             RETURNING length(sealed)",
        )?;
        let mut freed_bytes = 0;
        for (position, _) in self.copies()? {
            while freed_bytes < bytes as i64
                && self.is_fetchable(position)?
                && let Some(length) =
                    delete.query_one([position], |row| row.get::<_, i64>(0)).optional()?
            {
                freed_bytes += length + ROW_BYTES;
            }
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
