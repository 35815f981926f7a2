//! Converting the databases of earlier releases.

use hawser_chat::preferences::Continuation;

use super::timeline::is_spared;
use super::{PAGE, RELEASED_VERSION, ROW_BYTES, Store, UNINDEXED, VERSION, preferences, version};
use crate::native::Error;

impl Store {
    /// It is one transaction, which another process may have made first.
    pub(super) fn migrate(&self) -> Result<(), Error> {
        let tx = self.transaction()?;
        let found = version(&tx)?;
        tx.execute_batch(include_str!("schema.sql"))?;
        if found == RELEASED_VERSION {
            if self.newest()? > 0 {
                self.index_released(0, self.device()?.person())?;
            }
            self.set_note(UNINDEXED, self.newest()? + 1)?;
        }
        if found < 4 {
            self.discount_spared()?;
            // Callers' bookmarks shared their names with the device's own marks, so each may be either.
            tx.execute_batch(
                "INSERT INTO notes SELECT 'caller ' || name, number FROM notes
                 WHERE name GLOB 'bookmark/*';
                 DELETE FROM notes WHERE name = 'trimmed'",
            )?;
        }
        if found < 5 {
            self.copy_all_timers()?;
        }
        if found < 6 && !self.is_empty()? {
            preferences::migrate(self, Continuation::all(&self.device()?))?;
        }
        if found < VERSION {
            tx.pragma_update(None, "user_version", VERSION)?;
        }
        Ok(tx.commit()?)
    }

    /// Before format 4, the outcomes that are never trimmed counted towards the limit.
    fn discount_spared(&self) -> Result<(), Error> {
        let mut size = self.db.prepare("SELECT length(sealed) FROM timeline WHERE position = ?")?;
        let (mut next, end) = (0, self.newest()?);
        loop {
            let page = self.endings(next..=end, PAGE)?;
            let Some((last, _)) = page.last() else { return Ok(()) };
            next = last + 1;
            for (position, _) in page.iter().filter(|(_, entry)| is_spared(entry)) {
                let bytes: i64 = size.query_one([position], |row| row.get(0))?;
                self.note_growth(-bytes - ROW_BYTES)?;
            }
        }
    }
}
