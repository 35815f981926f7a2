//! A cluster that its own users fill, with no other fault.

mod backlog;
mod long_outage;
mod losses;
mod removals;
mod shares;
mod trees;

use hawser_archive::SpaceLevel;
use hawser_client::{Event, Failure, GroupEvent, Intent};
use hawser_protocol::wire::{Attachment, Policy, Text};

use super::*;
use crate::check::{Command, Order, file_content};

const CAPACITY_BYTES: u64 = 8 << 20;

fn run_for(world: &mut World, time_ms: u64) {
    world.run_until(world.now() + ms(time_ms)).unwrap();
}

fn level(world: &World) -> SpaceLevel {
    world.servers[0].node().expect("no node exits").space_level()
}

fn has_seen(world: &World, test: impl Fn(&Event) -> bool) -> bool {
    world.phones[0].diary.events.iter().any(|(_, event)| test(event))
}

fn unsent(world: &World, group: GroupId) -> usize {
    world.phones[0].device.group(group).unwrap().unsent().count()
}

fn request_change(world: &mut World, group: GroupId, intent: Intent) {
    world.with_device(0, |phone, now_ms| {
        let id = phone.device.request_change(group, intent.clone(), now_ms).unwrap();
        let order = Order::Intent(intent, phone.diary.epoch_in(group));
        phone.diary.commands.push(Command { group, id, order });
    });
    run_for(world, 5000);
}

fn attach(world: &mut World, group: GroupId, name: String) {
    let file = file_content(&name, 200_000);
    let text = Text { file: Some(Attachment { name, ..Attachment::default() }), ..Text::default() };
    world.with_device(0, |phone, now_ms| {
        let (id, payload) = phone.device.send_file(group, text, &file, now_ms).unwrap();
        phone.diary.commands.push(Command { group, id, order: Order::Send(payload) });
    });
    run_for(world, 2000);
}

fn talk(world: &mut World, group: GroupId, label: String) {
    let payload = bytes::Bytes::from(file_content(&label, 40_000));
    world.with_device(0, |phone, now_ms| {
        let id = phone.device.send(group, payload.clone(), now_ms).unwrap();
        phone.diary.commands.push(Command { group, id, order: Order::Send(payload) });
    });
    run_for(world, 500);
}

/// Phones 0 and 1 are one person's. Phone 0 has made a group of all four.
fn small_cluster(seed: u64) -> (World, GroupId) {
    cluster_with_disks(seed, CAPACITY_BYTES)
}

fn cluster_with_disks(seed: u64, capacity_bytes: u64) -> (World, GroupId) {
    let mut dice = Dice::new(seed);
    let drawn = Shape::draw(&mut dice, Variant::default());
    let (nodes, volume_bytes) = (3 + 2 * (seed as usize % 2), Some(capacity_bytes));
    let shape = Shape { nodes, phones: 4, credit_bytes: 1 << 20, volume_bytes, ..drawn };
    let mut world = World::new(shape, dice);
    run_for(&mut world, 10_000);
    let group = world.with_device(0, |phone, now_ms| {
        let group = phone.device.create_group("dock", Policy::open(), now_ms).unwrap();
        phone.diary.commands.push(Command { group, id: 0, order: Order::Create });
        group
    });
    let others = world.phones[1..].iter().map(|phone| phone.device.id()).collect();
    request_change(&mut world, group, Intent::Add(others));
    (1..4).for_each(|phone| crate::users::accept_requests(&mut world, phone));
    (world, group)
}

#[test]
fn files_stop_and_then_messages_but_not_removals_and_expiry_lets_all_resume() {
    for seed in 0..8 {
        let (mut world, group) = small_cluster(seed);
        let world = &mut world;
        let is_refusal = |it: &Event| {
            matches!(it, Event::Group(_, GroupEvent::Failed { failure: Failure::Refused(_), .. }))
        };
        for count in 0.. {
            assert!(count < 200, "seed {seed}: files are never refused");
            attach(world, group, format!("f{count}"));
            if has_seen(world, is_refusal) {
                break;
            }
        }
        talk(world, group, "after the last file".into());
        run_for(world, 2000);
        assert_eq!((level(world), unsent(world, group)), (SpaceLevel::NoFiles, 0), "seed {seed}");

        // Trimming the log gives back some room, so the first refusals do not last.
        for count in 0.. {
            assert!(count < 1000, "seed {seed}: messages are never refused");
            talk(world, group, format!("m{count}"));
            if unsent(world, group) > 100 && level(world) > SpaceLevel::NoFiles {
                break;
            }
        }
        assert_eq!(level(world), SpaceLevel::NoMessages, "seed {seed}");
        assert!(has_seen(world, |it| *it == Event::RelaysFull(true)));

        let [stolen, dismissed] = [1, 3].map(|phone| world.phones[phone].device.id());
        request_change(world, group, Intent::Remove(vec![dismissed]));
        world.phones[1].diary.revoked = true;
        world.phones[1].diary.revoked_ms = Some(world.true_ms());
        world.with_device(0, |phone, now_ms| phone.device.revoke(stolen, now_ms));
        run_for(world, 5000);
        let members = world.phones[2].device.group(group).unwrap().members().len();
        assert_eq!((members, level(world)), (2, SpaceLevel::NoMessages), "seed {seed}");

        // What waits is more than the disks hold, so it goes in several months.
        for _ in 0..4 {
            world.skipped_ms += 32 * DAY_MS;
            run_for(world, 60_000);
        }
        let mut operator = Operator::new(world);
        drain(world, &mut operator).unwrap_or_else(|broken| panic!("seed {seed}: {broken:?}"));
        assert_eq!(unsent(world, group), 0);
        assert!(has_seen(world, |it| *it == Event::RelaysFull(false)));
    }
}
