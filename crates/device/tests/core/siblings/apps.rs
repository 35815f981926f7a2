//! Phones that run an app: each has a history and its dealings with its siblings, saved as a driver saves them.

use std::cell::RefCell;
use std::rc::Rc;

use hawser_chat::backup::BackupError;
use hawser_chat::conversation::Item;
use hawser_chat::earlier::{Imported, Store};
use hawser_chat::transcript::Transcript;
use hawser_device::Device;
use hawser_protocol::GroupId;
use hawser_protocol::wire::Payload;

use super::app::{App, PASSPHRASE};
use crate::files::Depot;
use crate::world::{DAY_MS, World};

pub(super) struct Apps {
    pub(super) world: World,
    pub(super) apps: Vec<App>,
    /// How many of each phone's saved events its app has taken, and of its released ones.
    taken: Vec<(usize, usize)>,
    pub(super) depot: Rc<RefCell<Depot>>,
}

impl Apps {
    /// The world's phones must have sent no message yet.
    pub(super) fn new(mut world: World) -> Self {
        let depot = Rc::new(RefCell::new(Depot::keeping_until(world.now_ms + DAY_MS)));
        let answerer = depot.clone();
        world.intercept = Box::new(move |it| Some(vec![answerer.borrow_mut().answer(it)?]));
        let mut apps = Self { world, apps: Vec::new(), taken: Vec::new(), depot };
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
            self.taken.push((0, 0));
        }
        let (app, taken) = (&mut self.apps[index], &mut self.taken[index]);
        app.note(&phone.device, &phone.history[taken.0..], now_ms);
        phone.shown[taken.1..].iter().for_each(|(_, it)| _ = app.siblings.handle_event(it));
        *taken = (phone.history.len(), phone.shown.len());
        app.advance(&mut phone.device, now_ms);
        app.save();
        self.world.pump(index);
    }

    /// Kills a phone and its app, which start again from their disks.
    pub(super) fn crash(&mut self, phone: usize) {
        self.turn(phone);
        self.world.crash(phone);
        self.taken[phone].1 = self.world.phones[phone].shown.len();
        self.apps[phone].reload(&self.world.phones[phone].device);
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
        let (device, now_ms) = (&mut self.world.phones[phone].device, self.world.now_ms);
        self.apps[phone].send(device, group, payload, now_ms).unwrap();
    }

    /// Returns the record of the group's last message.
    pub(super) fn say(&mut self, phone: usize, group: GroupId, payload: Payload) -> u64 {
        self.queue(phone, group, payload);
        self.run(2000);
        self.items(phone, group).iter().rev().find_map(|it| it.said()?.record).unwrap_or(0)
    }

    /// The user reads so many of a group's unread messages. Returns their words.
    pub(super) fn read(&mut self, phone: usize, group: GroupId, count: usize) -> Vec<String> {
        let read = self.apps[phone].with(|_, store| store.preferences(group)).read;
        let items = self.items(phone, group).into_iter();
        let items = Vec::from_iter(items.filter(|it| it.position > read).take(count));
        for item in &items {
            self.apps[phone].with(|_, store| store.set_read(group, item.position));
        }
        self.run(15_000);
        items.iter().filter_map(|it| Some(it.said()?.text()?.into())).collect()
    }

    /// A group's messages.
    pub(super) fn items(&mut self, phone: usize, group: GroupId) -> Vec<Item> {
        self.apps[phone].items(group)
    }

    /// Each message's words, or `-` if it is deleted, and then its reactions.
    pub(super) fn reads(&mut self, phone: usize, group: GroupId) -> Vec<String> {
        let line = |it: &hawser_chat::conversation::MessageView| {
            it.reactions.values().fold(it.text().unwrap_or("-").to_owned(), |all, it| all + it)
        };
        self.items(phone, group).iter().filter_map(Item::said).map(line).collect()
    }

    pub(super) fn back_up(&mut self, phone: usize) -> Vec<u8> {
        self.back_up_and_count(phone).0
    }

    pub(super) fn back_up_and_count(&mut self, phone: usize) -> (Vec<u8>, usize) {
        let (salt, device) = (self.world.seed(), &self.world.phones[phone].device);
        self.apps[phone].back_up(device, salt)
    }

    pub(super) fn restore(&mut self, phone: usize, file: &[u8]) -> Result<Imported, BackupError> {
        let device = &self.world.phones[phone].device;
        let imported = self.apps[phone].restore(device, file, PASSPHRASE, self.world.now_ms);
        self.turn(phone);
        imported
    }

    pub(super) fn transcript(&mut self, phone: usize, group: GroupId) -> String {
        let siblings = &self.apps[phone].siblings;
        let mut transcript = Transcript::new(self.device(phone), siblings, group).unwrap();
        while !self.apps[phone].with(|_, store| transcript.advance(store)) {}
        transcript.finish().0
    }
}
