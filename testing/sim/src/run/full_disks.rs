//! A cluster that its own users fill, with no other fault.

mod backlog;
mod losses;
mod removals;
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

fn was_refused(world: &World, phone: usize, saying: &str) -> bool {
    world.phones[phone].diary.events.iter().any(|(_, event)| {
        matches!(event, Event::Group(_, GroupEvent::Failed { failure: Failure::Refused(why), .. })
            if why.detail.contains(saying))
    })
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

fn attach(world: &mut World, phone: usize, group: GroupId, name: String) {
    let file = file_content(&name, 200_000);
    let text = Text { file: Some(Attachment { name, ..Attachment::default() }), ..Text::default() };
    world.with_device(phone, |phone, now_ms| {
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
    let mut dice = Dice::new(seed);
    let drawn = Shape::draw(&mut dice, Variant::default());
    let (nodes, volume_bytes) = (3 + 2 * (seed as usize % 2), Some(CAPACITY_BYTES));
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
        for count in 0.. {
            assert!(count < 200, "seed {seed}: files are never refused");
            attach(world, 0, group, format!("f{count}"));
            // Her share of the room ends first, so messages fill the rest.
            if was_refused(world, 0, "") {
                talk(world, group, format!("in place of f{count}"));
                run_for(world, 2000);
            }
            if was_refused(world, 0, "no room for more files") && level(world) > SpaceLevel::Ample {
                break;
            }
        }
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

/// Bug K26.
#[test]
fn one_person_leaves_room_for_the_files_of_others_until_hers_expire() {
    let (mut world, group) = small_cluster(0);
    let world = &mut world;
    (0..40).for_each(|count| attach(world, count % 2, group, format!("f{count}")));
    attach(world, 2, group, "another's".into());
    assert_eq!([0, 1, 2].map(|phone| was_refused(world, phone, "")), [true, true, false]);

    let person = world.phones[0].device.account().high;
    let held = |world: &World| world.servers[1].node().unwrap().archive().blob_bytes_of(person);
    let before = held(world);
    world.stop(1, crate::world::End::Killed);
    world.start(1);
    run_for(world, 20_000);
    assert!(before > 0 && held(world) == before);
    world.skipped_ms += 32 * DAY_MS;
    run_for(world, 60_000);
    assert_eq!(held(world), 0);
}
