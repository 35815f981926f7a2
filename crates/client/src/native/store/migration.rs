//! Converting the databases of earlier releases.

use hawser_chat::preferences::Continuation;
use hawser_chat::timeline::Position;

use super::timeline::is_spared;
use super::{PAGE, RELEASED_VERSION, ROW_BYTES, Store, VERSION, preferences, version};
use crate::native::Error;

impl Store {
    /// It is one transaction, which another process may have made first.
    pub(super) fn migrate(&self) -> Result<(), Error> {
        let tx = self.transaction()?;
        let found = version(&tx)?;
        tx.execute_batch(include_str!("schema.sql"))?;
        if found == RELEASED_VERSION && self.newest()? > 0 {
            self.index_released(0, self.device()?.person())?;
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
        if let Some(first) = self.take_unindexed()? {
            self.index_released(first, self.device()?.person())?;
        }
        if found < 6 && !self.is_empty()? {
            preferences::migrate(self, Continuation::all(&self.device()?))?;
        }
        if found < VERSION {
            tx.pragma_update(None, "user_version", VERSION)?;
        }
        Ok(tx.commit()?)
    }

    /// The first entry that a process of 0.1.0 appended after an earlier release's migration, unless
    /// that release has indexed it since.
    fn take_unindexed(&self) -> Result<Option<Position>, Error> {
        let (first, newest) = (self.note("unindexed")?, self.newest()?);
        self.db.execute("DELETE FROM notes WHERE name = 'unindexed'", [])?;
        Ok(first.filter(|it| (1..=newest).contains(it)))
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
