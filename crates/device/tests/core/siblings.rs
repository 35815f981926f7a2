//! A person's new device gets her earlier messages, and her devices share read marks and mutes.

mod app;
mod apps;
mod backups;
mod carrying;
mod debts;
mod deletions;
mod marks;
mod rechecks;
mod unread;

use hawser_chat::conversation::Item;
use hawser_chat::earlier::{FLOOR, Store};
use hawser_chat::siblings::Exchange;
use hawser_chat::timeline::{Entry, Kind, Message};
use hawser_device::{GroupEvent, Intent, Status};
use hawser_protocol::GroupId;
use hawser_protocol::wire::{Payload, Policy, Request, SiblingPayload, Text, request};

use crate::files::Depot;
use crate::world::{DAY_MS, Health, World};
use apps::Apps;

/// Phone 0 is the admin of a group with phone 1.
fn pair(seed: u64) -> (Apps, GroupId) {
    let mut world = World::new(seed);
    let group = world.form_group(2, Policy::default());
    (Apps::new(world), group)
}

fn fleeting(body: &str) -> Payload {
    Text { body: body.into(), lifetime_s: 3600, ..Text::default() }.into()
}

/// Links a phone that goes offline once it can be added, and whose history then waits on the relays.
fn link_sleeper(apps: &mut Apps) -> usize {
    apps.world.go_offline(0);
    let linked = apps.link(0, true);
    apps.run(3000);
    apps.world.go_offline(linked);
    apps.world.go_online(0);
    apps.run(10_000);
    assert!(!apps.depot.borrow().parts.is_empty());
    linked
}

#[test]
fn a_linked_phone_gets_what_lasts_as_it_now_reads_and_none_that_was_read_is_unread() {
    let (mut apps, group) = pair(1);
    let first = apps.say(1, group, Payload::text("Berth 4"));
    apps.say(1, group, Payload::edit(first, "Berth 5, @p0"));
    apps.say(0, group, Payload::reaction(first, "+"));
    let regretted = apps.say(1, group, Payload::text("regretted"));
    apps.say(1, group, Payload::deletion(regretted));
    apps.say(1, group, fleeting("gate code"));
    apps.say(0, group, Payload::text("Aye"));
    apps.read(0, group, usize::MAX);
    let new = apps.link(0, true);
    apps.run(10_000);
    assert_eq!(apps.reads(new, group), ["Berth 5, @p0+", "-", "Aye"]);
    assert_eq!(apps.apps[new].history.unread(group), Default::default());
    assert!(!apps.apps[new].holds("gate code") && !apps.apps[new].holds("regretted"));
    assert_eq!(apps.device(new).groups().count(), 1);
    for phone in [0, new] {
        assert_eq!(apps.apps[phone].siblings.exchange(apps.device(phone)), Exchange::default());
    }
    let stored = apps.depot.borrow().parts.values().flatten().copied().collect::<Vec<_>>();
    assert!(!stored.windows(5).any(|it| it == b"Berth"));

    apps.say(1, group, Payload::text("Later"));
    apps.say(1, group, Payload::deletion(first));
    assert_eq!(apps.reads(new, group), ["-", "-", "Aye", "Later"]);
    assert_eq!(apps.apps[new].history.unread(group).count, 1);
    assert!(!apps.apps[new].holds("Berth"));
}

#[test]
fn amendments_that_overtake_the_history_count_if_they_would_have_on_time() {
    let (mut apps, group) = pair(1);
    let [deleted, moderated, edited] =
        ["deleted", "moderated", "stale"].map(|it| apps.say(1, group, Payload::text(it)));
    let others = apps.say(0, group, Payload::text("not theirs"));
    let new = link_sleeper(&mut apps);
    apps.say(1, group, Payload::deletion(deleted));
    apps.say(0, group, Payload::admin_deletion(moderated));
    apps.say(1, group, Payload::edit(edited, "fresh"));
    apps.say(1, group, Payload::reaction(edited, "+"));
    apps.say(1, group, Payload::deletion(others));
    apps.say(1, group, Payload::edit(others, "forged"));
    let parts = std::mem::take(&mut apps.depot.borrow_mut().parts);
    apps.world.intercept = Box::new(|it| is_fetch(it).then(Vec::new));
    apps.world.go_online(new);
    apps.run(5000);
    assert_eq!(apps.reads(new, group), [""; 0]);
    apps.crash(new);
    let depot = apps.depot.clone();
    depot.borrow_mut().parts = parts;
    apps.world.intercept = Box::new(move |it| Some(vec![depot.borrow_mut().answer(it)?]));
    apps.run(30_000);
    assert_eq!(apps.reads(new, group), ["-", "-", "fresh+", "not theirs"]);
    assert!(!apps.apps[new].holds("stale") && !apps.apps[new].holds("moderated"));
}

#[test]
fn history_is_not_put_off_by_key_packages_that_come_late() {
    let (mut apps, group) = pair(1);
    apps.say(1, group, Payload::text("Berth 4"));
    let is_stock = |it: &Request| matches!(it.kind, Some(request::Kind::Stock(_)));
    let late = Box::new(move |it: &mut Request| is_stock(it).then(Vec::new));
    let depot = std::mem::replace(&mut apps.world.intercept, late);
    let new = apps.link(0, true);
    apps.run(3000);
    apps.world.intercept = depot;
    apps.run(20_000);
    assert_eq!(apps.reads(new, group), ["Berth 4"]);
}

fn is_fetch(request: &Request) -> bool {
    matches!(request.kind, Some(request::Kind::Fetch(_)))
}

#[test]
fn a_phone_that_is_no_longer_new_takes_nothing_from_one_that_has_been_revoked() {
    let (mut apps, group, new) = shared_late_and_revoked(|_, laptop| laptop);
    assert_eq!(apps.world.view(new, group).status(), Status::Member);
    assert_eq!(apps.reads(new, group), [""; 0]);
    assert!(apps.apps[new].siblings.exchange(apps.device(new)).lost);
}

/// Bug EH2.
#[test]
fn history_that_is_shared_late_outlasts_its_senders_revocation_of_itself() {
    let (mut apps, group, new) = shared_late_and_revoked(|old, _| old);
    assert_eq!(apps.reads(new, group), ["Berth 4"], "the history is lost");
    assert_eq!(apps.device(new).siblings().len(), 1, "the revocation follows");
}

/// Phone 0 sends its history to one that is eight days old, and is revoked before that one connects.
fn shared_late_and_revoked(revoker: fn(usize, usize) -> usize) -> (Apps, GroupId, usize) {
    let (mut apps, group) = pair(1);
    apps.say(1, group, Payload::text("Berth 4"));
    let [laptop, new] = [(); 2].map(|()| apps.link(0, false));
    apps.run(5000);
    apps.world.skip_days(8);
    *apps.depot.borrow_mut() = Depot::keeping_until(apps.world.now_ms + DAY_MS);
    apps.world.go_offline(new);
    let (old, to) = (apps.world.id(0), apps.world.id(new));
    apps.apps[0].siblings.give_history(&apps.world.phones[0].device, to, apps.world.now_ms);
    apps.run(10_000);
    assert!(!apps.depot.borrow().parts.is_empty());
    apps.world.phones[revoker(0, laptop)].device.revoke(old, apps.world.now_ms);
    apps.run(5000);
    apps.world.go_online(new);
    apps.run(20_000);
    (apps, group, new)
}

#[test]
fn a_new_phone_gets_its_history_although_the_old_one_is_revoked_first() {
    for is_by_itself in [true, false] {
        let (mut apps, group) = pair(1);
        apps.say(1, group, Payload::text("Berth 4"));
        let (new, old) = (link_sleeper(&mut apps), apps.world.id(0));
        let revoker = if is_by_itself { 0 } else { new };
        apps.world.phones[revoker].device.revoke(old, apps.world.now_ms);
        apps.run(5000);
        apps.world.go_online(new);
        apps.run(20_000);
        assert_eq!(apps.device(new).siblings(), []);
        assert_eq!(apps.reads(new, group), ["Berth 4"]);
        assert_eq!(apps.apps[new].siblings.exchange(apps.device(new)), Exchange::default());
    }
}

/// Bug KA5.
#[test]
#[should_panic(expected = "made-up history is taken")]
fn a_new_phone_takes_no_made_up_history_from_one_that_is_then_revoked() {
    let (mut apps, group) = pair(1);
    let record = apps.say(1, group, Payload::text("Berth 4"));
    let new = apps.link(0, false);
    apps.run(5000);
    apps.world.go_offline(new);
    // The thief of phone 0 puts other words in its store, and shares that.
    let sender = apps.world.view(0, group).member(apps.world.id(1)).unwrap();
    let payload = Payload::edit(record, "Berth 9").to_bytes();
    let kind = Kind::Message(Message { sender, record: Some(record + 1), epoch: Some(1), payload });
    apps.apps[0].history.push(Entry { group, time_ms: apps.world.now_ms, ends: None, kind });
    let (old, to) = (apps.world.id(0), apps.world.id(new));
    apps.apps[0].siblings.give_history(&apps.world.phones[0].device, to, apps.world.now_ms);
    apps.run(10_000);
    apps.world.phones[new].device.revoke(old, apps.world.now_ms);
    apps.world.go_online(new);
    apps.run(20_000);
    assert_ne!(apps.reads(new, group), ["Berth 9"], "made-up history is taken");
}

#[test]
fn a_new_phone_takes_nothing_that_was_sent_after_its_senders_revocation() {
    let (mut apps, group) = pair(1);
    apps.say(1, group, Payload::text("Berth 4"));
    let new = apps.link(0, false);
    apps.run(5000);
    // This makes their channel.
    let (stolen, to, now_ms) = (apps.world.id(0), apps.world.id(new), apps.world.now_ms);
    apps.apps[new].siblings.give_history(&apps.world.phones[new].device, stolen, now_ms);
    apps.run(10_000);
    apps.world.go_offline(0);
    let now_ms = apps.world.now_ms;
    apps.apps[0].siblings.give_history(&apps.world.phones[0].device, to, now_ms);
    apps.world.phones[new].device.revoke(stolen, now_ms);
    apps.run(5000);
    assert!(apps.device(0).own_channels().any(|it| it.pending().next().is_some()));
    apps.world.go_online(0);
    apps.run(20_000);
    assert_eq!(apps.reads(new, group), [""; 0]);
}

#[test]
fn a_phone_sends_all_of_its_history_before_it_revokes_itself() {
    let (mut apps, group) = pair(1);
    let words = Vec::from_iter((0..60).map(|n| format!("{n}{}", "x".repeat(20_000))));
    words.iter().for_each(|it| apps.queue(1, group, Payload::text(it.clone())));
    apps.run(10_000);
    apps.world.go_offline(0);
    let (new, old) = (apps.link(0, true), apps.world.id(0));
    apps.run(3000);
    apps.world.phones[0].device.revoke(old, apps.world.now_ms);
    apps.crash(0);
    apps.world.go_online(0);
    apps.run(30_000);
    assert_eq!(apps.device(new).siblings(), []);
    let read = apps.reads(new, group);
    assert!(read == words, "{} messages came", read.len());
}

#[test]
fn a_parcel_opens_only_on_the_phone_that_it_is_for_although_others_are_in_the_channel() {
    let (mut apps, group) = pair(1);
    let other = apps.link(0, true);
    apps.run(5000);
    apps.say(1, group, Payload::text("Berth 4"));
    let new = apps.link(0, true);
    apps.run(10_000);
    let channel = apps.device(other).own_channels().next().unwrap().id();
    let files = apps.world.phones[other].events(channel).filter_map(|event| {
        let GroupEvent::Received(it) = event else { return None };
        let note = SiblingPayload::parse(&it.payload)?.note;
        let (_, _, _, file): (
            u8,
            hawser_protocol::DeviceId,
            GroupId,
            hawser_protocol::wire::Attachment,
        ) = postcard::from_bytes(&note).ok()?;
        let (digest, _) = file.parts().next()?;
        file.open(0, apps.depot.borrow().parts[&digest].clone()).ok()
    });
    let [file] = &Vec::from_iter(files)[..] else { panic!("there is one parcel") };
    assert!(apps.device(new).open_from_sibling(file).is_some());
    assert!(apps.device(other).open_from_sibling(file).is_none());
}

#[test]
fn another_persons_group_that_poses_as_the_own_channel_is_left_and_never_used() {
    let (mut apps, group) = pair(1);
    apps.say(1, group, Payload::text("Berth 4"));
    let (victim, now_ms) = (apps.world.id(0), apps.world.now_ms);
    let fake = apps.world.phones[1].device.create_own_channel(now_ms).unwrap();
    apps.world.grant(1, fake, Intent::Add(vec![victim]));
    let new = apps.link(0, true);
    apps.run(20_000);
    assert_eq!(apps.reads(new, group), ["Berth 4"]);
    let seen = apps.world.view(0, fake);
    assert!(seen.status() == Status::Removed || seen.is_leaving(victim));
    assert_eq!(apps.world.phones[1].heard(fake), [""; 0]);
}

/// Phones 0 and 1 go on talking and amending while 0 links two more, and phones and nodes fail.
fn under_faults(seed: u64) {
    let (mut apps, group) = pair(seed);
    let padding = "x".repeat(20_000);
    let talk = |apps: &mut Apps, n: usize| {
        let phone = apps.world.below(2);
        let records =
            Vec::from_iter(apps.items(phone, group).iter().filter_map(|it| it.said()?.record));
        let record = records.get(apps.world.below(records.len() + 1)).copied();
        let payload = match (apps.world.below(8), record) {
            (0, Some(record)) => Payload::deletion(record),
            (1, Some(record)) => Payload::edit(record, format!("edit {n}")),
            (2, Some(record)) => Payload::reaction(record, ["", "+", "!"][n % 3]),
            (3, _) => fleeting("gate code"),
            _ => Payload::text(format!("{n} {padding}")),
        };
        apps.queue(phone, group, payload);
    };
    for n in 0..120 {
        talk(&mut apps, n);
        apps.run(100);
    }
    let linked = [apps.link(0, true), apps.link(0, true)];
    for n in 120..240 {
        talk(&mut apps, n);
        let (phone, node) = ([0, linked[0], linked[1]][apps.world.below(3)], apps.world.below(9));
        match apps.world.below(12) {
            0 => apps.crash(phone),
            1 => apps.world.go_offline(phone),
            2..=4 => apps.world.go_online(phone),
            5 => apps.world.set_health(node, [Health::Dead, Health::Silent][n % 2]),
            6..=8 => apps.world.set_health(node, Health::Up),
            _ => {}
        }
        apps.run(50);
    }
    (0..9).for_each(|node| apps.world.set_health(node, Health::Up));
    (0..4).for_each(|phone| apps.world.go_online(phone));
    apps.run(120_000);
    let lasting = |apps: &mut Apps, phone| {
        let items = apps.items(phone, group);
        let said = items.iter().filter_map(Item::said).filter(|it| it.expires_ms.is_none());
        let said =
            said.map(|it| (it.record, (it.sender.clone(), it.words.clone(), it.reactions.clone())));
        let mut said = Vec::from_iter(said);
        said.sort_by_key(|it| it.0);
        said
    };
    let expected = lasting(&mut apps, 0);
    assert!(apps.depot.borrow().parts.len() >= 4, "each phone is sent several parcels");
    for phone in linked {
        // A disappearing message that was deleted after the link leaves nothing on the new phone.
        let mut found = lasting(&mut apps, phone);
        let differs = |it: &&(Option<u64>, (_, hawser_chat::conversation::Words, _))| {
            !found.contains(it) && !it.1.1.is_deleted()
        };
        assert_eq!(
            Vec::from_iter(expected.iter().filter(differs).map(|it| it.0)),
            [],
            "seed {seed}"
        );
        assert!(found.iter().all(|it| expected.contains(it)), "seed {seed}");
        let count = found.len();
        found.dedup_by_key(|it| it.0);
        assert_eq!(found.len(), count, "seed {seed}");
        let items = apps.items(phone, group);
        let earlier = Vec::from_iter(items.iter().filter(|it| it.position <= FLOOR));
        assert!(earlier.iter().all(|it| it.said().unwrap().expires_ms.is_none()));
        let is_unread = |it: &&Item| {
            it.said().is_some_and(|it| it.sender.person == "p1" && it.text().is_some())
        };
        assert_eq!(
            apps.apps[phone].history.unread(group).count,
            items.iter().filter(is_unread).count()
        );
    }
}

#[test]
fn linked_phones_end_up_reading_as_the_old_one_whatever_fails_meanwhile() {
    (1..=12).for_each(under_faults);
}
