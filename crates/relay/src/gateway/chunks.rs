//! The trees and large commits that one device is being sent [in chunks](hawser_protocol::chunks).
//!
//! They wait here, outside the outbox, and take turns at the device's chunk credit. So whatever else it
//! is sent waits behind no more than the credit that it has chosen to give.

use bytes::Bytes;
use hawser_protocol::GroupId;
use hawser_protocol::chunks::{SLOTS, needs_credit};
use hawser_protocol::wire::{Chunk, Resume, chunk::Rest};

/// Answers and followed records each have half of the slots, so that neither can keep out the other.
const SLOTS_OF_A_KIND: usize = SLOTS / 2;
/// A chunk takes a quarter of the credit, within these bounds.
const CHUNK_BYTES: (usize, usize) = (8 << 10, 64 << 10);

#[derive(Debug)]
struct Download {
    group: GroupId,
    slot: u32,
    bytes: Bytes,
    /// `None` for the record at a subscription's cursor.
    rest: Option<Rest>,
    sent: usize,
    was_resumed: bool,
}

#[derive(Debug, Default)]
pub(super) struct Chunker {
    first_credit: u32,
    credit: u32,
    /// In the order of their turns.
    downloads: Vec<Download>,
}

impl Chunker {
    pub(super) fn new(first_credit: u32) -> Self {
        Self { first_credit, credit: first_credit, downloads: Vec::new() }
    }

    pub(super) fn grant(&mut self, bytes: u32) {
        self.credit = self.credit.saturating_add(bytes);
    }

    pub(super) fn needs_credit(&self, bytes: usize) -> bool {
        needs_credit(bytes, self.first_credit)
    }

    /// Takes the credit for sending something whole, if there is enough.
    pub(super) fn try_spend(&mut self, bytes: usize) -> bool {
        let left = u32::try_from(bytes).ok().and_then(|bytes| self.credit.checked_sub(bytes));
        left.inspect(|left| self.credit = *left).is_some()
    }

    /// Whether a download of an answer, or else of a followed record, could begin.
    pub(super) fn has_slot(&self, is_answer: bool) -> bool {
        self.downloads.iter().filter(|it| it.rest.is_some() == is_answer).count() < SLOTS_OF_A_KIND
    }

    /// Whether the request that this answers is being answered already.
    pub(super) fn is_answering(&self, rest: &Rest) -> bool {
        self.downloads.iter().filter_map(|it| it.rest.as_ref()).any(|other| match (rest, other) {
            (Rest::Entry(a), Rest::Entry(b)) => {
                (a.group, a.asked, a.welcome.is_empty()) == (b.group, b.asked, b.welcome.is_empty())
            }
            (Rest::Range(a), Rest::Range(b)) => {
                (a.group, a.commits, a.first) == (b.group, b.commits, b.first)
            }
            _ => false,
        })
    }

    /// Begins a download, for which it must [have a slot](Self::has_slot).
    pub(super) fn begin(&mut self, group: GroupId, bytes: Bytes, rest: Option<Rest>) {
        let is_free = |slot: &u32| self.downloads.iter().all(|it| it.slot != *slot);
        let slot = (0..SLOTS as u32).find(is_free).expect("the caller has checked");
        self.downloads.push(Download { group, slot, bytes, rest, sent: 0, was_resumed: false });
    }

    /// Ends the download of a group's followed record. Returns what tells the device so.
    pub(super) fn abandon(&mut self, group: GroupId) -> Option<Chunk> {
        let index = self.downloads.iter().position(|it| it.group == group && it.rest.is_none())?;
        Some(Chunk { group, slot: self.downloads.remove(index).slot, ..Chunk::default() })
    }

    /// Skips what the device has, if those are the right bytes. They may be another relay's, or of
    /// another tree. Each download is hashed at most once, and only if the device `can_afford` that.
    pub(super) fn resume(&mut self, resume: &Resume, can_afford: impl FnOnce(usize) -> bool) {
        let (size, offset) = (resume.size as usize, resume.offset as usize);
        let is_meant = |it: &&mut Download| {
            (it.group, it.slot, it.bytes.len()) == (resume.group, resume.slot, size)
        };
        if let Some(download) = self.downloads.iter_mut().find(is_meant)
            && (1..offset).contains(&download.sent)
            && offset < size
            && !std::mem::replace(&mut download.was_resumed, true)
            && can_afford(offset)
            && resume.digest == hawser_mls::hash(&[&download.bytes[..offset]])[..]
        {
            download.sent = offset;
        }
    }

    pub(super) fn has_chunk(&self) -> bool {
        !self.downloads.is_empty() && self.credit > 0
    }

    pub(super) fn poll_chunk(&mut self) -> Option<Chunk> {
        let mut download = self.has_chunk().then(|| self.downloads.remove(0))?;
        let Download { group, slot, sent, .. } = download;
        let (credit, size) = (self.credit as usize, download.bytes.len());
        let len = (credit / 4).clamp(CHUNK_BYTES.0, CHUNK_BYTES.1).min(credit).min(size - sent);
        self.credit -= len as u32;
        download.sent += len;
        let bytes = download.bytes.slice(sent..download.sent);
        let rest = download.rest.take_if(|_| download.sent == size);
        self.downloads.extend((download.sent < size).then_some(download));
        if self.downloads.is_empty() {
            self.downloads = Vec::new();
        }
        Some(Chunk { group, slot, size: size as u32, offset: sent as u32, bytes, rest })
    }

    /// The memory of the answers that it holds, or else of the followed records.
    pub(super) fn held_bytes(&self, is_answer: bool) -> usize {
        let held = self.downloads.iter().filter(|it| it.rest.is_some() == is_answer);
        held.map(|it| it.bytes.len() + it.rest.as_ref().map_or(0, Rest::encoded_len)).sum()
    }

    /// As [`Outbox::large_pieces`](super::outbox::Outbox::large_pieces).
    pub(super) fn pieces(&self) -> impl Iterator<Item = (usize, usize)> {
        self.downloads.iter().map(|it| (it.bytes.as_ptr_range().end.addr(), it.bytes.len()))
    }
}
