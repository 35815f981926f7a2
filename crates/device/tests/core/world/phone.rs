//! A device with its disk, and all that it has said and been asked to say.

use std::collections::BTreeMap;

use bytes::Bytes;
use hawser_device::{Batch, Config, Device, Event, GroupEvent, IntentId, Outcome};
use hawser_protocol::GroupId;

pub(crate) type Disk = BTreeMap<Vec<u8>, Vec<u8>>;

/// What goes wrong at a write.
#[derive(Debug, Clone, Copy, PartialEq)]
pub(crate) enum Crash {
    Before,
    After,
    /// A broken driver: it says that the batch is saved, lets the frames go, and then dies.
    Unsynced,
}

pub(crate) struct Phone {
    pub(crate) device: Device,
    pub(crate) config: Config,
    pub(crate) disk: Disk,
    /// How long a write takes.
    pub(crate) disk_ms: u64,
    pub(crate) writes: usize,
    /// Those of them that saved a page of prefetched commits.
    pub(crate) page_writes: usize,
    pub(crate) crash_at: Option<(usize, Crash)>,
    pub(crate) crashes: u32,
    pub(crate) online: bool,
    /// How fast or slow its clock is.
    pub(crate) ahead_ms: u64,
    pub(crate) behind_ms: u64,
    /// The events that it released, each with its time.
    pub(crate) shown: Vec<(u64, Event)>,
    /// The events that it saved, or all of them if it has no disk.
    pub(crate) history: Vec<Event>,
    /// The commands that it took, by group: each message's payload, or `None` for an intent.
    pub(crate) commands: Vec<(GroupId, Option<Bytes>)>,
    /// How many of those are on disk.
    pub(super) durable: usize,
    /// The batch that is being written, and how many commands it covers.
    pub(super) writing: Option<(Batch, usize)>,
    pub(crate) dials: usize,
    pub(crate) pings: usize,
    /// The rates of its link, if that is slow.
    pub(crate) up_bytes_per_ms: Option<u64>,
    pub(crate) down_bytes_per_ms: Option<u64>,
}

impl Phone {
    pub(super) fn new(device: Device, config: Config) -> Self {
        let (disk, disk_ms, writes, crash_at, crashes, shown, history) = Default::default();
        let (commands, durable, writing, dials, pings) = Default::default();
        Self {
            device,
            config,
            disk,
            disk_ms,
            writes,
            page_writes: 0,
            crash_at,
            crashes,
            online: false,
            ahead_ms: 0,
            behind_ms: 0,
            shown,
            history,
            commands,
            durable,
            writing,
            dials,
            pings,
            up_bytes_per_ms: None,
            down_bytes_per_ms: None,
        }
    }

    pub(super) fn write(&mut self, batch: Batch, commands: usize) {
        for (key, value) in batch.changes {
            match value {
                Some(value) => self.disk.insert(key, value),
                None => self.disk.remove(&key),
            };
        }
        self.history.extend(batch.events);
        self.durable = commands;
    }

    pub(crate) fn events(&self, group: GroupId) -> impl Iterator<Item = &GroupEvent> {
        self.history.iter().filter_map(move |event| match event {
            Event::Group(id, event) if *id == group => Some(event),
            _ => None,
        })
    }

    /// The text of each message received.
    pub(crate) fn heard(&self, group: GroupId) -> Vec<String> {
        let text = |event: &GroupEvent| match event {
            GroupEvent::Received(message) => Some(String::from_utf8_lossy(&message.payload).into()),
            _ => None,
        };
        self.events(group).filter_map(text).collect()
    }

    pub(crate) fn outcome(&self, group: GroupId, id: IntentId) -> Option<&Outcome> {
        self.events(group).find_map(|event| match event {
            GroupEvent::Ended { intent, outcome } if *intent == id => Some(outcome),
            _ => None,
        })
    }

    /// When it first showed such an event.
    pub(crate) fn first_shown(&self, test: impl Fn(&GroupEvent) -> bool) -> Option<u64> {
        let passes = |event: &Event| matches!(event, Event::Group(_, event) if test(event));
        self.shown.iter().find(|(_, event)| passes(event)).map(|(time_ms, _)| *time_ms)
    }
}
