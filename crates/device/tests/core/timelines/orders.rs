//! Random poison, absences and crashes, after which all members must read one conversation.

use std::collections::BTreeMap;

use bytes::Bytes;
use hawser_chat::conversation::{Conversation, Item, Words};
use hawser_chat::history::{Changes, History, Missing, SegmentId};
use hawser_chat::timeline::{Entry, Kind, TimelineWriter};
use hawser_device::Intent;
use hawser_protocol::GroupId;
use hawser_protocol::wire::{Payload, Policy};

use crate::epoch_recovery::{come_back, spoiling};
use crate::world::World;

/// Each message's words, whether it was edited, and its reactions, by record.
type Reading = BTreeMap<u64, (Words, bool, BTreeMap<String, String>)>;

fn reading<'a>(items: impl IntoIterator<Item = &'a Item>) -> Reading {
    let mut reading = Reading::new();
    for said in items.into_iter().filter_map(Item::said) {
        let words = said.text().map_or(said.words.clone(), |it| Words::Text(it.trim().into()));
        let shown = (words, said.is_edited(), said.reactions.clone());
        assert_eq!(reading.insert(said.record.unwrap(), shown), None);
    }
    reading
}

/// As the native store reads them, which erases words whenever it is opened.
fn read_whole(world: &mut World, group: GroupId, mut entries: Vec<Entry>) -> Reading {
    let mut end = 0;
    loop {
        let is_last = end == entries.len();
        end = entries.len().min(end + 1 + world.below(10));
        let mut conversation = Conversation::new(group);
        (1..).zip(&entries[..end]).for_each(|(at, it)| _ = conversation.push(at, it.clone()));
        if is_last {
            return reading(conversation.items());
        }
        conversation.take_erasures().into_iter().for_each(|(at, it)| entries[at as usize - 1] = it);
    }
}

/// As a browser reads them, which restarts after some of its saves.
fn read_in_segments(world: &mut World, group: GroupId, entries: Vec<Entry>) -> Reading {
    let (mut history, mut head) = (History::new(""), Vec::new());
    let [mut summaries, mut segments] = [(); 2].map(|()| BTreeMap::<SegmentId, Vec<u8>>::new());
    let mut entries = entries.into_iter().peekable();
    while entries.peek().is_some() || history.is_behind() {
        entries.by_ref().take(1 + world.below(5)).for_each(|entry| _ = history.push(entry));
        for _ in 0..1 + world.below(3) {
            let Err(Missing(ids)) = history.advance(0) else { break };
            ids.iter().for_each(|id| history.supply(*id, &segments[id], 0).unwrap());
        }
        let Changes { head: new, summaries: revised, segments: dirty, .. } = history.take_changes();
        head = new.unwrap_or(head);
        for (disk, changes) in [(&mut summaries, revised), (&mut segments, dirty)] {
            for (id, value) in changes {
                disk.remove(&id);
                disk.extend(value.map(|value| (id, value)));
            }
        }
        if world.below(3) == 0 {
            history = History::new("");
            history.restore(&head, summaries.values()).unwrap();
        }
    }
    loop {
        match history.stretch(group, None, 10_000) {
            Ok(stretch) => return reading(stretch.items),
            Err(Missing(ids)) => {
                ids.iter().for_each(|id| history.supply(*id, &segments[id], 0).unwrap())
            }
        }
    }
}

/// A text, or a change to one of the latest or to a record that is yet to come.
fn random_payload(world: &mut World, next: u64, texts: &mut Vec<u64>) -> Payload {
    let words = format!("{next}{}", " ".repeat([0, 60_000][world.below(2)]));
    let target = texts.iter().rev().nth(world.below(4)).copied().unwrap_or(next);
    let target = if world.below(6) == 0 { next + world.below(8) as u64 } else { target };
    match world.below(12) {
        0..4 => Payload::reaction(target, ["", "+", "-", "!"][world.below(4)]),
        4..8 => Payload::edit(target, words),
        8 => Payload::deletion(target),
        _ => {
            texts.push(next);
            Payload::text(words)
        }
    }
}

/// Returns how many changes overtook their messages.
fn run(seed: u64) -> usize {
    let mut world = World::new(seed);
    let group = world.form_group(3, Policy::open());
    let siblings = [1, 1, 2].map(|phone| (phone, world.enrol_sibling(phone)));
    for (phone, sibling) in siblings {
        world.grant(phone, group, Intent::Add(vec![world.id(sibling)]));
    }
    let (victims, phones) = (spoiling(&mut world), world.phones.len());
    // Phone 0 is never poisoned, and reads it all in order at the end.
    world.go_offline(0);
    let (mut sent, mut texts) = (Vec::<(usize, u64, Bytes)>::new(), Vec::new());
    for _ in 0..25 {
        // Few are online together, so most who could supply keys are away.
        let present = [(); 2].map(|()| 1 + world.below(phones - 1));
        let present = &present[..1 + usize::from(world.below(4) == 0)];
        (1..phones).for_each(|phone| world.go_offline(phone));
        present.iter().for_each(|phone| world.go_online(*phone));
        world.run(20_000);
        for _ in 0..world.below(7) {
            let phone = present[world.below(present.len())];
            match world.below(8) {
                0 => world.crash(phone),
                1 | 2 => {
                    let epoch = world.view(phone, group).epoch().unwrap() + 1;
                    let spoilt = (1..phones).filter(|it| *it != phone && world.below(5) > 0);
                    victims.borrow_mut().entry(epoch).or_insert(spoilt.collect());
                    world.request_change(phone, group, Intent::Rotate);
                }
                _ => {
                    let next = world.relay.records(group).last().unwrap().number + 1;
                    let payload = random_payload(&mut world, next, &mut texts).to_bytes();
                    let id = world.phones[phone].device.send(group, payload.clone(), world.now_ms);
                    sent.push((phone, id.unwrap(), payload));
                }
            }
            world.run(3000);
        }
    }
    // The others return one at a time, so that keys come a few at a time.
    (1..phones).chain([0]).for_each(|phone| {
        world.go_online(phone);
        world.run(10_000);
    });
    world.skip_days(2);
    come_back(&mut world, []);

    let (mut on_time, mut overtakers) = (None, 0);
    for phone in 0..phones {
        let (device, history) = (&world.phones[phone].device, &world.phones[phone].history);
        let mut timeline_writer = TimelineWriter::new(device);
        for (_, id, payload) in sent.iter().filter(|it| it.0 == phone) {
            timeline_writer.queued(group, *id, payload.clone());
        }
        let entries = timeline_writer.write(device, history, world.now_ms);
        let is_lost = |it: &Entry| matches!(it.kind, Kind::Undecryptable { .. });
        assert!(!entries.iter().any(is_lost), "seed {seed}, phone {phone}");
        overtakers += entries.iter().filter(|it| matches!(it.kind, Kind::Reapplied(_))).count();
        let whole = read_whole(&mut world, group, entries.clone());
        assert_eq!(read_in_segments(&mut world, group, entries), whole, "seed {seed}");
        let on_time: &Reading = on_time.get_or_insert_with(|| whole.clone());
        for record in on_time.keys().chain(whole.keys()) {
            let (late, expected) = (whole.get(record), on_time.get(record));
            assert_eq!(late, expected, "seed {seed}, phone {phone}, record {record}");
        }
    }
    overtakers
}

#[test]
fn in_whatever_order_delayed_messages_and_their_changes_come_all_read_the_same() {
    assert!((0..20).map(run).sum::<usize>() > 0);
}
