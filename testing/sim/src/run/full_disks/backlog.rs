//! A follower whose archive cannot keep up with its log.

use hawser_relay::Layout;

use super::*;
use crate::world::End;

const BACKLOG_BYTES: usize = 256 << 10;

/// The most that a follower has in memory and unarchived while 8 MB is logged, if each of its
/// workers' jobs takes up to this long. Also gives the world, and which node that is.
fn log_past_a_follower(job_time: Duration) -> (usize, World, usize) {
    let mut dice = Dice::new(1);
    let shape = Shape {
        nodes: 3,
        phones: 1,
        layout: Layout { regions: 1, shards_per_region: 1 },
        job_time: ms(2),
        uncommitted_bytes: 4 << 20,
        backlog_bytes: BACKLOG_BYTES,
        credit_bytes: 1 << 20,
        archive: hawser_archive::Config { seal_bytes: BACKLOG_BYTES / 4, ..Default::default() },
        ..Shape::draw(&mut dice, Variant::default())
    };
    let mut world = World::new(shape, dice);
    world.run_until(world.now() + ms(10_000)).unwrap();
    let group = world
        .with_device(0, |it, now_ms| it.device.create_group("", Policy::open(), now_ms))
        .unwrap();
    let leader = world.servers[0].cluster().unwrap().leader(hawser_cluster::ShardId(0));
    let follower = usize::from(leader.unwrap().0 + 1) % 3;
    world.servers[follower].job_time = job_time;
    let mut most = 0;
    for count in 0..200 {
        let payload = file_content(&format!("m{count}"), 40_000).into();
        world.with_device(0, |it, now_ms| it.device.send(group, payload, now_ms)).unwrap();
        world.run_until(world.now() + ms(500)).unwrap();
        let node = world.servers[follower].node().unwrap();
        most = most.max(node.archive().unstored_bytes(hawser_archive::ShardId(0)));
    }
    (most, world, follower)
}

fn most_unarchived_bytes(job_time: Duration) -> usize {
    log_past_a_follower(job_time).0
}

#[test]
fn a_follower_with_a_slow_archive_holds_a_bounded_backlog() {
    assert!(most_unarchived_bytes(ms(2)) <= 4 * BACKLOG_BYTES, "the control");
    let most = most_unarchived_bytes(ms(10_000));
    assert!(most <= 4 * BACKLOG_BYTES, "{most} bytes, with a limit of {BACKLOG_BYTES}");
}

#[test]
fn a_follower_that_restores_a_snapshot_holds_a_bounded_backlog_of_the_log_after_it() {
    let (_, mut world, follower) = log_past_a_follower(ms(10_000));
    world.stop(follower, End::Killed);
    world.start(follower);
    let (mut most, mut was_decoding) = (0, false);
    for _ in 0..600 {
        world.run_until(world.now() + ms(100)).unwrap();
        let node = world.servers[follower].node().unwrap();
        most = most.max(node.archive().unstored_bytes(hawser_archive::ShardId(0)));
        was_decoding |= node.is_decoding_snapshots();
    }
    assert!(was_decoding, "it had no snapshot");
    assert!(most <= 4 * BACKLOG_BYTES, "{most} bytes, with a limit of {BACKLOG_BYTES}");

    world.servers[follower].job_time = ms(2);
    world.run_until(world.now() + ms(60_000)).unwrap();
    assert!(world.servers[follower].node().unwrap().is_serving());
}
