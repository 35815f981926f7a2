//! A region is out for a day, and for half of it one more node is. The clocks pass an hour at a step.

use hawser_archive::{DiskSpace, fragments_needed};
use hawser_cluster::Timing;

use super::*;
use crate::world::{End, Server};

const NODES: usize = 11;
const VOLUME_BYTES: u64 = 256 << 20;
const HOUR_MS: u64 = 3_600_000;
/// Each phone sends this often in an hour.
const ROUNDS: usize = 8;
const MESSAGE_BYTES: usize = 10_000;
/// The room that a disk has to spare, in days of its usual share of history: a fifth of a month.
const SPARE_DAYS: u64 = 6;

/// Each phone sends to the group of its own region. Returns the longest wait, in milliseconds.
fn chat(world: &mut World, groups: &[GroupId]) -> u64 {
    for (phone, group) in groups.iter().enumerate() {
        let payload = file_content(&format!("{phone} at {}", world.true_ms()), MESSAGE_BYTES);
        world.with_device(phone, |it, now| it.device.send(*group, payload.into(), now).unwrap());
    }
    let is_waiting = |world: &World| {
        let mut phones = world.phones.iter().zip(groups);
        phones.any(|(phone, group)| phone.device.group(*group).unwrap().unsent().count() > 0)
    };
    let began = world.now();
    while is_waiting(world) {
        assert!(world.now() < began + ms(10_000), "the sends are stuck");
        run_for(world, 20);
    }
    (world.now() - began).as_millis() as u64
}

fn pass_hours(world: &mut World, groups: &[GroupId], hours: u64) {
    for _ in 0..hours {
        world.skipped_ms += HOUR_MS;
        (0..ROUNDS).for_each(|_| _ = chat(world, groups));
        let mut nodes = world.servers.iter().filter_map(Server::node);
        assert!(nodes.all(|node| node.space_level() < SpaceLevel::NoMessages), "the disks fill");
    }
}

#[test]
fn a_day_without_a_region_fills_no_disk_and_its_return_stalls_nobody() {
    let production = Shape::production(NODES, 3);
    let shape = Shape {
        // A day takes about a minute and has 6 MB, so what waits in the logs is scaled down too.
        timing: Timing { trim_delay: ms(500), ..Timing::default() },
        snapshot_bytes: 64 << 10,
        archive: hawser_archive::Config {
            seal_bytes: 128 << 10,
            recent_bytes: 0,
            keeper_bytes: 0,
            repair_bytes_per_s: 256 << 10,
            presume_lost_after: ms(2000),
            ..Default::default()
        },
        volume_bytes: Some(VOLUME_BYTES),
        ..production
    };
    let world = &mut World::new(shape, Dice::new(1));
    run_for(world, 10_000);
    let groups = [0, 1, 2].map(|phone| {
        world.with_device(phone, |it, now| it.device.create_group("", Policy::open(), now).unwrap())
    });
    pass_hours(world, &groups, 2);
    let day_bytes = (24 * ROUNDS * groups.len() * MESSAGE_BYTES / fragments_needed(NODES)) as u64;
    let free_bytes = DiskSpace::default_reserve(VOLUME_BYTES) + SPARE_DAYS * day_bytes;
    (0..NODES).for_each(|server| world.leave_free(server, Some(free_bytes)));

    let mut lost = Vec::from_iter((0..NODES).filter(|it| world.shape.region(*it) == 0));
    lost.iter().for_each(|server| world.stop(*server, End::PowerCut));
    pass_hours(world, &groups, 12);
    lost.push(1);
    world.stop(1, End::PowerCut);
    pass_hours(world, &groups, 12);
    let log_bytes = world.log_disk(2).used_bytes();
    assert!(log_bytes < day_bytes, "the log is not trimmed: {log_bytes}");
    let held_bytes = world.servers[2].files.used_bytes();

    lost.iter().for_each(|server| world.start(*server));
    let (returned, mut longest_ms) = (world.now(), 0);
    let is_ready = |it: &Server| it.node().is_some_and(|node| node.is_serving());
    while !world.servers[..NODES].iter().all(is_ready) {
        assert!(world.now() < returned + ms(120_000), "the region never becomes ready");
        longest_ms = longest_ms.max(chat(world, &groups));
    }
    // Leaders and phones go home meanwhile.
    let ready = world.now();
    while world.now() < ready + ms(45_000) {
        longest_ms = longest_ms.max(chat(world, &groups));
        run_for(world, 200);
    }
    assert!(longest_ms < 1000, "a send waited for {longest_ms} ms");
    assert!(world.servers[2].files.used_bytes() < held_bytes, "no room is given back");

    let stayed = (0..NODES).filter(|it| !lost.contains(it));
    stayed.skip(1).for_each(|server| world.stop(server, End::PowerCut));
    run_for(world, 10_000);
    groups.into_iter().for_each(|group| assert_eq!(read_back(world, 0, group), Ok(())));
}
