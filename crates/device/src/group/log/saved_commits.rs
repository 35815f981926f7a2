//! The commits that a device has fetched ahead of its cursor.
//!
//! They are of consecutive epochs, and are stored in pages that never change. A month of a large
//! group's commits takes hundreds of megabytes, so only the index needs to be in memory. They are
//! exactly as a relay sent them: each is validated when it is applied, like any other record.

use std::collections::BTreeMap;

use bytes::Bytes;
use hawser_protocol::wire::{Message, Range, Record, Stamp, record::Body};
use serde::{Deserialize, Serialize};

use crate::context::Scope;
use crate::store::{Key, LoadError, PageId, Part, decode, encode};

/// The most that one group's pages may take, which bounds what a lying relay can have saved.
const MOST_BYTES: usize = 1 << 30;
/// A page counts as at least this much, which bounds the index too.
const LEAST_PAGE_BYTES: usize = 16 << 10;

#[derive(Default)]
pub(crate) struct SavedCommits {
    /// Each page, by the epoch that its first commit begins.
    index: BTreeMap<u64, Page>,
    /// The encoded pages that are in memory.
    resident: BTreeMap<u64, Bytes>,
}

/// What the index says of a page.
#[derive(Serialize, Deserialize)]
pub(in crate::group) struct Page {
    pub(in crate::group) last_epoch: u64,
    /// The cursor just after its last commit, and that commit's stamp.
    pub(in crate::group) cursor: u64,
    pub(in crate::group) stamp: Stamp,
    bytes: usize,
}

impl SavedCommits {
    pub(in crate::group) fn last_page(&self) -> Option<&Page> {
        self.index.values().next_back()
    }

    /// Adds a page, whose commits must begin consecutive epochs from `first_epoch`, in rising
    /// records from `cursor` on. Returns whether they do, and there was room.
    pub(in crate::group) fn append(
        &mut self,
        records: Vec<Record>,
        first_epoch: u64,
        mut cursor: u64,
        cx: &mut Scope,
    ) -> bool {
        for (epoch, record) in (first_epoch..).zip(&records) {
            let is_next = matches!(&record.body, Some(Body::Commit(it)) if it.epoch == epoch);
            if !is_next || !(cursor..u64::MAX).contains(&record.number) {
                return false;
            }
            cursor = record.number + 1;
        }
        let Some(last) = records.last() else { return false };
        let stamp = Stamp { time_ms: last.time_ms, tag: last.time_tag };
        let last_epoch = first_epoch + records.len() as u64 - 1;
        let encoded = Range { records, ..Range::default() }.encode_to_vec();
        let bytes = encoded.len().max(LEAST_PAGE_BYTES);
        if self.index.values().map(|page| page.bytes).sum::<usize>() + bytes > MOST_BYTES {
            return false;
        }
        self.index.insert(first_epoch, Page { last_epoch, cursor, stamp, bytes });
        self.resident.insert(first_epoch, encoded.into());
        touch(first_epoch, cx);
        true
    }

    /// The first page's commits that follow this epoch, or `None` if that page is not in memory.
    pub(in crate::group) fn first_page_after(&self, epoch: u64) -> Option<Vec<Record>> {
        let Some(&first_epoch) = self.index.keys().next() else { return Some(Vec::new()) };
        Some(commits_after(epoch, first_epoch, self.resident.get(&first_epoch)?))
    }

    /// The first page, if it is not in memory.
    pub(in crate::group) fn missing_page(&self) -> Option<u64> {
        self.index.keys().next().copied().filter(|first| !self.resident.contains_key(first))
    }

    /// Deletes the pages that hold no commit after this epoch.
    pub(in crate::group) fn forget_through(&mut self, epoch: u64, cx: &mut Scope) {
        while let Some(page) = self.index.first_entry().filter(|it| it.get().last_epoch <= epoch) {
            let (first_epoch, _) = page.remove_entry();
            self.resident.remove(&first_epoch);
            touch(first_epoch, cx);
        }
    }

    pub(crate) fn clear(&mut self, cx: &mut Scope) {
        self.forget_through(u64::MAX, cx);
    }

    pub(in crate::group) fn save_index(&self) -> Option<Vec<u8>> {
        (!self.index.is_empty()).then(|| encode(&self.index))
    }

    pub(in crate::group) fn load_index(&mut self, value: &[u8]) -> Result<(), LoadError> {
        self.index = decode(value)?;
        Ok(())
    }

    /// The value of a page for a batch, or `None` if it has been deleted. With `evicts`, it then
    /// leaves memory.
    pub(crate) fn save_page(&mut self, first_epoch: u64) -> Option<Vec<u8>> {
        self.resident.remove(&first_epoch).map(Vec::from)
    }

    pub(crate) fn load_page(&mut self, first_epoch: u64, value: &[u8]) {
        if self.index.contains_key(&first_epoch) {
            self.resident.entry(first_epoch).or_insert_with(|| Bytes::copy_from_slice(value));
        }
    }
}

/// Those of an encoded page's commits that follow this epoch.
fn commits_after(epoch: u64, first_epoch: u64, page: &[u8]) -> Vec<Record> {
    let page = Range::decode(page).unwrap_or_default();
    let later = (first_epoch..).zip(page.records).filter(|(begun, _)| *begun > epoch);
    later.map(|(_, record)| record).collect()
}

fn touch(first_epoch: u64, cx: &mut Scope) {
    cx.touch(Part::SavedCommits);
    cx.device.output.touch(Key::Page(cx.group, PageId::Commits(first_epoch)));
}
