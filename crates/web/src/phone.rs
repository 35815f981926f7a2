//! A device, its conversations and its notes, kept in step and saved together.

mod files;

use std::collections::BTreeMap;

use bytes::Bytes;
use hawser_client::history::{Changes, History, Missing, Search};
use hawser_client::timeline::{Position, Scribe};
use hawser_client::{CommandError, Device, Event, GroupEvent, MessageId};
use hawser_protocol::GroupId;
use hawser_protocol::wire::Payload;
use serde_json::{Value, json};

use self::files::Files;
use crate::notes::Notes;
use crate::rows;

pub(crate) struct Phone {
    pub(crate) device: Device,
    pub(crate) notes: Notes,
    pub(crate) history: History,
    /// The one search that is under way.
    pub(crate) search: Option<Search>,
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
    /// The last position that was applied before the batch that is being gathered.
    told: Option<Position>,
    saved_notes: String,
    /// The changes in the device's batch, from when that is taken until they are given out.
    changes: Vec<(Vec<u8>, Option<Vec<u8>>)>,
    /// Whether the batch that is being saved holds one of the device's.
    saving_device: bool,
    /// Each group's latest message that is worth a notification.
    alerts: BTreeMap<GroupId, Value>,
}

pub(crate) struct Batch {
    pub(crate) changes: Vec<(Vec<u8>, Option<Vec<u8>>)>,
    pub(crate) history: Changes,
    pub(crate) notes: String,
    /// Copies of files to keep or drop, in order.
    pub(crate) files: Vec<(Position, Option<Bytes>)>,
}

impl Phone {
    pub(crate) fn new(mut device: Device, notes: Notes, now_ms: u64) -> Self {
        device.handle_timeout(now_ms);
        Self {
            scribe: Scribe::new(&device),
            history: History::new(device.person()),
            device,
            notes,
            search: None,
            backlogs: BTreeMap::new(),
            rejection: None,
            relays_full: false,
            erasures: 0,
            files: Files::default(),
            told: None,
            changes: Vec::new(),
            saved_notes: String::new(),
            saving_device: false,
            alerts: BTreeMap::new(),
        }
    }

    pub(crate) fn send(
        &mut self,
        group: GroupId,
        payload: &Payload,
        now_ms: u64,
    ) -> Result<MessageId, CommandError> {
        let bytes = payload.to_bytes();
        let id = self.device.send(group, bytes.clone(), now_ms)?;
        self.scribe.queued(group, id, bytes);
        Ok(id)
    }

    pub(crate) fn poll_timeout(&self) -> Option<u64> {
        let linking = self.notes.linking.as_ref().map(|linking| linking.wake_ms);
        // A fetch ends between batches, and its copy needs one.
        let copies = (!self.files.copies.is_empty()).then_some(0);
        copies.into_iter().chain(linking).chain(self.device.poll_timeout()).min()
    }

    pub(crate) fn handle_timeout(&mut self, now_ms: u64) {
        self.device.handle_timeout(now_ms);
        self.notes
            .linking
            .take_if(|linking| !linking.advance(&mut self.device, &mut self.notes.errands, now_ms));
    }

    /// Gathers the next batch, as far as the segments in memory allow.
    pub(crate) fn prepare(&mut self, wall_ms: u64) -> Result<(), Missing> {
        self.told.get_or_insert(self.history.applied());
        if !self.saving_device {
            let batch = self.device.poll_batch();
            self.saving_device = batch.is_some();
            let batch = batch.unwrap_or_default();
            self.changes = batch.changes;
            // The page that asked may be gone by now.
            for event in &batch.events {
                if let Event::Named { result, .. } = event {
                    self.notes.name_refusal = result.as_ref().err().map(|it| it.detail.clone());
                }
            }
            for mut entry in self.scribe.write(&self.device, &batch.events, wall_ms) {
                self.notes.errands.explain(&mut entry);
                let position = self.history.push(entry.clone());
                self.files.note(position, &entry);
            }
        }
        self.history.advance(wall_ms)
    }

    pub(crate) fn poll_batch(&mut self) -> Option<Batch> {
        self.alert();
        let history = self.history.take_changes();
        self.erasures += history.erased.len();
        self.search.iter_mut().for_each(|search| search.forget(&history.erased));
        self.files.forget(&history.erased);
        let files = std::mem::take(&mut self.files.copies);
        let notes = json!(self.notes).to_string();
        let changed = self.saving_device
            || history != Changes::default()
            || !files.is_empty()
            || notes != self.saved_notes;
        self.saved_notes.clone_from(&notes);
        let changes = std::mem::take(&mut self.changes);
        changed.then_some(Batch { changes, history, notes, files })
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

    /// Notes each group's latest message in this batch that is worth a notification.
    fn alert(&mut self) {
        let (Some(after), me) = (self.told.take(), self.device.person()) else { return };
        for (id, segment) in self.history.changed() {
            let alert = self.notes.habits(id).alerts(segment, after, me).next_back();
            if let Some(alert) = alert.filter(|_| self.device.group(id).is_some()) {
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
