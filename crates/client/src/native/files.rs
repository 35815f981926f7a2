//! Sending and fetching files.
//!
//! A file is fetched part by part, and each part is kept in the database beside its message.
//! So a fetch that is cut short goes on from there, and erasing the message erases the copy.

use std::path::Path;

use bytes::Bytes;
use futures_util::{StreamExt, stream};
use hawser_chat::earlier::check_seat_for_files;
use hawser_chat::preferences::Lifetime;
use hawser_chat::timeline::{Operation, Position};
use hawser_protocol::GroupId;
use hawser_protocol::wire::{Attachment, Text};

use super::session::{Outgoing, Question};
use super::store::preferences;
use super::wall_clock::wall_ms;
use super::{Client, Error, Ticket};

/// The device takes these in order. Asking for several keeps the link busy between them.
const PARTS_AT_ONCE: usize = 3;

/// What [`Client::send_draft`] sends.
pub struct Draft {
    /// All but its lifetime.
    pub text: Text,
    /// `None` for the one that is [set](super::Preference) for the conversation on this device, and 0 for good.
    pub lifetime_s: Option<u32>,
    /// The bytes of the file that the text describes. A photo or a video goes [without its location](crate::without_location).
    pub file: Option<Bytes>,
}

impl From<Draft> for Outgoing {
    fn from(Draft { text, lifetime_s, file }: Draft) -> Self {
        Self {
            payload: text.into(),
            lifetime: Lifetime::chosen(lifetime_s),
            file: file.map(Into::into),
        }
    }
}

impl Client {
    /// Queues a file, as [`Device::send_file`](hawser_device::Device::send_file) does. A `key` makes this
    /// safe to repeat, as in [`Self::send_once`]. Progress is in the [state](Self::state).
    pub async fn send_file(
        &self,
        group: GroupId,
        key: Option<&str>,
        text: Text,
        file: Bytes,
    ) -> Result<Ticket, Error> {
        let lifetime_s = Some(text.lifetime_s).filter(|it| *it != 0);
        self.send_draft(group, key, Draft { text, lifetime_s, file: Some(file) }).await
    }

    /// Queues a text, with or without a file. A `key` is as in [`Self::send_once`].
    pub async fn send_draft(
        &self,
        group: GroupId,
        key: Option<&str>,
        draft: Draft,
    ) -> Result<Ticket, Error> {
        self.queue(group, key, draft.into()).await
    }

    /// Queues several in one transaction, as [`Self::send_all`] does.
    pub async fn send_drafts(
        &self,
        group: GroupId,
        drafts: Vec<(Option<String>, Draft)>,
    ) -> Result<Vec<Result<Ticket, Error>>, Error> {
        self.queue_all(group, drafts).await
    }

    /// Gives up a queued file, so that the messages behind it can go.
    /// Returns whether it surely was given up.
    pub async fn cancel_file(&self, Ticket { group, operation }: Ticket) -> Result<bool, Error> {
        let Operation::Message(id) = operation else { return Ok(false) };
        let cancelling = self
            .handle
            .command(move |session, _| Ok(session.device.cancel_file(group, id, session.now_ms())));
        cancelling.await
    }

    /// The file of the message at this position, if this device has a copy of all of it.
    pub async fn kept_file(&self, position: Position) -> Result<Option<Vec<u8>>, Error> {
        self.attachment(position).await?;
        self.handle.read(move |store| store.whole_copy(position)).await
    }

    /// The file of the message at this position, from this device's copy or else from the relays.
    /// If a program here has [marked](super::Preference::Read) that message as read and it is to disappear, this starts its lifetime.
    pub async fn file(&self, position: Position) -> Result<Vec<u8>, Error> {
        let (group, _) = self.attachment(position).await?;
        let bytes = self.prefetch_file(position).await?;
        if position <= self.handle.read(move |store| preferences::shown(store, group)).await? {
            self.mark_opened(group, position).await?;
        }
        Ok(bytes)
    }

    /// The same, but it starts no lifetime.
    pub async fn prefetch_file(&self, position: Position) -> Result<Vec<u8>, Error> {
        let (group, file) = self.attachment(position).await?;
        let mut bytes = Vec::with_capacity(file.size as usize);
        let parts = (0..file.parts().count()).map(|index| self.part(position, group, &file, index));
        let mut parts = stream::iter(Vec::from_iter(parts)).buffered(PARTS_AT_ONCE);
        while let Some(part) = parts.next().await {
            bytes.extend_from_slice(&part?);
        }
        Ok(bytes)
    }

    async fn part(
        &self,
        position: Position,
        group: GroupId,
        file: &Attachment,
        index: usize,
    ) -> Result<Bytes, Error> {
        if let Some(part) = self.handle.read(move |store| store.copy(position, index)).await? {
            return Ok(part.into());
        }
        self.inspect(move |it| check_seat_for_files(it, group)).await??;
        let file = file.clone();
        let asking = self.handle.ask(move |session, reply| {
            let now_ms = session.now_ms();
            let id = session.device.fetch_parts(group, file, index..index + 1, now_ms);
            Question::Fetch(
                id.expect("its group is known, and a stored message's file is sound"),
                reply,
            )
        });
        let part = asking.await?;
        let copy = part.clone();
        self.handle.read(move |store| store.keep_copy(position, index, &copy)).await?;
        Ok(part)
    }

    async fn attachment(&self, position: Position) -> Result<(GroupId, Attachment), Error> {
        let clock = self.clock(wall_ms());
        self.handle.read(move |store| store.attachment(position, clock)).await
    }
}

/// What a message is to say of a file: its name, its type by that name, and a picture's size.
/// Only the last part of the path is told to the group.
pub fn describe_file(path: &Path, bytes: &[u8]) -> Attachment {
    let size = imagesize::blob_size(bytes).ok();
    let [width, height] = size.map_or([0; 2], |it| [it.width, it.height].map(|it| it as u32));
    let media_type = mime_guess::from_path(path).first_or_octet_stream().to_string();
    let name = path.file_name().unwrap_or_default().to_string_lossy().into();
    Attachment { name, media_type, width, height, ..Attachment::default() }
}
