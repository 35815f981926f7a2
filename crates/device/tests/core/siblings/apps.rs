//! Phones that run an app: each has a history and its dealings with its siblings, saved as a driver saves them.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use bytes::Bytes;
use hawser_chat::backup::{Backup, BackupError, Restore};
use hawser_chat::conversation::Item;
use hawser_chat::earlier::{Imported, Store};
use hawser_chat::history::{History, HistoryStore, Missing, SegmentId};
use hawser_chat::preferences::GroupPreferences;
use hawser_chat::siblings::Siblings;
use hawser_chat::timeline::TimelineWriter;
use hawser_chat::transcript::Transcript;
use hawser_device::Device;
use hawser_protocol::GroupId;
use hawser_protocol::wire::Payload;

use crate::files::Depot;
use crate::world::{DAY_MS, World};

pub(super) const PASSPHRASE: &str = "tide tables for may";

pub(super) struct App {
    pub(super) siblings: Siblings,
    pub(super) history: History,
    pub(super) preferences: BTreeMap<String, GroupPreferences>,
    writer: TimelineWriter,
    /// How many of the phone's saved events it has taken, and of its released ones.
    taken: (usize, usize),
    saved: Option<Vec<u8>>,
    head: Option<Vec<u8>>,
    summaries: BTreeMap<SegmentId, Vec<u8>>,
    segments: BTreeMap<SegmentId, Vec<u8>>,
}

impl App {
    fn new(device: &Device) -> Self {
        let (siblings, mut history) = (Siblings::new(device), History::new(device.person()));
        if siblings.has_room() {
            history.make_room();
        }
        let (preferences, taken, saved, head, summaries, segments) = Default::default();
        let writer = TimelineWriter::new(device);
        Self { siblings, history, preferences, writer, taken, saved, head, summaries, segments }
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
                    .for_each(|id| self.history.supply(id, &self.segments[&id], 0).unwrap()),
            }
        }
    }

    fn save(&mut self) {
        let changes = self.history.take_changes();
        self.head = changes.head.or(self.head.take());
        for (disk, list) in
            [(&mut self.summaries, changes.summaries), (&mut self.segments, changes.segments)]
        {
            for (id, bytes) in list {
                disk.remove(&id);
                disk.extend(bytes.map(|it| (id, it)));
            }
        }
        self.saved = self.siblings.take_change().and_then(|it| it.1).or(self.saved.take());
    }

    /// Whether these words are anywhere on its disk.
    pub(super) fn holds(&self, words: &str) -> bool {
        let all = self.saved.iter().chain(&self.head).chain(self.segments.values());
        all.chain(self.summaries.values())
            .any(|it| it.windows(words.len()).any(|it| it == words.as_bytes()))
    }
}

pub(super) struct Apps {
    pub(super) world: World,
    pub(super) apps: Vec<App>,
    pub(super) depot: Rc<RefCell<Depot>>,
}

impl Apps {
    /// The world's phones must have sent no message yet.
    pub(super) fn new(mut world: World) -> Self {
        let depot = Rc::new(RefCell::new(Depot::keeping_until(world.now_ms + DAY_MS)));
        let answerer = depot.clone();
        world.intercept = Box::new(move |it| Some(vec![answerer.borrow_mut().answer(it)?]));
        let mut apps = Self { world, apps: Vec::new(), depot };
        apps.run(100);
        apps
    }

    pub(super) fn device(&self, phone: usize) -> &Device {
        &self.world.phones[phone].device
    }

    pub(super) fn run(&mut self, span_ms: u64) {
        for _ in 0..span_ms.div_ceil(50) {
            self.world.run(50);
            (0..self.world.phones.len()).for_each(|phone| self.turn(phone));
        }
    }

    fn turn(&mut self, index: usize) {
        let (phone, now_ms) = (&mut self.world.phones[index], self.world.now_ms);
        if self.apps.len() == index {
            self.apps.push(App::new(&phone.device));
        }
        let app = &mut self.apps[index];
        let events = &phone.history[app.taken.0..];
        let entries = app.writer.write(&phone.device, events, now_ms);
        app.siblings.note(&phone.device, events, &entries, now_ms);
        entries.into_iter().for_each(|entry| _ = app.history.push(entry));
        phone.shown[app.taken.1..].iter().for_each(|(_, it)| _ = app.siblings.handle_event(it));
        app.taken = (phone.history.len(), phone.shown.len());
        app.with(|siblings, store| {
            store.history.advance(now_ms)?;
            siblings.advance(&mut phone.device, store, now_ms)
        });
        app.save();
        self.world.pump(index);
    }

    /// Kills a phone and its app, which start again from their disks.
    pub(super) fn crash(&mut self, phone: usize) {
        self.turn(phone);
        self.world.crash(phone);
        let (app, phone) = (&mut self.apps[phone], &self.world.phones[phone]);
        app.siblings = Siblings::load(app.saved.as_deref()).unwrap();
        (app.writer, app.taken.1) = (TimelineWriter::new(&phone.device), phone.shown.len());
        app.history = History::new(phone.device.person());
        app.head.iter().for_each(|it| app.history.restore(it, app.summaries.values()).unwrap());
    }

    /// Enrols another device of a phone's owner, which that phone adds to its groups.
    pub(super) fn link(&mut self, phone: usize, gives_history: bool) -> usize {
        let (device, now_ms) = (&mut self.world.phones[phone].device, self.world.now_ms);
        let invitation = device.sponsor(DAY_MS, now_ms);
        device.share_with_invited(invitation.key(), now_ms);
        if gives_history {
            self.apps[phone].siblings.give_history_to_invited(invitation.key());
        }
        let linked = self.world.unbox(invitation);
        self.turn(linked);
        self.world.go_online(linked);
        linked
    }

    pub(super) fn queue(&mut self, phone: usize, group: GroupId, payload: Payload) {
        let (bytes, now_ms): (Bytes, _) = (payload.to_bytes(), self.world.now_ms);
        let id = self.world.phones[phone].device.send(group, bytes.clone(), now_ms).unwrap();
        self.apps[phone].writer.queued(group, id, bytes);
    }

    /// Returns the record of the group's last message.
    pub(super) fn say(&mut self, phone: usize, group: GroupId, payload: Payload) -> u64 {
        self.queue(phone, group, payload);
        self.run(2000);
        self.items(phone, group).iter().rev().find_map(|it| it.said()?.record).unwrap_or(0)
    }

    /// A group's messages.
    pub(super) fn items(&mut self, phone: usize, group: GroupId) -> Vec<Item> {
        let (mut before, mut all) = (u64::MAX, Vec::new());
        while let Some((first, items)) = self.apps[phone].with(|_, it| it.page(group, before)) {
            all.splice(..0, items.into_iter().filter(|it| it.said().is_some()));
            before = first;
        }
        all
    }

    /// Each message's words, or `-` if it is deleted, and then its reactions.
    pub(super) fn reads(&mut self, phone: usize, group: GroupId) -> Vec<String> {
        let line = |it: &hawser_chat::conversation::MessageView| {
            it.reactions.values().fold(it.text().unwrap_or("-").to_owned(), |all, it| all + it)
        };
        self.items(phone, group).iter().filter_map(Item::said).map(line).collect()
    }

    pub(super) fn back_up(&mut self, phone: usize) -> Vec<u8> {
        let (salt, device) = (self.world.seed(), &self.world.phones[phone].device);
        let mut backup = Backup::new(device, PASSPHRASE, salt).unwrap();
        while !self.apps[phone].with(|siblings, store| backup.advance(device, siblings, store)) {}
        backup.finish().unwrap().0
    }

    pub(super) fn restore(&mut self, phone: usize, file: &[u8]) -> Result<Imported, BackupError> {
        let (app, device) = (&mut self.apps[phone], &self.world.phones[phone].device);
        let mut restore = Restore::open(file, PASSPHRASE)?;
        restore.begin(device, &mut app.siblings, self.world.now_ms)?;
        loop {
            let imported = app.with(|siblings, store| restore.advance(device, siblings, store));
            app.save();
            if let Some(imported) = imported {
                return Ok(imported);
            }
        }
    }

    pub(super) fn transcript(&mut self, phone: usize, group: GroupId) -> String {
        let mut transcript = Transcript::new(self.world.view(phone, group));
        while !self.apps[phone].with(|_, store| transcript.advance(store)) {}
        transcript.finish().0
    }
}
