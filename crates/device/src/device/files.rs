//! Sending and fetching files.
//!
//! A file is sealed as it is queued, and its message takes its place in the outbox at once. That
//! message, and all after it in its group, wait until every part is stored. Fetching is done only
//! on request, and only in memory: keeping a copy is the driver's business.

use std::ops::Range;

use bytes::Bytes;
use hawser_protocol::limits::{FILE_BYTES, PAYLOAD_BYTES, THUMBNAIL_BYTES};
use hawser_protocol::wire::{Attachment, Payload, Reason, Receipt, Refusal, Slice, Text};
use hawser_protocol::{Denial, GroupId};

use super::Device;
use super::commands::check_length;
use crate::base::error::CommandError;
use crate::base::event::{FetchError, FetchId, MessageId, Transfer};
use crate::context::Context;
use crate::group::Content;
use crate::store::Key;

/// Queued files are in memory as well as in the store, so there may be only this much of them.
const QUEUED_BYTES: usize = 4 * FILE_BYTES;

impl Device {
    /// A copy of a file may be the last if its message is older than this. That is a day or two on the
    /// safe side of the relays' retention, and changes once a day.
    pub fn file_horizon_ms(&self, now_ms: u64) -> u64 {
        const DAY_MS: u64 = 24 * 60 * 60 * 1000;
        let now_ms = now_ms.saturating_add_signed(self.clock_skew_ms(now_ms).unwrap_or(0));
        (self.retention().horizon_ms(now_ms) / DAY_MS + 2) * DAY_MS
    }

    /// Queues a file, as [`Self::send`] does a message. `text` is its caption, and `text.file`
    /// says what is known of it: its name, type, dimensions and thumbnail. Returns the payload too.
    ///
    /// The file is sealed now and saved with the next batch. Its message enters the log once the
    /// relays have stored all of it, and later messages to the same group wait their turn.
    pub fn send_file(
        &mut self,
        group: GroupId,
        mut text: Text,
        file: &[u8],
        now_ms: u64,
    ) -> Result<(MessageId, Bytes), CommandError> {
        let attachment = text.file.take().unwrap_or_default();
        let payload = |file| Payload::from(Text { file: Some(file), ..text }).to_bytes();
        self.queue_file(group, attachment, file, payload, now_ms)
    }

    pub(super) fn queue_file(
        &mut self,
        group: GroupId,
        mut attachment: Attachment,
        file: &[u8],
        payload: impl FnOnce(Attachment) -> Bytes,
        now_ms: u64,
    ) -> Result<(MessageId, Bytes), CommandError> {
        check_length(file.len(), FILE_BYTES)?;
        check_length(attachment.thumbnail.len(), THUMBNAIL_BYTES)?;
        if file.len() > self.file_room_bytes() {
            return Err(CommandError::OutboxFull);
        }
        let parts = attachment.seal(file, self.cx.rng.rng());
        let parts: Vec<_> = attachment.parts().zip(parts).collect();
        let payload = payload(attachment);
        check_length(payload.len(), PAYLOAD_BYTES)?;
        let payload = self.disambiguate(group, payload);
        let group = self.moved_to(group);
        self.write_in(group, now_ms, |state, cx| {
            let id = state.send(Content::Payload(payload.clone()), cx)?;
            for (index, ((digest, _), part)) in parts.into_iter().enumerate() {
                cx.device.uploads.push(group, id, digest, part, true);
                cx.device.output.touch(Key::FilePart(group, id, index));
            }
            Ok((id, payload))
        })
    }

    /// How much more can be queued as files.
    pub fn file_room_bytes(&self) -> usize {
        QUEUED_BYTES.saturating_sub(self.cx.uploads.transfers().map(|it| it.total as usize).sum())
    }

    /// The content of a file that is still queued.
    pub fn queued_file(&self, group: GroupId, id: MessageId) -> Option<Bytes> {
        let (_, payload) = self.group(group)?.unsent().find(|(it, _)| *it == id)?;
        let payload = Payload::parse(payload)?;
        let file = payload.as_file()?;
        let open = |(index, _)| {
            let (_, part) = self.cx.uploads.part(group, id, index)?;
            file.open(index, part.to_vec()).ok()
        };
        Some(file.parts().enumerate().map(open).collect::<Option<Vec<_>>>()?.concat().into())
    }

    /// [`Self::cancel_message`], for a queued file, so that the messages behind it can go.
    pub fn cancel_file(&mut self, group: GroupId, id: MessageId, now_ms: u64) -> bool {
        self.cx.uploads.part(group, id, 0).is_some() && self.cancel_message(group, id, now_ms)
    }

    /// Gives up a queued message. It ends in
    /// [`Failed`](crate::GroupEvent::Failed), unless its message has been posted already. Returns
    /// whether it surely was given up. A device that may be a backup cannot tell until it has caught up.
    pub fn cancel_message(&mut self, group: GroupId, id: MessageId, now_ms: u64) -> bool {
        self.set_time(now_ms);
        let is_in_time = self.groups.get(&group).is_some_and(|group| group.is_unposted(id));
        if is_in_time {
            self.withdraw(group, id, Reason::Invalid.because("it was cancelled"));
        }
        self.hurry();
        is_in_time && self.groups.get(&group).is_some_and(|group| !group.may_be_sent_by_copy(id))
    }

    /// Fetches the file of a message in this group. It ends in [`Fetched`](crate::Event::Fetched),
    /// and is not saved.
    pub fn fetch(
        &mut self,
        group: GroupId,
        file: Attachment,
        now_ms: u64,
    ) -> Result<FetchId, CommandError> {
        self.fetch_parts(group, file, 0..usize::MAX, now_ms)
    }

    /// Like [`Self::fetch`], for some of its [parts](Attachment::parts). A driver that saves each
    /// as it comes can go on after a crash.
    pub fn fetch_parts(
        &mut self,
        group: GroupId,
        file: Attachment,
        parts: Range<usize>,
        now_ms: u64,
    ) -> Result<FetchId, CommandError> {
        self.set_time(now_ms);
        let view = self.group(group).ok_or(CommandError::UnknownGroup)?;
        let read = (if view.is_rolled_back() { 0 } else { view.cursor() }, view.read_ms());
        if !file.is_sound() {
            return Err(Reason::Malformed.because("this describes no file").into());
        }
        let id = self.downloads.push(group, read, file, parts, &mut self.cx);
        self.hurry();
        Ok(id)
    }

    /// Ends a fetch, unless it has ended.
    pub fn cancel_fetch(&mut self, id: FetchId) {
        self.downloads.fail(id, FetchError::Cancelled, &mut self.cx);
        self.settle();
    }

    /// How far each file has come that is queued or being fetched, and each tree or large commit.
    pub fn transfers(&self) -> impl Iterator<Item = Transfer> {
        self.cx.uploads.transfers().chain(self.downloads.transfers()).chain(self.chunks.transfers())
    }

    pub(super) fn advance_files(&mut self) {
        let Context { uploads, output, rng, now_ms, .. } = &mut self.cx;
        let ready = |id| self.groups.get(&id).is_some_and(|group| group.is_caught_up());
        uploads.advance(ready, output, rng, *now_ms);
        self.downloads.advance(&mut self.cx);
        self.repeat_by(self.cx.uploads.repeat.deadline());
        self.repeat_by(self.downloads.repeat.deadline());
    }

    /// Returns the most repeats in a row that the relay has now ignored.
    pub(super) fn repeat_files(&mut self) -> u8 {
        self.cx.uploads.expire(self.cx.now_ms);
        self.downloads.expire(self.cx.now_ms);
        self.cx.uploads.repeat.silences().max(self.downloads.repeat.silences())
    }

    /// There is a new link.
    pub(super) fn restart_files(&mut self, is_same_link: bool) {
        self.cx.uploads.forget_receipts();
        match is_same_link {
            true => self.cx.uploads.rewind_at_pace(),
            false => self.cx.uploads.rewind(),
        }
        self.cx.uploads.repeat.reset();
        self.downloads.rewind();
        self.downloads.repeat.reset();
    }

    pub(super) fn handle_receipt(&mut self, receipt: &Receipt) {
        self.cx.uploads.handle_receipt(receipt, &mut self.cx.output, self.cx.now_ms);
        if receipt.until_ms > 0 {
            self.stir(receipt.group);
        }
    }

    pub(super) fn handle_slice(&mut self, slice: &Slice) {
        if !self.downloads.handle_slice(slice, &mut self.cx) {
            self.connection.move_on(&mut self.cx.rng, self.cx.now_ms);
        }
    }

    pub(super) fn handle_upload_refusal(&mut self, refusal: &Refusal) {
        let Context { uploads, rng, now_ms, .. } = &mut self.cx;
        let Some(id) = uploads.message_of(refusal.group, refusal.number) else { return };
        match refusal.reason() {
            // If the policy forbids it, the commit that says so will fail the message.
            reason if reason.is_final() && reason != Reason::Forbidden => {
                self.withdraw(refusal.group, id, reason.because(&refusal.detail));
            }
            _ => uploads.repeat.refused(refusal, rng, *now_ms),
        }
    }

    fn withdraw(&mut self, group: GroupId, id: MessageId, denial: Denial) {
        if let Some((group, mut cx)) = self.stir(group) {
            group.withdraw(id, denial, &mut cx);
        }
    }
}
