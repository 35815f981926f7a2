//! Files: sending them, fetching them, and telling the worker which copies to keep.
//!
//! The worker keeps each copy under its message's position, and changes them only as a batch says.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use hawser_client::conversation::Item;
use hawser_client::earlier::check_seat_for_files;
use hawser_client::timeline::{Entry, Kind, Operation, Position};
use hawser_client::{Device, FetchError, FetchId, MessageId, Task, Transfer};
use hawser_protocol::GroupId;
use hawser_protocol::wire::{Attachment, Text};
use serde::Deserialize;

use super::Phone;
use crate::error::Error;

/// What the page says of a file that it is sending.
#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub(crate) struct Sending {
    group: String,
    text: String,
    reply_to: Option<u64>,
    lifetime_s: Option<u32>,
    replaces: Option<Position>,
    /// The same for all the files that are sent together.
    album: Option<String>,
    name: String,
    media_type: String,
    width: Option<u32>,
    height: Option<u32>,
}

#[derive(Default)]
pub(crate) struct Files {
    /// Queued files, so that their sender need not fetch them, and can send them again.
    pub(super) unsent: BTreeMap<(GroupId, MessageId), Bytes>,
    fetches: BTreeMap<Position, (GroupId, FetchId)>,
    /// The saved copies with their sizes, oldest first.
    pub(crate) stored: Vec<(Position, u64)>,
    /// The fetched copies that the page has yet to take.
    pub(crate) untaken: BTreeSet<Position>,
    /// Copies to keep or drop, in the next batch.
    pub(crate) copies: Vec<(Position, Option<Bytes>)>,
    /// Fetches that have ended, to be told of once their copies are saved.
    pub(crate) ended: Vec<(FetchId, Result<(), FetchError>)>,
}

impl Files {
    /// For a device that has just been made or loaded.
    pub(crate) fn new(device: &Device) -> Self {
        let unsent = device.transfers().filter_map(|Transfer { group, task, .. }| {
            let Task::Sending(id) = task else { return None };
            Some(((group, id), device.queued_file(group, id)?))
        });
        Self { unsent: unsent.collect(), ..Self::default() }
    }
}

impl Phone {
    /// Takes each new entry.
    pub(super) fn note_file(&mut self, position: Position, entry: &Entry) {
        if let Kind::Declined { .. } = entry.kind {
            self.forget_failures(entry.group);
        }
        let Some(Operation::Message(id)) = entry.ends else { return };
        self.notes.albums.retain(|it| it.1 != id || it.0 != entry.group.to_string());
        let Some(file) = self.files.unsent.remove(&(entry.group, id)) else { return };
        let has_failed = matches!(entry.kind, Kind::Failed { .. } | Kind::Unknown { .. });
        if has_failed {
            self.notes.failed_files.insert(position, entry.group.to_string());
        }
        if has_failed || entry.file().is_some() {
            self.files.copies.push((position, Some(file)));
        }
    }

    /// The saved copies that the storage limit counts, and may drop. A failed file has no other copy.
    pub(crate) fn counted_copies(&self) -> Vec<(Position, u64)> {
        let is_spared =
            |at| self.notes.failed_files.contains_key(at) || self.files.untaken.contains(at);
        self.files.stored.iter().filter(|&(position, _)| !is_spared(position)).copied().collect()
    }

    /// Drops the copies for these positions, and any that are on their way.
    pub(super) fn forget_files(&mut self, erased: &[Position]) {
        for position in erased {
            self.notes.failures.remove(position);
            self.notes.failed_files.remove(position);
            self.files.fetches.remove(position);
            self.files.copies.push((*position, None));
        }
    }

    /// For a group whose history is being cleared, which reports no erasure of a failure.
    pub(crate) fn forget_failures(&mut self, group: GroupId) {
        let failed = self.notes.failed_files.iter().chain(&self.notes.failures);
        let failed = failed.filter(|(_, it)| **it == group.to_string());
        self.forget_files(&Vec::from_iter(failed.map(|(position, _)| *position)));
    }

    pub(crate) fn send_file(
        &mut self,
        about: Sending,
        file: Bytes,
        thumbnail: Bytes,
        now_ms: u64,
    ) -> Result<(), Error> {
        let file = hawser_client::without_location(file);
        let Sending { name, media_type, .. } = about;
        let [width, height] = [about.width, about.height].map(Option::unwrap_or_default);
        let group = self.device.moved_to(about.group.parse()?);
        let text = Text {
            body: about.text,
            file: Some(Attachment {
                name,
                media_type,
                width,
                height,
                thumbnail,
                ..Attachment::default()
            }),
            ..self.blank_text(group, (about.reply_to, about.lifetime_s), about.replaces)?
        };
        let (id, payload) = self.replacing(group, about.replaces, |it| {
            it.device.send_file(group, text, &file, now_ms)
        })?;
        self.timeline_writer.queued(group, id, payload);
        self.files.unsent.insert((group, id), file);
        self.notes.albums.extend(about.album.map(|album| (group.to_string(), id, album)));
        Ok(())
    }

    /// A file that is being fetched already keeps its id.
    pub(crate) fn fetch(
        &mut self,
        group: GroupId,
        position: Position,
        now_ms: u64,
    ) -> Result<FetchId, Error> {
        if let Some((_, id)) = self.files.fetches.get(&position) {
            return Ok(*id);
        }
        let said = self.history.item(group, position)?.and_then(Item::said);
        let file = said.and_then(|said| said.file.as_deref()).ok_or(Error::NoFile)?.clone();
        check_seat_for_files(&self.device, group)?;
        let id = self.device.fetch(group, file, now_ms)?;
        self.files.fetches.insert(position, (group, id));
        Ok(id)
    }

    pub(crate) fn cancel_fetch(&mut self, position: Position) {
        if let Some((_, id)) = self.files.fetches.get(&position) {
            self.device.cancel_fetch(*id);
        }
    }

    pub(crate) fn handle_fetched(&mut self, id: FetchId, result: Result<Bytes, FetchError>) {
        let fetched = self.files.fetches.extract_if(.., |_, (_, other)| *other == id).next();
        let result = result.and_then(|file| {
            let (position, _) = fetched.ok_or(FetchError::Cancelled)?;
            self.files.untaken.insert(position);
            self.files.copies.push((position, Some(file)));
            Ok(())
        });
        self.files.ended.push((id, result));
    }

    /// `[done, total]`, while the file at this position is being fetched.
    pub(crate) fn fetch_progress(&self, position: Position) -> Option<[u64; 2]> {
        let (group, id) = self.files.fetches.get(&position)?;
        self.progress(*group, Task::Fetching(*id))
    }

    pub(crate) fn progress(&self, group: GroupId, task: Task) -> Option<[u64; 2]> {
        let transfer = self.device.transfers().find(|it| (it.group, it.task) == (group, task))?;
        Some([transfer.done, transfer.total])
    }
}
