//! Fetching files. No byte leaves here until every part has matched its message.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use hawser_protocol::limits::{PART_BYTES, SLICE_BYTES};
use hawser_protocol::wire::{Attachment, Fetch, Refusal, Slice};
use hawser_protocol::{BadPart, GroupId, digest_number};

use crate::base::event::{Event, FetchError, FetchId, Task, Transfer};
use crate::base::retry_timer::RetryTimer;
use crate::context::Context;
use crate::files::flight::Flight;

/// How many times a file is asked of another relay, when one serves the wrong bytes.
const SECOND_OPINIONS: u8 = 2;
/// A relay answers every Fetch on the link that brought it, so silence most likely means a slow
/// link, which repeats would only clog.
const SILENCES: u8 = 3;

#[derive(Default)]
pub(crate) struct Downloads {
    /// In the order of asking.
    files: Vec<Download>,
    flight: Flight,
    /// Whether a Fetch has been put off since the last rewind.
    put_off: bool,
    pub(crate) repeat: RetryTimer,
}

struct Download {
    id: FetchId,
    group: GroupId,
    /// How far the device had read the group, and that record's time.
    cursor: u64,
    read_ms: u64,
    attachment: Attachment,
    /// Those that are wanted, from the one with this index.
    parts: Vec<Part>,
    first: usize,
    alterations: u8,
}

struct Part {
    digest: Bytes,
    length: usize,
    /// All before this offset has been asked for.
    asked: usize,
    slices: BTreeMap<usize, Bytes>,
    opened: Option<Vec<u8>>,
}

impl Part {
    fn awaits(&self, offset: usize) -> bool {
        self.opened.is_none()
            && offset < self.length
            && offset.is_multiple_of(SLICE_BYTES)
            && !self.slices.contains_key(&offset)
    }

    fn done(&self) -> usize {
        if self.opened.is_some() {
            self.length
        } else {
            self.length.min(self.slices.len() * SLICE_BYTES)
        }
    }
}

impl Download {
    fn transfer(&self) -> Transfer {
        let done =
            (self.first * PART_BYTES + self.parts.iter().map(Part::done).sum::<usize>()) as u64;
        let total = self.attachment.parts().map(|(_, length)| length as u64).sum();
        Transfer { group: self.group, task: Task::Fetching(self.id), done, total }
    }

    /// Takes a slice that a part awaits, and opens the part if that was its last.
    fn take(&mut self, index: usize, offset: usize, bytes: &[u8]) -> Result<(), BadPart> {
        let part = &mut self.parts[index];
        // A copy, and a bounded one, as a frame may be far larger.
        part.slices.insert(offset, Bytes::copy_from_slice(&bytes[..bytes.len().min(SLICE_BYTES)]));
        if part.done() == part.length {
            let sealed = Vec::from_iter(std::mem::take(&mut part.slices).into_values()).concat();
            part.opened = Some(self.attachment.open(self.first + index, sealed)?);
        }
        Ok(())
    }

    fn file(&self) -> Option<Bytes> {
        let parts: Option<Vec<_>> = self.parts.iter().map(|part| part.opened.as_deref()).collect();
        parts.map(|parts| parts.concat().into())
    }
}

impl Downloads {
    pub(crate) fn is_empty(&self) -> bool {
        self.files.is_empty()
    }

    pub(crate) fn transfers(&self) -> impl Iterator<Item = Transfer> {
        self.files.iter().map(Download::transfer)
    }

    pub(crate) fn push(
        &mut self,
        group: GroupId,
        (cursor, read_ms): (u64, u64),
        attachment: Attachment,
        wanted: Range<usize>,
        cx: &mut Context,
    ) -> FetchId {
        let id = cx.rng.number();
        let part = |(digest, length)| Part {
            digest,
            length,
            asked: 0,
            slices: BTreeMap::new(),
            opened: None,
        };
        let parts = attachment.parts().take(wanted.end).skip(wanted.start).map(part).collect();
        let download = Download {
            id,
            group,
            cursor,
            read_ms,
            attachment,
            parts,
            first: wanted.start,
            alterations: 0,
        };
        match download.file() {
            Some(empty) => cx.output.event(Event::Fetched { id, result: Ok(empty) }),
            None => self.files.push(download),
        }
        id
    }

    pub(crate) fn fail(&mut self, id: FetchId, error: FetchError, cx: &mut Context) {
        if self.files.extract_if(.., |file| file.id == id).next().is_some() {
            cx.output.event(Event::Fetched { id, result: Err(error) });
            self.rewind();
        }
    }

    /// Forgets what has been asked for.
    pub(crate) fn rewind(&mut self) {
        self.files.iter_mut().flat_map(|file| &mut file.parts).for_each(|part| part.asked = 0);
        (self.flight, self.put_off) = Default::default();
    }

    /// Asks again if it is time. Another file goes first, in case the trouble is only this one's.
    pub(crate) fn expire(&mut self, now_ms: u64) {
        if self.repeat.expire(now_ms) && (self.put_off || self.repeat.silences() >= SILENCES) {
            self.rewind();
            let first = self.files.len().min(1);
            self.files.rotate_left(first);
        }
    }

    pub(crate) fn advance(&mut self, cx: &mut Context) {
        if self.files.is_empty() {
            return self.repeat.reset();
        }
        for Download { group, cursor, read_ms, parts, .. } in
            self.files.iter_mut().filter(|_| !self.repeat.is_barred())
        {
            // A node waits until it has come as far as the cursor, and never will if that record is lost.
            let cursor = if *read_ms < cx.revoked.lost_until_ms() { 0 } else { *cursor };
            for part in parts {
                while part.asked < part.length && self.flight.has_room() {
                    if part.awaits(part.asked) {
                        let (digest, offset) = (part.digest.clone(), part.asked as u32);
                        cx.output.request(Fetch { group: *group, digest, offset, cursor }.into());
                        self.flight.sent(cx.now_ms);
                    }
                    part.asked += SLICE_BYTES;
                }
            }
        }
        cx.arm(&mut self.repeat);
    }

    /// Returns `false` if the relay has been caught serving the wrong bytes.
    pub(crate) fn handle_slice(&mut self, slice: &Slice, cx: &mut Context) -> bool {
        self.flight.answered(cx.now_ms);
        let offset = slice.offset as usize;
        let awaits = |part: &Part| part.digest == slice.digest && part.awaits(offset);
        let mut files = self.files.iter().enumerate().filter(|(_, file)| file.group == slice.group);
        let found = files.find_map(|(at, file)| Some((at, file.parts.iter().position(awaits)?)));
        let Some((at, index)) = found else { return true };
        self.repeat.progress();
        let file = &mut self.files[at];
        let (id, before, taken) =
            (file.id, file.transfer(), file.take(index, offset, &slice.bytes));
        match (taken, file.file()) {
            (Ok(()), Some(bytes)) => {
                self.files.remove(at);
                cx.output.event(Event::Fetched { id, result: Ok(bytes) });
            }
            (Ok(()), None) if file.transfer().is_news_after(&before) => {
                cx.output.event(Event::Transfer(file.transfer()));
            }
            (Ok(()), None) => {}
            (Err(BadPart::Altered), _) if file.alterations < SECOND_OPINIONS => {
                file.alterations += 1;
                file.parts.iter_mut().for_each(|part| part.slices.clear());
            }
            (Err(fault), _) => self.fail(id, fault.into(), cx),
        }
        taken != Err(BadPart::Altered)
    }

    pub(crate) fn handle_refusal(&mut self, refusal: &Refusal, cx: &mut Context) {
        let named = |part: &Part| digest_number(&part.digest) == refusal.number;
        let file =
            self.files.iter().find(|it| it.group == refusal.group && it.parts.iter().any(named));
        match file.map(|file| file.id) {
            Some(id) if refusal.reason().is_final() => {
                self.fail(id, FetchError::Refused(refusal.reason().because(&refusal.detail)), cx);
            }
            Some(_) => {
                self.put_off = true;
                cx.put_off(refusal, &mut self.repeat);
            }
            None => {}
        }
    }
}
