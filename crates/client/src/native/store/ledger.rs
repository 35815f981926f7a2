//! The sealed pages of the [ledger](Ledger). They do not count towards the storage limit.

use std::ops::RangeInclusive;

use hawser_chat::earlier::{Ledger, Page, PageId};
use hawser_device::internal::{decode, encode};
use hawser_protocol::GroupId;
use rusqlite::{OptionalExtension, params};

use super::{Store, clamp};
use crate::native::Error;
use crate::native::seal::Seed;

impl Store {
    /// The first of a group's pages that begins in a range. A damaged one reads as empty.
    pub(super) fn ledger_page(
        &self,
        group: GroupId,
        range: RangeInclusive<u64>,
    ) -> Result<Option<(u64, Page)>, Error> {
        let mut select = self.db.prepare_cached(
            "SELECT first, seed, sealed FROM ledger WHERE group_id = ? AND first BETWEEN ? AND ?
             ORDER BY first LIMIT 1",
        )?;
        let terms = params![group.to_bytes(), clamp(*range.start()), clamp(*range.end())];
        let row: Option<(u64, Seed, _)> = select.query_one(terms, |it| it.try_into()).optional()?;
        let Some((first, seed, sealed)) = row else { return Ok(None) };
        let bytes = self.seal.open(&place((group, first)), &seed, sealed).ok();
        Ok(Some((first, bytes.map(|it| decode(&it)).transpose()?.unwrap_or_default())))
    }

    /// Where each of a group's pages begins.
    pub(super) fn ledger_pages(&self, group: GroupId) -> Result<Vec<u64>, Error> {
        let mut select = self.db.prepare_cached("SELECT first FROM ledger WHERE group_id = ?")?;
        select.query_and_then([group.to_bytes()], |row| Ok(row.get(0)?))?.collect()
    }

    /// It must be called within a transaction.
    pub(super) fn merge_ledger(&self, mut ledger: Ledger) -> Result<(), Error> {
        while let Some((id, news)) = ledger.pop() {
            self.change_page(id, |page| page.merge(news))?;
        }
        Ok(())
    }

    /// Erases the words whose time is up. It must be called within a transaction.
    pub(super) fn expire_ledger(&self, now_ms: u64) -> Result<(), Error> {
        let mut select =
            self.db.prepare_cached("SELECT group_id, first FROM ledger WHERE expiry_ms <= ?")?;
        let due = select.query_map([clamp(now_ms)], |row| row.try_into())?;
        for (group, first) in due.collect::<Result<Vec<_>, _>>()? {
            self.change_page((GroupId::from_bytes(group), first), |page| {
                page.expire(now_ms);
                true
            })?;
        }
        Ok(())
    }

    /// Saves the page if `change` returns true.
    fn change_page(&self, id: PageId, change: impl FnOnce(&mut Page) -> bool) -> Result<(), Error> {
        let mut page = self.ledger_page(id.0, id.1..=id.1)?.map(|it| it.1).unwrap_or_default();
        if change(&mut page) {
            let (seed, sealed) = self.seal.seal(&place(id), &encode(&page));
            let row =
                params![id.0.to_bytes(), clamp(id.1), page.expiry_ms().map(clamp), seed, sealed];
            self.db.prepare_cached("REPLACE INTO ledger VALUES (?, ?, ?, ?, ?)")?.execute(row)?;
        }
        Ok(())
    }
}

fn place((group, first): PageId) -> Vec<u8> {
    format!("ledger/{group}/{first}").into()
}
