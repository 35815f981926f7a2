//! The device's database: its pairs, its timeline and a few notes, sealed.
//!
//! Any process may read it, and only the one that runs the device calls [`Store::save`]. Once that
//! has returned, no file holds the seed of a value that it replaced. That is why the journal is
//! a truncated one: a write-ahead log keeps old pages.

mod copies;
mod damage;
mod earlier;
mod index;
mod ledger;
mod limit;
mod messages;
mod migration;
pub(super) mod preferences;
#[cfg(test)]
mod tests;
mod timeline;

use std::cell::Cell;
use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};
use std::path::Path;
use std::time::Duration;

use hawser_chat::conversation::Clock;
use hawser_chat::siblings::Siblings;
use hawser_chat::timeline::{Entry, Kind, Operation, Position};
use hawser_device::{Config, Device, LoadError, page_key_prefix};
use hawser_protocol::GroupId;
use rusqlite::{Connection, OptionalExtension, Row, Transaction, TransactionBehavior, params};
use zeroize::Zeroizing;

pub(super) use self::earlier::EarlierStore;
pub(super) use self::messages::{Amendments, Messages};
use self::timeline::TimelineEditor;
use super::Error;
use super::freshness::Freshness;
use super::seal::{Seal, Secret, Seed, create_private_dir, random};

const FILE: &str = "device.db";
const VERSION: u32 = 6;
/// That of release 0.1.0, which had no index.
const RELEASED_VERSION: u32 = 2;
/// The note that holds the digest of the last save's marks.
const FRESHNESS: &str = "freshness";
/// The same, for the mark that outlasts a reboot.
const LASTING_MARK: &str = "lasting mark";
/// The note that is 1 from when that mark is found changed, until every group has caught up.
pub(super) const RESTORED: &str = "restored";
/// The note that holds about how much counts towards the [limit](hawser_chat::Storage).
const HISTORY_BYTES: &str = "history bytes";
/// The note that holds the time before which the relays may have dropped a message's file.
pub(super) const HORIZON: &str = "file horizon";
/// The note that holds the position after which the device's own entries begin, if that is not 0.
pub(super) const FLOOR: &str = "floor";
/// About what one of their rows takes besides its sealed value: its seed, keys and indexes.
const ROW_BYTES: i64 = 110;
/// How many entries are read at once.
const PAGE: usize = 1000;
/// With [`Siblings::KEY`], the one pair that is not the device's. Notes will not do, as they are not sealed.
pub(super) const OPERATIONS: &[u8] = b"errands";
/// Why a damaged entry reads as a notice.
const DAMAGED: &str = "an entry is damaged on this device's disk";
/// How long to wait for another process's transaction.
const TIMEOUT: Duration = Duration::from_secs(30);

pub(super) type Pairs = Vec<(Vec<u8>, Vec<u8>)>;
pub(super) type Changes = Vec<(Vec<u8>, Option<Vec<u8>>)>;
pub(super) type Notes = BTreeMap<String, u64>;

/// Which end of a range of entries to read from.
#[derive(Clone, Copy)]
pub(super) enum End {
    Oldest,
    Newest,
}

pub(super) struct Store {
    db: Connection,
    seal: Seal,
    freshness: Freshness,
    /// The group whose index has just been found [damaged](damage).
    unmended: Cell<Option<GroupId>>,
}

impl Store {
    /// Opens the database, and makes it first if there is none.
    pub(super) fn create(dir: &Path, secret: &Secret) -> Result<Self, Error> {
        create_private_dir(dir).map_err(Error::file(dir))?;
        let mut db = connect(dir)?;
        if version(&db)? == 0 {
            // So that the file can be shrunk on a disk with no room for a second one.
            db.pragma_update(None, "auto_vacuum", "INCREMENTAL")?;
        }
        let tx = db.transaction_with_behavior(TransactionBehavior::Immediate)?;
        if version(&tx)? == 0 {
            secret.prepare()?;
            let salt = random();
            let (seed, proof) = secret.derive(&salt)?.seal(b"", b"");
            tx.execute_batch(include_str!("store/schema.sql"))?;
            let row = params![secret.is_passphrase(), salt, seed, proof];
            tx.execute("INSERT INTO seal VALUES (?, ?, ?, ?)", row)?;
            tx.pragma_update(None, "user_version", VERSION)?;
        }
        tx.commit()?;
        Self::open(dir, secret)
    }

    pub(super) fn open(dir: &Path, secret: &Secret) -> Result<Self, Error> {
        if !dir.join(FILE).exists() {
            return Err(Error::NotEnrolled(dir.into()));
        }
        let db = connect(dir)?;
        match version(&db)? {
            0 => return Err(Error::NotEnrolled(dir.into())),
            RELEASED_VERSION..=VERSION => {}
            other => return Err(LoadError::Format(other).into()),
        }
        let (passphrase, salt, seed, proof): (bool, Seed, Seed, Vec<u8>) =
            db.query_one("SELECT * FROM seal", [], |row| row.try_into())?;
        if passphrase && !secret.is_passphrase() {
            return Err(Error::NeedsPassphrase);
        }
        let seal = secret.unlock(&salt, |it| it.open(b"", &seed, proof.clone()).is_ok())?;
        let freshness = Freshness::new(&dir.join(FILE));
        let store = Self { db, seal, freshness, unmended: Cell::default() };
        if version(&store.db)? != VERSION {
            store.migrate()?;
        }
        Ok(store)
    }

    pub(super) fn seal(&self) -> &Seal {
        &self.seal
    }

    /// A copy of the device to look at, for a process that may not be running it.
    fn device(&self) -> Result<Device, Error> {
        let pairs =
            self.pairs()?.into_iter().filter(|(key, _)| key != OPERATIONS && key != Siblings::KEY);
        Ok(Device::resume(pairs, Config::default(), random())?)
    }

    fn transaction(&self) -> Result<Transaction<'_>, Error> {
        Ok(Transaction::new_unchecked(&self.db, TransactionBehavior::Immediate)?)
    }

    fn note_growth(&self, bytes: i64) -> Result<(), Error> {
        if bytes == 0 {
            return Ok(());
        }
        self.set_note(
            HISTORY_BYTES,
            self.note(HISTORY_BYTES)?.unwrap_or(0).saturating_add_signed(bytes),
        )
    }

    /// Deletes the database of a device that was never let in.
    pub(super) fn discard(dir: &Path) -> Result<(), Error> {
        std::fs::remove_file(dir.join(FILE)).map_err(Error::file(dir))
    }

    /// Whether no copy of this database can have been saved to since this one was.
    pub(super) fn is_latest(&self) -> Result<bool, Error> {
        Ok(self.note(FRESHNESS)?.is_some_and(|saved| self.freshness.read() == Some(saved)))
    }

    pub(super) fn is_empty(&self) -> Result<bool, Error> {
        Ok(!self.db.prepare("SELECT 1 FROM pairs")?.exists([])?)
    }

    /// All but the pages, which the device asks for when it needs them.
    pub(super) fn pairs(&self) -> Result<Pairs, Error> {
        self.pairs_where("substr(key, 1, 1) != ?", &[page_key_prefix()])
    }

    pub(super) fn value(&self, key: &[u8]) -> Result<Option<Vec<u8>>, Error> {
        Ok(self.pairs_where("key = ?", key)?.pop().map(|(_, value)| value))
    }

    fn pairs_where(&self, condition: &str, term: &[u8]) -> Result<Pairs, Error> {
        let mut select = self.db.prepare(&format!(
            "SELECT key, seed, sealed FROM pairs JOIN seeds USING (slot) WHERE {condition}"
        ))?;
        let open = |row: &Row| {
            let (key, seed, sealed): (Vec<u8>, Seed, Vec<u8>) = row.try_into()?;
            let value = self.seal.open(&key, &seed, sealed)?;
            Ok((key, value))
        };
        select.query_and_then([term], open)?.collect()
    }

    /// Saves all of this, durably, or none of it. The device belongs to the person `me`.
    pub(super) fn save(
        &mut self,
        changes: Changes,
        entries: Vec<Entry>,
        me: &str,
        notes: &Notes,
        clock: Clock,
    ) -> Result<(), Error> {
        let is_copy =
            self.note(LASTING_MARK)? != Some(self.freshness.read_lasting()) && !self.is_empty()?;
        let tx = self.transaction()?;
        for (key, value) in changes {
            match value.map(Zeroizing::new) {
                Some(value) => put(&tx, &key, self.seal.seal(&key, &value))?,
                None => delete(&tx, &key)?,
            }
        }
        let mut editor = TimelineEditor::new(self);
        editor.append(entries, me, clock)?;
        editor.finish()?;
        self.expire_ledger(clock.now_ms)?;
        notes.iter().try_for_each(|(name, number)| set_note(&tx, name, *number))?;
        if is_copy {
            set_note(&tx, RESTORED, 1)?;
        }
        set_note(&tx, FRESHNESS, self.freshness.renew()?)?;
        set_note(&tx, LASTING_MARK, self.freshness.read_lasting())?;
        tx.commit()?;
        // The device is saved whether or not room can be made, and the next save tries again.
        drop(self.trim());
        Ok(())
    }

    pub(super) fn newest(&self) -> Result<Position, Error> {
        Ok(newest(&self.db)?.max(self.floor()?))
    }

    /// All up to here is [earlier history](hawser_chat::earlier).
    pub(super) fn floor(&self) -> Result<Position, Error> {
        Ok(self.note(FLOOR)?.unwrap_or(0))
    }

    /// Up to `limit` entries from one end of a range, oldest first.
    pub(super) fn entries(
        &self,
        group: Option<GroupId>,
        range: Range<Position>,
        end: End,
        limit: usize,
    ) -> Result<Vec<(Position, Entry)>, Error> {
        let group = group.map(|it| self.moved_to(it)).transpose()?;
        let filter = if group.is_some() { "group_id = ?1" } else { "?1 IS NULL" };
        let order = if let End::Newest = end { "DESC" } else { "ASC" };
        let mut select = self.db.prepare_cached(&format!(
            "SELECT * FROM timeline WHERE {filter}
             AND position >= ?2 AND position < ?3 ORDER BY position {order} LIMIT ?4"
        ))?;
        let [start, end, limit] = [range.start, range.end, limit as u64].map(clamp);
        let terms = params![group.map(GroupId::to_bytes), start, end, limit];
        let rows = select.query_and_then(terms, |row| self.entry(row))?;
        let mut entries = rows.collect::<Result<Vec<_>, _>>()?;
        entries.sort_by_key(|(position, _)| *position);
        Ok(entries)
    }

    fn entry_at(&self, position: Position) -> Result<Option<Entry>, Error> {
        let mut found = self.entries(None, position..position.saturating_add(1), End::Oldest, 1)?;
        Ok(found.pop().map(|(_, entry)| entry))
    }

    /// The note which says that a direct conversation's queue has [moved](crate::GroupEvent::Moved).
    pub(super) fn move_note(from: GroupId, to: GroupId) -> (String, u64) {
        (format!("moved/{from}"), to.generation().into())
    }

    /// Where a group's operations end. A queue never moves to a group that has given one up.
    pub(super) fn moved_to(&self, group: GroupId) -> Result<GroupId, Error> {
        let note = group.is_direct().then(|| self.note(&Self::move_note(group, group).0));
        match note.transpose()?.flatten().map(|it| group.with_generation(it as u32)) {
            Some(to) if to != group => self.moved_to(to),
            _ => Ok(group),
        }
    }

    /// The entry that ended an operation, if one has.
    pub(super) fn ending(
        &self,
        group: GroupId,
        operation: Operation,
    ) -> Result<Option<Entry>, Error> {
        let group = self.moved_to(group)?;
        let mut select =
            self.db.prepare_cached("SELECT * FROM timeline WHERE group_id = ? AND errand = ?")?;
        let terms = params![group.to_bytes(), code(operation)];
        let found = select.query_and_then(terms, |row| Ok(Some(self.entry(row)?.1)))?.next();
        found.unwrap_or_else(|| self.trimmed_ending(group, operation))
    }

    /// The same for all that ended in a range, up to `limit`, oldest first.
    pub(super) fn endings(
        &self,
        range: RangeInclusive<Position>,
        limit: usize,
    ) -> Result<Vec<(Position, Entry)>, Error> {
        let mut select = self.db.prepare_cached(
            "SELECT * FROM timeline INDEXED BY timeline_endings
             WHERE position BETWEEN ? AND ? AND errand IS NOT NULL ORDER BY position LIMIT ?",
        )?;
        let terms = params![range.start(), range.end(), limit];
        select.query_and_then(terms, |row| self.entry(row))?.collect()
    }

    /// Makes several reads, with no other process's change between them.
    pub(super) fn snapshot<T>(&self, read: impl FnOnce() -> Result<T, Error>) -> Result<T, Error> {
        let _tx = self.db.unchecked_transaction()?;
        read()
    }

    /// The rest of the name of each note that begins so and is not 0.
    pub(super) fn flags(&self, prefix: &str) -> Result<Vec<String>, Error> {
        let mut select = self.db.prepare_cached(
            "SELECT substr(name, length(?1) + 1) FROM notes
             WHERE name >= ?1 AND name < ?1 || '~' AND number != 0",
        )?;
        select.query_and_then([prefix], |row| Ok(row.get(0)?))?.collect()
    }

    pub(super) fn note(&self, name: &str) -> Result<Option<u64>, Error> {
        let mut select = self.db.prepare_cached("SELECT number FROM notes WHERE name = ?")?;
        Ok(select.query_one([name], |row| row.get(0)).optional()?)
    }

    /// Any process may do this.
    pub(super) fn set_note(&self, name: &str, number: u64) -> Result<(), Error> {
        set_note(&self.db, name, number)
    }
}

/// Whether this is the notice that stands for a damaged entry.
pub(super) fn is_damage(kind: &Kind) -> bool {
    matches!(kind, Kind::Gap { reason, .. } | Kind::Unknown { reason, .. } if reason == DAMAGED)
}

fn connect(dir: &Path) -> Result<Connection, Error> {
    let db = Connection::open(dir.join(FILE))?;
    db.busy_timeout(TIMEOUT)?;
    db.set_prepared_statement_cache_capacity(64);
    db.execute_batch(
        "PRAGMA journal_mode = TRUNCATE; PRAGMA synchronous = FULL; PRAGMA fullfsync = ON;
         PRAGMA secure_delete = ON; PRAGMA temp_store = MEMORY;",
    )?;
    Ok(db)
}

fn version(db: &Connection) -> Result<u32, Error> {
    Ok(db.pragma_query_value(None, "user_version", |row| row.get(0))?)
}

fn newest(db: &Connection) -> Result<Position, Error> {
    let mut select = db.prepare_cached("SELECT coalesce(max(position), 0) FROM timeline")?;
    Ok(select.query_one([], |row| row.get(0))?)
}

fn set_note(db: &Connection, name: &str, number: u64) -> Result<(), Error> {
    db.prepare_cached("REPLACE INTO notes VALUES (?, ?)")?.execute(params![name, number])?;
    Ok(())
}

fn put(db: &Connection, key: &[u8], (seed, sealed): (Seed, Vec<u8>)) -> Result<(), Error> {
    let slot = match slot_from(db, "SELECT slot FROM pairs WHERE key = ?", [key])? {
        Some(slot) => {
            let mut update = db.prepare_cached("UPDATE pairs SET sealed = ? WHERE slot = ?")?;
            update.execute(params![sealed, slot])?;
            slot
        }
        None => {
            let slot = vacant_slot(db)?;
            let mut insert = db.prepare_cached("INSERT INTO pairs VALUES (?, ?, ?)")?;
            insert.execute(params![slot, key, sealed])?;
            slot
        }
    };
    set_seed(db, slot, &seed)
}

fn delete(db: &Connection, key: &[u8]) -> Result<(), Error> {
    if let Some(slot) = slot_from(db, "SELECT slot FROM pairs WHERE key = ?", [key])? {
        db.prepare_cached("DELETE FROM pairs WHERE slot = ?")?.execute([slot])?;
        set_seed(db, slot, &Seed::default())?;
        db.prepare_cached("INSERT INTO free_slots VALUES (?)")?.execute([slot])?;
    }
    Ok(())
}

fn vacant_slot(db: &Connection) -> Result<i64, Error> {
    match slot_from(db, "SELECT slot FROM free_slots ORDER BY slot LIMIT 1", [])? {
        Some(slot) => {
            db.prepare_cached("DELETE FROM free_slots WHERE slot = ?")?.execute([slot])?;
            Ok(slot)
        }
        None => Ok(db
            .prepare_cached("INSERT INTO seeds VALUES (NULL, ?)")?
            .insert([Seed::default()])?),
    }
}

fn set_seed(db: &Connection, slot: i64, seed: &Seed) -> Result<(), Error> {
    db.prepare_cached("UPDATE seeds SET seed = ? WHERE slot = ?")?.execute(params![seed, slot])?;
    Ok(())
}

fn slot_from(
    db: &Connection,
    sql: &str,
    terms: impl rusqlite::Params,
) -> Result<Option<i64>, Error> {
    Ok(db.prepare_cached(sql)?.query_one(terms, |row| row.get(0)).optional()?)
}

/// The nearest number that SQLite has.
fn clamp(number: u64) -> i64 {
    number.try_into().unwrap_or(i64::MAX)
}

/// An operation as one number, for the index.
fn code(operation: Operation) -> u64 {
    match operation {
        Operation::Creation => 0,
        Operation::Message(id) => 2 * id,
        Operation::Intent(id) => 2 * id + 1,
    }
}

fn operation(code: u64) -> Operation {
    match code {
        0 => Operation::Creation,
        _ if code.is_multiple_of(2) => Operation::Message(code / 2),
        _ => Operation::Intent(code / 2),
    }
}
