//! A phone's app: its history and its dealings with its siblings, saved as a driver saves them.
//!
//! The simulator's phones run it too.

use std::collections::BTreeMap;

use bytes::Bytes;
use hawser_chat::backup::{Backup, BackupError, Restore, Salt};
use hawser_chat::conversation::Item;
use hawser_chat::earlier::{Imported, Store};
use hawser_chat::history::{History, HistoryStore, Missing, SegmentId};
use hawser_chat::preferences::PreferenceTable;
use hawser_chat::recorder::{Recorded, Recorder};
use hawser_chat::siblings::Siblings;
use hawser_chat::timeline::{Operations, TimelineWriter};
use hawser_device::{CommandError, Device, Event};
use hawser_protocol::GroupId;
use hawser_protocol::wire::Payload;

pub(super) const PASSPHRASE: &str = "tide tables for may";

pub(super) struct App {
    pub(super) siblings: Siblings,
    pub(super) history: History,
    pub(super) preferences: PreferenceTable,
    pub(super) disk: Disk,
    pub(super) limit_bytes: Option<u64>,
    writer: TimelineWriter,
}

#[derive(Clone, Default)]
pub(super) struct Disk {
    siblings: Option<Bytes>,
    preferences: PreferenceTable,
    head: Option<Bytes>,
    summaries: BTreeMap<SegmentId, Bytes>,
    segments: BTreeMap<SegmentId, Bytes>,
}

impl App {
    pub(super) fn new(device: &Device) -> Self {
        let (siblings, mut history) = (Siblings::for_new_device(), History::new(device.person()));
        history.make_room();
        let (preferences, disk) = Default::default();
        Self {
            siblings,
            history,
            preferences,
            disk,
            limit_bytes: None,
            writer: TimelineWriter::new(device),
        }
    }

    /// Starts again from its disk, with a device that has just been loaded.
    pub(super) fn reload(&mut self, device: &Device) {
        let Disk { siblings, preferences, head, summaries, .. } = &self.disk;
        self.preferences.clone_from(preferences);
        self.siblings = Siblings::load(siblings.as_deref()).unwrap();
        (self.writer, self.history) = (TimelineWriter::new(device), History::new(device.person()));
        head.iter().for_each(|it| self.history.restore(it, summaries.values()).unwrap());
    }

    /// Takes the events of the device's batches.
    pub(super) fn note(&mut self, device: &Device, events: &[Event], now_ms: u64) {
        let (timeline_writer, siblings) = (&mut self.writer, &mut self.siblings);
        let recorder =
            Recorder { timeline_writer, operations: &mut Operations::default(), siblings };
        let Recorded { entries, continuations, .. } =
            recorder.record(device, events, now_ms, now_ms);
        continuations.into_iter().for_each(|it| self.preferences.continue_in(it));
        entries.into_iter().for_each(|entry| _ = self.history.push(entry));
    }

    pub(super) fn advance(&mut self, device: &mut Device, now_ms: u64) {
        let limit_bytes = self.limit_bytes.unwrap_or(u64::MAX);
        self.with(|siblings, store| {
            store.history.advance(now_ms)?;
            store.history.trim(limit_bytes)?;
            siblings.advance(device, store, now_ms)
        });
    }

    pub(super) fn send(
        &mut self,
        device: &mut Device,
        group: GroupId,
        payload: Payload,
        now_ms: u64,
    ) -> Result<(), CommandError> {
        let bytes = payload.to_bytes();
        device.send(group, bytes.clone(), now_ms).map(|id| self.writer.queued(group, id, bytes))
    }

    /// A group's messages.
    pub(super) fn items(&mut self, group: GroupId) -> Vec<Item> {
        let (mut before, mut all) = (u64::MAX, Vec::new());
        while let Some((first, items)) = self.with(|_, it| it.page(group, before)) {
            all.splice(..0, items.into_iter().filter(|it| it.said().is_some()));
            before = first;
        }
        all
    }

    /// The file, and how many messages it holds.
    pub(super) fn back_up(&mut self, device: &Device, salt: Salt) -> (Vec<u8>, usize) {
        let mut backup = Backup::new(device, &self.siblings, PASSPHRASE, salt).unwrap();
        loop {
            if let Some(count) = self.with(|siblings, it| backup.advance(device, siblings, it)) {
                return (backup.take_output(), count);
            }
        }
    }

    pub(super) fn restore(
        &mut self,
        device: &Device,
        file: &[u8],
        passphrase: &str,
        now_ms: u64,
    ) -> Result<Imported, BackupError> {
        let mut restore = Restore::new(device, &self.siblings, file.len() as u64, passphrase)?;
        loop {
            if let Some(range) = restore.poll_read() {
                restore.handle_read(&file[range.start as usize..range.end as usize])?;
            }
            let imported = self.with(|siblings, store| {
                store.history.advance(now_ms)?;
                restore.advance(device, siblings, store, now_ms)
            });
            if let Some(imported) = imported {
                return Ok(imported);
            }
        }
    }

    /// Runs something again as the segments that it lacks are supplied.
    pub(super) fn with<T>(
        &mut self,
        mut run: impl FnMut(&mut Siblings, &mut HistoryStore) -> Result<T, Missing>,
    ) -> T {
        loop {
            let mut store =
                HistoryStore { history: &mut self.history, preferences: &mut self.preferences };
            match run(&mut self.siblings, &mut store) {
                Ok(value) => return value,
                Err(Missing(ids)) => ids
                    .into_iter()
                    .for_each(|id| self.history.supply(id, &self.disk.segments[&id], 0).unwrap()),
            }
        }
    }

    pub(super) fn save(&mut self) {
        let (changes, disk) = (self.history.take_changes(), &mut self.disk);
        disk.preferences.clone_from(&self.preferences);
        disk.head = changes.head.map(Bytes::from).or(disk.head.take());
        for (saved, list) in
            [(&mut disk.summaries, changes.summaries), (&mut disk.segments, changes.segments)]
        {
            for (id, bytes) in list {
                saved.remove(&id);
                saved.extend(bytes.map(|it| (id, it.into())));
            }
        }
        let siblings = self.siblings.take_change().and_then(|it| it.1);
        disk.siblings = siblings.map(Bytes::from).or(disk.siblings.take());
    }

    /// Whether these words are anywhere on its disk.
    pub(super) fn holds(&self, words: &str) -> bool {
        let Disk { siblings, head, summaries, segments, .. } = &self.disk;
        let all = siblings.iter().chain(head).chain(segments.values());
        all.chain(summaries.values())
            .any(|it| it.windows(words.len()).any(|it| it == words.as_bytes()))
    }
}
