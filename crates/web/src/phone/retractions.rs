//! Taking back a queued message, which is no failure and leaves no notice.
//!
//! Of files that are sent together, the first carries the caption and the reply. If that one is taken
//! back, they pass to the next.

use hawser_client::MessageId;
use hawser_protocol::GroupId;
use hawser_protocol::wire::payload::Kind;
use hawser_protocol::wire::{Payload, Text};
use serde_json::{Value, json};

use super::Phone;
use crate::error::Error;

impl Phone {
    /// Answers with whether no earlier copy of the device can have sent it, and with its caption if
    /// no other file took that over.
    pub(crate) fn retract(
        &mut self,
        group: GroupId,
        id: MessageId,
        now_ms: u64,
    ) -> Result<Value, Error> {
        let Text { body, reply_to, file, .. } = self.open_text(group, id).ok_or(Error::Posted)?;
        let is_kept = file.is_none() || self.pass_on(group, id, &body, reply_to, now_ms).is_some();
        self.notes.operations.retract(group, id);
        self.files.unsent.remove(&(group, id));
        let is_sure = self.device.cancel_message(group, id, now_ms);
        Ok(json!({ "sure": is_sure, "caption": if is_kept { "" } else { &body } }))
    }

    /// Gives a file's caption and reply to the next that was sent with it, if that can still take them.
    fn pass_on(
        &mut self,
        group: GroupId,
        id: MessageId,
        caption: &str,
        reply_to: u64,
        now_ms: u64,
    ) -> Option<()> {
        if caption.is_empty() && reply_to == 0 {
            return None;
        }
        let album =
            self.notes.albums.iter().find(|it| (&it.0, it.1) == (&group.to_string(), id))?;
        let others = self.notes.albums.iter().filter(|it| (&it.0, &it.2) == (&album.0, &album.2));
        let mut later = others.map(|it| it.1).filter(|it| *it > id);
        let (heir, text) = later.find_map(|it| Some((it, self.open_text(group, it)?)))?;
        let payload = Payload::from(Text { body: caption.into(), reply_to, ..text }).to_bytes();
        let revised = self.device.revise_message(group, heir, payload, false, now_ms).ok()??;
        self.timeline_writer.queued(group, heir, revised);
        Some(())
    }

    /// A queued text or file that can still be changed.
    fn open_text(&self, group: GroupId, id: MessageId) -> Option<Text> {
        let group = self.device.group(group).filter(|it| it.can_cancel(id))?;
        let (_, bytes) = group.pending().find(|it| it.0 == id)?;
        if let Kind::Text(text) = Payload::parse(bytes)?.kind? { Some(text) } else { None }
    }
}
