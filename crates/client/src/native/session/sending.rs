//! Queuing a message: every one gets its lifetime here, and has its key checked.
//!
//! A key holds in the whole of a conversation. It is noted under the group in which its message was
//! queued, as a message's id means nothing in another.

use bytes::Bytes;
use hawser_chat::preferences::Lifetime;
use hawser_chat::without_location;
use hawser_device::{IntentId, MessageId};
use hawser_protocol::GroupId;
use hawser_protocol::wire::{Payload, Text, payload};

use super::{DeviceSession, repeats};
use crate::native::Error;
use crate::native::store::{Store, preferences};

/// A message that is to be queued.
pub(in crate::native) struct Outgoing {
    pub(in crate::native) payload: Payload,
    pub(in crate::native) lifetime: Lifetime,
    /// The file that its text describes, if that is to be uploaded.
    pub(in crate::native) file: Option<File>,
}

pub(in crate::native) struct File {
    /// A stored message may describe these bytes, if its release left the location in them.
    given: Bytes,
    sent: Bytes,
}

impl From<Bytes> for File {
    fn from(given: Bytes) -> Self {
        Self { sent: without_location(given.clone()), given }
    }
}

impl From<Payload> for Outgoing {
    fn from(payload: Payload) -> Self {
        Self { lifetime: Lifetime::in_text(payload.traits().lifetime_s), payload, file: None }
    }
}

impl Outgoing {
    fn repeats(&self, first: &Payload) -> bool {
        first.words() == self.payload.words()
            && match &self.file {
                Some(File { given, sent }) => {
                    first.as_file().is_some_and(|it| it.describes(sent) || it.describes(given))
                }
                None => first.as_file() == self.payload.as_file(),
            }
    }
}

impl DeviceSession {
    /// Queues a message, unless one was queued under this key before, which must be the same.
    /// Returns it with its group, which for a repeat may be an earlier one.
    pub(in crate::native) fn send(
        &mut self,
        store: &Store,
        group: GroupId,
        key: Option<&str>,
        message: Outgoing,
    ) -> Result<(GroupId, MessageId), Error> {
        let group = self.device.moved_to(group);
        if let Some(key) = key
            && let Some(first) = self.key_holder(store, group, key, |it| message.repeats(it))?
        {
            return Ok(first);
        }
        self.check_told(store, group)?;
        let (Outgoing { mut payload, lifetime, file }, now_ms) = (message, self.now_ms());
        if let Some(payload::Kind::Text(Text { lifetime_s, .. })) = &mut payload.kind {
            // The store may have yet to hear that a direct conversation has just been continued.
            let first = self.device.conversation(group).first();
            let group = if group.is_direct() { first } else { group };
            *lifetime_s = preferences::load(store, group)?.decide(lifetime);
        }
        let (id, bytes) = match (file, &payload.kind) {
            (Some(file), Some(payload::Kind::Text(text))) => {
                self.device.send_file(group, text.clone(), &file.sent, now_ms)?
            }
            _ => {
                let bytes = payload.to_bytes();
                (self.device.send(group, bytes.clone(), now_ms)?, bytes)
            }
        };
        self.timeline_writer.queued(group, id, bytes);
        self.notes.extend(key.map(|key| (note(group, key), id)));
        Ok((group, id))
    }

    pub(in crate::native) fn rename(
        &mut self,
        store: &Store,
        group: GroupId,
        edit: &str,
    ) -> Result<IntentId, Error> {
        self.check_told(store, group)?;
        let now_ms = self.now_ms();
        Ok(self.operations.rename(&mut self.device, group, edit, now_ms)?)
    }

    /// The message that holds a key in this group's conversation. Fails if that is not the same as the repeat.
    pub(in crate::native) fn key_holder(
        &self,
        store: &Store,
        group: GroupId,
        key: &str,
        is_same: impl Fn(&Payload) -> bool,
    ) -> Result<Option<(GroupId, MessageId)>, Error> {
        let mut others = self.device.groups_of(self.device.conversation(group));
        others.retain(|it| *it != group);
        for group in others.into_iter().chain([group]).rev() {
            for first in [group].into_iter().chain(self.device.moved_from(group)) {
                if let Some(id) = self.note(store, &note(first, key))?
                    && repeats::holds_key(&self.device, store, group, id, &is_same)?
                {
                    return Ok(Some((group, id)));
                }
            }
        }
        Ok(None)
    }
}

fn note(group: GroupId, key: &str) -> String {
    format!("sent/{group}/{key}")
}
