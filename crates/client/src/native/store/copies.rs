//! This device's copies of files. Any process may read and add to them.

use hawser_protocol::GroupId;
use hawser_protocol::wire::Attachment;
use rusqlite::{OptionalExtension, params};

use super::{End, ROW_BYTES, Store};
use crate::native::Error;
use crate::native::seal::Seed;
use crate::timeline::Position;

impl Store {
    /// The file that the entry at this position describes.
    pub(in crate::native) fn attachment(
        &self,
        position: Position,
    ) -> Result<(GroupId, Attachment), Error> {
        let entry = self.entries(None, position..position.saturating_add(1), End::Oldest, 1)?.pop();
        entry.and_then(|(_, entry)| Some((entry.group, entry.file()?))).ok_or(Error::NoFile)
    }

    pub(in crate::native) fn copy(
        &self,
        position: Position,
        part: usize,
    ) -> Result<Option<Vec<u8>>, Error> {
        let select = "SELECT seed, sealed FROM copies WHERE position = ? AND part = ?";
        let row: Option<(Seed, Vec<u8>)> =
            self.db.query_one(select, params![position, part], |row| row.try_into()).optional()?;
        Ok(row
            .map(|(seed, sealed)| self.seal.open(&place(position, part), &seed, sealed))
            .transpose()?)
    }

    /// Fails if the message has been erased meanwhile.
    pub(in crate::native) fn keep_copy(
        &self,
        position: Position,
        part: usize,
        bytes: &[u8],
    ) -> Result<(), Error> {
        let tx = self.transaction()?;
        if !self.storage()?.may_keep_file(self.attachment(position)?.1.size.into()) {
            return Ok(());
        }
        let (seed, sealed) = self.seal.seal(&place(position, part), bytes);
        let insert = "INSERT OR IGNORE INTO copies VALUES (?, ?, ?, ?)";
        if tx.execute(insert, params![position, part, seed, sealed])? > 0 {
            self.note_growth(sealed.len() as i64 + ROW_BYTES)?;
        }
        Ok(tx.commit()?)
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
