//! Files: sending them, fetching them, and telling the worker which copies to keep.
//!
//! The worker keeps each copy under its message's position, and changes them only as a batch says.

use std::collections::BTreeMap;

use bytes::Bytes;
use hawser_client::conversation::Item;
use hawser_client::timeline::{Entry, Errand, Position};
use hawser_client::{FetchError, FetchId, MessageId, Task};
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
    name: String,
    media_type: String,
    width: Option<u32>,
    height: Option<u32>,
}

#[derive(Default)]
pub(crate) struct Files {
    /// Queued files, so that their sender need not fetch them. After a reload it must.
    unsent: BTreeMap<(GroupId, MessageId), Bytes>,
    fetches: BTreeMap<Position, (GroupId, FetchId)>,
    /// Copies to keep or drop, in the next batch.
    pub(crate) copies: Vec<(Position, Option<Bytes>)>,
    /// Fetches that have ended, to be told of once their copies are saved.
    pub(crate) ended: Vec<(FetchId, Result<(), FetchError>)>,
}

impl Files {
    /// Takes each new entry.
    pub(crate) fn note(&mut self, position: Position, entry: &Entry) {
        if let Some(Errand::Message(id)) = entry.ends
            && let Some(file) = self.unsent.remove(&(entry.group, id))
            && entry.file().is_some()
        {
            self.copies.push((position, Some(file)));
        }
    }

    /// Drops the copies for these positions, and any that are on their way.
    pub(crate) fn forget(&mut self, erased: &[Position]) {
        for position in erased {
            self.fetches.remove(position);
            self.copies.push((*position, None));
        }
    }
}

impl Phone {
    pub(crate) fn send_file(
        &mut self,
        about: Sending,
        file: Bytes,
        thumbnail: Bytes,
        now_ms: u64,
    ) -> Result<(), Error> {
        let Sending { name, media_type, .. } = about;
        let [width, height] = [about.width, about.height].map(Option::unwrap_or_default);
        let group = about.group.parse()?;
        let text = Text {
            body: about.text,
            reply_to: about.reply_to.unwrap_or_default(),
            lifetime_s: self.notes.habits(group).lifetime_s,
            file: Some(Attachment {
                name,
                media_type,
                width,
                height,
                thumbnail,
                ..Attachment::default()
            }),
        };
        let (id, payload) = self.device.send_file(group, text, &file, now_ms)?;
        self.scribe.queued(group, id, payload);
        self.files.unsent.insert((group, id), file);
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
