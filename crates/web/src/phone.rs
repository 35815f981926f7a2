//! A device, its conversations and its notes, kept in step and saved together.

mod files;

use std::collections::BTreeMap;

use bytes::Bytes;
use hawser_client::conversation::Conversation;
use hawser_client::timeline::{Entry, Position, Scribe};
use hawser_client::{CommandError, Device, Event, GroupEvent, LoadError};
use hawser_protocol::GroupId;
use hawser_protocol::wire::Payload;
use serde_json::{Value, json};

use self::files::Files;
use crate::notes::Notes;
use crate::rows;

pub(crate) struct Phone {
    pub(crate) device: Device,
    pub(crate) notes: Notes,
    pub(crate) conversations: BTreeMap<GroupId, Conversation>,
    /// For each group that is catching up: the records done, and how many there were.
    pub(crate) backlogs: BTreeMap<GroupId, (u64, u64)>,
    /// Why the relays will not have this device.
    pub(crate) rejection: Option<String>,
    /// Whether something is waiting for room on the relays' disks.
    pub(crate) relays_full: bool,
    /// How many entries have been erased since the start.
    pub(crate) erasures: usize,
    pub(crate) files: Files,
    pub(crate) scribe: Scribe,
    newest: Position,
    saved_notes: String,
    /// Whether the batch that is being saved holds one of the device's.
    saving_device: bool,
    /// Each group's latest message that is worth a notification.
    alerts: BTreeMap<GroupId, Value>,
}

pub(crate) struct Batch {
    pub(crate) changes: Vec<(Vec<u8>, Option<Vec<u8>>)>,
    /// New entries, and then any that replace what is at their position.
    pub(crate) entries: Vec<(Position, Entry)>,
    pub(crate) notes: String,
    /// Copies of files to keep or drop, in order.
    pub(crate) files: Vec<(Position, Option<Bytes>)>,
}

impl Phone {
    pub(crate) fn new(mut device: Device, notes: Notes, now_ms: u64) -> Self {
        device.handle_timeout(now_ms);
        Self {
            scribe: Scribe::new(&device),
            device,
            notes,
            conversations: BTreeMap::new(),
            backlogs: BTreeMap::new(),
            rejection: None,
            relays_full: false,
            erasures: 0,
            files: Files::default(),
            newest: 0,
            saved_notes: String::new(),
            saving_device: false,
            alerts: BTreeMap::new(),
        }
    }

    pub(crate) fn restore(&mut self, entry: &[u8]) -> Result<(), LoadError> {
        self.append(Entry::from_bytes(entry)?);
        Ok(())
    }

    pub(crate) fn send(
        &mut self,
        group: GroupId,
        payload: &Payload,
        now_ms: u64,
    ) -> Result<(), CommandError> {
        let bytes = payload.to_bytes();
        let id = self.device.send(group, bytes.clone(), now_ms)?;
        self.scribe.queued(group, id, bytes);
        Ok(())
    }

    pub(crate) fn poll_timeout(&self) -> Option<u64> {
        let expiries = self.conversations.values().filter_map(Conversation::next_expiry_ms);
        let linking = self.notes.linking.as_ref().map(|linking| linking.wake_ms);
        // A fetch ends between batches, and its copy needs one.
        let copies = (!self.files.copies.is_empty()).then_some(0);
        expiries.chain(copies).chain(linking).chain(self.device.poll_timeout()).min()
    }

    pub(crate) fn handle_timeout(&mut self, now_ms: u64) {
        self.device.handle_timeout(now_ms);
        self.notes.linking.take_if(|linking| !linking.advance(&mut self.device, now_ms));
    }

    pub(crate) fn poll_batch(&mut self, now_ms: u64) -> Option<Batch> {
        let batch = self.device.poll_batch();
        self.saving_device = batch.is_some();
        let batch = batch.unwrap_or_default();
        let (mut entries, told) = (Vec::new(), self.newest);
        for entry in self.scribe.write(&self.device, &batch.events, now_ms) {
            self.append(entry.clone());
            self.files.note(self.newest, &entry);
            entries.push((self.newest, entry));
        }
        let added = entries.len();
        for conversation in self.conversations.values_mut() {
            conversation.expire(now_ms);
            entries.extend(conversation.take_erasures());
        }
        self.erasures += entries.len() - added;
        self.alert(told);
        let mut files = std::mem::take(&mut self.files.copies);
        files.extend(entries[added..].iter().map(|(position, _)| (*position, None)));
        let notes = json!(self.notes).to_string();
        let changed = self.saving_device
            || !entries.is_empty()
            || !files.is_empty()
            || notes != self.saved_notes;
        self.saved_notes.clone_from(&notes);
        changed.then_some(Batch { changes: batch.changes, entries, notes, files })
    }

    pub(crate) fn handle_saved(&mut self) {
        if std::mem::take(&mut self.saving_device) {
            self.device.handle_saved();
        }
    }

    pub(crate) fn poll_news(&mut self) -> Vec<Value> {
        let mut news: Vec<_> = std::mem::take(&mut self.alerts).into_values().collect();
        while let Some(event) = self.device.poll_event() {
            news.push(self.notice(event).unwrap_or_else(|| json!({ "news": "changed" })));
        }
        if self.files.copies.is_empty() {
            news.extend(self.files.ended.drain(..).map(|(id, result)| {
                answer(id.to_string(), result.map(|()| Value::Null).map_err(|it| it.to_string()))
            }));
        }
        news.dedup();
        news
    }

    fn append(&mut self, entry: Entry) {
        self.newest += 1;
        let conversation = self.conversations.entry(entry.group);
        let conversation = conversation.or_insert_with_key(|group| Conversation::new(*group));
        conversation.push(self.newest, entry);
    }

    /// Notes each group's latest message after a position that is worth a notification.
    fn alert(&mut self, after: Position) {
        for group in self.device.groups() {
            let (id, me) = (group.id(), self.device.person());
            let Some(conversation) = self.conversations.get(&id) else { continue };
            if let Some(alert) = self.notes.habits(id).alerts(conversation, after, me).next_back() {
                let news = json!({
                    "news": "message",
                    "group": id.to_string(),
                    "mention": alert.mention,
                });
                self.alerts.insert(id, news);
            }
        }
    }

    fn notice(&mut self, event: Event) -> Option<Value> {
        match event {
            Event::Stocked => self.notes.enrolled = true,
            Event::Connected { .. } => self.rejection = None,
            Event::RelaysFull(full) => self.relays_full = full,
            Event::Disconnected => self.backlogs.clear(),
            Event::Rejected(denial) => self.rejection = Some(denial.detail),
            Event::Group(group, GroupEvent::Progress { done, total }) => {
                self.backlogs.insert(group, (done, total));
                self.backlogs.retain(|_, (done, total)| done < total);
            }
            Event::Group(group, GroupEvent::Removed { .. }) => drop(self.backlogs.remove(&group)),
            Event::Group(..) | Event::Stalled(_) | Event::Transfer(_) => {}
            Event::Fetched { id, result } => self.handle_fetched(id, result),
            Event::Found { id, result } => {
                let result = result.map(|listing| rows::listing(&listing));
                return Some(answer(id.to_string(), result.map_err(|denial| denial.detail)));
            }
            Event::Named { name, result } => {
                let result = result.map(|()| Value::Null).map_err(|denial| denial.detail);
                return Some(answer(format!("name {name}"), result));
            }
            Event::Revoked { device, result } => {
                let result = result.map(|()| Value::Null).map_err(|denial| denial.detail);
                return Some(answer(device.to_string(), result));
            }
        }
        None
    }
}

fn answer(ticket: String, result: Result<Value, String>) -> Value {
    match result {
        Ok(value) => json!({ "news": "answer", "ticket": ticket, "value": value }),
        Err(error) => json!({ "news": "answer", "ticket": ticket, "error": error }),
    }
}
