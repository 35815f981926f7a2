//! People read, mute and end direct conversations on several phones each, while relays and phones fail.
//!
//! A read mark passes only what one of its owner's phones has shown, and a lifetime runs only on a phone
//! that has shown the message. Her last choice holds in every group of its conversation.

use hawser_chat::earlier::Store;
use hawser_chat::preferences::Lifetime;
use hawser_device::{ConversationId, Person};

use super::*;

/// What the people have done, which the phones are judged by.
#[derive(Default)]
struct Deeds {
    /// The messages that each phone has had on its screen.
    shown: BTreeSet<(usize, GroupId, u64)>,
    mutes: BTreeMap<(String, ConversationId), bool>,
    lifetimes: BTreeMap<(usize, ConversationId), u32>,
}

impl Scene {
    fn person(&self, phone: usize) -> String {
        self.world.phones[phone].device.person().into()
    }

    fn groups_of(&self, phone: usize) -> Vec<GroupId> {
        self.world.phones[phone].device.groups().map(|it| it.id()).collect()
    }

    /// The phone lives until what its user does now has been saved.
    fn act(&mut self, phone: usize, act: impl FnOnce(&mut App, &mut Device, u64)) {
        self.world.phones[phone].dies_in = None;
        let app = self.apps[phone].clone();
        self.world
            .with_device(phone, |it, now_ms| act(&mut app.borrow_mut(), &mut it.device, now_ms));
        self.pass(200);
    }

    /// She reads so many of a group's unread messages.
    fn read(&mut self, deeds: &mut Deeds, phone: usize, group: GroupId, count: usize) {
        self.act(phone, |app, _, _| {
            let read = app.history.read_mark(app.preferences.get(group).read);
            for item in app.items(group).iter().filter(|it| it.position > read).take(count) {
                deeds.shown.extend(item.said().and_then(|it| Some((phone, group, it.record?))));
                app.with(|_, store| store.history.mark_shown(group, item.position));
                app.with(|_, store| store.set_read(group, item.position));
            }
        });
    }

    fn choose(&mut self, deeds: &mut Deeds, phone: usize, group: GroupId) {
        let (muted, seconds) = (self.world.dice.one_in(2), self.world.dice.of([0, 3600, 7200]));
        deeds.mutes.insert((self.person(phone), ConversationId::of(group)), muted);
        deeds.lifetimes.insert((phone, ConversationId::of(group)), seconds);
        self.act(phone, |app, device, now_ms| {
            app.preferences.set_lifetime_s(group, seconds);
            app.with(|it, store| it.set_muted(device, store, (group, muted), now_ms));
        });
    }

    /// She writes to her partner, which may start their next conversation.
    fn write_directly(&mut self, phone: usize) {
        let own = (0..PEOPLE).find(|it| self.person(*it) == self.person(phone)).unwrap();
        let other = &self.world.phones[own ^ 1].device;
        let peer = Person { account: other.account(), person: other.person().into() };
        self.act(phone, |app, device, now_ms| {
            let Ok(group) = device.open_direct(peer, None, now_ms) else { return };
            let lifetime_s = app.preferences.get(group).decide(Lifetime::AsSet);
            _ = app.send(device, group, Text { lifetime_s, ..Text::default() }.into(), now_ms);
        });
    }

    /// Returns how many messages count as read on a phone that has not shown them itself.
    fn check_marks(&self, deeds: &Deeds, seed: u64) -> usize {
        let mut followed = 0;
        for (phone, app) in self.apps.iter().enumerate() {
            let (mut app, me) = (app.borrow_mut(), self.person(phone));
            let hers = Vec::from_iter((0..self.apps.len()).filter(|it| self.person(*it) == me));
            for group in self.groups_of(phone) {
                let preferences = app.preferences.get(group);
                let (read, floor) = (app.history.read_mark(preferences.read), app.history.floor());
                let lifetime_s = deeds.lifetimes.get(&(phone, ConversationId::of(group)));
                let place = format!("seed {seed}, phone {phone}, {group}");
                assert_eq!(
                    preferences.lifetime_s,
                    *lifetime_s.unwrap_or(&0),
                    "{place}: its lifetime"
                );
                for item in app.items(group).iter().filter(|it| it.position > floor) {
                    let said =
                        item.said().filter(|it| it.sender.person != me && it.text().is_some());
                    let Some((said, record)) = said.and_then(|it| Some((it, it.record?))) else {
                        continue;
                    };
                    let has_shown = |it: &usize| deeds.shown.contains(&(*it, group, record));
                    let is_running = said.expires_ms.is_some() && !said.is_unshown();
                    assert!(
                        !is_running || has_shown(&phone),
                        "{place}: {record} disappears unshown"
                    );
                    if item.position <= read {
                        assert!(hers.iter().any(has_shown), "{place}: {record} is read unseen");
                        followed += usize::from(!has_shown(&phone));
                    }
                }
            }
        }
        followed
    }
}

fn read_under_faults(seed: u64) {
    let (mut scene, mut deeds) = (Scene::new(seed), Deeds::default());
    for step in 0..240 {
        for (_, sponsor, _) in LINKS.into_iter().filter(|it| it.0 + 20 == step) {
            scene.link(sponsor, true);
        }
        scene.talk(step);
        let phone = scene.world.dice.between(0, scene.apps.len() - 1);
        let groups = scene.groups_of(phone);
        match (scene.world.dice.between(0, 11), scene.world.dice.pick(groups)) {
            (0..=5, Some(group)) => {
                let count = scene.world.dice.of([1, 3, usize::MAX]);
                scene.read(&mut deeds, phone, group, count);
            }
            (6 | 7, Some(group)) => scene.choose(&mut deeds, phone, group),
            (8 | 9, Some(group)) if group.is_direct() => scene.act(phone, |_, device, now_ms| {
                _ = device.request_change(group, Intent::Leave, now_ms);
            }),
            _ => scene.write_directly(phone),
        }
        scene.strike();
        scene.pass(100);
        if step % 40 == 39 {
            scene.check_marks(&deeds, seed);
        }
    }
    mend_relays(&mut scene.world);
    let phones = 0..scene.apps.len();
    for phone in phones.clone() {
        scene.world.phones[phone].dies_in = None;
        scene.world.set_online(phone, true);
    }
    scene.pass(90_000);
    assert!(scene.check_marks(&deeds, seed) > 0, "seed {seed}: no mark followed a sibling's");
    let is_later = |it: &GroupId| it.is_direct() && it.generation() > 0;
    assert!(phones.clone().any(|it| scene.groups_of(it).iter().any(is_later)), "seed {seed}");

    // Once every phone has shown all that it has, one of hers can read for the others.
    let first = scene.groups[0];
    phones.clone().for_each(|phone| scene.read(&mut deeds, phone, first, usize::MAX));
    scene.act(0, |app, device, now_ms| {
        app.send(device, first, Payload::text("last"), now_ms).unwrap()
    });
    scene.pass(5000);
    (1..PEOPLE).for_each(|phone| scene.read(&mut deeds, phone, first, usize::MAX));
    scene.pass(15_000);
    scene.check_marks(&deeds, seed);
    for phone in phones {
        let (app, place) = (scene.apps[phone].borrow(), format!("seed {seed}, phone {phone}"));
        assert_eq!(app.history.unread(first).count, 0, "{place}: unread messages");
        for group in scene.groups_of(phone) {
            let muted = deeds.mutes.get(&(scene.person(phone), ConversationId::of(group)));
            assert_eq!(app.preferences.get(group).muted, muted == Some(&true), "{place}: {group}");
        }
    }
}

#[test]
fn marks_pass_only_what_was_shown_and_choices_outlast_groups_whatever_fails() {
    for_each_seed("0..4", read_under_faults);
}
