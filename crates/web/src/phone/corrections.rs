//! Correcting a queued text. It keeps its place, and all but its words.
//!
//! What is typed goes straight into the queued message, which is paused until the user sends it.

use hawser_client::MessageId;
use hawser_protocol::GroupId;
use hawser_protocol::wire::Payload;
use hawser_protocol::wire::payload::Kind;

use super::Phone;
use crate::error::Error;

impl Phone {
    /// Gives it these words, if any are given, and lets it go if `is_done`.
    pub(crate) fn correct(
        &mut self,
        group: GroupId,
        id: MessageId,
        words: Option<String>,
        is_done: bool,
        now_ms: u64,
    ) -> Result<(), Error> {
        let queued = self.device.group(group).and_then(|it| it.pending().find(|it| it.0 == id));
        let mut bytes = queued.ok_or(Error::Posted)?.1.clone();
        if let Some(body) = words {
            let Some(Kind::Text(mut text)) = Payload::parse(&bytes).and_then(|it| it.kind) else {
                return Err(Error::Posted);
            };
            text.body = body;
            bytes = Payload::from(text).to_bytes();
        }
        let revised = self.device.revise_message(group, id, bytes, !is_done, now_ms)?;
        self.timeline_writer.queued(group, id, revised.ok_or(Error::Posted)?);
        match is_done {
            true => self.notes.correcting.remove(&(group.to_string(), id)),
            false => self.notes.correcting.insert((group.to_string(), id)),
        };
        Ok(())
    }

    /// Pauses them again, for a device that has just been loaded. Those that have ended are forgotten.
    pub(super) fn resume_corrections(&mut self, now_ms: u64) {
        for (group, id) in std::mem::take(&mut self.notes.correcting) {
            if let Ok(group) = group.parse() {
                _ = self.correct(group, id, None, false, now_ms);
            }
        }
    }

    /// Fails those in one group or in all, as the device is going and would wait for them for ever.
    pub(crate) fn abandon_corrections(&mut self, only: Option<GroupId>, now_ms: u64) {
        for (group, id) in &self.notes.correcting {
            if let Some(group) = group.parse().ok().filter(|it| only.is_none_or(|only| only == *it))
            {
                self.device.cancel_message(group, *id, now_ms);
            }
        }
    }
}
