//! Linking phones, which get the earlier messages, while people talk and relays and phones fail.
//!
//! Four people begin with a phone each, in two groups. Person 3 comes late to the second, and person 2
//! is removed from it. `SEEDS=7..48` runs other seeds.

#[path = "../../../../../crates/device/tests/core/siblings/app.rs"]
mod app;
mod preferences;
mod rules;

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use hawser_chat::conversation::{Item, MessageView, Words};
use hawser_chat::siblings::Exchange;
use hawser_device::Device;
use hawser_protocol::wire::{Invitation, Payload, Text};

use super::*;
use crate::world::Program;
use app::{App, Disk};

const NODES: usize = 3;
const PEOPLE: usize = 4;
/// Each link's step, its sponsor, and whether that gives its history. Phone 4 is the first linked.
const LINKS: [(usize, usize, bool); 6] =
    [(0, 0, true), (10, 1, true), (40, 3, true), (70, 1, false), (100, 2, true), (130, 4, true)];
/// What disappearing messages say until the first link, and after it.
const GATE_CODES: [&str; 2] = ["old gate code", "new gate code"];

/// An app, and what its disk held when the last transaction ended.
struct Installed(Rc<RefCell<App>>, Disk);

impl Program for Installed {
    fn advance(&mut self, device: &mut Device, now_ms: u64) {
        self.0.borrow_mut().advance(device, now_ms);
    }

    fn begin(&mut self, device: &Device, events: &[Event], now_ms: u64) {
        self.0.borrow_mut().note(device, events, now_ms);
        self.0.borrow_mut().save();
    }

    fn commit(&mut self) {
        self.1 = self.0.borrow().disk.clone();
    }

    fn handle_event(&mut self, event: &Event) {
        self.0.borrow_mut().siblings.handle_event(event);
    }

    fn reload(&mut self, device: &Device) {
        self.0.borrow_mut().disk = self.1.clone();
        self.0.borrow_mut().reload(device);
    }
}

/// A message's record, its sender, its words and its reactions.
type Line = (u64, String, Words, BTreeMap<String, String>);

struct Scene {
    world: World,
    apps: Vec<Rc<RefCell<App>>>,
    /// The phone that each linked one is to have its history from.
    givers: BTreeMap<usize, usize>,
    groups: Vec<GroupId>,
    /// The messages that anybody has set out to edit.
    edited: BTreeSet<(GroupId, u64)>,
}

impl Scene {
    fn new(seed: u64) -> Self {
        let world = started(shape(NODES, 0), seed);
        let (apps, givers, groups, edited) = Default::default();
        let mut scene = Self { world, apps, givers, groups, edited };
        for person in 0..PEOPLE {
            let invitation = scene.world.invite_with(format!("person{person}"), 1, false);
            scene.install(invitation);
            run_for(&mut scene.world, 2000);
            if person >= 2 {
                scene.groups.insert(0, found(&mut scene.world, Who::Admins, &[]));
            }
        }
        scene
    }

    fn install(&mut self, invitation: Invitation) -> usize {
        let phone = self.world.enrol(invitation);
        let mut app = App::new(&self.world.phones[phone].device);
        app.save();
        let (disk, app) = (app.disk.clone(), Rc::new(RefCell::new(app)));
        self.world.phones[phone].program = Some(Box::new(Installed(app.clone(), disk)));
        self.apps.push(app);
        phone
    }

    /// Nobody is shown a link's code before it is saved.
    fn link(&mut self, sponsor: usize, gives_history: bool) {
        let invitation = self.world.with_device(sponsor, |phone, now_ms| {
            phone.dies_in = None;
            let invitation = phone.device.sponsor(900 * DAY_MS, now_ms);
            phone.device.share_with_invited(invitation.key(), now_ms);
            if gives_history {
                self.apps[sponsor].borrow_mut().siblings.give_history_to_invited(invitation.key());
            }
            invitation
        });
        run_for(&mut self.world, 50);
        let linked = self.install(invitation);
        self.givers.extend(gives_history.then_some((linked, sponsor)));
    }

    /// Lets time pass, in which the apps' timers run and users accept what they are asked.
    fn pass(&mut self, time_ms: u64) {
        for _ in 0..time_ms / 100 {
            run_for(&mut self.world, 100);
            confirm_groups(&mut self.world);
            for phone in 0..self.apps.len() {
                accept_requests(&mut self.world, phone);
                self.world.with_device(phone, |_, _| ());
            }
        }
    }

    /// Somebody writes, or amends a message that her phone shows.
    fn talk(&mut self, number: usize) {
        let dice = &mut self.world.dice;
        let (phone, group) = (dice.between(0, self.apps.len() - 1), self.groups[number % 2]);
        let mut app = self.apps[phone].borrow_mut();
        let (items, me) = (app.items(group), self.world.phones[phone].device.person());
        let said = || items.iter().filter_map(Item::said);
        let any = dice.pick(said().filter_map(|it| it.record));
        let own = dice.pick(said().filter(|it| it.sender.person == me).filter_map(|it| it.record));
        let payload = match (dice.between(0, 9), own, any) {
            (0, Some(record), _) => Payload::deletion(record),
            (1 | 2, Some(record), _) => Payload::edit(record, format!("edit {number}")),
            (3, _, Some(record)) if me == "person0" => Payload::admin_deletion(record),
            (3, _, Some(record)) => Payload::reaction(record, dice.of(["", "+", "!"])),
            (4, ..) => fleeting(GATE_CODES[usize::from(self.apps.len() > PEOPLE)]),
            _ => Payload::text(format!("m{number}{}", ".".repeat(dice.of([0, 0, 50_000])))),
        };
        drop(app);
        self.edited.extend(payload.traits().new_words().map(|(record, _)| (group, record)));
        self.world.with_device(phone, |it, now_ms| {
            // A phone that has no seat there refuses.
            _ = self.apps[phone].borrow_mut().send(&mut it.device, group, payload, now_ms);
        });
    }

    fn strike(&mut self) {
        let world = &mut self.world;
        let (server, phone) =
            (world.dice.of([0, 1, 2]), world.dice.between(0, self.apps.len() - 1));
        let is_whole = world.servers.iter().all(|it| it.node().is_some_and(|it| it.is_serving()));
        match world.dice.between(0, 29) {
            0 if is_whole => world.stop(server, End::Killed),
            1 if is_whole => world.stop(server, End::PowerCut),
            2 if is_whole => {
                let node = NodeId(server as u16);
                for other in (0..NODES as u16).map(NodeId).filter(|it| *it != node) {
                    world.hardware.cut(node, other);
                    world.hardware.cut(other, node);
                }
            }
            3 | 4 => mend_relays(world),
            5 | 6 => world.crash_phone(phone),
            7..=9 => world.phones[phone].dies_in = Some(world.dice.between(0, 12)),
            10 => world.set_online(phone, false),
            11..=16 => world.set_online(phone, true),
            _ => {}
        }
    }

    /// The first epoch that a phone has entered.
    fn seat(&self, phone: usize, group: GroupId) -> u64 {
        let first = self.world.phones[phone].diary.seen_in(group).find_map(|(_, it)| match it {
            GroupEvent::Entered(entered) => Some(entered.epoch),
            _ => None,
        });
        first.unwrap_or(u64::MAX)
    }

    /// What a phone shows of the messages before an epoch, in the log's order.
    fn lines(&self, phone: usize, group: GroupId, seat: u64) -> Vec<Line> {
        let items = self.apps[phone].borrow_mut().items(group);
        let said = items.iter().filter_map(Item::said).filter(|it| it.epoch < Some(seat));
        let mut lines = Vec::from_iter(said.filter_map(line));
        lines.sort_by_key(|it| it.0);
        lines
    }

    /// The records of a group's disappearing messages, by what the devices themselves have read.
    fn fleeting_records(&self, group: GroupId) -> BTreeSet<u64> {
        let payloads = GATE_CODES.map(|it| fleeting(it).to_bytes());
        let events = self.world.phones.iter().flat_map(|it| it.diary.seen_in(group));
        let records = events.filter_map(|(_, event)| match event {
            GroupEvent::Received(it) if payloads.contains(&it.payload) => Some(it.record),
            _ => None,
        });
        records.collect()
    }

    /// Returns how many earlier messages the phone shows.
    fn check(&self, phone: usize, group: GroupId, seed: u64) -> usize {
        let place = format!("seed {seed}, phone {phone}, {group}");
        let (seat, fleeting) = (self.seat(phone, group), self.fleeting_records(group));
        let mut shown = self.lines(phone, group, seat);
        let Some(&giver) = self.givers.get(&phone) else {
            assert_eq!(shown.len(), 0, "{place}: it was to have no history");
            return 0;
        };
        assert!(shown.is_sorted_by(|a, b| a.0 < b.0), "{place}: a message is doubled");
        // A disappearing message that has been deleted may leave its mark, or nothing.
        shown.retain(|it| !(fleeting.contains(&it.0) && it.2.is_deleted()));
        let mut due = self.lines(giver, group, seat);
        due.retain(|it| !fleeting.contains(&it.0));
        let wrong = match self.world.phones[phone].device.person() == "person2"
            && group == self.groups[1]
        {
            // Her two phones may have been cut short at different records.
            true => Vec::from_iter(shown.iter().filter(|it| due.iter().all(|due| due.0 != it.0))),
            false => {
                assert_ne!(seat, u64::MAX, "{place}: it has no seat");
                let differs = |it: &&Line| !(shown.contains(it) && due.contains(it));
                Vec::from_iter(shown.iter().chain(&due).filter(differs))
            }
        };
        let brief = |it: &Line| {
            let (whose, words) = (if due.contains(it) { giver } else { phone }, &it.2);
            format!("phone {whose} has {} as {:.24} {:?}", it.0, format!("{words:?}"), it.3)
        };
        assert_eq!(Vec::from_iter(wrong.into_iter().map(brief)), [""; 0], "{place}");

        let (mut app, me) =
            (self.apps[phone].borrow_mut(), self.world.phones[phone].device.person());
        let items = app.items(group);
        // Nobody has read anything, on any phone.
        let said = items.iter().filter_map(Item::said);
        let unread = said.filter(|it| it.sender.person != me && it.text().is_some()).count();
        assert_eq!(app.history.unread(group).count, unread, "{place}: unread messages");
        shown.len()
    }
}

fn line(said: &MessageView) -> Option<Line> {
    Some((said.record?, said.sender.person.clone(), said.words.clone(), said.reactions.clone()))
}

fn fleeting(body: &str) -> Payload {
    Text { body: body.into(), lifetime_s: 3600, ..Text::default() }.into()
}

fn mend_relays(world: &mut World) {
    world.hardware.heal();
    (0..NODES).for_each(|server| world.start(server));
}

fn link_under_faults(seed: u64) {
    let mut scene = Scene::new(seed);
    let second = scene.groups[1];
    for step in 0..120 {
        if step == 60 {
            request_change(&mut scene.world, 0, second, Intent::AddPeople(vec!["person3".into()]));
        }
        scene.talk(step);
        scene.pass(100);
    }
    scene.pass(1000);
    let removal = scene.world.dice.between(60, 160);
    for step in 0..200 {
        for (_, sponsor, gives_history) in LINKS.into_iter().filter(|it| it.0 == step) {
            scene.link(sponsor, gives_history);
        }
        if step == removal {
            let intent = Intent::RemovePeople(vec!["person2".into()]);
            scene.world.phones[0].dies_in = None;
            request_change(&mut scene.world, 0, second, intent);
            scene.pass(100);
        }
        scene.talk(120 + step);
        scene.strike();
        scene.pass(200);
    }
    mend_relays(&mut scene.world);
    for phone in 0..scene.apps.len() {
        scene.world.phones[phone].dies_in = None;
        scene.world.set_online(phone, true);
    }
    scene.pass(150_000);

    assert_eq!(scene.world.phones[2].device.group(second).unwrap().status(), Status::Removed);
    for (phone, app) in scene.apps.iter().enumerate() {
        let counts = Vec::from_iter(scene.groups.iter().map(|it| scene.check(phone, *it, seed)));
        let place = format!("seed {seed}, phone {phone}");
        assert!(counts[0] >= 20 || !scene.givers.contains_key(&phone), "{place}: {counts:?}");
        let (app, device) = (app.borrow(), &scene.world.phones[phone].device);
        assert_eq!(app.siblings.exchange(device), Exchange::default(), "{place}");
        assert!(phone < PEOPLE || !app.holds(GATE_CODES[0]), "{place}");
    }
}

fn for_each_seed(default: &str, scene: fn(u64)) {
    let seeds = std::env::var("SEEDS").unwrap_or(default.into());
    let (from, to) = seeds.split_once("..").expect("SEEDS is a range");
    std::thread::scope(|scope| {
        for seed in from.parse().unwrap()..to.parse().unwrap() {
            scope.spawn(move || scene(seed));
        }
    });
}

#[test]
fn a_linked_phone_shows_the_earlier_messages_as_its_sponsor_does_whatever_fails() {
    for_each_seed("0..7", link_under_faults);
}
