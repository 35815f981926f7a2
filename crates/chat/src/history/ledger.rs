//! A history's [ledger](Ledger). The driver stores each page as it does a segment.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use hawser_device::LoadError;
use hawser_device::internal::{decode, encode};
use hawser_protocol::GroupId;
use serde::{Deserialize, Serialize};

use super::{Missing, SegmentId};
use crate::earlier::{Ledger, Page, PageId};

/// Its serialised form is part of the history's head.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Pages {
    /// Where each is stored, and when it next has words to erase.
    index: BTreeMap<PageId, (SegmentId, Option<u64>)>,
    /// What waits for its page to be supplied.
    pub(super) unmerged: Ledger,
    #[serde(skip)]
    resident: BTreeMap<SegmentId, Page>,
    #[serde(skip)]
    dirty: BTreeSet<SegmentId>,
}

impl Pages {
    /// Takes a page that was missing.
    pub(super) fn supply(&mut self, id: SegmentId, bytes: &[u8]) -> Result<(), LoadError> {
        self.index.values().find(|it| it.0 == id).ok_or(LoadError::Damaged)?;
        self.resident.insert(id, decode(bytes)?);
        Ok(())
    }

    pub(super) fn evict(&mut self, id: SegmentId) {
        self.resident.remove(&id);
    }

    /// When [`Self::advance`] next has something to do.
    pub(super) fn poll_timeout(&self) -> Option<u64> {
        let is_late = !(self.unmerged.is_empty() && self.dirty.is_empty());
        self.index.values().filter_map(|it| it.1).chain(is_late.then_some(0)).min()
    }

    /// Merges what waits, and erases the words whose time is up. It sets `is_changed` if the head has.
    pub(super) fn advance(
        &mut self,
        (next_id, is_changed): (&mut SegmentId, &mut bool),
        now_ms: u64,
    ) -> Result<(), Missing> {
        while let Some(key) = self.unmerged.peek() {
            let (id, expiry_ms) = self.index.entry(key).or_insert_with(|| {
                *next_id += 1;
                self.resident.insert(*next_id - 1, Page::default());
                self.dirty.insert(*next_id - 1);
                (*next_id - 1, None)
            });
            let page = self.resident.get_mut(id).ok_or_else(|| Missing(vec![*id]))?;
            let (_, news) = self.unmerged.pop().expect("it has just been seen");
            self.dirty.extend(page.merge(news).then_some(*id));
            (*expiry_ms, *is_changed) = (page.expiry_ms(), true);
        }
        for (id, expiry_ms) in self.index.values_mut() {
            if expiry_ms.is_some_and(|it| it <= now_ms) {
                let page = self.resident.get_mut(id).ok_or_else(|| Missing(vec![*id]))?;
                page.expire(now_ms);
                self.dirty.insert(*id);
                (*expiry_ms, *is_changed) = (page.expiry_ms(), true);
            }
        }
        Ok(())
    }

    /// The first of a group's pages that begins in a range. Nothing may be unmerged.
    pub(super) fn first(
        &self,
        group: GroupId,
        range: RangeInclusive<u64>,
    ) -> Result<Option<(u64, Page)>, Missing> {
        let found = self.index.range((group, *range.start())..=(group, *range.end())).next();
        let Some((key, (id, _))) = found else { return Ok(None) };
        Ok(Some((key.1, self.resident.get(id).ok_or_else(|| Missing(vec![*id]))?.clone())))
    }

    /// The user has erased a group's messages.
    pub(super) fn note_erased(&mut self, group: GroupId) {
        let pages = self.index.range((group, 0)..=(group, u64::MAX)).map(|(key, _)| key.1);
        self.unmerged.note_erased(group, pages);
    }

    /// The pages to save.
    pub(super) fn take_changes(&mut self) -> Vec<(SegmentId, Vec<u8>)> {
        let dirty = std::mem::take(&mut self.dirty).into_iter();
        dirty.map(|id| (id, encode(&self.resident[&id]))).collect()
    }
}
