//! A device, its conversations and its notes, kept in step and saved together.

mod actions;
mod backups;
mod corrections;
mod files;
mod mentions;
mod retractions;

use std::collections::{BTreeMap, VecDeque};
use std::mem::take;

use bytes::Bytes;
use hawser_client::conversation::{Body, Clock};
use hawser_client::earlier::Store;
use hawser_client::history::{Changes, History, HistoryStore, Missing, Search};
use hawser_client::preferences::Lifetime;
use hawser_client::recorder::{Recorded, Recorder};
use hawser_client::siblings::Siblings;
use hawser_client::timeline::{Entry, Kind, Operation, Position, TimelineWriter};
use hawser_client::{CommandError, Device, Event, GroupEvent, MessageId};
use hawser_protocol::GroupId;
use hawser_protocol::wire::{Payload, Text};
use serde_json::{Value, json};

use self::files::Files;
use crate::error::Error;
use crate::notes::Notes;
use crate::rows;

/// How many of a group's latest epochs can be compared.
const AGREEMENTS: usize = 64;
/// How much of a message is quoted to say which has failed.
const OPENING_CHARS: usize = 60;

pub(crate) struct Phone {
    pub(crate) device: Device,
    pub(crate) notes: Notes,
    pub(crate) history: History,
    pub(crate) siblings: Siblings,
    job: Option<backups::Job>,
    /// The one search that is under way.
    pub(crate) search: Option<Searching>,
    /// For each group that is catching up: the records done, and how many there were.
    pub(crate) backlogs: BTreeMap<GroupId, (u64, u64)>,
    /// Whether something is waiting for room on the relays' disks.
    pub(crate) relays_full: bool,
    /// How many entries have been erased since the start.
    pub(crate) erasures: usize,
    /// Each group's latest epochs since the start, with their agreement hashes.
    pub(crate) agreements: BTreeMap<GroupId, VecDeque<(u64, [u8; 32])>>,
    pub(crate) files: Files,
    last_handles: mentions::LastHandles,
    pub(crate) timeline_writer: TimelineWriter,
    /// The last position that was applied before the batch that is being gathered.
    told: Option<Position>,
    saved_notes: String,
    /// The changes in the device's batch, from when that is taken until they are given out.
    changes: Vec<(Vec<u8>, Option<Vec<u8>>)>,
    /// Whether the batch that is being saved holds one of the device's.
    saving_device: bool,
    /// The groups with new messages that are worth a notification, and whether any is a mention.
    alerts: BTreeMap<GroupId, bool>,
    /// What groups' next messages were waiting for when the page was last told. No event marks a change.
    waits: Vec<(GroupId, hawser_client::Wait)>,
}

pub(crate) struct Searching {
    pub(crate) search: Search,
    pub(crate) limit: usize,
    pub(crate) group: Option<GroupId>,
    /// How far the history reached when it began. It may miss what came later.
    pub(crate) as_of: Position,
    /// How often it has been advanced, and how many hits the page has been given.
    pub(crate) steps: usize,
    pub(crate) told: usize,
}

pub(crate) struct Batch {
    pub(crate) changes: Vec<(Vec<u8>, Option<Vec<u8>>)>,
    pub(crate) history: Changes,
    pub(crate) notes: String,
    /// Copies of files to keep or drop, in order.
    pub(crate) files: Vec<(Position, Option<Bytes>)>,
}

impl Phone {
    pub(crate) fn new(
        mut device: Device,
        mut notes: Notes,
        siblings: Siblings,
        now_ms: u64,
    ) -> Self {
        notes.take_links().for_each(|key| device.share_with_invited(&key, now_ms));
        notes.preferences.migrate(&device);
        device.handle_timeout(now_ms);
        let mut phone = Self {
            agreements: BTreeMap::new(),
            timeline_writer: TimelineWriter::new(&device),
            history: History::new(device.person()),
            files: Files::new(&device),
            last_handles: Default::default(),
            device,
            notes,
            siblings,
            job: None,
            search: None,
            backlogs: BTreeMap::new(),
            relays_full: false,
            waits: Vec::new(),
            erasures: 0,
            told: None,
            changes: Vec::new(),
            saved_notes: String::new(),
            saving_device: false,
            alerts: BTreeMap::new(),
        };
        phone.resume_corrections(now_ms);
        phone
    }

    pub(crate) fn send(
        &mut self,
        group: GroupId,
        payload: &Payload,
        now_ms: u64,
    ) -> Result<MessageId, CommandError> {
        let (group, bytes) = (self.device.moved_to(group), payload.to_bytes());
        let id = self.device.send(group, bytes.clone(), now_ms)?;
        self.timeline_writer.queued(group, id, bytes);
        Ok(id)
    }

    /// A text with no words yet. If it replaces a failed one, it is given what that one answered and
    /// how long it was to last.
    pub(crate) fn blank_text(
        &self,
        group: GroupId,
        (reply_to, lifetime_s): (Option<u64>, Option<u32>),
        replaces: Option<Position>,
    ) -> Result<Text, Error> {
        // In another group's log, that record is another message.
        let is_here =
            replaces.map(|it| self.failed_in(group, it)).transpose()?.is_none_or(|it| it == group);
        Ok(Text {
            reply_to: reply_to.filter(|_| is_here).unwrap_or(0),
            lifetime_s: self.notes.preferences.get(group).decide(Lifetime::again(lifetime_s)),
            ..Text::default()
        })
    }

    pub(crate) fn mark_read(&mut self, group: GroupId, position: Position) -> Result<(), Missing> {
        let Self { history, notes, siblings, .. } = self;
        HistoryStore { history, preferences: &mut notes.preferences }.set_read(group, position)?;
        siblings.handle_preference(false);
        Ok(())
    }

    pub(crate) fn set_muted(
        &mut self,
        group: GroupId,
        muted: bool,
        now_ms: u64,
    ) -> Result<(), Missing> {
        let Self { device, history, notes, siblings, .. } = self;
        let store = &mut HistoryStore { history, preferences: &mut notes.preferences };
        siblings.set_muted(device, store, (group, muted), now_ms)
    }

    /// Runs `send` in place of the failed message at a position, if one is given. That goes in the
    /// same save, so it is sent again only once.
    pub(crate) fn replacing<T>(
        &mut self,
        group: GroupId,
        failed: Option<Position>,
        send: impl FnOnce(&mut Self) -> Result<T, CommandError>,
    ) -> Result<T, Error> {
        let Some(position) = failed else { return Ok(send(self)?) };
        let group = self.failed_in(group, position)?;
        let sent = send(self)?;
        self.history.discard(group, position).expect("its segment has just been read");
        Ok(sent)
    }

    /// The group of this one's conversation that has a failed message at a position.
    fn failed_in(&self, group: GroupId, position: Position) -> Result<GroupId, Error> {
        let others = self.device.groups_of(self.device.conversation(group));
        for group in [group].into_iter().chain(others) {
            let body = self.history.item(group, position)?.map(|item| &item.body);
            if matches!(body, Some(Body::Notice(Kind::Failed { .. } | Kind::Unknown { .. }))) {
                return Ok(group);
            }
        }
        Err(Error::NotFailed)
    }

    /// The mention at a position has been on the screen. That counts if all before it have been too.
    pub(crate) fn see_mention(
        &mut self,
        group: GroupId,
        position: Position,
    ) -> Result<(), Missing> {
        self.history.mark_mention_seen(group, position);
        let seen = self.notes.mentions_seen.entry(group.to_string()).or_default();
        if self.history.next_mention(group, *seen)? == Some(position) {
            *seen = position.max(*seen);
        }
        Ok(())
    }

    /// Whether a group has a mention that has been neither read nor seen.
    pub(crate) fn is_mentioned(&self, group: GroupId) -> Result<bool, Missing> {
        match self.notes.mentions_seen.get(&group.to_string()) {
            Some(&seen) if seen > self.notes.preferences.get(group).read => {
                Ok(self.history.next_mention(group, seen)?.is_some())
            }
            _ => Ok(self.history.unread(group).mentioned),
        }
    }

    pub(crate) fn poll_timeout(&self) -> Option<u64> {
        // A fetch ends between batches, and its copy needs one.
        let copies = (!self.files.copies.is_empty()).then_some(0);
        copies
            .into_iter()
            .chain(self.device.poll_timeout())
            .chain(self.siblings.poll_timeout())
            .min()
    }

    pub(crate) fn handle_timeout(&mut self, now_ms: u64) {
        self.device.handle_timeout(now_ms);
    }

    /// Gathers the next batch, as far as the segments in memory allow.
    pub(crate) fn prepare(&mut self, wall_ms: u64, now_ms: u64) -> Result<(), Missing> {
        self.told.get_or_insert(self.history.applied());
        if !self.saving_device {
            let batch = self.device.poll_batch();
            self.saving_device = batch.is_some();
            let batch = batch.unwrap_or_default();
            self.changes.extend(batch.changes);
            // The page that asked may be gone by now.
            for event in &batch.events {
                if let Event::Named { result, .. } = event {
                    self.notes.name_refusal = result.as_ref().err().map(|it| it.detail.clone());
                }
            }
            let Self { timeline_writer, siblings, notes, device, .. } = self;
            let Recorded { entries, continuations, moves } =
                Recorder { timeline_writer, operations: &mut notes.operations, siblings }.record(
                    device,
                    &batch.events,
                    now_ms,
                    wall_ms,
                );
            continuations.into_iter().for_each(|it| notes.preferences.continue_in(it));
            moves.into_iter().for_each(|(from, to)| self.note_move(from, to));
            self.changes.extend(self.siblings.take_change());
            for entry in entries.iter().filter(|it| !it.repeats_refusal(&entries)) {
                if self.notes.erasing {
                    self.notes.undone.extend(undone(&self.device, entry));
                }
                if self.notes.abandoned.admits(&self.device, entry)
                    && self.notes.deleted.admits(entry)
                {
                    let position = self.history.push(entry.clone());
                    self.note_entry(position, entry);
                    self.note_file(position, entry);
                }
            }
            self.notes.abandoned.prune(&self.device);
            self.notes.deleted.prune(&self.device);
        }
        self.history.advance(self.clock(wall_ms))?;
        let limit_bytes = self.notes.limit_bytes.unwrap_or(u64::MAX);
        let (copies, horizon_ms) = (self.counted_copies(), self.device.file_horizon_ms(wall_ms));
        let excess = self.history.excess_copies(limit_bytes, &copies, horizon_ms)?;
        self.files.copies.extend(excess.into_iter().map(|position| (position, None)));
        self.history.trim(limit_bytes)?;
        // What this has the device do is in the next batch, and so is its own change.
        let store = &mut HistoryStore {
            history: &mut self.history,
            preferences: &mut self.notes.preferences,
        };
        self.siblings.advance(&mut self.device, store, now_ms)
    }

    /// A group's queued messages go on in another, under the same ids.
    fn note_move(&mut self, from: GroupId, to: GroupId) {
        let (Notes { correcting, albums, .. }, unsent) = (&mut self.notes, &mut self.files.unsent);
        let moved = |group| if group == from { to } else { group };
        let renamed = |group: String| group.parse().map_or(group, |it| moved(it).to_string());
        *unsent =
            take(unsent).into_iter().map(|((it, id), file)| ((moved(it), id), file)).collect();
        *correcting = take(correcting).into_iter().map(|(it, id)| (renamed(it), id)).collect();
        *albums = take(albums).into_iter().map(|(it, id, name)| (renamed(it), id, name)).collect();
    }

    fn note_entry(&mut self, position: Position, entry: &Entry) {
        if let Some(Operation::Message(id)) = entry.ends {
            self.notes.correcting.remove(&(entry.group.to_string(), id));
        }
        match &entry.kind {
            Kind::Failed { payload: Some(bytes), .. }
            | Kind::Unknown { payload: Some(bytes), .. }
                if Payload::parse(bytes).is_some_and(|it| it.as_text().is_some()) =>
            {
                self.notes.failures.insert(position, entry.group.to_string());
            }
            Kind::Epoch { epoch, agreement, .. } => {
                let agreements = self.agreements.entry(entry.group).or_default();
                agreements.retain(|it| it.0 < *epoch);
                agreements.push_back((*epoch, *agreement));
                agreements.drain(..agreements.len().saturating_sub(AGREEMENTS));
            }
            _ => {}
        }
    }

    pub(crate) fn clock(&self, wall_ms: u64) -> Clock {
        Clock { now_ms: wall_ms, skew_ms: self.device.clock_skew_ms(wall_ms) }
    }

    pub(crate) fn poll_batch(&mut self) -> Option<Batch> {
        self.alert();
        let history = self.history.take_changes();
        self.alerts.extend(history.mentioned.iter().map(|group| (*group, true)));
        self.erasures += history.erased.len();
        self.search.iter_mut().for_each(|it| it.search.forget(&history.erased));
        self.forget_files(&history.erased);
        let files = std::mem::take(&mut self.files.copies);
        if let Some(is_forbidden) = self.device.is_push_forbidden() {
            self.notes.is_push_forbidden = is_forbidden;
        }
        let notes = json!(self.notes).to_string();
        let changed = self.saving_device
            || !self.changes.is_empty()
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
        let alerts = std::mem::take(&mut self.alerts).into_iter();
        let alerts = alerts.filter(|_| self.notes.notifying != Some(false));
        let mut news = Vec::from_iter(alerts.map(|(group, mention)| {
            json!({ "news": "message", "group": group.to_string(), "mention": mention })
        }));
        while let Some(event) = self.device.poll_event() {
            news.push(self.notice(event).unwrap_or_else(|| json!({ "news": "changed" })));
        }
        let waits = self.device.groups().filter_map(|it| Some((it.id(), it.next_wait()?)));
        if std::mem::replace(&mut self.waits, waits.collect()) != self.waits {
            news.push(json!({ "news": "changed" }));
        }
        if self.files.copies.is_empty() {
            news.extend(self.files.ended.drain(..).map(|(id, result)| {
                answer(id.to_string(), result.map(|()| Value::Null).map_err(|it| it.to_string()))
            }));
        }
        news.dedup();
        news
    }

    /// Notes the messages in this batch that are worth a notification.
    fn alert(&mut self) {
        let (Some(after), me) = (self.told.take(), self.device.person()) else { return };
        for (id, segment) in self.history.changed() {
            let alerts = self.notes.preferences.get(id).alerts(segment, after, me);
            for alert in alerts.filter(|_| self.device.group(id).is_some()) {
                *self.alerts.entry(id).or_default() |= alert.mention;
            }
        }
    }

    fn notice(&mut self, event: Event) -> Option<Value> {
        match event {
            _ if self.siblings.handle_event(&event) => {}
            Event::Group(group, _) if group.is_own_channel() => {}
            Event::Stocked => self.notes.enrolled = true,
            Event::RelaysFull(full) => self.relays_full = full,
            Event::Disconnected => self.backlogs.clear(),
            Event::Rejected(denial) => {
                return Some(json!({ "news": "rejected", "why": denial.detail }));
            }
            Event::Group(group, GroupEvent::Progress { done, total }) => {
                self.backlogs.insert(group, (done, total));
                self.backlogs.retain(|_, (done, total)| done < total);
            }
            Event::Group(group, GroupEvent::Removed { .. }) => drop(self.backlogs.remove(&group)),
            Event::Connected { .. } => {
                self.notes.lacks_push_key = self.device.push_key().is_none();
                self.notes.push_hosts = self.device.push_hosts().into();
            }
            Event::PushStatusChanged
            | Event::Group(..)
            | Event::Stalled(_)
            | Event::Transfer(_) => {}
            Event::Fetched { id, result } => self.handle_fetched(id, result),
            Event::Found { id, result } => {
                if self.notes.display_names.handle_found(id, result.as_ref().ok()) {
                    return None;
                }
                let result = result.map(|listing| json!(rows::listing(&listing)));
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

/// What has failed and why, if an entry tells of that.
fn undone(device: &Device, entry: &Entry) -> Option<String> {
    let (reason, payload) = match &entry.kind {
        Kind::Failed { reason, payload } | Kind::Unknown { reason, payload } => {
            (reason, payload.as_deref().and_then(Payload::parse).unwrap_or_default())
        }
        Kind::Partial { reason } => (reason, Payload::default()),
        _ => return None,
    };
    let name = device.group(entry.group).map_or("", |it| it.latest_name());
    let words = payload.as_text().filter(|it| !it.is_empty()).map(String::from);
    Some(match words.or_else(|| payload.as_file().map(|it| it.safe_name())) {
        Some(words) => format!("“{words:.OPENING_CHARS$}”, in {name}: {reason}"),
        None => format!("In {name}: {reason}"),
    })
}

fn answer(ticket: String, result: Result<Value, String>) -> Value {
    match result {
        Ok(value) => json!({ "news": "answer", "ticket": ticket, "value": value }),
        Err(error) => json!({ "news": "answer", "ticket": ticket, "error": error }),
    }
}
