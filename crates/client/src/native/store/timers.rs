//! The timers of disappearing messages. Any process may read and start them.

use std::ops::RangeInclusive;

use hawser_protocol::GroupId;
use rusqlite::{Connection, Row, params};

use super::{End, Store};
use crate::conversation::Timer;
use crate::native::Error;
use crate::native::seal::{Seal, Seed};
use crate::store::{decode, encode};
use crate::timeline::Position;

const PAGE: usize = 1000;

impl Store {
    /// The timers in a range, of one group or of all.
    pub(in crate::native) fn timers(
        &self,
        group: Option<GroupId>,
        range: RangeInclusive<Position>,
    ) -> Result<Vec<(GroupId, Position, Timer)>, Error> {
        // A cross join has SQLite begin with the timers, which are few.
        let mut select = self.db.prepare_cached(
            "SELECT group_id, position, timers.seed, timers.sealed
             FROM timers CROSS JOIN timeline USING (position)
             WHERE position BETWEEN ?2 AND ?3 AND (?1 IS NULL OR group_id = ?1)",
        )?;
        let open = |row: &Row| {
            let (group, position, seed, sealed): (_, Position, Seed, Vec<u8>) = row.try_into()?;
            let timer = decode(&self.seal.open(&place(position), &seed, sealed)?)?;
            Ok((GroupId::from_bytes(group), position, timer))
        };
        let [start, end] = [range.start(), range.end()].map(|it| (*it).min(i64::MAX as u64));
        select.query_and_then(params![group.map(GroupId::to_bytes), start, end], open)?.collect()
    }

    /// Starts the lifetimes of a group's messages in these ranges, where they have yet to start.
    pub(in crate::native) fn mark_shown(
        &self,
        group: GroupId,
        ranges: impl IntoIterator<Item = RangeInclusive<Position>>,
        now_ms: u64,
    ) -> Result<(), Error> {
        let mut timers = Vec::new();
        for range in ranges {
            timers.extend(self.timers(Some(group), range)?);
        }
        let tx = self.db.unchecked_transaction()?;
        for (_, position, timer) in timers.into_iter().filter(|(.., timer)| timer.is_unshown()) {
            let (seed, sealed) = self.seal.seal(&place(position), &encode(&timer.shown(now_ms)));
            tx.prepare_cached("UPDATE timers SET seed = ?, sealed = ? WHERE position = ?")?
                .execute(params![seed, sealed, position])?;
        }
        Ok(tx.commit()?)
    }

    /// Makes the timers that release 0.1.0 did not keep. It counted from each entry's time, and a
    /// message that it had marked as read still does.
    pub(super) fn make_released_timers(&self) -> Result<(), Error> {
        let mut next = 0;
        loop {
            let page = self.entries(None, next..Position::MAX, End::Oldest, PAGE)?;
            let Some((last, _)) = page.last() else { return Ok(()) };
            next = last + 1;
            for (position, entry) in page {
                let Some(timer) = Timer::on_arrival(&entry, entry.time_ms.into()) else { continue };
                let is_read = Some(position) <= self.note(&format!("bookmark/{}", entry.group))?;
                let timer = if is_read { timer.shown(entry.time_ms) } else { timer };
                insert(&self.db, &self.seal, position, timer)?;
            }
        }
    }
}

pub(super) fn insert(
    db: &Connection,
    seal: &Seal,
    position: Position,
    timer: Timer,
) -> Result<(), Error> {
    let (seed, sealed) = seal.seal(&place(position), &encode(&timer));
    let mut insert = db.prepare_cached("INSERT INTO timers VALUES (?, ?, ?)")?;
    Ok(insert.execute(params![position, seed, sealed]).map(drop)?)
}

fn place(position: Position) -> Vec<u8> {
    format!("timer/{position}").into()
}
