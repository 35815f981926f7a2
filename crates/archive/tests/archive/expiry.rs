//! The retention window.

use hawser_archive::{Config, Durability, NodeId};

use crate::world::{Ask, DAY_MS, Question, SHARD, World, seconds, stream, uncached};

const FROM_START: Ask = Ask::From { number: 0, max_bytes: 1 << 20 };

fn question(n: u8, ask: Ask) -> Question {
    Question { node: NodeId(0), shard: SHARD, stream: stream(n), ask }
}

#[test]
fn all_is_there_at_29_9_days_and_gone_from_every_disk_at_31() {
    let mut world = World::new(9, 1, Config { keeper_bytes: 1 << 30, ..uncached() }, 1);
    world.fill(5);
    let written = world.time_ms;
    world.expire(written - DAY_MS / 10);
    assert_eq!(world.read_everything(), Ok(()));
    assert!(world.disk_bytes(Durability::Scratch) > 0);

    world.expire(written + DAY_MS);
    world.cluster.run_for(seconds(1));
    assert_eq!(world.disk_bytes(Durability::Synced) + world.disk_bytes(Durability::Scratch), 0);
    let page = world.answer(&question(0, FROM_START)).unwrap();
    assert!(page.expired_through.is_some() && page.records.is_empty());
}

#[test]
fn a_jump_of_the_clock_does_not_tie_old_records_to_new() {
    let mut world = World::new(3, 1, uncached(), 2);
    world.append(SHARD, &[(stream(0), 10), (stream(0), 10)]);
    world.time_ms += 31 * DAY_MS;
    world.append(SHARD, &[(stream(0), 10)]);
    world.expire(world.time_ms - 30 * DAY_MS);
    world.cluster.run_for(seconds(1) / 10);
    let page = world.answer(&question(0, FROM_START)).unwrap();
    assert_eq!((page.expired_through, page.records[0].number), (Some(1), 2));
}

#[test]
fn a_stream_silent_for_longer_than_the_window_still_tells_of_its_gap() {
    let mut world = World::new(3, 1, uncached(), 3);
    world.append(SHARD, &[(stream(50), 10), (stream(50), 10)]);
    for _ in 0..5 {
        world.time_ms += 20 * DAY_MS;
        world.expire(world.time_ms - 30 * DAY_MS);
        world.fill(1);
    }
    let mut restarted = world.remains(&[NodeId(0)]);
    restarted.cluster.run_for(seconds(1));
    for ask in [FROM_START, Ask::Last { at_most: 9 }] {
        assert_eq!(restarted.answer(&question(50, ask)).unwrap().expired_through, Some(1));
    }
}

#[test]
fn a_node_that_was_away_frees_what_expired_meanwhile() {
    let mut world = World::new(3, 1, Config { seal_bytes: 1, ..uncached() }, 4);
    for _ in 0..600 {
        world.chatter(SHARD, 1);
        world.cluster.run_for(seconds(1) / 3);
    }
    world.store_all();
    world.crash(NodeId(2));
    world.expire(world.time_ms + 1);
    world.cluster.run_for(seconds(1));
    world.cluster.start(NodeId(2));
    world.cluster.run_for(seconds(1));
    assert_eq!(world.disk_bytes(Durability::Synced), 0);
}

#[test]
fn a_gap_still_shows_after_its_pointer_is_folded_into_a_page() {
    let mut world = World::new(1, 1, Config { seal_bytes: 1, ..uncached() }, 5);
    for segment in 0..20 {
        world.append(SHARD, &[(stream(0), 10)]);
        world.store_all();
        if segment == 2 {
            world.time_ms += DAY_MS;
            world.expire(world.time_ms);
        }
    }
    let page = world.answer(&question(0, Ask::Last { at_most: 0 })).unwrap();
    assert_eq!(page.expired_through, Some(2));
}

#[test]
fn a_segment_stays_until_its_latest_record_is_due() {
    let mut world = World::new(3, 1, uncached(), 6);
    world.append(SHARD, &[(stream(0), 10)]);
    world.time_ms += 1000;
    world.append(SHARD, &[(stream(0), 10)]);
    world.store_all();
    for (before_time_ms, kept) in [(world.time_ms, 2), (world.time_ms + 1, 0)] {
        world.expire(before_time_ms);
        world.cluster.run_for(seconds(1));
        assert_eq!(world.answer(&question(0, FROM_START)).unwrap().records.len(), kept);
    }
}
